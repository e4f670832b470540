"""A block-level clone of a ledger, beside its original's shard files."""

import asyncio
import shutil
from functools import partial

import pytest
from msgspec.structs import replace

from qshard.cluster.coordinator.clones import CloneGuard
from qshard.cluster.coordinator.election import LedgerElection
from qshard.cluster.coordinator.high_water_marks import CountedMarks
from qshard.cluster.coordinator.membership import Membership
from qshard.cluster.etcd.witness import HIGH_WATER_FILE, recall
from qshard.storage.directory import DirectoryLedger
from qshard.storage.ledger import FencedError
from qshard.storage.shard_label import label_shard_folder
from qshard.storage.shard_owner import ShardOwner, find_owner
from qshard.storage.tally import read_signed_tally
from qshard.wire.cluster_file import ClusterFile, Coordinator, SharedDirectory, Timeouts
from tests.support.clusters import train
from tests.support.etcd import eventually

ORIGINAL = ShardOwner("original")


def lease_in(ledger):
    return max(DirectoryLedger(ledger).cluster_log("leader").entries())


def noted_in(shards):
    return max((read_signed_tally(note)[0] for note in shards.glob(".lease-*")), default=-1)


def put_in_place(clone, ledger):
    """Give a clone the path and the anchor of its original."""
    for name in "runs", "cluster", "reached":
        shutil.rmtree(ledger / name)
        (clone / name).rename(ledger / name)


@pytest.mark.parametrize("is_clone", [False, True])
def test_only_the_original_removes_its_shard_files(standing, tmp_path, is_clone):
    """The original has only idled since the cloning."""
    cluster = standing(shard_folder=str(shards := tmp_path / "shards"))
    ledger, clone = tmp_path / "ledger", tmp_path / "clone"
    cluster.start(0, slots=4)
    list(train(cluster.client, "a", 1, save_state="final"))
    cluster.kill(0)
    at_cloning = lease_in(shutil.copytree(ledger, clone))
    _, high_water = CountedMarks(DirectoryLedger(clone)).read()
    cluster.start(0, slots=4)
    record = tmp_path / "nodes/n0" / HIGH_WATER_FILE
    eventually(lambda: noted_in(shards) > at_cloning and recall(record).high_water > high_water)
    cluster.kill(0)
    if is_clone:
        put_in_place(clone, ledger)
        record.unlink()  # A node that had followed the original would refuse the clone.
    files = {*shards.rglob("*.shard")}
    cluster.start(0, slots=4)
    list(train(cluster.client, "a", 2, save_state="final"))
    cluster.client.delete("a")
    assert files and {*shards.rglob("*.shard")} == (files if is_clone else set())


@pytest.mark.parametrize("is_clone", [False, True])
def test_workers_know_a_clone_whose_leader_lacks_the_mount(
    standing, tmp_path, monkeypatch, is_clone
):
    """The clone's lease has passed its original's before a worker comes."""

    def start(index, slots, folder):
        (tmp_path / folder).mkdir(exist_ok=True)
        with monkeypatch.context() as patch:
            patch.chdir(tmp_path / folder)
            cluster.start(index, slots=slots)

    cluster, shards = standing(shard_folder="/proc/self/cwd/shards"), tmp_path / "worker/shards"
    ledger, clone = tmp_path / "ledger", tmp_path / "clone"
    label_shard_folder(shards)
    start(0, 0, "first")
    start(1, 4, "worker")
    list(train(cluster.client, "a", 1, save_state="final"))
    cluster.kill(0)
    at_cloning = lease_in(shutil.copytree(ledger, clone))
    start(0, 0, "second")
    eventually(lambda: noted_in(shards) > at_cloning)
    cluster.kill(0, 1)
    if is_clone:
        put_in_place(clone, ledger)
    shutil.rmtree(tmp_path / "nodes")
    files, noted = {*shards.rglob("*.shard")}, noted_in(shards)
    start(0, 0, "third")
    eventually(lambda: lease_in(ledger) > noted)
    start(1, 4, "worker")
    eventually(lambda: noted_in(shards) > noted)
    assert len([*shards.glob(".lease-*")]) == 1 + is_clone
    list(train(cluster.client, "a", 2, save_state="final"))
    cluster.client.delete("a")
    assert files and {*shards.rglob("*.shard")} == (files if is_clone else set())


def test_a_node_spares_the_files_before_the_clone_has_its_new_token(tmp_path):
    original, clone = (replace(ORIGINAL, leader=each, inherited_lease=5) for each in (1, 2))
    assert original.note_lease(tmp_path, 6) and not clone.note_lease(tmp_path, 9)
    assert original.owns(tmp_path, "original") and not clone.owns(tmp_path, "original")
    assert replace(ORIGINAL, leader=3, inherited_lease=6).owns(tmp_path, "original")


class Term:
    """A leader whose machine lacks the shard folder."""

    def __init__(self, folder):
        self.ledger, timeouts = DirectoryLedger(folder), Timeouts()
        self.guard = CloneGuard(str(folder / "unmounted"), timeouts)
        self.election = LedgerElection(self.ledger.cluster_log("leader"), 0, 0, int, timeouts)
        self.owner = self.guard.owner_of(self.ledger, ORIGINAL)
        asyncio.run(self.election.win())

    def begin(self):
        asyncio.run(self.guard.record_term(self.ledger, self.owner, self.election))
        return self

    def go_on(self, entries):
        for _ in range(entries):
            asyncio.run(self.election.set_queue(()))
        return self


@pytest.mark.parametrize("is_cloned_in_a_term", [False, True])
def test_a_clone_is_known_after_a_long_term_in_which_nobody_had_the_mount(
    tmp_path, is_cloned_in_a_term
):
    original, clone = tmp_path / "original", tmp_path / "clone"
    term = Term(original).begin()
    shutil.copytree(original, clone)
    term = term.go_on(2) if is_cloned_in_a_term else Term(original).begin()
    assert term.owner.note_lease(tmp_path, term.election.entry_number)
    for folder in original, clone:
        Term(folder).begin().go_on(9)
        assert Term(folder).owner.owns(tmp_path, "original") == (folder == original)
    guard = CloneGuard(str(tmp_path), Timeouts())
    assert guard.owner_of(DirectoryLedger(original), ORIGINAL).token == "original"
    assert guard.owner_of(DirectoryLedger(clone), ORIGINAL).token != "original"


def test_a_leader_whose_term_its_successor_has_not_read_leaves_no_note(tmp_path):
    slow = Term(tmp_path)
    Term(tmp_path)
    with pytest.raises(FencedError):
        slow.begin()


@pytest.mark.parametrize("has_successor", [False, True])
def test_a_successors_note_gives_the_ledger_no_new_token(tmp_path, has_successor):
    ledger, timeouts = DirectoryLedger(tmp_path / "ledger"), Timeouts(heartbeat_s=0.01)

    async def lead():
        owner = guard.owner_of(ledger, ORIGINAL)
        await (election := elect()).win()
        writer = ORIGINAL
        if has_successor:
            writer = (await asyncio.to_thread(lambda: Term(tmp_path / "ledger").begin())).owner
        assert writer.note_lease(tmp_path, 1)
        await guard.keep_noting(ledger, owner, election, Membership(timeouts))

    guard = CloneGuard(str(tmp_path), timeouts)
    elect = partial(LedgerElection, ledger.cluster_log("leader"), 0, 0, lambda: 0, timeouts)
    with pytest.raises(FencedError):
        asyncio.run(lead())
    assert (guard.owner_of(ledger, ORIGINAL).token == "original") == has_successor


def test_a_clone_keeps_its_new_token(tmp_path):
    ledger, guard = DirectoryLedger(tmp_path / "ledger"), CloneGuard(str(tmp_path), Timeouts())
    ledger.cluster_log("leader").append(0, b"")
    ORIGINAL.note_lease(tmp_path, 0)
    assert guard.owner_of(ledger, ORIGINAL).token == "original"
    ORIGINAL.note_lease(tmp_path, 1)
    own = guard.owner_of(ledger, ORIGINAL).token
    ledger.cluster_log("leader").append(1, b"")
    assert guard.owner_of(ledger, ORIGINAL).token == own != "original"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a restored copy")
def test_a_ledger_owns_its_shard_files_after_a_hard_linked_backup(tmp_path):
    place, coordinators = SharedDirectory(str(tmp_path)), (Coordinator("127.0.0.1", 1),)
    file = ClusterFile(data_folder="", shard_folder="s", coordinators=coordinators, ledger=place)
    before = find_owner(file, ledger := DirectoryLedger(tmp_path), None)
    made_at = (anchor := tmp_path / "anchor").stat().st_ctime_ns
    while anchor.stat().st_ctime_ns == made_at:  # The kernel's clock is coarse.
        (backup := tmp_path / "backup").unlink(missing_ok=True)
        backup.hardlink_to(anchor)
    assert find_owner(file, ledger, None) == before
