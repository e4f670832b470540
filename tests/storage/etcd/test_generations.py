"""Cold starts, each of which founds a generation and imports the last one."""

import errno
import json
import os
import shutil
import signal
from contextlib import closing, contextmanager
from threading import Event

import pytest
from msgspec.structs import replace

from qshard.cluster.etcd import folder_import, member, sealed
from qshard.cluster.etcd.advice import OBEYED_FILE, SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.backends import open_ledger
from qshard.storage.etcd import bulk_copy
from qshard.storage.etcd.generation_record import read_record
from qshard.storage.ledger import FencedError, UnavailableError
from qshard.storage.view import NoSuchRunError, RunView
from qshard.wire.cluster_file import Timeouts
from tests.storage.etcd.test_identity import PATIENT, await_voters, change_hosts, new_host
from tests.storage.etcd.test_member import cut_off_from_peers
from tests.support.etcd import (
    EtcdCluster,
    await_news,
    await_no_old_folders,
    commit_steps,
    eventually,
    saved_steps,
    stored_values,
)
from tests.support.runs import delete_run

MODULES_BY_POINT = {
    "generation.sealed": sealed,
    "generation.entered": member,
    "import.copying": bulk_copy,
    "generation.recording": folder_import,
    "generation.dropping": sealed,
}


@pytest.fixture
def cluster(tmp_path):
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        commit_steps(cluster, 3)
        yield cluster


@contextmanager
def halting_at(point):
    """Nothing gets past the fault point. Gives an event that is set once it is reached."""

    def halt(name, **_):
        if name == point:
            reached.set()
            ended.wait(600)
            raise UnavailableError("halted")

    reached, ended = Event(), Event()
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(MODULES_BY_POINT[point], "fault_point", halt)
        try:
            yield reached
        finally:
            ended.set()


def restart(cluster):
    cluster.stop(*cluster.members)
    cluster.start(*cluster.everyone)


@pytest.mark.parametrize("point", MODULES_BY_POINT)
def test_a_power_cut_during_a_cold_start_costs_nothing_though_it_takes_a_disk(cluster, point):
    before = stored_values(cluster.client, 0, "/qshard")
    with halting_at(point) as reached:
        restart(cluster)
        assert reached.wait(90)
        cluster.stop(0, 1, 2)
    cluster.folders[0] = cluster.folders[0].with_name("replacement")
    restart(cluster)
    assert stored_values(cluster.client, 0, "/qshard") == before
    await_no_old_folders(cluster)


@pytest.mark.parametrize(("size", "point"), [(1, "generation.entered"), (3, "import.copying")])
def test_a_power_cut_during_a_growth_heals(tmp_path, size, point):
    with EtcdCluster(tmp_path, size, **PATIENT) as cluster:
        commit_steps(cluster, 3)
        with halting_at(point) as reached:
            change_hosts(cluster, size, new_host(), new_host())
            assert reached.wait(90)
            cluster.stop(*cluster.everyone)
        restart(cluster)
        assert saved_steps(cluster) == 3
        await_voters(cluster, size + 2)


@pytest.mark.parametrize("size", [1, 3])
def test_a_generation_takes_no_write_and_gives_no_read_until_its_import_is_recorded(tmp_path, size):
    with EtcdCluster(tmp_path, size, **PATIENT) as cluster:
        commit_steps(cluster, 1)
        brief = replace(cluster.file, timeouts=replace(cluster.file.timeouts, ledger_s=1))
        with halting_at("generation.recording") as reached, closing(open_ledger(brief)) as ledger:
            restart(cluster)
            assert reached.wait(90)
            for use in ledger.run_logs, lambda: ledger.run_log("early").put("page", b"lost"):
                with pytest.raises(UnavailableError):
                    use()
        assert saved_steps(cluster) == 1 and cluster.ledger.run_log("early").get("page") is None


def test_a_log_writes_only_to_the_generation_in_which_it_was_read(cluster):
    log = cluster.ledger.run_log("other")
    assert log.append(0, b"first") and log.entries() and log.append(1, b"second")
    log.put("page", b"kept")
    restart(cluster)
    assert log.append(1, b"second"), "a repeated try is told that it has landed"
    assert not log.append(2, b"third")
    for write in lambda: log.put("page", b"stale"), log.discard_objects:
        with pytest.raises(FencedError):
            write()
    assert log.get("page") == b"kept" and max(log.entries()) == 1 and log.append(2, b"third")


def test_no_write_reaches_a_member_that_serves_under_another_cluster_file(tmp_path):
    with EtcdCluster(tmp_path, size=1) as alone:
        hosts = *alone.file.coordinators, new_host(), new_host()
        grown = replace(alone.file, coordinators=hosts, timeouts=Timeouts(ledger_s=1))
        with closing(open_ledger(grown)) as ledger, pytest.raises(UnavailableError):
            ledger.run_log("run").put("page", b"stray")
        assert alone.ledger.run_log("run").get("page") is None


def test_a_deletion_holds_though_a_member_that_has_missed_it_returns(cluster):
    cluster.await_serving(2)
    cluster.stop(2)
    delete_run(cluster.ledger.run_log("run"))
    cluster.stop(0, 1)
    (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
    cluster.start(0, 1)
    eventually((cluster.folders[0] / OBEYED_FILE).exists)
    restart(cluster)
    with pytest.raises(NoSuchRunError):
        RunView(cluster.ledger.run_log("run"))
    await_no_old_folders(cluster)


def test_a_node_keeps_its_old_folder_until_its_own_member_has_the_import(
    cluster, tmp_path, monkeypatch
):
    cluster.await_serving(2)
    with monkeypatch.context() as patch:
        cut_off_from_peers(patch, 2, tmp_path)
        restart(cluster)
        cluster.await_serving(0, 1)
        eventually(lambda: not any(tmp_path.glob("member[01]/sealed.*")))
        cluster.stop(0, 1, 2)
    for folder in cluster.folders[:2]:
        shutil.rmtree(folder)
    (cluster.folders[2] / SOLE_SURVIVOR_FILE).touch()
    restart(cluster)
    assert saved_steps(cluster) == 3


@pytest.mark.parametrize("full", [(0,), (0, 1, 2)])
def test_a_cold_start_on_full_disks_loses_nothing_and_needs_room_on_a_majority(
    cluster, monkeypatch, full
):
    def take_seat_if_there_is_room(disk, seat):
        if cluster.folders.index(disk.folder) in full:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        take_seat(disk, seat)

    take_seat = MemberDisk.take_seat
    with monkeypatch.context() as patch:
        patch.setattr(MemberDisk, "take_seat", take_seat_if_there_is_room)
        restart(cluster)
        for index in full:
            await_news(cluster, rf"{index} has a full disk.* imported\.\* .* moved away")
        if len(full) == 1:
            assert saved_steps(cluster) == 3
    cluster.await_serving(0, 1, 2)
    assert saved_steps(cluster) == 3


@pytest.mark.parametrize("fault", [errno.ENOSPC, errno.EROFS])
def test_a_member_whose_disk_takes_no_writes_holds_up_no_cold_start(cluster, monkeypatch, fault):
    def refusing(write):
        def refuse(disk, *arguments):
            if disk.folder == cluster.folders[0]:
                raise OSError(fault, os.strerror(fault))
            write(disk, *arguments)

        return refuse

    with monkeypatch.context() as patch:
        patch.setattr(MemberDisk, "adopt", refusing(MemberDisk.adopt))
        if fault == errno.EROFS:
            patch.setattr(MemberDisk, "move_to", refusing(MemberDisk.move_to))
        os.kill(cluster.members[0].pid, signal.SIGKILL)
        await_news(cluster, "0 (has a full disk|could not start)")
        commit_steps(cluster, 1)
        cluster.stop(1, 2)
        cluster.start(1, 2)
        assert saved_steps(cluster) == 4
    cluster.await_serving(0)


def test_a_member_whose_file_system_has_failed_holds_up_no_cold_start(cluster, monkeypatch):
    def refusing(call, path_of):
        def refuse(target, *arguments, **options):
            if path_of(target).startswith(str(cluster.folders[0].parent)):
                raise OSError(errno.EROFS, os.strerror(errno.EROFS))
            call(target, *arguments, **options)

        return refuse

    cluster.stop(0)
    (disk := cluster.folders[0].with_name("disk")).mkdir()
    cluster.folders[0] = cluster.folders[0].rename(disk / "etcd")
    cluster.start(0)
    cluster.await_serving(0)
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", refusing(os.fsync, lambda n: os.path.realpath(f"/dev/fd/{n}")))
        for name in "rename", "unlink":
            patch.setattr(os, name, refusing(getattr(os, name), str))
        os.kill(cluster.members[0].pid, signal.SIGKILL)
        await_news(cluster, "0 could not start")
        commit_steps(cluster, 1)
        cluster.stop(1)
        cluster.start(1)
        assert saved_steps(cluster) == 4
    cluster.await_serving(0)


def test_the_owner_lasts_through_cold_starts_and_changes_with_a_restore(cluster):
    owner = read_record(cluster.client).owner
    restart(cluster)
    cluster.await_serving(0)
    assert read_record(cluster.client).owner == owner
    cluster.stop(0, 1, 2)
    cluster.folders = [shutil.copytree(home, home.with_suffix(".copy")) for home in cluster.folders]
    with halting_at("generation.recording") as reached:  # The copies now lie beside own files.
        restart(cluster)
        assert reached.wait(90)
        cluster.stop(0, 1, 2)
    restart(cluster)
    cluster.await_serving(0)
    assert read_record(cluster.client).owner not in ("", owner)


def test_files_that_0_3_0_has_labelled_anew_keep_their_generation(cluster):
    for _ in range(2):
        disks = [*map(MemberDisk, cluster.folders)]
        eventually(lambda disks=disks: all(disk.record for disk in disks))
        seen = read_record(cluster.client).generation, cluster.ledger.high_water()
        cluster.stop(0, 1, 2)
        for disk in disks:
            disk.enter_generation(Generation(ledger="unknown"))
        restart(cluster)
        cluster.await_serving(0, 1, 2)
        assert read_record(cluster.client).covers(*seen)
        commit_steps(cluster, 1)
    assert saved_steps(cluster) == 5


def label_as_released(folder, **label):
    """Leave only the label that 0.3.0 would have, in the form of still earlier releases."""
    for path in (*folder.glob("data/generation*"), *folder.glob("data/record*")):
        path.unlink()
    (folder / "data/generation").write_text(json.dumps(label))


@pytest.mark.parametrize("size", [1, 3])
def test_members_of_an_early_release_that_recorded_no_seats_are_upgraded_to_three(tmp_path, size):
    with EtcdCluster(tmp_path, size, **PATIENT) as cluster:
        commit_steps(cluster, 3)
        eventually(MemberDisk(cluster.folders[0]).applied_index)
        cluster.stop(*cluster.everyone)
        for folder in cluster.folders:
            label_as_released(folder)
        for seat in tmp_path.glob("*/data/seat*"):
            seat.unlink()
        high_water = MemberDisk(cluster.folders[0]).high_water()
        hosts = (*cluster.file.coordinators[:2], new_host(), new_host())[:3]
        cluster.use(replace(cluster.file, coordinators=hosts))
        cluster.folders = [*cluster.folders[:2], tmp_path / "new1", tmp_path / "new2"]
        restart(cluster)
        assert saved_steps(cluster) == 3
        record = read_record(cluster.client)
        assert record.covers_former("", high_water) and record.has_former_mark


def test_a_released_folder_is_named_by_the_generation_that_wrote_it_and_by_its_members(cluster):
    def described(**label):
        disk.enter_generation(Generation(ledger="ours", **label))
        return sealed.describe(disk)

    cluster.stop(0, 1, 2)
    disk = MemberDisk(cluster.folders[0])
    first, high_water = described(), disk.high_water()
    assert described(token="unused", past=(("", high_water),)).generation == first.generation
    later = described(token="used", past=(("", (2, 1)),))
    assert later.generation != first.generation and later.imported[first.generation] == (2, 1)
    disk.take_seat(replace(disk.seat, voters=(disk.seat.address,)))
    assert described().generation != first.generation
