"""The order of a stop's trips through a matrix.

The first trip makes bands. One trip by columns then turns the vectors to the last row basis. On the
way back each basis takes a trip by bands for the terms between the spins, and one by columns for
the rows' own terms and the turn. The last trip applies the columns' own terms, and restores rows.

A whole even tour applies the columns' own terms in the plain basis's trip instead. lam is then
complete in the last trip by columns and in the last by bands, which measure it.

With two vectors, the energy is the change of their overlap. With one, each hop gives its own.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.rotated import COLUMNS_TABLE, ROWS_TABLE, RotatedTerms
from qshard.arrays import Floats, Ints
from qshard.kernels.rotated import tables as at
from qshard.kernels.vector import LANES
from qshard.sweeps.rotated.blocks import block_steps
from qshard.sweeps.rotated.even import (
    EvenHalf,
    density_step,
    keep_steps,
    lane_masks,
    transition_step,
)
from qshard.sweeps.rotated.fetches import fetches_of
from qshard.sweeps.rotated.orders import Entries, padded, sort_for_panel
from qshard.sweeps.rotated.program import Trip
from qshard.sweeps.rotated.steps import (
    PanelStep,
    constant_steps,
    energy_steps,
    groups_of,
    hop_step,
    noting_overlap,
    overlap_step,
    turn_steps,
)
from qshard.sweeps.rotated.weights import triangles, weights_within

_NO_ROW = (1 << 62) - 1


class _RowBasis(NamedTuple):
    """A basis with its weights in the kernel's format."""

    layers: tuple[Ints, ...]
    between: Floats | None
    within: Floats | None
    first_table: int
    """Of those that it adds to, in an even tour."""


class _MatrixRows(NamedTuple):
    """A matrix's row strings: as they lie, as a panel has them, and each one's offset there."""

    placed: Ints
    panel: Ints
    entries: Entries

    def load(self, vector: int, slot: int) -> PanelStep:
        return PanelStep(at.LOAD_COLUMNS, vector, slot, table=self.entries)

    def store(self, slot: int, vector: int) -> PanelStep:
        return PanelStep(at.STORE_COLUMNS, slot, vector, table=self.entries)


def _panel_of(shards: Sequence[Ints]) -> tuple[Ints, Entries]:
    """Sort the rows of all bands. Lanes without a row get places behind the panel."""
    lanes = [np.append(rows, np.full(-len(rows) % LANES, _NO_ROW)) for rows in shards]
    panel, entries = sort_for_panel(np.concatenate(lanes))
    return panel[panel != _NO_ROW], entries


class Itinerary:
    """Lists the trips of a stop for any rows. It holds the tables that all matrices share."""

    def __init__(
        self,
        terms: RotatedTerms,
        row_orbitals: int,
        column_orbitals: int,
        column_strings: Ints,
        half: EvenHalf | None = None,
    ) -> None:
        panel, self._entries = sort_for_panel(column_strings)
        self._half, self._panel = half, panel
        self._is_whole = bool(half and terms.row_bases and terms.column_blocks)
        self._row_orbitals, self._column_orbitals = row_orbitals, column_orbitals
        self._width, self._groups = len(panel), groups_of(panel, column_orbitals)
        self._fetches = (
            fetches_of(column_orbitals, self._groups, len(panel)) if self._groups else []
        )
        self._constant = np.array([terms.constant], float)
        self._blocks = [
            list(block_steps(terms.column_blocks, panel, column_orbitals, has_lam))
            for has_lam in (False, True)
        ]
        self._bases = [
            _RowBasis(
                basis.layers,
                None if basis.between is None else triangles(basis.between, range(column_orbitals)),
                None if basis.within is None else weights_within(basis, range(row_orbitals), ()),
                half.first_table + number * row_orbitals if half else 0,
            )
            for number, basis in enumerate(terms.row_bases)
        ]

    def trips(
        self, row_strings: Ints, has_lam: bool, overwrites: bool, every_shard: Sequence[Ints] = ()
    ) -> list[Trip]:
        """Return the trips. Neighbours that have the same items are joined.

        With `every_shard`, those by columns go through the bands of all these rows in turn.
        """
        rows = _MatrixRows(padded(row_strings), *_panel_of(every_shard or [row_strings]))
        after = [at.PSI, at.LAM] if has_lam else [at.PSI]
        before = [at.PSI] if overwrites else after
        parts = [Trip(list(self._way_out(rows, before)), by_columns=True)]
        for basis in reversed(self._bases):
            parts.append(Trip(self._between(rows, basis, has_lam)))
            parts.append(Trip(list(self._way_back(rows, basis, after)), by_columns=True))
        parts.insert(len(parts) - self._is_whole, Trip(list(self._own_terms(has_lam))))
        parts.append(Trip([*self._even_steps(rows, after), *self.leave(has_lam)]))
        trips: list[Trip] = []
        for part in parts:
            if trips and trips[-1].by_columns == part.by_columns:
                trips[-1].steps.extend(part.steps)
            elif part.steps:
                trips.append(part)
        return [Trip(list(self._enter(has_lam, overwrites))), *trips]

    def _enter(self, has_lam: bool, overwrites: bool) -> Iterator[PanelStep]:
        """Make the bands. Each lies over the other vector's rows, so that only one waits in X."""
        width, load = self._width, PanelStep(at.LOAD_ROWS, at.PSI, at.X, table=self._entries)
        if not has_lam:
            yield from (load, PanelStep(at.MOVE, at.X, at.PSI, width))
        elif overwrites:
            yield from (load._replace(target=at.PSI), PanelStep(at.CLEAR, at.LAM, at.LAM, width))
        else:
            yield from (load, load._replace(source=at.LAM, target=at.LAM))
            yield overlap_step((at.LAM, at.X), width, energy=-1, lam_sum=1, then=at.PSI)

    def _own_terms(self, has_lam: bool) -> Iterator[PanelStep]:
        """Apply the constant and the terms within the columns."""
        if self._constant[0]:
            width, slots = self._width, (at.PSI, at.LAM if has_lam else at.Y)
            scaled = constant_steps(slots, np.sort(self._entries)[:width], self._constant)
            yield from scaled if has_lam else energy_steps(scaled, at.PSI, width)
        yield from self._blocks[has_lam]

    def _even_steps(self, rows: _MatrixRows, vectors: list[int]) -> Iterator[PanelStep]:
        """Measure the columns if their own terms are here, and zero the odd halves."""
        if not (half := self._half):
            return
        if at.LAM in vectors and self._blocks[True]:
            slots = at.PSI, at.LAM
            yield transition_step(slots, self._panel, self._column_orbitals, COLUMNS_TABLE)
        odd_lanes = lane_masks(half.odd_rows(rows.placed))
        yield from keep_steps(vectors, half.odd_columns(self._panel), odd_lanes)

    def _lane_hops(self, slots: tuple[int, int]) -> list[PanelStep]:
        return [
            hop_step(slots, self._column_orbitals, group, None, fetches)
            for group, fetches in zip(self._groups, self._fetches, strict=True)
        ]

    def leave(self, has_lam: bool) -> Iterator[PanelStep]:
        """Restore the rows. These are the last steps of the last trip."""
        width, store = self._width, PanelStep(at.STORE_ROWS, at.X, at.PSI, table=self._entries)
        if has_lam:
            yield overlap_step((at.LAM, at.PSI), width, energy=1, lam_sum=-1, then=at.X)
            yield store._replace(source=at.LAM, target=at.LAM)
        else:
            yield PanelStep(at.MOVE, at.PSI, at.X, width)
        yield store

    def _way_out(self, rows: _MatrixRows, vectors: list[int]) -> Iterator[PanelStep]:
        turns = [
            step
            for basis in self._bases
            for step in turn_steps(at.X, rows.panel, basis.layers, goes_back=False)
        ]
        for vector in vectors if turns else []:
            yield from (rows.load(vector, at.X), *turns, rows.store(at.X, vector))

    def _between(self, rows: _MatrixRows, basis: _RowBasis, has_lam: bool) -> list[PanelStep]:
        if basis.between is None:
            return []
        orbitals, pairs = basis.between.shape
        slots = at.PSI, at.LAM if has_lam else at.Y
        hops = self._lane_hops(slots)
        measured = hops if self._half and has_lam and not self._is_whole else []
        return [
            PanelStep(at.WEIGH_LANES, *slots, pairs, rows.placed, basis.between, orbitals),
            *(noting_overlap(hops) if has_lam else energy_steps(hops, at.PSI, self._width)),
            *(density_step(hop, orbitals, basis.first_table, rows.placed) for hop in measured),
        ]

    def _way_back(
        self, rows: _MatrixRows, basis: _RowBasis, vectors: list[int]
    ) -> Iterator[PanelStep]:
        """Apply the rows' own terms of a basis, and turn to the basis before it."""
        if basis.within is None:
            turns = turn_steps(at.X, rows.panel, basis.layers, goes_back=True)
            for vector in vectors if turns else []:
                yield from (rows.load(vector, at.X), *turns, rows.store(at.X, vector))
            return
        held = list(zip(vectors, (at.X, at.Y), strict=False))
        hops = [
            hop_step((at.X, at.Y), self._row_orbitals, group, basis.within)
            for group in groups_of(rows.panel, self._row_orbitals)
        ]
        yield from (rows.load(vector, slot) for vector, slot in held)
        if at.LAM in vectors:
            yield from noting_overlap(hops)
            if self._is_whole and basis is self._bases[0]:
                yield transition_step((at.X, at.Y), rows.panel, self._row_orbitals, ROWS_TABLE)
        else:
            yield from energy_steps(hops, at.X, len(rows.panel))
        for vector, slot in held:
            yield from turn_steps(slot, rows.panel, basis.layers, goes_back=True)
            yield rows.store(slot, vector)
