"""Gives a tile columns that none of its excitations uses, where longer lines are quicker."""

from collections.abc import Sequence
from itertools import accumulate, groupby
from operator import itemgetter, or_

from qshard.compiler.sector.molecular.blocks import BlockPair, most_orbitals
from qshard.compiler.sector.molecular.costs import SectorCostModel
from qshard.numerics.gf2 import union, units
from qshard.state.layout import Shape


def lengthened(
    pairs: Sequence[BlockPair], stop: int, shape: Shape, costs: SectorCostModel, shuffle_ns: float
) -> list[BlockPair]:
    """The pairs of one stop. Those that end with the same columns need no shuffle between them."""
    assert shape.sector
    side = shape.sides[0]
    most = most_orbitals(side, shape.sector.order)

    def quickest(own: Sequence[BlockPair]) -> tuple[float, list[BlockPair]]:
        least = union(column.axes for column, _ in own)
        tiles = accumulate(units(side.axes & ~stop & ~least), or_, initial=least)
        options = (
            [(column._replace(axes=axes), row) for column, row in own]
            for axes in tiles
            if axes.bit_count() <= most
        )
        timed = ((costs.of_pairs(each), each) for each in options)
        return min(timed, key=itemgetter(0), default=(float("inf"), []))

    found: list[tuple[float, list[BlockPair], list[BlockPair]]] = []
    for _, group in groupby(pairs, lambda pair: pair[0].axes):
        own = list(group)
        time, longer = quickest(own)
        for number, (other_time, _, others) in enumerate(found):
            together, joined = quickest(others + own)
            if together < time + other_time + shuffle_ns:
                found[number] = together, joined, others + own
                break
        else:
            found.append((time, longer, own))
    return [pair for _, longer, _ in found for pair in longer]
