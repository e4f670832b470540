import numpy as np
import pytest

from qshard.chemistry import jordan_wigner
from qshard.model.pauli import PauliSum
from qshard.planning.hamiltonian.passes import ElectronPass, PauliPass
from qshard.planning.layout import Shape
from tests.support.operators import check_against_numpy, random_molecule


def parity_rows(modes):
    return np.tril(np.ones((modes, modes), np.int64))


def bravyi_kitaev_rows(modes):
    qubit, mode = np.indices((modes, modes))
    return ((mode <= qubit) & (mode >= qubit & qubit + 1)).astype(np.int64)


def encoded(operator, rows):
    """Qubit k holds the parity of the modes in row k."""
    places = np.arange(len(rows))
    inverse = np.rint(np.linalg.inv(rows)).astype(np.int64) % 2
    x = (operator.x[:, None] >> places & 1) @ rows.T % 2 @ (1 << places)
    z = (operator.z[:, None] >> places & 1) @ inverse % 2 @ (1 << places)
    ys = np.bitwise_count(operator.x & operator.z).astype(int) - np.bitwise_count(x & z)
    return PauliSum.from_masks(x, z, operator.coefficients * (1 - (ys & 2)), 0.0)


def tapered(operator, qubit, value):
    """Remove a qubit that no term flips."""
    assert not (operator.x >> qubit & 1).any()
    low = (1 << qubit) - 1
    x, z = (masks & low | masks >> 1 & ~low for masks in (operator.x, operator.z))
    signs = 1 - 2 * (operator.z >> qubit & value)
    return PauliSum.from_masks(x, z, operator.coefficients * signs, 0.0)


def fast_doubles(plan):
    return sum(len(each.doubles) for each in plan.passes if isinstance(each, ElectronPass))


@pytest.mark.parametrize("spin_order", ["interleaved", "blocked"])
@pytest.mark.parametrize("rows", [parity_rows, bravyi_kitaev_rows])
def test_an_encoded_molecule_is_all_on_the_fast_path(rows, spin_order):
    rng = np.random.default_rng(0)
    operator = encoded(jordan_wigner(random_molecule(rng, 7), spin_order), rows(14))
    plan = check_against_numpy(operator, Shape(14, True, 1), rng, ranks=2)
    assert not any(isinstance(each, PauliPass) for each in plan.passes)


@pytest.mark.parametrize("odd_electrons", [0, 1])
@pytest.mark.parametrize("rows", [parity_rows, bravyi_kitaev_rows])
def test_tapering_leaves_the_remaining_modes_on_the_fast_path(rows, odd_electrons):
    rng = np.random.default_rng(1)
    operator = encoded(jordan_wigner(random_molecule(rng, 8), "blocked"), rows(16))
    operator = tapered(tapered(operator, 15, 0), 7, odd_electrons)
    plan = check_against_numpy(operator, Shape(14, False, 0), rng)
    assert fast_doubles(plan) == 21 * 21 + 2 * 35
