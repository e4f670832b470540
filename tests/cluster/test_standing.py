"""Standing clusters whose machines and leaders come and go."""

import shutil
import signal
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest
from msgspec.structs import replace

import qshard
from faultlab.rig.live_files import found_in
from qshard.cluster.admin.standing import cluster_down, cluster_up, init_cluster
from qshard.cluster.client import Client
from qshard.cluster.coordinator.election import Lease
from qshard.cluster.coordinator.job_runner import MAX_RETRIES
from qshard.cluster.etcd.maintenance import up_to_date_members
from qshard.cluster.etcd.member_disk import MemberDisk
from qshard.cluster.etcd.witness import recall
from qshard.cluster.node.identity import living_nodes
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.events import Committed
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError, RefusedError
from qshard.rank.requests import Evaluate
from qshard.storage.backends import open_ledger
from qshard.storage.etcd.access import own_client
from qshard.storage.register import Register
from qshard.wire.cluster_file import write_cluster_file
from tests.support.clusters import (
    ENDLESS,
    LENIENT,
    QUICK,
    are_gone,
    assert_matches_reference_run,
    descendant,
    logged,
    reference_run,
    role,
    said,
    sleeping_leader,
    small_problem,
    steps_in,
    train,
    until,
    until_step,
)
from tests.support.etcd import eventually, free_ports


def finish(cluster, events, seen, run="a"):
    cluster.client.stop(run)
    assert_matches_reference_run(cluster.client, run, [*seen, *events])


def times_of(events):
    """A step that was lost and computed again has another."""
    return [step.time for step in steps_in(events)]


def until_notice(events, kind):
    return until(events, lambda event: getattr(event, "kind", "") == kind)


def test_up_and_down_and_a_run_that_outlives_both_its_client_and_the_cluster(tmp_path):
    path, data = tmp_path / "cluster.toml", tmp_path / "nodes"
    init_cluster(path, port=free_ports(1)[0], data_folder=str(data))
    try:
        assert [node.slots for node in cluster_up(path, nodes=2, slots=2).nodes] == [2, 2]
        with Client(path) as client:
            until_step(train(client, "a", ENDLESS, ranks="all"), active_ranks=4)
        processes = [p for n in living_nodes(data).values() for p in (n, *n.children(True))]
        cluster_down(path)
        assert len(processes) == 13 and are_gone(processes)
        cluster_up(path, nodes=2, slots=2)
        with Client(path) as client:
            events = client.watch("a", after_step=0)
            seen = until_step(events, step=client.status("a").step + 2)
            client.stop("a")
            assert_matches_reference_run(client, "a", [*seen, *events])
    finally:
        cluster_down(path)


def test_shards_move_to_survivors_and_back_to_a_machine_that_returns(standing):
    cluster = standing()
    cluster.start(0, 1, slots=2)
    events = train(cluster.client, "a", ENDLESS)
    seen = until_step(events, active_ranks=4)
    cluster.kill(1)
    seen += until_step(events, active_ranks=2)
    assert "2 of 4" in said(seen, "degraded")[-1]
    assert said(seen, "degraded") == said(cluster.client.history("a"), "degraded")
    cluster.start(2)
    seen += until_step(events, active_ranks=3)
    cluster.start(1, slots=2)
    seen += until_step(events, active_ranks=4)
    finish(cluster, events, seen)


@pytest.mark.impatient("silence_s", "stall_s")
def test_a_spare_stands_in_for_a_silent_machine_which_later_wakes(standing):
    cluster = standing()
    cluster.start(0, slots=3)
    cluster.start(1, 2)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 3)
    events = train(cluster.client, "a", ENDLESS, ranks="all", spares=1, min_ranks=4)
    seen = until_step(events)
    assert {each.host for each in cluster.client.status("a").ranks} == {"n0", "n1"}
    cluster.signal(1, signal.SIGSTOP)
    seen += until_notice(events, "started") + until_step(events)
    assert {each.host for each in cluster.client.status("a").ranks} == {"n0", "n2"}
    cluster.signal(1, signal.SIGCONT)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 3)
    assert {step.active_ranks for step in steps_in(seen)} == {4}
    finish(cluster, events, seen)


def test_too_few_ranks_are_refused_and_the_run_goes_on_when_they_are_back(standing):
    cluster = standing()
    cluster.start(0, 1, slots=2)
    with pytest.raises(RefusedError, match="4 healthy rank slots on 2 machines, and at least 5"):
        list(train(cluster.client, "wide", 1, ranks=5, min_ranks=5))
    assert cluster.client.status("wide").state == "refused"
    events = train(cluster.client, "a", ENDLESS, min_ranks=3)
    seen = until_step(events)
    cluster.kill(1)
    seen += until_notice(events, "refused")
    assert "2 healthy rank slots" in seen[-1].message
    assert cluster.client.status("a").state == "refused"
    assert len(steps_in(train(cluster.client, "passing", 2, ranks=2))) == 2
    cluster.start(1, slots=2)
    seen += until_step(events, active_ranks=4)
    finish(cluster, events, seen)


def test_too_little_memory_is_refused_with_the_numbers(standing):
    cluster = standing()
    cluster.start(0, memory_bytes=100 << 20)
    problem, params = small_problem()
    with pytest.raises(RefusedError, match=r"100\.0 MiB free"):
        cluster.client.session(problem).request(Evaluate(params))


@pytest.mark.parametrize("ledger", ["directory", "etcd"])
def test_the_queue_outlives_the_leaders_machine_and_then_all_machines(standing, ledger):
    cluster = standing(3, ledger)
    cluster.start(0, 1, 2, slots=2)
    events = train(cluster.client, "a", ENDLESS)
    waiting = train(cluster.client, "b", 3)
    seen = until_step(events)
    assert cluster.client.status("b").state == "queued"

    leader = cluster.leader()
    cluster.kill(leader)
    shutil.rmtree(cluster.folder / "nodes" / f"n{leader}")
    seen += until_step(events, step=cluster.client.status("a").step + 2)
    assert cluster.leader() != leader
    cluster.start(leader, slots=2)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 3)

    cluster.kill(0, 1, 2)
    cluster.start(0, 1, 2, slots=2)
    seen += until_step(events, step=cluster.client.status("a").step + 2)
    assert cluster.client.cluster_status().queue == ("a", "b")
    finish(cluster, events, seen)
    assert_matches_reference_run(cluster.client, "b", list(waiting))


@pytest.mark.parametrize("witness", ["node", "client"])
def test_a_rolled_back_disk_and_a_lagging_one_wait_for_the_member_that_knows(
    standing, capfd, witness
):
    cluster = standing(3, "etcd", replace(QUICK, regroup_s=6))
    workers = [3] if witness == "node" else []
    cluster.start(0, 1, 2, *workers, slots=2)
    events = train(cluster.client, "a", ENDLESS)
    seen = until_step(events)
    with closing(own_client(cluster.file)) as etcd:
        eventually(lambda: all(up_to_date_members(etcd, member) for member in range(3)))
    cluster.kill(2)
    folder, copy = cluster.folder / "nodes/n1", cluster.folder / "copy"
    cluster.signal(1, signal.SIGSTOP)
    shutil.copytree(folder / "etcd/data", copy)
    old = max(MemberDisk(cluster.folder / f"nodes/n{i}/etcd").high_water() for i in (1, 2))
    cluster.signal(1, signal.SIGCONT)
    memory = cluster.folder / f"nodes/n{3 if workers else 0}/ledger.position"
    seen += until(events, lambda _: recall(memory).high_water > old)
    seen += until_step(events, step=cluster.client.status("a").step + 2)
    cluster.kill(0, 1, *workers)
    shutil.rmtree(folder / "etcd/data")
    copy.rename(folder / "etcd/data")
    for name in "ledger.position", "etcd/witnessed":
        (folder / name).unlink(missing_ok=True)
    cut_at, _ = time.time(), capfd.readouterr()
    with ThreadPoolExecutor() as pool:
        back = None if workers else pool.submit(until, events, lambda event: event.time > cut_at)
        cluster.start(*workers, 1, 2, slots=2)
        eventually(lambda: logged("have seen later entries"))
        cluster.start(0, slots=2)
        seen += back.result() if back else []
    seen += until_step(events, step=cluster.client.status("a").step + 2)
    assert set(times_of(seen)) <= set(times_of(cluster.client.history("a")))
    finish(cluster, events, seen)


def test_a_run_outlasts_a_ledger_that_is_full_for_longer_than_its_retries(standing, arm):
    cluster = standing(timeouts=replace(LENIENT, settle_s=0.001))
    cluster.start(0, slots=4)
    events = train(cluster.client, "a", ENDLESS)
    seen = until_step(events)
    first = descendant(cluster.client.cluster_status().coordinator.pid)
    fault = arm("ledger.writing", "disk_full", times=2000)
    eventually(lambda: are_gone([first]))
    fault.disarm()
    seen += until_step(events, step=cluster.client.status("a").step + 2)
    finish(cluster, events, seen)


@pytest.mark.impatient("silence_s")
def test_a_leader_that_wakes_in_the_middle_of_a_commit_is_fenced_out(standing, arm):
    fault = arm("commit.before", "pause", step=3)
    cluster = standing(2)
    cluster.start(0, 1, slots=2)
    with sleeping_leader(fault):
        events = train(cluster.client, "a", ENDLESS)
        seen = until_step(events, step=5)
    finish(cluster, events, seen)


def test_a_running_run_is_extended_and_keeps_its_client_and_its_place(standing, arm):
    fault = arm("rank.request", "pause", rank=0, step=3)
    cluster = standing(timeouts=replace(LENIENT, pause_s=600, stall_s=600))
    cluster.start(0, slots=4)
    events = train(cluster.client, "a", 4)
    waiting = train(cluster.client, "b", ENDLESS)
    seen = until_step(events, step=2)
    eventually(lambda: fault.firings)
    assert [step.step for step in steps_in(cluster.client.resume("a", 6))] == [3, 4, 5, 6]
    assert_matches_reference_run(cluster.client, "a", [*seen, *events])
    assert until_step(waiting)[-1].step == 1


def test_a_slow_step_on_few_ranks_gives_way_when_the_other_machines_arrive(standing, arm):
    fault = arm("rank.request", "pause", rank=0, step=1)
    cluster = standing(timeouts=replace(LENIENT, pause_s=600, stall_s=600))
    cluster.start(0)
    events = train(cluster.client, "a", 2)
    eventually(lambda: fault.firings)
    cluster.start(1, slots=3)
    assert [(step.active_ranks, step.retries) for step in steps_in(events)] == [(4, 0), (4, 0)]


@pytest.mark.parametrize(
    ("point", "action"), [("rank.request", "kill"), ("memory.amplitude", "damage")]
)
def test_a_machine_that_keeps_failing_is_set_aside_by_name(standing, arm, point, action):
    arm(point, action, times=1000, node="n1")
    cluster = standing()
    cluster.start(0, 1, 2, 3)
    events = train(cluster.client, "a", ENDLESS)
    seen = until(events, lambda event: "n1 is set aside" in getattr(event, "message", ""))
    seen += until_step(events, active_ranks=3)
    nodes = cluster.client.cluster_status().nodes
    assert [node.name for node in nodes if node.set_aside] == ["n1"]
    finish(cluster, events, seen)


def test_a_dead_leader_is_replaced_within_its_lease_and_its_verdicts_stand(standing, arm):
    fault = arm("rank.request", "kill", times=1000, node="n2")
    cluster = standing(2, timeouts=replace(QUICK, lease_s=3600, set_aside_s=3600))
    cluster.start(0, 1, 2, slots=2)
    events = train(cluster.client, "a", ENDLESS, ranks=6)
    seen = until_notice(events, "set_aside")
    leases = Register(open_ledger(cluster.file).cluster_log("leader"), Lease)
    eventually(lambda: leases.load().quarantines)
    firings = len(fault.firings)
    cluster.kill(cluster.leader())
    seen += until_step(events, active_ranks=2)
    assert [n.name for n in cluster.client.cluster_status().nodes if n.set_aside] == ["n2"]
    assert len(fault.firings) == firings
    cluster.client.stop("a")
    assert_matches_reference_run(cluster.client, "a", [*seen, *events], planned_ranks=6)


def test_the_first_failure_of_each_machine_uses_up_no_retry(standing, arm):
    arm("rank.request", "kill", times=MAX_RETRIES + 1, step=2, rank=0)
    cluster = standing()
    cluster.start(0, 1, slots=2)
    events = list(train(cluster.client, "a", 2, min_ranks=4))
    assert steps_in(events)[-1].retries == MAX_RETRIES + 1
    assert_matches_reference_run(cluster.client, "a", events)


@pytest.mark.parametrize("shared", [False, True])
def test_stored_files_are_checked_where_they_lie(standing, tmp_path, shared):
    cluster = standing(shard_folder=str(tmp_path / "shared") if shared else None)
    cluster.start(0, 1, slots=2)
    list(train(cluster.client, "a", 2, min_ranks=4))
    assert (cluster.client.verify("a").files, cluster.client.verify("a").problems) == (4, ())
    (file,) = tmp_path.glob(f"{'shared' if shared else 'nodes/n1/shards'}/a/*/000003.shard")
    file.write_bytes(file.read_bytes()[:100])
    (problem,) = cluster.client.verify("a").problems
    assert "000003.shard is short" in problem
    assert cluster.client.verify("a", repair=True).repaired
    shards = cluster.client.status("a").manifest["shards"]
    assert all(found_in(tmp_path, f"**/a/{shard['file']}") for shard in shards)
    cluster.kill(1)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 1)
    assert not cluster.client.verify("a").problems
    for file in tmp_path.glob("nodes/n0/shards/a/*/00000[23].shard"):
        file.unlink()
    assert len(cluster.client.verify("a").problems) == (0 if shared else 2)


def test_a_stopped_run_is_deleted_with_its_files_and_its_name_is_free(standing, tmp_path):
    cluster = standing()
    cluster.start(0, 1, slots=2)
    until_step(train(cluster.client, "a", ENDLESS, save_state=1, min_ranks=4))
    with pytest.raises(InputError, match="a is running"):
        cluster.client.delete("a")
    cluster.client.stop("a")
    assert found_in(tmp_path, "nodes/n1/shards/a/*/*")
    command = [sys.executable, "-m", "qshard", "delete", "a", "--cluster", cluster.path]
    assert [subprocess.run(command, check=False).returncode for _ in range(2)] == [0, 2]
    assert not cluster.client.cluster_status().runs
    assert not list(tmp_path.glob("nodes/*/shards/a/*"))
    events = list(train(cluster.client, "a", 2))
    assert [step.step for step in steps_in(events)] == [1, 2]


@pytest.mark.parametrize("ledger", ["directory", "etcd"])
def test_a_leader_that_wakes_in_a_deletion_spares_the_next_run_of_that_name(standing, arm, ledger):
    fault = arm("run.deleting", "pause")
    cluster = standing(3, ledger, timeouts=replace(QUICK, pause_s=600))
    cluster.start(0, 1, 2, slots=2)
    list(train(cluster.client, "a", 1))
    with sleeping_leader(fault):
        cluster.client.delete("a")
        events = list(train(cluster.client, "a", 3))
    assert_matches_reference_run(cluster.client, "a", events)


def test_calls_that_are_repeated_late_spare_the_next_run_of_that_name(standing, monkeypatch):
    cluster = standing()
    cluster.start(0, 1, slots=2)
    until_step(train(cluster.client, "a", ENDLESS))
    leader, asked = cluster.client._backend.leader(), []
    ask = leader.ask
    with monkeypatch.context() as patch:
        patch.setattr(leader, "ask", lambda call, *rest: asked.append(call) or ask(call, *rest))
        cluster.client.stop("a")
        cluster.client.delete("a")
    stop, delete = (call for call in asked if isinstance(call, calls.Stop | calls.Delete))
    until_step(train(cluster.client, "a", ENDLESS))
    ask(stop, calls.Done)
    assert cluster.client.status("a").state == "running"
    cluster.client.stop("a")
    ask(delete, calls.Done)
    assert cluster.client.status("a").step > 0


def delete_while_the_tending_node_sleeps(standing, folder, timeouts):
    cluster = standing(2, timeouts=timeouts, shard_folder=str(folder))
    cluster.start(0, slots=0)
    cluster.start(1, slots=4)
    cluster.leader()  # Both have now shown that they share the ledger.
    cluster.kill(0)
    list(train(cluster.client, "a", 1))
    cluster.start(0, slots=0)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 2)
    [attempt] = folder.glob("a/*")
    cluster.signal(0, signal.SIGSTOP)
    cluster.client.delete("a")
    return cluster, attempt


def test_another_node_removes_the_files_if_the_first_is_lost(standing, tmp_path):
    delete_while_the_tending_node_sleeps(standing, tmp_path / "shards", QUICK)
    assert not list(tmp_path.glob("shards/a/*"))


def test_a_node_that_wakes_after_a_deletion_spares_the_next_run_of_that_name(standing, tmp_path):
    timeouts = replace(QUICK, silence_s=600, pause_s=600, ledger_s=3)
    cluster, old = delete_while_the_tending_node_sleeps(standing, tmp_path / "shards", timeouts)
    eventually(lambda: not old.parent.exists())  # The other node has tidied too.
    list(train(cluster.client, "a", 2))
    old.mkdir()  # Only the order that the sleeping node has yet to read removes this.
    cluster.signal(0, signal.SIGCONT)
    eventually(lambda: not old.exists())
    assert not cluster.client.verify("a").problems


def test_a_session_survives_its_coordinator(standing):
    cluster = standing()
    cluster.start(0, slots=4)
    problem, params = small_problem()
    session = cluster.client.session(problem, Options(ranks=4))
    assert session.request(Evaluate(params, True)).outcome.energy == reference_run(1)[0][0][1]
    role(cluster.nodes[0], "coordinator.main").kill()
    assert session.request(Evaluate(params, True)).outcome.energy == reference_run(1)[0][0][1]


def test_strangers_and_junk_are_turned_away(standing, tmp_path):
    cluster = standing()
    cluster.start(0)
    leader = cluster.client.cluster_status().coordinator
    with socket.create_connection(("127.0.0.1", cluster.file.coordinators[0].port)) as junk:
        junk.sendall(b"GET / HTTP/1.1\r\n\r\n" * 10)
    write_cluster_file(tmp_path / "other.toml", replace(cluster.file, secret="0" * 64))
    with pytest.raises(InputError, match="secret"):
        Client(tmp_path / "other.toml").cluster_status()
    with pytest.raises(InputError, match="cannot name a run"):
        train(cluster.client, "../outside", 1)
    assert cluster.client.cluster_status().coordinator == leader


def test_two_machines_that_damage_unseen_are_found_if_the_job_needs_half_of_all(standing, arm):
    for name in "n1", "n4":
        arm("memory.amplitude", "damage", times=1000, node=name)
    cluster = standing(timeouts=replace(QUICK, silence_s=600, set_aside_s=3600, settle_s=0.1))
    cluster.start(*range(6))
    qshard.cluster_status(cluster.path, wait_for=6)
    events = train(cluster.client, "a", ENDLESS, ranks=6, min_ranks=3)
    seen = []
    for _ in range(2):  # Either may be found first.
        seen += until(events, lambda event: " is set aside" in getattr(event, "message", ""))
    for _ in range(20):  # The job goes well without them, and blames no other machine.
        seen += until(events, lambda event: isinstance(event, Committed))
    blamed = [each.split()[0] for each in said(seen, "set_aside") if " is set aside" in each]
    assert sorted(blamed) == ["n1", "n4"]
    assert [n.name for n in cluster.client.cluster_status().nodes if n.set_aside] == ["n1", "n4"]
    cluster.client.stop("a")
    assert_matches_reference_run(cluster.client, "a", [*seen, *events], planned_ranks=6)
