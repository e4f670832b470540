"""Times H psi of the fullest rank beside its forecast, as planned and with other blocks.

    python -m journal.irrep-hamiltonian.variants WORKLOAD STORAGE RANKS THREADS planned 9x12 pairs

"9x12" covers all excitations with blocks of 9 rows and 12 columns, without families. Times are
core-nanoseconds for each stored double, the quicker of two runs. Nothing is sent.
"""

import sys
from collections import Counter
from itertools import product
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.shard_time import LoneRank, problem_in
from qshard.arithmetic.plan import Phase
from qshard.arithmetic.terms import terms_of
from qshard.compiler.operators.integrals import integrals_of
from qshard.compiler.planner import make_plan
from qshard.compiler.sector.molecular import blocks, pairs
from qshard.compiler.sector.molecular.opposite_spins import OppositeTerms
from qshard.placement.moves import PassRange
from qshard.state.strings import labels_of


def passes_of(variant, plan, problem):
    shape = plan.shape
    if variant == "planned":
        return plan.phases["hamiltonian"].passes
    terms = terms_of(problem.hamiltonian, shape)
    terms = terms[labels_of(terms.x, shape.sector.labels) == 0]
    integrals = integrals_of(terms, shape, shape.sector.row_axes)
    if variant == "pairs":  # Made-up amplitudes have no zeros to skip.
        return (pairs.opposite_spin_pairs(integrals, shape),)
    opposite, sizes = OppositeTerms.of(integrals, shape), map(int, variant.split("x")[::-1])
    sides = (
        blocks.shared_out(orbitals, blocks.design(orbitals, size))
        for orbitals, size in zip(opposite.orbitals, sizes, strict=True)
    )
    return tuple(each for pair in product(*sides) for each in opposite.passes(pair))


def main(folder, storage, ranks, threads, *variants):
    problem, ranks, threads = problem_in(Path(folder)), int(ranks), int(threads)
    plan = make_plan(problem, ranks, storage=storage)
    for variant in variants:
        phase = Phase("operator", passes_of(variant, plan, problem), 2)
        phases = {"forward": Phase("gates"), "basis": Phase("gates"), "hamiltonian": phase}
        alone = LoneRank(replace(plan, phases=phases), ranks, threads)
        runs = [list(alone.step()) for _ in range(2)]
        kinds = [
            type(phase.passes[each.start]).__name__ if isinstance(each, PassRange) else "Shuffle"
            for each in alone._one_by_one("hamiltonian")
        ]
        measured, forecast = Counter(), Counter()
        for kind, *both in zip(kinds, *runs, strict=True):
            measured[kind] += min(each.seconds for each in both)
            forecast[kind] += both[0].forecast_s()
        scale = 1e9 * threads / alone.placement.ownership.doubles_of(alone.rank)
        table = {k: np.round([scale * measured[k], scale * forecast[k]]).tolist() for k in measured}
        print(variant, len(phase.passes), "passes", table, f"{measured.total():.2f} s", flush=True)
        del alone


if __name__ == "__main__":
    main(*sys.argv[1:])
