"""Vectors that a step of one irrep would send with global columns or spin swaps, and does without.

    python journal/irrep-format/counts.py FOLDER RANKS SPLIT...      a split is rows+columns: 4+3

It plans the plain sector, but tells the planner that the irrep's parities are stored, so that they
do not count as zeros. All volumes are shares of a vector, and so carry over to the irrep.
A split that ends in `r` is planned without spin swaps.
"""

import sys
from pathlib import Path
from unittest.mock import patch

from benchmarks.shard_time import problem_in
from benchmarks.traffic import busiest_link
from qshard.arithmetic import reach
from qshard.compiler.planner import Planner
from qshard.compiler.sector.stages import segments
from qshard.placement import placement
from qshard.placement.dealing import deal, split
from qshard.placement.moves import Remap, SpinSwap
from qshard.placement.traffic import Traffic
from qshard.state.sector import Sector

folder, ranks, *splits = sys.argv[1:]
problem = problem_in(Path(folder))
parities = reach.stored_parities(Planner(problem, storage="irrep").shapes(1)[0])
reach.stored_parities = segments.stored_parities = lambda shape: parities
for name in splits:
    planner = Planner(problem, storage="sector")
    shape = split(planner.shapes(1)[0], *map(int, name.rstrip("r").split("+")))
    with patch.object(Sector, "is_square", shape.sector.is_square and not name.endswith("r")):
        plan = planner._plan(shape)
    placed = placement._place(plan, deal(shape, int(ranks), by_size=True), 0)
    traffic, fullest = Traffic(placed.ownership), placed.ownership.fullest_share
    sent = [
        sum(traffic.sent(each, plan.phases[phase]).mean() for each in placed.phases[phase].actions)
        * fullest
        for phase in ("forward", "hamiltonian", "backward")
    ]
    moves = [type(each) for each in placed.phases["forward"].actions]
    print(
        f"| `{Path(folder).name}`, {ranks} | {name} | {fullest:.2f}",
        f"{moves.count(Remap)}, {moves.count(SpinSwap)}",
        *(f"{each:.1f}" for each in (*sent, sum(sent), busiest_link(plan, placed) * fullest)),
        sep=" | ",
        end=" |\n",
        flush=True,
    )
