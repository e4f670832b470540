"""Orders tasks by simulating two queues, one for the cores and one for the link.

The cores work for the exchange that they can make ready soonest. The link sends first what the
work after it needs first. All ranks must find the same order, so nothing here is measured.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from heapq import heappop, heappush
from typing import Any

from qshard.placement.schedule.cells import CORES, LINK, Cell, cells_of, piece_of
from qshard.placement.schedule.tasks import (
    A,
    ComputeSlice,
    Instruction,
    SendPiece,
    Task,
    Wait,
    WorkSchedule,
)
from qshard.state.slices import Slice


def schedule(tasks: list[Task[A]]) -> WorkSchedule[A]:
    """Schedule tasks that are listed in an order in which they could be done one by one."""
    if not any(task.is_exchange for task in tasks):
        return WorkSchedule(tasks, [[ComputeSlice(at)] for at in range(len(tasks))])
    stretches, begun = list[list[Instruction]](), set[int]()
    for instruction in _instructions(tasks, list(_Queues(tasks).simulate())):
        if not isinstance(instruction, Wait) and instruction.task not in begun:
            begun.add(instruction.task)
            stretches.append([])
        stretches[-1].append(instruction)
    return WorkSchedule(tasks, stretches)


class _Queues:
    def __init__(self, tasks: Sequence[Task[Any]]) -> None:
        self._tasks, self._cells = tasks, cells_of(tasks)
        self._ready = [defaultdict[int, list[Cell]](list) for _ in (CORES, LINK)]
        """Heaps, by the exchange that their cells are part of, or lead to."""
        self._unsent = [len(own) for own in self._cells]
        self._undone = [0.0] * len(tasks) + [math.inf]
        """By exchange, the time of the work that leads to it. What leads to none comes last."""
        for task, own in zip(tasks, self._cells, strict=True):
            self._undone[own[0].exchange] += 0 if task.is_exchange else task.nanoseconds
            for cell in (cell for cell in own if not cell.unmet):
                heappush(self._ready[task.is_exchange][cell.exchange], cell)

    def simulate(self) -> Iterator[list[Cell]]:
        """Yield the slices and the pieces, each as its cells, in the order in which they begin."""
        now, ends, counts, running = 0.0, [math.inf] * 2, [0, 0], [list[Cell]()] * 2
        while True:
            if not running[LINK] and (piece := self._next_piece()):
                time = piece_of(piece).share * (self._tasks[piece[0].task].link_nanoseconds or 0)
                running[LINK], ends[LINK] = piece, now + time
                yield piece
            if not running[CORES] and (found := self._next_slice(running[LINK], ends[LINK] - now)):
                running[CORES], ends[CORES] = found[0], now + found[1]
                yield found[0]
            if not any(running):
                return
            side = ends.index(now := min(ends))
            counts[side] += 1
            for cell in (follower for ended in running[side] for follower in ended.followers):
                cell.unmet, cell.needs[side] = cell.unmet - 1, counts[side]
                if not cell.unmet:
                    heappush(self._ready[self._tasks[cell.task].is_exchange][cell.exchange], cell)
            running[side], ends[side] = [], math.inf

    def _next_piece(self) -> list[Cell]:
        """Take cells of the earliest exchange of which enough are ready."""
        for at, ready in sorted(self._ready[LINK].items()):
            task, total, unsent = self._tasks[at], len(self._cells[at]), self._unsent[at]
            most = max(1, total >> task.depth)
            least = min(most, unsent, max(1, total // task.finest))
            if len(ready) >= least:
                count = min(len(ready), most, max(least, unsent // 2))
                self._unsent[at] -= count
                return self._take(LINK, at, count)
        return []

    def _next_slice(self, sending: list[Cell], left: float) -> tuple[list[Cell], float] | None:
        """Take a cell, with its time. Not one that would hold up the link and can as well wait."""
        if not (ready := self._ready[CORES]):
            return None
        tasks, exchange = self._tasks, min(ready, key=lambda at: (self._undone[at], at))
        at = ready[exchange][0].task
        time = tasks[at].nanoseconds / len(self._cells[at])
        if sending and not self._ready[LINK]:
            sent = sending[0].task
            later = (task.link_nanoseconds or 0 for task in tasks[sent + 1 : exchange])
            is_late = 2 * left < min(time, tasks[sent].link_nanoseconds or 0)
            if is_late and self._undone[exchange] <= math.fsum(later):
                return None
        self._undone[exchange] -= time
        return self._take(CORES, exchange, 1), time

    def _take(self, side: int, exchange: int, count: int) -> list[Cell]:
        ready = self._ready[side][exchange]
        if count == len(ready):
            del self._ready[side][exchange]
        return [heappop(ready) for _ in range(count)]


def _instructions(tasks: Sequence[Task[Any]], begun: list[list[Cell]]) -> Iterator[Instruction]:
    """Queue each piece as early and wait as late as can be, since the real speeds may differ."""
    pieces = [cells for cells in begun if tasks[cells[0].task].is_exchange]
    needs = [[max(cell.needs[side] for cell in own) for side in (CORES, LINK)] for own in pieces]
    totals = Counter(cells[0].task for cells in begun)
    left, done, sent, arrived = totals.copy(), 0, 0, 0
    for cells in begun:
        if (awaited := max(cell.needs[LINK] for cell in cells)) > arrived:
            yield Wait(arrived := awaited)
        if not tasks[at := cells[0].task].is_exchange:
            left[at], done = left[at] - 1, done + 1
            yield ComputeSlice(at, Slice(cells[0].fixed, *cells[0].values), is_last=not left[at])
        while sent < len(pieces) and needs[sent][CORES] <= done and needs[sent][LINK] <= arrived:
            at, piece, sent = pieces[sent][0].task, piece_of(pieces[sent]), sent + 1
            left[at] -= 1
            yield SendPiece(
                at, piece, sent, left[at] == (totals[at] - 1) // 2, is_last=not left[at]
            )
    if arrived < sent:
        yield Wait(sent)
