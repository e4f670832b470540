"""How version 1 of the planner chose blocks and pairs. Its prices and rules must never change.

A stored run of that version is planned again whenever its circuit grows, and must keep its bits.
Each side has layouts of its own, and the passes go through every pair of them.
"""

import math
from collections.abc import Iterator, Sequence
from functools import cache
from itertools import product

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.sector_molecular import MolecularPass, SameSpinPass
from qshard.arrays import Ints
from qshard.compiler.sector.molecular import blocks
from qshard.compiler.sector.molecular.blocks import BlockPair, BlockSizes, Covering, ExcitationBlock
from qshard.compiler.sector.molecular.costs import headroom_penalty, local_ones, typical_electrons
from qshard.compiler.sector.molecular.opposite_spins import OppositeTerms
from qshard.compiler.sector.molecular.pairs import PairPrices
from qshard.numerics.gf2 import union
from qshard.placement.global_sets import keep_longest
from qshard.placement.passes.opposite_work import TileSide
from qshard.state.layout import Shape, Side, mask_of, members_of

PRODUCT_NS = 0.024
_SHUFFLE_NS, _REMAP_NS = 2.0, 12.0
_SHUFFLE_CALL_NS, _PASS_CALL_NS = 100_000, 5_000


def pair_prices(shape: Shape) -> PairPrices:
    return PairPrices(row=3.0 + 8.0 * (shape.global_bits > 0), source=0.85, product=0.028)


def block_passes(
    terms: OppositeTerms, spins: Sequence[SameSpinPass], shape: Shape, entry_global_mask: int
) -> tuple[float, list[MolecularPass], int]:
    """The time of those between the spins, all passes, and the global axes after them."""
    bits = [side.local_bits for side in shape.sides]
    ones = list(map(local_ones, shape.sides, typical_electrons(shape)))
    amplitudes = math.prod(map(math.comb, bits, ones))

    @cache
    def on_a_shard(column: BlockSizes, row: BlockSizes) -> float:
        sides = TileSide(*row, bits[1], ones[1]), TileSide(*column, bits[0], ones[0])
        return _pass_nanoseconds(*sides, terms, shape)

    def badness(option: tuple[list[Covering], ...]) -> float:
        columns, rows = ([block for layout in each for block in layout] for each in option)
        shuffles, remaps = (len(columns) - 1) * len(option[1]), math.prod(map(len, option)) - 1
        total = math.fsum(on_a_shard(c.sizes, r.sizes) for c, r in product(columns, rows))
        total += shuffles * _SHUFFLE_CALL_NS + len(columns) * len(rows) * _PASS_CALL_NS
        time = total / amplitudes + shuffles * _SHUFFLE_NS + remaps * _REMAP_NS
        return time * headroom_penalty((columns, rows), shape)

    options = (
        _coverings(orbitals, side, entry_global_mask)
        for orbitals, side in zip(terms.orbitals, shape.sides, strict=True)
    )
    best = min(product(*options), key=badness)
    passes = [each for pair in _in_order(*best) for each in terms.passes(pair)]
    first = replace(spins[0], overwrites=True, tile=passes[0].tile, lowest=passes[0].lowest)
    entry = members_of(entry_global_mask)
    start = entry if len(entry) == shape.global_bits else None
    tops = keep_longest([each.tile for each in passes], shape.sides, start)
    assert tops
    return badness(best), [first, spins[1], *passes], mask_of(tops[-1])


def _pass_nanoseconds(
    rows: TileSide, columns: TileSide, terms: OppositeTerms, shape: Shape
) -> float:
    """For all amplitudes of a shard."""
    (heights, row_lanes, row_links), (widths, lanes, links) = rows.by_ones(), columns.by_ones()
    classes, lanes_at_once = min(1 / terms.density, 8.0), 16 if shape.real else 8
    lanes = np.ceil(np.outer(row_lanes, lanes) / lanes_at_once) * lanes_at_once
    block_rows = np.outer(heights, widths)
    if (block_rows[lanes > 0] > 120_000).any():
        return math.inf
    sources, targets = terms.parts * row_links[:, None], links / classes
    is_far = sum(1 - np.minimum(1, cached / block_rows) for cached in (8_000, 24_000))
    is_long = 1 - np.minimum(1, 300 / widths)
    chunks = np.maximum(sources / 10, np.minimum(sources, classes))
    each = (
        2.2
        + 12.0 / widths
        + sources * (targets * PRODUCT_NS + 0.07 + 0.15 * is_far)
        + chunks * targets * (0.03 + 0.015 * is_long)
    )
    return math.fsum((lanes * block_rows * each * (sources * targets > 0)).ravel())


def _coverings(orbitals: Ints, side: Side, entry_global_mask: int) -> Iterator[list[Covering]]:
    """The blocks of each layout, which together fit the side's local bits."""
    for size in blocks.useful_sizes(orbitals, side):
        designs = [_grouped(blocks.design(orbitals, size), side.local_bits)]
        if size < side.local_bits < ExcitationBlock.of(orbitals).axes.bit_count():
            left, nested = orbitals, []
            for outer in blocks.design(orbitals, side.local_bits):
                share, left = left[left & ~outer == 0], left[left & ~outer != 0]
                nested += [blocks.design(share, size)] if len(share) else []
            designs.append(nested)
        for design in designs:
            design.sort(key=lambda layout: (union(layout) & entry_global_mask).bit_count())
            shares = iter(blocks.shared_out(orbitals, [k for layout in design for k in layout]))
            layouts = [[next(shares) for _ in layout] for layout in design]
            yield [kept for layout in layouts if (kept := [k for k in layout if k.axes])]


def _grouped(design: list[int], local_bits: int) -> list[list[int]]:
    """Each layout takes the block that adds the fewest axes, for as long as one fits."""
    layouts: list[list[int]] = []
    while design:
        layouts.append([design.pop(0)])
        while design:
            nearest = min(design, key=lambda block: union([block, *layouts[-1]]).bit_count())
            if union([nearest, *layouts[-1]]).bit_count() > local_bits:
                break
            design.remove(nearest)
            layouts[-1].append(nearest)
    return layouts


def _in_order(columns: list[Covering], rows: list[Covering]) -> Iterator[BlockPair]:
    """Back and forth, so that each remap changes one side only."""
    for column_layout in columns:
        for row_layout in rows:
            yield from product(column_layout, row_layout)
            column_layout = column_layout[::-1]
        rows = rows[::-1]
