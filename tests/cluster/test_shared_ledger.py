"""Coordinators whose ledger folders are not one folder. Each reads a cluster file of its own."""

import asyncio
import shutil
import signal
from contextlib import suppress
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.admin.standing import init_cluster
from qshard.cluster.coordinator.sharing import SharingProof
from qshard.cluster.coordinator.witnesses import mark_of
from qshard.cluster.etcd import witness
from qshard.cluster.etcd.permit import Permit
from qshard.errors import QshardError
from qshard.storage.backends import open_ledger
from qshard.wire.cluster_file import OwnEtcd, SharedDirectory, read_cluster_file, write_cluster_file
from tests.support.clusters import QUICK, assert_matches_reference_run, logged, steps_in, train
from tests.support.etcd import eventually

IMPATIENT = replace(QUICK, ledger_s=4)
"""A client gives up after twice this."""


def start_with_own_folder(cluster, index):
    """As on a machine where the ledger's path leads to a local disk."""
    shared, cluster.path = cluster.path, cluster.folder / f"own{index}.toml"
    ledger = SharedDirectory(str(cluster.folder / f"own{index}"), "/")
    write_cluster_file(cluster.path, replace(cluster.file, ledger=ledger))
    cluster.start(index, slots=4)
    cluster.path = shared


@pytest.mark.parametrize(
    ("hosts", "options", "kind"),
    [
        ("a b c", {}, OwnEtcd),
        ("a b c d e", {}, OwnEtcd),
        ("a b c", {"ledger_folder": "/shared/ledger"}, SharedDirectory),
        ("a b c", {"ledger": "directory"}, SharedDirectory),
        ("a b", {}, SharedDirectory),
        ("a a a", {}, SharedDirectory),
    ],
)
def test_several_machines_get_a_replicated_ledger_by_default(tmp_path, hosts, options, kind):
    init_cluster(tmp_path / "cluster.toml", hosts.split(), **options)
    assert isinstance(read_cluster_file(tmp_path / "cluster.toml").ledger, kind)


def test_a_new_cluster_file_keeps_the_ledger_folder_beside_it(tmp_path):
    (tmp_path / "cluster-data/ledger").mkdir(parents=True)
    init_cluster(tmp_path / "cluster.toml", ["a", "b", "c"])
    ledger = read_cluster_file(tmp_path / "cluster.toml").ledger
    assert ledger == SharedDirectory(str(tmp_path / "cluster-data/ledger"), "/")


def test_a_new_machine_that_lacks_the_mount_begins_no_ledger(tmp_path, monkeypatch):
    def require(machine, *mounts):
        monkeypatch.setattr(Path, "is_mount", lambda path: path in mounts)
        (tmp_path / machine).mkdir()
        SharingProof(cluster, 0, open_ledger(cluster), tmp_path / machine).require()

    shared = tmp_path / "shared"
    monkeypatch.setattr(Path, "is_mount", lambda path: path == shared)
    init_cluster(tmp_path / "cluster.toml", ledger_folder=str(shared / "ledger"))
    cluster = read_cluster_file(tmp_path / "cluster.toml")
    with pytest.raises(QshardError, match=f"has nothing mounted at {shared}"):
        require("replacement")
    require("mended", shared)
    require("container", shared / "ledger")
    open_ledger(cluster).cluster_log("leader").append(0, b"")
    require("file server")


@pytest.mark.parametrize("mount", [None, "/a/former/disk"])
def test_a_file_that_names_no_mount_of_its_ledger_begins_none(tmp_path, mount):
    made = init_cluster(tmp_path / "cluster.toml")
    cluster = replace(made, ledger=replace(made.ledger, mount=mount))
    proof = SharingProof(cluster, 0, ledger := open_ledger(cluster), tmp_path)
    with pytest.raises(QshardError, match="names no `mount`"):
        proof.require()
    ledger.cluster_log("leader").append(0, b"")
    proof.require()


@pytest.mark.parametrize("has_permit", [False, True])
def test_a_permit_begins_one_ledger_in_a_folder_without_a_mount(standing, has_permit):
    cluster = standing()
    cluster.path.write_text(cluster.path.read_text().replace('mount = "/"\n', ""))
    if has_permit:
        Permit.beside(cluster.path).give()
    cluster.start(0, slots=0)
    if not has_permit:
        eventually(lambda: logged("give: qshard cluster found"))
        qshard.cluster_found(cluster.path)
    eventually(lambda: logged("leads in term 1"))
    eventually(lambda: not any(cluster.folder.glob("**/*permit")))


def test_the_default_file_of_an_earlier_release_begins_the_ledger_beside_it(tmp_path):
    def require(path):
        cluster = read_cluster_file(path)
        SharingProof(cluster, 0, open_ledger(cluster), tmp_path / "node").require()

    init_cluster(path := tmp_path / "cluster.toml")
    path.write_text(path.read_text().replace('mount = "/"\n', ""))
    (tmp_path / "node").mkdir()
    with pytest.raises(QshardError, match="names no `mount`"):
        require(Path(shutil.copy(path, tmp_path / "node")))
    require(path)


def test_a_file_of_an_earlier_release_asks_for_a_permit(tmp_path):
    init_cluster(path := tmp_path / "cluster.toml", ledger="etcd")
    path.write_text(path.read_text().replace("needs_permit = true\n", ""))
    assert "needs_permit" not in path.read_text() and read_cluster_file(path).ledger.needs_permit


def test_a_coordinator_finds_its_ledger_at_a_new_path_or_begins_none(tmp_path):
    def require(path, cluster):
        moved = replace(cluster, ledger=SharedDirectory(str(tmp_path / path), "/"))
        SharingProof(moved, 0, open_ledger(moved), tmp_path).require()

    require("old", cluster := init_cluster(tmp_path / "cluster.toml"))
    seen = witness.Testimony((1, 5), "w" * 16, 1, mark_of(cluster))
    witness.remember(tmp_path / witness.HIGH_WATER_FILE, seen)
    with pytest.raises(QshardError, match="does not find the ledger that it knew"):
        require("bare", cluster)
    (tmp_path / "old").rename(tmp_path / "new")
    require("new", cluster)
    require("of another cluster", init_cluster(tmp_path / "other.toml"))


@pytest.mark.parametrize("size", [2, 3])
def test_coordinators_with_a_folder_each_confirm_nothing_and_say_why(standing, size):
    cluster = standing(size, timeouts=IMPATIENT)
    for index in range(size):
        start_with_own_folder(cluster, index)
    with pytest.raises(QshardError, match=r"does not share its ledger with .* --ledger etcd"):
        list(train(cluster.client, "a", 20))
    assert not list(cluster.folder.glob("own*/*/*/log/*"))


def test_a_coordinator_without_the_shared_folder_never_takes_over(standing):
    cluster = standing(3, timeouts=IMPATIENT)
    cluster.start(0, 1, slots=4)
    start_with_own_folder(cluster, 2)
    assert len(steps_in(train(cluster.client, "a", 20))) == 20
    cluster.kill(0, 1)
    with pytest.raises(QshardError, match=r"coordinator 2 on 127\.0\.0\.1 does not share"):
        cluster.client.status("a")
    cluster.kill(2)
    cluster.start(1, slots=4)
    events = list(train(cluster.client, "a", 23))
    assert [step.step for step in steps_in(events)] == [21, 22, 23]
    assert_matches_reference_run(cluster.client, "a", events)


def test_a_copy_of_a_shared_ledger_is_not_led_on_its_own(standing):
    cluster = standing(3, timeouts=IMPATIENT)
    cluster.start(0, 1, slots=4)
    list(train(cluster.client, "a", 2))
    frozen = [cluster.signal(index, signal.SIGSTOP) for index in (0, 1)]
    shutil.copytree(cluster.folder / "ledger", cluster.folder / "own1")
    for process in (*frozen[0], *frozen[1]):
        with suppress(psutil.NoSuchProcess):  # The finished job's processes were being killed.
            process.resume()
    list(train(cluster.client, "a", 20))
    cluster.kill(0, 1)
    start_with_own_folder(cluster, 1)
    with pytest.raises(QshardError, match="Start coordinator 0 on"):
        cluster.client.status("a")


def test_an_empty_mount_point_is_not_taken_for_the_ledger(standing):
    cluster = standing(2, timeouts=IMPATIENT)
    cluster.start(0, 1, slots=4)
    list(train(cluster.client, "a", 3))
    leader, folder = cluster.leader(), cluster.folder / "ledger"
    eventually((mark := cluster.folder / f"nodes/n{1 - leader}/ledger-mark/name.copy").exists)
    cluster.signal(1 - leader, signal.SIGSTOP)
    cluster.kill(leader)
    folder.rename(cluster.folder / "unmounted")
    folder.mkdir()
    cluster.signal(1 - leader, signal.SIGCONT)
    with pytest.raises(QshardError, match="does not find the ledger that it knew"):
        cluster.client.status("a")
    shutil.rmtree(mark.parent)
    with pytest.raises(QshardError, match="must see that most coordinators share"):
        cluster.client.status("a")
    cluster.signal(1 - leader, signal.SIGSTOP)
    shutil.rmtree(folder)
    (cluster.folder / "unmounted").rename(folder)
    cluster.signal(1 - leader, signal.SIGCONT)
    assert eventually(lambda: cluster.client.status("a")).step == 3


@pytest.mark.parametrize("replaced", [(2,), (1, 2)])
def test_new_machines_do_not_lead_a_ledger_that_an_old_one_rejects(standing, replaced):
    cluster = standing(3, timeouts=IMPATIENT)
    cluster.start(0, 1, 2, slots=2)
    list(train(cluster.client, "a", 3))
    eventually(lambda: len(list(cluster.folder.glob("nodes/*/ledger-mark/name"))) == 3)
    cluster.kill(0, 1, 2)
    shutil.rmtree(cluster.folder / "ledger")
    for index in replaced:
        shutil.rmtree(cluster.folder / f"nodes/n{index}")
    old = [index for index in range(3) if index not in replaced]
    cluster.start(*old, slots=2)
    with pytest.raises(QshardError, match="does not find the ledger that it knew"):
        cluster.client.cluster_status()
    cluster.start(*replaced, slots=2)
    for _ in range(2):
        with pytest.raises(QshardError, match="does not find the ledger that it knew"):
            cluster.client.cluster_status()
    for index in old:
        shutil.rmtree(cluster.folder / f"nodes/n{index}/ledger-mark")
    assert len(steps_in(train(cluster.client, "a", 2))) == 2


def test_two_new_machines_do_not_lead_another_ledger_than_the_old_one_has(standing):
    cluster = standing(3, timeouts=IMPATIENT)
    cluster.start(0, 1, slots=4)
    list(train(cluster.client, "a", 3))
    eventually((cluster.folder / "nodes/n0/ledger-mark/name").exists)
    cluster.kill(1)
    start_with_own_folder(cluster, 2)
    astray = read_cluster_file(cluster.folder / "own2.toml")
    proof = SharingProof(astray, 1, open_ledger(astray), cluster.folder / "new")

    def has_heard_both():
        asyncio.run(proof.challenge_others())
        return {*proof._objections, *proof._answers} == {0, 2}

    eventually(has_heard_both)
    with pytest.raises(QshardError, match=r"coordinator 0 on \S+ which has the cluster's"):
        proof.require()
    cluster.kill(2)
    cluster.start(1, slots=4)
    assert [each.step for each in steps_in(train(cluster.client, "a", 4))] == [4]


def test_a_dead_coordinator_s_objection_ends_with_the_ledger_that_it_rejected(standing):
    cluster = standing(3, timeouts=IMPATIENT)
    cluster.start(0, 1, 2, slots=2)
    list(train(cluster.client, "a", 3))
    eventually(lambda: len(list(cluster.folder.glob("nodes/*/ledger-mark/name"))) == 3)
    cluster.kill(0, 1, 2)
    (folder := cluster.folder / "ledger").rename(cluster.folder / "unmounted")
    cluster.start(0, slots=0)
    proof = SharingProof(cluster.file, 1, open_ledger(cluster.file), cluster.folder / "new")
    eventually(lambda: asyncio.run(proof.challenge_others()) or proof._objections)
    cluster.kill(0)
    with pytest.raises(QshardError, match="does not find the ledger that it knew"):
        proof.require()
    shutil.rmtree(folder)
    (cluster.folder / "unmounted").rename(folder)
    proof.require()


def test_a_coordinator_that_rejects_a_ledger_leaves_no_note_in_it(standing):
    """The note would let a replacement lead that has never heard the objection."""
    cluster = standing(2)
    ledger, folder = open_ledger(cluster.file), cluster.folder / "nodes/n0"
    alone = replace(cluster.file, coordinators=cluster.file.coordinators[:1])
    SharingProof(alone, 0, ledger, folder).require()
    shutil.rmtree(cluster.folder / "ledger")
    cluster.start(1, slots=0)

    def has_notes_after_challenging():
        proof = SharingProof(cluster.file, 0, open_ledger(cluster.file), folder)
        asyncio.run(proof.challenge_others())
        return any(cluster.folder.glob("ledger/cluster/sharing/objects/seen-by-*"))

    mark, hidden = folder / "ledger-mark", folder / "hidden"
    mark.rename(hidden)
    eventually(has_notes_after_challenging)
    hidden.rename(mark)
    for note in cluster.folder.glob("ledger/cluster/sharing/objects/seen-by-*"):
        note.unlink()
    assert not has_notes_after_challenging()
