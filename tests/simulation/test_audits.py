"""Audits among machines that keep vanishing, on the virtual clock."""

import pytest

from qshard.cluster.coordinator import audit_times
from qshard.cluster.coordinator.audits import Audits
from qshard.rank.requests import Prepare
from tests.simulation import handovers
from tests.simulation.ranks import StandInJobServer, energy_of
from tests.simulation.scenario import _isolated
from tests.simulation.test_cut_off_leader import let_pass
from tests.simulation.test_long_steps import Scene, messages_of
from tests.simulation.world import World

STEP_S = 6


@pytest.fixture
def scene(tmp_path, monkeypatch):
    """A cluster whose new machines are tested by rehearsals, so each loss leaves a debt."""
    monkeypatch.setattr(handovers, "rehearsal_result", lambda _: b"alike")
    with _isolated(world := World(0)):
        scene = Scene(world, tmp_path)
        scene.cluster.exchange_s = STEP_S
        for node in scene.nodes:
            node.step_s = STEP_S
        let_pass(world, 5)
        yield scene
    assert not world.problems


def lose_a_machine(scene):
    """One of the run's machines vanishes without notice, and another takes its place."""
    busy = [node for node in scene.nodes if any(server.launch for server in node.servers)]
    for node in scene.world.rng.sample(busy, min(1, len(busy))):
        node.halt()
        node.replace()
        node.boot()


@pytest.mark.parametrize("share", [0.3, pytest.param(0.02, marks=pytest.mark.slow)])
def test_a_training_passes_its_audits_with_a_loss_every_three_steps(share, scene, monkeypatch):
    monkeypatch.setattr(audit_times, "TIME_SHARE", share)
    scene.train("a", 1)
    jobs, note = [], Audits.note
    monkeypatch.setattr(Audits, "note", lambda own, kind: (jobs.append(own), note(own, kind)))
    audited, steps = set(), []
    while len(audited - {0}) < 3:
        let_pass(scene.world, 3 * STEP_S)
        lose_a_machine(scene)
        run = scene.run
        audited.add(run.entry.audit.step)
        steps.append(run.step)
        assert len(steps) < 6 or steps[-6] < steps[-1], "the run has stood still for five losses"
        assert len(steps) < 3000
    assert [each.energy for each in run.history()] == [energy_of(1, k) for k in range(run.step)]
    print(len(steps), sorted(audited), jobs[-1]._times.share)
    assert 0 < jobs[-1]._times.share < 1.5 * share
    assert "8 have left already" in messages_of(scene, "unaudited")[0]


def test_status_and_the_client_show_an_audit_of_long_steps(scene):
    statuses = []
    scene.train("a", 1)
    scene.until("machines are repeating each other's work")
    scene.as_user(lambda client: statuses.append(client.status("a")))
    scene.world.run_until(lambda: statuses, scene.world.now + 5)
    assert statuses[0].step == 100 and "% of the job's time" in statuses[0].audit
    scene.world.run_until(lambda: scene.run.step > 100, scene.world.now + 100)
    scene.as_user(lambda client: statuses.append(client.status("a")))
    scene.world.run_until(lambda: statuses[1:], scene.world.now + 5)
    assert not statuses[1].audit and not messages_of(scene, "audit")


def until(scene, condition):
    assert scene.world.run_until(condition, scene.world.now + 200 * STEP_S)


def test_a_step_of_the_last_round_is_repeated_by_that_round_s_plan(scene, monkeypatch):
    repeated, finish = [], StandInJobServer._finish

    def note_and_finish(server):
        if isinstance(server._work[0].request, Prepare):
            repeated.append(server._round)
        finish(server)

    monkeypatch.setattr(StandInJobServer, "_finish", note_and_finish)
    scene.train("a", 4, spares=1)
    scene.until(", and tested")
    scene.until("adds 1 angle")
    let_pass(scene.world, 1.5)
    last_round = scene.run.entry.growth.round - 1
    lose_a_machine(scene)
    until(scene, lambda: scene.run.entry.audit.deferred)
    assert last_round not in repeated
    until(scene, lambda: not scene.run.entry.audit.deferred)
    assert last_round in repeated and not messages_of(scene, "unaudited")


def test_a_damaged_snapshot_is_named_as_unaudited(scene):
    scene.train("a", 1)
    while not scene.run.entry.audit.deferred:
        let_pass(scene.world, 3 * STEP_S)
        lose_a_machine(scene)
    scene.run.log.discard(scene.run.entry.audit.deferred[0])
    scene.until("machines are repeating each other's work")
    until(scene, lambda: scene.run.entry.audit.step)
    assert "its snapshot is damaged" in messages_of(scene, "unaudited")[0]
