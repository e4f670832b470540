"""A run with marks keeps its bits through all that loses its copies, or the room for them."""

import numpy as np
import pytest

from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.cluster.client import Client
from qshard.cluster.client.submission import PlanMaker
from qshard.cluster.protocol.options import Options
from qshard.forecast import spare_memory
from qshard.forecast.memory import Memory
from qshard.model import reference
from qshard.model.problem import Problem
from qshard.placement.placement import place
from tests.cluster.test_replacing import Spot
from tests.cluster.test_saved_positions import ForcedSave, lose_with_its_disk, went_on
from tests.support import clusters
from tests.support.clusters import ADAM, ENDLESS, fingerprint, said, steps_in, until_step
from tests.support.etcd import eventually
from tests.support.marks import case, scrambled
from tests.support.random_problems import random_pauli_sum


@pytest.fixture
def plans(monkeypatch):
    """Let small states have marks, and list the plans that the client makes."""
    made, plan = [], PlanMaker.plan

    def noting(*arguments):
        made.append(codec.decode(encoded := plan(*arguments), Plan))
        return encoded

    monkeypatch.setattr(PlanMaker, "plan", noting)
    monkeypatch.setattr(spare_memory, "FEWEST_MARKED_BYTES", 1 << 13)
    return made


def problem_of(storage, monkeypatch):
    """The planner marks the full vector's plan by itself. The sector is too small for that."""
    if storage == "sector":
        problem, params, _, plan = case("uccsd")
        monkeypatch.setattr(spare_memory, "marked_for", lambda *_: plan)
        return problem, params
    rng, circuit = np.random.default_rng(0), scrambled(18, 30)
    params = rng.uniform(-1, 1, len(circuit.parameters))
    return Problem(circuit, random_pauli_sum(rng, 18, 6, max_weight=2)), params


def train(spot, run, problem, steps):
    options = Options(ranks=2, min_ranks=2, threads=1)
    return spot.client.train(run, *problem, ADAM, steps, "never", options)


def need_of(plan):
    """Return the memory of a machine that holds one rank with nothing to spare."""
    return Memory(plan, place(plan, 2).ownership, 1).fullest_machine(1) + 1024


@pytest.mark.parametrize("storage", ["full", "sector"])
def test_a_handover_a_position_and_machines_without_room_change_no_bit(
    storage, standing, arm, plans, monkeypatch
):
    spot, problem = Spot(standing), problem_of(storage, monkeypatch)
    client, cluster = spot.client, spot.cluster
    clean = steps_in(train(spot, "clean", problem, 5))
    plan, (circuit, operator) = plans[-1], (problem[0].circuit, problem[0].hamiltonian)
    assert plan.has_marks and bool(plan.phases["backward"].direct_marks) == (storage == "sector")
    wanted = reference.expectation(circuit, operator, problem[1])
    assert clean[0].energy == pytest.approx(wanted, abs=1e-11)

    moving = arm("rank.pause_point", "pause", rank=0, step=2, phase="forward")
    save = ForcedSave(arm, step=3, phase="forward")
    last = arm("rank.pause_point", "hang", rank=0, step=4, phase="backward")
    regained = arm("keeper.regain", "damage", times=9, rank=1)  # It only counts.
    events = train(spot, "a", problem, 5)
    seen = spot.moving_at(moving, lambda: until_step(events, step=2))
    assert said(seen, "handed_over") and len(regained.firings) == 1
    lose_with_its_disk(cluster, save.make().where["node"])
    seen += until_step(events, step=3)
    assert went_on(client) == [True] and len(regained.firings) == 2

    cluster.start(4, memory_bytes=need_of(plan))
    lose_with_its_disk(cluster, eventually(lambda: last.firings)[0].where["node"])
    seen += events
    assert fingerprint(client, "a") == fingerprint(client, "clean")
    sent = [step.bytes_sent for step in steps_in(seen)]
    assert sent[0] == clean[0].bytes_sent and sent[4] > 1.2 * clean[4].bytes_sent
    assert any("spare memory" in message for message in said(seen, "degraded"))


def test_a_run_lends_its_spare_memory_to_another_and_takes_it_back(standing, plans, monkeypatch):
    roomy, problem = Spot(standing, spares=0), problem_of("full", monkeypatch)
    clean = steps_in(train(roomy, "clean", problem, 2))
    (*_, plan) = plans
    roomy.cluster.kill(1, 2)
    roomy.cluster.start(3, 4, slots=2, memory_bytes=2 * need_of(plan))
    list(clusters.train(roomy.client, "until-both-are-ready", 1, min_ranks=4))
    monkeypatch.setattr(spare_memory, "marked_for", lambda *_: plan)
    events = train(roomy, "a", problem, ENDLESS)
    until_step(events, step=2, bytes_sent=clean[1].bytes_sent)
    other = steps_in(train(roomy, "b", problem, 2))
    assert other[1].bytes_sent > 1.2 * clean[1].bytes_sent
    assert [step.energy for step in other] == [step.energy for step in clean]

    def is_slow(event):
        return getattr(event, "bytes_sent", 0) > 1.2 * clean[1].bytes_sent

    next(event for event in events if is_slow(event))
    next(event for event in events if steps_in([event]) and not is_slow(event))
    roomy.client.stop("a")
    assert not any(step.retries for step in steps_in(roomy.client.history("a")))


def test_stated_spare_memory_gives_the_same_bits_on_one_machine_and_on_three(standing, plans):
    cluster, (problem, params) = standing(), problem_of("full", None)
    cluster.start(0, 1, 2, slots=1)

    def run(client, name, spare):
        options = Options(ranks=3, min_ranks=3, threads=1, spare_memory_gib=spare)
        list(client.train(name, problem, params, ADAM, 2, "never", options))
        return fingerprint(client, name), codec.encode(plans[-1]), plans[-1].has_marks

    with Client() as local:
        for number, (here, there) in enumerate([(0.5, 0.5), ("auto", 0)]):
            found = run(local, str(cluster.folder / f"local-{number}"), here)
            assert found == run(cluster.client, f"run-{number}", there)
            assert found[-1] == bool(there)


def test_a_client_plans_anew_for_machines_of_another_size(standing, plans):
    spot, problem = Spot(standing, spares=0), problem_of("full", None)
    list(train(spot, "a", problem, 1))
    roomy = plans[-1]
    spot.cluster.kill(1, 2)
    spot.cluster.start(1, 2, memory_bytes=need_of(roomy))
    list(train(spot, "b", problem, 1))
    assert (plans[-1].spare_bytes or 0) < roomy.spare_bytes / 10
