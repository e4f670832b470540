import numpy as np
import pytest

from qshard.planning.hamiltonian.planner import plan_hamiltonian
from qshard.planning.layout import Shape
from tests.support.operators import (
    apply_plainly,
    as_doubles,
    pauli_sum,
    random_paulis,
    random_state,
    run_passes,
)


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize(
    ("qubits", "global_bits", "ranks", "widest"),
    [(6, 0, 1, 6), (9, 3, 8, 9), (12, 6, 64, 4), (13, 2, 3, 13), (15, 0, 1, 3), (16, 3, 7, 3)],
)
def test_any_sum_matches_numpy_with_the_same_bits_everywhere(
    real, qubits, global_bits, ranks, widest
):
    rng = np.random.default_rng([qubits, real])
    shape = Shape(qubits, real, global_bits)
    operator, state = random_paulis(rng, qubits, 400, widest, real), random_state(rng, qubits, real)
    passes, doubles = plan_hamiltonian(operator, shape).passes, as_doubles(state, shape)
    expected = as_doubles(apply_plainly(operator, state), shape)

    lam, energy = run_passes(passes, shape, doubles, rng, ranks=ranks)
    np.testing.assert_allclose(lam, expected, atol=1e-12, rtol=0)
    assert energy == pytest.approx(doubles @ expected, abs=1e-12, rel=0)

    other_lam, other_energy = run_passes(passes, shape, doubles, rng, threads=3, global_bits=0)
    assert np.array_equal(lam, other_lam)
    assert energy == other_energy
    assert energy == run_passes(passes, shape, doubles, rng, ranks=ranks, with_lam=False)[1]


def test_an_empty_operator_clears_lam():
    rng, shape = np.random.default_rng(0), Shape(10, True, 1)
    passes = plan_hamiltonian(pauli_sum({}), shape).passes
    lam, energy = run_passes(passes, shape, random_state(rng, 10, True), rng, ranks=2)
    assert not lam.any()
    assert energy == 0
