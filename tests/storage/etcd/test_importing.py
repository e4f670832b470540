"""Old members' folders are compared, and imported into an empty ledger or one that is in use."""

import mmap
import os
import random
import shutil
import signal
import sys
from contextlib import ExitStack, suppress
from itertools import combinations

import pytest
from msgspec.structs import replace

from qshard.cluster.admin.backups import import_folders
from qshard.cluster.coordinator.election import Lease
from qshard.cluster.etcd.database import stored_values
from qshard.cluster.etcd.folder_copy import open_copy
from qshard.cluster.etcd.importing import found_ledger, import_ledger, readable_copies
from qshard.errors import InputError
from qshard.storage.backends import open_ledger
from qshard.storage.directory import DirectoryLedger
from qshard.storage.etcd import bulk_copy
from qshard.storage.etcd.ledger import PART_BYTES
from qshard.storage.etcd.old_ledger import LedgerCopy, OldLedger
from qshard.storage.history import PAGE_ROWS, StoredEvent
from qshard.storage.ledger import KEPT_ENTRIES, UnavailableError
from qshard.storage.manifest import Activity
from qshard.storage.names import is_taken
from qshard.storage.register import Register
from qshard.storage.run import Run
from qshard.storage.view import RunView
from qshard.wire.cluster_file import ClusterFile, Coordinator, SharedDirectory
from tests.compat import clusters
from tests.support.etcd import eventually
from tests.support.plain_etcd import PlainEtcd
from tests.support.programs import require_programs
from tests.support.runs import begun_run, commit_step, delete_run, flip_a_bit

PLAN = b"the plan's head" + os.urandom(2 * PART_BYTES) + b"the plan's tail"
STEPS = PAGE_ROWS + 3


def train(ledger, name, steps, state="stopped", **options):
    run = begun_run(ledger.run_log(name), **options)
    for _ in range(steps):
        commit_step(run, activity=Activity(state=state))
    return run


def steps_by_name(ledger):
    runs = {name: ledger.run_log(name) for name in ledger.run_logs()}
    views = {name: RunView(log) for name, log in runs.items() if is_taken(log)}
    assert not [fault for view in views.values() for fault in view.verify()]
    return {name: view.step for name, view in views.items()}


def lease_of(ledger):
    register = Register(ledger.cluster_log("leader"), Lease)
    register.load()
    return register


def all_values(etcd):
    pairs = etcd.client.call("kv/range", {"key": b"/", "range_end": b"0"})["kvs"]
    return {pair["key"]: pair["value"] for pair in pairs}


def spoil(disk, old, new):
    stored = disk.database.read_bytes()
    assert old in stored
    disk.database.write_bytes(stored.replace(old, new))


@pytest.fixture(scope="module")
def stopped(tmp_path_factory):
    """Three members. The last missed two steps and a deletion."""
    with PlainEtcd(tmp_path_factory.mktemp("old"), 3) as etcd:
        lease_of(etcd.ledger).store(
            Lease(term=7, leader=1, queue=("long",), drained=("n1",), requests=("drain",))
        )
        train(etcd.ledger, "deleted", 1)
        run = train(etcd.ledger, "long", STEPS - 2, "running", plan=PLAN)
        etcd.stop(2)
        commit_step(run)
        commit_step(run)
        delete_run(etcd.ledger.run_log("deleted"))
        etcd.values = all_values(etcd)
        etcd.stop(0, 1)
        yield etcd


@pytest.fixture
def source(stopped):
    databases = {disk.database: disk.database.read_bytes() for disk in stopped.disks}
    yield stopped
    for path, content in databases.items():
        path.write_bytes(content)


@pytest.fixture
def target(tmp_path):
    with PlainEtcd(tmp_path / "new") as etcd:
        yield etcd


DAMAGES = {
    "a first part": (b"plan's head", b"plan's heae"),
    "a later part": (b"plan's tail", b"plan's taim"),
    "a run's keys": (b"/runs/long/", b"/runs/lonf/"),
    "a name's counter": (b"/next/runs/long", b"/next/runs/lonf"),
    "a page's key": (b"steps-00000000", b"steps-00000001"),
    "a counter's value": (b"\x2a\x02%d" % (STEPS + 2), b"\x2a\x02%d" % (STEPS + 1)),
}


@pytest.mark.parametrize("members", [(0, 1, 2), (0, 1)])
@pytest.mark.parametrize("damage", DAMAGES)
def test_one_members_damage_does_not_reach_the_new_ledger(source, target, damage, members):
    spoil(source.disks[0], *DAMAGES[damage])
    assert not found_ledger(target.client, source.old(*members)).notices
    assert all_values(target) == source.values


@pytest.mark.parametrize("damage", ["a first part", "a later part", "a counter's value"])
def test_a_member_that_lags_mends_the_newest(source, target, damage):
    spoil(source.disks[0], *DAMAGES[damage])
    found_ledger(target.client, source.old(2, 0))
    assert all_values(target) == source.values


@pytest.fixture(scope="module")
def one_ahead(tmp_path_factory):
    """Give the copies of three members with two runs. The first's log is an entry longer."""
    with PlainEtcd(tmp_path_factory.mktemp("ahead")) as etcd:
        train(etcd.ledger, "r0", STEPS, plan=PLAN)
        train(etcd.ledger, "r1", 1)
        delete_run(etcd.ledger.run_log("r1"))
        train(etcd.ledger, "r1", 1)
        for term in range(5):
            lease_of(etcd.ledger).store(Lease(term=term))
        etcd.stop(0)
        copy = open_copy(etcd.disks[0].data, etcd, etcd.file.timeouts)
        term, index = copy.listing.high_water
        yield copy._replace(listing=replace(copy.listing, high_water=(term, index + 1))), copy, copy


def with_key_changed(copy, key, wrong):
    keys = dict(copy.listing.keys)
    keys[wrong] = keys.pop(key)
    return LedgerCopy(
        replace(copy.listing, keys=keys),
        lambda wanted: copy.values([key if each == wrong else each for each in wanted]),
    )


def test_no_damaged_key_of_the_member_that_is_ahead_outvotes_two_sound_ones(one_ahead):
    ahead, *sound = one_ahead
    expected = values_of(OldLedger(sound, 3))
    logs = {key for key in expected if b"/log/" in key}
    for key in expected:
        for place in range(len(key)):
            wrong = key[:place] + bytes([key[place] ^ 1]) + key[place + 1 :]
            found = values_of(OldLedger([with_key_changed(ahead, key, wrong), *sound], 3))
            assert not [each for each in expected if found.get(each) != expected[each]], wrong
            is_in_a_log = wrong[-12:].isdigit() and wrong[:-12] in {each[:-12] for each in logs}
            assert wrong in expected or not (is_in_a_log and wrong in found)


def test_no_row_of_keys_that_is_hidden_on_the_member_that_is_ahead_is_lost(one_ahead):
    ahead, *sound = one_ahead
    expected = values_of(OldLedger(sound, 3))
    for start, stop in combinations(range(len(expected) + 1), 2):
        hidden = [*expected][start:stop]
        keys = {key: value for key, value in ahead.listing.keys.items() if key not in hidden}
        agreed = OldLedger(
            [ahead._replace(listing=replace(ahead.listing, keys=keys)), *sound], 3
        ).agreed
        assert all(agreed.fingerprint(key) == ahead.listing.keys[key] for key in expected), hidden


def values_of(old):
    return {key: old.get(key) for key in old.agreed.between(b"/qshard/", b"/qshard0")}


def test_no_flipped_bit_in_a_databases_structure_changes_what_is_agreed(source):
    """The bits are those before each value: its key and revision, and the page's own header."""
    disk, expected, rng = source.disks[0], values_of(source.old()), random.Random(0)
    sound = [open_copy(other.data, source, source.file.timeouts) for other in source.disks[1:]]
    offsets = sorted(
        {key: offset for key, offset, _ in stored_values(disk.database) if offset}.values()
    )
    with disk.database.open("r+b") as file, mmap.mmap(file.fileno(), 0) as stored:
        for _ in range(150):
            place, bit = rng.choice(offsets) - rng.randrange(130), 1 << rng.randrange(8)
            stored[place] ^= bit
            with ExitStack() as stack, suppress(UnavailableError):
                damaged = open_copy(disk.data, stack, source.file.timeouts)
                old = OldLedger([damaged, *sound], 3)
                assert not {key for key, _ in expected.items() - values_of(old).items()}
                assert len(RunView(old.agreed.run_log("long")).log.entries()) == KEPT_ENTRIES
                runs = {name for name in old.names() if any(readable_copies(old, name))}
                assert runs == {"long"}
            stored[place] ^= bit


def test_a_run_that_the_newest_member_has_lost_comes_from_one_that_lags(source, target):
    spoil(source.disks[0], b"/runs/long", b"/ruos/long")
    found_ledger(target.client, source.old(0, 2))
    assert steps_by_name(target.ledger) == {"long": STEPS - 2}


def test_a_second_copy_is_refused_and_takes_nothing_from_the_first(source, target, monkeypatch):
    writes, refusals = iter(range(100)), []

    def overtake(_):
        if next(writes) == 2:
            with pytest.raises(UnavailableError, match="was interrupted") as refusal:
                found_ledger(target.client, source.old(2))
            refusals.append(refusal)

    monkeypatch.setattr(bulk_copy, "_WRITERS", 1)
    monkeypatch.setattr(bulk_copy, "fault_point", overtake)
    for _ in range(2):
        assert not found_ledger(target.client, source.old()).notices
    assert refusals and all_values(target) == source.values


def test_a_copy_that_has_lost_its_token_writes_no_more(source, target, monkeypatch):
    writes, at_the_loss = iter(range(100)), {}

    def take_the_token(_):
        if next(writes) == 2:
            target.client.call("kv/put", {"key": bulk_copy.COPIER_KEY, "value": b"another"})
            at_the_loss.update(all_values(target))

    monkeypatch.setattr(bulk_copy, "_WRITERS", 1)
    monkeypatch.setattr(bulk_copy, "fault_point", take_the_token)
    with pytest.raises(UnavailableError, match="was interrupted"):
        found_ledger(target.client, source.old())
    assert all_values(target) == at_the_loss


def test_a_ledger_in_use_keeps_its_runs_and_gains_the_queue_and_the_term(source, target):
    train(target.ledger, "deleted", 4, "running")
    lease_of(target.ledger).store(Lease(term=2, leader=0, queue=("deleted",)))
    found_ledger(target.client, source.old())
    assert steps_by_name(target.ledger) == {"deleted": 4, "long": STEPS}
    merged = lease_of(target.ledger)
    assert (merged.value.term, merged.value.queue) == (7, ("deleted", "long"))
    assert merged.value.drained == ("n1",)
    assert not import_ledger(target.ledger, source.old()).notices
    assert lease_of(target.ledger).number == merged.number


def test_a_simulation_that_its_client_has_left_is_not_queued(target, tmp_path):
    for name in "left", "awaited":
        begun_run(target.ledger.run_log(name), kind="simulate").note(Activity(state="running"))
    lease_of(target.ledger).store(Lease(term=2, leader=0, queue=("awaited",)))
    target.stop(0)
    import_ledger(ledger := DirectoryLedger(tmp_path / "ledger"), target.old())
    assert steps_by_name(ledger) == {"left": 0, "awaited": 0}
    assert lease_of(ledger).value.queue == ("awaited",)


def test_a_repeat_queues_the_runs_that_a_killed_import_has_copied(source, tmp_path, monkeypatch):
    ledger = DirectoryLedger(tmp_path)
    with monkeypatch.context() as patch, pytest.raises(SystemExit):
        patch.setattr("qshard.cluster.etcd.importing.fault_point", sys.exit)
        import_ledger(ledger, source.old())
    assert not import_ledger(ledger, source.old()).notices
    assert lease_of(ledger).value.queue == ("long",)


def test_the_last_steps_before_a_kill_come_from_the_log(target, tmp_path):
    run = train(target.ledger, "run", 2)
    eventually(target.disks[0].applied_index)
    target.processes[0].send_signal(signal.SIGSTOP)
    early = target.disks[0].database.read_bytes()
    target.processes[0].send_signal(signal.SIGCONT)
    commit_step(run)
    target.kill(0)
    target.disks[0].database.write_bytes(early)
    import_ledger(ledger := DirectoryLedger(tmp_path), target.old())
    assert steps_by_name(ledger) == {"run": 3} and target.disks[0].database.read_bytes() == early


def test_a_run_without_an_intact_entry_is_reported(target, tmp_path):
    run = train(target.ledger, "bad", 2)
    for number in run.log.entries():
        flip_a_bit(run.log, number)
    train(target.ledger, "good", 2)
    target.stop(0)
    report = import_ledger(ledger := DirectoryLedger(tmp_path), target.old())
    assert "no intact entry" in report.unread["bad"] and steps_by_name(ledger) == {"good": 2}


def test_a_run_that_is_copied_without_its_problem_and_a_page_is_reported(target, tmp_path):
    run = train(target.ledger, "run", STEPS)
    for item in run.spec.problem, "steps-00000000":
        flip_a_bit(run.log, item)
    target.stop(0)
    reason = import_ledger(DirectoryLedger(tmp_path), target.old()).unread["run"]
    assert "steps 1 to 64" in reason and run.spec.problem in reason


@pytest.fixture
def folder_cluster(tmp_path):
    (ledger := tmp_path / "ledger").mkdir()
    return ClusterFile(
        data_folder=str(tmp_path),
        coordinators=(Coordinator("127.0.0.1", 1),),
        ledger=SharedDirectory(str(ledger)),
    )


def test_the_command_takes_no_drains_from_the_old_cluster(source, folder_cluster):
    import_folders(folder_cluster, [disk.folder for disk in source.disks])
    lease = lease_of(open_ledger(folder_cluster)).value
    assert (lease.queue, lease.drained, lease.requests) == (("long",), (), ())


def test_the_command_gives_a_run_whose_folder_is_lost_its_own_name(
    source, folder_cluster, tmp_path
):
    import_folders(folder_cluster, folders := [disk.folder for disk in source.disks])
    before = steps_by_name(ledger := open_ledger(folder_cluster))
    shutil.rmtree(tmp_path / "ledger/runs/long")
    import_folders(folder_cluster, folders)
    assert steps_by_name(ledger) == before


def test_the_command_says_so_if_the_end_of_a_log_was_not_read(target, folder_cluster, monkeypatch):
    run, disk = train(target.ledger, "run", 2), target.disks[0]
    eventually(lambda: disk.applied_index() == disk.high_water()[1])
    early = disk.database.read_bytes()
    commit_step(run)
    target.kill(0)
    disk.database.write_bytes(early)
    monkeypatch.setattr("qshard.cluster.etcd.folder_copy._run_alone", lambda *_: "out of memory")
    (reason,) = import_folders(folder_cluster, [disk.folder]).unread.values()
    assert "cannot be read to its end" in reason and "out of memory" in reason


def test_an_old_queue_starts_no_run_that_has_come_to_rest_since(source, tmp_path):
    import_ledger(ledger := DirectoryLedger(tmp_path), source.old())
    Run(ledger.run_log("long")).begin_epoch(Activity(state="refused"), [StoredEvent("refusal", "")])
    lease_of(ledger).store(Lease(term=8))
    import_ledger(ledger, source.old())
    assert lease_of(ledger).value.queue == ()


def test_folders_that_cannot_be_imported_are_refused(target, folder_cluster, tmp_path):
    train(target.ledger, "run", 1)
    refusals = {"new": "etcd is running", "ledger": "holds no files", "missing": "not a folder"}
    for name, refusal in refusals.items():
        with pytest.raises(InputError, match=refusal):
            import_folders(folder_cluster, [tmp_path / name])


@pytest.mark.parametrize("number", clusters.RUNS)
def test_stored_clusters_of_every_format_are_imported(folder_cluster, tmp_path, number):
    require_programs("etcd")
    clusters.extract(number, "etcd", backup := tmp_path / "backup")
    report, ledger = import_folders(folder_cluster, [backup]), open_ledger(folder_cluster)
    assert steps_by_name(ledger) == {run.name: run.step for run in report.runs}
    assert sorted(run.name for run in report.runs) == sorted(clusters.RUNS[number])
    assert lease_of(ledger).value.queue == clusters.RUNS[number][:1]
    for name in clusters.RUNS[number]:
        Run(ledger.run_log(name)).begin_epoch()
    assert not import_folders(folder_cluster, [backup]).notices
