"""Lists the members of a group's cores, and cuts their products into tiles."""

from typing import Any, NamedTuple

import numpy as np
from numba import types
from numba.extending import intrinsic

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, deposit, trailing_zeros
from qshard.kernels.sector.molecular import same_tables as at
from qshard.kernels.sector.molecular.pair_products import MAX_TARGETS, MEMBER, PANEL_ROW
from qshard.kernels.sector.molecular.same_tables import SameSpinTables
from qshard.kernels.strings.numbers import label_of, next_string, order_of
from qshard.kernels.vector import LANES, load, store
from qshard.numerics.jit import inlined, kernel

# The words of a tile: the arguments of one `multiply_pairs`, and how many later members are
# prefetched before it.
FIRST, MIDDLE, END, TARGET, TARGETS, ODD_TARGET, PART, AHEAD, COMING = range(9)
PREFETCHED, TILE_WORDS = range(9, 11)

_MOST_PAIRS = 480
_BATCH_MEMBERS, _BATCH_TILES = 512, 128
"""No further core is listed once there are so many."""
_KINDS = 16 * 16
"""Of cores: by label, and by their members up to 15."""
_CORE_BITS, _KIND_BIT = 32, 40

_BOUNDS_AT = MEMBER * (_BATCH_MEMBERS + 2 * (_MOST_PAIRS + at.MOST_SOURCES))
"""The members leave room for one more core, and for prefetches to read as much again."""
_TILES_AT = _BOUNDS_AT + 3 * _MOST_PAIRS
_CORES_AT = _TILES_AT + TILE_WORDS * (_BATCH_TILES + 2 * _MOST_PAIRS)
LIST_WORDS = _CORES_AT + 2 * at.MOST_CORES + _KINDS


class Lists(NamedTuple):
    members: Ints
    bounds: Ints
    """For each class: where its members start, where the odd ones do, and where they end."""
    tiles: Ints
    cores: Ints
    """Above each is the label of the pairs that complete it."""


@inlined
def lists_in(words: Ints) -> Lists:
    return Lists(words, words[_BOUNDS_AT:], words[_TILES_AT:], words[_CORES_AT:])


def _tail(_: Any, array: Any, first: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
        view = context.make_array(array)(context, builder, values[0])
        view.data = builder.gep(view.data, [values[1]])
        return view._getvalue()

    return array(array, types.intp), generate


tail = intrinsic(_tail)
"""array[first:] without the checks of a slice, for inner loops. It keeps the array's length."""


@kernel
def list_cores(tables: SameSpinTables, group: Ints, panel_label: int, cores: Ints) -> None:
    """In ascending order, or under a symmetry by kind. Their order fixes the rounding.

    A core then has few members, and loops over those are predictable only if cores with equally
    many are neighbours.
    """
    listed, firsts = cores[at.MOST_CORES :][: group[at.CORES]], cores[2 * at.MOST_CORES :][:_KINDS]
    within, tile = group[at.FIRST_CORE], tables.format[at.TILE]
    sorts = order_of(tables.orbital_table) > 1
    for number in range(len(listed)):
        core = group[at.SPECTATORS] | (deposit(within, tile) if tile & (tile + 1) else within)
        label = panel_label ^ label_of(tables.orbital_table, core)
        first_word = tables.class_words[np.uint64(tables.label_classes[np.uint64(label)])]
        kind = sorts * (16 * label + min(15, bit_count(_free_pairs(tables, core, first_word)[0])))
        listed[number] = (kind << _KIND_BIT) | (label << _CORE_BITS) | core
        within = next_string(within, -1)
    firsts[:], end = 0, 0
    for each in listed:
        firsts[np.uint64(each >> _KIND_BIT)] += 1
    for kind in range(_KINDS):
        firsts[kind], end = end, end + firsts[kind]
    for each in listed:
        place = tail(firsts, each >> _KIND_BIT)
        cores[np.uint64(place[0])] = each & ((1 << _KIND_BIT) - 1)
        place[0] += 1


@kernel
def list_tiles(
    tables: SameSpinTables, cores: Ints, panel: Ints, lists: Lists, results: int
) -> tuple[int, int]:
    """For as many cores as there is room for. Returns their number, and that of their tiles.

    A class's last two tiles are about equal. Four tiles in turn prefetch the halves of the rows of
    x and y that the next core needs. A class with fewer prefetches whole rows.
    """
    listed = end = count = found = 0
    while listed < len(cores) and end < _BATCH_MEMBERS and count < _BATCH_TILES:
        each, listed, first_member = cores[np.uint64(listed)], listed + 1, end
        for number in _span(tables.label_classes, each >> _CORE_BITS):
            end = _list_members(tables, each & ((1 << _CORE_BITS) - 1), number, lists, end)
        for number in _span(tables.label_classes, each >> _CORE_BITS):
            own, row = tail(lists.bounds, 3 * number), tables.class_sources[np.uint64(number)]
            target, odd_target, stop = own[0], own[1], own[2]
            sources = tail(lists.bounds, 3 * row[1])
            first, middle, last = sources[0], sources[1], sources[2]
            if row[0] != 1 and target < stop:
                _find_rows(tables, panel, lists.members, found, end)
                first, middle = end, _copy_members(lists, row, 0, end)
                last = end = found = _copy_members(lists, row, 1, middle)
            turn, is_small = 0, stop - target <= 3 * MAX_TARGETS
            while target < stop and first < last:
                left = stop - target
                targets = min(
                    MAX_TARGETS, left - left // 2 * (MAX_TARGETS < left < 2 * MAX_TARGETS)
                )
                for part in range(len(tables.weights)):
                    tile, count = tail(lists.tiles, TILE_WORDS * count), count + 1
                    tile[FIRST], tile[MIDDLE], tile[END], tile[PART] = first, middle, last, part
                    tile[TARGET], tile[TARGETS], tile[ODD_TARGET] = target, targets, odd_target
                    tile[AHEAD] = ((turn >> 1) & 1) * results + (turn & 1) * (PANEL_ROW // 2)
                    tile[PREFETCHED] = targets * is_small
                    tile[COMING] = MEMBER * (end - first_member)
                target, turn = target + targets, turn + 1
    _find_rows(tables, panel, lists.members, found, end)
    return listed, count


@inlined
def _list_members(tables: SameSpinTables, core: int, number: int, lists: Lists, end: int) -> int:
    """The strings of one class: the even ones in descending order, and then the odd ones."""
    bounds, down = tail(lists.bounds, 3 * number), end
    for word in _span(tables.class_words, number):
        free, odd = _free_pairs(tables, core, word)
        down += bit_count(free & ~odd)
    bounds[0], bounds[1], end = end, down, down
    for word in _span(tables.class_words, number):
        free, odd = _free_pairs(tables, core, word)
        pairs, first_pair = tables.pairs[np.uint64(word)], tables.first_pairs[np.uint64(word)]
        while free:
            bit = trailing_zeros(free)
            is_odd = (odd >> bit) & 1
            member = tail(lists.members, MEMBER * (end if is_odd else down - 1))
            member[0], member[1] = core | pairs[np.uint64(bit)], first_pair + bit
            free, end, down = free & (free - 1), end + is_odd, down + is_odd - 1
    bounds[2] = end
    return end


@inlined
def _find_rows(tables: SameSpinTables, panel: Ints, members: Ints, first: int, end: int) -> None:
    """Replaces the string of each of these members by the offset of its row."""
    low_bits, high_numbers = tables.format[at.LOW_BITS], tables.high_numbers[panel[at.PANEL_LABEL]]
    for index in range(first, end):
        string = members[np.uint64(MEMBER * index)]
        number = tables.low_numbers[np.uint64(string & ((1 << low_bits) - 1))]
        place = tables.places[np.uint64(number + high_numbers[np.uint64(string >> low_bits)])]
        start = panel[np.uint64(place & ((1 << at.PREFIX_BITS) - 1))]
        members[np.uint64(MEMBER * index)] = start + PANEL_ROW * (place >> at.PREFIX_BITS)


@inlined
def _copy_members(lists: Lists, classes: Ints, odd: int, to: int) -> int:
    """The even or the `odd` ones of a row of `class_sources`. Returns where the copies end.

    Four go at a time, so that few branches depend on the count.
    """
    doubles = lists.members.view(np.float64)
    for number in classes[1 : 1 + classes[0]]:
        own = tail(lists.bounds, 3 * number + odd)
        for place in range(0, MEMBER * (own[1] - own[0]), LANES):
            store(doubles, MEMBER * to + place, load(doubles, MEMBER * own[0] + place))
        to += own[1] - own[0]
    return to


@inlined
def _free_pairs(tables: SameSpinTables, core: int, word: int) -> tuple[int, int]:
    """A bit for each of 64 pairs that the core has room for, and for each whose member is odd."""
    free, odd, by_byte = -1, 0, tables.free_pairs[np.uint64(word)]
    for byte in range(4):
        own = tail(by_byte, 512 * byte + 2 * ((core >> (8 * byte)) & 255))
        free, odd = free & own[0], odd ^ own[1]
    return free, odd


@inlined
def _span(firsts: Ints, number: int) -> range:
    return range(tail(firsts, number)[0], tail(firsts, number)[1])
