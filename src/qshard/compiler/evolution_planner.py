"""Plans an evolution: operators that repeat, in a storage that neither H nor the step can leave."""

from collections.abc import Sequence

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arithmetic.plan import STEP, Plan, PlannedEvolution, observable_phase
from qshard.arithmetic.terms import Terms
from qshard.bases.budget import is_within_budget
from qshard.compiler.any_state import forward_on_any_state, without_signs
from qshard.compiler.assembly import plan_for
from qshard.compiler.loss_planner import LossPlanner
from qshard.compiler.lowering.lower import lower_for_any_state
from qshard.compiler.removal import Rules
from qshard.compiler.repeating import back_to_rest, with_repeating_operators
from qshard.compiler.sector.leaving import leak_of
from qshard.compiler.spectral_bounds import spectral_bounds
from qshard.model.evolution import SHORT_TIME, EvolutionForm
from qshard.model.loss import LossForm
from qshard.model.problem import Problem
from qshard.numerics.chebyshev import invertible_width
from qshard.state.layout import Shape
from qshard.state.sector import Sector, Storage

_FURTHER_VECTORS = 2
"""Beside psi and lam: the start, and the state."""


class EvolutionPlanner(LossPlanner):
    """Plans an evolution.

    Its storage is that of a loss with the variance, whose targets are the start and the step.
    """

    def __init__(
        self,
        problem: Problem,
        evolution: EvolutionForm,
        layout: Sequence[int] | None,
        storage: Storage,
        strict: bool,
        rules: Rules | None = None,
    ) -> None:
        spans, step = (evolution.span,) if evolution.span else (), evolution.step
        form = LossForm(_FURTHER_VECTORS, spans=spans, has_variance=step is None)
        super().__init__(
            problem, form, layout, gradient=False, storage=storage, strict=strict, rules=rules
        )
        self._real &= evolution.is_imaginary or step is not None
        repeated = self._rules.repeated(evolution.duration or SHORT_TIME)
        self._step = step and lower_for_any_state(step, repeated)
        if self._step:
            self._also_hold([replace(self._step, initial=self._own.initial)])

    @property
    def _swept(self) -> list[LoweredCircuit]:
        return [self.loaded, *self._others]

    def _leaves(self, terms: Terms, sector: Sector) -> bool:
        """A leak shows in an evolved state at first order, and in a spectrum only at second."""
        if super()._leaves(terms, sector):
            return True
        if not (self.problem.evolution and len(terms)):
            return False
        assert self.problem.hamiltonian is not None
        unit = self._rules.unit_of(self.problem.hamiltonian, gradient=False)
        return not is_within_budget(leak_of(terms, sector), unit)

    def _make_plan(self, shape: Shape, spare_doubles: int = 0) -> Plan:
        problem, circuit = self.problem, self.loaded if shape.sector else self._own
        assert problem.hamiltonian is not None
        start, layout = Problem(problem.circuit), self._layout_for(circuit, shape)
        plan = plan_for(start, self._stored(circuit), shape, layout, False, self._rules)
        observables = {observable_phase(k): each for k, each in enumerate(problem.observables)}
        operators = {"hamiltonian": problem.hamiltonian} | observables
        problem = replace(problem, space=self.space_on(shape), observables=())
        plan = with_repeating_operators(plan, problem, operators, self._rules)
        phases, step = {"basis": replace(plan.phases["basis"], vectors=1)}, None
        if self._step:
            any_state = without_signs(self._stored(self._step))
            phases[STEP] = back_to_rest(forward_on_any_state(any_state, shape))
            step = replace(plan, angles=any_state.angles, global_phase=any_state.phase, phases={})
            step = replace(step, parameter_count=0, combinations=(), start=None, drift=None)
        assert problem.evolution
        lowest, highest = spectral_bounds(operators["hamiltonian"], shape)
        centre, half = (lowest + highest) / 2, invertible_width((highest - lowest) / 2)
        bounds = centre - half, centre + half
        evolution = PlannedEvolution(*bounds, problem.evolution.is_imaginary, step, True)
        return replace(plan, phases=plan.phases | phases, evolution=evolution)
