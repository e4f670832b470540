"""Checks a finished schedule. It shares no code with what found the order.

If the tasks' layouts fit in the order of their list, and no instruction overtakes an earlier task
that touches its doubles, then every task meets the layout that it was bound to.
"""

from collections import deque
from collections.abc import Iterable, Sequence
from functools import cache, partial
from typing import Any, TypeAlias

from qshard.placement.schedule.memory import Footprint, Shards, TaskMemory, overlap
from qshard.placement.schedule.tasks import ComputeSlice, Instruction, Task, Wait, WorkSchedule
from qshard.state.layout import Layout
from qshard.state.slices import Piece

_TaskPart: TypeAlias = tuple[int, Piece]
"""A task's number, and some of its doubles."""


class ScheduleError(AssertionError):
    """A schedule would compute wrong values. That is a bug, whatever the input."""


def check(schedule: WorkSchedule[Any]) -> None:
    """Raise `ScheduleError` unless the instructions have the effect of the tasks, one by one."""
    _check_layouts(schedule.tasks)
    _check_order(schedule.tasks, list(schedule.instructions))


def _check_layouts(tasks: Sequence[Task[Any]]) -> None:
    """Follow the layout of each vector's shards. The first task that needs one says which it is."""
    layouts: dict[TaskMemory, Layout | None] = {}
    for task in tasks:
        own = task.footprint
        for shards in own.meets if own.layout else ():
            if (found := layouts.get(shards) or own.layout) != own.layout:
                raise ScheduleError(f"{task.action} would find {shards} in the layout {found}")
            layouts[shards] = found
        for shards in (memory for memory in own.writes if isinstance(memory, Shards)):
            before = layouts.get(shards) if own.swaps else None
            layouts[shards] = _swapped(before, own.swaps) if before else own.layout_after


def _swapped(layout: Layout, swaps: Iterable[tuple[int, int]]) -> Layout:
    axes = list(layout)
    for low, high in swaps:
        axes[low], axes[high] = axes[high], axes[low]
    return tuple(axes)


def _check_order(tasks: Sequence[Task[Any]], instructions: Sequence[Instruction]) -> None:
    unfinished: dict[int, list[Piece]] = {at: [] for at in range(len(tasks))}
    for at, piece in map(_part_of, (own for own in instructions if not isinstance(own, Wait))):
        unfinished[at].append(piece)
    for task, pieces in zip(tasks, unfinished.values(), strict=True):
        if sum(piece.share for piece in pieces) != 1 or not _stay_apart(task.footprint, pieces):
            raise ScheduleError(f"{task.action} cannot be cut into {pieces}")

    def finish(at: int, piece: Piece) -> None:
        unfinished[at].remove(piece)
        if not unfinished[at]:
            del unfinished[at]

    shared, travelling = cache(partial(_shared, tasks)), deque[tuple[int, _TaskPart]]()
    for instruction in instructions:
        if isinstance(instruction, Wait):
            while travelling and travelling[0][0] <= instruction.number:
                finish(*travelling.popleft()[1])
            continue
        at, piece = _part_of(instruction)
        for earlier, pieces in unfinished.items():
            if earlier >= at:
                break
            for memory in shared(earlier, at):
                if not memory.is_sliced or any(_meet(piece, other) for other in pieces):
                    action, other = tasks[at].action, tasks[earlier].action
                    raise ScheduleError(f"{action} would use {memory} before the end of {other}")
        if isinstance(instruction, ComputeSlice):
            finish(at, piece)
        else:
            travelling.append((instruction.number, (at, piece)))
    if travelling:
        raise ScheduleError(f"nothing waits for {tasks[travelling[0][1][0]].action}")


def _part_of(instruction: Instruction) -> _TaskPart:
    assert not isinstance(instruction, Wait)
    if isinstance(instruction, ComputeSlice):
        return instruction.task, Piece(instruction.part.fixed, (instruction.part.value,))
    return instruction.task, instruction.piece


def _stay_apart(footprint: Footprint, pieces: Iterable[Piece]) -> bool:
    """Tell whether no double moves from one of these pieces to another."""
    orders = zip(footprint.layout or (), footprint.layout_after or (), strict=False)
    moved = sum(1 << bit for bit, (before, after) in enumerate(orders) if before != after)
    swaps = [1 << low | 1 << high for low, high in footprint.swaps]
    for fixed, values in pieces:
        cutting = [both for both in swaps if fixed & both]
        if fixed & moved or any(both & ~fixed for both in cutting):
            return False
        images = {own ^ sum(k for k in cutting if (own & k).bit_count() == 1) for own in values}
        if images != set(values):
            return False
    return True


def _shared(tasks: Sequence[Task[Any]], one: int, other: int) -> list[TaskMemory]:
    """Name some memory that one of two tasks changes and the other uses, unsliced if any is."""
    first, second = tasks[one].footprint, tasks[other].footprint
    found = (
        used if changed.is_sliced else changed
        for writer, user in ((first, second), (second, first))
        for changed in writer.writes
        for used in (*user.writes, *user.reads, *user.meets)
        if overlap(changed, used)
    )
    return sorted(found, key=lambda memory: memory.is_sliced)[:1]


def _meet(one: Piece, other: Piece) -> bool:
    common = one.fixed & other.fixed
    return not {own & common for own in one.values}.isdisjoint(own & common for own in other.values)
