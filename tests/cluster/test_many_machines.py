"""What a machine says, and what the leader keeps of it, does not grow with the other machines."""

import random
import tracemalloc

import numpy as np

from qshard.cluster.coordinator.adoption import find_orphans
from qshard.cluster.coordinator.membership import Machine, Membership
from qshard.cluster.coordinator.pace import PaceMeter
from qshard.cluster.coordinator.stragglers import StragglerDetector
from qshard.cluster.node.gauges import choose_links, pack_link_times
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.gauge import Gauge, Totals
from qshard.wire.cluster_file import Timeouts
from tests.support.idle_clock import run_on_idle_clock


def test_a_slow_link_is_found_from_a_few_of_each_machines_links():
    machines, slow, rng = 3000, 1234, random.Random(3)
    names, everyone = [f"n{index}" for index in range(machines)], np.arange(machines)
    seconds_per_byte = np.where(everyone == slow, 5e-7, 1e-7)
    link_times = []
    for own in everyone:
        timed = choose_links(everyone[everyone != own], rng)
        slower_ends = np.maximum(seconds_per_byte[timed], seconds_per_byte[own])
        link_times.append(pack_link_times(timed, slower_ends))
    assert max(map(len, link_times)) < 100
    tracemalloc.start()
    meter, detector = PaceMeter(machines, longest_gap_s=5), StragglerDetector(names)
    for second in range(1, 4):
        totals = Totals(second, 0, 0, 0, second, 8 * second, 8e7 * second, 8e7 * second)
        gauges = [Gauge(1, totals, times) for times in link_times]
        found = detector.observe(meter.sample(gauges, np.ones(machines)))
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert {straggler.name for straggler in found} == {names[slow]}
    assert peak_bytes < 5000 * machines


def test_ranks_are_adopted_although_few_machines_tell_the_roster():
    counts = {f"n{index}": 1 for index in range(100)}
    roster = orders.Roster(counts, None, len(counts), False, None)
    kept = orders.KeptRanks(7, 1, roster, (1,), (orders.BegunStep(1, 9, None, 30.0),))

    async def adopt():
        membership = Membership(Timeouts())
        for name in reversed(counts):
            told = {"job": kept.as_told_by(name)}
            hello = orders.Hello(name, name, 0, 1, 1, {}, orders.Heartbeat(), kept_ranks=told)
            membership.machines[name] = Machine(hello, None)
        return await find_orphans("job", membership, Timeouts())

    orphans = run_on_idle_clock(adopt())
    assert [machine.name for machine in orphans.by_machine] == list(orphans.roster.counts)
    assert sum(told.roster is not None for told in orphans.by_machine.values()) == 16
