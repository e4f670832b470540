"""The leader's cost with one connection a rank: `python -m benchmarks.coordination.machines N...`.

The coordinator and its ledger are real. The agents are stand-ins in this process, which answer
every order with reports of the real size.
"""

import asyncio
import secrets
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from contextlib import closing, suppress
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil

from benchmarks.coordination.ranks import ANGLES, cpu_s, problem_of
from qshard import __version__, codec
from qshard.cluster.protocol import orders
from qshard.cluster.protocol.options import Options
from qshard.numerics.seals import hash_of
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState, arrays_of
from qshard.rank.requests import Outcome, Report
from qshard.state.layout import Shape
from qshard.state.ownership import Ownership, even_bounds
from qshard.storage.state import ShardRecord
from qshard.wire.channel import connect
from qshard.wire.cluster_file import Timeouts
from tests.support.clusters import StandingCluster, steps_in

STEPS = 40
SHAPE = Shape(38, True, 9)
PHASES = dict.fromkeys(("forward", "hamiltonian", "backward", "exchange", "other"), 0.0)


bounds_of = cache(even_bounds)


@cache
def ownership_of(ranks):
    bits = (ranks - 1).bit_length()
    return Ownership(SHAPE.axes - bits, bounds_of(1 << bits, ranks))


def report_of(rank, ranks):
    ownership = ownership_of(ranks)
    shards = tuple(ShardRecord.of(ownership, shard, shard) for shard in ownership.shards_of(rank))
    width = bounds_of(ANGLES, ranks)[rank + 1] - bounds_of(ANGLES, ranks)[rank]
    block = OptimizerState(np.zeros(width), np.zeros((2, width)), (0.0, 0.0))
    outcome = None if rank else Outcome(layout=tuple(range(SHAPE.axes)), energy=-1.0)
    points = (hash_of([np.zeros(ANGLES)]),)  # The runs start there, and no step moves them.
    return Report(rank, 0, PHASES, shards, block, outcome, points, hash_of(arrays_of(block)))


@dataclass
class Traffic:
    bytes: Counter = field(default_factory=Counter)
    """Sent to all machines, by the kind of order."""
    doomed: set = field(default_factory=set)
    """The machines whose rank dies in its next request."""
    step_s: float = 0.0
    """How long a request takes."""


async def stand_in(cluster, index, traffic):
    machine = SimpleNamespace(plans={}, instance=secrets.token_hex(8), terms={}, dead_term=0)

    async def follow(coordinator):
        while True:
            try:
                line = await connect(
                    coordinator.host,
                    coordinator.port,
                    key=cluster.key,
                    label=orders.LABEL,
                    kind=orders.Order,
                    timeout_s=30,
                )
            except OSError:
                machine.dead_term = machine.terms.get(coordinator, 0)
                await asyncio.sleep(0.5)
                continue
            with closing(line), suppress(OSError):
                await obey(line, coordinator, index, machine, traffic)

    await asyncio.gather(*map(follow, cluster.coordinators))


async def obey(line, coordinator, index, machine, traffic):
    heartbeat, leads, reports = orders.Heartbeat("ready", 1 << 40), False, {}
    line.post(orders.KeepAlive())
    while True:
        order = await line.receive(60)
        traffic.bytes[type(order).__name__] += len(codec.encode(order))
        match order:
            case orders.Welcome():
                leads, machine.terms[coordinator] = True, order.term
                identity = f"m{index}", machine.instance, 0, 1, 1
                line.post(orders.Hello(*identity, machine.plans, heartbeat, release=__version__))
            case orders.KeepAlive():
                line.post(heartbeat if leads else orders.KeepAlive(0.0, machine.dead_term))
            case orders.Load():
                machine.plans[order.job] = order.plan_hash
            case orders.Release():
                machine.plans.pop(order.job, None)
            case orders.Place():
                sizes = order.ranks, 1, 1, 1, SHAPE, ownership_of(order.ranks), (1,)
                placed = orders.Placed(order.ticket, bytes(50_000), *sizes)
                line.post(placed)
            case orders.Open():
                line.post(orders.Opened(order.ticket, bytes(40)))
            case orders.Launch():
                reports[order.job] = (report_of(order.first_rank, len(order.addresses)),)
                line.post(orders.Launched(order.ticket, (0,)))
            case orders.Work() if index in traffic.doomed:
                traffic.doomed.remove(index)
                line.post(orders.Failed(order.ticket, "crash", "a rank was killed"))
            case orders.Work():
                answer = orders.Worked(order.ticket, reports[order.job])
                asyncio.get_running_loop().call_later(traffic.step_s, line.post, answer)
            case orders.ListRuns():
                line.post(orders.Listed(order.ticket, ()))
            case orders.CollectGarbage():
                line.post(orders.Checked(order.ticket))


def start_cluster(folder, machines, traffic):
    """Returns the cluster, and its leader's process."""
    cluster = StandingCluster(folder, timeouts=Timeouts())
    cluster.start(0, slots=0)

    async def everyone():
        agents = (stand_in(cluster.file, index, traffic) for index in range(machines))
        await asyncio.gather(*agents, return_exceptions=True)

    threading.Thread(target=asyncio.run, args=(everyone(),), daemon=True).start()
    return cluster, psutil.Process(cluster.client.cluster_status().coordinator.pid)


def measure(ranks, folder):
    cluster, coordinator = start_cluster(folder, ranks, Traffic())
    start = problem_of(20), np.zeros(ANGLES), OptimizerSettings(), STEPS, "never"
    events = cluster.client.train("a", *start, Options(ranks=ranks, min_ranks=ranks))
    next(events)
    joined = cpu_s(coordinator)
    steps = steps_in(events)
    stepped = cpu_s(coordinator)
    time.sleep(5)
    print(
        f"{ranks} machines: CPU to join and launch {joined:.2f} s (start-up included), "
        f"a step {1e3 * (stepped - joined) / STEPS:.1f} ms, "
        f"heartbeats {200 * (cpu_s(coordinator) - stepped):.0f} ms a second; "
        f"step {1e3 * statistics.median(step.seconds for step in steps):.0f} ms; "
        f"{coordinator.memory_info().rss >> 20} MiB"
    )
    cluster.close()


if __name__ == "__main__":
    for count in sys.argv[1:]:
        with tempfile.TemporaryDirectory() as scratch:
            measure(int(count), Path(scratch))
