"""A placed plan with its tables. It is built once on a machine and shared by forked ranks."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from itertools import accumulate, chain, pairwise
from typing import Any

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.angle_combinations import AngleCombinations
from qshard.arithmetic.drift import DriftCheck
from qshard.arithmetic.grid_steps import StepRule
from qshard.arithmetic.plan import Phase, Plan
from qshard.compiler.sector.density import for_one_shard
from qshard.model.tape import AngleTape
from qshard.numerics.custody import Custody, ValueChecksum, numbers_in
from qshard.placement.moves import Action, PassRange
from qshard.placement.placement import Placement, place_whole
from qshard.placement.walk import PlacedPhase
from qshard.rank.health import HamiltonianChecks, weight_of
from qshard.state.layout import Layout
from qshard.state.ownership import Ownership
from qshard.sweeps.binding import Binding
from qshard.sweeps.chain import Chain
from qshard.sweeps.dispatch import bind
from qshard.sweeps.excursions import SweepWithExcursions
from qshard.sweeps.rounding import RoundedSweep
from qshard.sweeps.sector.product import ProductSweep
from qshard.sweeps.workspace import Sweep

_WHAT = "plan's tables"


class Program:
    """Phases that are as in an `earlier` program share its tables."""

    def __init__(self, plan: Plan, placement: Placement, earlier: "Program | None" = None) -> None:
        self.plan = plan = plan.on(placement.ownership)
        self.placement = placement
        finished = Custody()  # Each part rests while the later ones are built.
        finished.keep(_WHAT, (plan, placement))
        self.tape, self.combinations, self.global_phase, self.drift = finished.build_twice(
            _WHAT, partial(_tapes_of, plan)
        )
        others = plan.other_circuits
        self.target_tapes = finished.build_twice(_WHAT, lambda: [*map(_tapes_of, others)])
        self.checks = HamiltonianChecks(plan)
        self.step_rule = finished.build_twice(_WHAT, lambda: StepRule(plan) if plan.grid else None)
        self.operator_weights = {
            name: weight_of(phase.passes) or 1.0
            for name, phase in plan.phases.items()
            if phase.repeats
        }
        self.constants = {name: np.array([each.constant]) for name, each in plan.phases.items()}
        """Each phase's identity term, where the checksum covers it."""
        self.starts = np.array(plan.starts or (), float)
        finished.keep(_WHAT, numbers_in(vars(self)))
        self.sweeps: dict[str, Sweep] = {}
        """All the passes of each phase."""
        self.layouts_after: dict[str, list[Layout]] = {}
        """For each pass of each phase."""
        for name, placed in placement.phases.items():
            phase = plan.phases[name]
            runs = [action for action in placed.actions if isinstance(action, PassRange)]
            if earlier and earlier._source_of(name) == self._source_of(name):
                self.sweeps[name] = earlier.sweeps[name]
            else:
                build = partial(self.sweep_of, phase, placed)
                self.sweeps[name] = finished.build_twice(_WHAT, build)
            self.layouts_after[name] = [each for run in runs for each in _layouts_after(phase, run)]
        self.products = {
            name: finished.build_twice(_WHAT, partial(ProductSweep, product, placement.ownership))
            for name, product in plan.products.items()
        }
        """By the phases that start at them."""
        self.whole: Program | None = None
        """With half storage, the program that makes the whole circuit's state."""
        if plan.whole:
            placed_whole = place_whole(plan.whole, placement.ownership)
            self.whole = Program(plan.whole, replace(placed_whole, costs=placement.costs))
        own = [value for name, value in vars(self).items() if name != "whole"]
        self.checksum: ValueChecksum = ValueChecksum(_WHAT, (plan, placement, numbers_in(*own)))
        finished.check()
        if earlier:
            earlier.checksum.check()

    @property
    def scratch_doubles(self) -> int:
        sweeps = (sweep.scratch_doubles for sweep in self.sweeps.values())
        return max([*sweeps, *(product.scratch_doubles for product in self.products.values())])

    def mean_of(self, phase: str, expectation: float, norm: float) -> float:
        """Compute an operator's mean from what its passes summed."""
        return float(self.constants[phase][0]) + expectation / norm

    def _source_of(self, name: str) -> bytes:
        """All that a phase's tables are built from."""
        plan, placement = self.plan, self.placement
        phase, placed = plan.phases.get(name), placement.phases.get(name)
        return codec.encode((phase, placed, placement.ownership, plan.shape, plan.qubits))

    def sweep_of(self, phase: Phase, placed: PlacedPhase) -> Sweep:
        """Build the tables of a phase, whose weights may differ from the plan's."""

        def chained(actions: Iterable[Action], ownership: Ownership) -> Sweep:
            runs = (action for action in actions if isinstance(action, PassRange))
            return Chain(own for run in runs for own in self._bind_parts(phase, run, ownership))

        ownership = self.placement.ownership
        if not placed.excursions:
            return chained(placed.actions, ownership)
        return SweepWithExcursions(
            chained(placed.actions, ownership.of_home_groups),
            chained(
                chain.from_iterable(own for _, own in sorted(placed.excursions.items())), ownership
            ),
            ownership.ranks * ownership.home << ownership.shard_bits,
        )

    def _bind_parts(self, phase: Phase, run: PassRange, ownership: Ownership) -> Iterator[Sweep]:
        """Yield the run's sweeps. Each rounding ends one, and one inside a pass also begins it."""
        every = (each for each in phase.roundings or () if each.vectors)
        own = [each for each in every if run.start <= each.index < run.stop]
        inside = {each.index for each in own if each.is_inside}
        after = {each.index + 1: each for each in own if not each.is_inside}
        layouts = dict(enumerate([run.layout, *_layouts_after(phase, run)], run.start))
        bounds = {run.start, run.stop, *inside, *(each.index + 1 for each in own)}
        for start, stop in pairwise(sorted(bounds)):
            shape = self.plan.shape.oriented(phase.passes[start].transposed)
            is_adjoint, is_operator = phase.kind == "adjoint", phase.kind == "operator"
            binding = Binding(
                layouts[start], shape, ownership, is_adjoint, run.loan, start in inside, is_operator
            )
            sweep = self._bind(phase, phase.passes[start:stop], binding)
            if stop in after:
                binding = binding._replace(layout=layouts[stop])
                sweep = RoundedSweep(sweep, after[stop], binding, phase.kind)
            yield sweep

    def _bind(self, phase: Phase, passes: Sequence[Any], binding: Binding) -> Sweep:
        ownership = binding.ownership
        if ownership.sector and phase.kind == "density" and not ownership.global_bits:
            assert len(passes) == len(phase.passes)
            passes = for_one_shard(passes, self.plan.qubits // 2, self.plan.shape)
            binding = binding._replace(shape=self.plan.shape.oriented(passes[0].transposed))
        return bind(passes, binding)


def _tapes_of(plan: Plan) -> tuple[AngleTape, AngleCombinations, AngleTape, DriftCheck | None]:
    return (
        AngleTape(plan.angles, plan.parameter_count),
        AngleCombinations(plan.combinations, len(plan.angles)),
        AngleTape([plan.global_phase], plan.parameter_count),
        DriftCheck(plan.drift, plan.parameter_count) if plan.drift else None,
    )


def _layouts_after(phase: Phase, run: PassRange) -> list[Layout]:
    passes = phase.passes[run.start : run.stop]
    return [*accumulate(passes, lambda now, each: each.layout_after(now), initial=run.layout)][1:]
