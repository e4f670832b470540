"""Operators that can be applied again and again: each adds to lam, and ends where it began."""

from collections.abc import Mapping

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arithmetic.operator_passes import ClearPass
from qshard.arithmetic.plan import Phase, Plan
from qshard.compiler.assembly import plan_for
from qshard.compiler.operators.planner import plan_hamiltonian
from qshard.compiler.removal import Rules
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.state.layout import Shape

_ADDING = {"overwrites": False, "precedes_lam": False, "moves_lam": True}
"""The fields by which a pass takes lam to be empty, with the values that make it keep lam."""


def with_repeating_operators(
    plan: Plan, problem: Problem, operators: Mapping[str, PauliSum], rules: Rules
) -> Plan:
    """Add a phase for each operator, and a "basis" that takes psi to the resting layout.

    That suits the "hamiltonian". The problem's `space` tells which vectors they can meet.
    """
    phases, cleanup = {}, 0.0
    measures_leaving = problem.search and problem.search.measures_leaving
    for name, operator in operators.items():
        space = problem.orbital_space if name == "hamiltonian" else None
        own = replace(problem, hamiltonian=operator, orbital_space=space)
        step, removed = _plan_operator(own, plan.shape, rules)
        phase = step["hamiltonian"]
        if space:
            phases["singles"] = replace(step["singles"], repeats=True)
        is_measured = name == "hamiltonian" and measures_leaving and phase.leaving
        phases[name] = replace(_repeating(phase), leaving=phase.leaving if is_measured else None)
        cleanup += removed
    first = next(iter(phases["hamiltonian"].passes), ClearPass(tile=0))
    resting = ClearPass(tile=first.tile, global_axes=first.global_axes)
    if first.global_axes & plan.shape.imaginary_mask:  # Multiplying by i needs it local.
        resting = ClearPass(tile=0)
    phases = plan.phases | {"basis": Phase("operator", (resting,), 2)} | phases
    return replace(plan, phases=phases, space=problem.space, cleanup=cleanup)


def back_to_rest(gates: Phase) -> Phase:
    """Make a phase of gates end in the resting layout, which is never transposed."""
    swaps_back = (ClearPass(tile=0),) * any(each.transposed for each in gates.passes[-1:])
    return replace(gates, passes=(*gates.passes, *swaps_back), stops=(), repeats=True)


def _plan_operator(problem: Problem, shape: Shape, rules: Rules) -> tuple[dict[str, Phase], float]:
    """Plan the Hamiltonian as training does, but in the qubits' own basis. Add its clean-up."""
    operator, space, qubits = problem.hamiltonian, problem.space, problem.circuit.qubits
    assert operator is not None and space
    if shape.sector:
        no_gates = LoweredCircuit(qubits, space.reference, (), (), space.real, tuple(range(qubits)))
        step = plan_for(problem, no_gates, shape, None, True, rules)
        return step.phases, step.cleanup
    unit = rules.unit_of(operator, gradient=True)
    planned = plan_hamiltonian(operator, shape, unit=unit, keeps_basis=True)
    phase = Phase("operator", planned.passes, 2, constant=operator.constant)
    return {"hamiltonian": phase}, planned.cleanup


def _repeating(phase: Phase) -> Phase:
    passes = (
        replace(stored, **{name: value for name, value in _ADDING.items() if hasattr(stored, name)})
        for stored in phase.passes
        if not stored.only_clears_lam
    )
    return replace(phase, passes=tuple(passes), repeats=True)
