"""A cluster of release 0.4.0 with a fork, a finished search and a checkpoint in optimised orbitals.

Its archive is evidence, so never make it again. It was written with that release's Python by:

    python -m tests.compat.forked_cluster
"""

import ctypes
import json
import os
import re
import subprocess
import tempfile
from functools import partial
from pathlib import Path

import numpy as np

from qshard import __version__, faults
from tests.cluster.test_checkpoints import ForcedSave
from tests.compat import clusters, runs
from tests.compat.store_clusters import write_archive
from tests.support.commands import QSHARD, qshard, qshard_json

FORMAT, NAME = 5, "forked"
PR_SET_CHILD_SUBREAPER = 36
RELAXING = "states-orbitals"
SEARCH = "exact eight.fcidump --states 2 --run search --ranks 2 --threads 1"
TWINS = "twin", "twin.fork1"


def start(file):
    qshard("cluster", "init", file, "--ledger", "etcd")
    text = re.sub("[0-9a-f]{64}", "0" * 64, file.read_text())
    file.write_text(re.sub("settle_s = .*", "settle_s = 1e-4", text))  # Any step is worth saving.
    qshard("cluster", "up", file, "--nodes", 2)
    return text


def train_twin(file, ansatz, steps):
    options = f"--ansatz {ansatz} --steps {steps} --no-exact --ranks 2 --min-ranks 2"
    qshard("solve", "h2o", "--run", "twin", *options.split(), "--cluster", file)
    return runs.outcome("twin", "--cluster", file)


def analyses(file):
    return [qshard_json("analyze", "search", "--state", k, "--cluster", file)[0] for k in (0, 1)]


def store(folder, scratch):
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)  # Detached nodes stay its descendants.
    os.environ[faults.FOLDER_VARIABLE] = armed = tempfile.mkdtemp(dir=scratch)
    file, other = Path(folder, "cluster.toml"), Path(scratch, "other.toml")
    cluster, inputs = ("--cluster", file), runs.inputs(FORMAT)
    start(other)
    expected = {"twin.fork1": train_twin(other, "lucj", 3)}
    qshard("cluster", "down", other)
    usual = start(file)
    expected["twin"] = train_twin(file, "uccsd", 2)
    subprocess.run(["mount", "--bind", scratch, "/mnt"], check=True)  # The fork names its source.
    qshard("cluster", "import", "/mnt/other-data/nodes/node0/etcd", *cluster)
    qshard("cluster", "up", other, "--nodes", 2)
    expected["resumed fork"] = train_twin(other, "lucj", 5)
    training = runs.TRAININGS[RELAXING]
    relax = f"{training.command} --run {RELAXING} --steps 4 --ranks 2 --min-ranks 2".split()
    qshard(*relax, "--cluster", other)
    expected[RELAXING] = runs.outcome(RELAXING, "--cluster", other)
    qshard(*SEARCH.split(), *cluster, cwd=inputs)
    expected |= {"search": qshard_json("history", "search", *cluster), "states": analyses(file)}
    file.with_name("expected.json").write_text(json.dumps(expected))

    save = ForcedSave(partial(faults.arm, Path(armed)), step=3, phase="backward")
    subprocess.Popen([*QSHARD, *relax, *cluster])
    save.make()
    file.write_text(usual)


def start_and_check(file):
    cluster = "--cluster", file
    expected = json.loads(Path(file).with_name("expected.json").read_text())
    assert [*Path(file).parent.rglob("position-*/*")]
    qshard("cluster", "up", file, "--nodes", 2)
    qshard("status", RELAXING, "--watch", *cluster)
    for name in RELAXING, *TWINS:
        assert_same_bits(runs.outcome(name, *cluster), expected[name])
    qshard("resume", "twin.fork1", "--steps", 5, *cluster)
    assert_same_bits(runs.outcome("twin.fork1", *cluster), expected["resumed fork"])
    (verdict,) = qshard_json("verify", "search", *cluster)
    assert verdict["files"] and not verdict["problems"], verdict
    for found, wanted in zip(analyses(file), expected["states"], strict=True):
        np.testing.assert_allclose(found["energy"], wanted["energy"], rtol=0, atol=1e-10)
    qshard(*SEARCH.split(), *cluster, cwd=runs.inputs(FORMAT))
    later_keys = {"rounding_bound": 0.0, "wire_bytes": None}
    wanted = [later_keys | row for row in expected["search"]]
    assert qshard_json("history", "search", *cluster) == wanted


def assert_same_bits(found, wanted):
    for key in "history", "params", "optimizer", "result":
        assert json.dumps(found[key]) == json.dumps(wanted[key]), key


if __name__ == "__main__":
    assert __version__ == "0.4.0"
    with tempfile.TemporaryDirectory() as kept, tempfile.TemporaryDirectory() as dropped:
        clusters.call_in_namespaces(store, kept, dropped)
        write_archive(kept, clusters.archive_of(FORMAT, NAME))
