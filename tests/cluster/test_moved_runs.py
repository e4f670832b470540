"""Runs whose folders come from elsewhere, or lie on a disk that fails."""

import os
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from qshard import faults
from qshard.cluster.client import Client
from qshard.cluster.client.leader import Leader
from qshard.cluster.coordinator.election import Lease
from qshard.cluster.protocol import calls
from qshard.errors import InputError, QshardError
from qshard.storage.backends import open_ledger
from qshard.storage.register import Register
from qshard.storage.run import Run
from qshard.wire.cluster_file import Timeouts
from tests.compat import runs as stored
from tests.compat.test_stored_runs import files_in
from tests.storage.test_damage import copies, put_on_a_bad_sector
from tests.support.clusters import (
    ADAM,
    ENDLESS,
    QUICK,
    StandingCluster,
    are_gone,
    assert_matches_reference_run,
    descendant,
    said,
    service_of,
    small_problem,
    train,
    until,
    until_step,
)
from tests.support.commands import qshard
from tests.support.etcd import eventually, free_ports
from tests.support.linked_cache import use_linked_cache


@pytest.fixture
def cluster(tmp_path):
    with closing(StandingCluster(tmp_path)) as cluster:
        yield cluster


def brought_from_term(cluster, term):
    with Client() as client:
        list(train(client, cluster.folder / "run", 3))
    shutil.copytree(cluster.folder / "run", cluster.folder / "ledger/runs/run")
    (run := Run(open_ledger(cluster.file).run_log("run"))).begin_epoch(term=term)
    return run


def put_in_the_queue(cluster, *names):
    Register(open_ledger(cluster.file).cluster_log("leader"), Lease).store(Lease(queue=names))


@pytest.mark.parametrize("is_queued", [False, True])
def test_a_run_from_a_cluster_with_later_terms_goes_on(cluster, is_queued):
    brought_from_term(cluster, 500)
    if is_queued:
        put_in_the_queue(cluster, "run")
    cluster.start(0, slots=4)
    assert_matches_reference_run(cluster.client, "run", list(cluster.client.resume("run", 6)))
    assert cluster.client.cluster_status().term > 500


def test_a_queued_run_on_a_bad_sector_is_named_and_holds_up_no_other(cluster):
    run = brought_from_term(cluster, 0)
    put_on_a_bad_sector(*copies(run.log, newest := max(run.log.entries())))
    put_in_the_queue(cluster, "run")
    cluster.start(0, slots=4)
    assert_matches_reference_run(cluster.client, "other", list(train(cluster.client, "other", 3)))
    with pytest.raises(QshardError, match=f"^cannot read {run.log.locate(newest)}"):
        cluster.client.status("run")


def test_a_queued_run_with_retired_passes_is_left_to_its_release(cluster):
    folder = shutil.copytree(stored.stored_runs()["solve-lih"], cluster.folder / "ledger/runs/old")
    newest = max((folder / "log").iterdir())
    body = stored.read_body(newest)
    body["value"]["activity"] |= {"state": "running", "total_steps": 6}
    stored.write_body(newest, int(newest.name), body)
    before = files_in(folder)
    put_in_the_queue(cluster, "old")
    cluster.start(0, slots=4)
    list(train(cluster.client, "other", 3))
    assert files_in(folder) == before


def test_a_cluster_s_run_that_is_read_as_a_folder_is_not_called_damaged(cluster):
    cluster.start(0, slots=4)
    list(train(cluster.client, "run", 2))
    with Client() as client, pytest.raises(InputError, match="keeps the amplitudes elsewhere"):
        client.verify(str(cluster.folder / "ledger/runs/run"), repair=True)


def test_a_repair_of_a_cluster_s_run_as_a_folder_leaves_its_amplitudes_alone(cluster):
    cluster.start(0, slots=4)
    list(train(cluster.client, "run", 2))
    cluster.kill(0)
    max((folder := cluster.folder / "ledger/runs/run").glob("run-*/log/*.copy")).write_bytes(b"")
    with Client() as client:
        assert client.verify(str(folder), repair=True).repaired
    cluster.start(0, slots=4)
    assert not cluster.client.verify("run").problems and not (folder / "shards").exists()


def test_a_cluster_s_run_that_is_repaired_as_a_folder_goes_on_with_its_ranks(cluster):
    cluster.start(0, slots=4)
    until_step(train(cluster.client, "run", ENDLESS, save_state=1, ranks="all"))
    cluster.kill(0)
    for copy in (folder := cluster.folder / "ledger/runs/run").glob("run-*/objects/*.copy"):
        copy.write_bytes(b"")
    with Client() as client:
        _, before = client.look_up(str(folder))
        verdict = client.verify(str(folder), repair=True)
        assert verdict.repaired and verdict.step == before.saved.step
        assert client.look_up(str(folder))[1].activity == before.activity
    cluster.start(0, slots=4)
    events = cluster.client.watch("run", before.steps.length)
    seen = until_step(events, step=before.steps.length + 2)
    assert seen[-1].active_ranks == 4
    cluster.client.stop("run")
    assert said(cluster.client.history("run"), "repaired")
    assert not cluster.client.verify("run").problems


def test_what_a_cluster_s_run_saved_as_a_folder_goes_when_it_is_deleted(cluster):
    cluster.start(0, slots=4)
    list(train(cluster.client, "run", 2))
    cluster.kill(0)
    with Client() as client:
        list(client.resume(str(folder := cluster.folder / "ledger/runs/run"), 4))
    assert any(folder.glob("shards/*/*.shard"))
    cluster.start(0, slots=4)
    cluster.client.delete("run")
    assert not [*cluster.folder.rglob("*.shard")] and not (folder / "shards").exists()


def fill_the_disk_after_a_save(folder):
    """The disk has room for one state, and then none for the entry that would name it."""
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", folder], check=True)
    os.chdir(folder)
    gates = "".join(f"ry(t) q[{k}];" for k in range(17))
    Path("c.qasm").write_text(
        f'OPENQASM 3; include "stdgates.inc"; input float t; qubit[17] q; {gates}'
    )
    Path("h.txt").write_text("1 X0")
    qshard(
        *[
            "train",
            "c.qasm",
            "h.txt",
            "--run",
            "r",
            "--threads",
            "1",
            "--steps",
            "1",
            "--save-state",
            "never",
        ]
    )
    Path("filler").write_bytes(bytes(shutil.disk_usage(".").free - (8 << 17) - 4096))
    assert (
        "No space"
        in qshard(*["resume", "r", "--steps", "2", "--save-state", "final"], expect=1).stderr
    )
    assert not list(Path("r").rglob("*.shard"))
    qshard(*["resume", "r", "--save-state", "never"])


def lose_the_leader_after_a_save_that_fills_the_disk(folder):
    os.environ[faults.FOLDER_VARIABLE] = str(armed := Path(folder, "faults"))
    (disk := Path(folder, "disk")).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", disk], check=True)
    saved = faults.arm(armed, "rank.report", "hang", step=1)
    with Client() as client:
        client.train(run := str(disk / "a"), *small_problem(17), ADAM, 1)
        eventually(lambda: saved.firings)
        with suppress(OSError), (disk / "filler").open("wb", buffering=0) as filler:
            while True:
                filler.write(bytes(4096))
        service_of(client, "coordinator.main").kill()
    with suppress(OSError), (disk / "filler").open("ab", buffering=0) as filler:
        while True:
            filler.write(bytes(4096))
    qshard("resume", run, "--save-state", "never")


def delete_on_a_full_disk(folder):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", folder], check=True)
    with closing(StandingCluster(Path(folder))) as cluster:
        cluster.start(0)
        list(cluster.client.train("a", *small_problem(17), ADAM, 2))
        with suppress(OSError), Path(folder, "filler").open("wb", buffering=0) as filler:
            while True:
                filler.write(bytes(4096))
        cluster.client.delete("a")
        assert not [*Path(folder).rglob("*.shard")] and not cluster.client.cluster_status().runs


def delete_on_a_full_disk_that_has_only_the_ledger(folder, is_damaged=False):
    (ledger := Path(folder, "ledger")).mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", ledger], check=True)

    def is_stuck():
        """The leader's own log gives up its older copies, and that room is taken too."""
        has_no_reserve = len([*ledger.glob("cluster/position/log/*.copy")]) <= 1
        with suppress(OSError), (ledger / "filler").open("ab", buffering=0) as filler:
            while True:
                filler.write(bytes(4096))
        return has_no_reserve

    with closing(StandingCluster(Path(folder))) as cluster:
        cluster.start(0)
        for name in "a", "b":
            list(train(cluster.client, name, 2, ranks=1))
        spared = [*ledger.glob("runs/b/run-*/objects/*.copy")]
        for entry in ledger.glob("runs/a/run-*/log/*") if is_damaged else ():
            entry.write_bytes(b"damaged")
        eventually(is_stuck)
        cluster.client.delete("a")
        assert cluster.client.cluster_status().runs == ("b",)
        assert spared and all(map(Path.exists, spared))


def delete_a_damaged_run_on_a_full_disk(folder):
    delete_on_a_full_disk_that_has_only_the_ledger(folder, is_damaged=True)


def work_beside_forbidden_runs(folder, mode=0):
    """Without the right to override a file's mode."""
    with closing(StandingCluster(Path(folder))) as cluster:
        cluster.start(0, slots=2)
        list(train(cluster.client, "resting", 1, ranks=1))
        until_step(train(cluster.client, "queued", ENDLESS, ranks=1))
        cluster.kill(0)
        logs = [*Path(folder).glob("ledger/runs/*/run-*/log")]
        for log in logs:
            log.chmod(mode)
        cluster.start(0, slots=2)
        list(train(cluster.client, "new", 1))
        assert cluster.client.cluster_status().term == 2
        cluster.client.delete("new")
        assert cluster.client.cluster_status().runs == ("queued", "resting")
        for log in logs:
            log.chmod(0o700)
        eventually(lambda: cluster.client.status("queued").state == "running")


def clear_beside_a_forbidden_run(folder):
    with closing(StandingCluster(Path(folder), timeouts=replace(QUICK, patience_s=8e4))) as cluster:
        cluster.start(0, slots=2)
        for name in "sound", "forbidden":
            until_step(train(cluster.client, name, ENDLESS, ranks=1))
        cluster.kill(0)
        (log := next(Path(folder).glob("ledger/runs/forbidden/run-*/log"))).chmod(0)
        cluster.start(0, slots=2)
        with pytest.raises(QshardError, match="Permission denied"):
            cluster.client.status("forbidden")
        assert sorted(cluster.client.clear()) == ["forbidden", "sound"]
        log.chmod(0o700)
        assert not cluster.client.cluster_status().queue


def stop_a_run_on_a_read_only_disk(folder):
    timeouts = replace(QUICK, patience_s=8e4, ledger_s=5)
    with closing(StandingCluster(Path(folder), timeouts=timeouts)) as cluster:
        cluster.start(0, slots=2)
        until_step(train(cluster.client, "a", ENDLESS, ranks=1))
        cluster.kill(0)
        own = Path(folder, "ledger/runs/a")
        subprocess.run(["mount", "--bind", "--read-only", own, own], check=True)
        cluster.start(0, slots=2)
        assert cluster.client.status("a").state == "queued"
        with pytest.raises(QshardError, match="Read-only file system"):
            cluster.client.stop("a")


def clear_beside_a_run_on_a_read_only_disk(folder):
    timeouts = replace(QUICK, patience_s=8e4, ledger_s=5)
    with closing(StandingCluster(Path(folder), timeouts=timeouts)) as cluster:
        cluster.start(0, slots=1)
        until_step(train(cluster.client, "a", ENDLESS, ranks=1))
        waiting = train(cluster.client, "b", ENDLESS, ranks=1)
        until(waiting, lambda event: getattr(event, "kind", "") == "queued")
        own = Path(folder, "ledger/runs/b")
        subprocess.run(["mount", "--bind", "--read-only", own, own], check=True)
        with pytest.raises(QshardError, match=r"b: the run's folder .*Read-only.*Stopped: a$"):
            cluster.client.clear()
        assert cluster.client.status("a").state == "stopped"


def work_beside_read_only_runs(folder):
    work_beside_forbidden_runs(folder, 0o500)


@pytest.mark.parametrize(
    ("scene", "rights"),
    [
        (fill_the_disk_after_a_save, ["--map-root-user", "--mount"]),
        (delete_on_a_full_disk, ["--map-root-user", "--mount"]),
        (delete_on_a_full_disk_that_has_only_the_ledger, ["--map-root-user", "--mount"]),
        (delete_a_damaged_run_on_a_full_disk, ["--map-root-user", "--mount"]),
        (lose_the_leader_after_a_save_that_fills_the_disk, ["--map-root-user", "--mount"]),
        (stop_a_run_on_a_read_only_disk, ["--map-root-user", "--mount"]),
        (clear_beside_a_run_on_a_read_only_disk, ["--map-root-user", "--mount"]),
        (work_beside_forbidden_runs, ["--map-user=1000", "--map-group=1000"]),
        (clear_beside_a_forbidden_run, ["--map-user=1000", "--map-group=1000"]),
        (work_beside_read_only_runs, ["--map-user=1000", "--map-group=1000"]),
    ],
)
def test_a_disk_that_is_full_or_partly_forbidden(
    tmp_path, tmp_path_factory, monkeypatch, scene, rights
):
    user = 0 if "--map-root-user" in rights else 1000
    use_linked_cache(tmp_path_factory.mktemp("cache"), monkeypatch, user=user)
    call = f"import {__spec__.name} as m; m.{scene.__name__}({str(tmp_path)!r})"
    subprocess.run(
        ["unshare", *rights, sys.executable, "-c", call], check=True, cwd=Path(__file__).parents[2]
    )


def test_a_queued_run_goes_on_when_its_disk_can_be_read_again(cluster):
    cluster.start(0, slots=4)
    until_step(train(cluster.client, "run", ENDLESS))
    cluster.kill(0)
    run = Run(open_ledger(cluster.file).run_log("run"))
    files = [path for path in copies(run.log, max(run.log.entries())) if path.exists()]
    data = files[0].read_bytes()
    put_on_a_bad_sector(*files)
    for name in "other", "another":  # It also outlasts a leader that has written the queue.
        if cluster.nodes:
            cluster.kill(0)
        cluster.start(0, slots=4)
        list(train(cluster.client, name, 1))
    for path in files:
        (draft := path.with_name("draft")).write_bytes(data)
        draft.replace(path)
    eventually(lambda: cluster.client.status("run").step > run.step)


def put_in_its_place(run, backup, moved):
    away = run.with_name("moved")
    if moved == "folder":
        run.rename(away)
        backup.rename(run)
    else:
        away.mkdir()
        for each in backup.iterdir():
            (run / each.name).rename(away / each.name)
            each.rename(run / each.name)


@pytest.mark.parametrize("point", ["rank.start", "rank.request", "shard.collecting"])
@pytest.mark.parametrize("moved", ["folder", "contents"])
def test_a_backup_that_takes_a_run_s_place_is_left_as_it_is(
    tmp_path, arm, monkeypatch, point, moved
):
    """The command is following the run by then."""
    run, backup, is_following = tmp_path / "run", tmp_path / "backup", threading.Event()
    exchange = Leader.exchange

    def noting_answers(leader, call):
        answers = exchange(leader, call)
        if isinstance(call, calls.Watch):
            first = next(answers)
            is_following.set()
            yield first
        return (yield from answers)

    with Client() as client:
        list(train(client, run, 2, ranks=1))
    before = files_in(shutil.copytree(run, backup))
    patient = Timeouts(pause_s=600, silence_s=600, stall_s=600)
    with ThreadPoolExecutor() as pool, Client(timeouts=patient) as client:
        list(client.resume(str(run), 6, 1))  # The backup's state is now garbage.
        pause = arm(point, "pause")
        events = client.resume(str(run), 8)
        paused = descendant(eventually(lambda: pause.firings)[0].pid)
        eventually(lambda: paused.status() == "stopped")
        monkeypatch.setattr(Leader, "exchange", noting_answers)
        following = pool.submit(list, events)
        eventually(is_following.is_set)
        put_in_its_place(run, backup, moved)
        paused.resume()
        with pytest.raises(QshardError):
            following.result()
    assert files_in(run) == before


@pytest.mark.parametrize("moved", ["folder", "contents"])
def test_a_command_that_follows_its_run_only_after_a_backup_took_its_place_fails(
    tmp_path, arm, moved
):
    run, backup = tmp_path / "run", tmp_path / "backup"
    with Client(timeouts=Timeouts(pause_s=600, silence_s=600, stall_s=600)) as client:
        list(train(client, run, 2, ranks=1))
        before = files_in(shutil.copytree(run, backup))
        pause = arm("rank.request", "pause")
        events = client.resume(str(run), 8)
        paused = descendant(eventually(lambda: pause.firings)[0].pid)
        eventually(lambda: paused.status() == "stopped")
        put_in_its_place(run, backup, moved)
        paused.resume()
        eventually(lambda: not client.cluster_status().queue)
        with pytest.raises(QshardError, match="another run has been put in the place"):
            list(events)
    assert files_in(run) == before


def test_a_restarted_coordinator_is_not_given_a_backup_to_go_on_with(tmp_path, arm):
    run, backup = tmp_path / "run", tmp_path / "backup"
    with Client(timeouts=Timeouts(pause_s=600, silence_s=600, stall_s=600)) as client:
        list(train(client, run, 2, ranks=1))
        before = files_in(shutil.copytree(run, backup))
        hang = arm("rank.request", "hang")
        events = client.resume(str(run), 8)
        eventually(lambda: hang.firings)
        put_in_its_place(run, backup, "contents")
        (coordinator := service_of(client, "coordinator.main")).kill()
        eventually(lambda: are_gone([coordinator]))
        with pytest.raises(QshardError, match="another run has been put in the place"):
            list(events)
    assert files_in(run) == before


@pytest.mark.parametrize(
    ("file", "data"), [("c.toml", "new"), ("c.toml", "new/nodes"), ("new/c.toml", "d")]
)
def test_a_new_ledger_folder_is_private_whatever_made_it(tmp_path, arm, file, data):
    folders = "--ledger-folder", "new", "--data-folder", data
    qshard("cluster", "init", file, *folders, "--port", *free_ports(1), cwd=tmp_path, umask=0o022)
    try:
        qshard("cluster", "up", file, "--nodes", 1, cwd=tmp_path, umask=0o022)
    finally:
        qshard("cluster", "down", file, cwd=tmp_path)
    assert (tmp_path / "new").stat().st_mode & 0o777 == 0o700


def test_a_run_that_waits_for_machines_is_stopped_through_its_folder(standing):
    cluster = standing()
    cluster.start(0, slots=0)
    cluster.start(1)
    until_step(train(cluster.client, "a", ENDLESS, ranks=1))
    cluster.kill(1)
    eventually(lambda: cluster.client.look_up("a")[1].activity.state == "refused")
    cluster.kill(0)
    qshard("stop", cluster.folder / "ledger/runs/a")
    cluster.start(0)
    assert cluster.client.status("a").state == "stopped"
