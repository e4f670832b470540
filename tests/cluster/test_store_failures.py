"""Each operation on amplitudes meets each failure of a store, of each extent and length.

One that passes changes no file, retry count or machine's standing. One that lasts ends in a repair,
in doing without a machine or a save, or in a wait that is named.
"""

import itertools
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

import qshard
from faultlab.rig.s3 import Proxy
from qshard.storage.backends import shared_shards
from qshard.storage.store.bucket import TRIES
from tests.cluster.test_checkpoints import ForcedSave, went_on
from tests.cluster.test_exact_runs import LATTICE, PATIENT, bits_of
from tests.support.clusters import (
    ENDLESS,
    StoreCluster,
    assert_matches_reference_run,
    descendant,
    logged,
    said,
    steps_in,
    train,
)
from tests.support.etcd import eventually
from tests.support.minio import Minio, pointed_at

NODES = LEADER, STRUCK, SOUND = 0, 1, 2
FIRST_FILE = "000000.shard"
WAITS = "waits for the store"
TIMEOUTS = {"passing": PATIENT, "lasting": replace(PATIENT, silence_s=6)}
"""A failure counts as lasting after `silence_s`."""


class FailingFolder:
    """Each node reaches the store through a link of its own, as it would through a mount."""

    location = "/proc/self/cwd/store"

    def __init__(self, tmp_path, arm, monkeypatch):
        self._home, self._arm, self._chdir, self._faults = tmp_path, arm, monkeypatch.chdir, []
        for name in "store", "empty":
            (tmp_path / name).mkdir()
        monkeypatch.chdir(tmp_path)

    def launch(self, cluster, node):
        (self._home / f"machine{node}").mkdir()
        self._mount(node, "../store")
        self._chdir(self._home / f"machine{node}")
        cluster.launch(node, slots=int(node != LEADER))
        self._chdir(self._home)

    def fail_files(self, **where):
        for point in "shard.reading", "shard.writing":
            self._faults.append(self._arm(point, "io_error", times=1000, **where))

    def fail_nodes(self, nodes, error):
        for node in nodes:
            self._mount(node, "../empty" if error == "silent" else "store")

    @property
    def has_struck(self):
        return any(fault.firings for fault in self._faults) or logged("reports a failure")

    def mend(self):
        for fault in self._faults:
            fault.disarm()
        for node in reversed(NODES):
            self._mount(node, "../store")
        assert not [*(self._home / "empty").iterdir()]

    def _mount(self, node, target):
        (link := self._home / f"machine{node}/next").symlink_to(target)
        link.rename(link.with_name("store"))


class FailingBucket:
    """Each node reaches a real server through a proxy of its own."""

    def __init__(self, minio, proxies):
        self.location, self._minio, self._proxies = minio.new_url(), minio, proxies
        self._is_struck, self._reply, self._refused = lambda *_: False, None, []

    def launch(self, cluster, node):
        proxy = self._proxies.enter_context(Proxy(self._minio.port, partial(self._meddle, node)))
        with pointed_at(proxy.port):
            cluster.launch(node, slots=int(node != LEADER))

    def fail_files(self, shard=None, attempt=""):
        name = f"{attempt}/{'' if shard is None else FIRST_FILE}"
        self._reply = 503, {}, b""
        self._is_struck = lambda _, path: "/shards/" in path and name in path

    def refuse_removals(self):
        self._reply = 403, {}, b""
        self._is_struck = lambda _, path: path.endswith("?delete") or ".shard/" in path

    def fail_nodes(self, nodes, error):
        self._reply = None if error == "silent" else (503, {}, b"")
        self._is_struck = lambda node, _: node in nodes

    @property
    def has_struck(self):
        """Whether more requests have failed than a caller without patience makes."""
        of_files = [path for path in self._refused if "shards" in path or path.endswith("/store")]
        return any(of_files.count(path) > TRIES for path in of_files) or logged("reports a fail")

    def mend(self):
        self._is_struck = lambda *_: False

    def _meddle(self, node, request, forward):
        if not self._is_struck(node, request.path):
            return forward()
        self._refused.append(request.path)
        return self._reply


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture
def store(medium, request, tmp_path, arm, monkeypatch):
    if medium == "folder":
        yield FailingFolder(tmp_path, arm, monkeypatch)
    else:
        with ExitStack() as proxies:
            yield FailingBucket(request.getfixturevalue("minio"), proxies)


@pytest.fixture
def cluster(store, length, tmp_path, arm):
    arm("stragglers.ignored", "damage", times=ENDLESS)
    with closing(StoreCluster(tmp_path, store.location, TIMEOUTS[length])) as made:
        made.followers = STRUCK, SOUND
        for node in NODES:
            store.launch(made, node)
        made.start()
        yield made


def search(cluster, run, steps):
    """It has a rank on each worker, and can do with one."""
    choices = {"tolerance": 1e-12, "ranks": 2, "min_ranks": 1, "threads": 1}
    return qshard.exact(LATTICE, run=run, steps=steps, cluster=cluster.path, **choices)


def operation_on(cluster, name):
    """Prepare an operation on the run `a`. Return it, and a check of its result."""
    if name == "save":
        check = partial(assert_matches_reference_run, cluster.client, "a", planned_ranks=2)
        return lambda: list(train(cluster.client, "a", 1, ranks=2, min_ranks=1)), check
    search(cluster, "a", 1000 if name == "read" else 3)
    if name == "verify":
        return lambda: qshard.verify("a", cluster=cluster.path).problems, lambda _: None
    if name == "read":
        read = partial(qshard.analyze, run="a", ranks=2, threads=1, cluster=cluster.path)
        expected = read().energy

        def check_energy(found):
            assert found.energy == expected

        return read, check_energy

    def check_bits(_):
        search(cluster, "twin", 5)
        assert bits_of(cluster, "a") == bits_of(cluster, "twin")

    return partial(search, cluster, "a", 5), check_bits


def attempts_in(cluster):
    return set(shared_shards(cluster.file, "a").names())


def cases():
    """CI takes each operation with each extent and length once, and the rest in turn."""
    table = itertools.product(
        ["resume", "read", "verify", "save"], ["file", "machine", "all"], ["passing", "lasting"]
    )
    for number, (operation, extent, length) in enumerate(table):
        errors = ["loud"] if extent == "file" else ["loud", "silent"]
        ways = [*itertools.product(["folder", "bucket"], errors)]
        for way in ways:
            is_usual = way == ways[(number + number // 6) % len(ways)]
            marks = () if is_usual else pytest.mark.slow
            yield pytest.param(*way, operation, extent, length, marks=marks)


@pytest.mark.parametrize(("medium", "error", "operation", "extent", "length"), list(cases()))
def test_a_failure_costs_no_more_than_it_must(
    cluster, store, arm, error, operation, extent, length
):
    """A loud error is an error number or a status. A silent one is an empty folder or a hang-up.

    Neither a check nor a read needs a machine that finds no files, since others read them for it.
    """
    act, check = operation_on(cluster, operation)
    before = attempts_in(cluster)
    point = "shard.checking" if operation == "verify" else "rank.request"
    holds = [arm(point, "pause", node=f"n{node}") for node in (STRUCK, SOUND)]
    with ThreadPoolExecutor(1) as pool:
        acting = pool.submit(act)
        held = [descendant(eventually(lambda hold=hold: hold.firings)[0].pid) for hold in holds]
        if extent == "file":
            store.fail_files(shard=0, **({"attempt": min(before)} if before else {}))
        else:
            store.fail_nodes(NODES if extent == "all" else [STRUCK], error)
        for process in held:
            process.resume()
        try:
            if length == "passing":
                eventually(lambda: store.has_struck or acting.done())
            elif extent == "all":
                eventually(lambda: logged(WAITS) or acting.done())
            else:
                acting.exception()
        finally:
            store.mend()
    if operation == "verify" and extent == "all" and acting.exception():
        assert "store" in str(acting.exception()) or "cannot read" in str(acting.exception())
        acting = None
    check(result := acting.result() if acting else ())

    history, status = cluster.client.history("a"), cluster.client.cluster_status()
    has_lost_file, has_lost_machine = (
        length == "lasting" and extent == each for each in ("file", "machine")
    )
    set_aside = [node.name for node in status.nodes if node.set_aside]
    is_spared = operation == "verify" or (operation == "read" and not store.has_struck)
    assert set_aside == [f"n{STRUCK}"] * (has_lost_machine and not is_spared)
    is_unsaved = has_lost_file and operation == "save"
    assert any(step.retries for step in steps_in(history)) == is_unsaved
    assert any("without amplitudes" in each for each in said(history, "failed")) == is_unsaved
    assert bool(said(history, "damaged")) == (has_lost_file and operation in ("resume", "read"))
    if operation == "verify":
        assert [FIRST_FILE in problem for problem in result] == [True] * has_lost_file
    if operation in ("read", "verify"):
        assert (before <= attempts_in(cluster)) != (has_lost_file and operation == "read")
    assert bool(cluster.client.look_up("a")[1].vectors) != is_unsaved
    assert not cluster.client.verify("a").problems


@pytest.mark.parametrize("length", ["lasting"])
@pytest.mark.parametrize("medium", ["folder", pytest.param("bucket", marks=pytest.mark.slow)])
def test_a_search_waits_for_a_save_of_which_no_file_can_be_read(cluster, store):
    resume, check = operation_on(cluster, "resume")
    for attempt in attempts_in(cluster):
        store.fail_files(attempt=attempt)
    with ThreadPoolExecutor(1) as pool:
        resuming = pool.submit(resume)
        try:
            eventually(lambda: "other files of that" in cluster.client.status("a").message, 300)
            list(train(cluster.client, "other", 1, ranks=2))
        finally:
            store.mend()
    check(resuming.result())
    assert not said(cluster.client.history("a"), "damaged")


@pytest.mark.parametrize("length", ["passing"])
@pytest.mark.parametrize("medium", ["folder"])
def test_a_step_waits_for_a_saved_position_that_it_cannot_read(cluster, store, arm, tmp_path):
    save = ForcedSave(arm, step=2, phase="hamiltonian")
    events = train(cluster.client, "a", 3, ranks=2, min_ranks=2)
    held = save.make()
    (file,) = tmp_path.glob("store/shards/a/position-*/*0.position")
    intact = file.rename(tmp_path / "intact")
    file.symlink_to("/proc/self/mem")  # Its first page gives an I/O error.
    waiting = arm("position.unread", "pause")
    descendant(held.pid).kill()
    leader = descendant(eventually(lambda: waiting.firings)[0].pid)
    intact.rename(file)
    leader.resume()
    assert_matches_reference_run(cluster.client, "a", list(events), planned_ranks=2)
    assert went_on(cluster.client) == [False, True]


@pytest.mark.parametrize("length", ["passing"])
@pytest.mark.parametrize("medium", ["folder"])
def test_a_read_outlasts_a_machine_that_is_lost_in_its_check(cluster, store, arm, tmp_path):
    read, check = operation_on(cluster, "read")
    min(tmp_path.glob("store/shards/a/*/*.shard")).unlink()
    loss = arm("shard.checking", "kill", node=f"n{SOUND}")
    check(read())
    assert loss.firings


@pytest.mark.parametrize("length", ["passing"])
@pytest.mark.parametrize("medium", ["folder"])
def test_a_stop_removes_the_save_that_it_interrupts(cluster, store, arm):
    writing = arm("shard.writing", "hang", step=2, rank=0)
    events = train(cluster.client, "a", ENDLESS, save_state=1, ranks=1)
    eventually(lambda: writing.firings)
    cluster.client.stop("a")
    list(events)
    assert attempts_in(cluster) == cluster.client.look_up("a")[1].attempts


@pytest.mark.parametrize("length", ["passing"])
@pytest.mark.parametrize("medium", ["bucket"])
def test_a_deletion_that_leaves_amplitudes_says_so_and_can_be_repeated(cluster, store):
    list(train(cluster.client, "a", 1, ranks=1))
    store.refuse_removals()
    with pytest.raises(qshard.QshardError, match="a is deleted, but its amplitudes are left"):
        cluster.client.delete("a")
    store.mend()
    cluster.client.delete("a")
    assert not attempts_in(cluster)


def test_a_run_in_a_folder_keeps_its_vectors_through_repeated_read_errors(arm, run):
    with qshard.Connection() as private:
        where = {"run": run, "tolerance": 1e-12, "ranks": 1, "threads": 1, "cluster": private}
        qshard.exact(LATTICE, steps=3, **where)
        errors = arm("shard.reading", "io_error", times=3, request="operate")
        qshard.exact(LATTICE, steps=4, **where)
        assert len(errors.firings) == 3 and not said(private.client.history(run), "damaged")


def test_an_unmounted_shard_folder_takes_no_amplitudes(standing, tmp_path):
    shards, timeouts = tmp_path / "shards", replace(PATIENT, settle_s=0.02)
    cluster = standing(timeouts=timeouts, shard_folder=str(shards))
    shards.rename(tmp_path / "elsewhere")
    shards.mkdir()
    cluster.start(0)
    events = list(train(cluster.client, "a", 2, ranks=1))
    assert "Is it mounted?" in (notice := said(events, "failed")[-1])
    assert "without amplitudes" in notice and not [*shards.iterdir()]
    Path(tmp_path, "elsewhere").rename(shards)
    list(cluster.client.resume("a"))
    assert cluster.client.look_up("a")[1].saved and not cluster.client.verify("a").problems
    assert_matches_reference_run(cluster.client, "a", events, planned_ranks=1)
