"""Runs a band pass, as one trip of the kernel for rotated bases."""

from collections.abc import Iterator
from math import comb
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple

from qshard.arithmetic.rotated_full import BandPass
from qshard.arrays import Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import bit_counts
from qshard.numerics.checksums import checked_cache
from qshard.placement.passes.rotated_full import band_scratch
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.hamiltonian.spin_matrix import MatrixBits, SideOrder, Stretch, strings_of
from qshard.sweeps.rotated.blocks import block_steps
from qshard.sweeps.rotated.fetches import fetches_of
from qshard.sweeps.rotated.orders import Entries
from qshard.sweeps.rotated.program import Trip, TripProgram
from qshard.sweeps.rotated.steps import (
    PanelStep,
    constant_steps,
    energy_steps,
    groups_of,
    hop_step,
    noting_overlap,
    unless_empty,
)
from qshard.sweeps.rotated.weights import triangles
from qshard.sweeps.workspace import ALL_PASSES, Workspace


class BandCall(NamedTuple):
    """A program, and the bands of so many columns that it runs on."""

    program: TripProgram
    bands: Ints
    """Their first physical indices."""
    width: int

    def run(self, work: Workspace, scratch_doubles: int) -> None:
        items = np.zeros((2, len(self.bands)), np.int64)
        for slot, vector in (at.PSI, work.psi), (at.LAM, work.lam):
            if vector is not None:
                items[slot] = vector.ctypes.data + 8 * (self.bands - work.first_index)
        matrix = np.zeros(at.WIDTH + 1, np.int64)
        matrix[at.WIDTH] = self.width
        doubles = LANES * len(self.bands) * self.width
        self.program.run(work, work.team.scratch(scratch_doubles), matrix, items, doubles)


class BandSweep:
    """One band pass, bound to a layout. A rank builds the tables for its own parities only."""

    length = 1

    def __init__(self, band_pass: BandPass, binding: Binding) -> None:
        self._pass, self._shard_bits = band_pass, binding.shard_bits
        self._bits = MatrixBits(band_pass.matrix, binding.layout)
        self._orbitals = band_pass.matrix.columns.bit_count()
        self._constant = np.array([band_pass.constant])
        bases = [band_pass.basis, *(basis for block in band_pass.blocks for basis in block.bases)]
        self._sources = list(map(astuple, bases))
        """What tables are built from on first use. Here the program's checksum covers it."""
        self._calls = checked_cache()(self._make_calls)
        self.scratch_doubles = band_scratch(band_pass)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        stretch = Stretch(work.first_index, len(work.psi), part)
        for call in self._calls(stretch, work.lam is not None and self._pass.uses_lam):
            call.run(work, self.scratch_doubles)

    def _make_calls(self, stretch: Stretch, has_lam: bool) -> list[BandCall]:
        width, calls = 1 << len(self._bits.column_bits), []
        every = stretch.indices(LANES * width - 1, self._shard_bits)
        for order, bands in self._bits.by_order(every, self._pass.matrix.columns).items():
            rows = (bands[:, None] + np.arange(LANES)).ravel()
            steps = list(self._steps(order, rows, has_lam))
            calls.append(BandCall(TripProgram([Trip(steps)]), bands, width))
        return calls

    def _steps(self, order: SideOrder, rows: Ints, has_lam: bool) -> Iterator[PanelStep]:
        """List a panel's steps.

        With two vectors, a visit's energy is the change of their overlap.
        """
        own, columns = self._pass, strings_of(order).sorted
        width, finds_lam = len(columns), has_lam and not own.overwrites
        if own.sorts:
            yield self._sorting(order, rows, finds_lam, undoes=False)
        if has_lam and own.overwrites:
            yield PanelStep(at.CLEAR, target=at.LAM, length=width)
        if own.basis.between is not None:
            weights = triangles(own.basis.between, range(self._orbitals))
            strings = self._bits.row_strings(rows, own.finds_rows_sorted)
            yield PanelStep(
                at.WEIGH_LANES, at.X, at.X, weights.shape[1], strings, weights, len(weights)
            )
        if has_lam:
            for start, size, steps in self._terms(at.PSI, at.LAM, columns):
                yield from unless_empty(_in_order(start, size), steps)
        else:
            yield from self._energies(columns)
        yield from block_steps(own.blocks, columns, self._orbitals, has_lam, skips_zeros=True)
        if own.unsorts:
            yield self._sorting(order, rows, has_lam, undoes=True)

    def _sorting(self, order: SideOrder, rows: Ints, has_lam: bool, undoes: bool) -> PanelStep:
        """Return the step that sorts and subtracts the vectors' overlap, or unsorts and adds it."""
        moves, masks = _moves_of(order), self._bits.sign_masks(rows, LINE.bit_length() - 1)
        last = at.LAM if has_lam else at.PSI
        return PanelStep(at.SORT_BANDS, at.PSI, last, len(moves), moves, masks, undoes)

    def _terms(
        self, source: int, target: int, columns: Ints
    ) -> Iterator[tuple[int, int, list[PanelStep]]]:
        """Add the constant and the terms between the spins from one panel to another.

        Each term's steps come after the start and the number of the strings that they read.
        """
        width, groups = len(columns), groups_of(columns, self._orbitals)
        if self._pass.constant:
            yield 0, width, constant_steps((source, target), _in_order(0, width), self._constant)
        if self._pass.basis.between is not None and groups:
            all_fetches = fetches_of(self._orbitals, groups, width)
            for (electrons, start), fetches in zip(groups, all_fetches, strict=True):
                hop = hop_step((source, target), self._orbitals, (electrons, start), None, fetches)
                size = comb(self._orbitals, electrons)
                yield start, size, noting_overlap([hop]) if target == at.LAM else [hop]

    def _energies(self, columns: Ints) -> Iterator[PanelStep]:
        """Add up the energy of the same terms, one electron count at a time to save scratch."""
        _, starts, sizes = np.unique(bit_counts(columns), return_index=True, return_counts=True)
        for start, size in zip(starts.tolist(), sizes.tolist(), strict=True):
            strings = columns[start : start + size]
            if terms := [step for *_, own in self._terms(at.X, at.Y, strings) for step in own]:
                steps = [
                    PanelStep(at.GATHER, at.PSI, at.X, size, _in_order(start, size)),
                    *energy_steps(terms, at.X, size),
                    PanelStep(at.DISCARD, at.X, length=size),
                ]
                yield from unless_empty(_in_order(start, size), steps)


@checked_cache(256)
def _in_order(start: int, count: int) -> Entries:
    return LINE * np.arange(start, start + count, dtype=np.uint32)


@checked_cache(16)
def _moves_of(order: SideOrder) -> Entries:
    """Return each column's offsets before and after sorting, one cycle after another."""
    entries = strings_of(order).entries
    targets, walk = (entries // LINE).tolist(), []
    for column in range(len(targets)):
        while (target := targets[column]) >= 0:
            walk.append(column)
            targets[column], column = -1, target
    return np.column_stack([LINE * np.array(walk, np.uint32), entries[walk]])
