"""Spares take ranks over in the middle of a step. If that fails, the step is run again."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from msgspec.structs import replace

import qshard
from qshard import faults
from qshard.cluster.client import Client
from tests.cluster.test_durable_jobs import bits_of, new_kind, recur  # noqa: F401
from tests.cluster.test_handovers import GROWING
from tests.cluster.test_saved_stages import simulate
from tests.support.clusters import (
    ENDLESS,
    QUICK,
    assert_matches_reference_run,
    descendant,
    said,
    steps_in,
    train,
    until,
    until_step,
)
from tests.support.etcd import eventually

EAGER = replace(QUICK, silence_s=600, pause_s=600, stall_s=600, settle_s=1e-4, set_aside_s=1e-4)
"""Any step is long enough to be handed over, and no machine stays in quarantine."""


class Spot:
    """A run on all slots of n1 and n2, beside spares and the coordinator n0."""

    def __init__(self, standing, slots=1, spares=1):
        self.cluster = cluster = standing(timeouts=replace(EAGER, refuse_s=600))
        self.client, self._ranks, everything = cluster.client, 2 * slots, (2 + spares) * slots
        self.workers = [f"n{index}" for index in range(1, 3 + spares)]
        cluster.start(0, slots=0)
        cluster.start(*range(1, 3 + spares), slots=slots, notice_s=86400)
        list(train(self.client, "until-all-are-ready", 1, ranks=everything, min_ranks=everything))

    def moving_at(self, point, work):
        """Do the work, and hand over the ranks of the machine at which `point` holds one."""
        with ThreadPoolExecutor(1) as pool:
            working = pool.submit(work)
            (held,) = eventually(lambda: point.firings)
            pausing = faults.arm(
                self.cluster.folder / "faults", "handover.order", "damage", order="PauseAt"
            )
            with Client(self.cluster.path) as operator:
                operator.drain(held.where["node"])
                eventually(lambda: pausing.firings)
                descendant(held.pid).resume()
                result = working.result()
                operator.lift(held.where["node"])
        return result

    def train(self, steps=ENDLESS, **options):
        for name in self.workers[2:]:  # Ranks spread over all machines that they can have.
            self.client.drain(name)
        self.events = train(self.client, "a", steps, ranks=self._ranks, **options)
        self.seen = until_step(self.events)
        for name in self.workers[2:]:
            self.client.lift(name)

    @property
    def hosts(self):
        return list(dict.fromkeys(rank.host for rank in self.client.status("a").ranks))

    def replace(self, *names):
        """Drain machines until a step is committed without them, and count the notices."""
        for name in names:
            self.client.drain(name)
        eventually(lambda: (hosts := self.hosts) and not {*names} & {*hosts})
        news = until_step(self.events, step=self.client.status("a").step + 2)
        self.seen += news
        for name in names:
            self.client.lift(name)
        return Counter(getattr(event, "kind", "step") for event in news)

    def finish(self):
        self.client.stop("a")
        assert_matches_reference_run(
            self.client, "a", [*self.seen, *self.events], planned_ranks=self._ranks
        )


def test_machines_leave_and_the_others_keep_their_ranks(standing, arm):
    spot = Spot(standing, slots=2, spares=2)
    spot.train()
    proofs = arm("rank.request", "damage", times=9, rank=0, request="prepare")  # It only counts.
    first, second = spot.hosts
    staying = spot.client.status("a").ranks[2:]
    spot.cluster.nodes[index := int(first[1])].terminate()
    assert spot.cluster.nodes.pop(index).wait(60) == 0
    spot.seen += until(spot.events, lambda event: said([event], "handed_over"))
    assert spot.client.status("a").ranks[2:] == staying
    assert spot.replace(second)["handed_over"] == 1
    assert len(said(spot.seen, "started")) == 1 and not proofs.firings
    spot.finish()


def test_all_machines_leave_at_once_and_their_files_are_found(standing, arm):
    """The first rank is held after it has saved, until the leader has asked all to pause."""
    spot = Spot(standing, spares=2)
    saved = arm("rank.pause_point", "pause", step=2, rank=0, phase="hamiltonian")
    spot.train(2)
    held, old = descendant(eventually(lambda: saved.firings)[0].pid), spot.hosts
    prepared = arm("handover.prepared", "damage", times=2)
    pausing = arm("handover.order", "damage", order="PauseAt")  # These only count.
    for name in old:
        spot.client.drain(name)
    eventually(lambda: len(prepared.firings) == 2 and pausing.firings)
    held.resume()
    seen = [*spot.seen, *spot.events]
    (message,) = said(seen, "handed_over")
    assert all(name in message for name in old) and len(said(seen, "started")) == 1
    assert not spot.client.verify("a").problems
    assert_matches_reference_run(spot.client, "a", seen, planned_ranks=2)


@pytest.mark.usefixtures("new_kind")
def test_every_kind_of_run_is_handed_over(standing, arm):
    spot = Spot(standing)
    options = {"ranks": 2, "threads": 1, "exact": False, "cluster": spot.cluster.path}

    def grow(run):
        return qshard.solve("h2o", run=run, ansatz=GROWING, steps=3, **options).energy

    for number, (work, where) in enumerate(
        [
            (grow, {"request": "grow", "phase": "hamiltonian"}),
            (grow, {"step": 2}),
            (lambda run: simulate(spot.cluster, run)[0], {"request": "trial"}),
            (lambda run: simulate(spot.cluster, run)[0], {"request": "prepare"}),
            (lambda run: len(steps_in(recur(spot.client, run))), {"step": 5}),
        ]
    ):
        twin, moved = f"twin{number}", f"moved{number}"
        asked = [arm("rank.request", "damage", 99, run=run, rank=1) for run in (twin, moved)]
        wanted = work(twin), bits_of(spot.client, twin)
        found = spot.moving_at(
            arm("rank.pause_point", "pause", rank=0, **where), partial(work, moved)
        )
        assert (found, bits_of(spot.client, moved)) == wanted
        notices = spot.client.history(moved)
        assert said(notices, "handed_over") and not said(notices, "failed")
        epochs = spot.client.look_up(twin)[1].epoch
        if where == {"step": 2}:
            # Only the last round's plan can repeat the leaver's step 1, so the last audit goes back
            # to that. Until then the ranks start, and are asked, exactly as their twin's.
            (*before, audit), own = (
                [(each.where["epoch"], each.where["request"]) for each in counted.firings]
                for counted in asked
            )
            assert audit == (epochs, "prepare")
            assert own == [*before, (epochs + 1, "prepare"), (epochs + 2, "prepare")]
            epochs += 2
        assert spot.client.look_up(moved)[1].epoch <= epochs


def test_steps_that_are_too_short_to_hand_over_are_not_recorded(standing, arm):
    first, second = (arm("rank.pause_point", "damage", step=step) for step in (1, 2))
    cluster = standing(timeouts=replace(EAGER, settle_s=86400))
    cluster.start(0)
    list(train(cluster.client, "a", 2, ranks=1))
    assert first.firings and not second.firings


def test_a_fault_at_any_stage_costs_at_most_the_step(standing, arm):
    spot = Spot(standing)
    spot.train()
    for party, stage in [
        *(("receiver", stage) for stage in ("StandBy", "transfer", "Relink", "GoOn")),
        *(("sender", stage) for stage in ("paused", "transfer", "Rehearse")),
        *(("bystander", stage) for stage in ("paused", "Relink")),
        *(("leader", stage) for stage in ("StandBy", "TakeState", "GoOn")),
    ]:
        sender, bystander = spot.hosts
        nodes = {"sender": sender, "bystander": bystander}
        nodes["receiver"] = min({*spot.workers} - {sender, bystander})
        if party == "leader":
            fault = arm("handover.order", "kill", order=stage)
        else:
            fault = arm("handover.rank", "kill", stage=stage, node=nodes[party])
        notices = spot.replace(sender)
        is_harmless = stage in ("StandBy", "Rehearse")
        assert fault.firings and bool(notices["failed"]) != is_harmless, (party, stage)
        for name in spot.workers:
            spot.client.lift(name)  # It may be in quarantine.
    spot.finish()


def test_damage_on_the_successor_is_found(standing, arm):
    spot = Spot(standing)
    spot.train()
    proofs = arm("rank.request", "damage", times=9, rank=0, request="prepare")  # It only counts.
    arm("handover.rehearsed", "damage")
    notices = spot.replace(spot.hosts[0])
    assert notices["handed_over"] and not notices["started"] and len(proofs.firings) == 1
    arm("handover.received", "damage")
    assert not spot.replace(spot.hosts[0])["handed_over"]
    assert "the successor holds other values" in said(spot.seen, "failed")[0]
    spot.finish()


def test_after_a_loss_a_new_machine_repeats_a_rehearsal_in_place_of_a_forward_pass(standing, arm):
    spot = Spot(standing, spares=3)
    spot.train()
    proofs = arm("rank.request", "damage", times=9, rank=0, request="prepare")  # It only counts.
    for is_faulty, proofs_so_far in (False, 1), (False, 1), (True, 2):
        if is_faulty:
            arm("handover.rehearsed", "damage")
        spot.cluster.kill(int(spot.hosts[0][1]))
        spot.seen += until(spot.events, lambda event: said([event], "started"))
        spot.seen += until_step(spot.events)
        assert len(proofs.firings) == proofs_so_far
    spot.finish()


def test_a_machine_that_leaves_during_its_proof_is_tested_when_it_returns(standing, arm):
    spot = Spot(standing, spares=2)
    spot.train()

    def lose_first_host():
        spot.cluster.kill(int(spot.hosts[0][1]))
        spot.seen += until(spot.events, lambda event: said([event], "started"))
        spot.seen += until_step(spot.events)

    proving = arm("rank.pause_point", "pause", rank=1, request="prepare")
    spot.moving_at(proving, lose_first_host)
    untested = proving.firings[0].where["node"]
    assert untested in spot.workers[2:]
    tests = arm("handover.rank", "damage", stage="Rehearse", node=untested)  # It only counts.
    lose_first_host()
    assert untested in spot.hosts and tests.firings
    spot.finish()
