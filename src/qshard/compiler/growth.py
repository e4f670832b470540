"""Plans each further round of a circuit that grows, on the shape that its first plan chose."""

from collections.abc import Sequence
from contextlib import suppress

from msgspec import UNSET
from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arithmetic.plan import (
    LAST_SINGLES,
    WHOLE_HAMILTONIAN,
    Plan,
)
from qshard.arithmetic.planner_version import require_planner
from qshard.compiler.assembly import plan_for, with_screening, with_whole
from qshard.compiler.halving import CannotHalveError, Halving
from qshard.compiler.halving_costs import even_may_pay
from qshard.compiler.lowering.lower import lower
from qshard.compiler.lowering.starts.loading import with_loaded_start
from qshard.compiler.placed_plan import PlacedPlan, best_of
from qshard.compiler.pool import (
    followed_by,
)
from qshard.compiler.removal import MOST_ROUNDING, Rules, rules_for
from qshard.compiler.rounding import with_grid
from qshard.compiler.tapering.circuits import NotTapered, tapered_circuit
from qshard.errors import InputError
from qshard.model.adaptation import Layers
from qshard.model.problem import Problem
from qshard.state.layout import Shape


def grown_plan(
    plan: Plan, start: Problem, generators: Sequence[int], layers: Layers | None = None
) -> Plan:
    """Plan `plan`'s problem after it has grown. It keeps the shape, whatever ranks there are.

    The generators' rotations follow the lowered circuit that the storage was chosen for. With
    `layers`, that must be the circuit of `start`.
    """
    problem, screening = start.grown(generators, layers), plan.screening
    assert screening
    require_planner(plan.planner_version)
    rules = rules_for(start, plan.strict)
    earlier = max(screening.parameters - len(start.circuit.parameters), 0)
    first = start.grown(generators[:earlier]).circuit
    added = problem.circuit.gates[len(first.gates) :]
    lowered = followed_by(lower(first, rules), added)
    if not _continues(plan, lowered):  # Up to format 7 a plan could remove more, and keeps that.
        lowered = followed_by(lower(first, rules._replace(most=MOST_ROUNDING)), added)
    if not (_continues(plan, lowered) and (circuit := _stored(plan, lowered))):
        raise InputError(
            "this release does not compile the run's starting circuit as its plan has it, so the "
            "circuit cannot grow. Go on with qshard resume --replan"
        )
    shape, options = replace(plan.shape, is_even=False), []
    if screening.takes_even:
        with suppress(CannotHalveError):
            options.append(_grown_evenly(plan, problem, circuit, shape, rules))
    # On one rank even storage saves only in the sweeps, and a short circuit's are too quick.
    if not options or (not shape.global_bits and even_may_pay(shape, 1)):
        whole = plan_for(problem, circuit, shape, plan.start_layout, True, rules)
        options.append(with_screening(whole, screening, plan.phases["pool"]))
    longer = best_of([PlacedPlan(option, 1) for option in options]).plan
    if plan.drift and plan.drift.sway is UNSET:
        longer = replace(longer, drift=plan.drift)
    assert problem.hamiltonian
    return with_grid(longer, problem.hamiltonian) if screening.rounds else longer


def _grown_evenly(
    before: Plan, problem: Problem, circuit: LoweredCircuit, shape: Shape, rules: Rules
) -> Plan:
    """Plan a round with even storage. Its pool keeps the passes of H psi that it had `before`."""
    assert before.screening
    layout = before.start_layout
    full = Shape(shape.qubits, True, 0)
    halving = Halving(problem, circuit, full, rules, gradient=True)
    _, even = halving.parity, replace(shape, is_even=True)
    plan = plan_for(problem, halving.body, even, layout, True, rules, halving=halving)
    home = next((stored.global_axes for stored in reversed(plan.phases["forward"].passes)), None)
    whole = before.phases.get(WHOLE_HAMILTONIAN, before.phases["hamiltonian"])
    phases = plan.phases | {
        LAST_SINGLES: halving.singles_phase(shape, home),
        WHOLE_HAMILTONIAN: replace(whole, roundings=UNSET),
    }
    plan = with_screening(replace(plan, phases=phases), before.screening, before.phases["pool"])
    return with_whole(plan, problem, circuit, shape, layout)


def _continues(plan: Plan, circuit: LoweredCircuit) -> bool:
    """Say whether the circuit has the plan's angles, in order. Tapering changes a plan's angles."""
    remaining = iter(circuit.angles)
    has_same_angles = all(angle in remaining for angle in plan.angles)
    bounds = circuit.rounding + circuit.hidden, circuit.rounding  # Up to 0.4.0, plans had the last.
    return plan.rounding in bounds and (has_same_angles or bool(plan.shape.tapering))


def _stored(plan: Plan, circuit: LoweredCircuit) -> LoweredCircuit | None:
    """Give the circuit the form that the plan's storage takes, or None if it would leave that."""
    assert plan.screening
    shape, conserved = plan.shape, plan.screening.conserved
    if shape.real and not circuit.real:
        return None
    with suppress(NotTapered):
        if shape.tapering:
            circuit = tapered_circuit(circuit, shape.tapering)
        elif plan.start:
            circuit = with_loaded_start(circuit)
        return replace(circuit, conserved=conserved)
    return None
