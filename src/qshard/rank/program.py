"""A placed plan with its tables. It is built once on a machine and shared by forked ranks."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import reduce
from typing import Any, TypeAlias

from qshard.model.tape import AngleTape
from qshard.planning.layout import Layout
from qshard.planning.moves import Action, Remap, Run, Shuffle
from qshard.planning.placement import Placement
from qshard.planning.plan import Phase, Plan
from qshard.sweeps.gates.sweep import bind_gates
from qshard.sweeps.hamiltonian.density import DensitySweep
from qshard.sweeps.hamiltonian.sweep import bind_hamiltonian
from qshard.sweeps.workspace import Sweep


@dataclass(frozen=True)
class BoundRun:
    sweep: Sweep
    layout_after: Layout


Instruction: TypeAlias = Remap | Shuffle | BoundRun


class Program:
    def __init__(self, plan: Plan, placement: Placement) -> None:
        self.plan = plan
        self.placement = placement
        self.tape = AngleTape(plan.angles, plan.parameter_count)
        self.global_phase = AngleTape([plan.global_phase], plan.parameter_count)
        self.phases = {
            name: [self._bind(plan.phases[name], action) for action in placed.actions]
            for name, placed in placement.phases.items()
        }

    @property
    def scratch_doubles(self) -> int:
        runs = (each for phase in self.phases.values() for each in phase)
        return max(
            (run.sweep.scratch_doubles for run in runs if isinstance(run, BoundRun)), default=0
        )

    def _bind(self, phase: Phase, action: Action) -> Instruction:
        if not isinstance(action, Run):
            return action
        passes: Sequence[Any] = phase.passes[action.start : action.stop]
        after = reduce(lambda layout, each: each.layout_after(layout), passes, action.layout)
        where = action.layout, self.plan.shape, self.placement.ownership.shard_bits
        if phase.kind == "operator":
            return BoundRun(bind_hamiltonian(passes, *where), after)
        if phase.kind == "density":
            return BoundRun(DensitySweep(passes, where[0], where[2]), after)
        return BoundRun(bind_gates(passes, *where, phase.kind == "adjoint"), after)
