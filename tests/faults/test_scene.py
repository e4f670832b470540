"""A fault lasts until it has struck, whatever else clients are told meanwhile."""

from random import Random
from types import SimpleNamespace

from faultlab.faults.scene import Scene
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
