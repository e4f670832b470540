import numpy as np
import pytest

from qshard.chemistry import jordan_wigner
from qshard.planning.hamiltonian.passes import ElectronPass
from qshard.planning.layout import Shape
from tests.support.operators import (
    check_against_numpy,
    random_molecule,
    random_paulis,
    random_state,
)


def flipping_pauli_terms(plan):
    others = [each for each in plan.passes if not isinstance(each, ElectronPass)]
    return sum(np.count_nonzero(each.terms.x) for each in others)


@pytest.mark.parametrize("spin_order", ["interleaved", "blocked"])
@pytest.mark.parametrize(
    ("orbitals", "real", "global_bits", "ranks", "irreps"),
    [
        (7, True, 0, 1, 1),
        (6, False, 2, 3, 1),
        (7, True, 3, 8, 1),
        (7, False, 0, 1, 2),
        (8, True, 1, 2, 1),
        (8, True, 4, 7, 3),
    ],
)
def test_molecules_take_the_fast_path(spin_order, orbitals, real, global_bits, ranks, irreps):
    rng = np.random.default_rng([orbitals, real])
    molecule = random_molecule(rng, orbitals, restricted=real, irreps=irreps)
    shape = Shape(2 * orbitals, real, global_bits)
    plan = check_against_numpy(jordan_wigner(molecule, spin_order), shape, rng, ranks=ranks)
    assert flipping_pauli_terms(plan) == 0
    assert plan.cleanup <= 1e-12


def test_other_terms_and_idle_qubits_beside_a_molecule():
    rng = np.random.default_rng(1)
    operator = jordan_wigner(random_molecule(rng, 6)) + random_paulis(rng, 14, 80, 9, real=False)
    plan = check_against_numpy(operator, Shape(15, False, 4), rng, ranks=5)
    assert 0 < flipping_pauli_terms(plan) < 200


def test_a_state_in_one_electron_sector_stays_exactly_there():
    rng = np.random.default_rng(2)
    index = np.arange(1 << 14)
    inside = (np.bitwise_count(index & 0x1555) == 3) & (np.bitwise_count(index & 0x2AAA) == 2)
    state = random_state(rng, 14, real=True) * inside
    operator = jordan_wigner(random_molecule(rng, 7))
    check_against_numpy(operator, Shape(14, True, 1), rng, ranks=2, state=state)
