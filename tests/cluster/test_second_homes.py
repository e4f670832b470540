"""Without a shard folder, every saved file is on two machines, and any intact copy will do."""

import asyncio
import math
import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

import qshard
from faultlab.rig.live_files import found_in
from qshard.cluster.coordinator.homes import Homes
from qshard.storage.saved_files import files_of_entry
from qshard.wire import clock
from tests.cluster.test_checkpoints import lose_with_its_disk
from tests.cluster.test_exact_runs import LATTICE, PATIENT, bits_of
from tests.support.clusters import descendant, said, train
from tests.support.etcd import eventually


def started(standing, workers, **timeouts):
    cluster = standing(timeouts=replace(PATIENT, **{"refuse_s": 1, "settle_s": 0.1} | timeouts))
    cluster.start(0, slots=0)
    cluster.start(*range(1, workers + 1), notice_s=600)
    list(train(cluster.client, "ready", 1, save_state="never", ranks=workers, min_ranks=workers))
    return cluster


def copies_of(cluster, run):
    """Find the paths of each file that the run names, on the nodes that are running."""
    disks = [cluster.folder / f"nodes/n{index}/shards" / run for index in sorted(cluster.nodes)]
    files = files_of_entry(cluster.client.look_up(run)[1])
    return [[disk / each.name for disk in disks if (disk / each.name).exists()] for each in files]


def node_of(path):
    return path.parents[3].name


def has_two_homes(cluster, run):
    return {*map(len, copies_of(cluster, run))} == {2}


def search(cluster, run, **choices):
    options = {"tolerance": 1e-2, "vectors": 4, "ranks": 2, "threads": 1, "save_state": 3} | choices
    return qshard.exact(LATTICE, run=run, cluster=cluster.path, **options)


def alter(path):
    *data, last = path.read_bytes()
    path.write_bytes(bytes([*data, last ^ 1]))


def test_a_search_goes_on_from_its_last_save_after_each_lost_disk(standing, arm):
    cluster = started(standing, 4)
    assert search(cluster, "twin").applications > 9
    with ThreadPoolExecutor(1) as pool:
        held = [arm("rank.request", "hang", step=step, rank=0) for step in (5, 8)]
        searching = pool.submit(search, cluster, "a")
        eventually(lambda: held[0].firings)
        repeated = arm("rank.request", "damage", step=2)  # It only counts.
        for point in held:
            lose_with_its_disk(cluster, eventually(lambda at=point: at.firings)[0].where["node"])
        searching.result()
    assert bits_of(cluster, "a") == bits_of(cluster, "twin") and not repeated.firings
    assert not said(cluster.client.history("a"), "damaged")


def test_after_a_loss_only_the_lost_machine_s_files_are_sent_to_ranks(standing, arm):
    cluster = started(standing, 4, refuse_s=600)  # No lost copy is made again meanwhile.
    search(cluster, "a", ranks=3, steps=6)
    first, *others = next(iter(cluster.client.look_up("a")[1].vectors.values())).state.nodes
    lose_with_its_disk(cluster, first)
    lost = [paths[0].parts[-2:] for paths in copies_of(cluster, "a") if len(paths) == 1]
    sent = arm("copy.sending", "damage", times=1000)
    search(cluster, "a", ranks=3, steps=7, save_state="never")
    (spare,) = {"n1", "n2", "n3", "n4"} - {first, *others}
    assert said(cluster.client.history("a"), "started")[-1].endswith(", ".join([spare, *others]))
    assert (
        0 < len(sent.firings) == len(found_in(cluster.folder, f"nodes/{spare}/shards/a/*/*.shard"))
    )
    assert len(sent.firings) < len(lost)


def test_a_resting_run_outlives_all_the_machines_that_wrote_it(standing):
    cluster = started(standing, 4)
    list(train(cluster.client, "a", 1, ranks=2, min_ranks=2))
    assert has_two_homes(cluster, "a")
    for writer in cluster.client.look_up("a")[1].saved.state.nodes:
        lose_with_its_disk(cluster, writer)
        eventually(lambda: has_two_homes(cluster, "a"))
    assert not cluster.client.verify("a").problems
    cluster.client.delete("a")
    assert not found_in(cluster.folder, "nodes/*/shards/a")


def test_a_new_leader_copies_to_a_machine_that_has_joined_since(standing):
    cluster = started(standing, 1)
    list(train(cluster.client, "a", 1, ranks=1))
    cluster.kill(0)
    cluster.start(0, slots=0)
    cluster.start(2)
    eventually(lambda: has_two_homes(cluster, "a"))


def test_both_homes_of_a_file_hand_it_on_when_they_get_notice_together(standing):
    """A node with files waits three heartbeats for the leader to ask it to stay."""
    cluster = started(standing, 3, heartbeat_s=1, lease_s=600, refuse_s=600)
    list(train(cluster.client, "a", 1, ranks=1))
    leavers = [int(node_of(path)[1:]) for path in copies_of(cluster, "a")[0]]
    for index in leavers:
        cluster.nodes[index].terminate()
    assert [cluster.nodes.pop(index).wait(100) for index in leavers] == [0, 0]
    assert all(copies_of(cluster, "a"))


def shorten(path):
    path.write_bytes(path.read_bytes()[:-8])


@pytest.mark.parametrize("damage", [alter, shorten, Path.unlink])
def test_verify_names_a_bad_copy_and_repairs_it_without_ranks(standing, arm, damage):
    cluster = started(standing, 2, refuse_s=600)  # Nothing is mended unasked meanwhile.
    list(train(cluster.client, "a", 1, ranks=1))
    paths, asked = copies_of(cluster, "a")[0], arm("rank.request", "damage")
    for path in paths:
        intact = path.read_bytes()
        damage(path)
        (problem,) = cluster.client.verify("a").problems
        assert problem.startswith(f"{node_of(path)}: {path}")
        assert cluster.client.verify("a", repair=True).repaired and path.read_bytes() == intact
    assert not asked.firings


def test_a_missing_file_is_named_again_by_the_command_that_replaces_it(standing):
    cluster = started(standing, 2)
    list(train(cluster.client, "a", 1, ranks=1))
    for steps in 2, 3:
        (path := copies_of(cluster, "a")[0][steps % 2]).unlink()
        (problem,) = cluster.client.verify("a").problems
        assert f"{path} is missing" in problem
        assert said(list(train(cluster.client, "a", steps, ranks=1)), "damaged") == [problem]
        assert has_two_homes(cluster, "a")


def test_a_copy_of_which_verify_finds_no_trace_is_made_again(standing):
    cluster = started(standing, 2)
    list(train(cluster.client, "a", 1, ranks=1))
    (writer,) = cluster.client.look_up("a")[1].saved.state.nodes
    shutil.rmtree(next(at for at in copies_of(cluster, "a")[0] if node_of(at) != writer).parent)
    assert not cluster.client.verify("a").problems
    eventually(lambda: has_two_homes(cluster, "a"))


@pytest.mark.parametrize("damaged", [1, 2])
def test_a_search_loads_the_copy_of_a_damaged_file(standing, arm, damaged):
    cluster = started(standing, 3)
    search(cluster, "twin")
    search(cluster, "a", steps=6)
    writer = cluster.client.look_up("a")[1].vectors.popitem()[1].state.nodes[0]
    for path in sorted(copies_of(cluster, "a")[0], key=lambda at: node_of(at) != writer)[:damaged]:
        alter(path)
    repeated = arm("rank.request", "damage", step=2)
    search(cluster, "a", steps=1000)
    assert bits_of(cluster, "a") == bits_of(cluster, "twin")
    assert said(cluster.client.history("a"), "damaged") and bool(repeated.firings) == (damaged == 2)


def test_a_save_whose_writer_is_lost_before_its_copy_replaces_no_earlier_one(standing, arm):
    cluster = started(standing, 3)
    search(cluster, "twin")
    with ThreadPoolExecutor(1) as pool:
        held = arm("rank.request", "pause", step=5, rank=0)
        searching = pool.submit(search, cluster, "a")
        (firing,) = eventually(lambda: held.firings)
        sending = arm("copy.sending", "hang", node=(writer := firing.where["node"]))
        repeated, rank = arm("rank.request", "damage", step=2), descendant(firing.pid)
        eventually(lambda: rank.status() == "stopped")
        rank.resume()
        eventually(lambda: sending.firings)
        lose_with_its_disk(cluster, writer)
        searching.result()
    assert bits_of(cluster, "a") == bits_of(cluster, "twin") and not repeated.firings


def test_a_full_disk_costs_only_the_copy_and_only_while_it_is_full(standing, arm):
    cluster = started(standing, 3, set_aside_s=0.5)
    trained = partial(train, cluster.client, "a", save_state=1, ranks=1)
    arm("copy.writing", "disk_full")
    assert not said(list(trained(1)), "degraded") and has_two_homes(cluster, "a")
    full = arm("copy.writing", "disk_full", times=1000)
    events = list(trained(4))
    (notice,) = said(events, "degraded")
    assert "No space left" in notice and not said(events, "failed")
    assert not cluster.client.verify("a").problems
    full.disarm()
    eventually(lambda: has_two_homes(cluster, "a") and not found_in(cluster.folder, "**/*.part"))
    eventually(lambda: len(found_in(cluster.folder, "nodes/*/shards/a/*/*.shard")) == 2)


def test_copies_make_way_for_a_save_that_finds_a_disk_full(standing, arm):
    cluster = started(standing, 2)
    trained = partial(train, cluster.client, "a", ranks=2, min_ranks=2)
    list(trained(1))
    full = arm("shard.writing", "disk_full", node="n1")
    again = arm("shard.writing", "pause", node="n2", epoch=cluster.client.look_up("a")[1].epoch + 2)
    events = trained(2)
    eventually(lambda: full.firings and again.firings)
    assert [[*map(node_of, paths)] for paths in copies_of(cluster, "a")] == [["n1", "n2"], ["n2"]]
    rank = descendant(again.firings[0].pid)
    eventually(lambda: rank.status() == "stopped")
    rank.resume()
    assert len(said(list(events), "failed")) == 1 and has_two_homes(cluster, "a")


def test_the_copies_of_other_runs_make_way_too_until_the_run_has_ended(standing, arm):
    cluster = started(standing, 2, set_aside_s=0.5)
    options = {"ranks": 2, "min_ranks": 2}
    list(train(cluster.client, "resting", 1, **options))
    arm("shard.writing", "disk_full", node="n1")
    again = arm("shard.writing", "pause", node="n2", epoch=2)
    events = train(cluster.client, "a", 1, **options)
    rank = descendant(eventually(lambda: again.firings)[0].pid)
    looks = arm("shard.folder", "damage", times=4, node="n2")  # Each is a try to copy again.
    eventually(lambda: len(looks.firings) == 4)
    holders = [[*map(node_of, paths)] for paths in copies_of(cluster, "resting")]
    assert holders == [["n1", "n2"], ["n2"]]
    rank.resume()
    assert len(said(list(events), "failed")) == 1
    eventually(lambda: has_two_homes(cluster, "resting"))


def test_a_copy_makes_no_way_if_the_other_is_on_a_machine_that_is_to_leave(standing, arm):
    cluster = started(standing, 2)
    list(train(cluster.client, "a", 1, ranks=2, min_ranks=2))
    cluster.client.drain("n2")
    arm("shard.writing", "disk_full")
    again = arm("shard.writing", "hang", epoch=cluster.client.look_up("a")[1].epoch + 2)
    arm("copy.writing", "disk_full", times=1000)
    train(cluster.client, "a", 2, ranks=1, min_ranks=1)
    eventually(lambda: again.firings)
    assert has_two_homes(cluster, "a")


def test_a_machine_whose_disk_hangs_is_passed_over(standing, arm):
    cluster = started(standing, 3, silence_s=3)
    arm("copy.writing", "hang")
    list(train(cluster.client, "a", 1, ranks=1))
    assert has_two_homes(cluster, "a")


def test_a_copy_is_tried_again_as_soon_as_a_machine_is_no_longer_passed_over(monkeypatch):
    """The next regular try may come almost `set_aside_s` later."""
    monkeypatch.setattr(clock, "now", lambda: 1.0)
    membership = Mock(machines={"n1": Mock(ends_at=math.inf)}, listening_since=-1e3, quiet_s=1e3)
    homes, tried = Homes(membership, replace(PATIENT, heartbeat_s=0.002)), []
    homes.is_home, homes.copies.is_shunned = bool, Mock(return_value=True)
    homes._mend = AsyncMock(return_value=False)

    async def let_looks_pass():
        is_shunned = homes.copies.is_shunned
        for _ in range(3):
            calls = is_shunned.call_count
            while is_shunned.call_count == calls or homes._due or homes.copies.mended_run:
                await asyncio.sleep(0.001)

    async def watch():
        mending = asyncio.create_task(homes.keep_mending(tried.append, bool))
        homes.mend_soon(["a"])
        await let_looks_pass()
        assert tried == ["a"]
        homes.copies.is_shunned.return_value = False
        await let_looks_pass()
        mending.cancel()

    asyncio.run(asyncio.wait_for(watch(), 60))
    assert tried == ["a", "a"]


def test_a_drained_machine_takes_no_copy_and_is_no_home(standing):
    cluster = started(standing, 3)
    cluster.client.drain("n1")
    list(train(cluster.client, "a", 1, ranks=1))
    assert [*map(node_of, copies_of(cluster, "a")[0])] == ["n2", "n3"]
    cluster.client.lift("n1")
    cluster.client.drain("n2")
    eventually(lambda: len(copies_of(cluster, "a")[0]) == 3)


def test_a_search_keeps_what_it_has_repeated_when_it_fails_again(standing, arm):
    cluster = started(standing, 2)
    search(cluster, "twin")
    search(cluster, "a", steps=8)
    for folder in found_in(cluster.folder, "nodes/*/shards/a"):
        shutil.rmtree(folder)
    second = arm("rank.request", "damage", times=9, step=2, rank=0)
    fault = arm("rank.request", "kill", step=7, rank=0)
    search(cluster, "a", steps=1000)
    assert bits_of(cluster, "a") == bits_of(cluster, "twin")
    assert fault.firings and len(second.firings) == 1


def test_damage_in_a_repetition_that_was_saved_changes_no_confirmed_step(standing, arm):
    cluster = started(standing, 2)
    search(cluster, "twin")
    search(cluster, "a", steps=8, save_state="never")
    faults = arm("search.applied", "damage", step=2), arm("rank.request", "kill", step=7, rank=0)
    search(cluster, "a", steps=1000)
    assert all(fault.firings for fault in faults)
    assert bits_of(cluster, "a") == bits_of(cluster, "twin")
