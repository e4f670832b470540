"""What a supervisor says of its member is what an operator would find there."""

import asyncio
import errno
import os
import signal
import subprocess
import sys
from contextlib import closing
from types import SimpleNamespace

import pytest

from qshard.cluster.etcd import member, member_status, program
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.member_status import (
    ASK_S,
    LONGEST_ASK_S,
    MemberStatus,
    PatientDialer,
    StatusQuery,
    ask_member_statuses,
    connect_to_supervisor,
)
from qshard.cluster.etcd.wal import WriteAheadLog
from qshard.wire import gate
from qshard.wire.cluster_file import Timeouts
from tests.storage.etcd.test_damaged_members import log_file
from tests.storage.etcd.test_member import cut_off_from_peers
from tests.support.etcd import EtcdCluster, await_news, commit_steps, eventually, saved_steps

PATIENT = {"regroup_s": 600, "ledger_s": 600}


def status(cluster, index):
    """As a coordinator asks for it."""

    async def ask():
        with closing(await connect_to_supervisor(cluster.file, index)) as channel:
            channel.post(StatusQuery())
            return await channel.receive(90)

    def try_to_ask():
        try:
            return asyncio.run(ask())
        except TimeoutError:
            return None

    return eventually(try_to_ask)


def test_a_member_that_its_peers_cannot_reach_is_not_serving(tmp_path, monkeypatch):
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        commit_steps(cluster, 1)
        eventually(lambda: status(cluster, 2).state == "running")
        cut_off_from_peers(monkeypatch, 2, tmp_path)
        os.kill(first := cluster.members[2].pid, signal.SIGKILL)
        eventually(lambda: cluster.members[2].pid not in (first, None))
        assert status(cluster, 2).state == "not serving"
        eventually(lambda: status(cluster, 0).state == "running")


def test_a_member_that_hangs_is_not_serving(tmp_path, monkeypatch):
    monkeypatch.setattr(member, "_NO_QUORUM_S", 3)
    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        eventually(lambda: status(cluster, 0).state == "running")
        os.kill(pid := cluster.members[0].pid, signal.SIGSTOP)
        eventually(lambda: status(cluster, 0).state == "not serving")
        os.kill(pid, signal.SIGCONT)
        eventually(lambda: status(cluster, 0).state == "running")


def test_files_that_may_not_be_read_are_named_and_not_taken_for_empty(tmp_path, monkeypatch):
    def refuse(_, segment):
        raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), str(segment))

    with EtcdCluster(tmp_path, size=1, **PATIENT) as cluster:
        commit_steps(cluster, 2)
        cluster.stop(0)
        with monkeypatch.context() as patch:
            patch.setattr(WriteAheadLog, "_read_on", refuse)
            cluster.start(0)
            failure = status(cluster, 0).failure
            assert f"Permission denied: '{log_file(cluster.folders[0])}'" in failure
            assert asyncio.run(ask_member_statuses(cluster.file, [0])) == {}
        assert saved_steps(cluster) == 2


def test_a_waiting_member_notices_a_log_that_is_restored_in_place(tmp_path):
    with EtcdCluster(tmp_path, **PATIENT) as cluster:
        cluster.stop(0)
        folder = cluster.folders[0]
        backup, high_water = log_file(folder).read_bytes(), MemberDisk(folder).high_water()
        cluster.start(0)
        commit_steps(cluster, 2)
        cluster.await_serving(0)
        cluster.stop(0, 1, 2)
        since = len(cluster.news)
        cluster.start(0)
        await_news(cluster, "0 waits: a missing member", since)
        assert status(cluster, 0).high_water > high_water
        log_file(folder).write_bytes(backup)
        eventually(lambda: status(cluster, 0).high_water == high_water)


def test_members_whose_every_handshake_is_late_still_found_a_generation(tmp_path, monkeypatch):
    readable = gate._readable

    async def starved(line):
        await asyncio.sleep(1.05 * ASK_S)
        await readable(line)

    with EtcdCluster(tmp_path) as cluster:
        commit_steps(cluster, 2)
        cluster.stop(0, 1, 2)
        monkeypatch.setattr(gate, "_readable", starved)
        cluster.start(0, 1, 2)
        cluster.await_serving(0)
        assert saved_steps(cluster) == 2


def test_a_waiting_member_asks_on_one_connection_and_takes_no_late_answer(monkeypatch):
    channels = []

    class Supervisor:
        """It numbers its answers by their connection."""

        is_paused = is_closed = False

        def post(self, query):
            assert not self.is_closed

        async def receive(self, timeout_s):
            if self.is_paused:
                assert timeout_s == ASK_S
                raise TimeoutError
            return MemberStatus(snapshot=channels.index(self))

        def close(self):
            self.is_closed = True

    async def connect(cluster, index, timeout_s):
        channels.append(Supervisor())
        return channels[-1]

    async def ask_thrice():
        return [(await ask_member_statuses(cluster, [1], dialer=dialer))[1] for _ in range(3)]

    monkeypatch.setattr(member_status, "connect_to_supervisor", connect)
    cluster, dialer = with_timeouts(), PatientDialer()
    assert asyncio.run(ask_thrice()) == 3 * [MemberStatus(snapshot=0)]
    channels[0].is_paused = True
    assert asyncio.run(ask_thrice()) == 3 * [MemberStatus(snapshot=1)]
    dialer.reset()
    assert [channel.is_closed for channel in channels] == [True, True]


def test_a_supervisor_starts_without_numba():
    check = "import sys, qshard.cluster.etcd.member; sys.exit('numba' in sys.modules)"
    subprocess.run([sys.executable, "-c", check], check=True)


@pytest.mark.parametrize("is_busy", [True, False])
def test_a_slow_start_of_etcd_is_given_up_only_if_it_sleeps(is_busy, tmp_path, monkeypatch):
    """Spinning stands for a wait for the processor. A lone member may take 2 s to join."""
    usual, launch = program._DIE_WITH_PARENT, member.launch.launch
    spinning = "end = time.monotonic() + 3\nwhile time.monotonic() < end: pass"
    delays = iter([f"import time\n{spinning if is_busy else 'time.sleep(600)'}\n"])

    def launch_the_first_slowly(*arguments):
        monkeypatch.setattr(program, "_DIE_WITH_PARENT", next(delays, "") + usual)
        return launch(*arguments)

    monkeypatch.setattr(member.launch, "launch", launch_the_first_slowly)
    with EtcdCluster(tmp_path, size=1) as cluster:
        assert any("got stuck" in line for line in cluster.news) != is_busy


def with_timeouts(**timeouts):
    return SimpleNamespace(timeouts=Timeouts(**timeouts))


def test_a_member_that_never_answers_earns_no_patience(monkeypatch):
    timeouts_s = []

    async def paused(cluster, index, timeout_s):
        timeouts_s.append(timeout_s)
        if timeout_s == LONGEST_ASK_S:
            await asyncio.Event().wait()
        raise TimeoutError

    async def ask_thrice():
        dialer = PatientDialer()
        return [await ask_member_statuses(with_timeouts(), [1], dialer=dialer) for _ in range(3)]

    monkeypatch.setattr(member_status, "connect_to_supervisor", paused)
    assert asyncio.run(ask_thrice()) == [{}, {}, {}]
    assert timeouts_s == [ASK_S, LONGEST_ASK_S, ASK_S, ASK_S]


@pytest.mark.parametrize("connect_s", [10, 12, 60])
def test_a_member_is_reached_if_its_handshakes_fit_in_connect_s(monkeypatch, connect_s):
    now_s, handshake_s, channel = [0.0], connect_s - 0.1, SimpleNamespace(close=lambda: None)

    async def slow(cluster, index, timeout_s):
        now_s[0] += min(handshake_s, timeout_s)
        if timeout_s < handshake_s:
            raise TimeoutError
        return channel

    async def connect_twice():
        dialer, cluster = PatientDialer(), with_timeouts(connect_s=connect_s)
        with pytest.raises(TimeoutError):
            await dialer.connect(cluster, 1)
        await dialer._probes[1]
        return await dialer.connect(cluster, 1)

    monkeypatch.setattr(member_status, "connect_to_supervisor", slow)
    monkeypatch.setattr(member_status, "time", SimpleNamespace(monotonic=lambda: now_s[0]))
    assert asyncio.run(connect_twice()) is channel
