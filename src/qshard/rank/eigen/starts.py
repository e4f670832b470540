"""Chooses where the search for the next state starts, and puts that vector into psi.

Only a random vector is sure to have a part of every state. See journal/exact-starts.md.
"""

import math

from qshard.arrays import Floats
from qshard.kernels.state.digest import checksum_of
from qshard.kernels.state.sums import clear
from qshard.model.search import EigenSearch, KnownState
from qshard.numerics.bit_tables import extract_bits
from qshard.rank.algebra.grids import rest
from qshard.rank.algebra.operators import Operators
from qshard.rank.algebra.trips import LAM, PSI
from qshard.rank.eigen.progress import SearchProgress, Start
from qshard.rank.state import LocalState

_LEAST_SQUARE = 1e-12
_DAMPING_POWER = 8
"""A basis state that lies n units above the search's level has 1 / n^8 of its random amplitude."""


def next_start(search: EigenSearch, progress: SearchProgress) -> Start:
    """Choose the warm start first, and then a kept or known state, or a new random vector."""
    if search.is_warm and not progress.attempts:
        return Start()
    if (slot := kept_slots(search, progress)[:1]) and slot[0] in progress.digests:
        return Start(kept=slot[0])
    if len(progress.roots) < len(search.known):
        return Start(known=len(progress.roots))
    return Start(seed=progress.attempts + 1)


def kept_slots(search: EigenSearch, progress: SearchProgress) -> range:
    """Number the vectors with the last round's states that this one has yet to start from."""
    is_warm = progress.round and progress.round.is_warm
    return range(2 + len(progress.roots), 2 + search.count) if is_warm else range(0)


def make_start(operators: Operators, search: EigenSearch, start: Start, params: Floats) -> bool:
    """Make psi the start, as a unit vector. Return False if it has no part that is wanted."""
    state = operators.state
    operators.digests.pop(LAM, None)
    if start.seed:
        _randomise(operators, search, start.seed)
        return normalise(operators)
    if start.kept:
        trip = operators.trip()
        trip.write(PSI, trip.read(start.kept))
        trip.run()
        return normalise(operators)
    if start.known is None:
        state.begin(params, with_lam=True)
        state.reset()
        state.run("forward")
        state.run("basis", "forward")
        rest(state)
    else:
        _scatter(state, search.known[start.known])
    operators.digests[PSI] = state.whole_digest(state.digest_after_gates())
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


def _randomise(operators: Operators, search: EigenSearch, seed: int) -> None:
    trip = operators.trip()
    psi = trip.random(seed)
    if search.level is not None:
        for _ in range(_DAMPING_POWER):
            psi = trip.combine([(search.unit, trip.precondition(psi, search.level, search.unit))])
    trip.write(PSI, psi)
    trip.run()


def _scatter(state: LocalState, known: KnownState) -> None:
    def write_amplitudes() -> None:
        indices = extract_bits(known.states, state.layout)
        offsets = state.ownership.offsets_in(state.mesh.rank, indices, state.layout)
        own = known.amplitudes[offsets >= 0]
        state.work.psi[offsets[offsets >= 0]], state.work.checksum[0] = own, checksum_of(own)

    state.scan(clear, state.work.psi)
    state.work.checksum[:] = 0
    state.replay.result_of(None, write_amplitudes)
