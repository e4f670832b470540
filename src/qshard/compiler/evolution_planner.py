"""Plans an evolution: operators that repeat, in a storage that neither H nor the step can leave."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Operation, Rotation, Sign
from qshard.arithmetic.plan import STEP, Phase, Plan, PlannedEvolution, observable_phase
from qshard.compiler.gates.stages import plan_stages
from qshard.compiler.gates.tiles import plan_passes
from qshard.compiler.loss_planner import LossPlanner
from qshard.compiler.lowering.lower import lower_for_any_state
from qshard.compiler.planner import plan_for
from qshard.compiler.repeating import back_to_rest, with_repeating_operators
from qshard.compiler.search_space import in_sector
from qshard.compiler.sector.gates import plan_gates
from qshard.compiler.spectral_bounds import spectral_bounds
from qshard.model.evolution import EvolutionForm
from qshard.model.loss import LossForm
from qshard.model.problem import Problem
from qshard.model.search import Space
from qshard.numerics.gf2 import units
from qshard.state.layout import Shape
from qshard.state.sector import Storage

_FURTHER_VECTORS = 2
"""Beside psi and lam: the start, and the state."""


class EvolutionPlanner(LossPlanner):
    """Its storage is that of a loss with the variance, whose targets are the start and the step."""

    def __init__(
        self,
        problem: Problem,
        evolution: EvolutionForm,
        layout: Sequence[int] | None,
        storage: Storage,
        strict: bool,
    ) -> None:
        spans, step = (evolution.span,) if evolution.span else (), evolution.step
        form = LossForm(_FURTHER_VECTORS, spans=spans, has_variance=step is None)
        super().__init__(problem, form, layout, gradient=False, storage=storage, strict=strict)
        self._real &= evolution.is_imaginary or step is not None
        self._step = step and lower_for_any_state(step)
        if self._step:
            self._also_hold([replace(self._step, initial=self._own.initial)])

    def space_on(self, shape: Shape) -> Space:
        """Describe the vectors that H and the step make of the start."""
        space = self._space(shape, self._joint)
        return in_sector(space, shape.sector) if shape.sector else space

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
            any_state = _without_signs(self._stored(self._step))
            phases[STEP] = back_to_rest(_gates_on_any_state(any_state, shape))
            step = replace(plan, angles=any_state.angles, global_phase=any_state.phase, phases={})
            step = replace(step, parameter_count=0, combinations=(), start=None, drift=None)
        assert problem.evolution
        bounds = spectral_bounds(operators["hamiltonian"], shape)
        evolution = PlannedEvolution(*bounds, problem.evolution.is_imaginary, step)
        return replace(plan, phases=plan.phases | phases, evolution=evolution)


def _gates_on_any_state(circuit: LoweredCircuit, shape: Shape) -> Phase:
    if shape.sector:
        return Phase("gates", plan_gates(circuit, shape, None, is_pool=True).forward)
    return Phase("gates", plan_passes(plan_stages(circuit.operations, shape), shape, adjoint=False))


def _without_signs(circuit: LoweredCircuit) -> LoweredCircuit:
    """Make a whole turn of each sign, which a sector's plan would commute into the start."""
    operations, angles = list[Operation](), [*circuit.angles]
    for each in circuit.operations:
        if isinstance(each, Sign):
            conditions = tuple((qubit, 1) for qubit in units(each.qubits))
            operations.append(Rotation(0, 0, conditions, len(angles)))
            angles.append(2 * math.pi)
        else:
            operations.append(each)
    real = circuit.real and len(angles) == len(circuit.angles)
    return replace(circuit, operations=tuple(operations), angles=tuple(angles), real=real)
