"""What `cluster status` says of the runs that are not in the queue."""

import asyncio
import errno
import os
import shutil
import threading
from unittest.mock import MagicMock

import pytest

from qshard.cli.clusters import _show, status
from qshard.cluster.coordinator.run_list import RunList
from qshard.cluster.coordinator.survey import Surveyor
from qshard.cluster.protocol.calls import Survey
from qshard.cluster.protocol.events import Process
from qshard.cluster.protocol.status import ClusterStatus, JobStatus, LedgerStatus
from qshard.storage.directory import DirectoryLedger
from qshard.storage.ledger import UnavailableError
from qshard.units import UNLIMITED_STEPS
from tests.support.runs import begun_run, commit_step, delete_run


class WatchedLedger(DirectoryLedger):
    def __init__(self, folder):
        super().__init__(folder)
        self.opened, self.may_list, self.is_down = [], threading.Event(), False
        self.may_list.set()

    def run_log(self, name):
        self.opened.append(name)
        if self.is_down:
            raise UnavailableError("it is down")
        return super().run_log(name)

    def run_logs(self):
        assert self.may_list.wait(60)
        return super().run_logs()


async def steps_of(runs):
    return {each.run: each.step for each in await runs.current()}


def test_a_run_is_read_once_for_each_change_and_no_caller_waits_for_a_slow_listing(tmp_path):
    async def check():
        ledger, plain = WatchedLedger(tmp_path), DirectoryLedger(tmp_path)
        runs, first = RunList(ledger), begun_run(plain.run_log("a"))
        begun_run(plain.run_log("b"))
        assert await steps_of(runs) == await steps_of(runs) == {"a": 0, "b": 0}
        ledger.may_list.clear()
        commit_step(first)
        delete_run(plain.run_log("b"))
        for name in "ab":
            runs.mark_changed(name)
        assert await steps_of(runs) == {"a": 1}
        assert ledger.opened == [*"abab"]
        ledger.may_list.set()

    asyncio.run(check())


def test_a_new_leader_answers_before_it_has_read_many_runs(tmp_path):
    names = {f"run{number}" for number in range(20)}

    async def check():
        runs = RunList(ledger := WatchedLedger(tmp_path))
        assert await runs.current(every_run=False) == []
        assert (runs.left_out, ledger.opened) == (names, [])
        reading = asyncio.create_task(runs.keep_reading())
        while runs.left_out:
            listed = {job.run for job in await runs.current(every_run=False)}
            assert listed == names - runs.left_out
        reading.cancel()

    for name in names:
        begun_run(DirectoryLedger(tmp_path).run_log(name))
    asyncio.run(check())


def test_what_a_deposed_leader_created_or_deleted_is_found(tmp_path, monkeypatch):
    monkeypatch.setattr("qshard.cluster.coordinator.run_list._QUICK_LISTING_S", 60)

    async def check():
        runs = RunList(ledger := DirectoryLedger(tmp_path))
        begun_run(ledger.run_log("a"))
        assert await steps_of(runs) == {"a": 0}
        delete_run(ledger.run_log("a"))
        commit_step(begun_run(ledger.run_log("b")))
        assert await steps_of(runs) == {"b": 1}

    asyncio.run(check())


def test_an_imported_run_is_found_though_the_last_listing_was_slow(tmp_path, monkeypatch):
    monkeypatch.setattr("qshard.cluster.coordinator.run_list._QUICK_LISTING_S", 0)
    monkeypatch.setattr("qshard.cluster.coordinator.run_list._LONGEST_LISTING_S", 600)

    async def check():
        ledger, cluster = DirectoryLedger(tmp_path), MagicMock()
        surveyor = Surveyor(cluster, ledger, cluster, cluster, cluster, lambda: ({}, ""))
        assert await steps_of(surveyor.runs) == {}
        begun_run(ledger.run_log("a"))
        assert (await surveyor.survey(Survey(every_run=True))).runs == ("a",)
        assert await steps_of(surveyor.runs) == {"a": 0}

    asyncio.run(check())


def test_a_run_that_could_not_be_read_is_read_again(tmp_path):
    async def check():
        runs = RunList(ledger := WatchedLedger(tmp_path))
        run = begun_run(ledger.run_log("a"))
        assert await steps_of(runs) == {"a": 0}
        commit_step(run)
        runs.mark_changed("a")
        ledger.is_down = True
        with pytest.raises(UnavailableError):
            await runs.current()
        ledger.is_down = False
        assert await steps_of(runs) == {"a": 1}

    asyncio.run(check())


def test_a_folder_that_somebody_copied_into_the_ledger_shows_as_failed(tmp_path):
    begun_run((ledger := DirectoryLedger(tmp_path)).run_log("a"))
    shutil.copytree(tmp_path / "runs/a", tmp_path / "runs/a (copy)")
    assert asyncio.run(RunList(ledger).current())[1] == JobStatus("a (copy)", "failed")


def test_a_long_list_is_cut_short_but_names_every_job_that_has_ranks(capsys):
    queue = [JobStatus(f"q{k}", "queued") for k in range(30)]
    queue.append(JobStatus("late", "running", machines={"n0": 1}))
    jobs = (*queue, *(JobStatus(f"d{k}", "done" if k < 1500 else "failed") for k in range(1502)))
    names = tuple(each.run for each in jobs)
    cluster = ClusterStatus(
        Process("n0", 1), 1, (), names[:31], names, jobs, LedgerStatus("etcd"), ()
    )

    def listed(**options):
        _show(cluster, as_json=False, **options)
        lines = capsys.readouterr().out.splitlines()
        return [line.split()[0] for line in lines if line.split(" ")[0] in names], lines[-1]

    assert listed() == (
        [*names[:10], "late", *names[31:41]],
        "Not listed: 1,490 done, 20 queued, 2 failed. --all lists every run.",
    )
    assert listed(every_run=True)[0] == [*names]


def test_a_run_without_a_length_is_listed_without_one(capsys):
    jobs = JobStatus("search", "done", 27, UNLIMITED_STEPS), JobStatus("training", "done", 3, 9)
    _show(ClusterStatus(Process("n0", 1), 1, (), (), (), jobs, LedgerStatus("etcd"), ()), False)
    shown = capsys.readouterr().out
    assert " 27 " in shown and "27 of" not in shown and "3 of 9" in shown


@pytest.mark.parametrize("as_json", [False, True])
def test_json_waits_for_a_new_leader_to_read_every_run(mocker, as_json):
    found = ClusterStatus(Process("n0", 1), 1, (), (), (), (), LedgerStatus("etcd"), ())
    survey = mocker.patch("qshard.cluster_status", return_value=found)
    status(cluster="cluster.toml", json=as_json)
    assert survey.call_args.kwargs["every_run"] == as_json


def test_a_folder_that_cannot_be_listed_fails_only_its_own_run(tmp_path, monkeypatch):
    def failing(real):
        def call(path):
            if os.fspath(path).endswith("runs/bad/log"):
                raise OSError(errno.EIO, os.strerror(errno.EIO), path)
            return real(path)

        return call

    ledger = DirectoryLedger(tmp_path)
    for name in "bad", "good":
        commit_step(begun_run(ledger.run_log(name)))
    with monkeypatch.context() as patch:
        for name in "listdir", "scandir":
            patch.setattr(os, name, failing(getattr(os, name)))
        bad, good = asyncio.run(RunList(ledger).current())
    assert (bad.run, bad.state, good.run, good.step) == ("bad", "failed", "good", 1)
