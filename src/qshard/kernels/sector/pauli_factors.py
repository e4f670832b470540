"""Splits Pauli terms into the factors and batches of `kernels/sector/paulis.py`."""

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.sector import paulis as t
from qshard.numerics.jit import entry, inlined

_UNTAKEN = -1
_Group = tuple[int, int]
"""Where the terms with one flip start and end."""


@inlined
def _take(mask: int, coordinates: int, row_z: Ints, group: _Group, found: Ints, count: int) -> int:
    """List the group's terms with this mask, unless a factor has them. Returns the new count."""
    order, taken = found[0], found[1]
    first = group[0] + np.searchsorted(row_z[group[0] : group[1]], mask)
    for term in range(first, group[1]):
        if row_z[term] != mask or taken[term] != _UNTAKEN:
            break
        order[count], taken[term], count = term, coordinates, count + 1
    return count


@entry("UniTuple(i8, 2)(i8[::1], i8[::1], i8[:, ::1], i8[:, ::1], i8[::1])")
def list_factors(
    flips: Ints, row_z: Ints, found: Ints, factors: Ints, starts: Ints
) -> tuple[int, int]:
    """For terms that are grouped by flip, and sorted by the rows' Z mask within a group.

    The masks of a factor lie in a small affine space: the least mask that is left is its origin,
    and the next ones give its basis. `found[0]` gets the terms in the order of their factors, and
    `found[1]` each term's coordinates. `factors` must be zeros, and `starts` gets each batch's
    first. Returns the numbers of factors and of batches.
    """
    found[1, :] = _UNTAKEN
    count = number = used = waiting = 0
    starts[0], batches, group = 0, 1, (0, 0)
    while count < len(flips):
        if count == group[1]:
            stop = count + 1
            while stop < len(flips) and flips[stop] == flips[count]:
                stop += 1
            group = count, stop
        while found[1, waiting] != _UNTAKEN:
            waiting += 1
        factor, origin, size = factors[number], row_z[waiting], 0
        factor[t.FLIP], factor[t.SIGN], factor[t.FIRST_TERM] = flips[waiting], origin, count
        count = _take(origin, 0, row_z, group, found, count)
        while count < group[1] and size < t.MOST_PARITIES:
            while found[1, waiting] != _UNTAKEN:
                waiting += 1
            factor[t.MASKS + size], size = row_z[waiting] ^ origin, size + 1
            for coordinates in range(1 << (size - 1), 1 << size):
                point = origin
                for place in range(size):
                    point ^= factor[t.MASKS + place] * (coordinates >> place & 1)
                count = _take(point, coordinates, row_z, group, found, count)
        is_full = number - starts[batches - 1] == t.BATCH_FACTORS
        if is_full or used + (1 << size) > t.BATCH_WEIGHT_ROWS:
            starts[batches], batches, used = number, batches + 1, 0
        factor[t.END_TERM], factor[t.PARITIES], factor[t.WEIGHTS] = count, size, used
        number, used = number + 1, used + (1 << size)
    return number, batches
