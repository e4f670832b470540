"""What a schedule is made of: tasks, and the instructions that do their parts."""

from collections.abc import Iterator
from itertools import chain
from typing import Generic, NamedTuple, TypeAlias, TypeVar

from msgspec import Struct

from qshard.placement.schedule.memory import Footprint
from qshard.state.slices import WHOLE, Piece, Slice

A = TypeVar("A")


class Task(Struct, Generic[A], frozen=True):
    """One action for the cores or for the link, with all that decides its place in a schedule."""

    action: A
    footprint: Footprint
    nanoseconds: float = 0.0
    """Of the cores, for each double of the fullest rank's vector, as all times of a schedule."""
    link_nanoseconds: float | None = None
    """If it is an exchange, which the link takes in pieces while the cores go on."""
    free: int = 0
    """The bits that may cut it."""
    depth: int = 0
    """So many of them may cut it at once. An exchange goes in up to 2^depth pieces."""
    finest: int = 1
    """The first and last pieces of an exchange may be as small as one of so many."""

    @property
    def is_exchange(self) -> bool:
        return self.link_nanoseconds is not None


class ComputeSlice(NamedTuple):
    """Do a slice of the task with this number."""

    task: int
    part: Slice = WHOLE
    is_last: bool = True
    """Of its task's slices."""


class SendPiece(NamedTuple):
    """Queue a piece of an exchange. The link takes one after another."""

    task: int
    piece: Piece
    number: int
    """Among the schedule's sends, from 1."""
    is_middle: bool
    is_last: bool
    """Of its task's pieces."""


class Wait(NamedTuple):
    """Wait until the sends up to this number have arrived."""

    number: int


Instruction: TypeAlias = ComputeSlice | SendPiece | Wait


class WorkSchedule(Struct, Generic[A], frozen=True):
    """Has the effect of its tasks, done one after another."""

    tasks: list[Task[A]]
    stretches: list[list[Instruction]]
    """The instructions. Each task begins a stretch, and ranks can pause before any."""

    @property
    def actions(self) -> list[A]:
        return [task.action for task in self.tasks]

    @property
    def instructions(self) -> Iterator[Instruction]:
        return chain.from_iterable(self.stretches)
