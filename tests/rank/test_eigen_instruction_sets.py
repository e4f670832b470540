"""A search, from its start on, has the same bits whichever vector instructions the CPU has."""

import numpy as np

from qshard import codec
from tests.support.instruction_sets import output_with_avx2
from tests.support.molecules import random_molecule
from tests.support.searches import begun_by, run_search, search_plan


def final_hash():
    molecule = random_molecule(np.random.default_rng(0), 7, (3, 3))
    plans = search_plan(molecule, 1, states=2), search_plan(molecule, 1, vectors=2)
    steps = []
    for release in "earlier", "this":
        with begun_by(release):
            steps += [run_search(plan, 1) for plan in plans]
    return codec.content_hash(codec.encode(steps))


def test_same_bits_with_avx2(monkeypatch):
    monkeypatch.setenv("OPENBLAS_CORETYPE", "Nehalem")
    assert output_with_avx2("tests.rank.test_eigen_instruction_sets") == [final_hash()]


if __name__ == "__main__":
    print(final_hash())
