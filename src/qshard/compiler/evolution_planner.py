"""Plans an evolution: operators that repeat, in a storage that neither H nor the step can leave."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arithmetic.plan import STEP, Plan, PlannedEvolution, observable_phase
from qshard.arithmetic.terms import Terms
from qshard.bases.budget import is_within_budget
from qshard.compiler.any_state import forward_on_any_state, without_signs
from qshard.compiler.assembly import plan_for
from qshard.compiler.loss_planner import LossPlanner
from qshard.compiler.lowering.angles import Rules
from qshard.compiler.lowering.lower import lower_for_any_state
from qshard.compiler.operators.excitations import noise_unit
from qshard.compiler.repeating import back_to_rest, with_repeating_operators
from qshard.compiler.sector.leaving import leak_of
from qshard.compiler.spectral_bounds import spectral_bounds
from qshard.model.evolution import SHORT_TIME, EvolutionForm
from qshard.model.loss import LossForm
from qshard.model.problem import Problem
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
        repeated = self._rules.magnified(evolution.duration or SHORT_TIME)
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
        unit = replace(self.problem, evolution=_as_observed(self.problem)).largest_unit
        assert self.problem.hamiltonian is not None
        return not is_within_budget(
            leak_of(terms, sector), noise_unit(self.problem.hamiltonian, unit)
        )

    def _make_plan(self, shape: Shape, spare_doubles: int = 0) -> Plan:
        problem, circuit = self.problem, self.loaded if shape.sector else self._own
        assert problem.hamiltonian is not None
        start, layout = Problem(problem.circuit), self._layout_for(circuit, shape)
        plan = plan_for(start, self._stored(circuit), shape, layout, False, self._rules)
        observables = {observable_phase(k): each for k, each in enumerate(problem.observables)}
        operators = {"hamiltonian": problem.hamiltonian} | observables
        form = _as_observed(problem)
        problem = replace(problem, space=self.space_on(shape), observables=(), evolution=form)
        plan = with_repeating_operators(plan, problem, operators, self._rules)
        phases, step = {"basis": replace(plan.phases["basis"], vectors=1)}, None
        if self._step:
            any_state = without_signs(self._stored(self._step))
            phases[STEP] = back_to_rest(forward_on_any_state(any_state, shape))
            step = replace(plan, angles=any_state.angles, global_phase=any_state.phase, phases={})
            step = replace(step, parameter_count=0, combinations=(), start=None, drift=None)
        assert problem.evolution
        bounds = spectral_bounds(operators["hamiltonian"], shape)
        evolution = PlannedEvolution(*bounds, problem.evolution.is_imaginary, step)
        return replace(plan, phases=plan.phases | phases, evolution=evolution)


def _as_observed(problem: Problem) -> EvolutionForm:
    """Lengthen the evolution by its observables' spread, which multiplies errors as time does."""
    form = problem.evolution
    assert form
    squares = (math.fsum((each.coefficients**2).tolist()) for each in problem.observables)
    return replace(form, duration=(form.duration or SHORT_TIME) * math.sqrt(max([1.0, *squares])))
