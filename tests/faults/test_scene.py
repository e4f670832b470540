"""A fault lasts until it has struck, whatever else clients are told meanwhile."""

import errno
import os
import time
from random import Random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from faultlab.checker import _shows_failure
from faultlab.faults import processes
from faultlab.faults.scene import Fault, Scene
from faultlab.rig.jobs import Job
from qshard import faults
from qshard.progress import Progress


def trainer(run):
    return SimpleNamespace(started=SimpleNamespace(role="train", subject=run), errors=[])


def test_only_a_failed_attempt_of_the_struck_run_ends_a_cut(tmp_path, monkeypatch):
    monkeypatch.setattr(faults, "_folder", str(tmp_path))
    first, second = trainer("first"), trainer("second")
    lab = SimpleNamespace(points=tmp_path, commands=[first, second])
    scene = Scene(lab, Random(0), lambda: Job("first"), tmp_path)
    with scene.until_a_failure() as has_failed:
        first.errors += [f"{Progress('forward', share, 10.5, 186)}\n" for share in (None, 0.22)]
        second.errors.append("waiting for slots or memory, beside 1 other job(s)\n")
        assert scene.complaints() == 0
        first.errors.append("n1 cannot take ranks over: it is lost\n")
        assert not has_failed()
        faults.fault_point("recovery", retries=1)
        assert has_failed()


def test_a_disk_stays_full_until_an_attempt_of_the_run_has_failed(tmp_path, monkeypatch):
    def wait_until(_, condition):
        first.errors.append("The cluster's ledger needs attention: No space left on device.\n")
        assert not condition()
        faults.fault_point("recovery", run="", retries=1)
        assert not condition()
        faults.fault_point("recovery", run="first", retries=1)
        assert condition()
        waits.append(condition)

    def write(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(faults, "_folder", str(tmp_path))
    monkeypatch.setattr(processes, "os", SimpleNamespace(write=write))
    first, waits = trainer("first"), []
    sandbox = SimpleNamespace(inside=lambda path: path)
    lab = SimpleNamespace(points=tmp_path, commands=[first], sandbox=sandbox, wait_until=wait_until)
    processes.FULL_DISK.inject(Scene(lab, Random(0), lambda: Job("first"), tmp_path, "a cluster"))
    assert waits


def test_a_blow_spares_the_ranks_of_other_jobs(tmp_path, monkeypatch):
    monkeypatch.setattr(faults, "_folder", str(tmp_path))
    lab = SimpleNamespace(points=tmp_path, commands=[], commits=[], wait_until=lambda *_: None)
    scene = Scene(lab, Random(0), lambda: Job("first"), tmp_path, "a cluster")
    with scene.armed("remap.halfway", "damage", rank=1):
        assert not faults.fault_point("remap.halfway", run="", rank=1)
        assert not faults.fault_point("remap.halfway", run="second", rank=1)
        assert faults.fault_point("remap.halfway", run="first", rank=1)


@pytest.mark.parametrize("aborts", [True, False])
def test_a_blow_that_must_abort_a_step_comes_once_after_the_leader_keeps_its_ranks(
    tmp_path, monkeypatch, aborts
):
    def wait_until(_, condition):
        if faults.fault_point("ranks.targeted", run="first"):
            happened.append("kept")
        assert condition()

    monkeypatch.setattr(faults, "_folder", str(tmp_path))
    happened, record = [], []
    recorder = SimpleNamespace(add=record.append)
    lab = SimpleNamespace(
        points=tmp_path, commits=[], wait_until=wait_until, await_steps=list, recorder=recorder
    )
    lab.sandbox = SimpleNamespace(process=lambda _: None)
    fault = Fault("kill", lambda _: happened.append("struck"), aborts)
    Scene(lab, Random(0), lambda: Job("first"), tmp_path, "a cluster").strike(fault)
    assert happened == ["kept"] * aborts + ["struck"]
    assert [fired.aborts for fired in record] == ["first" * aborts]


def scene_of(tmp_path, monkeypatch, wait_until):
    monkeypatch.setattr(faults, "_folder", str(tmp_path))
    lab = SimpleNamespace(points=tmp_path, commits=[], wait_until=wait_until, await_steps=list)
    lab.sandbox, lab.record = SimpleNamespace(process=lambda _: None), []
    lab.recorder = SimpleNamespace(add=lab.record.append)
    return Scene(lab, Random(0), lambda: Job("first"), tmp_path)


def test_a_commit_is_failed_and_no_write_before_it_without_pausing_the_leader(
    tmp_path, monkeypatch
):
    def wait_until(_, condition):
        assert not faults.fault_point("ledger.writing", of_run=1)
        faults.fault_point("commit.before")
        for _ in range(2):
            assert not condition()
            with pytest.raises(OSError, match="No space"):
                faults.fault_point("ledger.writing", of_run=1)
        waits.append(condition())

    waits = []
    processes.FAILED_COMMITS[0].inject(scene_of(tmp_path, monkeypatch, wait_until))
    assert waits == [True]


@pytest.mark.parametrize(
    ("message", "delay_s", "is_shown"),
    [
        ("rank 1: the state is damaged", 0.05, True),
        ("rank 1: the state is damaged", -0.05, False),
        ("no rank made progress for 4 s; held up by rank 1 on n1", 0.05, False),
        ("n2: the machine is lost (silent for 4 s)", 0.05, False),
        ("the leader ended or was lost, and a new one goes on with the run", 0.05, False),
    ],
)
def test_only_its_own_failure_shows_a_direct_blow(
    tmp_path, monkeypatch, message, delay_s, is_shown
):
    def wait_until(_, condition):
        faults.fault_point("ranks.targeted")
        if faults.fault_point("memory.amplitude", rank=1):
            (mark,) = tmp_path.glob("memory.amplitude/*.fired-0")
            os.utime(mark, (struck_at, struck_at), follow_symlinks=False)
        assert condition()

    scene, struck_at = scene_of(tmp_path, monkeypatch, wait_until), time.time() + 100
    scene.strike(Fault("damage", lambda scene: scene.trip("memory.amplitude", "damage")))
    fired = replace(scene.lab.record[0], time=struck_at + 1)
    notice = {"kind": "failed", "time": struck_at + delay_s, "message": message}
    assert _shows_failure([notice], fired) == is_shown
