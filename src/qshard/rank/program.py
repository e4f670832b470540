"""A placed plan with its tables. It is built once on a machine and shared by forked ranks."""

from collections.abc import Iterator, Sequence
from itertools import accumulate, pairwise
from typing import Any

import numpy as np

from qshard import codec
from qshard.arithmetic.angle_combinations import AngleCombinations
from qshard.arithmetic.drift import DriftCheck
from qshard.arithmetic.gate_passes import DropPass
from qshard.arithmetic.plan import Phase, Plan
from qshard.compiler.sector.density import for_one_shard
from qshard.model.tape import AngleTape
from qshard.numerics.seals import Seal, arrays_in
from qshard.placement.moves import PassRange
from qshard.placement.placement import Placement
from qshard.rank.health import HamiltonianChecks
from qshard.state.layout import Layout
from qshard.sweeps.chain import Chain
from qshard.sweeps.dropping import DropSweep
from qshard.sweeps.gates.sweep import bind_gates
from qshard.sweeps.hamiltonian.density import DensitySweep
from qshard.sweeps.hamiltonian.sweep import bind_hamiltonian
from qshard.sweeps.sector.binding import Binding
from qshard.sweeps.sector.sweep import bind_sector
from qshard.sweeps.workspace import Sweep


class Program:
    """Phases that are as in an `earlier` program share its tables."""

    def __init__(self, plan: Plan, placement: Placement, earlier: "Program | None" = None) -> None:
        if earlier:
            earlier.seal.check()
        self.plan = plan
        self.placement = placement
        self.tape = AngleTape(plan.angles, plan.parameter_count)
        self.combinations = AngleCombinations(plan.combinations, len(plan.angles))
        self.global_phase = AngleTape([plan.global_phase], plan.parameter_count)
        self.drift = DriftCheck(plan.drift, plan.parameter_count) if plan.drift else None
        self.checks = HamiltonianChecks(plan)
        self.constants = {name: np.array([each.constant]) for name, each in plan.phases.items()}
        """Each phase's identity term, where the seal covers it."""
        self.sweeps: dict[str, Sweep] = {}
        """All the passes of each phase."""
        self.layouts_after: dict[str, list[Layout]] = {}
        """For each pass of each phase."""
        for name, placed in placement.phases.items():
            phase = plan.phases[name]
            runs = [action for action in placed.actions if isinstance(action, PassRange)]
            parts = (part for run in runs for part in _with_drops_apart(phase, run))
            if earlier and earlier._source_of(name) == self._source_of(name):
                self.sweeps[name] = earlier.sweeps[name]
            else:
                self.sweeps[name] = Chain(self._bind(phase, part) for part in parts)
            self.layouts_after[name] = [each for run in runs for each in _layouts_after(phase, run)]
        start = plan.start and (plan.start.states, plan.start.amplitudes)
        tables = self.tape, self.combinations, self.global_phase, self.constants, self.sweeps, start
        self.seal: Seal = Seal("plan's tables", arrays_in(*tables))

    @property
    def scratch_doubles(self) -> int:
        return max(sweep.scratch_doubles for sweep in self.sweeps.values())

    def mean_of(self, phase: str, expectation: float, norm: float) -> float:
        """Of an operator, from what its passes summed."""
        return float(self.constants[phase][0]) + expectation / norm

    def _source_of(self, name: str) -> bytes:
        """All that a phase's tables are built from."""
        plan, placement = self.plan, self.placement
        phase, placed = plan.phases.get(name), placement.phases.get(name)
        return codec.encode((phase, placed, placement.ownership, plan.shape, plan.qubits))

    def _bind(self, phase: Phase, run: PassRange) -> Sweep:
        passes: Sequence[Any] = phase.passes[run.start : run.stop]
        ownership, is_adjoint = self.placement.ownership, phase.kind == "adjoint"
        if isinstance(passes[0], DropPass):
            return DropSweep(passes[0], run.layout, ownership)
        if ownership.sector and phase.kind == "density" and not ownership.global_bits:
            assert len(passes) == len(phase.passes)
            passes = for_one_shard(passes, self.plan.qubits // 2, self.plan.shape)
        if ownership.sector:
            shape = self.plan.shape.oriented(passes[0].transposed)
            return bind_sector(passes, Binding(run.layout, shape, ownership, is_adjoint))
        if phase.kind == "operator":
            return bind_hamiltonian(passes, run.layout, self.plan.shape, ownership.shard_bits)
        if phase.kind == "density":
            return DensitySweep(passes, run.layout, ownership.shard_bits)
        return bind_gates(passes, run.layout, ownership.shard_bits, is_adjoint)


def _with_drops_apart(phase: Phase, run: PassRange) -> Iterator[PassRange]:
    """Each drop pass as a range of its own, since one sweep runs it on both storages."""
    layouts = [run.layout, *_layouts_after(phase, run)]
    drops = [at for at in range(run.start, run.stop) if isinstance(phase.passes[at], DropPass)]
    for start, stop in pairwise(sorted({run.start, run.stop, *drops, *(at + 1 for at in drops)})):
        yield PassRange(start, stop, layouts[start - run.start])


def _layouts_after(phase: Phase, run: PassRange) -> list[Layout]:
    passes = phase.passes[run.start : run.stop]
    return [*accumulate(passes, lambda now, each: each.layout_after(now), initial=run.layout)][1:]
