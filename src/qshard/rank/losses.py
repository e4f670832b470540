"""A weighted sum of the energy, the variance and fidelities, with its gradient.

Each part is a mean <psi|A|psi>, so the adjoint sweep from the sum of all A psi gives the gradient.
For the variance A is (H - E)^2 at a fixed E, and for a fidelity it projects on the target.
"""

import math
from collections.abc import Callable, Iterable

from qshard.arrays import Floats, Ints
from qshard.kernels.state.sums import clear
from qshard.numerics.custody import hash_of_value
from qshard.numerics.exact import accumulate, zero_sums
from qshard.rank.algebra.grids import restore_row_order
from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.states import (
    make_target,
    move_to_rest,
    run_to_rest,
    trip_after_gates,
    trip_with_origin,
)
from qshard.rank.algebra.trips import LAM, PSI, HeldVector, VectorTrip
from qshard.rank.arrival import arrive
from qshard.rank.evaluation import CheckedEvaluation, gradient_from_lam
from qshard.rank.loss_terms import HeldTarget, LossTerms
from qshard.rank.state import Digest, LocalState

_FIRST_TARGET = 2
_WHAT = "loss's terms"


class LossKeeper:
    """Measures the `terms` of the present request. Targets stay in memory for the next one."""

    def __init__(self, state: LocalState) -> None:
        self._state, self.terms = state, LossTerms()
        self.held: tuple[HeldTarget, ...] = ()

    @property
    def weight(self) -> float:
        """The sizes of the loss's terms together, as the optimizers take a Hamiltonian's."""
        own, terms = self._state.program.checks.weight, self.terms
        sizes = terms.energy * own, terms.variance * own * own, *terms.fidelities
        return self._state.keep(_WHAT, math.fsum(map(abs, sizes)))

    def hold_targets(self) -> None:
        """Fill the vectors of those targets that are not held already. psi and lam are lost."""
        state, found = self._state, []
        for number, target in enumerate(self.terms.targets):
            if number < len(self.held) and self.held[number].key == hash_of_value(target.key):
                found.append(self.held[number])
                continue
            make_target(state, target)
            trip, psi = trip_after_gates(state, digests := dict[int, int]())
            trip.write(slot := _FIRST_TARGET + number, psi)
            trip.run()
            found.append(state.keep(_WHAT, HeldTarget(hash_of_value(target.key), digests[slot])))
        self.held = tuple(found)

    def evaluate(self, prepared: Digest, params: Floats | None) -> CheckedEvaluation:
        """Measure the state that the forward sweep has left, and with `params` its gradient."""
        return _evaluate(self._state, self.terms, self.held, prepared, params)


def _evaluate(
    state: LocalState,
    terms: LossTerms,
    held: tuple[HeldTarget, ...],
    prepared: Digest,
    params: Floats | None,
) -> CheckedEvaluation:
    digests = {_FIRST_TARGET + number: each.digest for number, each in enumerate(held)}
    digests[PSI] = state.whole_digest(prepared)
    state.custody.watch(digests)
    move_to_rest(state)
    state.scan(clear, state.vectors[LAM])  # Trips leave its padding alone.
    overlaps, parts = _overlaps(state, digests, len(terms.fidelities)), []
    for weight, (real, imaginary) in zip(terms.fidelities, overlaps, strict=True):
        fidelity = (real * real + imaginary * imaginary) / prepared.norm
        parts.append(state.keep(_WHAT, (weight * fidelity, fidelity))[0])
    factor, operators = 0.0, Operators(state, digests, 0.0)
    if terms.energy or terms.variance:
        energy, spread = operators.mean_and_spread("hamiltonian", within_span=False)
        mean, factor = energy - operators.constant, terms.energy
        energy = operators.constant + mean / prepared.norm
        parts += terms.energy * energy, terms.variance * spread * spread
        if terms.variance and params is not None:
            state.keep(_WHAT, (parts[:], mean, spread, energy))
            factor = _apply_again(operators, terms, mean, spread)
    value = state.keep(_WHAT, math.fsum(parts))
    if params is None:
        return state.keep("results", CheckedEvaluation(value))

    bound = abs(factor) * 2 * operators.bound + math.fsum(map(abs, terms.fidelities))
    unit = state.keep(_WHAT, math.ldexp(1.0, math.frexp(bound)[1]))
    trip = VectorTrip(state, digests)
    addends = [(factor / unit, trip.read(LAM))] if factor else []
    for slot, (weight, overlap) in enumerate(
        zip(terms.fidelities, overlaps, strict=True), _FIRST_TARGET
    ):
        addends += trip.times(complex(*overlap) * (weight / unit), slot)
    found = gradient_from_sum(state, trip, addends, prepared.norm, params)
    assert found.gradient is not None
    found = CheckedEvaluation(value, None, found.gradient * unit, found.discrepancies)
    return state.keep("energy and derivatives", found)


def gradient_from_sum(
    state: LocalState,
    trip: VectorTrip,
    addends: Iterable[tuple[float, HeldVector]],
    norm: float,
    params: Floats,
) -> CheckedEvaluation:
    """Have a trip make lam a weighted sum that is no longer than 1, and run the adjoint sweep."""
    lam, work = trip.combine(addends), state.work
    trip.write(LAM, lam)
    overlap, held = trip.dot(trip.read(PSI), lam), trip.dot(lam, trip.constant(1.0))
    trip.run()
    work.energy_sum[:] = work.lam_sum[:] = 0
    if state.mesh.rank == 0:
        accumulate(work.energy_sum, overlap())
        accumulate(work.lam_sum, held())
    arrival = _arrive_at_origin if state.program.plan.origin else arrive
    return gradient_from_lam(
        state, norm, params, state.moments(state.vectors[LAM]), arrival=arrival
    )


def _arrive_at_origin(state: LocalState, _: Ints) -> Ints:
    """Do as `arrive` does, for a circuit that began at a stored vector."""
    restore_row_order(state)
    (trip, origin), found = trip_with_origin(state), zero_sums(3)
    overlap = trip.dot(trip.read(LAM), origin)
    trip.write(PSI, trip.combine([(1.0, trip.read(PSI)), (-1.0, origin)]))
    trip.run()
    if state.mesh.rank == 0:
        accumulate(found[0], overlap())
    return found


def _overlaps(state: LocalState, digests: dict[int, int], count: int) -> list[tuple[float, float]]:
    """Measure <target|psi> for each target, as its real and imaginary parts."""
    if not count:
        return []
    trip = VectorTrip(state, digests)
    slots = range(_FIRST_TARGET, _FIRST_TARGET + count)
    asked: list[Callable[[], complex]] = [trip.overlap(slot, trip.read(PSI)) for slot in slots]
    trip.run()
    return state.keep(_WHAT, [(each().real, each().imag) for each in asked])


def _apply_again(operators: Operators, terms: LossTerms, mean: float, spread: float) -> float:
    """Go from r = (H - E) psi in lam to (H - E) (a psi + b r), over the factor that is returned.

    a and b are the weights of the energy and the variance. H needs psi's place for that, and psi is
    computed again afterwards, which saves a third vector.
    """
    state, parts = operators.state, (terms.energy, terms.variance * spread)
    largest = max(map(abs, parts))
    if not (
        length := largest and largest * math.sqrt(sum((each / largest) ** 2 for each in parts))
    ):
        return 0.0
    state.keep(_WHAT, length)
    trip = operators.trip()
    weights = terms.energy / length, terms.variance / length
    mixture = trip.combine(zip(weights, map(trip.read, (PSI, LAM)), strict=True))
    staged = operators.stage(trip, mixture, trip.combine([(-mean, mixture)], operators.bound))
    trip.run()
    operators.apply(staged).run()
    run_to_rest(state)
    trip_after_gates(state, operators.digests)[0].run()
    return length
