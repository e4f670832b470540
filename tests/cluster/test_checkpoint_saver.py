"""Whether a notice is worth a checkpoint, early in a request."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, MagicMock, Mock

import pytest

from qshard.cluster.coordinator.checkpoint_saver import CheckpointSaver
from qshard.cluster.coordinator.checkpoints import Checkpoints
from qshard.cluster.coordinator.homes import Safety
from qshard.cluster.coordinator.reservation import Reservation
from qshard.procedures.procedure import Ask
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts


@pytest.mark.parametrize(
    ("loads_vectors", "is_safe", "is_saved"),
    [
        pytest.param(True, None, True, id="after an unsaved stage"),
        pytest.param(True, False, True, id="after a stage on the leaver's disk alone"),
        pytest.param(True, True, False, id="after a stage that outlives the leaver"),
        pytest.param(False, None, False, id="after a training step"),
    ],
)
def test_earlier_work_counts_if_it_would_be_lost_too(monkeypatch, loads_vectors, is_safe, is_saved):
    """The notice of 30 s comes 10 s into a request of 600, and a save takes 20."""
    monkeypatch.setattr(clock, "now", now := Mock(return_value=0.0))
    job = Mock(checkpoint=None)
    job.entry.steps.recent, job.entry.checkpoint = (), None
    job.procedure.loads_vectors = loads_vectors
    checkpoints, group = Checkpoints(job), Mock(progress=SimpleNamespace(left_s=590))
    monkeypatch.setattr(checkpoints, "save_s", lambda _: 20)
    membership = SimpleNamespace(deadline_of=lambda _: now() + 30)
    saver = CheckpointSaver(checkpoints, group, None, membership, Timeouts(), list)
    with checkpoints.awaiting(SimpleNamespace(began_at=now()), Ask(None), {}):
        now.return_value += 600
    if is_safe is not None:
        checkpoints.note_save(is_safe)
    with checkpoints.awaiting(SimpleNamespace(began_at=now()), Ask(None), {}):
        now.return_value += 10
        assert saver._must_save_for(["leaver"]) == is_saved


def test_the_work_for_which_a_checkpoint_is_awaited_includes_earlier_stages(monkeypatch):
    """It is saved 10 s into a stage after an unsaved one of 600, and 5 s after it is loaded."""
    monkeypatch.setattr(clock, "now", now := Mock(return_value=0.0))
    monkeypatch.setattr("qshard.cluster.coordinator.checkpoints.inputs_of", Mock())
    monkeypatch.setattr("qshard.cluster.coordinator.checkpoints.without_saves", Mock())
    report = Mock(problem="", attempts=(), file=None)
    monkeypatch.setattr("qshard.cluster.coordinator.checkpoints._reports_in", lambda _: [report])
    job = Mock(checkpoint=None, speeds=None)
    group = Mock(counts={}, has_adopted_steps=False, ask_idle=AsyncMock())
    job.entry.steps.recent, job.entry.checkpoint = (), None
    group.excusing = AsyncMock(return_value=Safety(is_safe=True, is_settled=True))
    checkpoints = Checkpoints(job)

    def keep_checkpoint(saved, _):
        job.checkpoint = saved
        return asyncio.ensure_future(asyncio.sleep(0))

    async def save_after(seconds):
        round_ = Mock(began_at=now(), ticket=group.paused_work.ticket)
        with checkpoints.awaiting(round_, Ask(None), {}):
            now.return_value += seconds
            await (await checkpoints.save(group, AsyncMock()))
        return job.checkpoint.earlier_seconds, job.checkpoint.work_seconds

    job.keep_checkpoint = keep_checkpoint
    with checkpoints.awaiting(SimpleNamespace(began_at=now()), Ask(None), {}):
        now.return_value += 600
    assert asyncio.run(save_after(10)) == (600, 10)
    job.epoch = 2
    checkpoints.begin_anew()
    assert asyncio.run(checkpoints.restore(group, Ask(None), {}))
    assert asyncio.run(save_after(5)) == (600, 15)

    async def await_change(_):
        now.return_value += 1

    membership = Mock(listening_since=-1000, await_change=await_change)
    reservation = Reservation("", MagicMock(), Mock(), membership, Timeouts(), Mock())
    monkeypatch.setattr(reservation, "_wait_in_queue", AsyncMock())
    job.seating.counts, began_at = (), now()
    asyncio.run(reservation._await_ranks_of_checkpoint(job))
    assert now() - began_at == 615
