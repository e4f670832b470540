"""Machines whose links to other zones are slow or dear."""

from collections import Counter, namedtuple
from types import SimpleNamespace

import numpy as np
import pytest

import qshard
from qshard.cluster.coordinator.allocation import allocate
from qshard.cluster.coordinator.assignment import Offer
from qshard.cluster.coordinator.claim import Claim, Demand
from qshard.cluster.coordinator.pace import PaceMeter
from qshard.cluster.coordinator.seating import Seating, has_moved, moved_on, seats_of
from qshard.cluster.coordinator.zones import ZoneGathering
from qshard.cluster.protocol.gauge import Gauge, Totals
from qshard.cluster.protocol.peer_figures import pack_figures
from tests.support.clusters import ENDLESS, assert_matches_reference_run, said, train, until_step
from tests.support.etcd import eventually


def granted(zones, *ranks, spares=0, slots=1):
    """Return each job's ranks by zone. `zones` has a letter for each machine."""
    names = {f"n{at}": zone for at, zone in enumerate(zones)}
    claims = [Claim(seating=Seating(spares)) for _ in ranks]
    for claim, count in zip(claims, ranks, strict=True):
        claim.ask(Demand(count, 1, 1))
    allocate(claims, dict.fromkeys(names, Offer(slots, 1, 100)), {}, zones=names)
    return [Counter(names[name] for name in Counter(each.counts).elements()) for each in claims]


def test_a_job_that_fits_one_zone_stays_there():
    assert granted("abbabaab", 4, 4) == [{"a": 4}, {"b": 4}]
    assert granted("abab", 4, slots=2) == [{"a": 4}]
    assert granted("aabbb", 2, spares=1) == [{"b": 2}]


def test_a_larger_job_takes_equal_parts_of_the_fewest_zones():
    assert granted("caaaaaabbbbb", 8) == [{"a": 4, "b": 4}]
    assert granted("aaaaaabb", 8) == [{"a": 6, "b": 2}]


def test_an_audit_keeps_each_zones_machines_side_by_side():
    class Machine(SimpleNamespace):
        __hash__ = object.__hash__

    counts = {Machine(name=f"n{at}", zone=zone): 1 for at, zone in enumerate("aaaabbbb")}
    after = moved_on(seats_of(counts), counts)
    assert has_moved(seats_of(counts), seats_of(after))
    assert "".join(machine.zone for machine in after) == "aaaabbbb"


@pytest.mark.parametrize(("zones", "is_accused"), [((), True), ("aaaaab", False)])
def test_no_machine_is_slow_for_its_zones_link(zones, is_accused):
    gauges = []
    for own in range(6):
        peers = np.array([peer for peer in range(6) if peer != own])
        times = pack_figures(peers, np.where((peers == 5) | (own == 5), 80, 40))
        gauges.append(Gauge(1, Totals(1, 1, 0.1, 0.1, 0.8, 0.8, 1e6, 1e6), times))
    links = PaceMeter(6, 5, list(zones)).sample(gauges, np.ones(6)).slowness[1]
    assert (links > 2).any() == is_accused


def test_plan_counts_the_bytes_between_zones_and_places_for_them():
    builder = qshard.CircuitBuilder(22)
    for layer in range(3):
        for qubit in range(22):
            builder.ry(builder.parameter(f"t{layer}_{qubit}"), qubit)
            builder.cx(qubit, (qubit + 5) % 22)
    problem = builder.build(), qshard.PauliSum.from_terms([(1.0, "Z0")])
    one, two, eight = (qshard.plan(*problem, ranks=8, hardware={"zones": n}) for n in (1, 2, 8))
    assert one.bytes_between_zones == 0 and eight.bytes_between_zones == eight.bytes_sent
    assert 0 < two.bytes_between_zones < one.bytes_sent * 4 / 7  # An all-to-all's share.


def test_ranks_follow_the_zones_that_nodes_are_given(standing):
    cluster = standing()
    for index, zone in enumerate("abba"):
        cluster.start(index, zone=zone)
    nodes = qshard.cluster_status(cluster.path, wait_for=4).nodes
    assert {node.name: node.zone for node in nodes} == {"n0": "a", "n1": "b", "n2": "b", "n3": "a"}
    events = list(train(cluster.client, "all", 2, ranks=4, min_ranks=4))
    assert "on n0, n3, n1, n2" in said(events, "started")[0]
    assert_matches_reference_run(cluster.client, "all", events)
    (started,) = said(list(train(cluster.client, "half", 1, ranks=2)), "started")
    assert started.endswith(("on n0, n3", "on n1, n2"))


def test_a_job_that_had_to_leave_its_zone_returns_when_there_is_room(standing):
    cluster = standing()
    cluster.start(0, zone="a")
    cluster.start(1, zone="b")
    events = train(cluster.client, "a", ENDLESS, ranks=2, min_ranks=2)
    seen = until_step(events, step=1)
    cluster.start(2, zone="a")
    eventually(lambda: len(said(cluster.client.history("a"), "started")) > 1)
    seen += until_step(events, step=cluster.client.status("a").step + 1)
    assert [each.rpartition(" on ")[2] for each in said(seen, "started")] == ["n0, n1", "n0, n2"]
    assert not said(seen, "failed")


def test_a_job_is_moved_only_once_for_the_same_room():
    Machine = namedtuple("Machine", "name zone")
    a0, a1, a2, b0 = (Machine(name, name[0]) for name in ("a0", "a1", "a2", "b0"))
    gathering, apart = ZoneGathering(), {a0: 1, b0: 1}
    assert not gathering.is_due(apart, apart)
    assert gathering.is_due(apart, apart | {a1: 1})
    assert not gathering.is_due(apart, apart | {a1: 1})  # Something has kept it from moving.
    assert gathering.is_due(apart, apart | {a2: 1})
    assert not gathering.is_due({a0: 1, a2: 1}, apart | {a2: 1})
    assert gathering.is_due(apart, apart | {a2: 1})
