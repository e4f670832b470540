"""The tables by which layers turn a panel."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from qshard.arrays import Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.numerics.bit_tables import bit_counts
from qshard.numerics.seals import sealed_cache
from qshard.sweeps.rotated.orders import Entries, reordering_signs
from qshard.sweeps.tables import GrowingTable

_BATCH_STRINGS = 256
"""Orbits that take several rounds of butterflies go through them in batches that fit L1."""


class Turn(NamedTuple):
    runs: Ints
    entries: Entries


def turn_of(strings: Ints, layers: Sequence[Ints]) -> Turn:
    """Return the tables for a panel of these strings, which the layers must keep among them."""
    return _turn_of(strings.tobytes(), tuple(tuple(layer.ravel().tolist()) for layer in layers))


@sealed_cache(1024)
def _turn_of(panel: bytes, layers: tuple[tuple[int, ...], ...]) -> Turn:
    strings = np.frombuffer(panel, np.int64)
    runs, entries = GrowingTable(np.int64, at.RUN_WORDS), GrowingTable(np.uint32)
    for paired in layers:
        order, sizes = _sort_into_orbits(strings, paired)
        signs = reordering_signs(strings, paired)
        for bits in range(1, len(paired) // 2 + 1):
            orbits = order[sizes == bits].reshape(-1, 1 << bits)
            if len(orbits):
                runs.add(_runs_of(orbits, signs[orbits], bits, entries))
    return Turn(runs.whole(), entries.whole())


def _sort_into_orbits(strings: Ints, paired: Sequence[int]) -> tuple[Ints, Ints]:
    """Return the strings' numbers orbit by orbit, and how many pairs hold one electron in each."""
    lowest, place, bits = strings.copy(), np.zeros_like(strings), np.zeros_like(strings)
    for p, q in sorted(zip(paired[::2], paired[1::2], strict=True), key=max):
        is_single = (strings >> p ^ strings >> q) & 1
        is_upper = is_single & strings >> q
        lowest ^= is_upper * (1 << p | 1 << q)
        place |= is_upper << bits
        bits += is_single
    order = np.argsort(lowest << len(paired) // 2 | place)
    return order, bits[order]


def _runs_of(orbits: Ints, signs: Ints, bits: int, entries: GrowingTable) -> Ints:
    """Add the entries of equal orbits, and return their runs, by batch and round.

    The signs make each pair's modes neighbours. The first round applies them and scales, and the
    last takes them off again. It also turns the transform's p - q into q - p.
    """
    rounds = -(-bits // at.MOST_BUTTERFLY_BITS)
    batch = len(orbits) if rounds == 1 else max(1, _BATCH_STRINGS >> bits)
    firsts = np.arange(0, len(orbits), batch)
    runs = np.zeros((len(firsts), rounds, at.RUN_WORDS), np.int64)
    runs[:, 0, at.RUN_HALVINGS] = bits
    for number in range(rounds):
        low, high = number * bits // rounds, (number + 1) * bits // rounds
        own = LINE * orbits
        if low == 0:
            own += at.SIGN_BEFORE * signs
        if high == bits:
            own += at.SIGN_AFTER * (signs ^ bit_counts(np.arange(1 << bits)) & 1)
        start = entries.add(own.reshape(-1, 1 << high - low, 1 << low).swapaxes(1, 2))
        runs[:, number, at.RUN_BITS] = high - low
        runs[:, number, at.RUN_ORBITS] = (
            np.minimum(batch, len(orbits) - firsts) << bits - high + low
        )
        runs[:, number, at.RUN_ENTRIES] = 4 * (start + (firsts << bits))
    return runs
