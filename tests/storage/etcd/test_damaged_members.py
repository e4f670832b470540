"""Each member in turn comes back from a power cut with a damaged, old or empty disk."""

import asyncio
import mmap
import os
import random
import re
import shutil
import signal
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress

import pytest
import xxhash

from qshard.cluster.etcd import launch, witness
from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.audit import AuditResult, _judge, audit
from qshard.cluster.etcd.auditor import Auditor
from qshard.cluster.etcd.generation import Generation
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.offline_copy import StoppedLedger
from qshard.cluster.etcd.wal import crc32c
from qshard.storage.etcd.client import RejectedError
from qshard.storage.etcd.majority import Majority
from qshard.storage.etcd.voters import Voters
from qshard.storage.ledger import UnavailableError
from qshard.storage.view import RunView
from tests.support.etcd import (
    EtcdCluster,
    await_news,
    await_no_old_folders,
    commit_steps,
    eventually,
    saved_steps,
)
from tests.support.runs import begun_run, commit_step

BLOCK = 4096
FAULTS = "bit in log", "block of log", "bit in database", "block of database", "old", "empty"


def log_file(folder):
    return max(folder.glob("data/member/wal/*.wal"))


def overwrite(path, start, change):
    with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
        new = change(data[start : start + BLOCK])
        data[start : start + len(new)] = new


def damage(folder, fault, rng):
    path = log_file(folder) if "log" in fault else folder / "data/member/snap/db"
    with path.open("rb") as file:
        data = file.read(8 << 20)
    # Near the ledger's own keys, and not in free space.
    start = rng.choice([found.start() for found in re.finditer(b"/qshard/", data)])
    if "bit" in fault:
        overwrite(
            path,
            start + rng.randrange(-30, 90),
            lambda old: bytes([old[0] ^ 1 << rng.randrange(8)]),
        )
    else:
        overwrite(path, start - start % BLOCK, lambda _: bytes(BLOCK))


def flip_counter(folder):
    """In every version of the run's next number."""
    path = folder / "data/member/snap/db"
    pattern = rb"/next/runs/run/run-\w+\x10.{4,12}?\*[\x01\x02]\d"
    ends = [found.end() for found in re.finditer(pattern, path.read_bytes(), re.DOTALL)]
    assert ends
    for end in ends:
        overwrite(path, end - 1, lambda old: bytes([old[0] ^ 2]))


def restart_damaged(cluster, index):
    """Its node lives on, so that no new generation mends the damage."""
    os.kill(pid := cluster.members[index].pid, signal.SIGSTOP)
    flip_counter(cluster.folders[index])
    os.kill(pid, signal.SIGKILL)
    eventually(lambda: cluster.members[index].pid not in (None, pid))


def await_applied(cluster, *indices):
    """Until the files rest. A database notes how far it is only when a key is written."""
    _, index = max(MemberDisk(cluster.folders[i]).high_water() for i in cluster.members)
    cluster.ledger.run_log("filler").put("note", b"")
    eventually(lambda: all(MemberDisk(cluster.folders[i]).applied_index() > index for i in indices))


def are_alike(cluster):
    """All serve the same keys, values and revisions. One may be stopped at any moment."""
    everything = {"key": b"\0", "range_end": b"\0"}
    try:
        answers = [
            cluster.client.call_member(m, "kv/range", everything, 5) for m in cluster.everyone
        ]
    except UnavailableError:
        return False
    first, *others = ((each["header"]["revision"], each.get("kvs")) for each in answers)
    return all(each == first for each in others)


def write_without(cluster, lagging, victim, filler, suspects):
    """Commits three steps. Returns whether the laggards have missed them.

    Damage of an earlier trial that changed no key may end a member's etcd only now. Most members
    are then out. The ledger must say that it waits, and be whole again when they return.
    """

    def write():
        cluster.ledger.run_log("filler").put("filler", filler)
        commit_steps(cluster, 3)
        await_applied(cluster, victim)

    def lost_suspects():
        news = "\n".join(cluster.news[since:])
        return {m for m in suspects if re.search(f"{m} exited with(.|\n)*{m} waits: ", news)}

    since = len(cluster.news)
    cluster.stop(*lagging)
    with ThreadPoolExecutor(1) as pool:
        writing = pool.submit(write)
        eventually(lambda: writing.done() or lost_suspects(), 600)
        if lost := lost_suspects():
            cluster.start(*lagging)
        writing.result()
    if lost:
        eventually(lambda: are_alike(cluster), 240)
        suspects -= lost
    return not lost


def run_trials(folder, size, seed, faults):
    """A wait must be announced, and the operator's word must then lose nothing."""
    rng, confirmed, words, repeats, suspects = random.Random(seed), 0, 0, 0, set()
    with EtcdCluster(folder, size, regroup_s=5, ledger_s=90) as cluster:
        for trial, fault in enumerate(faults):
            victim = (seed + trial + trial // len(FAULTS)) % size
            home, old = cluster.folders[victim], folder / "old"
            if fault == "old":
                cluster.stop(victim)
                shutil.copytree(home / "data", old, ignore=shutil.ignore_patterns("*.tmp"))
                cluster.start(victim)
                cluster.await_serving(victim)
            lagging = rng.sample([m for m in cluster.everyone if m != victim], size // 2)
            commit_steps(cluster, 2)
            filler = rng.randbytes(3 * BLOCK)
            while not write_without(cluster, lagging, victim, filler, suspects):
                confirmed, repeats = confirmed + 3, repeats + 1
            confirmed += 5
            cluster.stop(*cluster.members)
            if fault in ("old", "empty"):
                shutil.rmtree(home / "data")
                if fault == "old":
                    old.rename(home / "data")
            else:
                damage(home, fault, rng)
            cluster.news.append(f"--- {fault} on {victim}, while {lagging} lag")
            since = len(cluster.news)
            cluster.start(*rng.sample(cluster.everyone, size))

            def is_whole(since=since):
                nonlocal words
                if any(
                    "cannot be read to its end" in line for line in cluster.news[since:][-size:]
                ):
                    words += not (word := cluster.folders[0] / SOLE_SURVIVOR_FILE).exists()
                    word.touch()
                return are_alike(cluster)

            eventually(is_whole, 240)
            assert saved_steps(cluster) == confirmed
            if "database" in fault:
                suspects.add(victim)
            elif fault == "empty":
                suspects.discard(victim)
            for kept in folder.glob("*/superseded*"):
                shutil.rmtree(kept)
    print(f"{len(faults)} trials, of which {words} needed an operator's word, {repeats} repeats")


@pytest.mark.parametrize(("size", "faults"), [(3, FAULTS), (5, ["block of log"])])
def test_no_confirmed_step_is_lost_or_hidden(tmp_path, size, faults):
    run_trials(tmp_path, size, 0, faults)


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(1, 14))
@pytest.mark.parametrize("size", [3, 5])
def test_no_confirmed_step_is_lost_or_hidden_in_312_trials(tmp_path, size, seed):
    run_trials(tmp_path, size, seed, FAULTS * 2)


def test_a_member_whose_database_is_outvoted_joins_afresh_but_not_beside_a_tie(tmp_path):
    with EtcdCluster(tmp_path, regroup_s=600, ledger_s=90) as cluster:
        commit_steps(cluster, 12)
        await_applied(cluster, 0, 1, 2)
        cluster.stop(0)
        flip_counter(cluster.folders[0])
        cluster.start(0)
        await_news(cluster, "0 is stopped, since its database differs")
        eventually(lambda: are_alike(cluster))
        assert saved_steps(cluster) == 12 and (cluster.folders[0] / "superseded").exists()

        await_applied(cluster, 0, 1, 2)
        cluster.stop(1)
        shutil.rmtree(cluster.folders[1])
        restart_damaged(cluster, 0)
        cluster.start(1)
        await_news(cluster, r"1 waits to join: the databases of members \[0, 2\] differ")
        cluster.stop(0)
        shutil.rmtree(cluster.folders[0])
        cluster.start(0)
        (cluster.folders[2] / SOLE_SURVIVOR_FILE).touch()
        eventually(lambda: are_alike(cluster))
        assert saved_steps(cluster) == 12


def test_a_running_member_that_falls_out_of_step_is_outvoted(tmp_path):
    with EtcdCluster(tmp_path, regroup_s=600, ledger_s=90) as cluster:
        run = begun_run(cluster.ledger.run_log("run"))
        commit_step(run)
        for _ in range(2):  # The second write drives the step out of etcd's caches.
            await_applied(cluster, 0, 1, 2)
        eventually(lambda: cluster.members[1]._auditor.due_at)
        flip_counter(cluster.folders[1])
        counters = {"key": b"/qshard/next/", "range_end": b"/qshard/next0"}
        sound, damaged = (cluster.client.call_member(m, "kv/range", counters, 30) for m in (0, 1))
        assert sound["kvs"] != damaged["kvs"]
        commit_step(run)
        await_news(cluster, "1 is stopped, since its database differs")
        eventually(lambda: are_alike(cluster))
        cluster.stop(2)
        assert saved_steps(cluster) == 2


def test_a_record_that_has_lost_its_key_is_outvoted(tmp_path):
    """The bit is in the tag of that field."""
    with EtcdCluster(tmp_path, regroup_s=600, ledger_s=90) as cluster:
        commit_steps(cluster, 2)
        for _ in range(2):
            await_applied(cluster, 0, 1, 2)
        eventually(lambda: cluster.members[0]._auditor.due_at)
        key, path = b"/qshard/next/runs/run", cluster.folders[0] / "data/member/snap/db"
        for found in re.finditer(re.escape(bytes([10, len(key)]) + key), path.read_bytes()):
            overwrite(path, found.start(), lambda old: bytes([old[0] ^ 64]))
        assert "key" not in cluster.client.call_member(0, "kv/range", {"key": key}, 30)["kvs"][0]
        cluster.ledger._client._order.sort()
        assert saved_steps(cluster) == 2
        cluster.members[0]._auditor.due_at = 0.0
        await_news(cluster, "0 is stopped, since its database differs")


@contextmanager
def damaged_leader_and_laggard(folder, monkeypatch, laggard):
    """Member 0 is damaged, 1 is sound, and 2 is so far behind that it needs a snapshot."""
    monkeypatch.setitem(launch._SETTINGS, "snapshot-count", 20)
    cluster = EtcdCluster(folder, regroup_s=600, ledger_s=600)
    cluster.folders = [folder / f"node{index}/etcd" for index in range(3)]
    with cluster:
        commit_steps(cluster, 2)
        cluster.await_serving(2)
        if laggard == "stopped":
            cluster.stop(2)
        else:
            os.kill(paused := cluster.members[2].pid, signal.SIGSTOP)
            for index in 0, 1:  # Or it would catch up from its sockets' buffers.
                os.kill(cluster.members[index].pid, signal.SIGKILL)
        commit_steps(cluster, 60)
        await_applied(cluster, 0, 1)
        # A snapshot that fell due after the restart would leave 1 far behind too.
        monkeypatch.setitem(launch._SETTINGS, "snapshot-count", 10**5)
        os.kill(sound := cluster.members[1].pid, signal.SIGSTOP)
        restart_damaged(cluster, 0)
        if laggard == "stopped":
            cluster.start(2)
        else:
            os.kill(paused, signal.SIGCONT)
            eventually(MemberDisk(cluster.folders[2]).unchecked_copy)
        os.kill(sound, signal.SIGCONT)
        yield cluster


@pytest.mark.parametrize("laggard", ["stopped", pytest.param("paused", marks=pytest.mark.slow)])
def test_a_member_that_is_sent_a_damaged_database_does_not_outvote_the_sound_one(
    tmp_path, monkeypatch, laggard
):
    with damaged_leader_and_laggard(tmp_path, monkeypatch, laggard) as cluster:
        await_news(cluster, r"2 waits to join: the databases of members \[0, 1\] differ")
        assert not any("1 is stopped" in line for line in cluster.news)


def test_a_database_that_was_just_copied_makes_no_majority_with_its_source(tmp_path, monkeypatch):
    async def has_not_looked_yet(*_):
        return True

    monkeypatch.setattr(Auditor, "_is_like_all", has_not_looked_yet)
    with (
        damaged_leader_and_laggard(tmp_path, monkeypatch, "paused") as cluster,
        closing(Voters(cluster.file)) as voters,
    ):
        cluster.await_serving(0, 1, 2)
        counters = {"key": b"/qshard/next/", "range_end": b"/qshard/next0"}
        source, sound, copy = (
            cluster.client.call_member(m, "kv/range", counters, 30)["kvs"] for m in range(3)
        )
        assert source == copy != sound
        cluster.client._timeout_s = 5
        with pytest.raises(UnavailableError, match="needs a majority"):
            Majority(cluster.client, voters).call("kv/range", counters)


@pytest.mark.parametrize(
    ("was_compared", "has_early_word"), [(True, False), (False, False), (False, True)]
)
def test_a_copy_of_a_damaged_database_misleads_neither_offline_reading_nor_the_repair(
    tmp_path, monkeypatch, was_compared, has_early_word
):
    with damaged_leader_and_laggard(tmp_path, monkeypatch, "paused") as cluster:
        await_news(cluster, "2 is stopped, since it has copied")
        cluster.stop(0, 1, 2)
        if not was_compared:
            for label in cluster.folders[2].glob("data/rejected*"):
                label.unlink()
        with ExitStack() as stack:
            log, doubt = StoppedLedger(cluster.file, stack).find("run")
            assert RunView(log).step == 62 and "too few agree" in doubt
        shutil.rmtree(cluster.folders[0])
        if has_early_word:
            (cluster.folders[2] / SOLE_SURVIVOR_FILE).touch()
            cluster.start(1, 2)
            assert saved_steps(cluster) == 62
        cluster.start(*(index for index in cluster.everyone if index not in cluster.members))
        eventually(lambda: are_alike(cluster))
        assert saved_steps(cluster) == 62
        commit_steps(cluster, 1)  # The members of a new generation would share a wrong counter.
        assert saved_steps(cluster) == 63


def test_a_sound_database_is_not_given_up_for_a_damaged_one_and_its_copy(tmp_path, monkeypatch):
    """While 1 is away, 2 copies the damage of 0, and both drop the entries that 1 lacks."""

    def write_past_a_snapshot(*indices):
        def have_one():
            cluster.client.call("kv/put", {"key": b"/filler"})
            disks = (MemberDisk(cluster.folders[index]) for index in indices)
            return all(disk.high_water() and disk.log.snapshot[1] > before for disk in disks)

        _, before = MemberDisk(cluster.folders[0]).high_water()
        eventually(have_one)

    def restart_etcd(*indices):
        for index in indices:
            os.kill(pid := cluster.members[index].pid, signal.SIGKILL)
            eventually(lambda index=index, pid=pid: cluster.members[index].pid not in (None, pid))

    monkeypatch.setitem(launch._SETTINGS, "snapshot-count", 20)
    with EtcdCluster(tmp_path, regroup_s=600, ledger_s=600) as cluster:
        os.kill(paused := cluster.members[2].pid, signal.SIGSTOP)
        restart_etcd(0, 1)  # Or it would catch up from its sockets' buffers.
        commit_steps(cluster, 4)
        write_past_a_snapshot(0)
        await_applied(cluster, 0, 1)
        cluster.stop(1)
        flip_counter(cluster.folders[0])
        restart_etcd(0)
        os.kill(paused, signal.SIGCONT)
        eventually(MemberDisk(cluster.folders[2]).unchecked_copy)
        write_past_a_snapshot(0, 2)
        restart_etcd(0, 2)
        cluster.await_serving(0, 2)
        since, sound = len(cluster.news), MemberDisk(cluster.folders[1])
        cluster.start(1)
        await_news(cluster, "1 (restarts|waits to join: it would have to give up)", since)
        assert not any("1 restarts" in line for line in cluster.news[since:])
        assert not sound.unchecked_copy()

        cluster.stop(0, 2)
        for index in 0, 2:
            shutil.rmtree(cluster.folders[index])
        cluster.start(0, 2)
        (cluster.folders[1] / SOLE_SURVIVOR_FILE).touch()
        eventually(lambda: are_alike(cluster))
        assert saved_steps(cluster) == 4


def test_a_log_counts_only_as_far_as_its_checksums_hold(tmp_path):
    with EtcdCluster(tmp_path, size=1) as cluster:
        log, folder = cluster.ledger.run_log("run"), cluster.folders[0]
        commit_steps(cluster, 2)
        before = cluster.ledger.high_water()
        log.put("filler", middle := b"m" * 3 * BLOCK)
        penultimate = cluster.ledger.high_water()
        log.put("last", last := b"l" * 3 * BLOCK)
        eventually(lambda: MemberDisk(folder).applied_index() > penultimate[1])
    path = log_file(folder)
    with path.open("rb") as file:
        data = file.read(1 << 20)

    def found():
        disk = MemberDisk(folder)
        return disk.high_water(), disk.log.is_broken()

    assert found() == ((penultimate[0], penultimate[1] + 1), False)
    assert MemberDisk(folder).applied_index() == penultimate[1] + 1
    overwrite(path, data.index(last) + 2 * BLOCK, lambda _: bytes(2 * BLOCK))
    assert found() == (penultimate, False)
    overwrite(path, data.index(middle), lambda _: bytes(BLOCK))
    assert found() == (before, True)
    overwrite(path, 0, lambda _: bytes(BLOCK))
    assert found() == ((0, 0), True) and not MemberDisk(folder).is_blank()


@pytest.mark.parametrize("is_frame_lost", [False, True])
def test_a_hole_in_the_last_write_is_a_tear_unless_the_database_has_that(tmp_path, is_frame_lost):
    with EtcdCluster(tmp_path, size=1, ledger_s=90) as cluster:
        disk = MemberDisk(cluster.folders[0])
        commit_steps(cluster, 2)
        await_applied(cluster, 0)
        earlier = disk.database.read_bytes()
        cluster.ledger.run_log("filler").put("last", last := b"l" * 3 * BLOCK)
        eventually(lambda: last in disk.database.read_bytes())
        eventually(lambda: disk.applied_index() == disk.high_water()[1])
        cluster.stop(0)
        with (path := log_file(disk.folder)).open("rb") as file:
            data, start, end = file.read(1 << 20), 0, 0
        while end < data.index(last):
            length = int.from_bytes(data[end : end + 4], "little")
            start, end = end, end + 8 + length + -length % 8
        start += 0 if is_frame_lost else BLOCK - start % BLOCK
        overwrite(path, start, lambda _: bytes(BLOCK - start % BLOCK))
        assert MemberDisk(disk.folder).has_broken_log()
        disk.database.write_bytes(earlier)
        assert not MemberDisk(disk.folder).has_broken_log()
        cluster.start(0)
        assert saved_steps(cluster) == 2


def test_a_hole_before_a_later_write_is_no_tear_though_the_database_lacks_both(tmp_path):
    with EtcdCluster(tmp_path, size=1) as cluster:
        disk = MemberDisk(cluster.folders[0])
        await_applied(cluster, 0)
        earlier = disk.database.read_bytes()
        cluster.ledger.run_log("filler").put("confirmed", middle := b"m" * 3 * BLOCK)
        cluster.ledger.run_log("filler").put("last", b"")
    disk.database.write_bytes(earlier)
    with (path := log_file(disk.folder)).open("rb") as file:
        start = file.read(1 << 20).index(middle) + BLOCK
    overwrite(path, start - start % BLOCK, lambda _: bytes(BLOCK))
    assert MemberDisk(disk.folder).has_broken_log()


def test_a_lone_member_with_a_damaged_log_names_a_way_out_that_works(tmp_path):
    cluster = EtcdCluster(tmp_path, size=1)
    folder = cluster.folders[0] = tmp_path / "node/etcd"
    with cluster:
        commit_steps(cluster, 4)
        cluster.ledger.run_log("filler").put("marker", b"flip a bit here")
        await_applied(cluster, 0)
        cluster.stop(0)
        with log_file(folder).open("rb") as file:
            overwrite(log_file(folder), file.read(1 << 20).index(b"flip a"), lambda _: b"g")
        cluster.start(0)
        await_news(cluster, "whose log is damaged.* or restore a backup")
    with ExitStack() as stack:
        stopped = StoppedLedger(cluster.file, stack)
        assert RunView(stopped.find("run")[0]).step == 4 and "log is damaged" in stopped.doubt


def test_a_damaged_log_and_a_lost_disk_need_a_word_and_the_damaged_files_are_kept(tmp_path):
    with EtcdCluster(tmp_path, regroup_s=1, ledger_s=90) as cluster:
        commit_steps(cluster, 4)
        await_applied(cluster, 0, 1, 2)
        cluster.stop(0, 1, 2)
        shutil.rmtree(cluster.folders[1])
        with (path := log_file(cluster.folders[2])).open("rb") as file:
            overwrite(path, file.read(1 << 20).index(b"/qshard/runs/"), lambda _: b".")
        cluster.start(0, 1, 2)
        await_news(cluster, "too few members have their files.*member2.* whose log is damaged")
        (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
        assert saved_steps(cluster) == 4
        await_no_old_folders(cluster)
        assert [*tmp_path.glob("*/superseded*")] == [cluster.folders[2] / "superseded"]


def test_a_cold_start_mends_a_damaged_database_from_the_only_other(tmp_path):
    with EtcdCluster(tmp_path, regroup_s=600, ledger_s=90) as cluster:
        commit_steps(cluster, 12)
        await_applied(cluster, 0, 1, 2)
        cluster.stop(0, 1, 2)
        flip_counter(cluster.folders[0])
        shutil.rmtree(cluster.folders[1])
        cluster.start(0, 1, 2)
        commit_steps(cluster, 1)
        assert saved_steps(cluster) == 13


@pytest.mark.parametrize("lost", [["wal"], ["wal", "snap"]])
def test_a_lone_member_whose_files_are_unreadable_founds_no_empty_ledger(tmp_path, lost):
    with EtcdCluster(tmp_path, size=1, ledger_s=90) as cluster:
        commit_steps(cluster, 4)
        await_applied(cluster, 0)
        cluster.stop(0)
        for part in lost:
            for path in cluster.folders[0].glob(f"data/member/{part}/*"):
                path.write_bytes(b"\xff" * 3 * BLOCK)
        cluster.start(0)
        await_news(cluster, "0 waits: .*To go on with what can be read")
        (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
        if "snap" in lost:
            await_news(cluster, "0 keeps an old folder that it could not import")
        else:
            assert saved_steps(cluster) == 4


def test_a_log_with_records_beyond_a_bad_block_makes_no_majority(tmp_path):
    """etcd would cut it short there, and vote as if it had never held the rest."""
    with EtcdCluster(tmp_path, regroup_s=600, ledger_s=90) as cluster:
        cluster.ledger.run_log("filler").put("filler", middle := b"m" * 3 * BLOCK)
        commit_steps(cluster, 3)
        await_applied(cluster, 0, 1, 2)
        cluster.stop(0)
        with (path := log_file(cluster.folders[0])).open("rb") as file:
            overwrite(path, file.read(1 << 20).index(middle), lambda _: bytes(BLOCK))
        since = len(cluster.news)
        cluster.start(0)
        await_news(cluster, "0 has moved its old files", since)
        assert not any("0 restarts" in line for line in cluster.news[since:])


def test_a_value_that_passes_its_own_hash_is_not_outvoted_by_two_that_fail_theirs():
    def page(data):
        value = xxhash.xxh3_128_digest(b"step") + bytes(4) + data
        return [{"key": "a2V5", "value": b64encode(value).decode()}]

    sound, damaged = page(b"step"), page(b"stop")
    assert _judge([sound, damaged, damaged], 2) is AuditResult.DISPUTED
    assert _judge([damaged, sound, sound], 2) is AuditResult.OUTVOTED


def test_a_comparison_ends_though_every_long_page_meets_a_compaction(tmp_path, monkeypatch):
    with EtcdCluster(tmp_path) as cluster:
        log, ask = cluster.ledger.run_log("filler"), cluster.client.call_member
        for number in range(40):
            log.put(f"key{number}", b"")

        def compact_first(member, method, request, timeout_s):
            if request.get("limit", 0) > 8:
                written = ask(0, "kv/put", {"key": b"/written"}, 30)["header"]["revision"]
                with suppress(RejectedError):  # The leader's supervisor was first.
                    ask(0, "kv/compaction", {"revision": written}, 30)
            return ask(member, method, request, 30)

        monkeypatch.setattr(cluster.client, "call_member", compact_first)
        assert asyncio.run(audit(cluster.client, 0, [1, 2], 3)) is AuditResult.SOUND


def test_the_checksum_is_crc_32c():
    assert crc32c(b"123456789") == crc32c(b"6789", crc32c(b"12345")) == 0xE3069283


def test_the_checksum_of_any_length_is_that_of_a_division_bit_by_bit():
    data, remainder = random.Random(0).randbytes(2100), 0xFFFFFFFF
    for length, byte in enumerate(data):
        assert crc32c(data[:length]) == remainder ^ 0xFFFFFFFF
        remainder ^= byte
        for _ in range(8):
            remainder = remainder >> 1 ^ (remainder & 1) * 0x82F63B78


def test_no_flipped_bit_changes_what_a_witness_or_a_label_says(tmp_path):
    seen, record = witness.Testimony((5, 100), "0123456789abcdef"), tmp_path / "position"
    witness.remember(record, seen)
    disk, entered = MemberDisk(tmp_path), Generation(1, "b2", ledger="a1", addresses=("c3",))
    disk.enter_generation(entered)
    assert witness.recall(record) == seen
    label = disk.data / "generation"
    for path, read, expected in (
        (record, lambda: witness.recall(record), witness.Testimony()),
        (label, lambda: disk.generation, entered),
    ):
        intact = path.read_bytes()
        for bit in range(8 * len(intact)):
            path.write_bytes((int.from_bytes(intact) ^ 1 << bit).to_bytes(len(intact)))
            assert read() == expected
    label.with_suffix(".copy").write_bytes(b"")
    assert disk.generation.ledger not in (entered.ledger, Generation().ledger)
