"""Open bugs in what notices, handovers and saved positions cost a run."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.coordinator.reservation import Reservation
from qshard.forecast.machines import granted_spare_bytes
from qshard.procedures.kinds import procedure_at
from qshard.procedures.procedure import Ask
from qshard.procedures.training import Training
from qshard.rank.requests import Evaluate
from qshard.storage.view import RunView
from tests.open.marks import expect, open_bug
from tests.open.scenes import small_scene, submit
from tests.simulation import nodes
from tests.simulation.ranks import StandInJobServer
from tests.simulation.test_cut_off_leader import let_pass, said
from tests.simulation.test_long_steps import training
from tests.support.clusters import until_step
from tests.support.evolutions import neel

MIB = 1 << 20


@pytest.fixture
def handed_over(tmp_path, monkeypatch):
    """A scene early in the second step of a run, and the untested machine that has just joined."""
    report = StandInJobServer._report

    def with_long_phases(*arguments):
        return replace(report(*arguments), seconds={"forward": 100.0, "exchange": 0.0})

    monkeypatch.setattr(StandInJobServer, "_report", with_long_phases)
    with small_scene(tmp_path, workers=4, step_s=100) as scene:
        scene.do(lambda client: until_step(submit(client, "a", 2)))
        scene.wait(5)
        first = [node for node in scene.cluster.nodes if node.servers]
        first[0].give_notice(10)
        scene.wait(12)
        assert said(scene.world, "ranks moved")
        scene.world.lines.clear()
        (successor,) = [node for node in scene.cluster.nodes if node.servers and node not in first]
        yield scene, successor


def run_of(scene):
    return RunView(scene.cluster.ledger.run_log("a"))


@open_bug("spot-no-position-after-a-handover")
def test_a_notice_after_a_handover_saves_a_position(handed_over):
    scene, successor = handed_over
    for node in scene.cluster.nodes[1:]:
        if not node.servers:
            node.halt()
    scene.wait(2)
    next(each for each in scene.cluster.nodes if each.servers and each != successor).give_notice(15)
    scene.wait(20)
    assert run_of(scene).step == 1
    expect(run_of(scene).entry.checkpoint)


@open_bug("spot-second-notice-discards-the-step")
def test_a_step_outlasts_two_handovers_of_the_same_ranks(handed_over):
    scene, successor = handed_over
    successor.give_notice(10)
    scene.wait(12)
    assert said(scene.world, "No work is lost") and run_of(scene).step == 1
    while run_of(scene).step == 1:
        assert scene.world.now < 2000
        scene.wait(10)
        expect(not (restarts := said(scene.world, "ranks started")), restarts)


@open_bug("spot-position-lost-to-an-idle-machine")
def test_an_idle_machine_does_not_change_the_placement_of_a_position(tmp_path, monkeypatch):
    place, settings, threads = StandInJobServer._placed, nodes.OwnDiskSettings, []

    def placed(server, order):
        threads.append(order.threads)
        return place(server, order)

    monkeypatch.setattr(StandInJobServer, "_placed", placed)
    with training(tmp_path) as scene:
        for spare in scene.nodes[4:]:
            spare.halt()
        scene.nodes[2].restart_agent()
        scene.until("s of a step, in")
        saved_with = threads[-1]
        monkeypatch.setattr(nodes, "OwnDiskSettings", lambda **own: settings(**own | {"cores": 8}))
        scene.nodes[4].boot()
        let_pass(scene.world, 10)
        next(iter(scene.nodes[3].servers)).fail("crash", "a rank was killed")
        scene.until("2 ranks started on n2, n3")
    expect(threads[-1] == saved_with, threads)


@open_bug("record-notice-ignored-while-steps-are-repeated")
def test_a_run_leaves_a_drained_machine_while_it_repeats_short_steps(tmp_path, monkeypatch):
    def repeating(procedure, stops, actions=Training.actions):
        for _ in range(2000):
            yield Ask(Evaluate(np.zeros(1)), is_interlude=True)
        yield from actions(procedure, stops)

    monkeypatch.setattr(Training, "actions", repeating)
    with small_scene(tmp_path, step_s=0.1) as scene:
        scene.do(lambda client: submit(client, "a", 1))
        scene.wait(10)
        (worker,) = [node for node in scene.cluster.nodes if node.servers]
        scene.begin(lambda client: client.drain(worker.host.name))
        scene.wait(60)  # Twice the notice.
        expect(not any(server.launch for server in worker.servers))


@open_bug("record-handover-of-an-evolution-loses-its-step")
def test_an_evolution_s_rehearsal_counts_as_one_application_of_h(tmp_path, cluster):
    run = str(tmp_path / "run")
    qshard.evolve(neel(4), qshard.hubbard(4, u=4.0), [30.0], run=run, cluster=cluster)
    entry = cluster.client.look_up(run)[1]
    _, rehearsal_s = procedure_at(entry).own_rehearsal
    # Both come from one measurement, of over a hundred applications.
    expect(rehearsal_s < entry.steps.recent[-1].phase_seconds["hamiltonian"] / 10)


def reservation_with(free_bytes):
    reservation = Reservation("a", SimpleNamespace(claims={}), None, None, None, None)
    reservation.claim.free_bytes = free_bytes
    return reservation


@open_bug("spot-position-lost-to-a-megabyte")
def test_a_position_gets_its_spare_memory_wherever_that_fits():
    saved = SimpleNamespace(spare_bytes=granted_spare_bytes(400 * MIB))
    job = SimpleNamespace(checkpoint=saved, needs_equal_shares=False)
    assert saved.spare_bytes < 390 * MIB
    granted = reservation_with(399 * MIB)._spare_bytes_for(job, None)
    expect(granted == saved.spare_bytes, granted)


@open_bug("spot-spare-memory-not-taken-again")
def test_a_run_takes_three_times_its_spare_memory_however_much_it_could_use():
    job = SimpleNamespace(checkpoint=None, needs_equal_shares=False)
    placed = SimpleNamespace(useful_spare_bytes=8000 * MIB, spare_bytes=300 * MIB)
    expect(reservation_with(1000 * MIB).has_more_spare_memory(job, placed))
