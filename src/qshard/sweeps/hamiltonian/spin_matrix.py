"""Where the rows and columns of a visit lie in the physical index, and the signs that sort them."""

from typing import NamedTuple

import numpy as np

from qshard.arithmetic.rotated_full import SpinMatrix
from qshard.arrays import Ints
from qshard.numerics.bit_tables import extract_bits, parities, subset_table
from qshard.numerics.checksums import checked_cache
from qshard.numerics.gf2 import combine, units
from qshard.state.layout import Layout, mask_of, members_of
from qshard.state.slices import Slice
from qshard.sweeps.hamiltonian.modes import mode_masks
from qshard.sweeps.rotated.orders import Entries, sort_for_panel


class SideOrder(NamedTuple):
    """The strings of one side as its axes number them, before they are sorted."""

    first: int
    """It has the pivot if the side holds an odd number of electrons, and is otherwise empty."""
    flips: tuple[int, ...]
    """The orbitals that each axis changes."""


class OrderedStrings(NamedTuple):
    unsorted: Ints
    sorted: Ints
    entries: Entries
    """For each of `unsorted`, its offset in a sorted panel."""


@checked_cache(32)
def strings_of(order: SideOrder) -> OrderedStrings:
    unsorted = order.first ^ subset_table(order.flips, np.bitwise_xor)
    return OrderedStrings(unsorted, *sort_for_panel(unsorted))


class Stretch(NamedTuple):
    """A slice of consecutive shards."""

    first_index: int
    doubles: int
    part: Slice

    def indices(self, kept_clear: int, shard_bits: int) -> Ints:
        """Return its physical indices that have none of some bits, in ascending order."""
        free = units((1 << shard_bits) - 1 & ~kept_clear & ~self.part.fixed)
        shards = self.first_index + np.arange(self.part.value, self.doubles, 1 << shard_bits)
        return (shards[:, None] + subset_table(free)).ravel()


class MatrixBits:
    """Reads occupations from physical indices. The orbitals of a side are its modes, from 0 up."""

    def __init__(self, matrix: SpinMatrix, layout: Layout) -> None:
        self._matrix, self._masks = matrix, mode_masks(matrix.frame, layout)
        self.row_bits = list(map(layout.index, matrix.row_axes))
        self.column_bits = list(map(layout.index, matrix.column_axes))
        self._bits = {matrix.rows: self.row_bits, matrix.columns: self.column_bits}

    def order_at(self, index: int, side: int) -> SideOrder:
        bits = self._bits[side]
        indices = np.array([index & ~mask_of(bits), *(1 << bit for bit in bits)])
        first, *flips = extract_bits(self._occupied(indices), members_of(side)).tolist()
        return SideOrder(first, tuple(flips))

    def by_order(self, indices: Ints, side: int) -> dict[SideOrder, Ints]:
        """Split indices by the order of the side's strings there. It follows from a parity."""
        is_odd = parities(indices & combine(self._masks, side) & ~mask_of(self._bits[side]))
        alike = indices[is_odd == 0], indices[is_odd == 1]
        return {self.order_at(int(own[0]), side): own for own in alike if len(own)}

    def row_strings(self, indices: Ints, are_sorted: bool) -> Ints:
        """Return the occupations of all orbitals of the rows' spin, the global ones included."""
        matrix, occupied = self._matrix, self._occupied(indices)
        spin = members_of(matrix.row_spin)
        if not are_sorted:
            return extract_bits(occupied, spin)
        strings, local = extract_bits(occupied & ~matrix.rows, spin), members_of(matrix.rows)
        sources = [local.index(mode) if mode in local else -1 for mode in spin]
        for order, own in self.by_order(indices, matrix.rows).items():
            found = strings_of(order).sorted[extract_bits(own, self.row_bits)]
            strings[np.searchsorted(indices, own)] |= extract_bits(found, sources)
        return strings

    def sign_masks(self, indices: Ints, shift: int) -> Ints:
        """Return, for the rows that start here, the bits that each change an amplitude's sign.

        Bit 0 stands for the whole row, and the bits of a column's number begin at `shift`. These
        signs take all other modes out of the Jordan-Wigner strings of either side.
        """
        rows, columns, occupied = self._matrix.rows, self._matrix.columns, self._occupied(indices)
        odd_columns = _above_odd_counts(occupied & ~columns) & columns
        odd_rows = _above_odd_counts(occupied & ~columns & ~rows) & rows
        masks = parities(occupied & (odd_rows | odd_columns))
        for place, flipped in enumerate(self._occupied(1 << np.array(self.column_bits)), shift):
            masks |= parities(odd_columns & flipped) << place
        return masks

    def _occupied(self, indices: Ints) -> Ints:
        modes = parities(indices[:, None] & self._masks) << np.arange(len(self._masks))
        occupied: Ints = modes.sum(axis=1)
        return occupied


def _above_odd_counts(occupied: Ints) -> Ints:
    """Return the modes that have an odd number of the occupied ones below them."""
    above = occupied << 1
    for shift in 1, 2, 4, 8, 16, 32:
        above ^= above << shift
    return above
