"""The passes that measure density matrices in a sector whose sides are the spins.

Each spin has a few sets of orbitals that take turns at being local. An element is measured in the
first layout that holds all its orbitals.
"""

from collections.abc import Sequence
from itertools import combinations, zip_longest

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from qshard.arithmetic.plan import Phase
from qshard.arithmetic.sector_density import SectorDensityPass
from qshard.arrays import Ints
from qshard.compiler.operators.covering import covering_design
from qshard.placement.dealing import split
from qshard.state.layout import Shape, Side, mask_of, members_of

LOCAL_ORBITALS = 4
"""An element has up to so many of one spin, and they must be local together."""

_MOST_EXTRA_COLUMN_BITS = 2
"""Exciting the columns is quicker, but tables and panels grow with the excited side's strings."""
_NO_EXCITATIONS = np.zeros((0, 2), np.int64)


def step_density(orbitals: int, shape: Shape, entry_global_mask: int, only_pairs: bool) -> Phase:
    """Plan a phase that every step runs, with a second set of passes for more ranks.

    Smaller blocks would take up to a fifth longer on the planned ranks. The bits are the same.
    """
    passes = plan_density(orbitals, shape, entry_global_mask, only_pairs)
    more = min(1 if shape.global_bits else 2, shape.sides[1].local_bits - LOCAL_ORBITALS)
    if more <= 0:
        return Phase("density", passes)
    cut = split(shape, shape.global_row_bits + more, shape.sides[0].global_bits)
    on_columns = not _has_members_on_rows(passes)
    finer = plan_density(orbitals, cut, entry_global_mask, only_pairs, on_columns)
    return Phase("density", passes, finer=finer)


def plan_density(
    orbitals: int,
    shape: Shape,
    entry_global_mask: int,
    only_pairs: bool = False,
    on_columns: bool | None = None,
) -> tuple[SectorDensityPass, ...]:
    """Plan the passes. With `only_pairs`, none measures the one-particle matrices.

    `on_columns` says where the passes between the spins have their members, if that is settled.
    """
    columns, rows = (
        _Spin(side, orbitals, bool(on_rows), entry_global_mask)
        for on_rows, side in enumerate(shape.sides)
    )
    if on_columns is None:
        on_columns = columns.size > rows.size + _MOST_EXTRA_COLUMN_BITS
    wide, narrow = (columns, rows) if on_columns else (rows, columns)
    passes: list[SectorDensityPass] = []
    for number, block in enumerate(wide.pair_blocks):
        for other in narrow.pair_blocks[:: -1 if number % 2 else 1]:
            passes.append(_opposite_spins(wide, block, narrow, other))
            passes += wide.take_passes(block) + narrow.take_passes(other)
    for block, other in zip_longest(list(wide.waiting), list(narrow.waiting), fillvalue=0):
        passes += wide.take_passes(block) + narrow.take_passes(other)
    passes = list(filter(_measures_pairs, passes)) if only_pairs else passes
    return tuple(each for each in passes if each.wanted.any())


def _has_members_on_rows(passes: Sequence[SectorDensityPass]) -> bool:
    return all(stored.on_rows for stored in passes if len(stored.excitations))


def _measures_pairs(density_pass: SectorDensityPass) -> bool:
    return density_pass.members.shape[1] == 2 or len(density_pass.excitations) > 0


def for_one_shard(
    passes: Sequence[SectorDensityPass], orbitals: int, shape: Shape
) -> Sequence[SectorDensityPass]:
    """Fewer passes for a whole phase. The bits depend only on which side the members are on."""
    if not _has_members_on_rows(passes):
        return passes
    unsplit = replace(shape, global_bits=0, global_row_bits=0)
    return plan_density(orbitals, unsplit, 0, all(map(_measures_pairs, passes)))


class _Spin:
    """One side, with its *blocks*: masks of the orbitals that are local together."""

    def __init__(self, side: Side, orbitals: int, on_rows: bool, entry_global_mask: int) -> None:
        self.on_rows, self.size = on_rows, min(orbitals, max(side.local_bits, LOCAL_ORBITALS))
        self._axes = members_of(side.axes)[:orbitals]
        order = sorted(range(orbitals), key=lambda p: (~entry_global_mask >> self._axes[p] & 1, -p))
        self.pair_blocks = _covering(order, self.size, 2)
        self.waiting: dict[int, list[SectorDensityPass]] = {}
        """The passes within this spin that are not yet in the plan, by block."""
        wide_blocks = _covering(order, self.size, LOCAL_ORBITALS, self.pair_blocks)
        for rank, blocks in (1, self.pair_blocks), (2, wide_blocks):
            for block in blocks:
                members, wanted = _first_held(blocks, block, rank)
                each = self.measuring(
                    members, np.triu(wanted), _NO_EXCITATIONS, self.axes_of(block)
                )
                self.waiting.setdefault(block, []).append(each)

    def axes_of(self, block: int) -> int:
        return mask_of(self._axes[orbital] for orbital in members_of(block))

    def take_passes(self, block: int) -> list[SectorDensityPass]:
        return self.waiting.pop(block, [])

    def measuring(
        self, members: Ints, wanted: NDArray[np.bool_], excitations: Ints, tile: int
    ) -> SectorDensityPass:
        return SectorDensityPass(
            tile=tile, on_rows=self.on_rows, members=members, wanted=wanted, excitations=excitations
        )


def _opposite_spins(spin: _Spin, block: int, other: _Spin, other_block: int) -> SectorDensityPass:
    """Adjoints are left out on whichever side that saves more."""
    members, wanted = _first_held(spin.pair_blocks, block, 1)
    orbitals, pairs = _first_held(other.pair_blocks, other_block, 1)
    tile = spin.axes_of(block) | other.axes_of(other_block)
    if wanted.all():
        return spin.measuring(members, wanted, orbitals[np.argwhere(np.tril(pairs)), 0], tile)
    return spin.measuring(members, np.triu(wanted), orbitals[np.argwhere(pairs), 0], tile)


def _covering(
    order: Sequence[int], size: int, width: int, visited: Sequence[int] = ()
) -> list[int]:
    """Find blocks of `size` orbitals, such that any `width` lie in one. The first go global first.

    They begin with those that are `visited` anyway, for a smaller width.
    """
    away, every = len(order) - size, mask_of(order)
    if not away:
        return [every]
    if (width + 1) * away <= len(order):
        return [every & ~mask_of(order[k * away : (k + 1) * away]) for k in range(width + 1)]
    left = np.array(list(map(mask_of, combinations(order, width))))
    for block in visited:
        left = left[left & ~block != 0]
    return [*visited, *covering_design(left, size)] if len(left) else list(visited)


def _first_held(blocks: Sequence[int], block: int, rank: int) -> tuple[Ints, NDArray[np.bool_]]:
    """The block's sets of `rank` orbitals, and which pairs of them no earlier block holds.

    Those with the most partners come first, so that the kernel can skip the others together.
    """
    members = np.array(list(combinations(members_of(block), rank)), np.int64).reshape(-1, rank)
    masks = (1 << members).sum(axis=1)
    wanted = np.ones((len(members), len(members)), bool)
    for earlier in blocks[: blocks.index(block)]:
        wanted &= (masks[:, None] | masks) & ~earlier != 0
    order = np.argsort(-wanted.sum(axis=1), kind="stable")
    return members[order], wanted[order][:, order].copy()
