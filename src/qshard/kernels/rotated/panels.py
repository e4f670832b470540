"""Steps that copy, clear or multiply whole panels."""

from qshard.arrays import Ints
from qshard.kernels.checksum import sum_of_words
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import (
    LINE,
    double_at,
    entry_at,
    load_at,
    prefetch_at,
    store_at,
    word_at,
)
from qshard.kernels.rotated.balance import add_bits
from qshard.kernels.sector.molecular.pair_products import PANEL_ROW
from qshard.kernels.sector.molecular.same_tables import PREFIX_BITS
from qshard.kernels.vector import Vector, fma, negate_lanes, splat
from qshard.numerics.exact import accumulate
from qshard.numerics.jit import inlined, kernel

_AHEAD = 32
_PARTIAL_SUM = 32
"""So many strings are added up first. It fixes the bits of an energy."""


@inlined
def move(source: int, target: int, count: int) -> None:
    for place in range(0, LINE * count, LINE):
        prefetch_at(source + place + LINE * _AHEAD)
        prefetch_at(target + place + LINE * _AHEAD)
        store_at(target + place, load_at(source + place))


@inlined
def clear(panel: int, count: int) -> None:
    for place in range(0, LINE * count, LINE):
        store_at(panel + place, splat(0.0))


@inlined
def string_offset(entry: int, places: int, starts: int) -> int:
    """Find a string in a band or, if there are `places`, in the pieces of a borrowed panel."""
    if not places:
        return entry & -LINE
    place = word_at(places, entry // LINE)
    start: int = word_at(starts, place & (1 << PREFIX_BITS) - 1)
    return 8 * (start + PANEL_ROW * int(place >> PREFIX_BITS))


@inlined
def gather(source: int, target: int, count: int, entries: int, places: int, starts: int) -> int:
    """Copy the listed strings, with their signs, and return the balance."""
    written = splat(0.0)
    for string in range(count):
        coming = entry_at(entries, min(string + _AHEAD, count - 1))
        prefetch_at(source + string_offset(coming, places, starts))
        entry = entry_at(entries, string)
        value = load_at(source + string_offset(entry, places, starts))
        value = negate_lanes(-(entry // at.NEGATED & 1), value)
        store_at(target + LINE * string, value)
        written = add_bits(written, value)
    balance: int = sum_of_words(written)
    return balance


@inlined
def scatter(
    source: int, target: int, count: int, entries: int, places: int, starts: int, factor: float
) -> tuple[int, int]:
    """Add a multiple of a panel to the listed strings. Return a band's balance, and its own bits.

    The results of borrowed panels get a checksum of their own when they are complete.
    """
    read = written = taken = splat(0.0)
    for string in range(count):
        coming = entry_at(entries, min(string + _AHEAD, count - 1))
        prefetch_at(target + string_offset(coming, places, starts))
        entry = entry_at(entries, string)
        place = target + string_offset(entry, places, starts)
        signed = negate_lanes(-(entry // at.NEGATED & 1), splat(factor))
        before, value = load_at(place), load_at(source + LINE * string)
        after, taken = fma(signed, value, before), add_bits(taken, value)
        store_at(place, after)
        read, written = add_bits(read, before), add_bits(written, after)
    balance: int = sum_of_words(written) - sum_of_words(read)
    return 0 if places else balance, sum_of_words(taken)


@inlined
def overlap(first: int, second: int, count: int, copy: int) -> tuple[Vector, int]:
    """Return each lane's scalar product, and the bits of the second panel, which it may `copy`.

    Partial sums keep the rounding of long panels small.
    """
    total = bits = splat(0.0)
    for start in range(0, count, _PARTIAL_SUM):
        part = splat(0.0)
        for place in range(LINE * start, LINE * min(start + _PARTIAL_SUM, count), LINE):
            value = load_at(second + place)
            if copy:
                for panel in first, second, copy:
                    prefetch_at(panel + place + LINE * _AHEAD)
                store_at(copy + place, value)
            part, bits = fma(load_at(first + place), value, part), add_bits(bits, value)
        total = total + part
    return total, sum_of_words(bits)


@kernel
def add_each_lane(total: Ints, values: Vector, spare: int, live: int) -> None:
    """Add the first lanes to an exact sum one by one, since layouts group them differently."""
    store_at(spare, values)
    for lane in range(live):
        accumulate(total, double_at(spare, lane))
