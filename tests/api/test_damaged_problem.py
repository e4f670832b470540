"""The same `solve` stores a run's problem again if no copy of it is left."""

import shutil

import pytest
from msgspec.structs import replace

import qshard
from qshard.api.notes import ChemistryNotes
from qshard.storage.ledger import DamagedError
from tests.compat import runs


def damage_problem(run, cluster):
    name = cluster.client.look_up(str(run))[1].spec.problem
    copies = [*run.rglob(f"*{name}*")]
    assert copies
    for path in copies:
        (data := bytearray(path.read_bytes()))[-9] ^= 1
        path.write_bytes(data)


@pytest.mark.parametrize("ansatz", ["uccsd", "adapt"])
@pytest.mark.parametrize("is_older", [False, True])
def test_the_same_command_mends_the_run(ansatz, is_older, cluster, tmp_path, monkeypatch):
    def solved(name, steps):
        return qshard.solve("lih", run=tmp_path / name, ansatz=ansatz, steps=steps, cluster=cluster)

    stored = ChemistryNotes.stored
    with monkeypatch.context() as earlier:
        if is_older:
            earlier.setattr(
                ChemistryNotes, "stored", lambda x: stored(replace(x, is_judged_as_asked=False))
            )
        solved("run", 2)
    damage_problem(tmp_path / "run", cluster)
    mended, whole = solved("run", 4), solved("whole", 4)
    assert mended.status.params.tobytes() == whole.status.params.tobytes()
    assert mended.error == whole.error
    assert not qshard.verify(tmp_path / "run", cluster=cluster).problems


def test_another_command_does_not(cluster, tmp_path):
    asked = {"run": tmp_path / "run", "steps": 1, "cluster": cluster}
    first = qshard.solve("lih", ansatz="givens", **asked)
    damage_problem(tmp_path / "run", cluster)
    with pytest.raises(qshard.QshardError, match="Give every option"):
        qshard.solve("lih", **asked)
    assert qshard.solve("lih", ansatz="givens", **asked).energy == first.energy


@pytest.mark.xfail(strict=True, raises=DamagedError, reason="this release makes another problem")
def test_the_same_command_mends_a_search_of_an_earlier_release(cluster, tmp_path):
    run = shutil.copytree(runs.stored_runs()["exact-known"], tmp_path / "run")
    damage_problem(run, cluster)
    assert qshard.exact("lih", run=run, states=2, cluster=cluster).converged
