"""A new plan takes no saved vector away before it has some of its own."""

import shutil
import subprocess
from contextlib import nullcontext, suppress
from itertools import count
from pathlib import Path

import pytest
from msgspec.structs import replace

import qshard
from faultlab.rig.live_files import found_in
from qshard.storage.directory import RunFolder
from qshard.storage.view import RunView
from tests.support.clusters import LENIENT, QUICK, said, train
from tests.support.commands import QSHARD
from tests.support.readers import ONE, STRONG, bits_of, search


@pytest.fixture
def private(arm):
    with qshard.Connection() as connection:
        yield connection


@pytest.fixture
def evolved(private, tmp_path):
    """An evolution that has the only copy of its start."""
    search(tmp_path / "ground", private)
    qshard.evolve(tmp_path / "ground", STRONG, [0.5], run=tmp_path / "run", cluster=private, **ONE)
    shutil.rmtree(tmp_path / "ground")
    return tmp_path / "run"


def entry_of(run):
    return RunView(RunFolder(Path(run))).entry


def facts(run, private):
    entry = entry_of(run)
    assert not entry.former and qshard.analyze(run=run, cluster=private).energy
    return entry.spec.plan, entry.data, entry.saved.state, bits_of(run, private)


def spoil_start(run):
    (kept,) = entry_of(run).kept
    shutil.rmtree(run / "shards" / kept.state.attempt)


def test_the_same_plan_again_keeps_the_vectors(evolved, private):
    before = facts(evolved, private)
    spoil_start(evolved)
    qshard.resume(evolved, replan=True, cluster=private)
    assert facts(evolved, private) == before


@pytest.mark.parametrize("kind", ["exact", "evolve", "spectrum"])
def test_a_plan_whose_ranks_are_refused_gives_way_to_the_old_one(kind, private, tmp_path):
    run, chain = tmp_path / "run", qshard.hubbard(8, u=4.0)
    options = {"run": run, "cluster": private, **ONE}
    circuit = qshard.build_ansatz("uccsd", chain).circuit
    state = circuit, [0.1] * len(circuit.parameters)
    if kind == "exact":
        qshard.exact(chain, steps=3, **options)
    elif kind == "evolve":
        qshard.evolve(state, chain, [0.1], **options)
    else:
        field = qshard.PauliSum.from_terms([(1.0, "Z0")])
        qshard.spectrum(state, field, hamiltonian=chain, steps=2, **options)
    before, more = entry_of(run), ("--steps", "40") * (kind != "evolve")
    resume = *QSHARD, "resume", run, "--replan", "--ranks", "32", "--min-ranks", "32", *more
    limited = ["sh", "-c", 'ulimit -n 60; "$@"', "sh", *resume]
    done = subprocess.run(limited, capture_output=True, text=True, timeout=600)
    assert done.returncode == 3, done.stderr
    after = entry_of(run)
    assert "replanned" in {each.kind for each in qshard.history(run) if hasattr(each, "kind")}
    assert before.states and (after.states, after.data) == (before.states, before.data)
    assert (after.spec.plan, after.activity.job) == (before.spec.plan, before.activity.job)
    assert not qshard.verify(run).problems


@pytest.mark.parametrize("has_its_start", [True, False])
def test_a_replan_may_be_killed_at_each_write(has_its_start, evolved, private, arm, tmp_path):
    """Without its start the new plan fails, and the only copy of the state must stay."""
    if not has_its_start:
        spoil_start(evolved)
    before, energy = facts(evolved, private), qshard.analyze(run=evolved, cluster=private).energy
    first = max(RunView(RunFolder(evolved)).log.entries()) + 1
    for number in count(first):
        run = shutil.copytree(evolved, tmp_path / f"copy-{number}")
        killed = arm("ledger.written", "kill", number=number)
        with (
            qshard.Connection() as own,
            nullcontext()
            if has_its_start
            else pytest.raises(qshard.QshardError, match="needs a state of"),
        ):
            qshard.resume(run, replan=True, storage="full", cluster=own)
        has_fired = bool(killed.firings)
        killed.disarm()
        assert (facts(run, private) == before) != has_its_start
        assert qshard.analyze(run=run, cluster=private).energy == pytest.approx(energy, abs=1e-12)
        if not has_fired:
            assert {path.name for path in run.glob("shards/*")} <= entry_of(run).attempts
            break
    assert number > first + 3


def test_a_repair_takes_fewer_ranks_and_a_refused_one_leaves_the_run_done(standing):
    cluster = standing(timeouts=replace(LENIENT, refuse_s=QUICK.refuse_s))
    cluster.start(0, slots=0)
    cluster.start(1, 2)
    client = cluster.client
    list(train(client, "a", 2, ranks=2, min_ranks=2))
    for node, is_repaired in ("n2", True), ("n1", False):
        client.drain(node)
        for path in found_in(cluster.folder, "**/shards/a/*/000000.shard"):
            path.write_bytes(b"")
        with suppress(*() if is_repaired else (qshard.RefusedError,)):
            assert client.verify("a", repair=True).repaired == is_repaired
        assert client.status("a").state == "done"
    assert "refused" in said(client.history("a"), "ended")[-1]
