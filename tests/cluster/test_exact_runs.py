"""A search for eigenstates ends with its twin's bits, whatever fails and wherever it goes on."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial
from unittest.mock import patch

import pytest
from msgspec.structs import replace

import qshard
from qshard.api.runs import follow
from qshard.cluster.client.leader import Leader
from qshard.cluster.protocol import calls
from qshard.procedures.exact import stored_states
from tests.cluster.test_replacing import Spot
from tests.support.clusters import QUICK, said, steps_in
from tests.support.etcd import eventually

PATIENT = replace(QUICK, silence_s=600, pause_s=600, stall_s=600, refuse_s=600)
LATTICE = qshard.hubbard(6)


def bits_of(connection, run):
    entry = connection.client.look_up(run)[1]
    steps = [(step.step, step.energy) for step in steps_in(connection.client.history(run))]
    return steps, entry.data, [state.digest for state in stored_states(entry)]


@pytest.mark.parametrize(
    "choices", [{"vectors": 2}, {"states": 2, "vectors": 8, "storage": "full"}]
)
def test_kills_damage_and_another_rank_count_change_no_bit(standing, arm, choices):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, 1, slots=2)
    with qshard.Connection(cluster.path) as connection:
        options = choices | {"tolerance": 1e-3, "threads": 1, "cluster": connection}
        twin = qshard.exact(LATTICE, run="twin", ranks=4, save_state="final", **options)
        faults = [
            arm("rank.request", "kill", rank=1, step=3),
            arm("memory.amplitude", "damage", rank=2, step=7, vector="kept-0"),
            arm("commit.before", "kill", step=9),
            arm("shard.writing", "kill", rank=0, step=15),
            arm("rank.request", "kill", rank=2, step=twin.applications - 1),
        ]
        begun = qshard.exact(LATTICE, run="hit", ranks=4, save_state=5, steps=12, **options)
        assert not begun.converged and begun.energies[0] > twin.energies[0]
        qshard.exact(LATTICE, run="hit", ranks=3, steps=1000, **options)
        assert all(fault.firings for fault in faults)
        assert not said(connection.client.history("hit"), "damaged")  # Its files were loaded.
        assert bits_of(connection, "hit") == bits_of(connection, "twin")
        last = qshard.analyze(run="hit", state=len(twin.energies) - 1, cluster=connection)
        assert last.energy == pytest.approx(twin.energies[-1], abs=1e-10, rel=0)
        assert not qshard.verify("hit", cluster=connection).problems


def test_a_spare_takes_a_search_over_in_the_middle_of_an_application(standing, arm):
    spot = Spot(standing)
    with qshard.Connection(spot.cluster.path) as connection:
        search = partial(
            qshard.exact, LATTICE, states=2, tolerance=1e-3, ranks=2, threads=1, cluster=connection
        )
        held = arm("rank.request", "pause", rank=1, step=search(run="twin").applications - 2)
        moved = spot.moving_at(held, partial(search, run="moved"))
        assert said(connection.client.history("moved"), "handed_over") and not moved.status.failures
        assert len(said(connection.client.history("moved"), "started")) == 1
        assert bits_of(connection, "moved") == bits_of(connection, "twin")


@pytest.mark.parametrize("is_handed_over", [False, True])
def test_a_machine_that_computes_wrongly_commits_no_step(standing, arm, is_handed_over):
    spot = Spot(standing, spares=2)
    with qshard.Connection(spot.cluster.path) as connection, ThreadPoolExecutor(1) as pool:
        search = partial(
            qshard.exact, LATTICE, tolerance=1e-3, ranks=2, threads=1, cluster=connection
        )
        search(run="twin", save_state=1)
        held = arm("rank.request", "pause", rank=1, step=5)

        def spoil_the_spares():
            eventually(lambda: held.firings)
            used = {rank.host for rank in qshard.status("hit", cluster=spot.cluster.path).ranks}
            spares = set(spot.workers) - used
            for name in spares:
                arm("handover.rehearsed", "damage", node=name)
            steps = (4, 5) if is_handed_over else (4,)  # The proof counts as the committed one.
            return [arm("search.applied", "damage", node=n, step=k) for n in spares for k in steps]

        searching = pool.submit(search, run="hit", save_state=1)
        faults = spoil_the_spares()
        if is_handed_over:
            spot.moving_at(held, searching.result)
        else:
            spot.cluster.kill(int(held.firings[0].where["node"][1]))
        searching.result()
        history = connection.client.history("hit")
        assert any(fault.firings for fault in faults) and "test vector" in str(history)
        assert bool(said(history, "handed_over")) == is_handed_over
        assert bits_of(connection, "hit") == bits_of(connection, "twin")


@pytest.mark.parametrize(("step", "is_repeated"), [(3, False), (2, True)])
def test_damage_that_no_check_sees_does_not_stop_a_search(standing, arm, step, is_repeated):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, slots=2)
    with qshard.Connection(cluster.path) as connection:
        search = partial(qshard.exact, LATTICE, ranks=2, threads=1, vectors=4, cluster=connection)
        twin, damage = search(run="twin"), partial(arm, "search.applied", "damage", step=step)
        fault = None if is_repeated else damage()
        search(run="hit", steps=6, save_state="never")
        fault = fault or damage()
        found = search(run="hit", steps=1000, save_state="final")
        assert fault.firings and found.converged
        assert found.energies == pytest.approx(twin.energies, abs=1e-12, rel=0)
        assert bool(said(connection.client.history("hit"), "repaired")) != is_repeated
        assert (bits_of(connection, "hit") == bits_of(connection, "twin")) == is_repeated


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no check sees so small a change")
def test_a_search_has_its_twin_s_bits_after_the_least_damage(standing, arm):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0)
    with qshard.Connection(cluster.path) as connection:
        search = partial(qshard.exact, LATTICE, steps=6, ranks=1, vectors=4, cluster=connection)
        search(run="twin")
        arm("search.applied", "damage", step=3)
        search(run="hit")
        assert bits_of(connection, "hit") == bits_of(connection, "twin")


def test_a_request_gets_the_machine_that_holds_its_state_if_that_is_soon_back(standing, arm):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, slots=0)
    cluster.start(1, 2, slots=1)
    found = qshard.exact("hubbard 2", run="a", ranks=1, cluster=cluster.path)
    analyze, client = partial(qshard.analyze, run="a", cluster=cluster.path), cluster.client
    (home,) = stored_states(client.look_up("a")[1])[0].nodes
    crashes = arm("rank.request", "kill", times=99, node=home)
    qshard.exact("hubbard 4", run="b", steps=1, ranks=2, min_ranks=1, cluster=cluster.path)
    crashes.disarm()
    assert [node.name for node in client.cluster_status().nodes if node.set_aside] == [home]
    assert analyze().energy == pytest.approx(found.energies[0], abs=1e-10, rel=0)
    cluster.kill(int(home[1]))
    with ThreadPoolExecutor(1) as pool:
        analysis = pool.submit(analyze)
        eventually(lambda: client.cluster_status().jobs or analysis.done())
        cluster.start(int(home[1]), slots=1)
        assert analysis.result().energy == pytest.approx(found.energies[0], abs=1e-10, rel=0)
    assert not said(client.history("a"), "repaired")


def test_the_search_for_a_yardstick_leaves_no_run_on_a_cluster(standing, monkeypatch):
    monkeypatch.setattr("qshard.chemistry.fci.CHEAP_DETERMINANTS", 0)
    cluster = standing(timeouts=PATIENT)
    cluster.start(0)
    solved = qshard.solve("hubbard 2 u=3", run="a", steps=1, exact=True, cluster=cluster.path)
    assert solved.exact_energy == pytest.approx(-1, abs=1e-10, rel=0)
    assert [job.run for job in cluster.client.cluster_status(with_runs=True).jobs] == ["a"]


@pytest.mark.parametrize("since", ["nothing", "a step", "an unreadable entry"])
def test_the_search_of_an_interrupted_solve_ends_with_its_training(
    since, standing, arm, monkeypatch, mocker
):
    def interrupt(*_):
        raise KeyboardInterrupt

    monkeypatch.setattr("qshard.api.exact_yardstick.follow", interrupt)
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, slots=2)
    arm("rank.request", "pause", step=3)
    with qshard.Connection(cluster.path) as connection:
        same = {"cluster": connection, "ranks": 1, "threads": 1}
        with pytest.raises(KeyboardInterrupt):
            qshard.solve(qshard.hubbard(4), run="a", states=2, steps=1, **same)
        (search,) = connection.client.cluster_status().queue
        if since == "a step":
            assert qshard.resume("a", steps=2, **same).step == 2
        qshard.stop("a", cluster=connection)
        assert qshard.status(search, cluster=connection).state == "stopped"
        if since == "an unreadable entry":
            mocker.patch.object(connection.client, "snapshot", side_effect=qshard.QshardError)
        qshard.delete("a", cluster=connection)
        assert connection.client.cluster_status(every_run=True).runs == ()


@pytest.mark.parametrize("moment", ["before", "after"])
@pytest.mark.parametrize("victim", ["a", "exact-"])
def test_an_interrupted_delete_leaves_no_search_without_its_training(
    moment, victim, standing, mocker
):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0)
    with qshard.Connection(cluster.path) as connection:
        same, client = {"cluster": connection, "ranks": 1, "threads": 1}, connection.client
        mocker.patch("qshard.api.search_results.wanted_states", side_effect=KeyboardInterrupt)
        with pytest.raises(KeyboardInterrupt):
            qshard.solve(qshard.hubbard(4), run="a", states=2, steps=1, **same)
        assert len(client.cluster_status(every_run=True).runs) == 2
        ask = Leader.ask

        def interrupted(leader, call, *rest, **options):
            if not (isinstance(call, calls.Delete) and call.run.name.startswith(victim)):
                return ask(leader, call, *rest, **options)
            if moment == "after":
                ask(leader, call, *rest, **options)
            raise KeyboardInterrupt

        with patch.object(Leader, "ask", interrupted), pytest.raises(KeyboardInterrupt):
            qshard.delete("a", cluster=connection)
        if "a" in client.cluster_status(every_run=True).runs:
            qshard.delete("a", cluster=connection)
        assert client.cluster_status(every_run=True).runs == ()


def test_stopping_a_directory_s_training_stops_its_search(arm, run, monkeypatch):
    def stop_first(connection, events, on_step):
        qshard.stop(run)
        assert qshard.status(events.run.name).state == "stopped"
        return follow(connection, events, on_step)

    monkeypatch.setattr("qshard.api.exact_yardstick.follow", stop_first)
    arm("rank.request", "pause", step=3, times=100)
    found = qshard.solve(qshard.hubbard(4), run=run, states=2, steps=1, ranks=1, threads=1)
    assert found.exact_energies is None and found.status.step == 1


@pytest.mark.parametrize("is_standing", [False, True])
def test_a_search_that_an_earlier_release_left_is_not_believed(is_standing, standing, tmp_path):
    """It has the name that such a release gave it, and stands for one that finds other energies."""
    run, path = str(tmp_path / "a"), None
    if is_standing:
        (cluster := standing(timeouts=PATIENT)).start(0)
        run, path = "a", cluster.path
    with qshard.Connection(path) as connection:
        same = {"cluster": connection, "ranks": 1, "threads": 1}
        solve = partial(qshard.solve, "hubbard 2 u=3", run=run, states=2, steps=1, **same)
        solve(exact=False)
        left = f"exact-{connection.client.find(run).identity}-1"
        left = left if is_standing else f"{run}/{left}"
        qshard.exact("hubbard 2 u=1", run=left, states=2, steps=1, **same)
        assert solve(exact=True).exact_energies == pytest.approx([-1, 0], abs=1e-10, rel=0)
        assert connection.client.look_up(left)[1] is None
