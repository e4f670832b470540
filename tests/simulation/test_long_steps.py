"""What machines that leave or vanish cost a run with long steps, on the virtual clock."""

import asyncio
import re
from contextlib import contextmanager

import numpy as np
import pytest

from qshard.cluster.coordinator.handover import Handover
from qshard.cluster.coordinator.run_job import RunJob
from qshard.cluster.coordinator.sizing import Sizer
from qshard.cluster.protocol.options import Options
from qshard.optimizers.settings import OptimizerSettings
from qshard.rank.requests import Evaluate, Prepare
from qshard.storage.etcd.ledger import EtcdLedger
from qshard.storage.view import RunView
from tests.simulation import handovers, nodes
from tests.simulation.ranks import StandInJobServer
from tests.simulation.scenario import _isolated
from tests.simulation.test_cut_off_leader import NO_FAULTS, let_pass, said
from tests.simulation.users import User, _problem
from tests.simulation.world import World


class Scene:
    """Two coordinators with no ranks, and four workers. A step takes 300 to 900 s."""

    def __init__(self, world, folder):
        self.world, self.cluster = (
            world,
            nodes.Cluster(world, str(folder), 2, [0, 0, 1, 1, 1, 1], 600),
        )
        self.nodes = self.cluster.nodes
        for node in self.nodes:
            node.boot()

    def as_user(self, act):
        user = User(self.cluster, NO_FAULTS, None, [], 0)
        user._process.spawn(lambda: act(user.client))

    def train(self, run, problem, min_ranks=2, **options):
        settings = (
            OptimizerSettings(),
            10**6,
            "never",
            Options(ranks=2, min_ranks=min_ranks, **options),
        )
        self.as_user(lambda client: client.train(run, _problem(problem), np.zeros(1), *settings))
        self.until(f"{run}: 2 ranks started")

    def until(self, words, within_s=2000):
        self.world.lines.clear()
        assert self.world.run_until(lambda: said(self.world, words), self.world.now + within_s)

    @property
    def run(self):
        return RunView(EtcdLedger(self.cluster.store, nodes.PREFIX).run_log("a"))


@contextmanager
def training(folder, **options):
    with _isolated(world := World(0)):
        scene = Scene(world, folder)
        let_pass(world, 5)
        scene.train("a", 1, **options)
        let_pass(world, 20)
        yield scene
    assert not world.problems


def test_a_new_leader_does_not_start_a_drain_s_notice_again(tmp_path):
    with training(tmp_path) as scene:
        for spare in scene.nodes[4:]:
            spare.halt()
        scene.as_user(lambda client: client.drain("n2"))
        let_pass(scene.world, 20)
        scene.cluster.leader.restart_coordinator()
        scene.until("the notice of n2 is over", within_s=11)
        assert said(scene.world, "the last one's ranks")


def test_a_handover_stays_in_the_history_when_the_leader_changes(tmp_path):
    with training(tmp_path) as scene:
        scene.nodes[2].give_notice(30)
        scene.until("ranks moved")
        (successor,) = [server for node in scene.nodes[4:] for server in node.servers]
        scene.world.run_until(lambda: not successor.stages.is_paused, scene.world.now + 5)
        scene.cluster.leader.restart_coordinator()
        scene.until("the last one's ranks")
        assert [event.kind for event in scene.run.events()].count("handed_over") == 1


def messages_of(scene, kind):
    return [event.message for event in scene.run.events() if event.kind == kind]


def test_a_handover_that_its_leader_could_not_write_is_recorded_once(tmp_path, monkeypatch):
    with training(tmp_path) as scene:
        with monkeypatch.context() as stalled:
            stalled.setattr(RunJob, "_note_inside_step", lambda *_: asyncio.Future())
            scene.nodes[2].give_notice(30)
            scene.until("ranks moved")
            let_pass(scene.world, 5)
        assert not messages_of(scene, "handed_over")
        for _ in range(2):
            scene.cluster.leader.restart_coordinator()
            scene.until("the last one's ranks")
            let_pass(scene.world, 20)
        (message,) = messages_of(scene, "handed_over")
        assert message.startswith("ranks moved from n2 to n")


@pytest.mark.parametrize("is_moved", [False, True])
def test_the_history_names_the_machines_that_fall_silent_with_the_leader(tmp_path, is_moved):
    with training(tmp_path) as scene:
        if is_moved:
            scene.nodes[2].give_notice(30)
            scene.until("ranks moved")
            let_pass(scene.world, 40)
        workers = [node for node in scene.nodes[2 + is_moved :] if node.servers]
        for node in scene.cluster.leader, *workers:
            node.host.is_cut_off = True
        let_pass(scene.world, 300)
        (message,) = messages_of(scene, "failed")
        assert len(workers) == 2
        assert {*re.findall(r"\bn\d", message)} == {f"n{scene.nodes.index(w)}" for w in workers}


def test_a_tested_successor_saves_its_checkpoint_under_the_next_leader(tmp_path, monkeypatch):
    monkeypatch.setattr(handovers, "rehearsal_result", lambda _: b"alike")
    with training(tmp_path) as scene:
        assert scene.world.run_until(lambda: scene.run.step, scene.world.now + 2000)
        let_pass(scene.world, 20)
        scene.nodes[2].give_notice(3000)
        scene.until("ranks moved")
        let_pass(scene.world, 5)
        scene.cluster.leader.restart_coordinator()
        scene.until("the last one's ranks")
        for node in scene.nodes[3:]:
            node.give_notice(90)
        scene.until("s of a step, in", within_s=60)


def test_checkpoints_are_saved_only_once_machines_are_lost_and_do_not_pile_up(tmp_path):
    with training(tmp_path) as scene:
        let_pass(scene.world, 100)
        assert not scene.world.counts["saved position"]
        for node in scene.nodes[2:4]:
            node.halt()
        scene.until("2 ranks started on n4, n5")
        for node in scene.nodes[2:4]:  # By name alone, the next leader would take these two.
            node.boot()
        for _ in range(5):
            scene.until("s of a step, in")
        let_pass(scene.world, 1)
        assert len({path.name for path in tmp_path.glob("shards/*/a/position-*")}) == 1
        scene.cluster.disks.wipe(scene.nodes[4])
        scene.nodes[4].halt()
        scene.cluster.leader.restart_coordinator()
        scene.until("goes on from a saved position", within_s=30)
        scene.until("s of a step, in", within_s=60)


def test_the_leader_waits_less_for_as_long_as_silent_machines_stay_away(tmp_path):
    with training(tmp_path) as scene:

        def seconds_to_give_up(node):
            let_pass(scene.world, 30)
            assert node.servers
            node.host.is_cut_off, began = True, scene.world.now
            scene.until(f"{node.host.name} is lost")
            return scene.world.now - began

        assert min(map(seconds_to_give_up, scene.nodes[2:4])) > 11
        assert seconds_to_give_up(scene.nodes[4]) < 10
        scene.nodes[4].host.reconnect()
        scene.until("2 ranks started")
        assert seconds_to_give_up(scene.nodes[5]) > 11


def test_idle_coordinators_stay_until_the_ranks_of_an_ending_allocation_have_saved(tmp_path):
    with training(tmp_path) as scene:
        for node in scene.nodes:
            node.on_agent_end = lambda node=node: node.agent.call_soon(node.halt)
            node.give_notice(90)
        let_pass(scene.world, 8)
        assert not any(node.processes for node in scene.nodes)
        assert scene.run.entry.checkpoint.work_seconds > 19
        for node in scene.nodes:
            node.boot()
        scene.until("goes on from a saved position", within_s=30)


def test_a_machine_that_joins_while_the_run_is_placed_saves_its_checkpoint(tmp_path, monkeypatch):
    async def ask_slowly(sizer, job, machines, order):
        if order.ranks == 1:
            scene.world.note("placing")
            while all(each.name != "n2" for each in sizer.usable()):
                await asyncio.sleep(0.1)
        return await ask(sizer, job, machines, order)

    ask = Sizer._ask
    with training(tmp_path, min_ranks=1) as scene:
        scene.nodes[2].restart_agent()
        scene.until("s of a step, in")
        let_pass(scene.world, 1)
        monkeypatch.setattr(Sizer, "_ask", ask_slowly)
        for node in scene.nodes[2], *scene.nodes[4:]:
            node.halt()
        scene.until("placing")
        scene.nodes[2].boot()
        scene.until("saved position")
        assert said(scene.world, "goes on from a saved position")


def test_a_handover_that_is_pending_as_a_proof_ends_says_what_it_costs(tmp_path, monkeypatch):
    async def pause_too_late(handover):
        while handover._group.paused_work.ticket == proof.ticket:
            await asyncio.sleep(0.1)
        return await pause(handover)

    pause = Handover.pause
    with training(tmp_path) as scene:
        while not scene.run.step:
            let_pass(scene.world, 20)
        for node in scene.nodes[2:4]:
            node.halt()
        scene.until("2 ranks started on n4, n5", within_s=60)
        for node in scene.nodes[2:4]:
            node.boot()
        scene.until("s of a step, in")
        let_pass(scene.world, 1)
        scene.nodes[4].halt()
        scene.until("2 ranks started", within_s=60)
        let_pass(scene.world, 5)
        (server,) = scene.nodes[5].servers
        (proof,) = server._work
        assert isinstance(proof.request, Prepare)
        monkeypatch.setattr(Handover, "pause", pause_too_late)
        scene.nodes[5].give_notice(3000)
        scene.until("pauses its ranks for a handover", within_s=400)
        scene.until("without its saved position: a handover is waiting", within_s=1000)
        scene.until("ranks moved", within_s=60)


def test_a_run_with_a_checkpoint_is_placed_by_the_speeds_that_it_had(tmp_path, monkeypatch):
    place, speeds = StandInJobServer._placed, []
    monkeypatch.setattr(
        StandInJobServer, "_placed", lambda *given: speeds.append(given[1].speeds) or place(*given)
    )
    with training(tmp_path) as scene:
        scene.nodes[2].restart_agent()
        scene.until("s of a step, in")
        scene.as_user(
            lambda client: client.session(_problem(3), Options()).request(Evaluate(np.zeros(1)))
        )
        scene.until("request: measured")
        let_pass(scene.world, 5)
        assert speeds[-1] != speeds[0]
        scene.nodes[3].restart_agent()
        scene.cluster.leader.restart_coordinator()
        first, speeds[:] = speeds[0], []
        scene.until("goes on from a saved position")
        assert first in speeds


@pytest.mark.parametrize("is_faulty", [False, True])
def test_a_spare_that_was_tested_while_idle_needs_no_forward_pass(tmp_path, monkeypatch, is_faulty):
    def result_on(node):
        return b"other" if is_faulty and node.host.name > "n3" else b"alike"

    monkeypatch.setattr(handovers, "rehearsal_result", result_on)
    with training(tmp_path, spares=1) as scene:
        scene.until("stays untested" if is_faulty else ", and tested")
        scene.nodes[2].halt()
        scene.until("2 ranks started")
        let_pass(scene.world, 2)
        (survivor,) = scene.nodes[3].servers
        assert type(survivor._work[0].request).__name__ == ("Prepare" if is_faulty else "Step")


def test_a_ready_spare_gives_way_to_another_job(tmp_path):
    with training(tmp_path, spares=2) as scene:
        assert all(node.servers for node in scene.nodes[2:])
        scene.train("b", 2, priority=1)
        assert said(scene.world, "b: 2 ranks started on n4, n5")
        let_pass(scene.world, 10)
        assert [len(node.servers) for node in scene.nodes[2:]] == [1] * 4
