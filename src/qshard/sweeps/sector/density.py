"""The tables and kernel calls that measure density matrices in a sector."""

from collections.abc import Sequence
from math import comb
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from qshard.arithmetic.sector_density import SectorDensityPass
from qshard.arrays import Floats, Ints
from qshard.kernels.sector import density_tables as at
from qshard.kernels.sector.density import add_densities
from qshard.kernels.strings.tables import Labels, string_table
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import deposit_bits
from qshard.state.layout import Layout, members_of
from qshard.state.sector_format import Matrix
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import labels_of, strings
from qshard.sweeps.binding import Binding
from qshard.sweeps.density_totals import DensityTotals, check_added
from qshard.sweeps.workspace import ALL_PASSES, Workspace

_BAND_ROWS = 1024
"""Without excitations. With them a ticket has all rows, and one core."""
_MOST_TICKET_CORES = 32
_FEWEST_TICKETS = 64
_PRODUCTS_A_THREAD = 1 << 19
_PLANE_PRODUCTS = (0, 0, 1.0), (0, 1, 1.0), (1, 0, -1.0), (1, 1, 1.0)
"""The bra's plane, the ket's, and the sign of their product. A real state has only the first."""


class SideStrings(NamedTuple):
    """One side of a matrix. The arrays have all its local strings, in ascending order."""

    bits: int
    ones: int
    table: Ints
    """The side's `string_table`."""
    labels: Ints
    occupied: Ints
    """The axes of each string, global ones included."""
    offsets: Ints
    """Of a row in its matrix, or of a column in the rows that hold it."""
    other_labels: Ints
    """The label of the other side's strings that it has amplitudes with."""
    local_axes: Layout
    global_ones: int
    """The axis at each local bit, and the global axes that all its strings have."""

    def among(self, local: Ints, on_axes: Ints) -> Ints:
        """Keep those masks of local bits that, with the global ones, are among `on_axes`."""
        return local[np.isin(deposit_bits(local, self.local_axes) | self.global_ones, on_axes)]


def sides_of(matrix: Matrix, binding: Binding) -> tuple[SideStrings, SideStrings]:
    """Its columns, and its rows."""
    each, layout = binding.format, binding.layout
    labelling = each.labelling(layout)
    prefix = sum(1 << layout[each.shard_bits + bit] for bit in members_of(matrix.prefix))

    def side(on_rows: bool, bit_labels: Labels, ones: int) -> SideStrings:
        bits, first = len(bit_labels), on_rows * each.column_bits
        local = strings(bits, ones)
        labels = labels_of(local, bit_labels)
        axes, global_ones = layout[first : first + bits], prefix & binding.shape.sides[on_rows].axes
        offsets = np.arange(len(local)) * matrix.width
        for label in range(0 if on_rows else labelling.order):
            offsets[labels == label] = np.arange(np.count_nonzero(labels == label))
        return SideStrings(
            bits,
            ones,
            string_table(bit_labels, labelling.order),
            labels,
            deposit_bits(local, axes) | global_ones,
            offsets,
            labels ^ labelling.local_label(matrix.prefix),
            axes,
            global_ones,
        )

    columns = side(False, labelling.columns, matrix.column_ones)
    return columns, side(True, labelling.rows, matrix.row_ones)


class SectorDensitySweep:
    """Consecutive density passes, bound to a layout. They add to `Workspace.densities`."""

    scratch_doubles = 0
    """It depends on the rank's matrices, and is asked for when they are measured."""

    def __init__(self, passes: Sequence[SectorDensityPass], binding: Binding) -> None:
        self.length = len(passes)
        self._passes = [_BoundPass(each, binding) for each in passes]
        self._binding = binding

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        assert part == WHOLE and work.densities
        matrices = self._binding.ownership.matrices_of(work.rank)
        sides = [(matrix, sides_of(matrix, self._binding)) for matrix in matrices]
        for each in self._passes[passes]:
            for bra in range(len(work.densities.bounds)):
                each.measure(work, work.densities, bra, sides)


class _ListedLines(NamedTuple):
    """The kernel's tables of the other side, which consecutive matrices often share."""

    lines: Ints
    first_lines: Ints
    first_rows: Ints
    entries: NDArray[np.uint32]
    bounds: Ints


def _masks(binding: Binding, on_rows: bool, orbitals: Ints) -> tuple[Ints, Ints, Ints]:
    """Return the local bits of each row of orbitals, its axes, and the axes of its sign."""
    axes = np.array(members_of(binding.shape.sides[on_rows].axes), np.int64)[orbitals]
    bits = np.argsort(binding.layout)[axes] - on_rows * binding.format.column_bits
    below = np.bitwise_xor.reduce((1 << axes) - 1, axis=1)
    return (1 << bits).sum(axis=1), (1 << axes).sum(axis=1), below


class _BoundPass:
    def __init__(self, stored: SectorDensityPass, binding: Binding) -> None:
        assert binding.shape.sector
        self._planes, self._order = binding.format.planes, binding.shape.sector.order
        self._labels, masks = binding.format.labels, _masks(binding, stored.on_rows, stored.members)
        labels = labels_of(masks[at.AXES], self._labels)
        order, self._first_members = self._sorted_by_label(labels)
        wanted, labels = stored.wanted[np.ix_(order, order)], labels[order]
        self._pass = replace(stored, members=stored.members[order], wanted=wanted)
        first_partners = (wanted & (labels[:, None] == labels)).argmax(axis=1)
        roles = first_partners, wanted.any(axis=1), wanted.any(axis=0)
        self._members = np.column_stack([*(mask[order] for mask in masks), *roles])
        orbitals, places = np.unique(-stored.excitations, return_inverse=True)
        self._excitation_numbers = np.full((max(len(orbitals), 1),) * 2, -bool(len(orbitals)))
        self._excitation_numbers[*places.reshape(-1, 2).T] = np.arange(len(stored.excitations))
        is_listed = np.pad(self._excitation_numbers >= 0, ((0, 0), (0, 1)), constant_values=True)
        bits, axes, below = _masks(binding, not stored.on_rows, -orbitals[:, None])
        partners = is_listed.argmax(axis=1)[: len(orbitals)]
        self._orbitals = np.column_stack(
            [bits, axes, below, partners, labels_of(axes, self._labels)]
        )

    def measure(
        self,
        work: Workspace,
        totals: DensityTotals,
        bra: int,
        matrices: Sequence[tuple[Matrix, tuple[SideStrings, SideStrings]]],
    ) -> None:
        """Vector number `bra` is the bra, and the other one, if any, the ket."""
        stored, vectors = self._pass, len(totals.bounds)
        order = bra, vectors - 1 - bra
        values = [work.psi] if work.lam is None or vectors == 1 else [work.lam, work.psi]
        excitations, members = max(1, len(stored.excitations)), len(stored.members)
        found = np.zeros((self._planes, work.team.size, excitations, members, members, 2), np.int64)
        used, added = 0, np.zeros(1, np.int64)
        listed: dict[tuple[int, ...], _ListedLines] = {}
        for matrix, sides in matrices:
            side, other = sides[stored.on_rows], sides[not stored.on_rows]
            if side.ones < stored.members.shape[1] or (len(stored.excitations) and not other.ones):
                continue
            if not len(cores := self._cores(totals, side)):
                continue
            scales = np.stack([self._scales(totals, vector, side) for vector in order])
            if (key := (other.ones, other.global_ones, matrix.width)) not in listed:
                listed = {key: self._list_lines(other, totals)}
            tables = self._tables(side, listed[key], cores, scales)
            products = len(cores) * int(tables.first_rows[-1] * tables.sizes[at.MOST_SLOTS] ** 2)
            threads = min(work.team.size, 1 + products // _PRODUCTS_A_THREAD)
            plane = matrix.height * matrix.width
            for bra_plane, ket_plane, sign in _PLANE_PRODUCTS[: self._planes**2]:
                differ = vectors == 2 or bra_plane != ket_plane
                work.team.run(
                    add_densities,
                    work.team.scratch(self._lay_out_scratch(tables, side, differ)),
                    tuple(tables),
                    values[order[0]][matrix.offset + bra_plane * plane :],
                    values[order[1]][matrix.offset + ket_plane * plane :],
                    sign * totals.bounds[0],
                    found[bra_plane ^ ket_plane],
                    added,
                    threads=threads,
                )
            used = max(used, threads)
        found = found[:, :used].sum(axis=1)
        self._add(totals, bra, found)
        check_added(added, found)

    def _cores(self, totals: DensityTotals, side: SideStrings) -> Ints:
        rank = self._pass.members.shape[1]
        cores = strings(side.bits, side.ones - rank)
        if totals.cores is None:
            return cores.copy()
        return side.among(cores, totals.cores[self._pass.on_rows][rank - 1])

    def _scales(self, totals: DensityTotals, vector: int, side: SideStrings) -> Floats:
        known, scales = totals.scales[vector][self._pass.on_rows]
        return scales[known.searchsorted(side.occupied)]

    def _most_members(self, side: SideStrings) -> int:
        rank = self._pass.members.shape[1]
        return min(comb(side.bits - side.ones + rank, rank), len(self._members))

    def _tables(
        self, side: SideStrings, listed: _ListedLines, cores: Ints, scales: Floats
    ) -> at.DensityTables:
        sizes, members = np.zeros(at.SIZES, np.int64), self._most_members(side)
        longest = np.diff(listed.first_rows).max()
        if len(self._orbitals):
            ticket = 1, 1, longest
            sizes[at.MOST_SLOTS] = members * np.bincount(self._orbitals[:, at.LABEL]).max()
        else:
            together = min(1 + len(cores) // _FEWEST_TICKETS, _MOST_TICKET_CORES)
            ticket = together, self._order * -(-longest // _BAND_ROWS), _BAND_ROWS
            sizes[at.MOST_SLOTS] = members
        sizes[[at.ORDER, at.TICKET_CORES, at.BANDS, at.BAND_ROWS]] = self._order, *ticket
        sizes[[at.MOST_MEMBERS, at.LINES_ADJOIN]] = members + -members % LANES, self._pass.on_rows
        labels = labels_of(deposit_bits(cores, side.local_axes), self._labels)
        return at.DensityTables(
            sizes=sizes,
            cores=np.column_stack([cores, labels ^ side.labels[0] ^ side.other_labels[0]]),
            members=self._members,
            first_members=self._first_members,
            string_table=string_table((0,) * side.bits, 1),
            strings=np.stack([side.occupied, side.offsets]),
            scales=scales,
            orbitals=self._orbitals,
            excitation_numbers=self._excitation_numbers,
            **listed._asdict(),
        )

    def _lay_out_scratch(self, tables: at.DensityTables, side: SideStrings, differ: bool) -> int:
        """The bra and the ket share their copies if they have the same values and members."""
        roles = self._members[:, [at.IN_BRA, at.IN_KET]].T
        lines = np.diff(tables.first_lines).max() if len(self._orbitals) else 0
        panels = lines * np.minimum(roles.sum(axis=1), self._most_members(side))
        is_shared = not differ and np.array_equal(*roles)
        return at.lay_out_scratch(tables.sizes, panels.tolist()[is_shared:])

    def _sorted_by_label(self, labels: Ints) -> tuple[Ints, Ints]:
        """Return the order of these strings by label, and where each label begins in it."""
        order = np.argsort(labels.astype(np.uint8), kind="stable")
        return order, labels[order].searchsorted(np.arange(self._order + 1))

    def _list_lines(self, other: SideStrings, totals: DensityTotals) -> _ListedLines:
        by_class, first_lines = self._sorted_by_label(other.labels)
        lines = np.pad([other.occupied[by_class], other.offsets[by_class]], ((0, 0), (0, LANES)))
        if not len(self._orbitals):
            every_row = np.arange(at.CHUNK_ROWS, dtype=np.uint32)
            return _ListedLines(lines, first_lines, first_lines, every_row, np.zeros(0, np.int64))
        rows = strings(other.bits, other.ones - 1)
        if totals.cores and len(totals.bounds) == 1:  # Both factors of a light row are small.
            rows = other.among(rows, totals.cores[not self._pass.on_rows][0])
        on_axes = deposit_bits(rows, other.local_axes)
        order, first_rows = self._sorted_by_label(labels_of(on_axes, self._labels))
        count = len(self._orbitals) * comb(other.bits - 1, other.ones - 1)
        entries = np.arange(at.CHUNK_ROWS + count, dtype=np.uint32)
        chunks = int((-(-np.diff(first_rows) // at.CHUNK_ROWS)).sum())
        bounds = np.empty(2 * chunks * len(self._orbitals) + 1, np.int64)
        listed = rows[order], on_axes[order] | other.global_ones, first_rows
        at.list_entries(other.table, *listed, self._orbitals, entries, bounds)
        return _ListedLines(lines, first_lines, first_rows, entries, bounds)

    def _repeats(self, x: Ints, y: Ints) -> NDArray[np.bool_]:
        """For each excitation and wanted pair, whether its adjoint counts in its place."""
        r, s = self._pass.excitations.T[..., None]
        has_adjoint = ((r == s.T) & (s == r.T)).any(axis=1, keepdims=True) & self._pass.wanted[y, x]
        return np.asarray(has_adjoint & ((r < s) | ((r == s) & (x > y))))

    def _add(self, totals: DensityTotals, bra: int, found: Ints) -> None:
        each = self._pass
        x, y = np.nonzero(each.wanted)
        created, annihilated, found = each.members[x].T, each.members[y].T, found[:, :, x, y]
        if len(each.excitations):
            found[:, self._repeats(x, y)] = 0
            pairs = [*each.excitations.T[..., None]], [*created, *annihilated]
            totals.two[bra, :, 2][:, *pairs[each.on_rows], *pairs[not each.on_rows]] += found
        elif len(created) == 1:
            totals.one[bra, :, int(each.on_rows)][:, *created, *annihilated] += found[:, 0]
        else:
            (p, r), (q, s) = created, annihilated
            totals.two[bra, :, int(each.on_rows)][:, p, q, r, s] += found[:, 0]
        totals.added[:] += found.sum()
