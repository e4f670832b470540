"""Disks that go back without trace, while the etcd member that has the later steps is away.

Nodes 0 to 2 are the coordinators A, B and C. Further nodes are workers.
"""

import re
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace

from qshard.cluster.client import Client
from qshard.cluster.coordinator.high_water_marks import CountedMarks
from qshard.cluster.etcd.maintenance import up_to_date_members
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.witness import recall
from qshard.errors import QshardError
from qshard.storage.directory import DirectoryLedger
from qshard.storage.etcd.access import own_client
from tests.support.clusters import (
    LENIENT,
    QUICK,
    fingerprint,
    logged,
    reference_run,
    steps_in,
    train,
)
from tests.support.etcd import eventually, stored_values

A, B, C, WORKER = range(4)
TIMEOUTS = replace(QUICK, regroup_s=3)
ROLLED_BACK = "etcd/data", "etcd/witnessed", "ledger.position"
"""The stamp by which a copy would be recognised stays, as in a virtual machine's snapshot."""


def started_cluster(standing, workers=0):
    cluster = standing(3, "etcd", TIMEOUTS)
    cluster.start(A, B, C, slots=2)
    cluster.start(*range(WORKER, WORKER + workers), slots=0)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 3 + workers)
    await_members(cluster)
    return cluster


def await_members(cluster):
    with closing(own_client(cluster.file)) as etcd:
        eventually(lambda: all(up_to_date_members(etcd, member) for member in (A, B, C)))


def train_to(cluster, step):
    list(train(cluster.client, "a", step))
    return commit_times(cluster)


def commit_times(cluster):
    """A step that was lost and computed again has another."""
    return [step.time for step in steps_in(cluster.client.history("a"))]


def await_record(cluster, index):
    """Wait until the node has written down as much as the cluster's client knows."""
    told = cluster.client._backend.leader()._seen

    def has_recorded():
        seen = recall(cluster.folder / f"nodes/n{index}/ledger.position")
        return seen.generation == told.generation and seen.high_water >= told.high_water

    eventually(has_recorded)


def take_snapshot(cluster, index):
    """Returns a function that rolls the stopped node back to now."""
    folder, copy = cluster.folder / f"nodes/n{index}", cluster.folder / f"snapshot{index}"
    cluster.signal(index, signal.SIGSTOP)
    shutil.copytree(folder, copy, ignore=shutil.ignore_patterns("shards", "*.tmp"))
    cluster.signal(index, signal.SIGCONT)

    def roll_back():
        shutil.rmtree(folder / "etcd/data")
        for name in ROLLED_BACK:
            (folder / name).unlink(missing_ok=True)
            if (copy / name).exists():
                (copy / name).rename(folder / name)

    return roll_back


def cut_power(cluster, *indices):
    for index in indices:
        cluster.signal(index, signal.SIGSTOP)
    cluster.kill(*indices)


@contextmanager
def resuming(cluster, steps):
    command = [sys.executable, "-m", "qshard", "resume", "a", "--cluster", cluster.path]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([*command, "--steps", str(steps)], text=True, **pipes) as client:
        try:
            yield client
        finally:
            client.kill()


def await_message(client, pattern):
    said = []
    for line in client.stderr:
        if re.search(pattern, line):
            return line
        said.append(line)
    raise AssertionError(f"the client ended first: {said}, {client.stdout.read()}")


def assert_finishes(cluster, client, steps, confirmed):
    output, errors = client.communicate(timeout=300)
    assert client.returncode == 0 and f"Done after {steps} steps" in output, errors
    assert commit_times(cluster)[: len(confirmed)] == confirmed
    assert fingerprint(cluster.client, "a") == reference_run(steps)


def assert_waits_for_a(cluster, reason, confirmed, is_true=lambda message: True):
    with resuming(cluster, 40) as client:
        message = await_message(client, reason)
        assert is_true(message), message
        assert "Start coordinator 0 on 127.0.0.1" in message and "sole-survivor" in message
        with pytest.raises(subprocess.TimeoutExpired):
            client.wait(2 * TIMEOUTS.regroup_s)
        cluster.start(A, slots=2)
        assert_finishes(cluster, client, 40, confirmed)


@pytest.mark.parametrize("c_was", ["down", "frozen"])
def test_with_no_worker_the_cluster_waits_for_the_missing_member_and_says_so(standing, c_was):
    cluster = started_cluster(standing)
    train_to(cluster, 10)
    cluster.kill(C) if c_was == "down" else cluster.signal(C, signal.SIGSTOP)
    # Until the leader gives it up, news of later steps would wait in a frozen node's sockets.
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 2)
    roll_back = take_snapshot(cluster, B)
    confirmed = train_to(cluster, 30)
    cut_power(cluster, A, B)
    roll_back()
    cluster.start(B, slots=2)
    cluster.start(C, slots=2) if c_was == "down" else cluster.signal(C, signal.SIGCONT)
    assert_waits_for_a(cluster, "no node can rule that out", confirmed)


def test_the_cluster_waits_too_if_the_lagging_member_was_only_just_frozen(standing):
    """News of the later steps may wait in its node's sockets. It then knows of them.

    The leader's news reaches C's agent, which records it. Other agents' reaches C's coordinator.
    """
    cluster = started_cluster(standing)
    train_to(cluster, 10)
    cluster.signal(C, signal.SIGSTOP)
    roll_back = take_snapshot(cluster, B)
    confirmed = train_to(cluster, 30)
    cut_power(cluster, A, B)

    def recorded(index):
        return recall(cluster.folder / f"nodes/n{index}/ledger.position").high_water

    at_the_cut = {index: recorded(index) for index in (A, B)}
    roll_back()
    known_before = max(map(recorded, (B, C)))
    cluster.start(B, slots=2)
    cluster.signal(C, signal.SIGCONT)

    def is_true(message):
        if "have seen later" not in message or recorded(C) > known_before:
            return True
        names = re.search(r"are known to (.*?)\. ", message)[1].split(", ")
        later = {f"node n{index}" for index in (A, B) if at_the_cut[index] > known_before}
        return set(names) <= later

    reasons = "no node can rule that out|have seen later entries"
    assert_waits_for_a(cluster, reasons, confirmed, is_true)


def test_a_node_whose_member_lags_knows_of_the_later_steps_and_is_named(standing):
    cluster = started_cluster(standing)
    train_to(cluster, 10)
    (etcd,) = (each for each in cluster.processes(C) if each.name() == "etcd")
    cluster.nodes[C].suspend()  # Its agent goes on, and nothing starts its member again.
    etcd.kill()
    roll_back = take_snapshot(cluster, B)
    confirmed = train_to(cluster, 30)
    longest = MemberDisk(cluster.folder / f"nodes/n{A}/etcd").high_water()
    eventually(lambda: recall(cluster.folder / f"nodes/n{C}/ledger.position").high_water >= longest)
    cut_power(cluster, A, B, C)
    roll_back()
    cluster.start(B, C, slots=2)
    assert_waits_for_a(cluster, f"have seen later entries.* known to .*node n{C}", confirmed)


def test_a_closed_port_does_not_let_a_member_back_in(standing):
    """C has found A's ports closed ever since it last served, as behind a rejecting firewall."""
    cluster = started_cluster(standing)
    confirmed = train_to(cluster, 10)
    cluster.kill(A)
    assert train_to(cluster, 12)[:10] == confirmed
    cluster.kill(B)
    cluster.start(B, slots=2)
    assert_waits_for_a(cluster, "no node can rule that out", confirmed)


def test_a_worker_that_was_cut_off_when_the_snapshot_was_taken_cannot_vouch(standing):
    cluster = started_cluster(standing, workers=1)
    train_to(cluster, 10)
    cluster.kill(C)
    roll_back = take_snapshot(cluster, B)
    cluster.kill(WORKER)
    confirmed = train_to(cluster, 30)
    cut_power(cluster, A, B)
    roll_back()
    # As if all three had last been told the same high-water mark.
    for index in C, WORKER:
        shutil.copy(
            cluster.folder / f"nodes/n{B}/ledger.position", cluster.folder / f"nodes/n{index}"
        )
    cluster.start(B, C, slots=2)
    cluster.start(WORKER, slots=0)
    assert_waits_for_a(cluster, "no node can rule that out", confirmed)


def test_a_worker_that_left_before_the_others_cannot_vouch(standing):
    cluster = started_cluster(standing, workers=1)
    train_to(cluster, 5)
    cluster.kill(WORKER)
    train_to(cluster, 10)
    cluster.kill(C)
    roll_back = take_snapshot(cluster, B)
    confirmed = train_to(cluster, 30)
    cut_power(cluster, A, B)
    roll_back()
    cluster.start(B, C, slots=2)
    cluster.start(WORKER, slots=0)
    assert_waits_for_a(cluster, "no node can rule that out", confirmed)


def test_a_worker_knows_of_the_very_last_step_that_was_reported(standing):
    cluster = started_cluster(standing, workers=1)
    confirmed = train_to(cluster, 10)
    cluster.kill(C)
    eventually(lambda: recall(cluster.folder / f"nodes/n{WORKER}/ledger.position").high_water[0])
    roll_back = take_snapshot(cluster, B)
    confirmed += [step.time for step in steps_in(train(cluster.client, "a", 11))]
    cut_power(cluster, A, B, WORKER)
    roll_back()
    cluster.start(B, C, slots=2)
    cluster.start(WORKER, slots=0)
    assert_waits_for_a(cluster, f"have seen later entries.* known to .*node n{WORKER}", confirmed)


@pytest.mark.parametrize(("c_lags", "action"), [(False, "empty machine"), (True, "word")])
def test_after_a_power_cut_that_destroys_a_coordinator_one_action_is_enough(
    standing, c_lags, action
):
    cluster = started_cluster(standing, workers=2)
    train_to(cluster, 10)
    if c_lags:
        cluster.kill(C)
    confirmed = train_to(cluster, 30)
    cut_power(cluster, *cluster.nodes)
    cluster.start(B, C, slots=2)
    cluster.start(WORKER, WORKER + 1, slots=0)
    with resuming(cluster, 40) as client:
        message = await_message(client, "no node can rule that out")
        assert "discard" not in message
        if action == "word":
            Path(re.search(r"create (\S+)", message)[1]).touch()
        else:
            shutil.rmtree(cluster.folder / f"nodes/n{A}")
            cluster.start(A, slots=2)
        assert_finishes(cluster, client, 40, confirmed)
    if action == "word":
        cluster.start(A, slots=2)
    await_members(cluster)
    cluster.kill(B)
    assert train_to(cluster, 42)[:30] == confirmed


def test_an_operators_word_that_discards_what_a_node_knows_says_so(standing, capfd):
    cluster = started_cluster(standing, workers=1)
    train_to(cluster, 10)
    cluster.kill(C)
    roll_back = take_snapshot(cluster, B)
    train_to(cluster, 30)
    cut_power(cluster, A, B)
    roll_back()
    cluster.start(B, C, slots=2)
    with resuming(cluster, 15) as client:
        message = await_message(client, f"are known to .*node n{WORKER}")
        Path(re.search(r"To discard those steps, create (\S+)", message)[1]).touch()
        assert_finishes(cluster, client, 15, [])
    assert re.search(f"discards the later steps known to .*n{WORKER}", capfd.readouterr().err)


def test_after_the_operators_word_the_missing_member_returns_and_changes_nothing(standing):
    cluster = started_cluster(standing)
    train_to(cluster, 10)
    cluster.kill(C)
    roll_back = take_snapshot(cluster, B)
    only_on_a = train_to(cluster, 30)
    cut_power(cluster, A, B)
    roll_back()
    cluster.start(B, C, slots=2)
    (cluster.folder / "nodes/n1/etcd/sole-survivor").touch()
    with resuming(cluster, 15) as client:
        assert_finishes(cluster, client, 15, [])
    confirmed = commit_times(cluster)
    cluster.start(A, slots=2)
    await_members(cluster)
    with resuming(cluster, 40) as client:
        assert_finishes(cluster, client, 40, confirmed)
    eventually(lambda: len(cluster.client.cluster_status().runs) == 2)
    (fork,) = {*cluster.client.cluster_status().runs} - {"a"}
    assert [step.time for step in steps_in(cluster.client.history(fork))] == only_on_a
    with closing(own_client(cluster.file)) as etcd:
        copies = [stored_values(etcd, member, "/qshard/runs") for member in (A, B, C)]
    assert copies[A] == copies[B] == copies[C]


@pytest.mark.parametrize("has_tally", [False, True])
def test_a_client_whose_run_goes_back_to_an_earlier_end_does_not_report_success(
    standing, arm, has_tally
):
    """Here every copy is rolled back, so the later steps are lost, but not in silence."""
    cluster = standing(timeouts=replace(QUICK, lease_s=600, silence_s=600))
    cluster.start(0, slots=4)
    train_to(cluster, 35)
    run, copy = cluster.folder / "ledger/runs/a", cluster.folder / "copy"
    shutil.copytree(run, copy)
    fault = arm("commit.before", "hang", step=38)
    with resuming(cluster, 40) as client:
        eventually(lambda: fault.firings)
        assert client.stdout.readline().startswith("step 36/40")
        cluster.kill(0)
        shutil.rmtree(run)
        copy.rename(run)
        if not has_tally:
            shutil.rmtree(cluster.folder / "ledger/reached")
        cluster.start(0, slots=4)
        output, errors = client.communicate(timeout=300)
    assert client.returncode == 1 and "Done" not in output
    assert ("has gone back" if has_tally else "at step 35, short of the 40") in errors


@pytest.mark.parametrize("ledger", ["etcd", "directory"])
def test_a_worker_has_recorded_each_step_that_is_reported_though_no_heartbeat_comes(
    standing, ledger
):
    cluster = standing(1, ledger, replace(TIMEOUTS, heartbeat_s=20, lease_s=1200, silence_s=1800))
    cluster.start(A, slots=0)
    cluster.start(1, slots=1)
    for step in 1, 2:
        list(train(cluster.client, "a", step, ranks=1))
        told = cluster.client._backend.leader()._seen
        seen = recall(cluster.folder / "nodes/n1/ledger.position")
        assert seen.generation == told.generation and seen.high_water >= told.high_water > (0, 0)


@pytest.mark.parametrize("witness", ["node n0", "a client"])
def test_a_ledger_folder_that_goes_back_in_place_is_refused(standing, capfd, witness):
    cluster = standing()
    ledger, snapshot = cluster.folder / "ledger", cluster.folder / "snapshot"
    cluster.start(A, slots=4)
    train_to(cluster, 3)
    cluster.kill(A)
    shutil.copytree(ledger, snapshot)
    cluster.start(A, slots=4)
    train_to(cluster, 4)
    cluster.kill(A)
    for name in "runs", "cluster":
        shutil.rmtree(ledger / name)
        (snapshot / name).rename(ledger / name)
    if witness == "a client":
        (cluster.folder / "nodes/n0/ledger.position").unlink()
    cluster.start(A, slots=4)
    with ThreadPoolExecutor(1) as pool:
        asking = pool.submit(commit_times, cluster)
        advice = rf"known to [^.]*{witness}.*To discard those steps, create (\S+)"
        word = eventually(lambda: asking.done() or logged(advice))
        assert not asking.done()
        Path(word[1]).touch()
        assert len(asking.result()) == 3


def test_a_node_is_a_witness_before_its_first_heartbeat(standing):
    cluster = standing(1, "etcd", replace(TIMEOUTS, heartbeat_s=600, lease_s=1200, silence_s=1800))
    cluster.start(A, slots=0)
    eventually(lambda: recall(cluster.folder / f"nodes/n{A}/ledger.position").generation)


def test_one_runs_folder_that_goes_back_alone_is_not_served(standing):
    cluster = standing()
    cluster.start(A, slots=4)
    train_to(cluster, 1)
    run, snapshot = cluster.folder / "ledger/runs/a", cluster.folder / "snapshot"
    cluster.kill(A)
    shutil.copytree(run, snapshot)
    cluster.start(A, slots=4)
    train_to(cluster, 2)
    cluster.kill(A)
    shutil.rmtree(run)
    snapshot.rename(run)
    cluster.start(A, slots=4)
    with pytest.raises(QshardError, match="has gone back") as refusal:
        commit_times(cluster)
    list(train(cluster.client, "other", 1))
    Path(re.search(r"without them, remove (\S+\w)", str(refusal.value))[1]).unlink()
    assert len(commit_times(cluster)) == 1
    train_to(cluster, 3)
    assert fingerprint(cluster.client, "a") == reference_run(3)


def test_a_leader_notes_the_end_of_each_run_that_has_no_tally(standing):
    cluster = standing()
    cluster.start(A, slots=4)
    train_to(cluster, 1)
    cluster.kill(A)
    shutil.rmtree(reached := cluster.folder / "ledger/reached")
    cluster.start(A, slots=4)
    eventually(lambda: len([*reached.glob("a.*")]) == 2)


def test_clients_are_told_that_the_high_water_mark_takes_no_writes(standing, arm):
    cluster = standing(timeouts=replace(LENIENT, ledger_s=2, lease_s=4))
    cluster.start(A, slots=4)
    confirmed = train_to(cluster, 1)
    fault = arm("ledger.writing", "io_error", times=10**6, log="position")
    eventually(lambda: "cluster/position" in cluster.client.cluster_status().ledger.trouble)
    with pytest.raises(QshardError, match=r"out of use .*cluster/position"):
        cluster.client.status("a")
    fault.disarm()
    eventually(lambda: not cluster.client.cluster_status().ledger.trouble)
    assert commit_times(cluster) == confirmed


def test_a_folder_that_goes_back_to_a_deleted_run_is_refused_until_it_is_deleted(standing):
    cluster = standing()
    cluster.start(A, slots=4)
    train_to(cluster, 1)
    run, snapshot = cluster.folder / "ledger/runs/a", cluster.folder / "snapshot"
    cluster.kill(A)
    shutil.copytree(run, snapshot)
    cluster.start(A, slots=4)
    cluster.client.delete("a")
    train_to(cluster, 2)
    cluster.kill(A)
    shutil.rmtree(run)
    snapshot.rename(run)
    cluster.start(A, slots=4)
    for request in commit_times, lambda cluster: train_to(cluster, 3):
        with pytest.raises(QshardError, match="has gone back"):
            request(cluster)
    cluster.client.delete("a")
    train_to(cluster, 3)
    assert fingerprint(cluster.client, "a") == reference_run(3)


def test_an_offline_read_heeds_the_node_folders_beside_a_ledger_folder(standing):
    def doubt():
        with Client(cluster.path, offline=True) as reader:
            assert reader.status("a").step
            return reader.doubt

    cluster = standing()
    ledger, snapshot = cluster.folder / "ledger", cluster.folder / "snapshot"
    record = cluster.folder / "nodes/n0/ledger.position"
    cluster.start(A, slots=4)
    train_to(cluster, 1)
    cluster.kill(A)
    shutil.copytree(ledger, snapshot)
    _, at_snapshot = CountedMarks(DirectoryLedger(snapshot)).read()
    cluster.start(A, slots=4)
    eventually(lambda: recall(record).high_water > at_snapshot)
    cluster.kill(A)
    assert not doubt()
    shutil.rmtree(ledger)
    snapshot.rename(ledger)
    assert doubt() == "the node n0 has seen later entries"
    shutil.copytree(record.parent, cluster.folder / "nodes/away")
    (word := record.with_name("sole-survivor")).touch()
    cluster.launch(A)
    eventually(lambda: not word.exists())
    cluster.kill(A)
    assert not doubt()


def test_a_node_learns_of_entries_that_no_client_has_asked_about(standing, capfd):
    cluster = standing()
    ledger, snapshot = cluster.folder / "ledger", cluster.folder / "snapshot"
    record = cluster.folder / "nodes/n0/ledger.position"
    cluster.start(A, slots=4)
    train_to(cluster, 1)
    cluster.kill(A)
    shutil.copytree(ledger, snapshot)
    _, at_snapshot = CountedMarks(DirectoryLedger(snapshot)).read()
    cluster.start(A, slots=4)
    eventually(lambda: recall(record).high_water > at_snapshot)
    cluster.kill(A)
    shutil.rmtree(ledger)
    snapshot.rename(ledger)
    cluster.start(A, slots=4)
    eventually(lambda: logged("known to node n0"))
