"""Whether a notice is worth a saved position, early in a request."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from qshard.cluster.coordinator.position_saver import PositionSaver
from qshard.cluster.coordinator.positions import Positions
from qshard.procedures.procedure import Ask
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts


@pytest.mark.parametrize(
    ("loads_vectors", "is_shared", "saves", "is_saved"),
    [
        pytest.param(True, True, (), True, id="after an unsaved stage"),
        pytest.param(True, False, ("psi",), True, id="after a stage on the leaver's disk"),
        pytest.param(True, True, ("psi",), False, id="after a stage in a shard folder"),
        pytest.param(False, False, (), False, id="after a training step"),
    ],
)
def test_earlier_work_counts_if_it_would_be_lost_too(
    monkeypatch, loads_vectors, is_shared, saves, is_saved
):
    """The notice of 30 s comes 10 s into a request of 600, and a save takes 20."""
    monkeypatch.setattr(clock, "now", now := Mock(return_value=0.0))
    job = Mock(saved_position=None)
    job.entry.steps.recent, job.entry.saved_position = (), None
    job.procedure.loads_vectors, job.context.store.is_shared = loads_vectors, is_shared
    positions, group = Positions(job), Mock(progress=SimpleNamespace(left_s=590))
    monkeypatch.setattr(positions, "save_s", lambda _: 20)
    membership = SimpleNamespace(deadline_of=lambda _: now() + 30)
    saver = PositionSaver(positions, group, None, membership, Timeouts(), list)
    with positions.awaiting(SimpleNamespace(began_at=now()), Ask(None, saves), {}):
        now.return_value += 600
    with positions.awaiting(SimpleNamespace(began_at=now()), Ask(None), {}):
        now.return_value += 10
        assert saver._must_save_for(["leaver"]) == is_saved


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only its own request is counted")
def test_the_work_for_which_a_position_is_awaited_includes_earlier_stages(monkeypatch):
    """It is saved 10 s into a stage that follows an unsaved one of 600."""
    monkeypatch.setattr(clock, "now", now := Mock(return_value=0.0))
    monkeypatch.setattr("qshard.cluster.coordinator.positions.inputs_of", Mock())
    report = Mock(problem="", attempts=())
    monkeypatch.setattr("qshard.cluster.coordinator.positions._reports_in", lambda _: [report])
    job, group = Mock(saved_position=None, speeds=None), Mock(counts={})
    job.entry.steps.recent, job.entry.saved_position = (), None
    positions = Positions(job)
    with positions.awaiting(SimpleNamespace(began_at=now()), Ask(None), {}):
        now.return_value += 600
    with positions.awaiting(Mock(began_at=now(), ticket=group.paused_work.ticket), Ask(None), {}):
        now.return_value += 10
        asyncio.run(positions.save(group, AsyncMock()))
    assert job.keep_position.call_args.args[0].work_seconds == 610
