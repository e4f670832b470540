"""The tables and kernel calls that measure density matrices in a sector."""

from collections.abc import Sequence
from math import comb
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from qshard.arithmetic.sector_density import SectorDensityPass
from qshard.arrays import Floats, Ints
from qshard.kernels.sector import density as kernel
from qshard.kernels.sector.outer_products import LINE_BITS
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

_TICKET_LINES = 512
"""Without excitations. With them a ticket has all lines."""
_CHUNK_DOUBLES = 1 << 12
_EXCITED_CHUNK_LINES = 512
_MOST_TICKET_CORES = 32
"""For each class."""
_FEWEST_TICKETS = 64
_PRODUCTS_A_THREAD = 1 << 19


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


class _BoundPass:
    def __init__(self, each: SectorDensityPass, binding: Binding) -> None:
        assert binding.shape.sector
        self._planes, self._order = binding.format.planes, binding.shape.sector.order
        axes, bits = self._masks(binding, each.on_rows, each.members)
        below = np.bitwise_xor.reduce(axes - 1, axis=1)
        self._members = np.stack([bits.sum(axis=1), axes.sum(axis=1), below], axis=1)
        self._wanted = np.ascontiguousarray(each.wanted, np.int64)
        axes, bits = self._masks(binding, not each.on_rows, each.excitations)
        between = np.abs(axes[:, 0] - axes[:, 1]) & ~(axes[:, 0] | axes[:, 1])
        labels = labels_of(axes[:, 0] ^ axes[:, 1], binding.format.labels)
        by_label = np.argsort(labels, kind="stable")
        self._pass = replace(each, excitations=each.excitations[by_label])
        self._excitations = np.ascontiguousarray(np.column_stack([bits, between])[by_label])
        sorted_labels = labels[by_label] if len(labels) else np.zeros(1, np.int64)
        self._first_excitations = sorted_labels.searchsorted(np.arange(self._order + 1))
        """Of each label. If there are none, the identity counts as one."""

    @staticmethod
    def _masks(binding: Binding, on_rows: bool, orbitals: Ints) -> tuple[Ints, Ints]:
        """Of their axes, and of their bits in the side's local strings."""
        axes = np.array(members_of(binding.shape.sides[on_rows].axes))[orbitals]
        bits = np.argsort(binding.layout)[axes] - on_rows * binding.format.column_bits
        return 1 << axes, 1 << bits

    def measure(
        self,
        work: Workspace,
        totals: DensityTotals,
        bra: int,
        matrices: Sequence[tuple[Matrix, tuple[SideStrings, SideStrings]]],
    ) -> None:
        """Vector number `bra` is the bra, and the other one, if any, the ket."""
        each, vectors = self._pass, len(totals.bounds)
        order = bra, vectors - 1 - bra
        values = [work.psi] if work.lam is None or vectors == 1 else [work.lam, work.psi]
        excitations, members = max(1, len(each.excitations)), len(each.members)
        found = np.zeros((work.team.size, self._planes, excitations, members, members, 2), np.int64)
        used, added = 0, np.zeros(1, np.int64)
        for matrix, sides in matrices:
            side, other = sides[each.on_rows], sides[not each.on_rows]
            if side.ones < each.members.shape[1] or (len(each.excitations) and not other.ones):
                continue
            if not len(cores := self._cores(totals, side)):
                continue
            by_class = np.argsort(other.labels.astype(np.uint8), kind="stable")
            first_lines = other.labels[by_class].searchsorted(np.arange(self._order + 1))
            sizes = self._sizes(matrix, side, first_lines, len(cores))
            entries, bounds = self._entries(other, by_class, first_lines, sizes)
            tables = kernel.DensityTables(
                sizes,
                cores,
                self._members,
                self._wanted,
                string_table((0,) * side.bits, 1),
                np.column_stack([side.occupied, side.offsets, side.other_labels]),
                np.stack([self._scales(totals, vector, side) for vector in order]),
                np.column_stack([other.occupied, other.offsets])[by_class],
                first_lines,
                self._first_excitations,
                entries,
                bounds,
            )
            stride = int(sizes[kernel.PANEL_STRIDE])
            products = len(cores) * max(len(entries), len(by_class)) * stride**2 // self._order
            threads = min(work.team.size, 1 + products // _PRODUCTS_A_THREAD)
            alike = int(np.diff(self._first_excitations).max())
            work.team.run(
                kernel.add_densities,
                work.team.scratch(kernel.lay_out_scratch(sizes, alike, vectors)),
                tuple(tables),
                *(values[vector][matrix.offset :] for vector in order),
                vectors == 2,
                totals.bounds[0],
                found,
                added,
                threads=threads,
            )
            used = max(used, threads)
        found = found[:used].sum(axis=0)
        self._add(totals, bra, found)
        check_added(added, found)

    def _cores(self, totals: DensityTotals, side: SideStrings) -> Ints:
        rank = self._pass.members.shape[1]
        cores = strings(side.bits, side.ones - rank)
        if totals.cores is None:
            return cores.copy()
        on_axes = deposit_bits(cores, side.local_axes) | side.global_ones
        return cores[np.isin(on_axes, totals.cores[self._pass.on_rows][rank - 1])]

    def _scales(self, totals: DensityTotals, vector: int, side: SideStrings) -> Floats:
        known, scales = totals.scales[vector][self._pass.on_rows]
        return scales[known.searchsorted(side.occupied)]

    def _sizes(self, matrix: Matrix, side: SideStrings, first_lines: Ints, cores: int) -> Ints:
        rank, sizes = self._pass.members.shape[1], np.zeros(kernel.PANELS + 1, np.int64)
        members = min(comb(side.bits - side.ones + rank, rank), len(self._members))
        stride, sizes[kernel.ORDER] = members + -members % LANES, self._order
        sizes[[kernel.PLANE, kernel.PLANES]] = matrix.height * matrix.width, self._planes
        longest = int(np.diff(first_lines).max())
        if len(self._excitations):
            together, lines, chunk = self._order**2, longest, _EXCITED_CHUNK_LINES
            sizes[[kernel.IS_EXCITED, kernel.PANEL_LINES]] = True, first_lines[-1]
        else:
            together, chunk = _MOST_TICKET_CORES * self._order, _CHUNK_DOUBLES // stride
            lines = sizes[kernel.PANEL_LINES] = min(longest, _TICKET_LINES)
        together = min(together, self._order + cores // _FEWEST_TICKETS, kernel.MOST_TICKET_CORES)
        ticket = together, lines, chunk
        sizes[[kernel.TICKET_CORES, kernel.TICKET_LINES, kernel.CHUNK_LINES]] = ticket
        sizes[[kernel.PANEL_STRIDE, kernel.BANDS]] = stride, -(-longest // lines)
        return sizes

    def _entries(
        self, other: SideStrings, by_class: Ints, first_lines: Ints, sizes: Ints
    ) -> tuple[Ints, Ints]:
        lines, chunk = sizes[[kernel.TICKET_LINES, kernel.CHUNK_LINES]].tolist()
        if not len(self._excitations):
            return np.arange(lines) * ((1 << LINE_BITS) + 1), np.append(
                range(0, lines, chunk), lines
            )
        each = self._pass.excitations
        moving = int(np.count_nonzero(each[:, 0] != each[:, 1]))
        count = (len(each) - moving) * comb(other.bits - 1, other.ones - 1)
        entries = np.empty(
            count + (moving and moving * comb(other.bits - 2, other.ones - 1)), np.int64
        )
        bounds = np.empty(self._order * -(-lines // chunk) * len(each) + 1, np.int64)
        listed = strings(other.bits, other.ones)[by_class], other.occupied[by_class], first_lines
        kernel.list_entries(other.table, *listed, self._excitations, chunk, entries, bounds)
        return entries, bounds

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
