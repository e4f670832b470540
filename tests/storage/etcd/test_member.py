"""Real members that die, pause, and come back with other disks."""

import ctypes
import mmap
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import time
from base64 import b64decode
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from threading import Event, Thread

import psutil
import pytest
from msgspec.structs import replace

from qshard.cluster.etcd import launch, program
from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.storage.etcd.generation_record import read_record
from qshard.storage.ledger import FencedError, UnavailableError
from qshard.storage.view import RunView
from qshard.wire.cluster_file import Timeouts, write_cluster_file
from tests.support.clusters import are_gone
from tests.support.etcd import (
    EtcdCluster,
    await_news,
    await_no_old_folders,
    commit_steps,
    eventually,
    read_briefly,
    saved_steps,
    stored_values,
)
from tests.support.runs import begun_run, commit_step

HAS_A_MAJORITY = "waits: a missing member"
SUPERVISOR = """
import sys
from pathlib import Path
from qshard.cluster.etcd.member import EtcdMember
from qshard.wire.cluster_file import read_cluster_file
EtcdMember(read_cluster_file(Path(sys.argv[1])), int(sys.argv[2]), Path(sys.argv[3])).start()
sys.stdin.read()
"""


@contextmanager
def supervisor_process(cluster, index):
    """It is killed at the end."""
    path = cluster.folders[index].with_suffix(".toml")
    write_cluster_file(path, cluster.file)
    command = [sys.executable, "-c", SUPERVISOR, path, str(index), cluster.folders[index]]
    with psutil.Popen(command, stdin=subprocess.PIPE) as supervisor:
        try:
            yield supervisor
        finally:
            with suppress(psutil.NoSuchProcess):
                supervisor.kill()


@pytest.fixture
def cluster(tmp_path):
    with EtcdCluster(tmp_path, regroup_s=600, ledger_s=90) as cluster:
        yield cluster


AT_FDCWD, RENAME_EXCHANGE = -100, 2


def back_up(cluster, index):
    """Returns a function that puts the member's files back as they are now."""
    folder = cluster.folders[index]
    copy = folder.with_suffix(".copy")
    shutil.rmtree(copy, ignore_errors=True)
    cluster.stop(index)
    subprocess.run(["cp", "-a", folder, copy], check=True)
    cluster.start(index)
    cluster.await_serving(index)

    def restore(unnoticeably=False):
        """In one step: a supervisor that finds no log for a moment kills its etcd as stuck."""
        part = "data" if unnoticeably else ""
        old, new = bytes(folder / part), bytes(copy / part)
        assert not ctypes.CDLL(None).renameat2(AT_FDCWD, old, AT_FDCWD, new, RENAME_EXCHANGE)
        shutil.rmtree(copy / part)

    return restore


def leader_of(cluster):
    leader = eventually(lambda: cluster.client.call("maintenance/status", {}).get("leader"))
    return next(index for index in cluster.members if cluster.identity(index) == leader)


def hand_leadership_to(cluster, index):
    while (leader := leader_of(cluster)) != index:
        with suppress(UnavailableError):
            target = {"targetID": cluster.identity(index)}
            cluster.client.call_member(leader, "maintenance/transfer-leadership", target, 5)


def lengthen_log(cluster, index):
    """Stops all members. This one's log then has an entry that no other has."""
    hand_leadership_to(cluster, index)
    others = [member for member in cluster.everyone if member != index]
    for member in others:
        os.kill(cluster.members[member].pid, signal.SIGSTOP)
    with suppress(UnavailableError):
        cluster.client.call_member(index, "kv/put", {"key": b"/uncommitted"}, 1)
    cluster.stop(*cluster.everyone)
    marks = [MemberDisk(folder).high_water() for folder in cluster.folders]
    if any(marks[member] >= marks[index] for member in others):  # It had stepped down.
        cluster.start(*cluster.everyone)
        cluster.await_serving(*cluster.everyone)
        lengthen_log(cluster, index)


def cut_off_from_peers(monkeypatch, faulty, folder):
    """From its next start, it has certificates that no peer accepts."""
    launch_etcd = launch.launch

    def launch_cut_off(etcd, file, index, disk, extra):
        if index == faulty:
            extra = extra | launch._write_certificates(file, bytes(32), folder, "peer-")
        return launch_etcd(etcd, file, index, disk, extra)

    monkeypatch.setattr(launch, "launch", launch_cut_off)


def test_commits_go_on_while_leaders_are_killed_paused_and_wiped(cluster):
    run, done = begun_run(cluster.ledger.run_log("run")), Event()

    def load():
        while not done.is_set():
            commit_step(run)

    def await_progress():
        target = run.step + 20
        eventually(lambda: run.step > target or (loading.done() and loading.result()))

    with ThreadPoolExecutor() as pool:
        loading = pool.submit(load)
        try:
            os.kill(cluster.members[leader_of(cluster)].pid, signal.SIGKILL)
            await_progress()
            paused = cluster.members[leader_of(cluster)].pid
            os.kill(paused, signal.SIGSTOP)
            await_progress()
            os.kill(paused, signal.SIGCONT)
            for index in cluster.everyone:
                cluster.await_serving(*cluster.everyone)
                old = cluster.identity(index)
                cluster.stop(index)
                shutil.rmtree(cluster.folders[index])
                await_progress()
                cluster.start(index)
                assert cluster.identity(index) != old
        finally:
            done.set()
        loading.result()
    assert saved_steps(cluster) == run.step


def test_a_killed_member_comes_back_at_once_while_another_is_paused(tmp_path):
    with EtcdCluster(tmp_path, regroup_s=600, ledger_s=600) as cluster:
        commit_steps(cluster, 5)
        leader = leader_of(cluster)
        os.kill(cluster.members[leader].pid, signal.SIGSTOP)
        # Of two equal logs, a regrouping would have the lower member start.
        killed = max(set(cluster.everyone) - {leader})
        os.kill(cluster.members[killed].pid, signal.SIGKILL)
        cluster.await_serving(killed)
        assert saved_steps(cluster) == 5


def test_a_member_that_aborts_while_it_serves_comes_back_though_another_is_away(cluster):
    commit_steps(cluster, 5)
    eventually(lambda: cluster.members[0]._served_at)
    cluster.stop(2)
    os.kill(cluster.members[0].pid, signal.SIGQUIT)  # It exits as after a panic.
    await_news(cluster, "0 exited with code 2")
    assert saved_steps(cluster) == 5


def test_a_member_that_keeps_aborting_joins_anew_but_only_beside_a_quorum(cluster):
    def abort():
        began = time.monotonic()
        eventually(lambda: (member._served_at or 0) > began and member._auditor.due_at)
        since = len(cluster.news)
        os.kill(member.pid, signal.SIGQUIT)
        await_news(cluster, "0 (restarts|drops its old identity)", since)
        return any("0 drops" in line for line in cluster.news[since:])

    member = cluster.members[0]
    commit_steps(cluster, 5)
    cluster.stop(2)
    assert not any(abort() for _ in range(3))
    cluster.start(2)
    cluster.await_serving(0, 1, 2)
    assert any(abort() for _ in range(8))
    cluster.await_serving(0)
    assert saved_steps(cluster) == 5 and (cluster.folders[0] / "superseded").exists()


def test_a_killed_member_whose_files_go_back_meanwhile_waits(cluster):
    restore = back_up(cluster, 1)
    commit_steps(cluster, 2)
    cluster.stop(2)
    commit_steps(cluster, 5)
    cluster.stop(0)
    cluster.start(2)
    await_news(cluster, f"2 {HAS_A_MAJORITY}")  # So member 1 has been asked how far its log goes.
    since, pid = len(cluster.news), cluster.members[1].pid
    os.kill(pid, signal.SIGSTOP)
    restore(unnoticeably=True)
    os.kill(pid, signal.SIGKILL)
    await_news(cluster, "1 waits: a missing member", since)
    cluster.start(0)
    cluster.await_serving(0, 1, 2)
    assert saved_steps(cluster) == 7


def test_files_that_go_back_by_whole_log_segments_are_not_trusted(cluster):
    commit_steps(cluster, 2)
    restore, filler = back_up(cluster, 1), cluster.ledger.run_log("filler")
    for number in range(300):
        filler.put(f"b{number}", bytes([number % 256]) * 500_000)
    cluster.stop(1)
    cluster.start(1)
    cluster.await_serving(1)
    cluster.stop(0, 2)
    since = len(cluster.news)
    cluster.start(2)
    await_news(cluster, f"2 {HAS_A_MAJORITY}", since)  # So member 1 has read its log.
    since, pid = len(cluster.news), cluster.members[1].pid
    os.kill(pid, signal.SIGSTOP)
    restore(unnoticeably=True)
    os.kill(pid, signal.SIGKILL)
    await_news(cluster, "1 waits: a missing member", since)
    assert not any("1 restarts" in line for line in cluster.news[since:])


@pytest.mark.parametrize("lost_disk", [False, True])
def test_a_power_cut_of_all_heals_by_itself(cluster, lost_disk):
    commit_steps(cluster, 5)
    cluster.stop(0, 1, 2)
    if lost_disk:
        shutil.rmtree(cluster.folders[0])
    cluster.start(0, 1, 2)
    assert saved_steps(cluster) == 5
    cluster.await_serving(0, 1, 2)
    await_no_old_folders(cluster)


@pytest.mark.parametrize("way_out", ["word", "empty machine"])
def test_a_majority_restarts_without_a_machine_that_never_returns(tmp_path, way_out):
    with EtcdCluster(tmp_path, regroup_s=0.5, ledger_s=90) as cluster:
        commit_steps(cluster, 5)
        cluster.stop(0, 1, 2)
        since = len(cluster.news)
        cluster.start(1, 2)
        await_news(cluster, "1 waits: a missing member", since)
        if way_out == "word":
            (cluster.folders[1] / SOLE_SURVIVOR_FILE).touch()
        else:
            shutil.rmtree(cluster.folders[0])
            cluster.start(0)
        assert saved_steps(cluster) == 5


@pytest.mark.parametrize("comeback", ["restarts", "restarts with the others", "wakes"])
def test_a_member_that_was_left_out_brings_its_steps_but_never_serves_its_log(tmp_path, comeback):
    """One that wakes has an etcd that still runs, and that no supervisor holds back."""
    with ExitStack() as stack:
        cluster = stack.push(EtcdCluster(tmp_path, regroup_s=600, ledger_s=90))
        supervisor = stack.enter_context(supervisor_process(cluster, 0))
        cluster.start(1, 2)
        cluster.await_serving(0, 1, 2)
        commit_steps(cluster, 2)
        restore = back_up(cluster, 1)
        cluster.stop(2)
        commit_steps(cluster, 30)
        away = [supervisor, *supervisor.children()]
        if comeback == "wakes":
            for process in away:
                process.suspend()
        else:
            for process in away:
                with suppress(psutil.NoSuchProcess):  # etcd dies with its supervisor.
                    process.kill()
        cluster.stop(1)
        restore(unnoticeably=True)
        cluster.start(1, 2)
        (cluster.folders[1] / SOLE_SURVIVOR_FILE).touch()
        commit_steps(cluster, 3)
        assert saved_steps(cluster) == 5
        commit_step(begun_run(cluster.ledger.run_log("made-without-it")))
        if comeback == "restarts with the others":
            cluster.stop(1, 2)
            cluster.start(1, 2)
        if comeback == "wakes":
            away[1].resume()
            with pytest.raises(UnavailableError):
                cluster.client.call_member(0, "kv/range", {"key": b"health"}, 5)
            supervisor.resume()
        else:
            cluster.start(0)
        cluster.await_serving(0, 1, 2)
        await_no_old_folders(cluster)
        assert saved_steps(cluster) == 32
        assert RunView(cluster.ledger.run_log("made-without-it")).step == 1
        first, *others = (stored_values(cluster.client, member, "/qshard") for member in range(3))
        assert others == [first, first]


@pytest.mark.parametrize("unnoticeably", [False, True])
def test_an_old_disk_rejoins_as_a_new_member(cluster, unnoticeably):
    follower = (leader_of(cluster) + 1) % 3
    restore, old = back_up(cluster, follower), cluster.identity(follower)
    commit_steps(cluster, 5)
    cluster.await_serving(follower)
    cluster.stop(follower)
    restore(unnoticeably)
    cluster.start(follower)
    assert cluster.identity(follower) != old
    assert saved_steps(cluster) == 5


@pytest.mark.parametrize("unnoticeably", [False, True])
def test_an_old_disk_and_a_lagging_member_do_not_outvote_the_truth(cluster, unnoticeably):
    restore = back_up(cluster, 1)
    commit_steps(cluster, 2)
    cluster.stop(2)
    commit_steps(cluster, 5)
    cluster.stop(0, 1)
    restore(unnoticeably)
    since = len(cluster.news)
    cluster.start(1, 2)
    await_news(cluster, "1 waits: a missing member", since)
    cluster.start(0)
    cluster.await_serving(0, 1, 2)
    assert saved_steps(cluster) == 7


def test_a_member_whose_files_are_damaged_is_replaced(cluster):
    commit_steps(cluster, 5)
    old = cluster.identity(1)
    cluster.stop(1)
    with next(cluster.folders[1].rglob("*.wal")).open("r+b") as file:
        file.seek(2000)
        file.write(b"\xff" * 100)
    cluster.start(1)
    assert cluster.identity(1) != old


def test_an_entry_that_is_damaged_on_the_members_that_answer_waits_for_the_other(cluster):
    """etcd has no checksums in its database, so only the reader can notice."""
    log, marker = cluster.ledger.run_log("run"), b"only in the newest entry"
    # A first audit between the two flips would outvote the member that is damaged first.
    eventually(lambda: all(member._auditor.due_at for member in cluster.members.values()))
    assert log.append(0, b"older") and log.append(1, marker)
    cluster.await_serving(0, 1, 2)
    databases = [folder / "data/member/snap/db" for folder in cluster.folders[:2]]

    def await_on_disk(text):
        eventually(lambda: all(text in path.read_bytes() for path in databases))

    def serve_the_damage():
        """etcd may answer from memory, which further writes renew."""
        log.put("later", b"")
        entry = {"key": log.locate(1).encode()}
        answers = (cluster.client.call_member(index, "kv/range", entry, 30) for index in (0, 1))
        return not any(marker in b64decode(answer["kvs"][0]["value"]) for answer in answers)

    await_on_disk(marker)
    log.put("later", later := b"this write drives the entry out of etcd's caches")
    await_on_disk(later)
    for path in databases:
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            for start in [found.start() for found in re.finditer(marker, data)]:
                data[start] ^= 1
    eventually(serve_the_damage)
    assert log.entries()[1] == marker
    cluster.stop(2)
    with pytest.raises(UnavailableError, match="may hold an intact copy"):
        log.entries()
    cluster.start(2)
    cluster.await_serving(2)
    assert log.entries()[1] == marker


def test_a_port_in_use_is_named_and_costs_no_disk(cluster):
    old, since = cluster.identity(1), len(cluster.news)
    port = cluster.file.coordinators[1].etcd_peer_port
    cluster.stop(1)
    with socket.create_server(("127.0.0.1", port)):
        cluster.start(1)
        await_news(cluster, str(port), since)
    assert cluster.identity(1) == old


def test_losing_most_disks_needs_an_operators_word(cluster):
    commit_steps(cluster, 5)
    cluster.await_serving(0)
    cluster.stop(0, 1, 2)
    for index in (1, 2):
        shutil.rmtree(cluster.folders[index])
    since = len(cluster.news)
    cluster.start(0, 1, 2)
    await_news(cluster, "waits: too few members have their files", since)
    with pytest.raises(UnavailableError):
        read_briefly(cluster)
    (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
    cluster.await_serving(0, 1, 2)
    assert saved_steps(cluster) == 5


def test_an_operators_word_works_though_a_start_outlasts_the_timeouts(tmp_path, monkeypatch):
    """As when a database is large."""
    monkeypatch.setattr("qshard.cluster.etcd.member._SILENT_PEER_S", 0)
    with EtcdCluster(tmp_path, regroup_s=1, ledger_s=60) as cluster:
        commit_steps(cluster, 3)
        cluster.stop(0, 1, 2)
        cluster.file = replace(cluster.file, timeouts=Timeouts(regroup_s=1, ledger_s=2))
        slow_start = f"import time; time.sleep(3){program._DIE_WITH_PARENT}"
        monkeypatch.setattr(program, "_DIE_WITH_PARENT", slow_start)
        (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
        cluster.start(0, 1)
        cluster.await_serving(0, 1)
        assert saved_steps(cluster) == 3


def test_a_generation_is_founded_at_the_first_try_beside_a_member_that_hangs(tmp_path):
    with EtcdCluster(tmp_path, ledger_s=90) as cluster:
        commit_steps(cluster, 3)
        cluster.await_serving(0)
        cluster.stop(0, 1, 2)
        shutil.rmtree(cluster.folders[1])
        cluster.file = replace(cluster.file, timeouts=Timeouts(regroup_s=5, ledger_s=5))
        (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
        with socket.create_server(("127.0.0.1", cluster.file.coordinators[2].etcd_peer_port)):
            since = len(cluster.news)
            cluster.start(0, 1)
            assert saved_steps(cluster) == 3
        assert sum("proposes a new generation" in line for line in cluster.news[since:]) == 1


def test_a_first_start_without_a_member_needs_an_operators_word(tmp_path):
    cluster = EtcdCluster(tmp_path, ledger_s=90)
    with ExitStack() as stack:
        stack.push(cluster)
        cluster.start(0, 1)
        await_news(cluster, "Start coordinator 2 on 127.0.0.1")
        eventually(cluster.folders[0].exists)
        (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
        commit_steps(cluster, 3)
        cluster.start(2)
        cluster.await_serving(2)
        cluster.stop(0)
        assert saved_steps(cluster) == 3


@pytest.mark.parametrize("absent", [(), (0,)])
def test_a_hung_member_is_started_again(tmp_path, absent):
    with EtcdCluster(tmp_path, regroup_s=0.5, ledger_s=10) as cluster:
        commit_steps(cluster, 3)
        old = cluster.identity(1)
        cluster.stop(*absent)
        os.kill(cluster.members[1].pid, signal.SIGSTOP)
        await_news(cluster, "1 has served nothing")
        assert cluster.identity(1) == old and saved_steps(cluster) == 3


@pytest.mark.parametrize("faulty", [0, 1, 2])
def test_a_member_that_no_peer_can_reach_holds_up_no_cold_start(tmp_path, monkeypatch, faulty):
    """Member 0 has the longest log, which is imported even if its etcd is the one cut off."""
    with EtcdCluster(tmp_path, regroup_s=2, ledger_s=15) as cluster:
        commit_steps(cluster, 3)
        lengthen_log(cluster, 0)
        longest = MemberDisk(cluster.folders[0])
        reached = longest.generation.token, longest.high_water()
        cut_off_from_peers(monkeypatch, faulty, tmp_path)
        cluster.start(0, 1, 2)
        cluster.await_serving(*{0, 1, 2} - {faulty})
        assert saved_steps(cluster) == 3 and read_record(cluster.client).covers(*reached)


def test_members_that_cannot_reach_each_other_say_so_and_go_on_when_they_can(tmp_path, monkeypatch):
    with EtcdCluster(tmp_path, regroup_s=2, ledger_s=15) as cluster:
        commit_steps(cluster, 3)
        cluster.stop(0, 1, 2)
        (cluster.folders[0] / SOLE_SURVIVOR_FILE).touch()
        with monkeypatch.context() as patch:
            cut_off_from_peers(patch, 0, tmp_path)
            cluster.start(0, 1)
            await_news(cluster, "0 waits: the members at .* run, but have made no quorum")
        os.kill(cluster.members[0].pid, signal.SIGKILL)
        cluster.await_serving(0, 1)
        assert saved_steps(cluster) == 3


def test_a_supervisor_outlasts_a_lack_of_threads(cluster, monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    commit_steps(cluster, 3)
    cluster.stop(2)
    with monkeypatch.context() as patch:
        patch.setattr(Thread, "start", refuse)
        os.kill(cluster.members[0].pid, signal.SIGKILL)
        await_news(cluster, "0 could not start: can't start new thread")
    assert saved_steps(cluster) == 3


def test_five_members_replace_two_at_once(tmp_path):
    with EtcdCluster(tmp_path, size=5, ledger_s=90) as cluster:
        commit_steps(cluster, 5)
        cluster.stop(0, 1)
        for index in (0, 1):
            shutil.rmtree(cluster.folders[index])
        cluster.start(0, 1)
        cluster.await_serving(0, 1)
        cluster.stop(3, 4)
        assert saved_steps(cluster) == 5


def test_the_high_water_mark_on_disk_is_the_one_that_etcd_reports(tmp_path):
    with EtcdCluster(tmp_path, size=1) as cluster:
        log = cluster.ledger.run_log("run")
        for size in (1, 70_000_000, 1):
            log.put("filler", bytes(size))
            status = cluster.client.call("maintenance/status", {})
            reported = int(status["raftTerm"]), int(status["raftIndex"])
            assert (
                reported
                <= MemberDisk(cluster.folders[0]).high_water()
                <= (reported[0], reported[1] + 1)
            )
        assert len(list(cluster.folders[0].rglob("*.wal"))) == 2


def test_etcd_dies_with_its_supervisor(tmp_path):
    cluster = EtcdCluster(tmp_path, size=1)
    with supervisor_process(cluster, 0) as supervisor:
        cluster.await_serving(0)
        (etcd,) = supervisor.children()
    eventually(lambda: are_gone([etcd]))
    cluster.client.close()


@pytest.mark.parametrize(
    ("size", "seed", "rounds"),
    [
        (3, 5, 20),
        (5, 6, 8),
        *(
            pytest.param(size, seed, 40, marks=pytest.mark.slow)
            for size, seed in [(3, 1), (3, 2), (3, 3), (5, 4)]
        ),
    ],
)
def test_no_acknowledged_step_is_lost_to_random_faults(tmp_path, size, seed, rounds):
    rng, done, acknowledged = random.Random(seed), Event(), {}

    def load(writer):
        """Two of these take the run from each other all the time."""
        while not done.wait(0.01):
            with suppress(FencedError, UnavailableError):
                run = begun_run(cluster.ledger.run_log("run"))
                for _ in range(50):
                    manifest = commit_step(run, energy=writer + run.epoch * 10.0)
                    assert (
                        acknowledged.setdefault(manifest.step, manifest.energy) == manifest.energy
                    )

    with EtcdCluster(tmp_path, size, regroup_s=600) as cluster, ThreadPoolExecutor() as pool:
        loads, restores = [pool.submit(load, writer) for writer in range(2)], {}
        try:
            for _ in range(rounds):
                victim = rng.randrange(size)
                if victim not in restores:
                    restores[victim] = back_up(cluster, victim)
                stopped = list({victim, *rng.sample(range(size), rng.randrange(size + 1))})
                for index in rng.sample(stopped, len(stopped)):
                    cluster.stop(index)
                    done.wait(rng.random() * 0.3)
                if (fault := rng.choice(["none", "empty", "old", "unnoticed"])) == "empty":
                    shutil.rmtree(cluster.folders[victim])
                elif fault != "none":
                    restores.pop(victim)(unnoticeably=fault == "unnoticed")
                cluster.news.append(f"--- {stopped} stopped; disk of {victim}: {fault}")
                for index in rng.sample(stopped, len(stopped)):
                    cluster.start(index)
                    done.wait(rng.random() * 0.3)
                cluster.await_serving(*cluster.everyone)
            if rounds < 40:  # A busy machine may have saved few steps so far.
                eventually(lambda: len(acknowledged) > 100 or any(each.done() for each in loads))
        finally:
            done.set()
        for loading in loads:
            loading.result()
        history = {r.step: r.energy for r in RunView(cluster.ledger.run_log("run")).history()}
        assert len(acknowledged) > 100 and acknowledged.items() <= history.items()
        print(len(acknowledged), "steps acknowledged")
