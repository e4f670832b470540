"""Rearranges a tour for a molecule, so that its legs are short and its stops have one spin.

A stop of one spin leaves a full product of pairs of the two spins, which takes the fewest tiles.
The search assumes that every excitation occurs. It can then count those that no stop holds by
inclusion and exclusion, which is quick enough for simulated annealing. Its seeds are fixed.
"""

import math
from collections.abc import Sequence

import numpy as np

from qshard.arrays import Ints
from qshard.compiler.operators.covering import next_random, random_member
from qshard.kernels.bits import bit_count, trailing_zeros
from qshard.numerics.jit import inlined, kernel
from qshard.state.layout import mask_of, members_of

_MOST_STOPS = 7
_MOVES = 20_000
_HOTTEST = 0.2
_MIXING_COST = 0.03
"""In vectors sent, for each qubit of a stop's rarer spin."""


def rearranged(stops: list[int], spins: Sequence[int], parities: int, home: int) -> list[int]:
    """At most as many stops of the same size, which have so many `parities` beside."""
    idle = stops[0] & ~(spins[0] | spins[1]) if stops else 0
    size = (stops[0] & ~idle).bit_count() if stops else 0
    if not 0 < size <= min(spin.bit_count() for spin in spins):
        return stops
    guesses = [idle | mask_of(members_of(spin)[:size]) for spin in spins]
    for count in range(min(len(stops), _MOST_STOPS), 1, -1):
        found = []
        for seed in range(2 * count + 2):
            tour = np.array([home, *(guesses[place < seed // 2] for place in range(count))])
            best, unions = tour.copy(), np.zeros(1 << len(tour), np.int64)
            cost = _anneal(tour, spins[0], spins[1], parities, seed, best, unions)
            found.append((cost, best[1:].tolist()))
        if min(found)[0] == math.inf:
            break
        stops = min(found)[1]
    return stops


@inlined
def _missed(tour: Ints, up: int, down: int, unions: Ints) -> int:
    """The pairs of pairs of one spin each that have a global mode at every stop."""
    total = 0
    for chosen in range(len(unions)):
        if chosen:
            unions[chosen] = unions[chosen & (chosen - 1)] | tour[trailing_zeros(chosen)]
        ups, downs = bit_count(up & ~unions[chosen]), bit_count(down & ~unions[chosen])
        pairs = (ups * (ups - 1) + downs * (downs - 1)) // 2
        total += pairs * pairs * (1 - 2 * (bit_count(chosen) & 1))
    return total


@inlined
def _cost(tour: Ints, up: int, down: int, parities: int) -> float:
    """Only psi takes the first leg."""
    total = 0.0
    for place in range(len(tour)):
        stop = tour[(place + 1) % len(tour)]
        swapped = bit_count(tour[place] & ~stop) + parities * (place == len(tour) - 1)
        total += (1 - 1 / (1 << swapped)) * (2 if place else 1)
        total += _MIXING_COST * min(bit_count(stop & up), bit_count(stop & down))
    return total


@kernel
def _anneal(
    tour: Ints, up: int, down: int, parities: int, random: int, best: Ints, unions: Ints
) -> float:
    """Leaves the `best` that misses nothing, and returns its cost. The first stop, home, stays.

    A move exchanges the roles of two modes at one stop, and at about half of the others.
    """
    least = now = math.inf
    for move in range(_MOVES):
        random = next_random(random)
        place = 1 + (random >> 30) % (len(tour) - 1)
        random = next_random(random)
        pair = random_member((up | down) & tour[place], random)
        random = next_random(random)
        pair |= random_member((up | down) & ~tour[place], random)
        random = next_random(random)
        places = ((random >> 40) | (1 << place)) & ~1
        _exchange(tour, pair, places)
        missed, cost = _missed(tour, up, down, unions), _cost(tour, up, down, parities)
        cost += (1 + 1.5 * math.sqrt(math.sqrt(missed))) * (missed > 0)
        random = next_random(random)
        if cost > now + _HOTTEST * (1 - move / _MOVES) * (random >> 55) / 256:
            _exchange(tour, pair, places)
            continue
        now = cost
        if not missed and cost < least:
            least = cost
            for place in range(len(tour)):
                best[place] = tour[place]
    return least


@inlined
def _exchange(tour: Ints, pair: int, places: int) -> None:
    for place in range(len(tour)):
        if (places >> place) & 1 and bit_count(tour[place] & pair) == 1:
            tour[place] ^= pair
