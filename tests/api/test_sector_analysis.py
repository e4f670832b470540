"""`analyze` gives the same answers on sector storage as on the full vector."""

from operator import attrgetter

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard import chemistry
from tests.support.random_problems import random_pauli_sum
from tests.support.sectors import conserving_circuit, spin_qubits

CASES = {
    "both spins": (spin_qubits(6), (3, 2), "interleaved", True, 3),
    "blocked and complex": (spin_qubits(5, "blocked"), (1, 4), "blocked", False, 2),
    "the total only": ([list(range(10))], (4,), "interleaved", False, 2),
    "counts that are not the spins": (spin_qubits(5, "blocked"), (2, 3), "interleaved", True, 1),
    "idle qubits": (spin_qubits(2), (1, 1), "interleaved", True, 1),
}


@pytest.mark.parametrize("case", CASES)
def test_variance_and_density_matrices(case):
    groups, ones, order, real, ranks = CASES[case]
    rng = np.random.default_rng(len(case))
    circuit = conserving_circuit(rng, groups, ones, 60, real=real)
    operator = random_pauli_sum(rng, circuit.qubits, 40, real, 4)
    asked = {"variance": True, "density_matrices": True, "spin_order": order, "ranks": ranks}
    full, sector = (
        qshard.analyze(circuit, operator, storage=storage, **asked)
        for storage in ("full", "sector")
    )
    for name in "energy", "variance", "one_rdm", "two_rdm":
        ours, theirs = np.asarray(getattr(sector, name)), np.asarray(getattr(full, name))
        assert ours.dtype == theirs.dtype
        np.testing.assert_allclose(ours, theirs, rtol=0, atol=1e-11)


@pytest.mark.parametrize(("electrons", "ranks"), [((5, 5), 1), ((5, 4), 3), ((3, 1), 8)])
def test_one_irrep_gives_what_its_plain_sector_gives(electrons, ranks):
    """Neither the Hamiltonian nor the observable has the circuit's symmetry."""
    rng, water = np.random.default_rng(ranks), qshard.bundled_molecule("h2o")
    circuit = qshard.build_ansatz("uccsd", replace(water, electrons=electrons)).circuit
    distorted = chemistry.jordan_wigner(
        replace(water, two_body=np.roll(water.two_body, 1, (1, 2, 3, 4)))
    )
    field, observable = (random_pauli_sum(rng, circuit.qubits, 40, ranks != 3, 4) for _ in range(2))
    params = rng.uniform(-1, 1, len(circuit.parameters))
    asked = {"variance": True, "density_matrices": True, "observables": [observable]}
    plain, irrep = (
        qshard.analyze(circuit, distorted + field, params, storage=storage, ranks=ranks, **asked)
        for storage in ("sector", "irrep")
    )
    for name in "energy", "variance", "observables", "one_rdm", "two_rdm", "sector.spin_squared":
        ours, theirs = map(attrgetter(name), (irrep, plain))
        np.testing.assert_allclose(ours, theirs, rtol=0, atol=1e-10)


def test_the_variance_of_leaving_terms_needs_no_full_vector():
    """One electron of each spin in 44 qubits. Each of the terms leaves, to states of its own."""
    circuit = conserving_circuit(np.random.default_rng(0), spin_qubits(22), (1, 1), 300)
    strings = (" ".join(f"X{qubit}" for qubit in range(width)) for width in (20, 32, 44))
    wide = qshard.PauliSum.from_terms(zip((1.0, 2.0, 3.0), strings, strict=True))
    found = qshard.analyze(circuit, wide, variance=True, storage="sector", ranks=2)
    assert abs(found.energy) < 1e-12 and abs(found.variance - 14) < 1e-10
