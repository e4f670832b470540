"""The parts into which tasks are cut, and which of them must wait for which."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Any

from qshard.placement.schedule.cuts import Cut, cuts_of
from qshard.placement.schedule.memory import TaskMemory, overlap
from qshard.placement.schedule.tasks import Task
from qshard.state.layout import mask_of, members_of
from qshard.state.slices import Piece

CORES, LINK = 0, 1


@dataclass(order=True, slots=True)
class Cell:
    """A slice of a task. In an exchange, that and the slice that takes its place."""

    exchange: int
    """Its task, or else the first exchange that needs that."""
    turn: tuple[int, ...]
    """Among the cells of that exchange, or those that lead to it."""
    task: int
    values: tuple[int, ...]
    fixed: int
    unmet: int = 0
    """How many cells must still end before it can begin."""
    followers: list["Cell"] = field(default_factory=list)
    needs: list[int] = field(default_factory=lambda: [0, 0])
    """How many slices were computed, and how many pieces had arrived, when the last of them did."""


def cells_of(tasks: Sequence[Task[Any]]) -> list[list[Cell]]:
    """Cut the tasks, and return the cells of each."""
    cuts, earlier = [*cuts_of(tasks), Cut()], list(_dependencies(tasks))
    exchanges = [at if task.is_exchange else len(tasks) for at, task in enumerate(tasks)]
    for at in reversed(range(len(tasks))):
        for other in earlier[at]:
            exchanges[other] = min(exchanges[other], exchanges[at])
    cells = []
    for at, (task, cut, exchange) in enumerate(zip(tasks, cuts, exchanges, strict=False)):
        turns = ((_turn(value, cuts[exchange].before), value) for value in _values(cut.fixed))
        computed = (Cell(exchange, (turn,), at, (value,), cut.fixed) for turn, value in turns)
        cells.append(own := list(_sent(at, task, cut) if task.is_exchange else computed))
        for other, is_sliced in earlier[at].items():
            _link(cells[other], own, own[0].fixed & cells[other][0].fixed if is_sliced else 0)
    return cells


def piece_of(cells: list[Cell]) -> Piece:
    """Join cells with as few fixed bits as possible, so that their runs in memory are long."""
    fixed, values = cells[0].fixed, {value for cell in cells for value in cell.values}
    for bit in members_of(fixed):
        if all(value ^ (1 << bit) in values for value in values):
            fixed, values = fixed ^ (1 << bit), {value & ~(1 << bit) for value in values}
    return Piece(fixed, tuple(sorted(values)))


def _dependencies(tasks: Sequence[Task[Any]]) -> Iterator[dict[int, bool]]:
    """Yield for each task those that it follows, each with whether it may do so slice by slice."""
    every = {own for task in tasks for own in task.footprint.reads + task.footprint.writes}
    overlapping = {one: [other for other in every if overlap(one, other)] for one in every}
    writers, readers = (
        defaultdict[TaskMemory, list[int]](list),
        defaultdict[TaskMemory, list[int]](list),
    )
    for at, task in enumerate(tasks):
        reads, writes, earlier = task.footprint.reads, task.footprint.writes, dict[int, bool]()
        for own in reads + writes:
            for memory in overlapping[own]:
                for other in writers[memory] + (readers[memory] if own in writes else []):
                    earlier[other] = earlier.get(other, True) and own.is_sliced and memory.is_sliced
        for own in reads:
            readers[own].append(at)
        for own in writes:
            writers[own], readers[own] = [at], []
        yield dict(sorted(earlier.items()))


def _sent(at: int, task: Task[Any], cut: Cut) -> Iterator[Cell]:
    bits = {*cut.before, *cut.after}
    swaps = [1 << low | 1 << high for low, high in task.footprint.swaps if bits & {low, high}]
    for value in _values(fixed := mask_of(bits) | sum(swaps)):
        pair = value, value ^ sum(both for both in swaps if (value & both).bit_count() == 1)
        if pair[0] <= pair[1]:
            needed_for = min(_turn(own, cut.after) for own in pair)
            ready_after = max(_turn(own, cut.before) for own in pair)
            yield Cell(at, (needed_for, ready_after), at, tuple(dict.fromkeys(pair)), fixed)


def _values(fixed: int) -> list[int]:
    values = [0]
    for bit in members_of(fixed):
        values += [value | 1 << bit for value in values]
    return values


def _turn(value: int, bits: Sequence[int]) -> int:
    """Number the slices of these bits so that the first bit changes slowest."""
    return sum((value >> bit & 1) << place for place, bit in enumerate(reversed(bits)))


def _link(earlier: list[Cell], later: list[Cell], common: int) -> None:
    """Make each later cell follow the earlier ones that agree with it in the `common` bits."""
    by_value = defaultdict(list)
    for cell in earlier:
        for value in cell.values:
            by_value[value & common].append(cell)
    for cell in later:
        for other in (other for value in cell.values for other in by_value[value & common]):
            other.followers.append(cell)
            cell.unmet += 1
