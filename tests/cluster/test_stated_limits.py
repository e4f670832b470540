"""Limits that the manual states. Each test asks for more, and so is expected to fail."""

import asyncio
import os
import subprocess
import sys
from base64 import b64decode
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import pytest

from qshard.cluster.coordinator import run_list
from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.etcd import member_status
from qshard.storage.directory import DirectoryLedger
from qshard.storage.etcd.ledger import OWN_PREFIX
from qshard.storage.ledger import UnavailableError
from qshard.wire.cluster_file import Timeouts
from tests.support.clusters import train
from tests.support.etcd import EtcdCluster, eventually, stored_values
from tests.support.runs import begun_run

limit = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@limit(reason="a supervisor waits only a little longer than connect_s", raises=TimeoutError)
def test_a_member_is_reached_if_its_handshakes_take_twice_connect_s(monkeypatch):
    async def slow(cluster, index, timeout_s):
        if timeout_s < 2 * cluster.timeouts.connect_s:
            raise TimeoutError
        return SimpleNamespace(close=lambda: None)

    async def keep_dialling():
        dialer, cluster = member_status.PatientDialer(), SimpleNamespace(timeouts=Timeouts())
        for _ in range(20):
            await asyncio.gather(dialer.connect(cluster, 1), return_exceptions=True)
        await dialer.connect(cluster, 1)

    monkeypatch.setattr(member_status, "connect_to_supervisor", slow)
    asyncio.run(keep_dialling())


@limit(reason="its supervisor waits 1 s for each answer")
def test_a_member_whose_etcd_takes_three_seconds_to_answer_counts_as_serving(tmp_path, monkeypatch):
    def starved(member, method, request, timeout_s):
        if timeout_s < 3:
            raise UnavailableError("timed out")
        return call_member(member, method, request, timeout_s)

    with EtcdCluster(tmp_path, size=1) as cluster:
        supervisor = cluster.members[0]
        eventually(lambda: supervisor._probe() == "serving")
        call_member = supervisor._client.call_member
        monkeypatch.setattr(supervisor._client, "call_member", starved)
        assert "serving" in {supervisor._probe() for _ in range(20)}


PLANNING = """
import re, sys
from pathlib import Path

import qshard

molecule = qshard.load_molecule(sys.argv[1], active_space=(2, 2))
print(qshard.plan(molecule, exact=True, ranks=1).memory_per_machine_bytes >> 10)
print(re.search(r"VmHWM:\\s*(\\d+)", Path("/proc/self/status").read_text())[1])
"""


@limit(reason="the client holds the integrals of all orbitals, and no forecast counts that")
def test_the_planned_memory_of_a_machine_is_enough_for_the_client(tmp_path):
    rows = (f"0.5 {p} {p} {p} {p}\n{p - 2}.0 {p} {p} 0 0\n" for p in range(1, 61))
    path = tmp_path / "wide.fcidump"
    path.write_text(f"&FCI NORB=60,NELEC=2,MS2=0,\n&END\n{''.join(rows)}0.1 1 2 1 2\n0.0 0 0 0 0\n")
    output = subprocess.check_output([sys.executable, "-c", PLANNING, path])
    planned_kib, peak_kib = map(int, output.split())
    assert peak_kib <= planned_kib


@limit(reason="what is stored is neither encrypted nor signed")
def test_another_client_of_etcd_cannot_read_the_ledger(tmp_path):
    with EtcdCluster(tmp_path, size=1) as cluster:
        cluster.ledger.run_log("run").append(0, b"an energy")
        values = stored_values(cluster.client, 0, OWN_PREFIX).values()
    assert not any(b"an energy" in b64decode(value) for value in filter(None, values))


def test_other_users_cannot_read_a_run(client, run):
    before = os.umask(0o022)
    try:
        list(train(client, run, 1))
    finally:
        os.umask(before)
    assert not Path(run).stat().st_mode & 0o007


@limit(reason="a slow listing serves for 30 s")
def test_a_run_that_another_leader_made_is_listed_at_once(tmp_path, monkeypatch):
    async def list_twice():
        runs = run_list.RunList(ledger := DirectoryLedger(tmp_path))
        with monkeypatch.context() as slow:
            slow.setattr(run_list, "_QUICK_LISTING_S", 0)
            slow.setattr(run_list, "_SLOW_LISTING_SERVES_S", 3600)
            await runs.current()
        begun_run(ledger.run_log("a"))
        return await runs.current()

    assert asyncio.run(list_twice())


@limit(reason="only the job's end shows that the fault was its own")
def test_a_job_that_is_crashing_everywhere_sets_no_machine_aside():
    health = NodeHealth(set_aside_s=120)
    for name in "aaabbbccc":
        health.failed(Failure("crash", "a rank was killed", (name,)), {name}, 0, "job")
    assert not health.quarantined(0)
