"""A request for a state of `exact` gets the same bits, whatever has become of its machines."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

import qshard
from faultlab.rig.live_files import found_in
from qshard.cluster.protocol.records import goal_of
from qshard.procedures.exact import stored_states
from tests.cluster.test_exact_runs import LATTICE, PATIENT, bits_of
from tests.cluster.test_final_figures import figures_of
from tests.support.clusters import ENDLESS, said, train
from tests.support.etcd import eventually


def homes(cluster, run):
    return stored_states(cluster.client.look_up(run)[1])[0].nodes


def repairs(cluster, run):
    return len(said(cluster.client.history(run), "repaired"))


def remove_files(cluster, but=""):
    for path in found_in(cluster.folder, "**/shards/a/*"):
        if path.parents[2].name != but:
            shutil.rmtree(path)


def search(cluster, run, ranks=1, **choices):
    return qshard.exact(
        LATTICE, run=run, tolerance=1e-2, ranks=ranks, threads=1, cluster=cluster.path, **choices
    )


def analysis(cluster, run="a", **asked):
    return figures_of(qshard.analyze(run=run, threads=1, cluster=cluster.path, **asked))


def started(standing, workers, **timeouts):
    cluster = standing(timeouts=replace(PATIENT, **timeouts))
    cluster.start(0, slots=0)
    cluster.start(*range(1, workers + 1))
    return cluster


def test_each_reader_has_states_without_a_copy_computed_again(standing, caplog):
    cluster = started(standing, 3)
    found, where = search(cluster, "a", 2, states=2), {"threads": 1, "cluster": cluster.path}
    before = bits_of(cluster, "a")
    readers = (
        lambda: analysis(cluster, state=1, density_matrices=True, shots=50, seed=1),
        lambda: qshard.ci_matrix(run="a", **where),
        lambda: qshard.transition(found[0], found[1], density_matrices=True, **where),
    )
    for count, read in enumerate(readers, 1):
        expected, drained = figures_of(read()), homes(cluster, "a")[: 1 + count % 2]
        for name in drained:
            cluster.client.drain(name)
        assert figures_of(read()) == expected and repairs(cluster, "a") == count - 1
        remove_files(cluster)
        assert figures_of(read()) == expected
        assert repairs(cluster, "a") == caplog.text.count("computed again from the start") == count
        for name in drained:
            cluster.client.lift(name)
    assert bits_of(cluster, "a") == before
    assert cluster.client.status("a").state == "done"
    assert not cluster.client.verify("a").problems


def test_states_outlive_a_machine_that_stays_away_and_one_that_loses_its_files(standing):
    cluster = started(standing, 2, refuse_s=2)
    search(cluster, "a", 2, vectors=2)
    expected, (gone, left) = analysis(cluster), homes(cluster, "a")
    cluster.kill(int(gone[1]))
    assert analysis(cluster) == expected and repairs(cluster, "a") == 0
    remove_files(cluster, but=gone)
    with ThreadPoolExecutor(2) as pool:
        assert [*pool.map(analysis, [cluster] * 2)] == [expected] * 2
    assert (homes(cluster, "a"), repairs(cluster, "a")) == ((left,), 1)
    attempt = stored_states(cluster.client.look_up("a")[1])[0].attempt
    (folder,) = found_in(cluster.folder, f"**/{attempt}")
    shutil.rmtree(folder)
    assert analysis(cluster) == expected and repairs(cluster, "a") == 2


@pytest.mark.parametrize("storage", ["full", "sector"])
def test_the_states_of_two_machines_meet(standing, storage):
    """The full vector has only one shard, so no ranks can be on both."""
    cluster = started(standing, 2)
    where = {"storage": storage, "threads": 1, "cluster": cluster.path}
    qshard.exact("hubbard 2", run="a", tolerance=1e-2, ranks=1, **where)
    (first,) = homes(cluster, "a")
    cluster.client.drain(first)
    qshard.exact("hubbard 2", run="b", tolerance=1e-2, ranks=1, **where)
    cluster.client.lift(first)
    remove_files(cluster, but=first)
    with qshard.Connection(cluster.path) as connection:  # It keeps the ranks of its last request.
        overlap = partial(qshard.overlap, storage=storage, threads=1, cluster=connection)
        assert overlap("a", "a") == overlap("b", "b") == overlap("a", "b")
    assert repairs(cluster, "a") + repairs(cluster, "b") == 0


@pytest.mark.parametrize(("priority", "may_copy"), [(0, False), (1, False), (1, True)])
def test_a_busy_machine_is_given_up_only_if_it_lends_no_slot_and_no_copy_can_be_made(
    standing, arm, priority, may_copy
):
    cluster = started(standing, 1, refuse_s=2)
    if not may_copy:
        arm("copy.writing", "io_error", times=ENDLESS)
    search(cluster, "a")
    expected = analysis(cluster)
    train(cluster.client, "busy", 10**6, ranks=1, priority=priority)
    eventually(lambda: cluster.client.status("busy").step)
    cluster.start(2)
    search(cluster, "beside")
    assert analysis(cluster) == expected and repairs(cluster, "a") == (0 if may_copy else priority)


@pytest.mark.parametrize("fault", ["machine", "leader", "stop"])
def test_only_a_stop_ends_a_request_whose_states_are_being_computed(standing, arm, fault):
    cluster = started(standing, 3)
    search(cluster, "a")
    expected = analysis(cluster)
    cluster.client.drain(homes(cluster, "a")[0])
    remove_files(cluster)
    held = arm("rank.request", "pause", step=3)
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(analysis, cluster)
        eventually(lambda: held.firings or reading.done())
        if fault == "stop":
            cluster.client.stop("a")
            with pytest.raises(qshard.QshardError, match="a was stopped"):
                reading.result()
            reading = pool.submit(analysis, cluster)
        elif fault == "leader":
            cluster.kill(0)
            cluster.start(0, slots=0)
        else:
            cluster.kill(int(held.firings[0].where["node"][1]))
        assert reading.result() == expected
    assert cluster.client.status("a").state == "done" and repairs(cluster, "a") == 1


def test_a_new_leader_does_not_hold_a_request_to_the_run_s_min_ranks(standing, arm):
    cluster = started(standing, 2)
    search(cluster, "a", 2, min_ranks=2)
    expected = analysis(cluster)
    cluster.client.drain("n1")
    remove_files(cluster)
    held = arm("rank.request", "pause", step=3)
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(analysis, cluster)
        eventually(lambda: held.firings or reading.done())
        cluster.kill(0)
        cluster.start(0, slots=0)
        assert reading.result() == expected
    assert cluster.client.status("a").state == "done"
    assert goal_of(cluster.client.look_up("a")[1]).options.min_ranks == 2


def test_states_are_computed_at_the_highest_priority_that_waits_for_them(standing):
    cluster = started(standing, 2)
    search(cluster, "a")
    expected = analysis(cluster)
    cluster.client.drain(homes(cluster, "a")[0])
    remove_files(cluster)
    train(cluster.client, "busy", ENDLESS, ranks=1)
    eventually(lambda: cluster.client.status("busy").step)
    with ThreadPoolExecutor(2) as pool:
        try:
            first = pool.submit(analysis, cluster)
            eventually(lambda: cluster.client.status("a").state == "queued")
            urgent = pool.submit(analysis, cluster, priority=1)
            eventually(urgent.done)
        finally:
            cluster.client.stop("busy")
        assert first.result() == urgent.result() == expected
    assert repairs(cluster, "a") == 1


@pytest.mark.parametrize("are_removed", [False, True])
def test_a_request_outlasts_resumes_that_interrupt_its_repair(standing, arm, are_removed):
    cluster = started(standing, 2)
    if not are_removed:
        arm("copy.writing", "io_error", times=ENDLESS)
    search(cluster, "a")
    expected = analysis(cluster)
    cluster.client.drain(homes(cluster, "a")[0])
    if are_removed:
        remove_files(cluster)
    held = arm("rank.request", "pause", times=3, step=3)
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(analysis, cluster)
        for count in range(3):
            eventually(lambda count=count: len(held.firings) > count)
            if are_removed:  # It then has the states to compute itself.
                cluster.client.resume("a", 1000 + count).close()
            else:
                list(cluster.client.resume("a"))
        assert reading.result() == expected


def test_a_folder_in_a_ledger_is_not_said_to_have_lost_its_clusters_files(standing):
    cluster = standing()
    cluster.start(0)
    qshard.exact("hubbard 3x2 u=8", run="search", cluster=cluster.path)
    cluster.kill(0)
    with pytest.raises(qshard.InputError, match="keeps its amplitudes elsewhere"):
        qshard.analyze(run=cluster.folder / "ledger/runs/search")


@pytest.mark.parametrize("place", ["shard folder", "directory"])
def test_removed_states_are_computed_again_for_their_reader(standing, tmp_path, place):
    where = {"run": str(tmp_path / "a")}
    if place == "shard folder":
        (cluster := standing(shard_folder=str(tmp_path / "shards"))).start(0)
        where = {"run": "a", "cluster": cluster.path}
    qshard.exact("hubbard 4 u=4", **where)
    expected = qshard.ci_matrix(**where).tobytes()
    for damage in Path.unlink, lambda path: path.write_bytes(bytes(path.stat().st_size)):
        damage(*found_in(tmp_path, "**/*.shard"))
        assert qshard.ci_matrix(**where).tobytes() == expected
    assert qshard.status(**where).state == "done" and not qshard.verify(**where).problems


def test_a_request_outlasts_a_leader_that_has_saved_on_the_way_to_its_states(standing, arm):
    cluster = started(standing, 1)
    search(cluster, "a", save_state=2)
    expected = analysis(cluster)
    remove_files(cluster)
    held = arm("rank.request", "pause", step=3)
    with ThreadPoolExecutor(1) as pool:
        reading = pool.submit(analysis, cluster)
        eventually(lambda: held.firings)
        assert not stored_states(cluster.client.look_up("a")[1])
        cluster.kill(0)
        cluster.start(0, slots=0)
        assert reading.result() == analysis(cluster) == expected


def test_states_that_no_machine_can_fetch_are_computed_again_where_they_are_read(standing, arm):
    cluster = started(standing, 2)
    arm("copy.writing", "io_error", times=1000)
    search(cluster, "a")
    expected = analysis(cluster)
    cluster.client.drain(homes(cluster, "a")[0])
    assert analysis(cluster) == expected and repairs(cluster, "a") == 1


def test_intact_files_on_a_drained_machine_are_read_without_a_new_search(standing):
    cluster = started(standing, 2)
    search(cluster, "a")
    expected = analysis(cluster)
    (writer,) = homes(cluster, "a")
    cluster.client.drain(writer)
    remove_files(cluster, but=writer)
    assert analysis(cluster) == expected
    assert repairs(cluster, "a") == 0
