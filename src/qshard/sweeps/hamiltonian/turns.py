"""Runs a turn pass, as trips by columns of the kernel for rotated bases."""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.rotated_full import BAND_BITS, TurnPass
from qshard.arrays import Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import subset_table
from qshard.numerics.checksums import checked_cache
from qshard.placement.passes.rotated_full import turn_scratch
from qshard.state.layout import mask_of
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.hamiltonian.bands import BandCall
from qshard.sweeps.hamiltonian.spin_matrix import MatrixBits, SideOrder, Stretch, strings_of
from qshard.sweeps.rotated.orders import Entries
from qshard.sweeps.rotated.program import Trip, TripProgram
from qshard.sweeps.rotated.steps import (
    PanelStep,
    energy_steps,
    groups_of,
    hop_step,
    noting_overlap,
    turn_steps,
)
from qshard.sweeps.rotated.turns import segment_bounds
from qshard.sweeps.rotated.weights import weights_within
from qshard.sweeps.workspace import ALL_PASSES, Workspace

_SEGMENT_ROWS = 4096
"""Sorted rows are turned a few electron counts at a time, so that a panel stays in L2."""


class _RowSegment(NamedTuple):
    """The rows of some electron counts, and where a panel has the rows of their bands."""

    rows: Ints
    before: Entries
    after: Entries


class TurnSweep:
    """One turn pass, bound to a layout. A rank builds the tables for its own parities only."""

    length = 1

    def __init__(self, turn_pass: TurnPass, binding: Binding) -> None:
        self._pass, self._shard_bits = turn_pass, binding.shard_bits
        self._bits = MatrixBits(turn_pass.matrix, binding.layout)
        self._orbitals = orbitals = turn_pass.matrix.rows.bit_count()
        self._weights = [
            None if basis.within is None else weights_within(basis, range(orbitals), ())
            for basis in turn_pass.bases
        ]
        self._layers = [basis.layers for basis in turn_pass.bases]
        self._calls = checked_cache()(self._make_calls)
        self.scratch_doubles = turn_scratch(turn_pass)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        stretch = Stretch(work.first_index, len(work.psi), part)
        for call in self._calls(stretch, work.lam is not None and self._pass.uses_lam):
            call.run(work, self.scratch_doubles)

    def _make_calls(self, stretch: Stretch, has_lam: bool) -> list[BandCall]:
        """Whatever differs only outside the rows counts as further columns, other shards too."""
        row_bits, calls = self._bits.row_bits, []
        every = stretch.indices(mask_of(row_bits) | LANES * LANES - 1, self._shard_bits)
        bands = stretch.first_index + subset_table([1 << bit for bit in row_bits[BAND_BITS:]])
        for order, squares in self._bits.by_order(every, self._pass.matrix.rows).items():
            columns = (squares - stretch.first_index) // LANES
            for segment, chosen in self._segments(order):
                trip = Trip(list(self._steps(segment, columns, has_lam)), by_columns=True)
                calls.append(BandCall(TripProgram([trip]), bands[chosen], LANES * len(squares)))
        return calls

    def _segments(self, order: SideOrder) -> Iterator[tuple[_RowSegment, slice]]:
        """Yield each segment with its bands. Their other rows only pass through the panel."""
        _, rows, unsorted = strings_of(order)
        ends = self._pass.finds_rows_sorted, self._pass.leaves_rows_sorted
        for start, end in pairwise(segment_bounds(rows, _SEGMENT_ROWS if all(ends) else len(rows))):
            chosen = slice(start // LANES, -(-end // LANES))
            places = np.arange(LANES * chosen.start, LANES * chosen.stop) - start
            in_order = (LINE * (places % len(places))).astype(np.uint32)
            before, after = (in_order if is_sorted else unsorted for is_sorted in ends)
            yield _RowSegment(rows[start:end], before, after), chosen

    def _steps(self, segment: _RowSegment, columns: Ints, has_lam: bool) -> Iterator[PanelStep]:
        """List a segment's steps.

        Without terms, one vector goes after the other, through the same panel.
        """
        vectors = (at.PSI, at.LAM)[: 1 + has_lam]
        for together in [vectors] if self._pass.has_terms else [(vector,) for vector in vectors]:
            steps = list(self._through_panels(together, segment, columns))
            first, last = together[0], together[-1]
            yield PanelStep(at.SKIP_EMPTY_COLUMNS, first, last, len(steps), detail=columns)
            yield from steps

    def _through_panels(
        self, vectors: tuple[int, ...], segment: _RowSegment, columns: Ints
    ) -> Iterator[PanelStep]:
        held = dict(zip((at.X, at.Y), vectors, strict=False))
        for slot, vector in held.items():
            yield PanelStep(at.LOAD_COLUMNS, vector, slot, table=segment.before, detail=columns)
        yield from self._chain(segment.rows, list(held))
        for slot, vector in held.items():
            yield PanelStep(at.STORE_COLUMNS, slot, vector, table=segment.after, detail=columns)

    def _chain(self, rows: Ints, slots: list[int]) -> Iterator[PanelStep]:
        goes_back, chain = (
            self._pass.goes_back,
            [*zip(self._layers, self._weights, strict=True)],
        )
        for layers, weights in reversed(chain) if goes_back else chain:
            if weights is not None:
                groups = groups_of(rows, self._orbitals)
                hops = [hop_step((at.X, at.Y), self._orbitals, own, weights) for own in groups]
                if at.Y in slots:
                    yield from noting_overlap(hops)
                else:
                    yield from energy_steps(hops, at.X, len(rows))
            for slot in slots:
                yield from turn_steps(slot, rows, layers, goes_back)
