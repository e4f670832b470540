"""What each change gains by itself: python journal/sector-sweeps/counts.py WORKLOAD ROWS COLUMNS

Prints the vectors that both sweeps send, and the busiest link's, for one rank a shard.
"""

import sys
from pathlib import Path
from unittest.mock import patch

from benchmarks.shard_time import problem_in
from qshard.arithmetic.plan import Phase, Plan
from qshard.compiler.planner import Planner
from qshard.compiler.sector import gates, skipping
from qshard.compiler.sector.stages import search, segments
from qshard.placement.dealing import split
from qshard.placement.placement import place
from qshard.placement.traffic import Traffic

planner = Planner(problem_in(Path(sys.argv[1])), storage="sector")
circuit, shape = planner.circuit, split(planner.shapes(1)[0], *map(int, sys.argv[2:]))


def report(name, forward, adjoint):
    phases = {"forward": Phase("gates", (*forward,)), "backward": Phase("adjoint", (*adjoint,), 2)}
    plan = Plan(1, shape, circuit.qubits, 0, (), 0.0, 0, None, phases)
    placement = place(plan, 1 << shape.global_bits)
    ownership, traffic = placement.ownership, Traffic(placement.ownership)
    volumes = [
        each.volumes * ownership.most_doubles / ownership.stored_doubles
        for phase, placed in placement.phases.items()
        for action in placed.actions
        for each in traffic.transmissions(action, phases[phase])
    ]
    busiest = ownership.ranks * sum(each.max() for each in volumes)
    print(f"{name}: {sum(each.sum() for each in volumes):.1f} / {busiest:.1f}")


forward, adjoint, *_ = gates.plan_gates(circuit, shape, None, by_bytes=False)
report("before", forward, adjoint)
start = circuit.initial, shape
report("drops", skipping.with_reach(forward, *start), skipping.with_drops(adjoint, *start))
with patch.object(segments, "can_swap_spins", lambda shape: False):
    with patch.object(search, "_MOST_DIRECT", (0,)):
        report("drops and search", *gates.plan_gates(circuit, shape, None)[:2])
    with patch.multiple(
        gates,
        plan_segments=lambda *each: segments.plan_segments(*each[:3], None, None),
        with_reach=lambda passes, *_: passes,
        with_drops=lambda passes, *_: passes,
    ):
        report("direct exchanges", *gates.plan_gates(circuit, shape, None)[:2])
    report("all", *gates.plan_gates(circuit, shape, None)[:2])
