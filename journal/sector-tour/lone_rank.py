"""Core-nanoseconds of H psi for each double of the busiest rank, by kind of pass, with no exchange.

python -m journal.sector-tour.lone_rank WORKLOAD ROWS,COLUMNS RANKS THREADS
"""

import sys
from collections import Counter
from pathlib import Path
from time import process_time

from benchmarks.shard_time import LoneRank, problem_in
from qshard.compiler.planner import Planner
from qshard.placement.dealing import split
from qshard.placement.moves import PassRange


def main(folder, bits, ranks, threads):
    planner = Planner(problem_in(Path(folder)), storage="sector")
    plan = planner._plan(split(planner.shapes(1)[0], *map(int, bits.split(","))))
    alone, phase = LoneRank(plan, int(ranks), int(threads)), plan.phases["hamiltonian"]
    state = alone._state
    for _ in range(2):
        spent, same = Counter(), []
        for action in alone._one_by_one("hamiltonian"):
            state.stopwatch.lap()
            began = process_time()
            state.execute([action], "hamiltonian")
            seconds = process_time() - began - state.stopwatch.lap().get("exchange", 0)
            each = phase.passes[action.start] if isinstance(action, PassRange) else action
            spent[type(each).__name__] += (nanoseconds := 1e9 * seconds / len(state.work.psi))
            same += [round(nanoseconds)] * hasattr(each, "on_rows")
        parts = {kind: round(value) for kind, value in spent.items()}
        print(folder, bits, len(phase.passes), "passes", round(spent.total()), parts, same)


main(*sys.argv[1:])
