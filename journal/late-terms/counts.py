"""Counts a step's vectors on the busiest link, change by change: counts.py WORKLOAD BITS RANKS"""

import sys
from pathlib import Path
from unittest.mock import patch

import numpy as np

from benchmarks.shard_time import problem_in
from benchmarks.traffic import busiest_link
from qshard.compiler.planner import Planner
from qshard.compiler.sector import gates, planner
from qshard.compiler.sector.stages import segments
from qshard.placement.dealing import split
from qshard.placement.placement import place

folder, bits, ranks = Path(sys.argv[1]), *map(int, sys.argv[2:])
problem_planner = Planner(problem_in(folder), storage="sector")


def vectors():
    plan = problem_planner._make_plan(split(problem_planner.shapes(1)[0], bits, 0))
    return f"{busiest_link(plan, place(plan, ranks)):.2f}{'*' * plan.has_late_terms}"


with patch.object(segments, "last_column_rotation", lambda *_: np.zeros(0, int)):
    with patch.object(planner, "with_late_terms", lambda plan: plan):
        before = vectors()
    by_luck = vectors()
planned = vectors()
with patch.object(gates, "can_swap_spins", lambda _: False):
    pruned = vectors()
print(folder.name, ranks, f"{before=} {by_luck=} {planned=} {pruned=}")
