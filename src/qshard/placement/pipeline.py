"""The order in which a rank computes slices, sends pieces of a remap, and waits for them."""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple, TypeAlias

from qshard.placement.direct_runs import Travelling
from qshard.placement.moves import Action
from qshard.state.layout import mask_of, members_of
from qshard.state.slices import Piece, Slice

_MOST_BITS = 64


class Task(NamedTuple):
    action: Action
    depth: int
    """It leaves the first so many of its side's bits alone."""
    nanoseconds: float
    """Predicted, for one double of a vector on one core, as all times here."""


class SlicedWork(NamedTuple):
    """The work before or after a remap, in order."""

    bits: tuple[int, ...]
    tasks: tuple[Task, ...]
    half: int | None = None
    """If the work *bridges* two remaps, the value of its first bit at which it runs beside this
    one: 0 after the earlier remap, and 1 before the later."""

    @property
    def slices(self) -> list[Slice]:
        """The first bit changes slowest."""
        values = [0]
        for bit in self.bits:
            values = [value | (one << bit) for value in values for one in (0, 1)]
        return [Slice(mask_of(self.bits), value) for value in values]

    def slice_of(self, value: int) -> int:
        """The number of the slice that holds an index."""
        return sum((value >> bit & 1) << place for place, bit in enumerate(self.bits[::-1]))

    @property
    def nanoseconds(self) -> float:
        return sum(task.nanoseconds for task in self.tasks) / (1 if self.half is None else 2)


class ComputeSlice(NamedTuple):
    task: Task
    part: Slice


class Wait(NamedTuple):
    pieces: int
    """Until so many have arrived."""


PipelineEvent: TypeAlias = ComputeSlice | Piece | Wait
"""A piece is queued for the wire, which takes one after another."""


class PipelinedRemap(NamedTuple):
    """Stands for the tasks `before`, the `remap`, and the tasks `after`."""

    before: SlicedWork
    remap: Travelling
    after: SlicedWork
    events: tuple[PipelineEvent, ...]

    @property
    def actions(self) -> list[Action]:
        """Those that are finished by its end, and were not before."""
        before, after = ([task.action for task in side.tasks] for side in (self.before, self.after))
        return [*before, self.remap, *(after if self.after.half is None else [])]

    @property
    def pieces(self) -> list[Piece]:
        return [event for event in self.events if isinstance(event, Piece)]

    def saved_nanoseconds(self, wire_nanoseconds: float) -> float:
        """How much sooner it ends than its parts in turn, if the remap alone takes so long."""
        now, arrivals = 0.0, [0.0]
        for event in self.events:
            match event:
                case ComputeSlice(task, part):
                    now += task.nanoseconds / (1 << part.bits)
                case Piece(fixed, values):
                    share = len(values) / (1 << fixed.bit_count())
                    arrivals.append(max(now, arrivals[-1]) + share * wire_nanoseconds)
                case Wait(pieces):
                    now = max(now, arrivals[pieces])
        return self.before.nanoseconds + wire_nanoseconds + self.after.nanoseconds - now


def pipeline(
    remap: Travelling, piece_bits: int, before: SlicedWork, after: SlicedWork, finest: int = 1
) -> PipelinedRemap:
    """The wire first follows the slices before the remap, and then leads the slices after it.

    The network's speed is not known here. The best moment to change over depends little on it.
    The first and last pieces are as small as one of `finest` pieces, if those are more than usual.
    """
    work = before.nanoseconds + after.nanoseconds
    fixed, cells = _cells(remap, before, after)
    bounds = _piece_bounds(len(cells), piece_bits, finest)

    def changing_over(early: int) -> PipelinedRemap:
        order = sorted(cells, key=lambda c: (0, c[0], c[1]) if c[0] < early else (1, c[1], c[0]))
        events = _events(before, after, fixed, order, bounds)
        return PipelinedRemap(before, remap, after, tuple(events))

    candidates = map(changing_over, range(len(before.slices) + 1))
    return max(candidates, key=lambda each: sum(each.saved_nanoseconds(n * work) for n in (1, 2)))


class _Cell(NamedTuple):
    """What a slice of one side shares with one of the other, and what takes its place."""

    ready_after: int
    """It can be sent after this slice of the work before the remap."""
    needed_for: int
    """It must have arrived before this slice of the work after the remap."""
    values: tuple[int, int]


def _cells(remap: Travelling, before: SlicedWork, after: SlicedWork) -> tuple[int, list[_Cell]]:
    """Return the bits that cells fix, and the cells. They pair up if a slice bit is swapped."""
    moved = remap.layout_after(tuple(range(_MOST_BITS)))
    bits = {*before.bits, *after.bits}
    values = SlicedWork(tuple(bits | {moved[bit] for bit in bits}), ()).slices
    pairs = ((value, mask_of(moved[bit] for bit in members_of(value))) for _, value in values)
    return values[0].fixed, [
        _Cell(max(map(before.slice_of, pair)), min(map(after.slice_of, pair)), pair)
        for pair in pairs
        if pair[0] <= pair[1]
    ]


def _piece_bounds(cells: int, piece_bits: int, finest: int) -> list[int]:
    """Return where each piece starts among the cells, and their end.

    After k slices, only k (k + 1) / 2 cells of a spin swap can go. So its pieces start small.
    """
    size = max(1, cells >> piece_bits)
    ends = [count for count in (1, 3) if cells // max(1, finest) <= count < size]
    return sorted({*range(0, cells, size), *ends, *(cells - count for count in ends), cells})


def _events(
    before: SlicedWork, after: SlicedWork, fixed: int, cells: list[_Cell], bounds: list[int]
) -> Iterator[PipelineEvent]:
    """The cells are sent in this order."""
    firsts, lasts = before.slices, after.slices
    computed = 0
    needed: dict[int, int] = {}
    for number, (start, end) in enumerate(pairwise(bounds), 1):
        members = cells[start:end]
        while computed <= max(cell.ready_after for cell in members):
            yield from _computations(before, firsts[computed], 0)
            computed += 1
        yield _piece(fixed, {value for cell in members for value in cell.values})
        needed |= {cell.needed_for: number for cell in members}
    for b, last in enumerate(lasts):
        yield Wait(needed[b])
        yield from _computations(after, last, last.fixed)


def _computations(side: SlicedWork, part: Slice, turn: int) -> Iterator[ComputeSlice]:
    """A task runs on a larger slice when the bits that it cannot use are as in `turn`."""
    if side.half is not None and part.value >> side.bits[0] & 1 != side.half:
        return
    for task in side.tasks:
        fixed = mask_of(side.bits[: task.depth])
        if not (part.value ^ turn) & ~fixed:
            yield ComputeSlice(task, Slice(fixed, part.value & fixed))


def _piece(fixed: int, values: set[int]) -> Piece:
    """With as few fixed bits as possible, so that its runs in memory are long."""
    for bit in members_of(fixed):
        if all(value ^ (1 << bit) in values for value in values):
            fixed, values = fixed ^ (1 << bit), {value & ~(1 << bit) for value in values}
    return Piece(fixed, tuple(sorted(values)))
