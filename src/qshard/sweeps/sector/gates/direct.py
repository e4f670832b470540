"""A rotation that may flip global qubits, run by a direct exchange.

It pairs the amplitudes that have one pattern in some axes with those that have the flipped one. In
one matrix, either kind is a *half*: some rows times some columns. Two paired halves have one shape,
and list their partners in the same order. Their owners pack them, swap them, and each rotates its
own. A pair of halves on one rank takes the same steps without the swap, and so gets the same bits.
With labels, each row of a half has those of its columns that the row holds.
With a grid, the packed copies are rounded to it, and the amplitudes themselves are not.
With a journal, the forward sweep keeps what becomes of the partners on other ranks, and the adjoint
sends only their low bits.
"""

from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import cache, lru_cache
from itertools import accumulate, pairwise, product
from operator import xor
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arithmetic.sector_gates import SectorDirectPass
from qshard.arrays import Floats, Ints
from qshard.faults import fault_context
from qshard.kernels.sector.direct.choosing import choose_strings
from qshard.kernels.sector.direct.halves import (
    END_COLUMN,
    FIRST_COLUMN,
    OFFSET,
    PACKED,
    SCRATCH_DOUBLES,
    TICKET_DOUBLES,
    add_atomically,
    pack_half,
    rotate_half,
)
from qshard.kernels.sector.direct.partners import turn_partners
from qshard.kernels.state.residues import INDEX, KEEP, REDUCE, RESTORE, ROW_INDEX, START
from qshard.numerics.checksums import Checksum, checked_cache
from qshard.numerics.exact import LIMBS, carry, zero_sums
from qshard.numerics.gf2 import dot
from qshard.placement.passes.row import Holdings
from qshard.placement.passes.sector_gates import direct_rounds, rounds_between_machines
from qshard.state.layout import Parities, bits_of
from qshard.state.sector_format import Labelling
from qshard.state.shard_format import Grid
from qshard.state.slices import WHOLE, Slice
from qshard.state.strings import label_of, labels_of, strings
from qshard.sweeps.binding import Binding
from qshard.sweeps.gates.factors import RotationFactors
from qshard.sweeps.kept import KeptRows, Places
from qshard.sweeps.sector.borrowing import RoundMemory, Transfer, borrow
from qshard.sweeps.workspace import ALL_PASSES, Workspace

_holdings_of = lru_cache(2)(Holdings)

_Name = tuple[int, int, int]
"""A half's prefix, plane and pattern as a physical index, and its matrix's two counts."""


class _Half(NamedTuple):
    name: _Name
    partner: _Name
    peer: int
    rows: Ints
    """The kernels' table."""
    row_signs: Floats
    columns: NDArray[np.uint32]
    column_signs: Floats
    key: tuple[int, int, int]
    """Its matrix's offset, its plane and its member of the pairs, the same for all its slices."""
    indices: tuple[Ints, Ints]
    """Of its rows and of its columns, which together are physical indices."""
    doubles: int
    first_row: int = 0
    """Where a round's rows start among those of its slice."""

    @property
    def threads(self) -> int:
        return 1 + self.doubles // TICKET_DOUBLES

    def in_rounds(self, count: int) -> Iterator[tuple[int, "_Half"]]:
        """Yield the number and the part of each round that has some of the rows."""
        bounds = [len(self.rows) * number // count for number in range(count + 1)]
        packed = np.append(self.rows[:, PACKED], self.doubles)[bounds].tolist()
        for number, (first, stop) in enumerate(pairwise(bounds)):
            if doubles := packed[number + 1] - packed[number]:
                rows, signs = self.rows[first:stop], self.row_signs[first:stop]
                indices = self.indices[0][first:stop], self.indices[1]
                yield number, _Half(*self[:3], rows, signs, *self[5:8], indices, doubles, first)


class _WholeHalf(NamedTuple):
    """Where a journal has the partners of a half that is not sliced."""

    starts: Ints
    """Of its rows in the vector, ascending."""
    columns: NDArray[np.uint32]
    places: Places

    def tables_of(self, half: _Half) -> KeptRows:
        """Build the tables for all rounds of a slice of it."""
        width, columns = len(half.columns), np.empty((INDEX + 1, len(half.columns)), np.int64)
        if width < len(self.columns):  # Only columns without labels are ever sliced.
            columns[:INDEX] = self.places.columns.take(self.columns.searchsorted(half.columns), 1)
        else:
            columns[:INDEX] = self.places.columns
        columns[INDEX] = half.indices[1]
        by_row = self.places.rows.take(self.starts.searchsorted(half.rows[:, OFFSET]), 0)
        bounds = half.rows[:, FIRST_COLUMN : END_COLUMN + 1]
        rows = np.column_stack([half.rows[:, PACKED], bounds, by_row, half.indices[0]])
        return KeptRows(rows, np.array([[0, width]]), columns, half.key, self.places.doubles)


class DirectSweep:
    length, scratch_doubles = 1, SCRATCH_DOUBLES

    def __init__(self, each: SectorDirectPass, binding: Binding) -> None:
        masks = each.rotation.x, each.rotation.z, each.fixed, each.ones
        self._x, self._z, self._fixed, self._ones = (bits_of(m, binding.layout) for m in masks)
        self._binding, self._angle = binding, each.rotation.angle
        self._factors = RotationFactors([each.rotation], binding.is_adjoint)
        self._vectors = 1 + binding.is_adjoint
        self._rounds = direct_rounds(binding.ownership, self._vectors)
        held = _holdings_of(binding.ownership)
        self._far_rounds = rounds_between_machines(each, binding.layout, held, self._vectors)
        self._places = checked_cache()(self._journal_places)

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        if (part.value ^ self._ones) & part.fixed & self._fixed:
            return
        halves, (factors,) = list(self._halves(work.rank, part)), self._factors.at(work.angles)
        of_factors = Checksum("sines and cosines", [factors])
        count = -(-(self._far_rounds if work.overlaps else self._rounds) >> part.bits)
        rounds: list[list[_Half]] = [[] for _ in range(count)]
        for number, own in (each for half in halves for each in half.in_rounds(count)):
            rounds[number].append(own)
        vectors = work.psi, work.psi if work.lam is None else work.lam
        sent, journal = vectors[: self._vectors], work.journal
        visit = self._visitor(work, halves)
        transfers = [_transfer(own, len(sent)) for own in rounds]
        checksum = work.copies if self._binding.is_adjoint else work.checksum
        steps = (
            work.steps_of(self._binding.is_adjoint) if self._binding.rounds_inside else (0.0, 0.0)
        )
        # `rotate_half` sets each copy against its source, so many times.
        times = 1 if self._binding.is_adjoint else -2
        sums = zero_sums(work.team.size, 2).reshape(-1, 2 * LIMBS)  # a cache line apart

        def packed(
            memory: RoundMemory, order: Callable[[_Half], _Name]
        ) -> Iterator[tuple[_Half, Floats]]:
            starts = {peer: own.start for peer, own in transfers[memory.number].lent.items()}
            for half in sorted(rounds[memory.number], key=order):
                start = starts[half.peer]
                starts[half.peer] += len(sent) * half.doubles
                yield half, memory.buffer[start : starts[half.peer]].reshape(len(sent), -1)

        def lend(memory: RoundMemory) -> None:
            for half, room in packed(memory, lambda half: half.name):
                for vector, target, step in zip(sent, room, steps, strict=False):
                    arguments = vector, half.rows, half.columns, target, step, times, checksum
                    work.team.run(pack_half, *arguments, threads=half.threads)
                if journal and self._binding.is_adjoint and half.peer != work.rank:
                    visit(half, room[0], REDUCE)

        def turn(half: _Half, partners: Floats, scratches: Floats) -> None:
            if journal and self._binding.is_adjoint and half.peer != work.rank:
                visit(half, partners[0], RESTORE)
            elif journal and half.peer != work.rank:
                turned = np.empty(half.doubles)
                before = work.psi, *half[3:7], factors, partners[0]
                work.team.run(turn_partners, *before, turned, threads=half.threads)
                visit(half, turned, KEEP)
            arguments = *vectors, *half[3:7], factors, partners, scratches, sums
            work.team.run(rotate_half, *arguments, checksum, threads=half.threads)

        def rotate(memory: RoundMemory) -> None:
            for half, partners in packed(memory, lambda half: half.partner):
                turn(half, partners, memory.scratches)
            carry(sums[:, :LIMBS])
            if memory.number == count - 1:
                of_factors.check()
                if self._binding.is_adjoint and self._angle >= 0:
                    add_atomically(work.angle_sums[self._angle], sums[:, :LIMBS].sum(axis=0))

        fault_context(direct=1)
        if work.defer_rounds:
            work.defer_rounds(work, transfers, SCRATCH_DOUBLES, lend, rotate)
        else:
            borrow(work, transfers, SCRATCH_DOUBLES, lend, rotate)
            fault_context(direct=0)

    def _visitor(
        self, work: Workspace, halves: list[_Half]
    ) -> Callable[[_Half, Floats, int], None]:
        """Return what reduces a round of a packed half, or keeps or restores its partners."""
        journal, tables = work.journal, dict[Hashable, KeptRows]()
        whole = self._places(work.rank, journal.reached) if journal else {}
        for half in (half for half in halves if half.key in whole):
            tables[half.key] = whole[half.key].tables_of(half)

        def visit(half: _Half, packed: Floats, mode: int) -> None:
            assert journal
            own = tables[half.key]
            rows = own.rows[half.first_row :][: len(half.rows)].copy()
            rows[:, START] -= rows[0, START]
            if mode != REDUCE:
                rows[:, ROW_INDEX] ^= self._x
            journal.values.visit(work.team, packed, own._replace(rows=rows), mode)

        return visit

    def _journal_places(self, rank: int, reached: Parities) -> dict[Hashable, _WholeHalf]:
        """Find the places of each half, by its key, if psi is zero outside `reached`."""
        layout, stored = self._binding.layout, self._binding.format
        flips = self._x & ~stored.column_mask, self._x & stored.column_mask
        found: dict[Hashable, _WholeHalf] = {}
        for half in (half for half in self._halves(rank, WHOLE) if half.peer != rank):
            rising = np.argsort(half.rows[:, OFFSET])
            rows, columns = map(xor, half.indices, flips)
            partners = Grid(half.rows[rising, OFFSET], rows[rising], columns)
            labels = labels_of(columns, stored.labelling(layout).columns)
            places = Places.in_sector(partners, layout, reached, labels)
            found[half.key] = _WholeHalf(partners.starts, half.columns, places)
        return found

    def _halves(self, rank: int, part: Slice) -> Iterator[_Half]:
        """List this rank's halves whose partners are stored."""
        ownership, stored = self._binding.ownership, self._binding.format
        shard_bits, column_bits = stored.shard_bits, stored.column_bits
        all_columns = stored.column_mask | ((1 << stored.global_column_bits) - 1) << shard_bits
        sides = ~(all_columns | stored.imaginary_mask), all_columns
        local, labelling = (
            stored.row_mask | stored.column_mask,
            stored.labelling(self._binding.layout),
        )
        rows_with, columns_with = cache(_rows_with), cache(_columns_with)
        for matrix in ownership.matrices_of(rank):
            for plane, member in product(range(stored.planes), (0, 1)):
                pattern = part.value | self._ones ^ (self._x & self._fixed) * member
                outer = matrix.prefix << shard_bits | plane * stored.imaginary_mask
                if (outer ^ pattern) & self._fixed & ~local:
                    continue
                index = outer | pattern & local
                counts, theirs = (
                    tuple(
                        ones + (each & side).bit_count() - (pattern & local & side).bit_count()
                        for ones, side in zip(matrix[2:4], sides, strict=True)
                    )
                    for each in (index, index ^ self._x)
                )
                if theirs not in stored.counts:
                    continue
                masks = self._fixed | part.fixed, pattern, self._z
                row_masks = ((each & stored.row_mask) >> column_bits for each in masks)
                rows, row_signs, labels = rows_with(labelling, matrix.row_ones, *row_masks)
                column_masks = (each & stored.column_mask for each in masks)
                columns, column_signs, ends, chosen = columns_with(
                    labelling, matrix.column_ones, *column_masks
                )
                wanted = labelling.local_label(matrix.prefix)
                wanted ^= label_of(pattern & local, labelling.columns + labelling.rows)
                firsts, stops = ends[labels ^ wanted], ends[(labels ^ wanted) + 1]
                if not len(filled := (stops > firsts).nonzero()[0]):
                    continue
                rows, row_signs, widths = rows[filled], row_signs[filled], (stops - firsts)[filled]
                table = np.empty((len(rows), PACKED + 1), np.int64)
                table[:, OFFSET] = matrix.offset + matrix.width * (plane * matrix.height + rows)
                table[:, FIRST_COLUMN], table[:, END_COLUMN] = firsts[filled], stops[filled]
                table[:, PACKED] = widths.cumsum() - widths
                shard = int(stored.shard_of_prefix[(index ^ self._x) >> shard_bits])
                yield _Half(
                    (index, counts[0], counts[1]),
                    (index ^ self._x, theirs[0], theirs[1]),
                    ownership.owner_of(shard),
                    table,
                    -row_signs if dot(self._z, outer) else row_signs,
                    columns,
                    column_signs,
                    (matrix.offset, plane, member),
                    (
                        outer | strings(stored.row_bits, matrix.row_ones)[rows] << column_bits,
                        chosen,
                    ),
                    int(widths.sum()),
                )


def _transfer(halves: Sequence[_Half], vectors: int) -> Transfer:
    doubles: Counter[int] = Counter()
    for half in halves:
        doubles[half.peer] += vectors * half.doubles
    return Transfer.of(doubles, doubles)


def _rows_with(
    labelling: Labelling, ones: int, fixed: int, pattern: int, z: int
) -> tuple[Ints, Floats, Ints]:
    """The places of the rows that have this pattern, their signs, and their other bits' labels."""
    places, chosen, signs = _chosen(strings(len(labelling.rows), ones), fixed, pattern, z)
    labels = labels_of(chosen & ~fixed, labelling.rows)
    order = labels.argsort(kind="stable")
    return places[order], signs[order], labels[order]


def _columns_with(
    labelling: Labelling, ones: int, fixed: int, pattern: int, z: int
) -> tuple[NDArray[np.uint32], Floats, Ints, Ints]:
    """Likewise for columns, with the bounds of their other bits' labels, and their strings."""
    by_label, own = labelling.column_strings(ones), label_of(pattern, labelling.columns)
    lists = (_chosen(by_label[label ^ own], fixed, pattern, z) for label in range(labelling.order))
    places, chosen, signs = zip(*lists, strict=True)
    ends = np.array([0, *accumulate(map(len, places))])
    columns = np.concatenate(places, dtype=np.uint32, casting="unsafe")
    return columns, np.concatenate(signs), ends, np.concatenate(chosen)


def _chosen(every: Ints, fixed: int, pattern: int, z: int) -> tuple[Ints, Ints, Floats]:
    (places, chosen), signs = np.empty((2, len(every)), np.int64), np.empty(len(every))
    count = choose_strings(every, fixed, pattern, z, places, chosen, signs)
    return places[:count], chosen[:count], signs[:count]
