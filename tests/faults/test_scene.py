"""A fault lasts until it has struck, whatever else clients are told meanwhile."""

import time
from random import Random
from types import SimpleNamespace

import pytest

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


@pytest.mark.parametrize(
    ("meets_audit", "aborts", "blows"), [(True, False, 2), (True, True, 1), (False, False, 1)]
)
def test_a_fault_is_repeated_only_if_an_audit_may_have_spoilt_its_aim(
    tmp_path, monkeypatch, meets_audit, aborts, blows
):
    def inject(_):
        time.sleep(0.001)
        times.append(time.time())
        if meets_audit:
            faults.fault_point("audit.reseating")

    monkeypatch.setattr(faults, "_folder", str(tmp_path))
    times, record = [], []
    lab = SimpleNamespace(
        points=tmp_path,
        wait_until=lambda _, condition: condition(),
        await_steps=lambda: time.sleep(0.001),
        ask=lambda *_: [{"kind": "failed", "time": times[0]}] * aborts,
        recorder=SimpleNamespace(add=record.append),
    )
    Scene(lab, Random(0), lambda: Job("first"), tmp_path).strike(Fault("kill", inject))
    (fired,) = record
    assert len(times) == blows and fired.aborts == "first" and fired.began < times[-1] < fired.time
