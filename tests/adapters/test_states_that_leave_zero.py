"""A trained state has a derivative also where one of its amplitudes leaves zero."""

import numpy as np
import pennylane as qml
import pytest
from pennylane import numpy as pnp


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Mottonen's angles have no derivative there"
)
def test_the_inverse_of_a_trained_state():
    @qml.qnode(qml.device("qshard.qubit", ranks=1))
    def energy(angle):
        qml.Hadamard(0)
        qml.adjoint(qml.StatePrep(pnp.stack([pnp.cos(angle), pnp.sin(angle)]), 0))
        return qml.expval(qml.Z(0))

    np.testing.assert_allclose(qml.grad(energy)(pnp.array(0.0)), 2, rtol=0, atol=1e-10)
