"""The tables and kernel calls that apply Pauli terms."""

from collections.abc import Iterator, Sequence
from itertools import groupby

import numpy as np

from qshard.arithmetic.operator_passes import PauliPass
from qshard.arrays import Floats, Ints
from qshard.kernels.hamiltonian import paulis as kernel
from qshard.kernels.hamiltonian.rows import MAX_ROW_BITS
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import extract_bits, parities
from qshard.state.layout import Layout, mask_of, members_of
from qshard.state.slices import Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.hamiltonian.rows import ODD_LANES, RowSweep, describe, lanes_and_rows
from qshard.sweeps.workspace import Workspace


class PauliSweep(RowSweep):
    """Consecutive Pauli passes, bound to a layout."""

    def __init__(self, passes: Sequence[PauliPass], binding: Binding) -> None:
        layout = binding.layout
        tables = _PauliTables(layout)
        rows = [describe(each, layout, tables.add(each), each.overwrites) for each in passes]
        super().__init__(rows, binding.shard_bits)
        self._tables = tables.arrays()
        self.scratch_doubles = kernel.scratch_for(max(each.tile.bit_count() for each in passes))

    def _apply(
        self, work: Workspace, passes: Ints, part: Slice, source: Floats, block: slice
    ) -> None:
        work.team.run(
            kernel.apply_paulis,
            work.team.scratch(self.scratch_doubles),
            passes,
            *self._tables,
            source,
            work.psi[block],
            work.psi[:0] if work.lam is None else work.lam[block],
            work.index_at(block.start),
            *part,
            work.energy_sum,
            work.lam_sum,
            work.copies,
            threads=1 + ((len(passes) * len(source)) >> (15 + part.bits)),
        )


class _PauliTables:
    """Builds the kernel's tables, pass after pass. Only outer masks depend on the layout."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._batches: list[list[int]] = []
        self._factors: list[list[int]] = []
        self._terms: list[tuple[int, int, int]] = []
        self._coefficients: list[float] = []
        self._used = self._table_end = self._round = 0

    def arrays(self) -> tuple[Ints, Ints, Ints, Floats]:
        return (
            np.array(self._batches, np.int64).reshape(-1, 4),
            np.array(self._factors, np.int64).reshape(-1, kernel.STEPS + MAX_ROW_BITS),
            np.array(self._terms, np.int64).reshape(-1, 3),
            np.array(self._coefficients, np.float64),
        )

    def add(self, each: PauliPass) -> range:
        """The pass's batches. A term's sign goes by the lane it reads and the row it writes."""
        lanes, rows = lanes_and_rows(each)
        x, z = each.terms.x, each.terms.z
        flips = extract_bits(x, rows + lanes).tolist()
        row_z, lane_z = extract_bits(z, rows).tolist(), extract_bits(z, lanes).tolist()
        outer_z = extract_bits(z & ~each.tile, self._layout).tolist()
        values = (each.terms.coefficients * (1 - 2 * parities(x & z & ~mask_of(lanes)))).tolist()
        order = sorted(range(len(x)), key=lambda term: (flips[term], row_z[term]))
        first_batch = len(self._batches)
        for flip, group in groupby(order, flips.__getitem__):
            for basis, members in _factors(list(group), row_z):
                first = len(self._terms)
                for term, coordinates in members:
                    negated = ODD_LANES[lane_z[term]]
                    self._terms.append((outer_z[term], LANES * coordinates, negated))
                    self._coefficients.append(values[term])
                lane_flip, row_flip = divmod(flip, 1 << len(rows))
                self._add_factor(first, basis, row_flip, lane_flip, first_batch)
        return range(first_batch, len(self._batches))

    def _add_batch(self, lane_flip: int, first_batch: int) -> None:
        """It joins the round if the largest batch would fit, with its tables' gaps."""
        first = len(self._factors)
        if (
            len(self._batches) == first_batch
            or first - self._batches[self._round][0] > kernel.ROUND_FACTORS - kernel.BATCH_FACTORS
            or self._table_end > kernel.ROUND_DOUBLES - 2 * kernel.BATCH_DOUBLES
        ):
            self._round, self._table_end = len(self._batches), 0
        self._batches.append([first, first, lane_flip, 0])
        self._batches[self._round][kernel.END_ROUND] = len(self._batches)
        self._used = 0

    def _add_factor(
        self, first_term: int, basis: list[int], row_flip: int, lane_flip: int, first_batch: int
    ) -> None:
        size, joins = LANES << len(basis), False
        if len(self._batches) > first_batch:
            start, end, flipped, _ = self._batches[-1]
            fits = self._used + size <= kernel.BATCH_DOUBLES and end - start < kernel.BATCH_FACTORS
            joins = fits and flipped == lane_flip
        if not joins:
            self._add_batch(lane_flip, first_batch)
        table = -(-self._table_end // size) * size  # Aligned, so that XOR moves within it.
        self._used, self._table_end = self._used + size, table + size
        self._batches[-1][kernel.END_FACTOR] += 1
        steps = [0] * MAX_ROW_BITS
        for place, mask in enumerate(basis):
            for bit in members_of(mask):
                steps[bit] |= LANES << place
        self._factors.append(
            [first_term, len(self._terms), len(basis) - 1, LANES * row_flip, table, *steps]
        )


def _factors(
    terms: list[int], row_z: list[int]
) -> Iterator[tuple[list[int], list[tuple[int, int]]]]:
    """Split terms, sorted by Z mask, into sets whose Z masks lie in a small affine space.

    Each comes as a basis of that space followed by its origin, and each term's coordinates.
    """
    alike = {mask: list(group) for mask, group in groupby(terms, row_z.__getitem__)}
    while alike:
        origin, members = next(iter(alike)), []
        basis: list[int] = []
        span = {origin: 0}
        for mask in list(alike):
            if mask not in span and len(basis) < kernel.MAX_PARITIES:
                new, place = mask ^ origin, 1 << len(basis)
                span |= {point ^ new: index | place for point, index in span.items()}
                basis.append(new)
            if mask in span:
                members += [(term, span[mask]) for term in alike.pop(mask)]
        yield [*basis, origin], members
