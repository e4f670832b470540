"""Damaged pages of history, and shard files that missed their run's deletion."""

import asyncio
import csv
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import psutil
import pytest
from msgspec.structs import replace

import qshard
from faultlab.rig.live_files import found_in
from qshard.cluster.client import Client
from qshard.cluster.coordinator.shard_store import ShardStore
from qshard.cluster.etcd.witness import HIGH_WATER_FILE, recall
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.options import Options
from qshard.storage.directory import DirectoryLog
from qshard.storage.history import PAGE_ROWS, StoredEvent
from qshard.storage.run import Run
from qshard.storage.shard_label import SHARD_LABEL, label_shard_folder
from qshard.storage.shard_owner import UNSHARED
from tests.compat.runs import stored_runs
from tests.support import commands
from tests.support.clusters import (
    ADAM,
    ENDLESS,
    LENIENT,
    PLANNED_RANKS,
    QUICK,
    are_gone,
    assert_matches_reference_run,
    descendant,
    fingerprint,
    reference_run,
    said,
    small_problem,
    steps_in,
    train,
    until_step,
)
from tests.support.etcd import eventually
from tests.support.runs import flip_a_bit, make_state

STEPS = 150


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    with Client() as client:
        list(train(client, run := tmp_path_factory.mktemp("finished"), STEPS, ranks=1))
    return run


@pytest.fixture
def pages(finished, run):
    """The files of the second page of steps."""
    shutil.copytree(finished, run)
    return sorted(Path(run).rglob("steps-00000001*"))


def flip(path):
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)


def printed_steps(done):
    return [int(row["step"]) for row in csv.DictReader(done.stdout.splitlines())]


@pytest.mark.parametrize(
    ("damage", "copy"), [(flip, 0), (flip, -1), (Path.unlink, 0), (Path.unlink, -1)]
)
def test_damage_to_one_file_of_a_page_loses_nothing_and_is_repaired(pages, run, damage, copy):
    damage(pages[copy])
    assert [step.step for step in steps_in(qshard.history(run))] == list(range(1, STEPS + 1))
    (problem,) = qshard.verify(run).problems
    assert str(pages[0]) in problem
    assert (
        qshard.verify(run, repair=True).repaired and pages[0].read_bytes() == pages[1].read_bytes()
    )


def test_a_lost_page_is_named_by_every_command_that_reads_it(pages, run, tmp_path):
    for path in pages:
        flip(path)
    gap, page = f"lost steps 65 to 128: {pages[0]} is damaged", tmp_path / "page.html"
    done = commands.qshard("history", run, expect=1)
    assert gap in done.stderr and printed_steps(done) == [*range(1, 65), *range(129, STEPS + 1)]
    assert gap in commands.qshard("report", run, "-o", page, expect=1).stderr
    assert gap in page.read_text()
    assert gap in commands.qshard("verify", run, "--repair", expect=1).stderr
    with pytest.raises(qshard.QshardError, match="steps 65 to 128"):
        qshard.watch(run, print, after_step=0)
    assert qshard.resume(run, steps=STEPS + 1).step == STEPS + 1


def test_a_cluster_names_a_lost_page(standing):
    cluster = standing()
    cluster.start(0)
    list(train(cluster.client, "a", 70, ranks=1))
    for path in found_in(cluster.folder, "**/steps-00000000*"):
        path.unlink()
    with pytest.raises(qshard.QshardError, match=r"steps 1 to 64: .* is missing") as raised:
        qshard.history("a", cluster=cluster.path)
    assert [step.step for step in steps_in(raised.value.events)] == list(range(65, 71))


@pytest.mark.parametrize("ledger", ["directory", "etcd"])
def test_a_node_that_was_down_removes_the_files_of_deleted_runs_only(standing, ledger):
    cluster = standing(ledger=ledger)
    cluster.start(0, 1, slots=2)
    client, shards = cluster.client, cluster.folder / "nodes/n1/shards"
    for name in "gone", "reused", "kept":
        list(train(client, name, 1, min_ranks=4))
    shutil.copytree(shards / "kept", shards / "unknown")
    spared = {*shards.glob("kept/*/*"), *shards.glob("unknown/*/*")}
    assert spared and [*shards.glob("gone/*/*")] and [*shards.glob("reused/*/*")]
    cluster.kill(1)
    client.delete("gone")
    client.delete("reused")
    list(train(client, "reused", 2, ranks=2))
    reused = fingerprint(client, "reused")
    cluster.kill(0)
    (attempt,) = cluster.folder.glob("nodes/n0/shards/reused/*")
    for shard in attempt.iterdir():  # The new run's files get their second home.
        copy = shards / "reused" / attempt.name / shard.name
        spared |= {copy, copy.with_suffix(".shard.copied")}
    cluster.start(0, 1, slots=2)
    eventually(lambda: {*found_in(shards, "*/*/*")} == spared)
    assert not client.verify("kept").problems and not client.verify("reused").problems
    assert fingerprint(client, "reused") == reused


def test_a_deletion_that_its_leader_left_half_done_is_completed(standing, arm):
    fault, cluster = arm("run.deleted", "kill"), standing()
    cluster.start(0, 1, slots=2)
    list(train(cluster.client, "a", 1, min_ranks=4))
    cluster.client.delete("a")
    assert fault.firings and not cluster.client.cluster_status().runs
    assert not found_in(cluster.folder, "**/ledger/runs/a/run-*")
    eventually(lambda: not found_in(cluster.folder, "nodes/*/shards/*"))


def left_in(folder):
    """All but the label and the leader's own note, which belong to no run."""
    found = (each for each in found_in(folder, "**/shards/*") if each.name != SHARD_LABEL)
    return [each for each in found if not each.match(".lease-????????")]


def test_a_shard_folder_that_only_looks_shared_is_noticed_and_tidied(standing, monkeypatch):
    cluster = standing(shard_folder="/proc/self/cwd/shards")
    for index in 0, 1:
        (disk := cluster.folder / f"disk{index}").mkdir()
        monkeypatch.chdir(disk)
        label_shard_folder(disk / "shards")
        cluster.start(index)
    list(train(cluster.client, "a", 8, save_state=1, ranks=2, min_ranks=2))
    assert len([*cluster.folder.glob("disk?/shards/a/*")]) == 2
    problems = cluster.client.verify("a").problems
    assert {problem.partition(":")[0] for problem in problems} == {"n0", "n1"}
    cluster.client.delete("a")
    assert not left_in(cluster.folder)


@pytest.mark.parametrize(
    ("command", "is_alone"), [("stop", True), ("delete", True), ("delete", False)]
)
def test_a_command_waits_for_each_writer_to_tidy(standing, arm, tmp_path, command, is_alone):
    patient = replace(QUICK, ledger_s=86400, silence_s=86400)
    cluster = standing(timeouts=patient, shard_folder=str(tmp_path / "shards"))
    cluster.start(0, 1)
    list(train(cluster.client, "a", 2, ranks=2, min_ranks=2))
    if command == "stop":
        until_step(cluster.client.resume("a", ENDLESS, "never"), step=3)
    late = arm("shard.collecting", "pause", node="n1")
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(getattr(cluster.client, command), "a")
        agent = descendant(eventually(lambda: late.firings)[0].pid)
        eventually(lambda: agent.status() == psutil.STATUS_STOPPED)
        if not is_alone:  # It holds up no other command.
            with closing(Client(cluster.path)) as other:
                other.drain("n1")
                other.stop(
                    other.train("b", *small_problem(), ADAM, 1, "never", Options(ranks=1)).run
                )
        answered_early = wait([answer], timeout=2).done
        agent.resume()
        answer.result()
    assert not answered_early
    assert len([*tmp_path.glob("shards/a/*")]) == (command == "stop")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a replaced plan is never removed")
def test_a_run_keeps_two_plans_however_often_it_is_planned_anew(standing):
    cluster = standing()
    cluster.start(0, slots=8)
    list(train(cluster.client, "a", 1, ranks=1))
    for ranks in 2, 4, 8:
        list(cluster.client.resume("a", ranks, options=Options(ranks=ranks), replan=True))
    problem_and_plans = [*cluster.folder.glob("ledger/runs/a/run-*/objects/" + "[0-9a-f]" * 64)]
    assert len(problem_and_plans) <= 3


def test_the_manifest_names_the_files_of_a_repair_after_a_new_plan(run):
    shutil.copytree(stored_runs()["sector-phases"], run)
    qshard.resume(run, replan=True, storage="full", ranks=1)
    next(Path(run).glob("shards/*/*.shard")).unlink()
    assert qshard.verify(run, repair=True).repaired
    named = {Path(run, "shards", each["file"]) for each in qshard.status(run).manifest["shards"]}
    assert named == set(Path(run).glob("shards/*/*.shard"))


@pytest.mark.parametrize("steps", [2, 3])
def test_a_new_leader_completes_a_repair(standing, arm, steps):
    cluster = standing()
    cluster.start(0)
    list(train(cluster.client, "a", 2, ranks=1))
    next(cluster.folder.glob("nodes/*/shards/a/*/*.shard")).unlink()
    leader, hang = cluster.client.cluster_status().coordinator.pid, arm("shard.writing", "hang")
    events = cluster.client.resume("a", steps)
    eventually(lambda: hang.firings)
    descendant(leader).kill()
    assert said(list(events), "repaired") and not cluster.client.verify("a").problems


def test_lost_amplitudes_hold_up_no_run_that_is_to_save_none(client, run, arm):
    list(train(client, run, 2))
    shutil.rmtree(Path(run, "shards"))
    reference_run(4, ADAM, PLANNED_RANKS)
    full = arm("shard.writing", "disk_full", times=1000)
    assert_matches_reference_run(client, run, list(client.resume(run, 4, "never")))
    assert not full.firings and client.verify(run).problems


@pytest.mark.parametrize("save_state", ["final", "never"])
def test_a_hung_mount_on_the_first_node_by_name_holds_up_no_command(
    standing, arm, tmp_path, save_state
):
    patient = replace(QUICK, ledger_s=86400, silence_s=86400)
    cluster = standing(timeouts=patient, shard_folder=str(tmp_path / "shards"))
    cluster.start(0, slots=0)
    cluster.start(1)
    hang = arm("shard.collecting", "hang", node="n0")
    list(train(cluster.client, "a", 2, save_state=save_state, ranks=1))
    cluster.client.delete("a")
    assert eventually(lambda: hang.firings) and not left_in(tmp_path)


@pytest.mark.parametrize("shared", [True, False])
def test_a_drained_node_with_a_hung_mount_holds_up_no_command(standing, arm, tmp_path, shared):
    patient = replace(QUICK, ledger_s=86400, silence_s=86400)
    cluster = standing(timeouts=patient, shard_folder=str(tmp_path / "shards") if shared else None)
    cluster.start(0, 1)
    eventually(lambda: len(cluster.client.cluster_status().nodes) == 2)
    cluster.client.drain("n1")
    hang = arm("shard.collecting", "hang", node="n1")
    list(train(cluster.client, "a", 2, ranks=1))
    cluster.client.delete("a")
    eventually(lambda: hang.firings)
    assert not left_in(tmp_path)


@pytest.mark.parametrize("kind", ["drained", "idle", "holder", "only holder"])
def test_one_hung_shard_folder_keeps_no_run_from_going_on(standing, arm, tmp_path, kind):
    timeouts = replace(QUICK, setup_s=86400, ledger_s=10)
    shared = None if "holder" in kind else str(tmp_path / "shards")
    cluster = standing(timeouts=timeouts, shard_folder=shared)
    cluster.start(0, 1)
    list(train(cluster.client, "a", 2, ranks=2, min_ranks=2))
    if kind != "idle":
        cluster.client.drain("n1")
    arm("shard.folder", "hang", node="n1", times=100)
    if kind == "only holder":
        shutil.rmtree(cluster.folder / "nodes/n0/shards/a")
    events = list(cluster.client.resume("a", 4, "never", Options(ranks=1, min_ranks=1)))
    assert [each.step for each in steps_in(events)] == [3, 4]
    assert bool(said(events, "damaged")) == (kind == "only holder")


def test_a_node_ends_with_the_cluster_though_its_shard_folder_hangs(standing, arm, tmp_path):
    cluster = standing(shard_folder=str(tmp_path / "shards"))
    hang = arm("shard.folder", "hang")
    cluster.start(0)
    train(cluster.client, "a", ENDLESS, save_state=1, ranks=1).close()
    eventually(lambda: hang.firings)
    processes = cluster.processes(0)
    qshard.cluster_down(cluster.path)
    eventually(lambda: are_gone(processes))
    assert cluster.nodes.pop(0).wait() == 0


def test_a_slow_listing_on_every_node_fails_no_check(standing, tmp_path):
    """The stand-in for a node never lists its folder, and answers its second order to read."""
    cluster = standing(
        shard_folder=str(tmp_path), timeouts=replace(QUICK, silence_s=0.05, heartbeat_s=0.01)
    )
    checks = []

    def post(order):
        if isinstance(order, orders.Check):
            checks.append(order)
            if len(checks) == 2:
                answer = partial(machine.rounds[order.ticket].hear, machine)
                asyncio.get_running_loop().call_later(0.5, answer, orders.Checked(order.ticket))

    machine = Mock(rounds={}, lost="", channel=Mock(post=post), heartbeat=Mock(jobs={}))
    settings = NodeSettings(cluster=cluster.file, name="n", instance="", slots=1, coordinator=0)
    store = ShardStore(settings, Mock(machines={"n": machine}, drained=set()), UNSHARED)
    assert asyncio.run(store.check("a", make_state(), False)) == []


def test_a_hung_shard_folder_takes_no_thread_of_the_ledger_s_witness(standing, arm, tmp_path):
    cluster = standing(ledger="etcd", shard_folder=str(tmp_path / "shards"))
    cluster.start(0)
    cluster.start(1, slots=0)
    arm("shard.folder", "hang", node="n1", times=100)
    for number in range(34):
        list(train(cluster.client, f"run{number}", 1, ranks=1))
    high_water = tmp_path / "nodes/n1" / HIGH_WATER_FILE
    before = recall(high_water)
    list(train(cluster.client, "last", 1, ranks=1))
    eventually(lambda: recall(high_water) != before, 30)


@pytest.mark.parametrize("trains_on", [False, True])
def test_a_lost_page_of_notices_does_not_undo_a_new_plan(run, trains_on):
    """The digests before a new plan cannot be computed again, and those after it must be."""
    with Client() as client:
        list(train(client, run, 2, save_state="never"))
        list(client.resume(run, 2 + trains_on, options=Options(ranks=1), replan=True))
        (noisy := Run(DirectoryLog(Path(run)))).begin_epoch()
        for _ in range(2):
            noisy.note(None, [StoredEvent("failed", "a rank died")] * PAGE_ROWS)
        flip_a_bit(noisy.log, "events-00000000")
        if trains_on:
            state = replace(noisy.manifest.state, digests=bytes(len(noisy.manifest.state.digests)))
            noisy._write("note", None, (), manifest=replace(noisy.manifest, state=state))
            with pytest.raises(qshard.QshardError, match="CPU is faulty"):
                list(client.resume(run, 4))
        else:
            list(client.resume(run, 4))
            assert client.status(run).step == 4


def test_a_returning_node_removes_the_states_that_were_replaced_meanwhile(standing):
    cluster = standing()
    cluster.start(0, 1)
    for run in "a", "b":
        list(train(cluster.client, run, 1, ranks=2, min_ranks=2))
    cluster.kill(1)
    list(train(cluster.client, "a", 2, ranks=1, min_ranks=1))
    folder = cluster.folder / "nodes/n1/shards"
    assert [*folder.glob("a/*/*.shard")]
    cluster.start(1)
    eventually(lambda: not found_in(folder, "a/*"))
    assert not any(cluster.client.verify(run).problems for run in "ab")


@pytest.mark.parametrize(
    ("is_shared", "fault"), [(True, "disk_full"), (True, "io_error"), (False, "disk_full")]
)
def test_a_shard_folder_that_takes_no_file_fails_no_run(standing, arm, tmp_path, is_shared, fault):
    folder = {"shard_folder": str(tmp_path / "shards")} if is_shared else {}
    cluster = standing(timeouts=replace(LENIENT, settle_s=0.02), **folder)
    cluster.start(0, slots=4)
    refusal = arm("shard.writing", fault, times=ENDLESS)
    events = list(train(cluster.client, "a", 3, save_state=1))
    assert "Steps are committed without amplitudes" in said(events, "failed")[-1]
    assert cluster.client.status("a").state == "done" and not cluster.client.look_up("a")[1].saved
    refusal.disarm()
    list(cluster.client.resume("a"))
    assert cluster.client.look_up("a")[1].saved.step == 3
    assert_matches_reference_run(cluster.client, "a", events)
