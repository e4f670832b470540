"""The tables by which layers turn a panel."""

from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.numerics.bit_tables import bit_counts
from qshard.numerics.checksums import checked_cache
from qshard.sweeps.rotated.orders import reordering_signs
from qshard.sweeps.tables import GrowingTable

_SEGMENT_STRINGS = 1024
"""A panel of several electron counts goes through all layers one segment at a time."""
_MOST_CACHED_STRINGS = 6000
"""Longer segments are prefetched, since two of them overflow L2."""
_ENTRY = np.dtype([("offset", np.uint32), ("before", np.uint8), ("after", np.uint8)])


class Turn(NamedTuple):
    runs: Ints
    entries: NDArray[np.uint8]


def turn_of(strings: Ints, layers: Sequence[Ints], goes_back: bool) -> Turn:
    """Return the tables for a panel of these strings, which the layers must keep among them."""
    paired = tuple(tuple(layer.ravel().tolist()) for layer in layers)
    return _turn_of(strings.tobytes(), paired[::-1] if goes_back else paired, goes_back)


def segment_bounds(strings: Ints, most_strings: int) -> list[int]:
    """Cut a panel between electron counts, into segments that are short if the counts allow."""
    starts, bounds = np.unique(bit_counts(strings), return_index=True)[1].tolist(), [0]
    for start, end in pairwise([*starts, len(strings)]):
        if end - bounds[-1] > most_strings and start > bounds[-1]:
            bounds.append(start)
    return [*bounds, len(strings)]


@checked_cache(1024)
def _turn_of(panel: bytes, layers: tuple[tuple[int, ...], ...], goes_back: bool) -> Turn:
    strings = np.frombuffer(panel, np.int64)
    runs, entries = GrowingTable(np.int64, at.RUN_WORDS), GrowingTable(np.int64)
    for start, end in pairwise(segment_bounds(strings, _SEGMENT_STRINGS)):
        for orbits, settles in _signed_orbits(strings[start:end], layers, goes_back):
            own = _runs_of(orbits + LINE * start, settles, entries)
            own[..., at.RUN_FETCHES] = end - start > _MOST_CACHED_STRINGS
            runs.add(own)
    entries.add(np.zeros(at.TURN_AHEAD))
    flagged, packed = entries.whole(), np.empty(entries.length, _ENTRY)
    packed["offset"] = flagged & -LINE
    packed["before"], packed["after"] = (at.NEGATED * (flagged >> bit & 1) for bit in (0, 1))
    return Turn(runs.whole(), packed.view(np.uint8))


def _signed_orbits(
    strings: Ints, layers: Sequence[Sequence[int]], goes_back: bool
) -> Iterator[tuple[Ints, bool]]:
    """Yield the entries of equal orbits, a row for each, and whether they need the signs after.

    The signs make each pair's modes neighbours, and turn the transform's p - q into q - p. A sign
    after a layer is owed until the next layer that reads the string, if there is one.
    """
    sorted_layers = [_sort_into_orbits(strings, paired) for paired in layers]
    visits_left = np.count_nonzero([bits for _, bits, _ in sorted_layers], axis=0)
    owed = np.zeros_like(strings)
    for paired, (order, bits, places) in zip(layers, sorted_layers, strict=True):
        signs, odd = reordering_signs(strings, paired), bit_counts(places) & 1
        before, after = (signs ^ odd, signs) if goes_back else (signs, signs ^ odd)
        flags = (before ^ owed) + 2 * after
        owed, visits_left = np.where(bits, after, owed), visits_left - (bits > 0)
        ends = np.bincount(bits).cumsum().tolist()
        for size, (start, end) in enumerate(pairwise(ends), 1):
            orbits = order[start:end].reshape(-1, 1 << size)
            is_last = ~visits_left[orbits].all(axis=1)
            owed[orbits[is_last]] = 0
            for settles in False, True:
                if len(own := orbits[is_last == settles]):
                    yield LINE * own + flags[own], settles


def _sort_into_orbits(strings: Ints, paired: Sequence[int]) -> tuple[Ints, Ints, Ints]:
    """Return the strings' numbers, orbit by orbit and the smallest orbits first.

    With them come, for each string, how many pairs hold one electron and its place in its orbit.
    """
    lowest, place, bits = strings.copy(), np.zeros_like(strings), np.zeros_like(strings)
    for p, q in sorted(zip(paired[::2], paired[1::2], strict=True), key=max):
        is_single = (strings >> p ^ strings >> q) & 1
        is_upper = is_single & strings >> q
        lowest ^= is_upper * (1 << p | 1 << q)
        place |= is_upper << bits
        bits += is_single
    return np.argsort((bits << at.MOST_ORBITALS | lowest) << len(paired) // 2 | place), bits, place


def _runs_of(orbits: Ints, settles: bool, entries: GrowingTable) -> Ints:
    """Add the entries of equal orbits, and return a run for each round.

    The first round applies the signs before and scales, and the last applies those after.
    """
    bits = orbits.shape[1].bit_length() - 1
    rounds = -(-bits // at.MOST_BUTTERFLY_BITS)
    runs = np.zeros((rounds, at.RUN_WORDS), np.int64)
    runs[0, at.RUN_HALVINGS], runs[-1, at.RUN_SETTLES] = bits, settles
    for number, run in enumerate(runs):
        low, high = number * bits // rounds, (number + 1) * bits // rounds
        own = orbits & ~1 if number else orbits
        start = entries.add(own.reshape(-1, 1 << high - low, 1 << low).swapaxes(1, 2))
        run[at.RUN_BITS], run[at.RUN_ORBITS] = high - low, orbits.size >> high - low
        run[at.RUN_ENTRIES] = at.TURN_ENTRY_BYTES * start
    return runs
