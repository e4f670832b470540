"""A damaged run of a standing cluster is mended by its command, or can be deleted."""

import pytest

import qshard
from qshard.storage.directory import DirectoryLog
from qshard.storage.view import RunView
from tests.support.runs import flip_a_bit

FIELD = qshard.PauliSum.from_terms([(1.0, "Z0"), (0.5, "X0")])
TURN = qshard.formats.parse_qasm("input float t; qubit q; ry(t) q;")
COMMANDS = {
    "train": lambda **same: qshard.train(TURN, FIELD, [0.3], **same),
    "solve": lambda **same: qshard.solve("lih", exact=False, optimizer="adam", **same),
    "exact": lambda **same: qshard.exact("lih", **same),
}


@pytest.fixture
def cluster(standing):
    cluster = standing()
    cluster.start(0)
    return cluster


@pytest.mark.parametrize("command", COMMANDS)
def test_the_same_command_stores_a_damaged_problem_again(cluster, command):
    same = {"run": "a", "cluster": cluster.path}
    COMMANDS[command](steps=1, **same)
    view = RunView(DirectoryLog(cluster.folder / "ledger/runs/a"))
    flip_a_bit(view.log, view.spec.problem)
    assert cluster.client.verify("a").problems
    COMMANDS[command](steps=2, **same)
    assert not cluster.client.verify("a").problems


def test_a_run_whose_entries_are_all_damaged_can_be_deleted(cluster):
    COMMANDS["train"](run="a", steps=1, cluster=cluster.path)
    for entry in cluster.folder.glob("ledger/runs/a/run-*/log/*"):
        entry.write_bytes(b"damaged")
    qshard.delete("a", cluster=cluster.path)
    assert COMMANDS["train"](run="a", steps=2, cluster=cluster.path).step == 2
