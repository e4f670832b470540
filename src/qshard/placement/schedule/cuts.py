"""The one rule by which tasks are cut into slices.

A bit that a pass leaves alone cuts it into independent halves, so one half can travel while the
other is computed. Each side of an exchange therefore takes the bits that stay free for the most
tasks in a row, and cuts those tasks by them.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from itertools import takewhile
from typing import Any

from qshard.placement.schedule.tasks import Task
from qshard.state.layout import mask_of


@dataclass
class Cut:
    """How one task is cut."""

    fixed: int = 0
    """The bits, if the cores do it."""
    before: list[int] = field(default_factory=list)
    """If it is an exchange: those that cut the work before it, the farthest-reaching first."""
    after: list[int] = field(default_factory=list)


def cuts_of(tasks: Sequence[Task[Any]]) -> list[Cut]:
    """Cut the tasks. Each side gets a first bit, which hides most, before any gets a second."""
    cuts, sides = [Cut() for _ in tasks], []
    for at, task in enumerate(tasks):
        if task.is_exchange and task.depth:
            sides.append((task, cuts[at].before, _work_beside(tasks, at, range(at - 1, -1, -1))))
            sides.append((task, cuts[at].after, _work_beside(tasks, at, range(at + 1, len(tasks)))))
    for level in range(max((task.depth for task, _, _ in sides), default=0)):
        for exchange, bits, work in sides:
            if level >= exchange.depth:
                continue
            free, reached = exchange.free & ~mask_of(bits), []
            for at in work:
                has_room = cuts[at].fixed.bit_count() < tasks[at].depth
                if not (left := free & (tasks[at].free if has_room else cuts[at].fixed)):
                    break
                free = left
                reached.append(cuts[at])
            if reached:
                bits.append((free & reached[-1].fixed or free).bit_length() - 1)
                for cut in reached:
                    cut.fixed |= 1 << bits[-1]
    return cuts


def _work_beside(tasks: Sequence[Task[Any]], exchange: int, way: Iterable[int]) -> list[int]:
    """List the tasks that use the exchange's memory, as far as the next exchange that does."""
    memory = tasks[exchange].footprint.writes[0]
    users = (at for at in way if memory in tasks[at].footprint.writes + tasks[at].footprint.reads)
    return list(takewhile(lambda at: not tasks[at].is_exchange, users))
