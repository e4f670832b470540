"""What sets off the alarm against a ledger that has gone back, with etcd's answers in hand."""

import asyncio
import shutil
import struct
import time
import zlib
from copy import deepcopy
from errno import ENOSPC
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock, patch

import pytest
from msgspec.structs import replace

from qshard.cluster.coordinator import given_testimony
from qshard.cluster.coordinator.alarm import Alarm, RolledBackError
from qshard.cluster.coordinator.high_water_marks import RaftMarks
from qshard.cluster.coordinator.outbox import Outbox
from qshard.cluster.coordinator.witnesses import Witnesses
from qshard.cluster.etcd import rejoin, witness
from qshard.cluster.etcd.advice import OBEYED_FILE
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.events import Committed, Notice, Process, Result, Verdict
from qshard.cluster.protocol.status import ClusterStatus, JobStatus, LedgerStatus
from qshard.storage.directory import DirectoryLedger
from qshard.storage.etcd.generation_record import FORMER_LEDGER, GenerationRecord
from qshard.wire.cluster_file import ClusterFile, Coordinator, OwnEtcd, Timeouts
from tests.support.runs import create_run

RECORD = GenerationRecord("new", {"old": (3, 100), FORMER_LEDGER + "a" * 16: (7, 900)})


@pytest.fixture
def rig(tmp_path):
    file = ClusterFile(
        data_folder="",
        coordinators=(Coordinator("127.0.0.1", 1, 2, 3, 4),),
        ledger=OwnEtcd(),
        timeouts=Timeouts(heartbeat_s=1e4, silence_s=8e4, lease_s=8e4),
    )
    settings = NodeSettings(
        cluster=file, name="n0", instance="", slots=0, coordinator=0, folder=str(tmp_path)
    )
    settings.etcd_folder.mkdir()
    ledger, witnesses = DirectoryLedger(tmp_path / "ledger"), Witnesses(settings)
    create_run(ledger.run_log("a"))
    ledger.high_water, read_record = Mock(return_value=(2, 50)), Mock(return_value=RECORD)

    def hear(high_water, generation, stamp=0, name="node w"):
        witnesses.hear(name, witness.Testimony(high_water, generation, stamp, witnesses.cluster))

    alarm = Alarm(settings, ledger, RaftMarks(ledger, read_record), witnesses)
    return SimpleNamespace(
        settings=settings,
        alarm=alarm,
        ledger=ledger,
        read_record=read_record,
        witnesses=witnesses,
        hear=hear,
    )


def sounds(alarm):
    try:
        alarm.check()
    except RolledBackError:
        return True
    return False


@pytest.mark.parametrize(
    ("high_water", "generation", "is_lacking"),
    [
        ((2, 50), "new", False),
        ((2, 51), "new", True),
        ((3, 100), "old", False),
        ((3, 101), "old", True),
        ((2, 1), "fork", True),
    ],
)
def test_a_high_water_mark_counts_within_its_generation(rig, high_water, generation, is_lacking):
    rig.hear(high_water, generation)
    assert sounds(rig.alarm) == is_lacking


def file_of_0_3_0(high_water, ledger):
    record = struct.pack("<QQ?16s", *high_water, ledger is not None, (ledger or "").encode())
    return record + zlib.crc32(record).to_bytes(4)


@pytest.mark.parametrize(
    ("data", "is_lacking"),
    [
        (file_of_0_3_0((7, 900), "a" * 16), False),
        (file_of_0_3_0((7, 901), "a" * 16), True),
        (file_of_0_3_0((2, 9), "b" * 16), True),
        (file_of_0_3_0((7, 900), None), False),
        (struct.pack("<QQ", 7, 900), False),
        (struct.pack("<QQ", 7, 901), True),
    ],
    ids=range(6),
)
def test_high_water_mark_files_of_earlier_releases_count(rig, tmp_path, data, is_lacking):
    (path := tmp_path / witness.HIGH_WATER_FILE).write_bytes(data)
    rig.alarm.check()
    rig.witnesses.hear("node w", witness.recall(path))
    assert sounds(rig.alarm) == is_lacking
    witness.remember(path, rig.alarm.testimony)
    assert witness.recall(path) == rig.alarm.testimony


def test_a_node_whose_folder_served_another_cluster_stops_nothing(rig):
    foreign = witness.Testimony((9, 9), "other", 0, "stranger")
    rig.alarm.check()
    assert asyncio.run(rig.alarm.admits("node w", foreign)) and not sounds(rig.alarm)


@pytest.mark.parametrize(("generation", "is_lacking"), [("ledger-alater", True), ("other", False)])
def test_a_witness_of_this_ledger_counts_under_a_new_secret(rig, generation, is_lacking):
    rig.read_record.return_value = GenerationRecord("ledger-arestored")
    rig.witnesses.hear("node w", witness.Testimony((9, 9), generation, 0, "former"))
    assert sounds(rig.alarm) == is_lacking


def test_each_generation_of_etcd_begins_with_its_ledgers_digits(monkeypatch):
    monkeypatch.setattr(rejoin, "ledgers_in", lambda _: {"0123456789abcdef"})
    assert rejoin.new_proposal({}, (), "f" * 16).generation.token == "01234567ffffffff"


def status_with(step):
    jobs = (JobStatus("a", "running", step),)
    return ClusterStatus(Process("n0", 1), 1, (), (), (), jobs, LedgerStatus("bucket"), ())


@pytest.mark.parametrize(
    ("message", "waits"),
    [
        *((Mock(kind), True) for kind in (calls.Answers, Result, Verdict)),
        (status_with(step=1), True),
        (status_with(step=0), False),
        (Mock(Notice), False),
    ],
)
def test_every_reply_that_names_a_step_waits_for_its_witnesses(rig, message, waits):
    sent, record = [], AsyncMock()

    async def answer():
        checking = asyncio.create_task(rig.alarm.keep_checking(record))
        (outbox := Outbox(Mock(post=sent.append), rig.alarm)).post(message)
        await outbox.flush()
        checking.cancel()

    asyncio.run(answer())
    assert (record.await_count, sent[waits:]) == (waits, [message])


def test_a_cluster_status_that_gets_no_mark_says_why():
    sent, alarm = [], Mock(catch_up=AsyncMock(return_value=False), complaint="no disk")

    async def answer():
        (outbox := Outbox(Mock(post=sent.append), alarm)).post(status_with(step=1))
        await outbox.flush()

    asyncio.run(answer())
    assert [each.ledger.trouble for each in sent] == ["no disk"]


def test_a_high_water_mark_is_never_taken_for_that_of_the_next_generation(rig):
    rig.alarm.check()
    rig.ledger.high_water.side_effect = [(2, 60), (2, 7)]
    rig.read_record.return_value = replace(RECORD, generation="next")
    rig.alarm.check()
    assert (rig.alarm.testimony.generation, rig.alarm.testimony.high_water) == ("next", (2, 7))


def test_what_is_heard_during_a_reading_waits_for_the_next(rig):
    rig.alarm.check()
    rig.ledger.high_water.side_effect = lambda: rig.hear((2, 51), "new") or (2, 50)
    assert [sounds(rig.alarm), sounds(rig.alarm)] == [False, True]


def test_an_override_silences_only_what_was_recorded_before_it(rig, tmp_path):
    """The ledger is a backup from before two earlier overrides."""
    rig.hear((2, 9), "discarded", stamp=2)
    assert sounds(rig.alarm)
    (word := tmp_path / "etcd" / OBEYED_FILE).touch()
    rig.alarm._obey()
    rig.hear((2, 9), "discarded earlier", stamp=1, name="node late")
    assert not sounds(rig.alarm) and not word.exists()
    rig.hear((2, 51), "new", rig.alarm.testimony.stamp)
    assert sounds(rig.alarm)


def obey(rig, folder):
    (folder / "etcd" / OBEYED_FILE).touch()
    rig.alarm._obey()


def test_a_word_for_a_copy_silences_nothing_that_its_original_did_later(rig, tmp_path):
    obey(rig, tmp_path)
    (tmp_path / "ledger/cluster").rename(tmp_path / "copy")
    rig.read_record.return_value = GenerationRecord("original")
    rig.alarm.check()
    rig.witnesses.hear("node w", rig.alarm.testimony)
    (tmp_path / "copy").rename(tmp_path / "ledger/cluster")
    rig.read_record.return_value = RECORD
    assert sounds(rig.alarm)


def test_a_second_restore_silences_the_absent_witnesses_of_the_first(rig, tmp_path):
    obey(rig, tmp_path)
    rig.alarm.check()
    absent = rig.alarm.testimony
    shutil.rmtree(tmp_path / "ledger/cluster")
    rig.read_record.return_value = GenerationRecord("second")
    obey(rig, tmp_path)
    rig.witnesses.hear("node w", absent)
    assert not sounds(rig.alarm)


def test_a_word_silences_a_witness_whose_leader_had_a_fast_clock(rig, tmp_path):
    rig.hear((2, 99), "new", stamp=2 * time.time_ns() // 1000)
    obey(rig, tmp_path)
    assert not sounds(rig.alarm)
    rig.hear((2, 51), "new", rig.alarm.testimony.stamp)
    assert sounds(rig.alarm)


def test_a_ledger_that_never_had_a_run_is_not_held_against_another(rig, tmp_path):
    shutil.rmtree(tmp_path / "ledger/runs")
    rig.alarm.check()
    rig.witnesses.hear("node w", rig.alarm.testimony)
    rig.read_record.return_value = GenerationRecord("real")
    assert not sounds(rig.alarm)


def test_only_the_furthest_of_many_witnesses_are_kept(rig):
    rig.hear((2, 51), "new")
    for number in range(1000):
        rig.hear((2, 50), "new", name=f"node spot-{number}")
    assert len(rig.witnesses.testimonies()) == 5
    with pytest.raises(RolledBackError, match=r"known to node w\. "):
        rig.alarm.check()


def test_a_client_gets_each_step_after_a_high_water_mark_that_was_read_after_its_commit(rig):
    """The second step is committed while the high-water mark for the first is being read."""
    sent, first, second = [], Mock(Committed), Mock(Committed)
    rig.alarm.check()

    async def answer():
        outbox, loop = Outbox(Mock(post=sent.append), rig.alarm), asyncio.get_running_loop()

        def marks():
            loop.call_soon_threadsafe(outbox.post, second)
            loop.call_soon_threadsafe(outbox.post, calls.Standby())
            yield from [(2, 51), (2, 52)]

        rig.ledger.high_water.side_effect = marks()
        checking = asyncio.create_task(rig.alarm.keep_checking(AsyncMock()))
        outbox.post(first)
        await outbox.flush()
        checking.cancel()

    asyncio.run(answer())
    assert [sent[0].seen.high_water, sent[1]] == [(2, 51), first]
    assert [sent[2].seen.high_water, sent[3], type(sent[4])] == [(2, 52), second, calls.Standby]


def test_a_status_waits_for_the_workers_only_if_it_shows_a_new_step(rig):
    entry, record = create_run(rig.ledger.run_log("b")).entry, AsyncMock()
    later = replace(entry, milestone=entry.milestone + 1)
    asked = [(entry, "running")] * 3 + [(later, "running")] * 2 + [(later, "stopped")] * 2

    async def answer():
        checking, waits = asyncio.create_task(rig.alarm.keep_checking(record)), []
        for each in asked:
            before = record.await_count, rig.read_record.call_count
            outbox = Outbox(Mock(), rig.alarm)
            outbox.post(calls.Description(*each))
            await outbox.flush()
            assert rig.read_record.call_count > before[1], "the ledger is checked for every answer"
            waits.append(record.await_count - before[0])
        checking.cancel()
        return waits

    assert asyncio.run(answer()) == [1, 0, 0, 1, 0, 1, 1]


def test_a_client_is_told_no_step_whose_high_water_mark_cannot_be_read():
    sent = []

    async def answer():
        alarm = Mock(catch_up=AsyncMock(return_value=False), complaint="")
        outbox = Outbox(Mock(post=sent.append), alarm)
        outbox.post(Mock(Committed))
        await outbox.flush()
        outbox.post(calls.Done())

    asyncio.run(answer())
    assert [*map(type, sent)] == [calls.Standby]


def test_a_leader_passes_on_no_high_water_mark_of_a_ledger_that_went_back_under_it(rig):
    rig.alarm.check()
    rig.read_record.return_value = GenerationRecord("next", {"new": (2, 49)})

    async def lead():
        checking = asyncio.create_task(rig.alarm.keep_checking(AsyncMock()))
        waiting = asyncio.create_task(rig.alarm.catch_up())
        await asyncio.wait([checking, waiting], return_when=asyncio.FIRST_COMPLETED)
        return checking.done() and checking.exception()

    assert isinstance(asyncio.run(lead()), RolledBackError)
    assert rig.alarm.testimony.generation == "new"


def test_a_damaged_count_of_overrides_holds_nothing_up(rig):
    rig.ledger.cluster_log("alarm").append(0, b"damaged")
    assert not sounds(rig.alarm)


def admits(rig, seen):
    """Whether a leader serves this witness, after any check that it asks for."""
    rig.alarm.catch_up = AsyncMock(side_effect=lambda: not sounds(rig.alarm))
    return asyncio.run(rig.alarm.admits("node w", seen))


def told_at(rig, high_water):
    rig.ledger.high_water.return_value = high_water
    rig.alarm.check(is_leading=True)
    return rig.alarm.testimony


def go_back_with_memory(rig, leads_again=True):
    """Return what an absent witness was told, once the restored leader has gone further."""
    told_at(rig, (2, 40))
    memory, stamps = deepcopy((rig.alarm._checked, rig.alarm._given)), stamps_of(rig)
    snapshot = shutil.copytree(stamps, stamps.with_name("snapshot"))
    absent = told_at(rig, (2, 50))
    rig.alarm._checked, rig.alarm._given = memory
    shutil.rmtree(stamps)
    snapshot.rename(stamps)
    if leads_again:
        with patch("time.time_ns", return_value=1000 * absent.stamp + 10**6):
            told_at(rig, (2, 60))
    return absent


def stamps_of(rig):
    return Path(rig.settings.folder, "ledger/cluster/stamps")


def change_leader(rig):
    rig.alarm = Alarm(rig.settings, rig.ledger, rig.alarm._marks, Witnesses(rig.settings))


def test_a_member_that_went_back_with_its_memory_is_noticed_after_it_has_caught_up(rig, tmp_path):
    absent = go_back_with_memory(rig)
    for number in range(10):
        rig.witnesses.hear(f"node {number}", rig.alarm.testimony)
    assert admits(rig, rig.alarm.testimony)
    assert not admits(rig, absent) and sounds(rig.alarm)
    obey(rig, tmp_path)
    assert admits(rig, absent) and not sounds(rig.alarm)


@pytest.mark.parametrize("leads_again", [False, True])
@pytest.mark.parametrize("since", ["nothing", "many stamps", "a cold start"])
def test_a_restore_with_memory_is_noticed_by_the_next_leader(rig, monkeypatch, leads_again, since):
    monkeypatch.setattr(given_testimony, "_PAGE_STAMPS", 2)
    absent = go_back_with_memory(rig, leads_again)
    change_leader(rig)
    told = [told_at(rig, (2, index)) for index in range(61, 62 if since == "nothing" else 72)]
    if since == "a cold start":
        rig.read_record.return_value = GenerationRecord("next", {"new": (2, 80)})
    change_leader(rig)
    told_at(rig, (2, 80))
    assert all(admits(rig, seen) for seen in told) and not admits(rig, absent)


@pytest.mark.parametrize("fault", ["removed", "newest damaged", "page lost", "full disk"])
def test_stamps_that_a_fault_has_cost_raise_no_alarm(rig, monkeypatch, fault):
    monkeypatch.setattr(given_testimony, "_PAGE_STAMPS", 2)
    told = [told_at(rig, (2, index)) for index in range(40, 48)]
    if fault == "removed":
        shutil.rmtree(stamps_of(rig))
    elif fault == "newest damaged":
        for path in sorted(stamps_of(rig).glob("log/*"))[-2:]:
            path.write_bytes(b"damaged")
    elif fault == "page lost":
        (stamps_of(rig) / "objects/page-1").unlink()
    else:
        with patch("qshard.storage.directory.write_new_file", side_effect=OSError(ENOSPC, "")):
            told.append(told_at(rig, (2, 48)))
    for index in 50, 51, 52:
        change_leader(rig)
        told.append(told_at(rig, (2, index)))
    change_leader(rig)
    told_at(rig, (2, 53))
    assert all(admits(rig, seen) for seen in told)


def test_the_stamps_of_a_folder_that_is_imported_late_raise_no_alarm(rig, tmp_path):
    told_at(rig, (2, 40))
    old_copy = shutil.copytree(stamps_of(rig), tmp_path / "old")
    later = told_at(rig, (2, 50))
    shutil.rmtree(stamps_of(rig))
    old_copy.rename(stamps_of(rig))
    rig.read_record.return_value = GenerationRecord("next", {"new": (2, 50)})
    change_leader(rig)
    told_at(rig, (2, 9))
    assert admits(rig, later)


def test_what_was_really_told_is_never_taken_for_forgotten(rig, monkeypatch):
    """By an earlier process, by a rival that has not yet stepped down, or long ago."""
    monkeypatch.setattr(given_testimony, "_PAGE_STAMPS", 2)
    monkeypatch.setattr(given_testimony, "_KEPT_PAGES", 4)
    told, marks = [told_at(rig, (2, 50))], rig.alarm._marks
    rival, own = (
        Alarm(replace(rig.settings, coordinator=index), rig.ledger, marks, rig.witnesses)
        for index in (1, 0)
    )
    for index in range(51, 71):
        rig.alarm = rival if index % 2 else own
        told.append(told_at(rig, (2, index)))
    assert all(admits(rig, seen) for seen in told)
    assert len([*stamps_of(rig).glob("objects/*")]) == 4


def test_a_ledger_that_never_had_a_run_admits_a_node_with_a_high_water_mark_from_0_4_0(
    rig, tmp_path
):
    shutil.rmtree(tmp_path / "ledger/runs")
    rig.alarm.check()
    assert rig.alarm._holds(witness.Testimony((2, 40), "new"))


def test_the_witness_that_ends_a_leader_stops_the_next_process_too(rig):
    rig.hear((2, 51), "new")
    with pytest.raises(RolledBackError):
        rig.alarm._check_as_leader()
    successor = Alarm(rig.settings, rig.ledger, rig.alarm._marks, Witnesses(rig.settings))
    successor.inherit_objection()
    assert sounds(successor)


def test_a_report_waits_for_its_high_water_mark_as_long_as_the_ledger_may_take(rig, monkeypatch):
    rig.alarm._timeouts = Timeouts(lease_s=5, ledger_s=30)
    monkeypatch.setattr("qshard.wire.clock.wait_for", AsyncMock(side_effect=lambda _, s: s > 20))
    assert asyncio.run(rig.alarm.catch_up())
