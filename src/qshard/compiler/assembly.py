"""Assembles the plan of a lowered circuit on a given shape, from the planners of its phases."""

from collections.abc import Sequence

from msgspec import UNSET
from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.plan import (
    ARITHMETIC_VERSION,
    LAST_SINGLES,
    WHOLE_HAMILTONIAN,
    Phase,
    Plan,
    Screening,
)
from qshard.arithmetic.planner_version import PLANNER_VERSION
from qshard.compiler.full_planner import with_full_phases, with_largest_tiles
from qshard.compiler.halving import Halving
from qshard.compiler.lowering.starts.loading import with_normalised_start
from qshard.compiler.operators.lent_stops import Lender
from qshard.compiler.removal import Rules, with_drift
from qshard.compiler.sector.planner import with_sector_phases
from qshard.compiler.switching import with_room_for_a_bra
from qshard.compiler.tapering.operators import leaving_terms, with_tapered_operators
from qshard.model.problem import Problem
from qshard.state.layout import Layout, Shape


def plan_for(
    problem: Problem,
    circuit: LoweredCircuit,
    shape: Shape,
    layout: Layout | None,
    gradient: bool,
    rules: Rules,
    hasty: bool = False,
    halving: Halving | None = None,
    lender: Lender | None = None,
) -> Plan:
    """Plan all phases of the problem on this shape, with the planner that its storage needs."""
    if circuit.start:
        circuit = with_normalised_start(circuit)
    plan = Plan(
        arithmetic_version=ARITHMETIC_VERSION,
        shape=shape,
        qubits=problem.circuit.qubits,
        parameter_count=len(problem.circuit.parameters),
        angles=circuit.angles,
        global_phase=circuit.phase,
        operation_count=len(circuit.operations),
        start_layout=layout,
        phases={},
        planner_version=PLANNER_VERSION,
        rounding=circuit.rounding + circuit.hidden,
        strict=rules.strict,
        starts=problem.starts or UNSET,
        relaxation=problem.relaxation or UNSET,
    )
    if shape.tapering:
        plan = _with_tapered_phases(plan, problem, circuit, gradient, rules)
    elif halving:
        plan = halving.with_phases(plan, circuit, gradient)
    elif shape.sector:
        plan = with_sector_phases(plan, problem, circuit, gradient, rules)
    elif hasty:
        plan = with_largest_tiles(plan, problem, circuit, gradient, rules)
    else:
        plan = with_full_phases(plan, problem, circuit, gradient, rules, lender)
    if problem.reduced:
        plan = _with_local_qubits(plan, problem.reduced)
    if problem.is_transition:
        plan = with_room_for_a_bra(plan)
    return with_drift(plan, circuit, rules, gradient, circuits=2 if problem.bra else 1)


def with_whole(
    plan: Plan, problem: Problem, circuit: LoweredCircuit, shape: Shape, layout: Layout | None
) -> Plan:
    """Give a plan that lacks the last singles the one by which the circuit's state is read."""
    reading, rules = replace(problem, hamiltonian=None), Rules(strict=plan.strict)
    return replace(plan, whole=plan_for(reading, circuit, shape, layout, False, rules))


def with_screening(plan: Plan, screening: Screening, pool: Phase) -> Plan:
    """Add the phase that measures the pool, and list all phases that a screening runs."""
    phases = plan.phases | {"pool": pool}
    every = LAST_SINGLES, WHOLE_HAMILTONIAN, "basis undone", "pool"
    names = tuple(name for name in every if name in phases)
    return replace(plan, phases=phases, screening=replace(screening, phases=names))


def _with_local_qubits(plan: Plan, masks: Sequence[int]) -> Plan:
    """Add phases that only make each mask's qubits local, with both parts of an amplitude."""
    imaginary = 0 if plan.shape.sector else plan.shape.imaginary_mask
    phases = {
        f"reduced {number}": Phase("operator", (ClearPass(tile=mask | imaginary),))
        for number, mask in enumerate(masks)
    }
    return replace(plan, phases=plan.phases | phases, analysis=tuple(phases))


def _with_tapered_phases(
    plan: Plan, problem: Problem, circuit: LoweredCircuit, gradient: bool, rules: Rules
) -> Plan:
    plan = with_full_phases(
        plan, with_tapered_operators(problem, plan.shape), circuit, gradient, rules
    )
    if not (problem.hamiltonian and gradient):
        return plan
    leaving = leaving_terms(problem.hamiltonian, plan.shape)
    operator = replace(plan.phases["hamiltonian"], leaving=leaving)
    return replace(plan, phases=plan.phases | {"hamiltonian": operator})
