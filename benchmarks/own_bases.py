"""Searches for chains with few layers that hold the terms within one spin.

    python -m benchmarks.own_bases 17,02322 19,22,22,22,22,22 [--seeds 24]

An argument gives the number of orbitals, and then for one block or for five the layers before each
basis. It prints the seed whose weights take the fewest rounds, for `qshard/bases/own.py`.
"""

import argparse

import numpy as np

from qshard.bases.own import random_blocks
from qshard.bases.within import solver_for
from qshard.bases.within_solver import MOST_ROUNDS


def random_two_body(size: int) -> np.ndarray:
    integrals = np.random.default_rng(size).normal(size=[size] * 4)
    for axes in (2, 1, 0, 3), (0, 3, 2, 1), (1, 0, 3, 2):
        integrals = integrals + integrals.transpose(axes)
    return integrals - integrals.swapaxes(2, 3)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("shapes", nargs="+")
    parser.add_argument("--seeds", type=int, default=24)
    options = parser.parse_args()
    for shape in options.shapes:
        size, depths = shape.split(",", 1)
        wanted, fewest, best = random_two_body(int(size)), 2 * MOST_ROUNDS // 3, None
        for seed in range(options.seeds):
            solver = solver_for(random_blocks(int(size), depths, seed), int(size))
            missed = np.linalg.norm(solver.solve(wanted, fewest)[1]) / np.linalg.norm(wanted)
            if missed < 1e-14 and solver.rounds < fewest:
                fewest, best = solver.rounds, seed
        print(shape, "none" if best is None else f"seed {best}, {fewest} rounds", flush=True)


if __name__ == "__main__":
    main()
