"""Gives a finished plan its grid: where it rounds, and what the steps will follow from.

The places follow from the plan's own split, whatever the machines. See docs/internals/rounding.md.
"""

import math
from collections.abc import Iterator
from contextlib import suppress

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple, replace

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.grid import PlannedGrid, Rounding, RoundingChoice
from qshard.arithmetic.grid_steps import StepRule
from qshard.arithmetic.plan import Phase, Plan
from qshard.arithmetic.reach import most_reached
from qshard.arrays import Ints
from qshard.errors import InputError
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.tape import AngleTape
from qshard.placement.dealing import most_shards
from qshard.placement.moves import PassRange, Remap
from qshard.placement.passes.row import single_passes
from qshard.placement.placement import Placement, place
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.placement.traffic import Traffic

FEWEST_ROUNDED_BYTES = 16 << 20
"""Of a vector. A smaller one waits for its peers, and not for its bytes."""
_LEAST_SENT = 1 / 32
"""Of a vector. Fewer bits of less than this do not repay the trip through memory."""
_DOUBLED_WEIGHT, _LATE_WEIGHT = 3, 6
"""The proof's W over the Hamiltonian's own, if a spin's terms are doubled, or come late."""
_USES_OF_A_PHASE = 4
"""Of a qubit's, in all axes together. A commuted rotation is in the phases of up to two qubits."""
_USUAL_ANGLE = 1.0
"""Forecasts take all angles and parameters to be so large."""


def as_chosen(plan: Plan, problem: Problem, choice: RoundingChoice) -> Plan:
    """Return the plan with a grid, if that is demanded, or left open and forecast to pay."""
    is_large = 8 * plan.shape.stored_doubles >= FEWEST_ROUNDED_BYTES
    is_wanted = choice == "grid" or (choice == "auto" and is_large)
    if not (is_wanted and problem.hamiltonian) or problem.is_analysed:
        return plan
    if plan.screening and plan.shape.global_bits:
        plan = replace(plan, screening=replace(plan.screening, rounds=True))
    return with_grid(plan, problem.hamiltonian)


def allows_grid(plan: Plan) -> bool:
    """Tell whether the proof covers the plan: an energy of one fixed Hamiltonian, and no more."""
    is_more = plan.loss or plan.space or plan.evolution or plan.analysis
    is_other = is_more or plan.relaxation or plan.rests
    return "hamiltonian" in plan.phases and bool(plan.phases["forward"].passes) and not is_other


def with_grid(plan: Plan, hamiltonian: PauliSum) -> Plan:
    """Return the plan that rounds before its exchanges, or the plan itself if that saves no bit."""
    sizes = np.abs(hamiltonian.coefficients)
    if not (allows_grid(plan) and plan.shape.global_bits and sizes.any()):
        return plan
    ranks = most_shards(plan.shape) if plan.shape.sector else 1 << plan.shape.global_bits
    placement = place(plan, ranks, rates=PLANNED_RATES)
    found = {name: list(_roundings(plan, placement, name)) for name in _rounded_phases(plan)}
    if sum(map(len, found.values())) == 1:  # That is the circuit's end, and nothing travels.
        return plan
    factor = _LATE_WEIGHT if plan.has_late_terms else _DOUBLED_WEIGHT if plan.skips_terms else 1
    grid = PlannedGrid(factor * math.fsum(sizes.tolist()), _uses(plan))
    rounded = _with_roundings(replace(plan, grid=grid), found)
    found = _with_bits(rounded, found, math.sqrt(math.fsum((sizes * sizes).tolist())))
    has_gain = any(any(own.bits) for roundings in found.values() for own in roundings)
    return _with_roundings(rounded, found) if has_gain else plan


def _rounded_phases(plan: Plan) -> list[str]:
    return [name for name in ("forward", "hamiltonian", "backward") if name in plan.phases]


def _with_roundings(plan: Plan, found: dict[str, list[Rounding]]) -> Plan:
    phases = {name: replace(plan.phases[name], roundings=tuple(own)) for name, own in found.items()}
    return replace(plan, phases=plan.phases | phases)


def _roundings(plan: Plan, placement: Placement, name: str) -> Iterator[Rounding]:
    """Yield one for each pass that an exchange follows, and for each that sends by itself."""
    phase = plan.phases[name]
    is_operator, (moved, sent) = phase.kind == "operator", _volumes(plan, placement, name)
    first_inside = plan.first_with_whole_lam if phase.kind == "adjoint" else 0
    is_turned = False  # Otherwise an operator has left psi on its grid.
    for index, own in enumerate(phase.passes[: len(sent)]):
        if sent[index] and index >= first_inside:
            yield _inside(plan, phase, index)
        is_turned |= own.turns_psi
        is_borrowed = is_turned and any(sent[index + 1 : index + 2])
        is_moved = moved[index + 1] >= _LEAST_SENT
        is_circuit_end = name == "forward" and index == len(sent) - 1
        if (is_moved or is_borrowed or is_circuit_end) and not own.ends_in_another_basis:
            count = phase.vectors_before(index + 1) if is_moved else 1
            vectors, is_turned = range(is_operator and not is_turned, count), False
            yield _after(plan, phase, index, tuple(vectors))


def _volumes(plan: Plan, placement: Placement, name: str) -> tuple[list[float], list[float]]:
    """List what remaps send of a vector at each position of a phase, and what each pass sends."""
    phase, traffic = plan.phases[name], Traffic(placement.ownership)
    moved, sent = [0.0], []
    for action in placement.in_a_step(plan)[name].actions:
        if isinstance(action, Remap):
            moved[-1] += float(traffic.sent(action, phase).max()) / action.vectors
        for one in single_passes(action, phase) if isinstance(action, PassRange) else ():
            sent.append(float(traffic.sent(one, phase).max()))
            moved.append(0.0)
    return moved, sent


def _after(plan: Plan, phase: Phase, index: int, vectors: tuple[int, ...]) -> Rounding:
    reached = phase.passes[index + 1].reached if index + 1 < len(phase.passes) else ()
    doubles = most_reached(plan.shape, reached)
    return Rounding(index=index, vectors=vectors, doubles=doubles, reached=reached)


def _inside(plan: Plan, phase: Phase, index: int) -> Rounding:
    """A pass that only borrows psi rounds nothing. Its entry serves the forecast."""
    own, shape = phase.passes[index], plan.shape
    found = Rounding(index=index, vectors=(), doubles=shape.stored_doubles, is_inside=True)
    if own.halves:
        (rotation,), vectors = _rotations_in(own), tuple(range(phase.vectors))
        doubles = sum(most_reached(shape, half + own.reached) for half in own.halves)
        return replace(found, vectors=vectors, doubles=doubles, angle=rotation.angle)
    if own.lent_stops and phase.vectors > 1:
        # The errors of n stops add up to n times that of one, which is as for n^2 times its values.
        return replace(found, vectors=(1,), doubles=len(own.lent_stops) ** 2 * found.doubles)
    if own.is_rotated and not own.turns_psi and phase.vectors > 1:  # It borrows panels.
        return replace(found, vectors=(1,), doubles=most_reached(shape, own.reached))
    return found


def _uses(plan: Plan) -> Ints:
    """Count the rotations that add to each angle's sum, and those of the circuit as it was given.

    They differ only for a Z rotation that was commuted away, and so entered combinations.
    """
    if "backward" not in plan.phases:
        return np.zeros((2, 0), np.int64)
    count = len(plan.angles)
    uses, phases = np.zeros((2, count + len(plan.combinations) + 1), np.int64)
    for rotation in _rotations_in((plan.phases["backward"].passes, plan.product)):
        uses[rotation.angle] += 1
    for single in plan.last_singles.singles if plan.last_singles else ():
        uses[single.angle] += 1
    for number, terms in reversed([*enumerate(plan.combinations, count)]):
        for angle, weight in terms:
            uses[angle] += abs(weight) * uses[number]
            phases[angle] += 1
    inner = (uses + _USES_OF_A_PHASE * np.minimum(phases, 2))[:count]
    is_commuted = (phases[:count] > 0) & (not plan.has_late_terms)
    return np.array([np.where(is_commuted, 1, inner), inner])


def _rotations_in(part: object) -> Iterator[RealRotation]:
    if isinstance(part, RealRotation):
        yield part
    elif isinstance(part, Struct | tuple):
        for member in astuple(part) if isinstance(part, Struct) else part:
            yield from _rotations_in(member)


def _with_bits(
    plan: Plan, found: dict[str, list[Rounding]], spread: float
) -> dict[str, list[Rounding]]:
    """Add the forecast for a dense random state, whose H psi has the length `spread`."""
    assert plan.grid
    rule, slopes = StepRule(plan), plan.grid.uses.astype(float)
    with suppress(InputError):
        tape, count = AngleTape(plan.angles, plan.parameter_count), plan.parameter_count
        slopes = plan.grid.slopes(tape, np.full(count, _USUAL_ANGLE))
    angles = np.full(len(plan.angles) + len(plan.combinations), _USUAL_ANGLE)
    first = rule.first(angles, slopes)
    last, whole = rule.adjoint(first, angles, 0.0, spread), plan.first_with_whole_lam

    def with_bits(name: str, own: Rounding) -> Rounding:
        steps = last if name == "backward" and own.index >= whole else first
        root = math.sqrt(plan.shape.stored_doubles if own.is_inside else own.doubles)
        psi, lam = _bits(1 / root, steps.undone), _bits(spread / root, steps.lam)
        has_psi = name == "hamiltonian" or 0 in own.vectors
        return replace(own, bits=(psi * has_psi, lam * (1 in own.vectors)))

    return {name: [with_bits(name, own) for own in every] for name, every in found.items()}


def _bits(size: float, step: float) -> float:
    """Return about log2(size / step), with no library's last digits, or 0 for no step."""
    fraction, exponent = math.frexp(size / step) if step else (1.0, 0)
    return max(exponent + 2 * fraction - 2, 1.0) * bool(step)
