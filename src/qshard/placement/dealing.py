"""How many global bits a sector gets, and which rank owns which of its unequal shards."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import accumulate, islice

from msgspec.structs import replace

from qshard.placement.loads import balanced, fullest_load, largest_first
from qshard.state.layout import Shape
from qshard.state.ownership import Ownership
from qshard.state.sector_format import SectorFormat

_MOST_GLOBAL_BITS = 13
"""Each shard takes 24 bytes of a manifest, and a file of its own."""
_MOST_EXTRA_BITS = 6
"""Beyond those that give each rank one shard."""
_MOST_CUTTING_BITS = 2
_MOST_FINER_SPLITS = 3
_WORTHWHILE_RELIEF = 0.95
"""More shards are tried if the busiest rank then has less than this share as much."""
_AMPLE_SHARDS = 16
"""With so many on the smallest rank, finer splits gain under a percent."""


def split(shape: Shape, row_bits: int, column_bits: int) -> Shape:
    """The same state with so many global bits on each side."""
    return replace(shape, global_bits=row_bits + column_bits, global_row_bits=row_bits)


def finest_split(shape: Shape, tiles: Iterable[int]) -> Shape:
    """With the most global bits that leave room for each of the tiles."""
    columns, rows = _most_global_bits(shape, tiles)
    return max(
        _splits(shape, rows, columns, min(rows + columns, _MOST_GLOBAL_BITS)), key=most_shards
    )


def most_shards(shape: Shape) -> int:
    return len(_format_of(shape).prefixes)


def candidate_splits(shape: Shape, tiles: Iterable[int], ranks: int) -> list[Shape]:
    """For a new plan: some that cut both sides, and some that cut the rows alone.

    Cutting one side makes the Hamiltonian cheaper, and cutting both suits scattered gates.
    """
    tiles = list(tiles)
    columns, rows = _most_global_bits(shape, tiles)
    options = (_usable(shape, rows, most, ranks, _evenest) for most in (columns, 0))
    found = [each for shapes in options for each in _ever_more_even(shapes, ranks)]
    return list(dict.fromkeys(found)) or [finest_split(shape, tiles)]


def sector_ownerships(shape: Shape, tiles: Iterable[int], ranks: int) -> list[Ownership]:
    """List a few for equal ranks, among them the planned split if it has enough shards."""
    tiles = list(tiles)
    columns, rows = _most_global_bits(shape, tiles)
    shapes = list(_usable(shape, rows, columns, ranks, _nearest))
    shapes = shapes or [finest_split(shape, tiles)]
    coarsest, *others = _ever_more_even(shapes, ranks)
    chosen = [coarsest, *others[-_MOST_FINER_SPLITS:]]
    if shape.sector and shape.sector.labels:  # Global columns may need much padding.
        chosen += islice(_usable(shape, rows, 0, ranks, _nearest), 1)
    if shape in shapes:
        chosen.insert(0, shape)
    found = [deal(each, ranks) for each in dict.fromkeys(chosen)]
    if shape in shapes and most_shards(shape) % ranks:
        cuts = [
            cut
            for finer in _finer_splits(shape, rows, columns)
            for cut in _relieving_cuts(finer, shape, found[0])
        ]
        found = [own for own in found if not any(_is_no_better(own, cut) for cut in cuts)] + cuts
    return found


def _relieving_cuts(finer: Shape, whole: Shape, uncut: Ownership) -> Iterator[Ownership]:
    """Cut as few shards as possible, and then all small ones, if that relieves the fullest rank."""
    fullest = uncut.most_doubles
    for cuts_all_small in False, True:
        cut = deal(finer, uncut.ranks, whole=whole, cuts_all_small=cuts_all_small)
        if cut.most_doubles < _WORTHWHILE_RELIEF * fullest:
            yield cut
            fullest = cut.most_doubles


def _is_no_better(other: Ownership, cut: Ownership) -> bool:
    """Tell whether `other` has the same split, and scatters the shards without being more even."""
    assert other.sector and cut.sector
    is_same_split = replace(other.sector, prefixes=cut.sector.prefixes) == cut.sector
    return is_same_split and other.most_doubles >= cut.most_doubles


def weighted_sector_ownerships(
    shape: Shape, tiles: Iterable[int], weights: Sequence[float], by_size: bool
) -> Iterator[Ownership]:
    """Deal by these weights, for ever finer splits until the ranks have their due shares."""
    tiles, ranks = list(tiles), len(weights)
    columns, rows = _most_global_bits(shape, tiles)
    for most_columns in dict.fromkeys((columns, 0)):
        for option in _usable(shape, rows, most_columns, ranks, _nearest):
            yield (ownership := deal(option, ranks, by_size=by_size, weights=weights))
            if ownership.shards * min(weights) >= _AMPLE_SHARDS * sum(weights):
                break


def has_room_for(shape: Shape, tiles: Iterable[int], stored: SectorFormat) -> bool:
    """Tell whether the split of this format leaves each of the tiles local."""
    columns, rows = _most_global_bits(shape, tiles)
    return stored.global_column_bits <= columns and stored.global_row_bits <= rows


def deal(
    shape: Shape,
    ranks: int,
    *,
    by_size: bool = False,
    whole: Shape | None = None,
    cuts_all_small: bool = False,
    weights: Sequence[float] = (),
) -> Ownership:
    """Share a sector's work out among the ranks, or `by_size` its doubles, as `weights` say.

    The shards are then stored in order of their owners, so that each rank has one range.
    With `whole`, a coarser split, each rank first gets equally many of its costliest shards uncut.
    Of 16 shards on 15 ranks only the cheapest is then cut, and the further global bits change
    almost without traffic. If it `cuts_all_small`, only shards of at least a due share stay whole.
    """
    shard_format = _format_of(shape)
    costs = _sizes(shape) if by_size else shard_costs(shape)
    lots = _lots(shape, whole or shape, costs, ranks, cuts_all_small)
    totals = [sum(costs[shard] for shard in lot) for lot in lots]
    owned: list[list[int]] = [[] for _ in range(ranks)]
    for lot, rank in zip(lots, balanced(totals, weights or [1] * ranks), strict=True):
        owned[rank] += lot
    prefixes = tuple(shard_format.prefixes[shard] for shards in owned for shard in sorted(shards))
    bounds = 0, *accumulate(map(len, owned))
    return Ownership(shape.shard_bits, bounds, sector=replace(shard_format, prefixes=prefixes))


@lru_cache(64)
def shard_costs(shape: Shape) -> tuple[float, ...]:
    """Shares of a step's work, in order of prefix. They add up to 1.

    Half goes by size. The other half is the Hamiltonian's, and goes by the number of pairs of
    single excitations within the shard.
    """
    shard_format = _format_of(shape)
    pairs = [
        sum(
            each.height
            * each.width
            * (1 + each.row_ones * (shard_format.row_bits - each.row_ones))
            * (1 + each.column_ones * (shard_format.column_bits - each.column_ones))
            for each in shard_format.matrices(prefix)
        )
        for prefix in shard_format.prefixes
    ]
    sizes = _sizes(shape)
    all_sizes, all_pairs = sum(sizes), sum(pairs)
    return tuple((a / all_sizes + b / all_pairs) / 2 for a, b in zip(sizes, pairs, strict=True))


_format_of = lru_cache(64)(SectorFormat.of)


def _sizes(shape: Shape) -> tuple[float, ...]:
    shard_format = _format_of(shape)
    return tuple(map(shard_format.doubles, shard_format.prefixes))


def _lots(
    shape: Shape, whole: Shape, costs: Sequence[float], ranks: int, cuts_all_small: bool
) -> list[list[int]]:
    """The shards that go to a rank together. The further global bits are the lowest of a side."""
    column_bits = shape.global_bits - shape.global_row_bits
    row_cuts = shape.global_row_bits - whole.global_row_bits
    column_cuts = shape.global_bits - whole.global_bits - row_cuts
    cuts = (((1 << row_cuts) - 1) << column_bits) | ((1 << column_cuts) - 1)
    groups = defaultdict(list)
    for shard, prefix in enumerate(_format_of(shape).prefixes):
        groups[prefix & ~cuts].append(shard)
    lots = sorted(groups.values(), key=lambda lot: -sum(costs[shard] for shard in lot))
    uncut = len(lots) - len(lots) % ranks
    if cuts_all_small:
        total = sum(costs)
        uncut = sum(uncut * sum(costs[shard] for shard in lot) >= total for lot in lots[:uncut])
    return lots[:uncut] + [[shard] for lot in lots[uncut:] for shard in lot]


def _finer_splits(shape: Shape, most_rows: int, most_columns: int) -> Iterator[Shape]:
    """With a few more global bits on one side."""
    rows, columns = shape.global_row_bits, shape.global_bits - shape.global_row_bits
    for bits in range(1, min(_MOST_CUTTING_BITS, _MOST_GLOBAL_BITS - shape.global_bits) + 1):
        if rows + bits <= most_rows:
            yield split(shape, rows + bits, columns)
        if columns + bits <= most_columns:
            yield split(shape, rows, columns + bits)


def busiest_share(shape: Shape, ranks: int) -> float:
    """Estimate the busiest of so many equal ranks' share of a step's arithmetic."""
    costs, weights = shard_costs(shape), [1] * ranks
    return fullest_load(costs, largest_first(costs, weights), weights)


def _ever_more_even(shapes: Iterable[Shape], ranks: int) -> Iterator[Shape]:
    """The first, and each later one that relieves the busiest rank."""
    last = math.inf
    for shape in shapes:
        if (share := busiest_share(shape, ranks)) < _WORTHWHILE_RELIEF * last:
            yield shape
            last = share
        if _WORTHWHILE_RELIEF * last * ranks <= 1:
            return


def _most_global_bits(shape: Shape, tiles: Iterable[int]) -> list[int]:
    """Of the columns, and of the rows."""
    distinct = {0, *tiles}
    return [min((side.axes & ~tile).bit_count() for tile in distinct) for side in shape.sides]


def _splits(shape: Shape, most_rows: int, most_columns: int, bits: int) -> Iterator[Shape]:
    for rows in range(max(0, bits - most_columns), min(bits, most_rows) + 1):
        yield split(shape, rows, bits - rows)


def _usable(
    shape: Shape,
    most_rows: int,
    most_columns: int,
    ranks: int,
    preference: Callable[[Shape, Shape], tuple[int, int]],
) -> Iterator[Shape]:
    """For each number of global bits the preferred split, if it has a shard for every rank."""
    fewest = (ranks - 1).bit_length()
    most = min(fewest + _MOST_EXTRA_BITS, most_rows + most_columns, _MOST_GLOBAL_BITS)
    for bits in range(fewest, most + 1):
        options = _splits(shape, most_rows, most_columns, bits)
        chosen = min(options, key=lambda each: preference(each, shape))
        if most_shards(chosen) >= ranks:
            yield chosen


def _evenest(option: Shape, _: Shape) -> tuple[int, int]:
    """It leaves both sides as many local bits, and cuts rows first, whose remaps are cheaper."""
    columns, rows = option.sides
    return abs(rows.local_bits - columns.local_bits), columns.global_bits


def _nearest(option: Shape, planned: Shape) -> tuple[int, int]:
    """It keeps the proportions of the planned split, for which the passes were ordered."""
    skew = (
        option.global_row_bits * planned.global_bits - planned.global_row_bits * option.global_bits
    )
    return abs(skew), _evenest(option, planned)[0]
