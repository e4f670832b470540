"""Runs a turn pass, as trips by columns of the kernel for rotated bases."""

from collections.abc import Iterator
from itertools import pairwise, takewhile

import numpy as np

from qshard.arithmetic.rotated_full import BAND_BITS, TurnPass
from qshard.arrays import Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import bit_counts, subset_table
from qshard.numerics.seals import sealed_cache
from qshard.placement.passes.rotated_full import turn_scratch
from qshard.state.layout import mask_of
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.hamiltonian.bands import BandCall
from qshard.sweeps.hamiltonian.spin_matrix import MatrixBits, SideOrder, Stretch, strings_of
from qshard.sweeps.rotated.orders import Entries
from qshard.sweeps.rotated.program import Trip, TripProgram
from qshard.sweeps.rotated.steps import PanelStep, energy_steps, groups_of, hop_step, turn_steps
from qshard.sweeps.rotated.weights import weights_within
from qshard.sweeps.workspace import ALL_PASSES, Workspace

_SEGMENT_ROWS = 4096
"""Sorted rows are turned a few electron counts at a time, so that a panel stays in L2."""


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
        self._calls = sealed_cache()(self._make_calls)
        self._programs = sealed_cache()(self._make_programs)
        self.scratch_doubles = turn_scratch(turn_pass)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        stretch = Stretch(work.first_index, len(work.psi), part)
        for call in self._calls(stretch, work.lam is not None and self._pass.uses_lam):
            call.run(work, self.scratch_doubles)

    def _make_calls(self, stretch: Stretch, has_lam: bool) -> list[BandCall]:
        """A call takes the columns that lie side by side in a band."""
        bits, calls = self._bits, []
        usable = mask_of(bits.column_bits) & ~stretch.part.fixed
        run = list(takewhile(lambda bit: usable >> bit & 1, range(BAND_BITS, self._shard_bits)))
        corners = stretch.indices(mask_of(bits.row_bits + run), self._shard_bits)
        bands = subset_table([1 << bit for bit in bits.row_bits[BAND_BITS:]])
        for order, own in bits.by_order(corners, self._pass.matrix.rows).items():
            for program, chosen in self._programs(order, has_lam):
                calls += [
                    BandCall(program, corner + bands[chosen], 1 << len(run)) for corner in own
                ]
        return calls

    def _make_programs(self, order: SideOrder, has_lam: bool) -> list[tuple[TripProgram, slice]]:
        """Return a program for each segment, and its bands. Their other rows only pass through."""
        _, rows, unsorted = strings_of(order)
        ends, programs = (self._pass.finds_rows_sorted, self._pass.leaves_rows_sorted), []
        for start, end in pairwise(_segment_bounds(rows) if all(ends) else [0, len(rows)]):
            chosen = slice(start // LANES, -(-end // LANES))
            places = np.arange(LANES * chosen.start, LANES * chosen.stop) - start
            in_order = (LINE * (places % len(places))).astype(np.uint32)
            before, after = (in_order if is_sorted else unsorted for is_sorted in ends)
            steps = list(self._steps(rows[start:end], before, after, has_lam))
            programs.append((TripProgram([Trip(steps, by_columns=True)]), chosen))
        return programs

    def _steps(
        self, rows: Ints, before: Entries, after: Entries, has_lam: bool
    ) -> Iterator[PanelStep]:
        """Without terms, one vector goes after the other, through the same panel."""
        vectors = (at.PSI, at.LAM)[: 1 + has_lam]
        for together in [vectors] if self._pass.has_terms else [(vector,) for vector in vectors]:
            held = dict(zip((at.X, at.Y), together, strict=False))
            for slot, vector in held.items():
                yield PanelStep(at.LOAD_COLUMNS, vector, slot, table=before)
            yield from self._chain(rows, list(held))
            for slot, vector in held.items():
                yield PanelStep(at.STORE_COLUMNS, slot, vector, table=after)

    def _chain(self, rows: Ints, slots: list[int]) -> Iterator[PanelStep]:
        goes_back, chain = (
            self._pass.goes_back,
            [*zip(self._layers, self._weights, strict=True)],
        )
        for layers, weights in reversed(chain) if goes_back else chain:
            if weights is not None:
                groups = groups_of(rows, self._orbitals)
                hops = [hop_step((at.X, at.Y), self._orbitals, own, weights) for own in groups]
                yield from hops if at.Y in slots else energy_steps(hops, at.X, len(rows))
            for slot in slots:
                yield from turn_steps(slot, rows, layers, goes_back)


def _segment_bounds(rows: Ints) -> list[int]:
    starts, bounds = np.unique(bit_counts(rows), return_index=True)[1].tolist(), [0]
    for start, end in pairwise([*starts, len(rows)]):
        if end - bounds[-1] > _SEGMENT_ROWS and start > bounds[-1]:
            bounds.append(start)
    return [*bounds, len(rows)]
