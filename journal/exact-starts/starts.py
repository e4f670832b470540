"""Chooses where the search for the next state starts, and puts that vector into psi."""

import math
from collections.abc import Sequence

import numpy as np
from qshard.rank.eigen.operators import Operators
from qshard.rank.eigen.trips import LAM, PSI

from qshard.arrays import Floats, Ints
from qshard.kernels.state.digest import checksum_of
from qshard.kernels.state.sums import clear
from qshard.model.search import EigenSearch
from qshard.numerics.bit_tables import extract_bits
from qshard.numerics.eigen import eigh
from qshard.numerics.exact import accumulate_all, to_float, zero_sums
from qshard.rank.eigen.progress import SearchProgress, Start
from qshard.rank.evaluation import total
from qshard.rank.state import LocalState

SAME_ENERGY = 1e-9
"""In the search's unit."""
_OUT_OF_REACH = 1e5
"""What the guesses that have been dealt with are raised by."""
_LOWERING_MARGIN = 1.5
_LIKE_ESTIMATES = 1e-3
"""Those of the components of a degenerate state agree to this."""
_LEAST_SQUARE = 1e-12
_LEAST_GUESSED_WEIGHT = 0.5
"""Guesses that hold less than this of one state may hold nothing of another."""
_WARM_NOISE = 0.3
"""The length of the random part of a warm start that no guesses back up."""


def next_start(search: EigenSearch, progress: SearchProgress) -> Start | None:
    """Choose the lowest guess that is unlike all that were dealt with, or else a random vector."""
    if search.is_warm and not progress.attempts:
        return Start(is_warm=True, seed=0 if search.guesses else 1)
    if len(progress.roots) == search.count:
        return _trial(search, progress) if search.guesses and not progress.is_clear else None
    heights = [guess.estimate - search.guesses[0].estimate for guess in search.guesses]
    if len(left := _unused_below(search, progress, heights, max(heights, default=0) + search.unit)):
        return Start(tuple(left[0].tolist()))
    return Start(seed=progress.attempts + 1)


def _trial(search: EigenSearch, progress: SearchProgress) -> Start | None:
    """Choose among the guesses that may hide a state below the highest that was found.

    One that is likely to is tried alone. The others are tried together, as their sum. Where the
    guesses have proved poor, a random vector is tried instead, which lacks no symmetry.
    """
    if any(math.fsum(np.square(used)) < _LEAST_GUESSED_WEIGHT for used in progress.used):
        return Start(seed=progress.attempts + 1)
    highest, margin = progress.roots[-1].energy, _LOWERING_MARGIN * progress.lowering
    floors = [guess.energy - (guess.doubt and max(guess.doubt, margin)) for guess in search.guesses]
    doubtful = _unused_below(search, progress, floors, highest - SAME_ENERGY * search.unit)
    if not len(doubtful):
        return None
    estimates = [guess.estimate for guess in search.guesses]
    limit = sorted(estimates)[search.count - 1] + _LIKE_ESTIMATES * search.unit
    if len(likely := _unused_below(search, progress, estimates, limit)):
        return Start(tuple(likely[0].tolist()))
    together = doubtful.sum(axis=0) / math.sqrt(len(doubtful))
    return Start(tuple(together.tolist()), summed=len(doubtful))


def _unused_below(
    search: EigenSearch, progress: SearchProgress, levels: Sequence[float], limit: float
) -> Floats:
    """Return as rows, lowest first, the combinations of guesses below a limit that are unused."""
    if not levels:
        return np.zeros((0, 0))
    matrix = np.diag(np.subtract(levels, limit))
    for used in map(np.array, progress.used):
        if (square := math.fsum(used * used)) > _LEAST_SQUARE:
            matrix += _OUT_OF_REACH * search.unit / square * np.outer(used, used)
    heights, combinations = eigh(matrix)
    return np.asarray(combinations.real.T[heights < 0])


def make_start(operators: Operators, search: EigenSearch, start: Start, params: Floats) -> bool:
    """Make psi the start, as a unit vector. Return False if it has no part that is wanted."""
    state = operators.state
    if start.is_warm:
        state.begin(params, with_lam=True)
        state.reset()
        state.run("forward")
        state.run("basis", "forward")
        rest(state)
    else:
        _scatter(state, search, start.weights)
    operators.digests[PSI] = state.whole_digest(state.digest_after_gates())
    operators.digests.pop(LAM, None)
    if start.seed:
        trip = operators.trip()
        noise = trip.project(trip.random(start.seed))
        square = trip.dot(noise, noise)
        trip.run()
        trip = operators.trip()
        terms = (1.0, trip.read(PSI)), (_WARM_NOISE / math.sqrt(square()), trip.random(start.seed))
        trip.write(PSI, trip.combine(terms))
        trip.run()
    return normalise(operators)


def normalise(operators: Operators) -> bool:
    """Scale the wanted part of psi to length 1. Return False if there is hardly any."""
    trip = operators.trip()
    psi = trip.project(trip.read(PSI))
    square = trip.dot(psi, psi)
    trip.run()
    if square() < _LEAST_SQUARE:
        return False
    trip = operators.trip()
    trip.write(PSI, trip.combine([(1 / math.sqrt(square()), trip.project(trip.read(PSI)))]))
    trip.run()
    return True


def rest(state: LocalState) -> None:
    """Declare that the vectors lie in the resting layout, with no global phase."""
    state.layout = state.program.placement.resting_layout
    state.point = np.zeros(0), np.zeros(1), True


def guess_overlaps(state: LocalState, search: EigenSearch) -> list[float]:
    """Return the inner product of psi with each guess."""

    def sum_overlaps() -> Ints:
        sums = zero_sums(len(search.guesses))
        for own, guess in zip(sums, search.guesses, strict=True):
            offsets = _offsets(state, guess.states)
            accumulate_all(own, (state.work.psi[offsets] * guess.amplitudes)[offsets >= 0])
        return sums

    if not search.guesses:
        return []
    return [*map(to_float, total(state, state.replay.result_of(Ints, sum_overlaps)))]


def _scatter(state: LocalState, search: EigenSearch, weights: Sequence[float]) -> None:
    """Make psi a combination of the guesses."""

    def write_guesses() -> None:
        parts = zip(weights, search.guesses, strict=True)
        states, values = zip(
            *((guess.states, weight * guess.amplitudes) for weight, guess in parts), strict=True
        )
        offsets, places = np.unique(_offsets(state, np.concatenate(states)), return_inverse=True)
        own = np.bincount(places, np.concatenate(values))[offsets >= 0].astype(float)
        state.work.psi[offsets[offsets >= 0]], state.work.checksum[0] = own, checksum_of(own)

    state.scan(clear, state.work.psi)
    state.work.checksum[:] = 0
    if weights:
        state.replay.result_of(None, write_guesses)


def _offsets(state: LocalState, states: Ints) -> Ints:
    indices = extract_bits(states, state.layout)
    return state.ownership.offsets_in(state.mesh.rank, indices, state.layout)
