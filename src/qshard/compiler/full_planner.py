"""The phases of a plan that stores the full vector."""

from collections.abc import Callable, Sequence
from functools import cache, partial
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from qshard.arithmetic.gate_passes import basis_state
from qshard.arithmetic.mirror import is_worth_keeping
from qshard.arithmetic.operations import LoweredCircuit, Rotation, Unitary
from qshard.arithmetic.plan import Phase, Plan
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.gates.framing import FramedCircuit, followed_by, framed
from qshard.compiler.gates.mirroring import with_mirrored_sweeps
from qshard.compiler.gates.ordering import ordered_for_remaps
from qshard.compiler.gates.parity_stages import quietest_circuit
from qshard.compiler.gates.spreading import spread
from qshard.compiler.gates.stage_costs import SWEPT_VECTOR_NANOSECONDS, sweep_cost
from qshard.compiler.gates.stages import (
    Stage,
    backwards,
    plan_stages,
    split_off_last_stage,
    stage_starts,
    stages_with_opening,
)
from qshard.compiler.gates.tiles import plan_passes, plan_sweep
from qshard.compiler.lending_choice import USUAL_SPARE_VECTORS, lending_pays
from qshard.compiler.operators.density import DensityElements
from qshard.compiler.operators.lent_stops import Lender
from qshard.compiler.operators.planner import Tour, home_gain, plan_hamiltonian
from qshard.compiler.removal import Rules
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.numerics.gf2 import union
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Shape, mask_of

_HEADROOM_BITS = 2
_LEAST_MIRRORED_COST = 0.5
"""Sweeps that send fewer vectors gain less from kept states than mirroring them costs."""
_MOST_REPEATED_COST = 6
"""Sweeps that send more vectors lose too much if lent psi makes them run twice."""
_ANY_END = (0,)

_Circuits: TypeAlias = Callable[[tuple[int, ...]], list[FramedCircuit]]
"""`_circuits_by_cost` of one circuit."""


class _Wishes(NamedTuple):
    """What the plan of the Hamiltonian depends on, beside the state's shape and last layout."""

    rules: Rules
    gradient: bool = False
    is_filled: bool = False
    lender: Lender | None = None


def with_full_phases(
    plan: Plan,
    problem: Problem,
    circuit: LoweredCircuit,
    gradient: bool,
    rules: Rules,
    lender: Lender | None = None,
) -> Plan:
    """Give the plan its phases. With a `lender`, psi may be lent to H's stops for a gradient."""
    is_plain = gradient and not (problem.adaptation or problem.is_transition or problem.bra)
    circuits = cache(partial(_circuits_by_cost, plan, circuit))
    usual, wishes = circuits(_ANY_END)[0], _Wishes(rules, gradient, _fills(circuit))
    if not (lender and is_plain):
        return _best_plan(plan, problem, circuits, wishes)
    lender = lender._replace(forward_nanoseconds=_forward_nanoseconds(circuit, usual))
    safe = _best_plan(plan, problem, circuits, wishes._replace(lender=lender))
    may_risk = lender.has_slack and sweep_cost(usual) < _MOST_REPEATED_COST
    if safe.lends_psi or lender.spare_doubles or not may_risk:
        return safe
    roomy = lender._replace(spare_doubles=USUAL_SPARE_VECTORS * lender.doubles)
    lent = _best_plan(plan, problem, circuits, wishes._replace(lender=roomy))
    ranks = plan.shape.stored_doubles // lender.doubles
    return lent if lent.lends_psi and lending_pays(lent, safe, ranks) else safe


def _best_plan(plan: Plan, problem: Problem, circuits: _Circuits, wishes: _Wishes) -> Plan:
    """Plan with the cheapest stages that leave room for more ranks."""
    options, usual = [], circuits(_ANY_END)
    # Only the finished passes show on how many axes their tiles lie.
    for gates in *_ending_at_a_stop(plan, problem, circuits, wishes), *usual:
        options.append(_with_phases(plan, problem, gates, wishes))
        if _headroom(options[-1]) >= _HEADROOM_BITS:
            break
    best = max(options, key=_headroom)
    sends_much = sweep_cost(usual[0]) >= _LEAST_MIRRORED_COST
    if "backward" in best.phases and is_worth_keeping(plan.shape) and sends_much:
        best = with_mirrored_sweeps(best)
    return ordered_for_remaps(best)


def with_largest_tiles(
    plan: Plan, problem: Problem, circuit: LoweredCircuit, gradient: bool, rules: Rules
) -> Plan:
    """Plan again with the largest tiles, for one shard that will never be divided."""
    gates = framed(plan_stages(circuit.operations, plan.shape), plan.shape, circuit.initial)
    gates = gates._replace(has_headroom=False)
    return _with_phases(plan, problem, gates, _Wishes(rules, gradient, _fills(circuit)))


def _forward_nanoseconds(circuit: LoweredCircuit, gates: FramedCircuit) -> float:
    """Estimate the forward sweep's time for one double, as a third of both sweeps'."""
    turns = (PLANNED_RATES["turns"] + PLANNED_RATES["adjoint turns"]) * len(circuit.operations)
    return max(0.0, turns + sweep_cost(gates) * SWEPT_VECTOR_NANOSECONDS) / 3


def _fills(circuit: LoweredCircuit) -> bool:
    """Say whether the circuit probably leaves few amplitudes zero.

    An operation at most doubles the others. Excitations keep to a sector in any encoding, and
    are known by their conditions.
    """
    unconditional = (
        operation
        for operation in circuit.operations
        if isinstance(operation, Rotation | Unitary) and not operation.conditions
    )
    return sum(flipped_qubits(operation) > 0 for operation in unconditional) >= circuit.qubits


def _circuits_by_cost(
    plan: Plan, circuit: LoweredCircuit, kept_local: Sequence[int]
) -> list[FramedCircuit]:
    """List stages that end with one of the masks `kept_local` local, the cheapest first.

    The last has plain stages of qubits, whose tiles always fit a shard.
    """
    shape, initial = plan.shape, circuit.initial
    stagings = (stages for kept in kept_local for stages in _stagings(plan, circuit, kept))
    forms = [framed(stages, shape, initial) for stages in stagings]
    by_qubits = spread(forms, shape)
    found = quietest_circuit(by_qubits, shape, initial, kept_local), by_qubits, forms[0]
    return list({id(each.stages): each for each in found}.values())


def _stagings(plan: Plan, circuit: LoweredCircuit, kept_local: int) -> list[tuple[Stage, ...]]:
    """Cut the circuit into plain stages, and into ones with an opening if there are any."""
    shape, start, operations = plan.shape, plan.start_layout, list(circuit.operations)
    if kept_local:
        operations, last = split_off_last_stage(operations, shape, kept_local)
    mask = None if start is None else mask_of(start[shape.shard_bits :])
    found = [plan_stages(operations, shape, start_global_mask=mask)]
    if len(found[0]) > 1 and (opened := stages_with_opening(operations, shape)):
        found.append(opened)
    if not kept_local:
        return found
    if unflipped := (1 << shape.qubits) - 1 & ~union(map(flipped_qubits, operations)):
        found.append((Stage(tuple(operations), unflipped),))
    return [(*stages, last) for stages in found]


def _ending_at_a_stop(
    plan: Plan, problem: Problem, circuits: _Circuits, wishes: _Wishes
) -> list[FramedCircuit]:
    """Return stages that end with a whole spin local, if H gains more by that than the sweeps lose.

    An energy alone has a third of the sweeps' bytes, and about half of the tour's.
    """
    shape, operator, usual = plan.shape, problem.hamiltonian, circuits(_ANY_END)[0]
    if operator is None or not wishes.is_filled:
        return []
    unit = wishes.rules.unit_of(operator, wishes.gradient)
    gain = home_gain(operator, shape, usual.last.global_mask, unit, wishes.lender)
    if not gain.kept_local:
        return []
    best = circuits(gain.kept_local)[0]
    lost = (sweep_cost(best) - sweep_cost(usual)) * SWEPT_VECTOR_NANOSECONDS
    return [best] if lost * (1 if wishes.gradient else 2 / 3) < gain.nanoseconds else []


def _headroom(plan: Plan) -> int:
    """How often the sweeps allow shards to be halved."""
    sweeps = (plan.phases[name] for name in ("forward", "backward") if name in plan.phases)
    tiles = (each.tile for sweep in sweeps for each in sweep.passes)
    return plan.shape.shard_bits - max(map(int.bit_count, tiles))


def _with_phases(plan: Plan, problem: Problem, gates: FramedCircuit, wishes: _Wishes) -> Plan:
    step: dict[str, Phase] = {}
    shape, cleanup = plan.shape, 0.0
    if problem.hamiltonian is not None:
        step, cleanup = _plan_step(plan, problem, gates, wishes)
    analysis = _plan_analysis(problem, gates.last.global_mask, plan, wishes.rules)
    following = [each for phase in (step or analysis).values() for each in phase.passes]
    lowest = following[0].lowest_before if following else ()
    passes = plan_sweep(gates, shape, adjoint=False, lowest=lowest)
    stops, first = stage_starts(passes, shape), basis_state(passes, gates.start)
    forward = Phase("gates", passes, stops=stops, basis_state=first)
    phases = {"forward": forward} | step | analysis
    return replace(plan, phases=phases, analysis=tuple(analysis), cleanup=cleanup)


def _plan_operator(
    operator: PauliSum, entry: int, plan: Plan, wishes: _Wishes
) -> tuple[tuple[Stage, ...], Phase, float]:
    """The stages that change the basis, the operator's own phase, and its clean-up."""
    shape, (rules, gradient, is_filled, lender) = plan.shape, wishes
    tour: Tour = "closed" if gradient else "open"
    planned = plan_hamiltonian(
        operator,
        shape,
        entry_global_mask=entry,
        tour=tour,
        unit=rules.unit_of(operator, gradient),
        is_filled=is_filled,
        lender=lender,
    )
    basis = plan_stages(planned.basis_change, shape) if planned.basis_change else ()
    return basis, Phase("operator", planned.passes, constant=operator.constant), planned.cleanup


def _plan_step(
    plan: Plan, problem: Problem, circuit: FramedCircuit, wishes: _Wishes
) -> tuple[dict[str, Phase], float]:
    assert problem.hamiltonian
    shape, home, gradient = plan.shape, circuit.last.global_mask, wishes.gradient
    basis, operator, cleanup = _plan_operator(problem.hamiltonian, home, plan, wishes)
    phases = {"basis": _gates(basis, shape), "hamiltonian": replace(operator, vectors=1 + gradient)}
    if gradient:
        passes = plan_sweep(
            followed_by(circuit, basis, shape),
            shape,
            adjoint=True,
            lowest=operator.passes[-1].lowest_after,
        )
        last = basis_state(passes, circuit.start)
        phases["backward"] = Phase("adjoint", passes, vectors=2, basis_state=last)
    if problem.adaptation and basis:
        undoing = plan_passes(backwards(basis), shape, adjoint=True)
        phases["basis undone"] = Phase("adjoint", undoing, vectors=2)
    return phases, cleanup


def _plan_analysis(problem: Problem, entry: int, plan: Plan, rules: Rules) -> dict[str, Phase]:
    shape, phases = plan.shape, {}
    for number, observable in enumerate(problem.observables):
        basis, operator, _ = _plan_operator(observable, entry, plan, _Wishes(rules))
        phases[f"basis {number}"] = _gates(basis, shape)
        phases[f"observable {number}"] = operator
        phases[f"basis {number} undone"] = _gates(backwards(basis), shape)
    if order := problem.density_matrices:
        passes = DensityElements(problem.circuit.qubits // 2, order, shape).passes()
        phases["density"] = Phase("density", passes, spin_order=order)
    return phases


def _gates(stages: Sequence[Stage], shape: Shape) -> Phase:
    return Phase("gates", plan_passes(stages, shape, adjoint=False) if stages else ())
