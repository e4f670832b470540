"""Whatever happens to a state's run, its readers get their twins' bits, or the event is refused."""

import shutil
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.procedures.kinds import KINDS
from qshard.storage.advance import Advance
from qshard.storage.backends import open_any_ledger, shared_shards
from qshard.storage.directory import RunFolder
from qshard.storage.run import Run
from tests.support.clusters import StandingCluster, StoreCluster, descendant, said
from tests.support.etcd import eventually
from tests.support.minio import Minio
from tests.support.readers import (
    READ_NOTHING,
    READERS,
    STRONG,
    bits_of,
    fit,
    lose_vectors,
    search,
)


class Site:
    """A source with a reader of each kind, as folders or on a standing cluster."""

    def __init__(self, folder, cluster, stack):
        self.folder, self.cluster, self.stack = folder, cluster, stack
        self.connection = stack.enter_context(qshard.Connection(cluster and cluster.path))
        self.prefix, self.source = "" if cluster else f"{folder}/project/", "source"

    def __getitem__(self, run):
        return self.prefix + run

    def entry(self, run):
        return self.connection.client.look_up(self[run])[1]

    def begin(self, kind="exact"):
        search(self["source" if kind == "exact" else "ground"], self.connection)
        if kind != "exact":
            READERS[kind].begin(self["source"], self["ground"], self.connection)
            qshard.resume(self["source"], save_state="final", cluster=self.connection)
        for kind, reader in READERS.items():
            reader.begin(self[kind], self["source"], self.connection)

    def go_on(self, kind):
        READERS[kind].go_on(self[kind], self[self.source], self.connection)
        return bits_of(self[kind], self.connection)

    def attempts(self, run):
        if self.cluster.file.shares_shards:
            return {*shared_shards(self.cluster.file, run).names()}
        return {path.name for path in self.folder.glob(f"nodes/*/shards/{run}/*")}


def replace_state(site, **options):
    (before,) = site.entry("source").vectors.values()
    qshard.resume(site["source"], cluster=site.connection, **options)
    assert before.state.digest not in {
        x.state.digest for x in site.entry("source").vectors.values()
    }


def delete(site):
    if not site.cluster:
        shutil.rmtree(site["source"])
        return
    before = bits_of("source", site.connection)
    with pytest.raises(qshard.InputError, match=f"that {', '.join(sorted(READERS))} read"):
        qshard.delete("source", cluster=site.connection)
    assert bits_of("source", site.connection) == before
    assert not qshard.verify("source", cluster=site.connection).problems


def move(site):
    site.prefix = f"{Path(site.prefix).rename(site.folder / 'renamed')}/"
    Path(site["source"]).rename(site["moved"])
    site.source = "moved"


def recompute(site):
    """The readers lose all files, and another run has the same bits."""
    search(site["again"], site.connection)
    if site.cluster:
        qshard.delete("again", cluster=site.connection)  # Nobody has come to rely on it.
        search("again", site.connection)
        shutil.rmtree(next(site.folder.glob("*/runs/source/run-*/log")))
    else:
        lose_files(site)
        shutil.rmtree(site["source"])
    site.source = "again"


def import_(site):
    """The new cluster has another run under the source's name."""
    (folder := site.folder / "new").mkdir()
    new = site.stack.enter_context(closing(StoreCluster(folder, str(folder / "store"))))
    new.start(0)
    site.connection = site.stack.enter_context(qshard.Connection(new.path))
    search("source", site.connection, STRONG)
    assert not qshard.cluster_import(site.cluster.path, new.path).unread
    site.cluster, site.source = new, "source.fork1"
    assert not qshard.verify(site.source, cluster=site.connection).problems
    with pytest.raises(qshard.InputError, match="Delete those first"):
        qshard.delete(site.source, cluster=site.connection)
    qshard.delete("source", cluster=site.connection)


def lose_files(site):
    """A folder's readers share its files, and so their damage."""
    if site.cluster:
        lose_vectors("source", site.connection)
    for path in Path(site["source"]).glob("shards/*/*.shard") if site.prefix else ():
        path.write_bytes(b"")


def fail_audit(site):
    with ExitStack() as stack:
        ledger = site.cluster and stack.enter_context(closing(open_any_ledger(site.cluster.file)))
        run = Run(ledger.run_log("source") if ledger else RunFolder(Path(site["source"])))
        run.begin_epoch()
        run.commit(Advance(audit=replace(run.entry.audit, doubt="its steps are in doubt")))


EVENTS = {
    "extend": lambda site: replace_state(site, steps=5),
    "replan": lambda site: replace_state(site, replan=True, storage="full"),
    "delete": delete,
    "move": move,
    "recompute": recompute,
    "import": import_,
    "lose files": lose_files,
    "fail an audit": fail_audit,
}
STORAGES = "private", "folder", "nodes", "bucket"
IMPOSSIBLE = {("import", "private"), ("recompute", "bucket"), *(("move", x) for x in STORAGES[1:])}
"""Only folders are moved, and only clusters imported. `recompute` removes files of a ledger."""
ALWAYS = {("extend", "nodes"), ("replan", "bucket")}


def cases():
    for event in EVENTS:
        for storage in STORAGES:
            is_quick = storage in ("private", "folder") or (event, storage) in ALWAYS
            if (event, storage) not in IMPOSSIBLE:
                yield pytest.param(event, storage, marks=() if is_quick else pytest.mark.slow)


@pytest.fixture(scope="module")
def twins(tmp_path_factory):
    known = {}

    def bits(source):
        if source not in known:
            with ExitStack() as stack:
                (site := Site(tmp_path_factory.mktemp("twins"), None, stack)).begin(source)
                known[source] = {kind: site.go_on(kind) for kind in READERS}
        return known[source]

    return bits


@pytest.fixture
def site(storage, tmp_path, arm):
    with ExitStack() as stack:
        cluster, location = None, str(tmp_path / "store")
        if storage == "bucket":
            (tmp_path / "minio").mkdir()
            location = stack.enter_context(Minio(tmp_path / "minio")).new_url()
        if storage == "nodes":
            (cluster := stack.enter_context(closing(StandingCluster(tmp_path)))).start(0, 1)
        elif storage != "private":
            (cluster := stack.enter_context(closing(StoreCluster(tmp_path, location)))).start(0)
        yield Site(tmp_path, cluster, stack)


def test_every_kind_of_run_has_a_row():
    assert {*READERS, *READ_NOTHING} == {*KINDS}
    assert {kind for kind in KINDS if "targets_in" not in vars(KINDS[kind])} >= READ_NOTHING


@pytest.mark.parametrize(("event", "storage"), [*cases()])
def test_readers_outlast_what_happens_to_their_source(event, site, twins):
    site.begin(source := {"extend": "train", "replan": "evolve"}.get(event, "exact"))
    EVENTS[event](site)
    for kind in READERS:
        if event != "fail an audit":
            assert site.go_on(kind) == twins(source)[kind], kind
            verdict = qshard.verify(site[kind], repair=True, cluster=site.connection)
            has_damaged_links = not site.cluster and event in ("lose files", "recompute")
            assert not verdict.problems or (has_damaged_links and verdict.repaired)
            continue
        before = bits_of(site[kind], site.connection)
        with pytest.raises(qshard.QshardError, match="in doubt"):
            site.go_on(kind)
        assert bits_of(site[kind], site.connection) == before
    if site.cluster:
        for kind in READERS:
            assert site.entry(site.source).kept
            qshard.delete(kind, cluster=site.connection)
        entry = site.entry(site.source)
        assert not entry.kept
        eventually(lambda: site.attempts(site.source) == entry.attempts)
        qshard.delete(site.source, cluster=site.connection)


@pytest.mark.parametrize("storage", ["private"])
def test_a_program_keeps_its_target_before_its_first_point(site):
    search(site["source"], site.connection)
    loss, circuit = qshard.Loss(fidelities=[(1.0, site["source"])]), qshard.CircuitBuilder(8)
    circuit = circuit.x(0).x(1).x(2).x(3).rz(circuit.parameter(), 0).build()
    wanted = qshard.evaluate(circuit, loss, [0.0], cluster=site.connection).energy
    with qshard.open_run(circuit, loss, run=site["own"], cluster=site.connection) as objective:
        shutil.rmtree(site["source"])
        assert objective.value([0.0]) == pytest.approx(wanted, abs=1e-12) and wanted > 1e-4


@pytest.mark.parametrize("storage", ["nodes"])
def test_a_run_has_four_lost_targets_computed_again(site):
    names = [f"exact{number}" for number in range(4)]
    for number, name in enumerate(names):
        search(name, site.connection, qshard.hubbard(4, u=1.0 + number), tolerance=1e-2)
    circuit = qshard.build_ansatz("uccsd", STRONG).circuit
    loss = qshard.Loss(STRONG, fidelities=[(1.0, name) for name in names])
    for run, steps in ("twin", 2), ("run", 1):
        qshard.train(circuit, loss, run=run, steps=steps, ranks=1, cluster=site.connection)
    for name in names:
        lose_vectors(name, site.connection)
    qshard.resume("run", steps=2, cluster=site.connection)
    assert bits_of("run", site.connection) == bits_of("twin", site.connection)


@pytest.mark.parametrize("storage", ["folder"])
def test_a_lost_state_that_its_run_has_replaced_is_named_until_another_run_has_it(site, twins):
    site.begin("train")
    replace_state(site, steps=5)
    (kept,) = site.entry("source").kept
    (shared_shards(site.cluster.file, "source") / kept.state.attempt).remove()
    with pytest.raises(qshard.QshardError, match="cannot compute it again"):
        site.go_on("train")
    fit("again", "ground", site.connection)
    assert site.go_on("train") == twins("train")["train"]


@pytest.mark.parametrize("storage", ["private"])
def test_readers_on_private_clusters_wait_for_one_repair(site, arm):
    search(site["source"], site.connection)
    wanted = qshard.analyze(run=site["source"], cluster=site.connection).energy
    lose_vectors(site["source"], site.connection)
    held, waiting = arm("rank.request", "pause", step=2), arm("repair.waiting", "damage")

    def analyze():
        with qshard.Connection() as own:
            return qshard.analyze(run=site["source"], cluster=own).energy

    with ThreadPoolExecutor(2) as pool:
        first = pool.submit(analyze)
        eventually(lambda: held.firings)
        second = pool.submit(analyze)
        eventually(lambda: waiting.firings or second.done())
        descendant(held.firings[0].pid).resume()
        assert first.result() == second.result() == wanted
    assert len(said(site.connection.client.history(site["source"]), "repaired")) == 1


@pytest.mark.parametrize("storage", ["private", "nodes"])
def test_an_evolution_keeps_its_own_save_each_time_that_its_start_is_lost(site, arm):
    search(site["source"], site.connection)
    holds = [arm("rank.request", "pause", step=step, request="operate") for step in (102, 103)]
    times, options = np.arange(1, 105) / 100, {"cluster": site.connection, "ranks": 1}
    evolve = partial(qshard.evolve, site["source"], STRONG, times, run=site["run"], **options)
    with ThreadPoolExecutor(1) as pool:
        evolving = pool.submit(evolve, save_state=100)
        for held in holds:
            (firing,) = eventually(lambda held=held: held.firings)
            lose_files(site)
            descendant(firing.pid).kill()
        assert evolving.result().status.step == len(times)
    history = site.connection.client.history(site["run"])
    assert len([each for each in said(history, "queued") if "are lost" in each]) == 2
    assert not said(history, "damaged") and not said(history, "repaired")


@pytest.mark.parametrize("storage", ["private"])
def test_another_file_system_s_state_is_copied_except_by_a_temporary_run(site, monkeypatch):
    def count_kept(_):
        (run,) = site.folder.glob("qshard-*/run")
        counts.append(len(site.connection.client.look_up(str(run))[1].kept))

    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        assert Path(memory).stat().st_dev != site.folder.stat().st_dev
        search(source := f"{memory}/source", site.connection)
        fit(site["fit"], source, site.connection)
        monkeypatch.setattr(tempfile, "tempdir", str(site.folder))
        counts = []
        qshard.evolve(source, STRONG, [0.1], on_step=count_kept, cluster=site.connection)
    assert qshard.resume(site["fit"], steps=3, cluster=site.connection).step == 3
    assert counts == [0]
