"""The ranges of memory that a tile's rotations may change, in the order in which they need them.

Rotations prefetch these ranges as they go, and then those of the next tile, so that memory is busy
meanwhile. They take 8 ranges in turn, because one stream alone gets half of a core's bandwidth.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.checksum import add_words, sum_of_words
from qshard.kernels.sector.gates.instructions import set_entry
from qshard.kernels.sector.strips import tables as t
from qshard.kernels.sector.strips.instructions import prefetch_to_l1
from qshard.kernels.sector.strips.tiles import extent
from qshard.kernels.vector import LANES, load, prefetch, select, splat, word
from qshard.numerics.jit import inlined, kernel

BUNDLE_WORDS = 2 * LANES
"""A range has its first place and its last. A bundle is 8 of them."""
_ENDLESS = 1 << 62
Cursor = tuple[int, int, int]
"""The bundle that is being prefetched, the prefetches that it has had, and those that it needs."""


@inlined
def _end_queue(words: Ints, end: int) -> None:
    words[t.END_QUEUE] = end
    for place in range(end, end + BUNDLE_WORDS):
        set_entry(words, place, word(words, end - 1))


@kernel
def list_ranges(sizes: Ints, row: Ints, rotations: Ints, lists: Ints, words: Ints) -> None:
    """Fill RANGES with whole bundles, and NEEDED with where those of each rotation end."""
    end, waiting, end_waiting = sizes[t.RANGES], sizes[t.FOUND], sizes[t.FOUND]
    for strip in range(sizes[t.STRIPS], words[t.END_STRIPS], t.ENTRY_WORDS):
        set_entry(words, end_waiting, strip)
        end_waiting += 1
    for number in range(len(rotations)):
        tested, ones = rotations[number, t.TESTED], rotations[number, t.ONES]
        flipped, kept = rotations[number, t.X] & tested, waiting
        for place in range(waiting, end_waiting):
            strip = word(words, place)
            differing = (word(words, strip + t.KEY) ^ ones) & tested
            if differing and differing != flipped:
                set_entry(words, kept, strip)
                kept += 1
            else:
                start, _, first, stop = extent(sizes, row, strip, lists, words, False)
                set_entry(words, end, start + first)
                set_entry(words, end + 1, start + stop - 1)
                end += 2
        end_waiting = kept
        set_entry(words, sizes[t.NEEDED] + number, end)
    while (end - sizes[t.RANGES]) % BUNDLE_WORDS:
        set_entry(words, end, word(words, end - 1))
        end += 1
    _end_queue(words, end)
    words[t.END_RANGES], words[t.BUNDLE], words[t.FETCHED] = end, sizes[t.RANGES], 0


@inlined
def queue_ranges(sizes: Ints, coming: Ints, words: Ints) -> None:
    """Append the ranges of the `coming` tile to those of the current one."""
    for place in range(sizes[t.RANGES], coming[t.END_RANGES]):
        set_entry(words, words[t.END_RANGES] + place - sizes[t.RANGES], word(coming, place))
    _end_queue(words, words[t.END_RANGES] + coming[t.END_RANGES] - sizes[t.RANGES])


@inlined
def hand_over(sizes: Ints, words: Ints, coming: Ints) -> None:
    """Let the `coming` tile prefetch from where the current one has stopped."""
    if words[t.BUNDLE] >= words[t.END_RANGES]:
        coming[t.BUNDLE] = sizes[t.RANGES] + words[t.BUNDLE] - words[t.END_RANGES]
        coming[t.FETCHED] = words[t.FETCHED] * (words[t.BUNDLE] < words[t.END_QUEUE])


@inlined
def cursor_at(words: Ints, bundle: int, fetched: int) -> Cursor:
    """Return a cursor. The bundle after the queue repeats its last place, and is never done."""
    longest = 0
    for place in range(bundle, bundle + BUNDLE_WORDS, 2):
        longest = max(longest, word(words, place + 1) - word(words, place))
    needed = (longest + 2 * LANES - 1) & -LANES
    return bundle, fetched, needed if bundle < words[t.END_QUEUE] else _ENDLESS


@inlined
def moved_on(words: Ints, cursor: Cursor) -> Cursor:
    """Return the cursor at the next bundle, if its own is done."""
    return cursor if cursor[1] < cursor[2] else cursor_at(words, cursor[0] + BUNDLE_WORDS, 0)


@inlined
def prefetch_next(psi: Floats, lam: Floats, words: Ints, cursor: Cursor, with_lam: bool) -> Cursor:
    bundle, fetched, needed = cursor
    own = bundle + 2 * (fetched & (LANES - 1))
    place = min(word(words, own) + (fetched & -LANES), word(words, own + 1))
    prefetch(psi, place)
    if with_lam:
        prefetch(lam, place)
    return bundle, fetched + 1, needed


@kernel
def catch_up(sizes: Ints, needed: int, psi: Floats, lam: Floats, words: Ints) -> None:
    """Prefetch what is left of the ranges before `needed`."""
    for bundle in range(words[t.BUNDLE], needed, BUNDLE_WORDS):
        cursor = cursor_at(words, bundle, words[t.FETCHED])
        while cursor[1] < cursor[2]:
            cursor = prefetch_next(psi, lam, words, cursor, sizes[t.VECTORS] == 2)
        words[t.BUNDLE], words[t.FETCHED] = bundle + BUNDLE_WORDS, 0


@kernel
def checksum_of_ranges(sizes: Ints, psi: Floats, ranges: Ints) -> int:
    """Return their share of psi's checksum. In the adjoint, which has other checks, it is 0.

    A range is too short for the processor's own prefetcher, so each one prefetches the next.
    """
    total = splat(0.0)
    for number in range(0, len(ranges) if sizes[t.VECTORS] == 1 else 0, 2):
        first, last = word(ranges, number), word(ranges, number + 1)
        line = first & -LANES
        to_next = word(ranges, min(number + 2, len(ranges) - 2)) - line
        values = select(-1 << first - line, load(psi, line), splat(0.0))
        while line + LANES <= last:
            prefetch_to_l1(psi, line + to_next)
            total, line = add_words(total, values), line + LANES
            values = load(psi, line)
        total = add_words(total, select((2 << last - line) - 1, values, splat(0.0)))
    checksum: int = sum_of_words(total)
    return checksum
