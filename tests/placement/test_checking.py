"""The check of finished schedules refuses each kind of mistake."""

import pytest

from qshard.placement.schedule.checking import ScheduleError, check
from qshard.placement.schedule.memory import Footprint, RoundBuffers, lam, psi, vectors
from qshard.placement.schedule.queues import schedule
from qshard.placement.schedule.tasks import ComputeSlice, SendPiece, Task, Wait, WorkSchedule
from qshard.state.slices import EVERYTHING, Piece, Slice

BEFORE, AFTER = (0, 1, 2, 3), (3, 1, 2, 0)
LOW, HIGH = Slice(2, 0), Slice(2, 2)


def gates(layout, count=1, scope="all"):
    own = vectors(count, scope)
    return Task("gates", Footprint(own, (), own, layout, layout))


def remap(count=1, scope="all"):
    own = vectors(count, scope)
    return Task("remap", Footprint(own, (), own, swaps=((0, 3),)), link_nanoseconds=1.0)


def send(number, part):
    return SendPiece(0, Piece(part.fixed, (part.value,)), number, False, False)


@pytest.mark.parametrize(
    "tasks",
    [
        [gates(BEFORE), remap(), gates(BEFORE)],
        [gates(BEFORE), gates(AFTER)],
        [gates(BEFORE, 2), remap(1), gates(AFTER, 2)],
        [gates(BEFORE), remap(scope="overflow"), gates(AFTER)],
    ],
    ids=["an extra remap", "a missing remap", "lam stays behind", "home groups stay behind"],
)
def test_tasks_must_meet_their_layouts(tasks):
    check(schedule([gates(BEFORE, 2), remap(2), gates(AFTER, 2)]))
    with pytest.raises(ScheduleError, match="in the layout"):
        check(schedule(tasks))


def test_a_slice_may_begin_once_its_own_piece_has_arrived():
    def with_first(part, other):
        sends = send(1, LOW), send(2, HIGH), Wait(1)
        instructions = [*sends, ComputeSlice(1, part), Wait(2), ComputeSlice(1, other)]
        return WorkSchedule([remap(), gates(AFTER)], [instructions])

    check(with_first(LOW, HIGH))
    with pytest.raises(ScheduleError, match="before the end of remap"):
        check(with_first(HIGH, LOW))


@pytest.mark.parametrize(
    ("instructions", "message"),
    [
        ([send(1, LOW), Wait(1)], "cannot be cut"),
        ([send(1, Slice(1, 0)), send(2, Slice(1, 1)), Wait(2)], "cannot be cut"),
        ([send(1, LOW), send(2, HIGH), Wait(1)], "nothing waits"),
    ],
    ids=["a lost piece", "a swapped bit cuts it", "a lost wait"],
)
def test_an_exchange_must_be_whole_in_the_end(instructions, message):
    with pytest.raises(ScheduleError, match=message):
        check(WorkSchedule([remap()], [instructions]))


@pytest.mark.parametrize(
    ("footprint", "may_overlap"),
    [
        (Footprint(lam()), True),
        (Footprint((RoundBuffers(0),)), True),
        (Footprint((RoundBuffers(0, displaces_psi=True),)), False),
        (Footprint((RoundBuffers(0),), psi()), False),
    ],
    ids=["lam", "buffers beside psi", "buffers in psi", "a reader of psi"],
)
def test_only_other_memory_is_used_while_psi_travels(footprint, may_overlap):
    tasks = [remap(), Task("other", footprint, 1.0)]
    early = [SendPiece(0, EVERYTHING, 1, True, True), ComputeSlice(1), Wait(1)]
    assert ([*schedule(tasks).instructions] == early) == may_overlap
    if not may_overlap:
        with pytest.raises(ScheduleError):
            check(WorkSchedule(tasks, [early]))
