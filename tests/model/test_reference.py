import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.circuit import validate
from qshard.model.matrices import PAULI, tensor
from qshard.model.pauli import PauliSum
from tests.support.random_problems import (
    random_circuit,
    random_params,
    random_pauli_sum,
    random_state,
)


def test_qubit_k_is_bit_k():
    assert reference.state(CircuitBuilder(4).x(1).cx(1, 3).build())[0b1010] == 1


def test_terms_act_as_their_kronecker_products():
    vector = random_state(np.random.default_rng(1), 5)
    result = reference.apply_terms(PauliSum.from_terms([(0.5, "Y0 Z2 X3")]), vector)
    expected = 0.5 * tensor([PAULI[letter] for letter in "YIZXI"]) @ vector
    assert_allclose(result, expected, atol=1e-15, rtol=0)


@pytest.mark.parametrize("seed", range(4))
def test_gradient_equals_finite_differences(seed):
    rng = np.random.default_rng(seed)
    circuit, hamiltonian = random_circuit(rng, 5, 100, 4), random_pauli_sum(rng, 5, 20)
    validate(circuit)
    params = random_params(rng, circuit)

    def energy(step):
        return reference.expectation(circuit, hamiltonian, params + step)

    expected = [(energy(step) - energy(-step)) / 2e-6 for step in np.eye(4) * 1e-6]
    assert_allclose(reference.gradient(circuit, hamiltonian, params), expected, atol=1e-7, rtol=0)
