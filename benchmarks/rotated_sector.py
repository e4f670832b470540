"""H psi on a sector's busiest shard, through rotated bases and by the other passes, in turn.

    python -m benchmarks.rotated_sector 16,8,8,1 19,9,9,16 [--threads 32] [--pieces]

An argument gives a hydrogen cluster's orbitals, the electrons of each spin, and the ranks. Each
kind of pass gets its core-nanoseconds for a double, measured and forecast. Nothing is sent.
"""

import argparse
import gc
import math
from collections import Counter
from unittest.mock import patch

from msgspec.structs import replace

from benchmarks.shard_time import LoneRank
from benchmarks.workloads.conserving import molecule_of
from qshard.arithmetic.plan import Phase, Plan
from qshard.chemistry import Molecule, jordan_wigner
from qshard.compiler.planner import Planner
from qshard.compiler.recent import recent_results
from qshard.compiler.sector.molecular import rotated
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.placement.dealing import split

_SHORT_S = 1.0


def cluster_problem(orbitals: int, up: int, down: int) -> Problem:
    builder = CircuitBuilder(2 * orbitals)
    for qubit in *range(0, 2 * up, 2), *range(1, 2 * down, 2):
        builder.x(qubit)
    for qubit in range(2 * orbitals - 2):
        builder.add("givens", [qubit, qubit + 2], [builder.parameter()])
    one_body, two_body = molecule_of(orbitals, False)[1:3]
    molecule = Molecule.from_integrals(0.0, one_body, two_body, (up, down))
    return Problem(builder.build(), jordan_wigner(molecule))


def forced_plan(problem: Problem, ranks: int, way: str) -> Plan:
    """Plan H psi alone: "direct", "rotated", or with each spin's own terms in "pieces"."""
    time, planner = math.inf if way == "direct" else -math.inf, Planner(problem, storage="sector")
    recent_results.cache_clear()
    with (
        patch.multiple(rotated.RotatedRowTour, nanoseconds=lambda _: time, _saving=lambda *_: 1),
        patch.object(rotated, "_MOST_UNCUT_STRINGS", 0 if way == "pieces" else math.inf),
    ):
        plan = planner._make_plan(split(planner.shapes(1)[0], (ranks - 1).bit_length(), 0))
    no_gates = dict.fromkeys(("forward", "basis"), Phase("gates"))
    return replace(plan, phases=no_gates | {"hamiltonian": plan.phases["hamiltonian"]})


def timed(plan: Plan, ranks: int, threads: int) -> str:
    alone = LoneRank(plan, ranks, threads)
    steps = [list(alone.step())]
    while len(steps) < 5 and sum(part.seconds for step in steps for part in step) < _SHORT_S:
        steps.append(list(alone.step()))
    scale = 1e9 * threads / alone.placement.ownership.doubles_of(alone.rank)
    kinds = (type(stored).__name__[:-4] for stored in plan.phases["hamiltonian"].passes)
    measured, forecast = Counter[str](), Counter[str]()
    for part in min(steps, key=lambda step: sum(part.seconds for part in step)):
        kind = "Shuffle" if part.part == "shuffles" else next(kinds)
        measured[kind] += round(1000 * scale * part.seconds)
        forecast[kind] += round(1000 * scale * part.forecast_s())
    return " ".join(
        f"{kind} {measured[kind] // 1000}/{forecast[kind] // 1000}" for kind in measured
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("shards", nargs="+")
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--pieces", action="store_true", help="from 17 orbitals on")
    options = parser.parse_args()
    for shard in options.shards:
        orbitals, up, down, ranks = map(int, shard.split(","))
        problem = cluster_problem(orbitals, up, down)
        for way in ("direct", "rotated", "pieces")[: 3 if options.pieces and orbitals > 16 else 2]:
            print(shard, way, timed(forced_plan(problem, ranks, way), ranks, options.threads))
            gc.collect()


if __name__ == "__main__":
    main()
