"""The high-water marks by which witnesses notice that a folder or a site's etcd has gone back."""

import errno
import os
import shutil
from pathlib import Path
from unittest.mock import Mock

import pytest

from qshard.cluster.coordinator import high_water_marks
from qshard.cluster.coordinator.high_water_marks import CountedMarks
from qshard.storage.directory import DirectoryLedger
from qshard.storage.ledger import NOWHERE, UnavailableError, UnreadableError
from tests.support.runs import begun_run, commit_step, create_run, fill_disk


@pytest.fixture
def folder(tmp_path):
    DirectoryLedger(tmp_path / "ledger").cluster_log("leader").append(0, b"")
    return tmp_path / "ledger"


def lead(folder):
    (marks := CountedMarks(DirectoryLedger(folder))).read()
    return marks


def report(marks):
    marks.advance()
    record, high_water = marks.read()
    return record.generation, high_water


def holds(marks, seen):
    record, high_water = marks.read()
    return record.covers(*seen, high_water)


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_ledger_that_went_back_never_overtakes_its_witness(folder, tmp_path, has_new_leader):
    kept = report(leader := lead(folder))
    shutil.copytree(folder, tmp_path / "snapshot")
    lost = report(leader)
    shutil.rmtree(folder)
    (tmp_path / "snapshot").rename(folder)
    leader = lead(folder) if has_new_leader else leader
    for _ in range(3):
        assert holds(leader, report(leader)) and holds(leader, kept) and not holds(leader, lost)


def test_a_witness_from_long_ago_raises_no_alarm(folder, monkeypatch):
    monkeypatch.setattr(high_water_marks, "_KEPT_GENERATIONS", 2)
    seen = [report(lead(folder)) for _ in range(6)]
    assert all(holds(lead(folder), each) for each in seen)
    assert len(lead(folder).read()[0].imported) == 2


def test_two_leaders_that_take_turns_raise_no_alarm(folder):
    seen = [report(leader) for leader in [lead(folder), lead(folder)] * 3]
    assert all(holds(lead(folder), each) for each in seen)


def test_a_full_disk_can_still_be_reported_from(folder, at_point):
    before = report(leader := lead(folder))
    at_point("ledger.writing", fill_disk)
    assert report(leader) == before != report(leader)


def test_a_full_ledger_of_0_4_0_can_be_led_and_hides_no_rollback(folder, tmp_path, at_point):
    create_run(DirectoryLedger(folder).run_log("a"))
    later = report(lead(shutil.copytree(folder, tmp_path / "later")))
    at_point("ledger.writing", fill_disk)
    record, high_water = (leader := CountedMarks(DirectoryLedger(folder))).read()
    assert high_water == NOWHERE and not record.covers(*later, high_water)
    assert report(leader)[1] > NOWHERE


def forbid_marks(patch):
    def link(source, target):
        if "position" in target.parts:
            raise OSError(errno.EPERM, os.strerror(errno.EPERM))
        real_link(source, target)

    real_link = os.link
    patch.setattr(os, "link", link)


def test_no_step_is_reported_while_the_high_water_mark_and_the_lease_stand_still(
    folder, monkeypatch
):
    leader, run = lead(folder), begun_run(DirectoryLedger(folder).run_log("a"))
    forbid_marks(monkeypatch)
    report(leader)
    commit_step(run)
    with pytest.raises(UnavailableError):
        report(leader)


def test_a_backup_from_before_the_high_water_marks_were_lost_does_not_hold_later_steps(tmp_path):
    found(folder := tmp_path / "new")
    create_run(DirectoryLedger(folder).run_log("a"))
    backup = shutil.copytree(folder, tmp_path / "backup")
    shutil.rmtree(folder / "cluster/position")
    assert not holds(lead(backup), report(lead(folder)))


@pytest.mark.parametrize("has_new_leader", [False, True])
def test_a_sites_etcd_whose_high_water_marks_were_deleted_keeps_its_identity(
    tmp_path, has_new_leader
):
    """A folder in a wrapper stands for a ledger of another kind."""

    def lead_site(folder):
        (marks := CountedMarks(Mock(wraps=DirectoryLedger(folder), high_water_file=None))).found()
        marks.read()
        return marks

    leader = lead_site(folder := tmp_path / "ledger")
    DirectoryLedger(folder).cluster_log("leader").append(0, b"")
    seen = [report(leader)]
    snapshot = shutil.copytree(folder, tmp_path / "snapshot")
    for _ in range(2):
        leader = lead_site(folder)
        seen += [report(leader) for _ in range(3)]
        shutil.rmtree(folder / "cluster/position")
        leader = lead_site(folder) if has_new_leader else leader
        seen.append(report(leader))
        assert all(holds(leader, each) for each in seen)
    assert len({generation[:8] for generation, _ in seen}) == 1
    assert [holds(lead_site(snapshot), each) for each in seen] == [True] + [False] * 8
    shutil.rmtree(snapshot / "cluster/position")
    assert not any(holds(lead_site(snapshot), each) for each in seen[1:])


def lose_marks(folder, how):
    if how == "removed":
        shutil.rmtree(folder / "cluster/position")
    for entry in folder.glob("cluster/position/log/*"):
        entry.write_bytes(b"damaged")


@pytest.mark.parametrize("how", ["removed", "damaged"])
@pytest.mark.parametrize("has_new_leader", [False, True])
def test_lost_high_water_marks_raise_no_alarm(folder, how, has_new_leader):
    seen = [report(lead(folder)), report(leader := lead(folder))]
    for _ in range(2):
        seen += [report(leader) for _ in range(3)]
        lose_marks(folder, how)
        record, high_water = CountedMarks(DirectoryLedger(folder)).peek()
        assert all(record.covers(*each, high_water) for each in seen)
        leader = lead(folder) if has_new_leader else leader
        assert all(holds(leader, each) for each in [*seen, report(leader)])


@pytest.mark.parametrize("how", ["removed", "damaged"])
@pytest.mark.parametrize("is_lost_first", [False, True])
def test_lost_high_water_marks_hide_no_rollback(tmp_path, how, is_lost_first):
    leader = found(folder := tmp_path / "new")
    for _ in range(5):
        report(leader)
    if is_lost_first:
        lose_marks(folder, how)
        report(leader := lead(folder))
    backup = shutil.copytree(folder, tmp_path / "backup")
    later = report(leader)
    if not is_lost_first:
        lose_marks(backup, how)
    assert not holds(lead(backup), later)


def test_a_hard_linked_backup_keeps_its_own_last_high_water_mark(tmp_path):
    report(leader := found(folder := tmp_path / "new"))
    backup = shutil.copytree(folder, tmp_path / "backup", copy_function=os.link)
    later = report(leader)
    lose_marks(backup, "removed")
    assert not holds(lead(backup), later)


def test_nothing_is_reported_while_only_the_high_water_mark_takes_no_writes(folder, monkeypatch):
    before = report(leader := lead(folder))
    with monkeypatch.context() as patch:
        forbid_marks(patch)
        assert report(leader) == report(leader) == before
        DirectoryLedger(folder).cluster_log("leader").append(1, b"")
        for _ in range(2):
            with pytest.raises(UnavailableError, match="position/log"):
                report(leader)
    assert report(leader) != before


def test_a_read_error_is_waited_for_and_the_ledger_keeps_its_identity(folder, monkeypatch):
    def read_bytes(path):
        if path.stem == newest.stem:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read(path)

    seen, read = report(lead(folder)), Path.read_bytes
    newest = max(folder.glob("cluster/position/log/*"))
    with monkeypatch.context() as patch:
        patch.setattr(Path, "read_bytes", read_bytes)
        with pytest.raises(UnreadableError, match=newest.stem):
            lead(folder)
    assert holds(lead(folder), seen)


def found(folder):
    """Start a new ledger, whose first leader ends just after it has written its lease."""
    CountedMarks(ledger := DirectoryLedger(folder)).found()
    ledger.cluster_log("leader").append(0, b"")
    return lead(folder)


@pytest.mark.parametrize("has_run", [False, True])
def test_a_ledger_that_was_led_without_high_water_marks_is_no_fresh_start(folder, has_run):
    if has_run:
        create_run(DirectoryLedger(folder).run_log("a"))
    seen = report(lead(folder))
    shutil.rmtree(folder / "cluster/position")
    (folder / "cluster/leader/position").unlink()
    report(leader := lead(folder))
    assert not holds(leader, seen)
    shutil.rmtree(folder)
    assert holds(found(folder), seen)


def test_a_snapshot_of_0_4_0_without_runs_does_not_hold_later_steps(folder, tmp_path):
    snapshot = shutil.copytree(folder, tmp_path / "snapshot")
    leader = lead(folder)
    create_run(DirectoryLedger(folder).run_log("a"))
    seen = report(leader)
    shutil.rmtree(folder)
    assert not holds(lead(snapshot.rename(folder)), seen)


def test_a_ledger_of_0_4_0_ignores_the_witnesses_of_another_folder(folder, tmp_path):
    spare = shutil.copytree(folder, tmp_path / "spare")
    create_run(DirectoryLedger(folder).run_log("a"))
    assert holds(lead(folder), report(lead(spare)))


@pytest.mark.parametrize("has_run", [False, True])
def test_a_ledger_of_0_4_0_ignores_the_witnesses_of_a_new_one_with_runs(folder, tmp_path, has_run):
    spare = found(tmp_path / "spare")
    for each in [tmp_path / "spare", folder][: 1 + has_run]:
        create_run(DirectoryLedger(each).run_log("a"))
    assert holds(lead(folder), report(spare))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it may be the other's snapshot")
def test_two_ledgers_of_0_4_0_with_runs_ignore_each_others_witnesses(folder, tmp_path):
    spare = shutil.copytree(folder, tmp_path / "spare")
    for each in folder, spare:
        create_run(DirectoryLedger(each).run_log(each.name))
    assert holds(lead(folder), report(lead(spare)))
