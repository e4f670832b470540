"""A ledger folder whose disk filled before it had high-water marks and tallies."""

import asyncio
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest

from qshard.cluster.coordinator.high_water_marks import CountedMarks
from qshard.cluster.coordinator.leader_runs import LeaderRuns
from qshard.cluster.coordinator.run_changes import RunChanges
from qshard.cluster.coordinator.run_job import RunContext
from qshard.cluster.protocol.calls import RunRef, Stop
from qshard.storage.directory import DirectoryLedger
from qshard.storage.ledger import NOWHERE, UnavailableError
from qshard.storage.manifest import Activity
from qshard.storage.register import Register
from qshard.storage.run import Run
from tests.compat.clusters import call_in_namespaces
from tests.support.runs import begun_run, delete_run

TERMS = 6


def small_disk(folder):
    (disk := Path(folder, "disk")).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk], check=True)
    return disk


def fill(disk):
    with suppress(OSError), (disk / "filler").open("ab", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))


def lead_in_turn(folder):
    """Leave a file for each term that begins."""

    def store_lease():
        (lease := Register(ledger.cluster_log("leader"), int)).load()
        lease.store(0)

    begun_run((ledger := DirectoryLedger(disk := small_disk(folder))).run_log("a"))
    shutil.rmtree(disk / "reached")
    for _ in range(3):
        store_lease()
    fill(disk)
    with suppress(UnavailableError):
        for term in range(TERMS):
            (marks := CountedMarks(ledger)).read()
            store_lease()
            Path(folder, f"term{term}").touch()
            ledger.raise_tallies()
            marks.read()
            marks.advance()
    (disk / "filler").write_bytes(bytes((disk / "filler").stat().st_size - (64 << 10)))
    run = Run(ledger.run_log("a"))
    with pytest.raises(UnavailableError, match="once 128 KiB are free"):
        run.begin_epoch(Activity(state="running"))
    delete_run(ledger.run_log("a"))
    assert marks.read()[1] == NOWHERE and not any(disk.glob("reached/*"))
    (disk / "filler").unlink()
    assert marks.read()[1] > NOWHERE
    begun_run(ledger.run_log("b")).begin_epoch(Activity(state="running"))


def test_a_run_that_waits_for_room_gives_up_its_copies_to_be_deleted(tmp_path):
    run = begun_run(log := DirectoryLedger(tmp_path).run_log("a"))
    run.begin_epoch(Activity(state="running"))
    changes = Mock(_runs=Mock(existing=AsyncMock(return_value=run), log_of=lambda _: log))
    changes._context.store.prune.return_value.wait = AsyncMock()
    for waiting in set(), {"a"}:
        changes._scheduler.unreadable = waiting
        asyncio.run(RunChanges._make_room_to_delete(changes, RunRef("a")))
        assert any(tmp_path.glob("runs/a/*/objects/*.copy")) != bool(waiting)


def stop_on_a_full_disk(folder, state):
    """The lease and the run have writers whose first entries, which need no room, are behind."""

    async def end(*_):
        run.acknowledge("request")
        run.begin_epoch(Activity(state="stopped"))
        job.entry = run.entry

    ledger = DirectoryLedger(disk := small_disk(folder))
    run, lease = begun_run(ledger.run_log("a")), Register(ledger.cluster_log("leader"), int)
    CountedMarks(ledger).found()
    for _ in range(3):
        run.begin_epoch(Activity(state="running"))
        lease.store(0)
    fill(disk)
    job = AsyncMock(run="a", is_ending=False) if state == "running" else None
    scheduler = AsyncMock(
        changing=lambda _: asyncio.Lock(), unreadable={state == "waiting" and "a"}, end=end
    )
    scheduler.store_queue.side_effect = lambda: lease.store(1)
    runs = LeaderRuns(ledger, scheduler, Mock(), RunContext(Mock(), 1, 30, False, Mock(), Mock()))
    runs.job_of = lambda *_: job
    copies = {*disk.glob("runs/a/*/objects/*.copy")}
    asyncio.run(RunChanges(runs).stop(Stop(run=RunRef("a"), request="request")))
    assert lease.value == (0 if job else 1)
    assert state == "waiting" or Run(ledger.run_log("a")).activity.state == "stopped"
    assert copies and all(copy.exists() for copy in copies)


@pytest.mark.parametrize("state", ["waiting", "resting", "running"])
def test_a_run_is_stopped_on_a_full_disk(tmp_path, state):
    call_in_namespaces(stop_on_a_full_disk, tmp_path, state)


def test_it_is_led_term_after_term(tmp_path):
    call_in_namespaces(lead_in_turn, tmp_path)
    assert len([*tmp_path.glob("term*")]) == TERMS
