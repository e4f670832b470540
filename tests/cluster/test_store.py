"""A cluster that lives in a folder or a bucket, with real nodes."""

import secrets
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.client import Client
from qshard.cluster.client.leader import Leader
from qshard.cluster.coordinator.election import Lease
from qshard.cluster.etcd.witness import HIGH_WATER_FILE, recall
from qshard.cluster.node.main import run_node
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.seats import SeatFinder
from qshard.cluster.protocol.status import ClusterStatus
from qshard.errors import InputError
from qshard.storage import state_copies
from qshard.storage.backends import open_any_ledger, shared_shards
from qshard.storage.ledger import LEASE_LOG
from qshard.storage.register import Register
from qshard.storage.store.folder import RESERVE_BYTES, RESERVE_FILE
from qshard.storage.store.opening import open_bucket
from qshard.wire.cluster_file import read_cluster_file, write_cluster_file
from tests.cluster.test_checkpoints import ForcedSave, went_on
from tests.support.clusters import (
    ENDLESS,
    StandingCluster,
    StoreCluster,
    assert_matches_reference_run,
    descendant,
    has_dialled,
    logged,
    said,
    steps_in,
    train,
    until,
    until_step,
)
from tests.support.etcd import eventually
from tests.support.minio import Minio
from tests.support.process_tree import Descendants


@pytest.fixture(scope="module")
def minio(tmp_path_factory):
    with Minio(tmp_path_factory.mktemp("minio")) as server:
        yield server


@pytest.fixture(params=["folder", "bucket"])
def location(request, tmp_path):
    if request.param == "bucket":
        return request.getfixturevalue("minio").new_url()
    return str(tmp_path / "store")


@pytest.fixture
def cluster(tmp_path, location, arm, timeouts):
    arm("stragglers.ignored", "damage", times=ENDLESS)
    with closing(StoreCluster(tmp_path, location, timeouts)) as made:
        yield made


def attempts_of(cluster, run):
    return shared_shards(cluster.file, run).names()


def test_a_run_outlives_every_machine_and_disk(cluster):
    cluster.start(0, 1, slots=2)
    events = train(cluster.client, "run", ENDLESS, save_state=2)
    seen = until_step(events, step=3)
    cluster.replace_all(2, 3, 4)
    last = cluster.client.status("run").step
    seen += until_step(events, step=last + 3)
    cluster.client.stop("run")
    seen += steps_in(cluster.client.watch("run", last + 3))
    assert [step.step for step in steps_in(seen)] == list(range(1, len(steps_in(seen)) + 1))
    assert_matches_reference_run(cluster.client, "run", seen)

    assert not said(cluster.client.history("run"), "damaged")
    assert not cluster.client.verify("run").problems
    assert attempts_of(cluster, "run") and not list(cluster.folder.glob("nodes/*/shards/*"))

    qshard.cluster_down(cluster.path)
    assert [cluster.nodes.pop(index).wait(60) for index in (2, 3, 4)] == [0, 0, 0]
    with qshard.Connection(cluster.path, offline=True) as offline:
        assert qshard.status("run", cluster=offline).step == len(steps_in(seen))


def snapshot_of(cluster):
    """Return a function that puts the store back as it now is."""
    location = cluster.file.store.location
    if not cluster.file.store.is_bucket:
        copy = Path(shutil.copytree(location, cluster.folder / secrets.token_hex(4)))
        return lambda: (shutil.rmtree(location), copy.rename(location))
    bucket = open_bucket(location, 60)

    def keys():
        tops = "cluster", "names", "runs", "shards"
        return [f"{top}/{key}" for top in tops for key in bucket.listing(top)]

    objects = {key: bucket.get(key).data for key in keys()}

    def put_back():
        for key in keys():
            bucket.delete(key)
        for key, data in objects.items():
            bucket.put(key, data)

    return put_back


def rolled_back_by_a_step(cluster):
    """Return a function that puts the latest copy back. Node 0 and the client know of step 4."""
    copies = []
    for steps in 3, 4:
        cluster.start(0)
        list(train(cluster.client, "a", steps, ranks=1))
        cluster.kill(0)
        copies.append(snapshot_of(cluster))
    copies[0]()
    return copies[1]


def test_a_node_refuses_a_store_that_has_gone_back_until_the_latest_copy_is_there(cluster):
    put_latest_back = rolled_back_by_a_step(cluster)
    with Client(cluster.path, offline=True) as reader:
        assert reader.status("a").step == 3 and "n0 has seen later entries" in reader.doubt
    cluster.start(1)  # It knows no better.
    cluster.launch(0)
    eventually(lambda: logged("waiting for the ledger: .* known to node n0. Put the store's"))
    with closing(Leader(cluster.file)) as stranger:
        eventually(lambda: is_turned_away(stranger) and "known to node n0" in stranger.trouble)
    cluster.kill(0, 1)
    put_latest_back()
    cluster.start(0, 2)  # Node 1 has been a witness of the other copy.
    assert cluster.client.status("a").step == 4


def test_a_witness_of_the_older_copy_says_how_to_go_on_with_the_latest(cluster):
    put_latest_back = rolled_back_by_a_step(cluster)
    cluster.replace_all(1)
    eventually(lambda: recall(Path(cluster.file.data_folder, "n1", HIGH_WATER_FILE)).generation)
    cluster.kill(1)
    put_latest_back()
    cluster.launch(1)
    word = eventually(lambda: logged(r"known to node n1.* takes nothing from this.* create (\S+)"))
    Path(word[1]).touch()
    assert cluster.client.status("a").step == 4


def test_a_client_refuses_a_store_that_has_gone_back_until_an_operator_accepts_it(cluster):
    rolled_back_by_a_step(cluster)
    cluster.replace_all(1, 2)
    with ThreadPoolExecutor(1) as pool:
        asking = pool.submit(cluster.client.status, "a")
        advice = r"waiting for the ledger: .*known to a client.* those steps, create (\S+)"
        word = eventually(lambda: asking.done() or logged(advice))
        assert not asking.done()
        Path(word[1]).touch()
        assert asking.result().step == 3


def is_turned_away(leader):
    with suppress(OSError):
        return not leader.ask_once(calls.Survey(), ClusterStatus)
    return True


def test_a_step_goes_on_from_its_checkpoint_when_all_machines_are_new(cluster, arm):
    cluster.start(0, 1)
    save = ForcedSave(arm, step=2, phase="hamiltonian")
    events = train(cluster.client, "a", 3, ranks=2, min_ranks=2)
    save.make()
    cluster.replace_all(2, 3)
    assert_matches_reference_run(cluster.client, "a", list(events), planned_ranks=2)
    assert went_on(cluster.client) == [True]
    cluster.client.delete("a")
    assert not attempts_of(cluster, "a")


def test_a_full_store_costs_only_the_amplitudes_until_it_has_room(cluster, arm):
    cluster.start(0, 1, slots=2)
    full = arm("shard.writing", "disk_full", times=ENDLESS)
    short = list(train(cluster.client, "short", 5, save_state=1))
    assert "without amplitudes until there is room" in said(short, "failed")[0]
    assert cluster.client.status("short").state == "done" and not saved_step(cluster, "short")

    events = train(cluster.client, "long", ENDLESS, save_state=1)
    seen = until_step(events, step=3)
    full.disarm()
    seen += until(events, lambda _: saved_step(cluster, "long"))
    cluster.client.stop("long")
    assert len(steps_in(seen)) == steps_in(seen)[-1].step
    assert not said(seen, "set_aside") and not cluster.client.verify("long").problems
    list(cluster.client.resume("short"))
    assert saved_step(cluster, "short") == 5
    assert_matches_reference_run(cluster.client, "short", short)


@pytest.mark.parametrize("location", ["folder"], indirect=True)
def test_a_run_says_so_if_the_ledger_has_no_room_either(cluster, arm):
    cluster.start(0)
    arm("shard.writing", "disk_full")
    held = arm("rank.request", "pause", epoch=2)
    events = train(cluster.client, "a", 2, ranks=1, save_state=1)
    seen = until(events, lambda event: said([event], "failed"))
    rank = descendant(eventually(lambda: held.firings)[0].pid)
    eventually(lambda: rank.status() == "stopped")
    arm("ledger.writing", "disk_full", of_run=1)
    rank.resume()
    seen += events
    without_saves, waiting = said(seen, "failed")
    assert "without amplitudes" in without_saves and "waits for the store" in waiting
    assert_matches_reference_run(cluster.client, "a", seen, planned_ranks=1)


@pytest.mark.parametrize("location", ["folder"], indirect=True)
def test_an_import_goes_on_if_a_save_is_removed_meanwhile(cluster, tmp_path, monkeypatch):
    (folder := tmp_path / "old").mkdir()
    with closing(StoreCluster(folder, str(folder / "store"))) as old:
        old.start(0)
        for run in "ab":
            list(train(old.client, run, 1, ranks=1))
    copy_file = state_copies._copy_file

    def copy_after_removal(source, target):
        shared_shards(old.file, "a").remove()
        copy_file(source, target)

    monkeypatch.setattr(state_copies, "_copy_file", copy_after_removal)
    report = qshard.cluster_import(old.path, cluster.path)
    assert [run.outcome for run in report.runs] == ["copied"] * 2
    assert [*report.unread] == ["a"] and "a lacks amplitudes" in report.unread["a"]
    assert not attempts_of(cluster, "a") and attempts_of(cluster, "b")


@pytest.mark.parametrize("location", ["folder"], indirect=True)
def test_an_import_gives_a_fork_its_amplitudes(cluster, tmp_path):
    (folder := tmp_path / "old").mkdir()
    with closing(StoreCluster(folder, str(folder / "store"))) as old:
        for each in old, cluster:
            each.start(0)
            list(train(each.client, "a", 1, ranks=1))
    assert qshard.cluster_import(old.path, cluster.path).runs[0].kept_as == "a.fork1"
    verdict = cluster.client.verify("a.fork1")
    assert verdict.files and not verdict.problems and attempts_of(cluster, "a.fork1")
    cluster.client.delete("a.fork1")
    assert not attempts_of(cluster, "a.fork1")


def test_another_clusters_runs_and_amplitudes_are_imported(cluster, tmp_path):
    (folder := tmp_path / "old").mkdir()
    with closing(StandingCluster(folder)) as old:
        old.start(0, 1, slots=2)
        done = list(train(old.client, "done", 3))
        until_step(train(old.client, "waiting", ENDLESS), step=2)
    files = {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}
    outcomes = [qshard.cluster_import(old.path, cluster.path).runs for _ in range(2)]
    assert [[run.outcome for run in runs] for runs in outcomes] == [["copied"] * 2, ["present"] * 2]
    assert files == {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}

    cluster.start(0, 1, slots=2)
    assert saved_step(cluster, "done") == 3 and not cluster.client.verify("done").problems
    assert_matches_reference_run(cluster.client, "done", done)
    reached = outcomes[0][1].step
    seen = until_step(cluster.client.watch("waiting", reached), step=reached + 2)
    cluster.client.stop("waiting")
    seen += cluster.client.watch("waiting", reached + 2)
    assert_matches_reference_run(cluster.client, "waiting", seen)


@pytest.mark.parametrize("location", ["folder"], indirect=True)
def test_no_amplitudes_go_to_an_empty_mount_point(cluster, arm, tmp_path):
    store, elsewhere = tmp_path / "store", tmp_path / "elsewhere"
    cluster.start(0)
    held = arm("rank.request", "pause", step=2)
    events = train(cluster.client, "a", 2, ranks=1)
    seen = until_step(events, step=1)
    rank = descendant(eventually(lambda: held.firings)[0].pid)
    eventually(lambda: rank.status() == "stopped")
    store.rename(elsewhere)
    store.mkdir()
    rank.resume()
    eventually(lambda: logged("rank 0: .* is not the cluster's store") or list(store.iterdir()))
    assert not list(store.iterdir())
    elsewhere.rename(store)
    assert_matches_reference_run(cluster.client, "a", [*seen, *events], planned_ranks=1)
    assert not cluster.client.verify("a").problems


def saved_step(cluster, run):
    saved = cluster.client.look_up(run)[1].saved
    return saved and saved.step


def test_the_leader_appoints_two_standbys_and_replaces_them(cluster):
    cluster.followers = (0,)
    cluster.start(0, 1, 2, 3, 4, slots=0)
    finder = SeatFinder(cluster.file)
    first = eventually(lambda: len(seats := finder.find()) == 3 and seats)
    leader = cluster.leader()
    assert leader != 0
    cluster.kill(leader)
    eventually(lambda: len(seats := finder.find()) == 3 and first[0] not in seats)
    assert finder.find()[0] in first[1:] and cluster.leader() not in (0, leader)
    assert cluster.client.cluster_status().ledger.kind == cluster.file.store.medium


@pytest.mark.parametrize("location", ["folder"], indirect=True)
def test_down_ends_the_nodes_that_have_yet_to_find_a_new_leader(cluster, tmp_path):
    """The lost leader had so many nodes that the others read the lease only every few seconds."""
    leases = open_any_ledger(cluster.file).cluster_log(LEASE_LOG)
    lost = Lease(term=1, leader=0, reach=1000, holder="lost", seats=(("127.0.0.1", 1),))
    Register(leases, Lease).store(lost)
    cluster.followers = (1, 2, 3)
    cluster.launch(*cluster.followers, slots=0, data_folder=str(tmp_path / "others"))
    for node in cluster.nodes.values():
        eventually(partial(has_dialled, node, Descendants(node)))
    cluster.launch(0, slots=0)
    eventually(lambda: Register(leases, Lease).load().term == 2)
    qshard.cluster_down(cluster.path)
    assert [node.wait(30) for node in cluster.nodes.values()] == [0] * 4
    cluster.nodes.clear()


def test_a_client_with_another_secret_is_refused(cluster, tmp_path):
    cluster.start(0, slots=0)
    write_cluster_file(other := tmp_path / "other.toml", replace(cluster.file, secret="0" * 64))
    with Client(other) as client, pytest.raises(InputError, match="refused this client"):
        client.cluster_status()


def test_the_file_names_no_machine_and_a_store_has_one_cluster(tmp_path, location):
    made = qshard.cluster_init(path := tmp_path / "cluster.toml", store=f"{location}/")
    assert read_cluster_file(path) == made and made.store.location == location
    assert "coordinators" not in path.read_text() and "shard_folder" not in path.read_text()
    with pytest.raises(InputError, match="holds a cluster already"):
        qshard.cluster_init(tmp_path / "second.toml", store=location)
    assert not (tmp_path / "second.toml").exists()
    with pytest.raises(InputError, match="leave --coordinator out"):
        run_node(path, coordinator=0)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"store": "gs://bucket/prefix"}, "gs:// URLs are not supported"),
        ({"store": "s3://"}, "names no bucket"),
        ({"store": "s3://bucket/a/../b"}, "names no bucket"),
        ({"store": ""}, "--store is empty"),
        ({"store": "here", "hosts": "a,b,c"}, "Leave out --hosts"),
        ({"store": "here", "shard_folder": "there"}, "Leave out --shard-folder"),
    ],
)
def test_bad_options_leave_nothing_behind(tmp_path, monkeypatch, options, message):
    monkeypatch.chdir(tmp_path)
    with pytest.raises(InputError, match=message):
        qshard.cluster_init(**options)
    assert not list(tmp_path.iterdir())


def test_an_empty_mount_point_or_another_store_is_refused(tmp_path):
    path, store = tmp_path / "cluster.toml", tmp_path / "store"
    qshard.cluster_init(path, store=store, listen="127.0.0.1")
    shutil.rmtree(store)
    store.mkdir()
    with pytest.raises(InputError, match="Check that it is mounted"):
        qshard.cluster_status(path)
    assert not list(store.iterdir())
    qshard.cluster_init(tmp_path / "other.toml", store=store)
    with pytest.raises(InputError, match="store of another cluster"):
        qshard.cluster_status(path)


@pytest.mark.parametrize("location", ["folder"], indirect=True)
def test_down_ends_nodes_of_which_none_may_lead_but_none_that_starts_later(cluster, tmp_path):
    cluster.followers = (1, 2)
    elsewhere = {"slots": 0, "data_folder": str(tmp_path / "others")}
    cluster.start(0, 1, **elsewhere)
    cluster.kill(0)
    qshard.cluster_down(cluster.path)
    assert cluster.nodes.pop(1).wait(60) == 0
    cluster.start(2, 3, **elsewhere)


def test_an_empty_ledger_is_not_imported(tmp_path):
    qshard.cluster_init(new := tmp_path / "new.toml", store=tmp_path / "store", listen="127.0.0.1")
    (mount_point := tmp_path / "mount").mkdir()
    qshard.cluster_init(old := tmp_path / "old.toml", ledger_folder=mount_point)
    with pytest.raises(InputError, match=r"has no run.*mounted"):
        qshard.cluster_import(old, new)


@pytest.mark.parametrize("location", ["folder"], indirect=True)
def test_a_save_that_takes_the_ledgers_room_is_given_up(cluster, location):
    (reserve := Path(location, RESERVE_FILE)).symlink_to("/dev/full")
    cluster.start(0)
    events = list(train(cluster.client, "a", 1, ranks=1))
    (failure,) = said(events, "failed")
    assert "room for the ledger" in failure and "without amplitudes" in failure
    (attempt,) = attempts_of(cluster, "a")  # The last try, since the link has gone.
    assert len(steps_in(events)) == 1 and attempt.startswith("epoch2")
    assert saved_step(cluster, "a") == 1 and reserve.stat().st_size == RESERVE_BYTES


def test_a_ledger_on_a_full_disk_writes_in_the_room_of_its_reserve(tmp_path):
    program = """if True:
        import contextlib, pathlib, sys
        from qshard.storage.store.folder import FolderStore
        store = FolderStore(folder := pathlib.Path(sys.argv[1]), "identity")
        store.write_label()
        store.keep_reserve()
        with contextlib.suppress(OSError):
            (folder / "filler").write_bytes(bytes(32 << 20))
        print(all(store.run_log("a").append(number, bytes(1 << 20)) for number in range(5)))
    """
    mount = 'mount -t tmpfs -o size=24m small "$0" && exec "$@"'
    mounted = "unshare", "--map-root-user", "--mount", "sh", "-c", mount, tmp_path
    assert subprocess.check_output([*mounted, sys.executable, "-c", program, tmp_path]) == b"True\n"
