"""A run that keeps states has the same bits through all that loses them, or the room for them."""

import time

import numpy as np
import pytest

from qshard.cluster.client import Client
from qshard.cluster.protocol.options import Options
from qshard.compiler.planner import make_plan
from qshard.forecast import shortage
from qshard.forecast.measured import speeds_at
from qshard.forecast.memory import Memory
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.placement.placement import place
from tests.cluster.test_checkpoints import ForcedSave, lose_with_its_disk, went_on
from tests.cluster.test_measured_speeds import change_lease
from tests.cluster.test_replacing import Spot
from tests.compiler.pinned import excitations
from tests.rank import test_half_storage as half_storage
from tests.support import clusters
from tests.support.clusters import ADAM, ENDLESS, fingerprint, said, steps_in, until_step
from tests.support.etcd import eventually
from tests.support.kept_states import scrambled

OPTIONS = Options(ranks=2, min_ranks=2, threads=1)
OPERATOR = PauliSum.from_terms([(1 + k / 7, f"Z{k} Z{k + 3}") for k in range(17)])


def problem_of(storage):
    """Each vector has just the size from which states are kept."""
    circuit = scrambled(20, 8) if storage == "full" else excitations(13, 6, 260).circuit
    params = np.random.default_rng(0).uniform(-1, 1, len(circuit.parameters))
    return Problem(circuit, OPERATOR), params


def on_slow_links(spot):
    """Let the leader take the links for so slow that keeping states pays."""
    cluster = spot.cluster
    cluster.kill(0)
    change_lease(cluster, speeds=speeds_at(0.5), measured_at=time.time())
    cluster.start(0, slots=0)
    every = len(spot.workers)
    list(clusters.train(spot.client, "until-all-are-back", 1, ranks=every, min_ranks=every))
    return spot


def train(spot, run, problem, steps):
    return spot.client.train(run, *problem, ADAM, steps, "never", OPTIONS)


def need_of(problem):
    """Return the memory of a machine that holds one rank with nothing to spare."""
    plan = make_plan(problem[0], 2, storage="auto")
    return Memory(plan, place(plan, 2).ownership, 1).fullest_machine(1) + (1 << 16)


@pytest.mark.parametrize("storage", ["full", pytest.param("sector", marks=pytest.mark.slow)])
def test_a_handover_a_checkpoint_and_machines_without_room_change_no_bit(storage, standing, arm):
    """The run to compare with has one machine, and keeps nothing."""
    spot, problem = on_slow_links(Spot(standing)), problem_of(storage)
    client, cluster = spot.client, spot.cluster
    with Client() as local:
        list(
            local.train(alone := str(cluster.folder / "alone"), *problem, ADAM, 5, "never", OPTIONS)
        )
        wanted = fingerprint(local, alone)

    moving = arm("rank.pause_point", "pause", rank=0, step=2, phase="backward")
    save = ForcedSave(arm, step=3, phase="forward")
    last = arm("rank.pause_point", "hang", rank=0, step=4, phase="backward")
    events = train(spot, "a", problem, 5)
    seen = spot.moving_at(moving, lambda: until_step(events, step=2))
    assert said(seen, "handed_over")
    lose_with_its_disk(cluster, save.make().where["node"])
    seen += until_step(events, step=3)
    assert went_on(client) == [True]

    cluster.start(4, memory_bytes=need_of(problem))
    lose_with_its_disk(cluster, eventually(lambda: last.firings)[0].where["node"])
    seen += events
    assert fingerprint(client, "a") == wanted
    sent = [step.wire_bytes for step in steps_in(seen)]
    assert sent[4] > 1.2 * sent[0]


def test_a_run_lends_its_spare_memory_to_another_and_takes_it_back(standing):
    roomy, problem = on_slow_links(Spot(standing, spares=0)), problem_of("full")
    clean = steps_in(train(roomy, "clean", problem, 2))
    roomy.cluster.kill(1, 2)
    roomy.cluster.start(3, 4, slots=2, memory_bytes=2 * need_of(problem))
    list(clusters.train(roomy.client, "until-both-are-ready", 1, min_ranks=4))

    def is_slow(event):
        return getattr(event, "wire_bytes", 0) > 1.2 * clean[1].wire_bytes

    events = train(roomy, "a", problem, ENDLESS)
    assert not any(map(is_slow, until_step(events, step=2)))
    other = steps_in(train(roomy, "b", problem, 2))
    assert is_slow(other[1])
    assert [step.energy for step in other] == [step.energy for step in clean]
    next(event for event in events if is_slow(event))
    next(event for event in events if steps_in([event]) and not is_slow(event))
    roomy.client.stop("a")
    assert not any(step.retries for step in steps_in(roomy.client.history("a")))


def test_a_client_plans_anew_for_machines_of_another_size(standing, monkeypatch):
    """Their size decides on half storage."""
    spot, problem, asked = Spot(standing, spares=0), half_storage.problem_of(5, (2, 2)), []
    monkeypatch.setattr(shortage, "_FEWEST_BYTES", 0)
    monkeypatch.setattr(shortage, "_holds", lambda sizes, *_: asked.append(sizes) or True)
    list(train(spot, "a", problem, 1))
    spot.cluster.kill(1, 2)
    spot.cluster.start(1, 2, memory_bytes=1 << 30)
    list(train(spot, "b", problem, 1))
    assert len(asked) == 2 and asked[1][0].memory_bytes <= 1 << 30 < asked[0][0].memory_bytes
