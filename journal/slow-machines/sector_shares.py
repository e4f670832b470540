"""How well the planner's shares predict each rank's arithmetic on a stored sector.

python -m journal.slow-machines.sector_shares ORBITALS ELECTRON_PAIRS RANKS...
"""

import sys
import time
from importlib import import_module

import numpy as np

from qshard.chemistry import Molecule, build_ansatz, jordan_wigner
from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from qshard.numerics.jit import load_entries
from qshard.placement.placement import place
from qshard.rank import stopwatch
from qshard.rank.requests import Evaluate
from tests.support.ranks import run_ranks

work_shares = import_module("journal.slow-machines.work_shares").work_shares


def main(orbitals, pairs, *rank_counts):
    rng = np.random.default_rng(0)
    factors = rng.normal(size=(orbitals,) * 3) / 20
    factors += factors.swapaxes(1, 2)
    one_body = factors[0] / 4 + np.diag(np.arange(orbitals) - orbitals)
    two_body = np.einsum("kpq,krs->pqrs", factors[1:], factors[1:])
    molecule = Molecule.from_integrals(0.0, one_body, two_body, (pairs, pairs))
    circuit = build_ansatz("uccsd", molecule).circuit
    problem = Problem(circuit, jordan_wigner(molecule, "interleaved"))
    request = Evaluate(rng.uniform(-0.1, 0.1, len(circuit.parameters)), gradient=True)
    load_entries()
    stopwatch.perf_counter = time.thread_time  # So that the ranks need no core each.
    for ranks in rank_counts:
        plan = make_plan(problem, ranks, storage="sector")
        placement = place(plan, ranks)
        repeats = run_ranks(plan, ranks, [request] * 4, placement=placement)
        phases = "forward", "hamiltonian", "backward"
        seconds = np.min(
            [[sum(r.seconds[phase] for phase in phases) for r in each] for each in repeats], axis=0
        )
        per_share = seconds / work_shares(plan.shape, placement.ownership)
        print(
            f"{ranks} ranks of {np.median(seconds):.2f} s: the slowest takes "
            f"{seconds.max() / np.median(seconds):.2f} times the median, and "
            f"{per_share.max() / np.median(per_share):.2f} times by its share",
            flush=True,
        )


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
