"""Applies one rotation to a tile: every pair of strips times every window.

With its sign s, a pair (x, y) of psi becomes (cos x + there s y, cos y + back s x), and so does
(u, v) of lam. It adds u s y to the sum of x's lane, and v s x to another sum of y's lane.
Only AVX-512 permutes and masks lanes cheaply. Other processors take the pairs of a partial window
one by one, with the same operations.

lam is loaded before psi is stored. Both vectors start on huge pages, so their addresses agree in
all low bits, and the processor would hold up a later load as if it overlapped that store.
"""

from typing import Any

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import parity
from qshard.kernels.registers import WIDE
from qshard.kernels.sector.gates.instructions import set_entry
from qshard.kernels.sector.strips import tables as t
from qshard.kernels.sector.strips.instructions import (
    add_products,
    crossed,
    lane_signs,
    load_active,
    load_control,
    load_pair,
    partners,
    rotated,
    store_active,
    store_pair,
    with_signs,
)
from qshard.kernels.sector.strips.ranges import Cursor, cursor_at, moved_on, prefetch_next
from qshard.kernels.vector import LANES, fma, lane_sum, load, splat, store, word
from qshard.numerics.jit import inlined, kernel

_BATCH_WORDS, _LONGEST_BATCH_WORDS = 6 * t.ENTRY_WORDS, 8 * t.ENTRY_WORDS
"""So many pairs of strips take each window in turn. That fixes how a derivative is rounded."""
_PLACE_MASK = (1 << t.PLACE_BITS) - 1
_Range = tuple[int, int]
_Arrays = tuple[Floats, Floats, Ints, Ints]
"""psi, lam, the windows and the tile's scratch."""
_Factors = tuple[float, float, float]
"""cos, there and back."""


@inlined
def _members(words: Ints, pair: int, places: int) -> tuple[int, int, int]:
    """Return the offsets of these places in a pair of strips, and its sign."""
    first, second = word(words, pair + t.FIRST_START), word(words, pair + t.SECOND_START)
    lower, upper = places & _PLACE_MASK, places >> t.PLACE_BITS & _PLACE_MASK
    return first + lower, second + upper, word(words, pair + t.SIGN)


@inlined
def _load_vectors(state: Floats, at: tuple[int, int, int], controls: Any, is_full: bool) -> Any:
    if WIDE and not is_full:
        return load_active(state, at[0], controls[0]), load_active(state, at[1], controls[1])
    return load(state, at[0]), load(state, at[1])


@inlined
def _rotate_vectors(
    state: Floats,
    at: tuple[int, int, int],
    values: Any,
    controls: Any,
    factors: _Factors,
    is_full: bool,
) -> Any:
    """Store the rotated x and y, and return s y and s x in their partners' lanes."""
    (first, second, sign), (x, y), (left, right) = at, values, controls
    if WIDE and not is_full:
        from_y, from_x = partners(y, left), partners(x, right)
    else:
        from_y, from_x, right = y, x, left
    from_y = with_signs(from_y, lane_signs(left), sign)
    from_x = with_signs(from_x, lane_signs(right), sign)
    cos, there, back = splat(factors[0]), splat(factors[1]), splat(factors[2])
    new_x, new_y = fma(there, from_y, cos * x), fma(back, from_x, cos * y)
    if is_full:
        store(state, first, new_x)
        store(state, second, new_y)
    else:
        store_active(state, first, new_x, left)
        store_active(state, second, new_y, right)
    return from_y, from_x


@inlined
def _rotate_windows(
    arrays: _Arrays,
    pairs: _Range,
    own: _Range,
    factors: _Factors,
    cursor: Cursor,
    is_adjoint: bool,
    is_full: bool,
) -> Cursor:
    (psi, lam, windows, words), window = arrays, own[0]
    gained, lost = load(words, t.GAINED), load(words, t.LOST)
    while window < own[1]:
        left = load_control(windows, window + t.FIRST_LANES)
        controls = left, load_control(windows, window + t.SECOND_LANES)
        places, pair = word(windows, window + t.PLACES), pairs[0]
        while pair < pairs[1]:
            at = _members(words, pair, places)
            cursor = prefetch_next(psi, lam, words, cursor, is_adjoint)
            of_psi = _load_vectors(psi, at, controls, is_full)
            of_lam = _load_vectors(lam, at, controls, is_full) if is_adjoint else of_psi
            from_y, from_x = _rotate_vectors(psi, at, of_psi, controls, factors, is_full)
            if is_adjoint:
                _rotate_vectors(lam, at, of_lam, controls, factors, is_full)
                gained, lost = fma(of_lam[0], from_y, gained), fma(of_lam[1], from_x, lost)
            pair += t.ENTRY_WORDS
        cursor, window = moved_on(words, cursor), window + t.WINDOW_WORDS
    store(words, t.GAINED, gained)
    store(words, t.LOST, lost)
    return cursor


@inlined
def _rotate_one_by_one(
    arrays: _Arrays, pairs: _Range, own: _Range, factors: _Factors, cursor: Cursor, is_adjoint: bool
) -> Cursor:
    (psi, lam, windows, words), (cos, there, back) = arrays, factors
    header = words.view(np.float64)
    for number in range(own[0], own[1]):
        entry, pair = word(windows, number), pairs[0]
        gained = t.GAINED + (entry >> 2 * t.PLACE_BITS & (LANES - 1))
        lost = t.LOST + (entry >> 3 * t.PLACE_BITS & (LANES - 1))
        sums = load_pair(header, gained, lost)
        while pair < pairs[1]:
            first, second, sign = _members(words, pair, entry)
            values = load_pair(psi, first, second)
            of_lam = load_pair(lam, first, second) if is_adjoint else values
            others = crossed(values, sign, entry)
            store_pair(psi, first, second, rotated(values, others, cos, there, back))
            if is_adjoint:
                sums, others = add_products(of_lam, others, sums), crossed(of_lam, sign, entry)
                store_pair(lam, first, second, rotated(of_lam, others, cos, there, back))
            pair += t.ENTRY_WORDS
        if is_adjoint:
            store_pair(header, gained, lost, sums)
        cursor = moved_on(words, prefetch_next(psi, lam, words, cursor, is_adjoint))
    return cursor


@inlined
def _list_pairs(sizes: Ints, rotation: Ints, group: int, words: Ints) -> int:
    """Fill PAIRS with those whose first strips are in the group, and return its end."""
    starts, end = sizes[t.STARTS], sizes[t.PAIRS]
    step, z, tested, ones = rotation[t.STEP], rotation[t.Z], rotation[t.TESTED], rotation[t.ONES]
    strip, end_strip = word(words, group + t.FIRST_STRIP), word(words, group + t.END_STRIP)
    while strip < end_strip:
        key, coordinates = word(words, strip + t.KEY), word(words, strip + t.COORDINATES)
        partner = word(words, starts + (coordinates ^ step))
        set_entry(words, end + t.FIRST_START, word(words, starts + coordinates))
        set_entry(words, end + t.SECOND_START, partner)
        set_entry(words, end + t.SIGN, parity(key & z) << 63)
        end += t.ENTRY_WORDS * ((key & tested == ones) & (partner >= 0))
        strip += t.ENTRY_WORDS
    return int(end)


@inlined
def _rotate_groups(
    sizes: Ints, rotation: Ints, factors: _Factors, arrays: _Arrays, is_adjoint: bool
) -> None:
    _, _, windows, words = arrays
    cursor = cursor_at(words, words[t.BUNDLE], words[t.FETCHED])
    for group in range(sizes[t.GROUPS], words[t.END_GROUPS], t.ENTRY_WORDS):
        bounds = rotation[t.WINDOWS] + 2 * word(words, group + t.KIND)
        full = word(windows, bounds), word(windows, bounds + 1)
        rest = full[1], word(windows, bounds + 2)
        pairs = sizes[t.PAIRS], sizes[t.PAIRS]
        end = _list_pairs(sizes, rotation, group, words) if full[0] < rest[1] else 0
        while pairs[1] < end:
            is_last = end - pairs[1] <= _LONGEST_BATCH_WORDS
            pairs = pairs[1], end if is_last else pairs[1] + _BATCH_WORDS
            cursor = _rotate_windows(arrays, pairs, full, factors, cursor, is_adjoint, True)
            if WIDE:
                cursor = _rotate_windows(arrays, pairs, rest, factors, cursor, is_adjoint, False)
            else:
                cursor = _rotate_one_by_one(arrays, pairs, rest, factors, cursor, is_adjoint)
    words[t.BUNDLE], words[t.FETCHED] = cursor[:2]


@kernel
def rotate_tile(sizes: Ints, rotation: Ints, cos: float, sin: float, arrays: _Arrays) -> float:
    """Return the tile's share of <lam|G psi>, which is 0 in a forward sweep."""
    factors, words = (cos, sin, -sin if rotation[t.MIRROR] else sin), arrays[3]
    store(words, t.GAINED, splat(0.0))
    store(words, t.LOST, splat(0.0))
    if sizes[t.VECTORS] == 1:
        _rotate_groups(sizes, rotation, factors, arrays, False)
        return 0.0
    _rotate_groups(sizes, rotation, factors, arrays, True)
    slope: float = lane_sum(load(words, t.GAINED) - load(words, t.LOST))
    return slope
