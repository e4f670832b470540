"""Tours: a few sets of global axes, such that each term of an operator flips none in one of them.

Each set is a *stop*. Going on to the next costs nearly a whole vector however many axes change, so
the search looks for the fewest stops, and only then for their best order. A term of a molecule
flips four axes, so five disjoint stops hold every term. Its seeds are fixed.
"""

from collections.abc import Sequence
from functools import lru_cache
from itertools import pairwise

import numpy as np

from qshard.arrays import Ints
from qshard.compiler.operators.covering import next_random, random_member
from qshard.numerics.bit_tables import bit_counts
from qshard.numerics.jit import kernel
from qshard.state.layout import Side, members_of

_SEEDS = 20
_VISITS = 150
_MOVES_A_VISIT = 60


def find_tour(flips: Ints, sides: Sequence[Side], home: int, *, closed: bool = True) -> list[int]:
    """The stops in order. `home`, which may have any number of axes, is the last if `closed`.

    Otherwise it is the first. Each flip must fit the local bits of all sides.
    """
    away = np.unique(flips[flips & home != 0])
    stops = _in_order(_fewest_stops(away.tobytes(), tuple(sides), home), home)
    return [*stops, home] if closed else [home, *stops]


def vectors_sent(stops: Sequence[int], start: int, vectors: int) -> float:
    """On the way from `start`. Only psi takes the first leg, since H psi does not exist yet."""
    legs = [1 - 1 / (1 << (old & ~new).bit_count()) for old, new in pairwise([start, *stops])]
    return legs[0] + vectors * sum(legs[1:])


@lru_cache(32)
def _fewest_stops(packed: bytes, sides: tuple[Side, ...], home: int) -> tuple[int, ...]:
    """A greedy cover, from which stops are dropped for as long as the others can make up for it."""
    flips, stops = np.frombuffer(packed, np.int64).copy(), []
    left = flips
    while len(left):
        stops.append(_quietest_axes(left, sides))
        left = left[left & stops[-1] != 0]
    axes, scratch = np.array([side.axes for side in sides]), np.empty_like(flips)
    while len(stops) > 1:
        for seed in range(_SEEDS):
            if _repair(flips, axes, fewer := np.array(stops[:-1]), seed, scratch):
                stops = fewer.tolist()
                break
        else:
            break
    return tuple(stops)


def _quietest_axes(flips: Ints, sides: Sequence[Side]) -> int:
    """Global axes that many of the flips avoid, and the widest one at least."""
    chosen, spared = 0, int(flips[bit_counts(flips).argmax()])
    for side in sides:
        for _ in range(side.global_bits):
            flips = flips[flips & chosen == 0]
            free = members_of(side.axes & ~chosen & ~spared)[::-1]
            chosen |= 1 << min(free, key=lambda axis: np.count_nonzero(flips & (1 << axis)))
    return chosen


def _in_order(stops: Sequence[int], home: int) -> list[int]:
    """Backwards from home, each time to the stop that has the most axes in common."""
    left, order = list(stops), [home]
    while left:
        order.append(max(left[::-1], key=lambda stop: (stop & order[-1]).bit_count()))
        left.remove(order[-1])
    return order[:0:-1]


@kernel
def _repair(flips: Ints, sides: Ints, stops: Ints, random: int, own: Ints) -> bool:
    """Change the stops until each flip avoids one, or return False. `own` has room for all.

    A visit to a stop looks only at the flips that no other holds. It replaces one axis at a time,
    and now and then accepts up to a quarter more flips that are left out.
    """
    for _ in range(_VISITS):
        random = next_random(random)
        number, count = (random >> 30) % len(stops), 0
        stop, stops[number] = stops[number], -1
        for flip in flips:
            own[count], is_own = flip, True
            for other in stops:
                is_own &= flip & other != 0
            count += is_own
        missing = _touching(own[:count], stop)
        for _ in range(_MOVES_A_VISIT if missing else 0):
            random = next_random(random)
            old = random_member(stop, random)
            random = next_random(random)
            side = sides[0] if sides[0] & old else sides[-1]
            new = stop ^ old ^ random_member(side & ~stop, random)
            random = next_random(random)
            luck, after = random >> 55, _touching(own[:count], new)
            if after <= missing + (((missing + 8) * luck * luck * luck) >> 26):
                stop, missing = new, after
            if not missing:
                break
        stops[number] = stop
        if not missing:
            return True
    return False


@kernel
def _touching(flips: Ints, axes: int) -> int:
    count = 0
    for index in range(len(flips)):
        count += flips[index] & axes != 0
    return count
