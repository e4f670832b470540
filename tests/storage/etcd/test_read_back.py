"""An import counts only once it has been read back, and its folders outlast it by a generation."""

import shutil

import pytest

from qshard.cluster.admin.backups import import_folders
from qshard.cluster.etcd import importing, maintenance
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.etcd import bulk_copy
from qshard.storage.etcd.generation_record import read_record
from qshard.storage.etcd.ledger import OWN_PREFIX, keys_under
from qshard.storage.etcd.old_ledger import StoredKeys
from tests.storage.etcd.test_damaged_members import await_applied
from tests.storage.etcd.test_generations import halting_at, restart
from tests.storage.etcd.test_identity import PATIENT
from tests.storage.etcd.test_importing import PLAN, STEPS, spoil, steps_by_name, train
from tests.storage.etcd.test_unread_folders import give_word
from tests.support.etcd import EtcdCluster, await_news, await_no_old_folders
from tests.support.runs import delete_run

RUNS = {"first": 2, "long": STEPS}


@pytest.fixture
def alone(tmp_path):
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        train(cluster.ledger, "first", 2)
        train(cluster.ledger, "long", STEPS, plan=PLAN)
        yield cluster


def test_a_copy_that_erases_its_own_writes_is_noticed_and_costs_no_folder(alone, monkeypatch):
    """The first request of 0.4.0 did that if it landed late."""

    def erase_after_the_first(old):
        first, *others = batches(old)
        yield first
        while not alone.client.call("kv/deleterange", keys_under(OWN_PREFIX)).get("deleted"):
            pass
        yield from others

    batches = bulk_copy._batches
    monkeypatch.setattr(bulk_copy, "_batches", erase_after_the_first)
    restart(alone)
    for name in RUNS:
        await_news(alone, f"{name} was missing when the import was read back")
    await_news(alone, "has moved its old files to .*superseded")
    assert steps_by_name(alone.ledger) == RUNS


def pass_over(patch, dropped):
    def copy_the_others(client, old):
        others = {key: holder for key, holder in old._holders.items() if dropped not in key}
        return bulk_copy.copy_into_empty(client, StoredKeys(others))

    patch.setattr(importing, "copy_into_empty", copy_the_others)


def test_a_generation_whose_runs_cannot_be_mended_serves_only_on_a_word(alone, monkeypatch):
    pass_over(monkeypatch, b"/next/runs/")
    restart(alone)
    await_news(alone, "waits: the ledger lacks all or part of first, long.* create .*sole-survivor")
    assert read_record(alone.client) is None and any(alone.folders[0].glob("sealed.*"))
    give_word(alone)
    await_news(alone, "has moved its old files to .*superseded")


@pytest.mark.parametrize(("dropped", "name"), [(b"runs/first", "first"), (b"/steps-", "long")])
def test_keys_that_the_import_passes_over_are_missed_and_fetched(alone, monkeypatch, dropped, name):
    pass_over(monkeypatch, dropped)
    restart(alone)
    assert steps_by_name(alone.ledger) == RUNS
    await_news(alone, f"{name} was missing when the import was read back")
    await_news(alone, "has moved its old files to .*superseded")


def test_half_a_copy_does_not_serve_though_its_folder_has_gone(alone, tmp_path):
    with halting_at("import.copying") as reached:
        restart(alone)
        assert reached.wait(90)
        (sealed,) = alone.folders[0].glob("sealed.*")
        sealed.rename(tmp_path / "away")
    await_news(alone, "gives up the new generation.* was interrupted")
    assert read_record(alone.client) is None
    (tmp_path / "away").rename(sealed)
    assert steps_by_name(alone.ledger) == RUNS


def test_an_imported_folder_stays_for_one_generation_and_is_read_only_by_name(alone, tmp_path):
    for _ in range(3):
        generation = read_record(alone.client).generation
        restart(alone)
        alone.await_serving(0)
        await_no_old_folders(alone)
        (kept,) = alone.folders[0].glob("imported.*")
        assert MemberDisk(kept.parent, kept.name).generation.token == generation
    delete_run(alone.ledger.run_log("first"))
    alone.stop(0)
    backup = shutil.copytree(alone.folders[0], tmp_path / "backup")
    restart(alone)
    alone.await_serving(0)
    import_folders(alone.file, [backup])
    assert steps_by_name(alone.ledger) == {"long": STEPS}
    import_folders(alone.file, [backup / kept.name])
    assert steps_by_name(alone.ledger) == RUNS


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("flipped", ["/b.", "/f/", "/c/"])
def test_an_entry_whose_key_has_a_flipped_name_becomes_no_run(
    tmp_path, monkeypatch, flipped, is_deleted
):
    """One of three members has the flip. Only `c` is a name that a run has had."""
    monkeypatch.setattr(maintenance.Maintenance, "tidy", lambda _: None)
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        log = train(cluster.ledger, "b", 2).log
        key = log.locate(max(log.entries()))
        train(cluster.ledger, "c", 1)
        for name in "cb"[: 1 + is_deleted]:
            delete_run(cluster.ledger.run_log(name))
        await_applied(cluster, 0, 1, 2)
        cluster.stop(0, 1, 2)
        # The byte after the key tells the entry from the record of its removal.
        old, new = (f"{each}\x10".encode() for each in (key, key.replace("/b/", flipped)))
        spoil(MemberDisk(cluster.folders[2]), old, new)
        restart(cluster)
        assert steps_by_name(cluster.ledger) == ({} if is_deleted else {"b": 2})
