"""Orders tasks by simulating two queues, one for the cores and one for the link.

The cores take the slice that the next exchange needs first, and the link the piece that the work
after it needs first. Neither idles while anything is ready. All ranks must find the same order.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from qshard.placement.schedule.cuts import Cut, cuts_of
from qshard.placement.schedule.tasks import (
    A,
    Buffer,
    Compute,
    Instruction,
    Schedule,
    Send,
    Task,
    Wait,
)
from qshard.state.layout import mask_of, members_of
from qshard.state.slices import Piece, Slice

_CORES, _LINK = 0, 1


@dataclass(order=True, slots=True)
class _Cell:
    """A slice of a task. In an exchange, that and the slice that takes its place."""

    priority: tuple[int, ...]
    task: int
    values: tuple[int, ...]
    fixed: int
    unmet: int = 0
    """How many cells must still end before it can begin."""
    followers: list["_Cell"] = field(default_factory=list)
    needs: list[int] = field(default_factory=lambda: [0, 0])
    """How many slices must have been computed before it, and how many pieces have arrived."""


def schedule(tasks: list[Task[A]]) -> Schedule[A]:
    """Schedule tasks that are listed in an order in which they could be done one by one."""
    if not any(task.is_exchange for task in tasks):
        return Schedule(tasks, [[Compute(at)] for at in range(len(tasks))])
    stretches, begun = list[list[Instruction]](), set[int]()
    for instruction in _instructions(tasks, list(_simulate(_Queues(tasks, _linked_cells(tasks))))):
        if not isinstance(instruction, Wait) and instruction.task not in begun:
            begun.add(instruction.task)
            stretches.append([])
        stretches[-1].append(instruction)
    return Schedule(tasks, stretches)


def _dependencies(tasks: Sequence[Task[Any]]) -> Iterator[dict[int, bool]]:
    """Map for each task those that it must follow to whether it may do so slice by slice."""
    writers: dict[Buffer, list[int]] = defaultdict(list)
    readers: dict[Buffer, list[int]] = defaultdict(list)
    for at, task in enumerate(tasks):
        earlier: dict[int, bool] = {}
        for buffer in task.reads + task.writes:
            for other in writers[buffer] + readers[buffer] * (buffer in task.writes):
                earlier[other] = earlier.get(other, True) and buffer.is_sliced
        for buffer in task.reads:
            readers[buffer].append(at)
        for buffer in task.writes:
            writers[buffer], readers[buffer] = [at], []
        yield earlier


def _linked_cells(tasks: Sequence[Task[Any]]) -> list[list[_Cell]]:
    """Return each task's cells, with their priorities and followers."""
    cuts, earlier = cuts_of(tasks), list(_dependencies(tasks))
    coming = [len(tasks)] * len(tasks)  # the first exchange that needs each task
    for at in reversed(range(len(tasks))):
        for other in earlier[at]:
            coming[other] = min(coming[other], at if tasks[at].is_exchange else coming[at])
    cuts.append(Cut())
    cells = [
        list(_exchanged(at, task, cuts[at]))
        if task.is_exchange
        else [
            _Cell((coming[at], _place(value, cuts[coming[at]].before)), at, (value,), cut.fixed)
            for value in _values(cut.fixed)
        ]
        for at, (task, cut) in enumerate(zip(tasks, cuts, strict=False))
    ]
    for own, others in zip(cells, earlier, strict=True):
        for other, is_sliced in others.items():
            _link(cells[other], own, own[0].fixed & cells[other][0].fixed if is_sliced else 0)
    return cells


def _exchanged(at: int, task: Task[Any], cut: Cut) -> Iterator[_Cell]:
    bits = {*cut.before, *cut.after}
    swaps = [1 << low | 1 << high for low, high in task.swaps if bits & {low, high}]
    fixed = mask_of(bits) | sum(swaps)
    for value in _values(fixed):
        pair = value, value ^ sum(both for both in swaps if (value & both).bit_count() == 1)
        if pair[0] <= pair[1]:
            needed_for = min(_place(own, cut.after) for own in pair)
            ready_after = max(_place(own, cut.before) for own in pair)
            yield _Cell((needed_for, ready_after), at, tuple(set(pair)), fixed)


def _values(fixed: int) -> list[int]:
    values = [0]
    for bit in members_of(fixed):
        values += [value | 1 << bit for value in values]
    return values


def _place(value: int, bits: Sequence[int]) -> int:
    """Number the slices of these bits so that the first bit changes slowest."""
    return sum((value >> bit & 1) << place for place, bit in enumerate(reversed(bits)))


def _link(earlier: list[_Cell], later: list[_Cell], common: int) -> None:
    """Make each later cell follow the earlier ones that agree with it in the `common` bits."""
    by_value = defaultdict(list)
    for cell in earlier:
        for value in cell.values:
            by_value[value & common].append(cell)
    for cell in later:
        for value in cell.values:
            for other in by_value[value & common]:
                other.followers.append(cell)
                cell.unmet += 1


class _Queues:
    """The cells that are ready for the cores and for the link, and the work that is left."""

    def __init__(self, tasks: Sequence[Task[Any]], cells: list[list[_Cell]]) -> None:
        self._tasks, self._counts = tasks, [len(own) for own in cells]
        self._for_cores, self._for_link = list[_Cell](), defaultdict[int, list[_Cell]](list)
        self._unsent, self._undone = self._counts.copy(), defaultdict[int, float](float)
        """By exchange: its cells, and the cores' work that it is the first to need."""
        for task, own in zip(tasks, cells, strict=True):
            if not task.is_exchange:
                self._undone[own[0].priority[0]] += task.nanoseconds
            for cell in (cell for cell in own if not cell.unmet):
                self.add(cell)

    def add(self, cell: _Cell) -> None:
        is_sent = self._tasks[cell.task].is_exchange
        heapq.heappush(self._for_link[cell.task] if is_sent else self._for_cores, cell)

    def next_piece(self) -> tuple[list[_Cell], float]:
        """Take the next cells for the link, if there are enough, and return their time too."""
        for at, ready in sorted(self._for_link.items()):
            task, total = self._tasks[at], self._counts[at]
            most = max(1, total >> task.depth)
            least = min(most, self._unsent[at], max(1, total // task.finest))
            if len(ready) >= least:
                count = min(len(ready), most, max(least, self._unsent[at] // 2))
                self._unsent[at] -= count
                if count == len(ready):
                    del self._for_link[at]
                piece = [heapq.heappop(ready) for _ in range(count)]
                share = sum(len(cell.values) for cell in piece) / (1 << piece[0].fixed.bit_count())
                return piece, share * (task.link_nanoseconds or 0)
        return [], math.inf

    def next_slice(self, sending: list[_Cell], arrives_in: float) -> tuple[list[_Cell], float]:
        """Take the next cell for the cores, unless it would hold up the link and can wait."""
        if not self._for_cores:
            return [], math.inf
        cell, tasks = self._for_cores[0], self._tasks
        coming, nanoseconds = (
            cell.priority[0],
            tasks[cell.task].nanoseconds / self._counts[cell.task],
        )
        if sending and not self._for_link:
            later = (tasks[at].link_nanoseconds or 0 for at in range(sending[0].task + 1, coming))
            is_late = 2 * arrives_in < min(
                nanoseconds, tasks[sending[0].task].link_nanoseconds or 0
            )
            if is_late and self._undone[coming] <= math.fsum(later):
                return [], math.inf
        self._undone[coming] -= nanoseconds
        return [heapq.heappop(self._for_cores)], nanoseconds


def _simulate(queues: _Queues) -> Iterator[list[_Cell]]:
    """Yield the slices and the pieces, each as its cells, in the order in which they begin."""
    now, ends, counts, running = 0.0, [math.inf] * 2, [0, 0], [list[_Cell]()] * 2
    while True:
        for side in (side for side in (_LINK, _CORES) if not running[side]):
            running[side], nanoseconds = (
                queues.next_piece()
                if side == _LINK
                else queues.next_slice(running[_LINK], ends[_LINK] - now)
            )
            ends[side] = now + nanoseconds
            yield from filter(None, [running[side]])
        if not any(running):
            return
        side = ends.index(now := min(ends))
        counts[side] += 1
        for follower in (follower for cell in running[side] for follower in cell.followers):
            follower.unmet -= 1
            follower.needs[side] = counts[side]
            if not follower.unmet:
                queues.add(follower)
        running[side] = []


def _instructions(tasks: Sequence[Task[Any]], begun: list[list[_Cell]]) -> Iterator[Instruction]:
    """Queue each piece as early and wait as late as can be, since the real speeds may differ."""
    pieces = [cells for cells in begun if tasks[cells[0].task].is_exchange]
    needs = [[max(cell.needs[side] for cell in own) for side in (_CORES, _LINK)] for own in pieces]
    totals = Counter(cells[0].task for cells in begun)
    left, computed, sent, arrived = totals.copy(), 0, 0, 0
    for cells in begun:
        if (awaited := max(cell.needs[_LINK] for cell in cells)) > arrived:
            yield Wait(arrived := awaited)
        if not tasks[at := cells[0].task].is_exchange:
            left[at], computed = left[at] - 1, computed + 1
            yield Compute(at, Slice(cells[0].fixed, *cells[0].values), is_last=not left[at])
        while (
            sent < len(pieces) and needs[sent][_CORES] <= computed and needs[sent][_LINK] <= arrived
        ):
            at, piece, sent = pieces[sent][0].task, _piece(pieces[sent]), sent + 1
            left[at] -= 1
            yield Send(at, piece, sent, left[at] == (totals[at] - 1) // 2, is_last=not left[at])
    if arrived < sent:
        yield Wait(sent)


def _piece(cells: list[_Cell]) -> Piece:
    """Join cells with as few fixed bits as possible, so that their runs in memory are long."""
    fixed, values = cells[0].fixed, {value for cell in cells for value in cell.values}
    for bit in members_of(fixed):
        if all(value ^ (1 << bit) in values for value in values):
            fixed, values = fixed ^ (1 << bit), {value & ~(1 << bit) for value in values}
    return Piece(fixed, tuple(sorted(values)))
