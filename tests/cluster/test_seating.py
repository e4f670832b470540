"""A launch leaves whole machines idle as spares, and fits the run's checkpoint."""

import time
from collections import Counter

import pytest

from qshard import codec
from qshard.cluster.coordinator.allocation import allocate
from qshard.cluster.coordinator.assignment import Offer
from qshard.cluster.coordinator.claim import Claim, Demand
from qshard.cluster.coordinator.seating import Seating
from qshard.forecast.measured import speeds_at
from tests.cluster.test_checkpoints import ForcedSave, finish, lose_with_its_disk, went_on
from tests.cluster.test_measured_speeds import change_lease
from tests.cluster.test_replacing import Spot
from tests.support.clusters import assert_matches_reference_run, descendant, said, train, until
from tests.support.etcd import eventually


@pytest.mark.parametrize(
    ("seating", "capacities", "ranks", "dealt"),
    [
        (Seating(), [2, 2, 2], 4, [2, 1, 1]),
        (Seating(spares=2), [2, 2, 2], 4, [2, 2, 0]),
        (Seating(spares=1), [2, 2, 2, 2], 4, [2, 1, 1, 0]),
        (Seating(spares=4), [2, 2, 2], 4, [2, 2, 0]),
        (Seating(spares=1), [2, 2, 2], 5, [2, 2, 1]),
        (Seating(spares=1), [1, 8], 8, [0, 8]),
        (Seating(counts=(2, 2)), [2, 2, 2], 4, [2, 2, 0]),
        (Seating(spares=2, counts=(1, 2, 1)), [1, 2, 2], 4, [1, 2, 1]),
        (Seating(counts=(3, 1)), [2, 2, 2], 4, [2, 1, 1]),
        (Seating(counts=(2, 2)), [2, 2, 2], 3, [1, 1, 1]),
    ],
)
def test_ranks_are_dealt(seating, capacities, ranks, dealt):
    assert seating.deal(capacities, ranks) == dealt


@pytest.mark.parametrize(
    ("home", "counts"),
    [
        pytest.param("abc", {"a": 1, "b": 1, "c": 1, "large": 1}, id="whole"),
        pytest.param("abcz", {"a": 1, "b": 1, "large": 2}, id="one has gone"),
    ],
)
def test_a_machine_with_files_that_are_of_use_is_not_kept_as_a_spare(home, counts):
    machines = {name: Offer(1, 1, 100) for name in "abc"} | {"large": Offer(3, 1, 100)}
    claim = Claim(home=Counter(home), seating=Seating(spares=1))
    claim.ask(Demand(4, 1, 1))
    allocate([claim], machines, {})
    assert claim.counts == counts


def test_spare_slots_lie_on_an_idle_machine_that_takes_ranks_over(standing, arm):
    spot = Spot(standing, slots=2)
    point = arm("rank.pause_point", "pause", rank=0, step=2, phase="forward")
    events = spot.moving_at(point, lambda: list(train(spot.client, "a", 3, ranks=4, spares=2)))
    assert len(said(events, "handed_over")) == len(said(events, "started")) == 1
    assert_matches_reference_run(spot.client, "a", events)


def test_a_checkpoint_keeps_its_counts_though_more_machines_are_free(standing, arm):
    spot, save = Spot(standing, slots=2), ForcedSave(arm, step=2, phase="backward")
    spot.train(2)
    descendant(save.make().pid).kill()
    finish(spot, planned_ranks=4)
    assert went_on(spot.client) == [True]


def test_a_run_that_was_short_of_ranks_uses_its_checkpoint_before_it_grows(standing, arm):
    spot, save = Spot(standing, slots=2, spares=0), ForcedSave(arm, step=2, phase="backward")
    spot.client.drain("n2")
    events = train(spot.client, "a", 6, ranks=4)
    hung = descendant(save.make().pid)
    spot.client.lift("n2")
    hung.kill()
    assert_matches_reference_run(spot.client, "a", seen := list(events))
    assert went_on(spot.client) == [True] and said(seen, "started")[-1].startswith("4 ranks")


def test_a_restarted_cluster_waits_for_a_late_node_of_the_checkpoint(standing, arm):
    spot, save = Spot(standing, spares=0), ForcedSave(arm, step=2, phase="backward")
    spot.train(2)
    save.make()
    spot.cluster.kill(0, 1, 2)
    spot.cluster.start(0, slots=0)
    spot.cluster.start(1)
    spot.seen += until(spot.events, lambda event: "position" in getattr(event, "message", ""))
    assert "for the 2 ranks of its position" in spot.seen[-1].message
    spot.cluster.start(2)
    finish(spot)
    assert went_on(spot.client) == [True]


def test_adopted_ranks_save_their_checkpoint_with_the_speeds_of_their_launch(standing, arm):
    spot, speeds = Spot(standing, spares=0), speeds_at(0.01, 0.05)
    spot.cluster.kill(0)
    change_lease(spot.cluster, speeds=speeds, measured_at=time.time())
    spot.cluster.start(0, slots=0)
    first, save = arm("rank.report", "pause", rank=0, step=2), ForcedSave(arm, step=4)
    spot.train(4, min_ranks=2)
    held = descendant(eventually(lambda: first.firings)[0].pid)
    descendant(spot.client.cluster_status().coordinator.pid).kill()
    spot.seen += until(spot.events, lambda event: getattr(event, "kind", "") == "adopted")
    held.resume()
    hung = descendant(save.make().pid)
    assert spot.client.look_up("a")[1].checkpoint.speeds == codec.encode(speeds)
    hung.kill()
    finish(spot)
    assert went_on(spot.client) == [True]


def lose_a_machine_after_a_save(standing, arm, **options):
    spot, save = Spot(standing, spares=0), ForcedSave(arm, step=2, phase="backward")
    spot.train(2, **options)
    lose_with_its_disk(spot.cluster, save.make().where["node"])
    spot.seen += until(
        spot.events, lambda event: getattr(event, "kind", "") in ("queued", "refused")
    )
    return spot


@pytest.mark.parametrize(("min_ranks", "state"), [(1, "queued"), (2, "refused")])
def test_a_run_that_lacks_the_ranks_of_its_checkpoint_lets_others_pass(
    standing, arm, min_ranks, state
):
    spot = lose_a_machine_after_a_save(standing, arm, min_ranks=min_ranks)
    assert spot.seen[-1].kind == state
    assert not said(train(spot.client, "b", 1, ranks=1), "queued")
    spot.cluster.start(3)
    finish(spot)
    assert went_on(spot.client) == [True]


def test_a_run_beside_another_waits_for_the_ranks_of_its_checkpoint(standing, arm):
    spot = Spot(standing)
    hung = arm("job_server.open", "hang")
    train(spot.client, "other", 1, ranks=1)
    eventually(lambda: hung.firings)
    save = ForcedSave(arm, step=2, phase="backward")
    events = train(spot.client, "a", 2, ranks=2)
    lose_with_its_disk(spot.cluster, save.make().where["node"])
    *_, notice = until(events, lambda event: "position" in getattr(event, "message", ""))
    assert "for the 2 ranks of its position" in notice.message
    spot.cluster.start(4)
    assert_matches_reference_run(spot.client, "a", list(events), planned_ranks=2)
    assert went_on(spot.client) == [True]


def test_a_run_waits_for_as_many_machines_as_saved_its_checkpoint(standing, arm):
    """The machine that is left has slots for both ranks."""
    spot, save = Spot(standing, slots=2, spares=0), ForcedSave(arm, step=2, phase="backward")
    events = train(spot.client, "a", 2, ranks=2)
    lose_with_its_disk(spot.cluster, save.make().where["node"])
    *_, notice = until(events, lambda event: "position" in getattr(event, "message", ""))
    assert "for the 2 ranks of its position" in notice.message
    spot.cluster.start(3)
    assert_matches_reference_run(spot.client, "a", list(events), planned_ranks=2)
    assert went_on(spot.client) == [True]
