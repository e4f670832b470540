"""Qubits beyond a molecule's are no orbitals."""

import numpy as np
import pytest

import qshard

LIH = qshard.load_molecule("lih", active_space=(2, 3))


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
@pytest.mark.parametrize("qubits", [7, 8])
def test_the_ci_matrix_is_the_molecules(cluster, caplog, order, qubits):
    ansatz = qshard.build_ansatz("uccsd", LIH, order)
    wanted, found = (
        qshard.ci_matrix(circuit, LIH, ansatz.params, spin_order=order, cluster=cluster)
        for circuit in (ansatz.circuit, ansatz.circuit.compose(qshard.Circuit(qubits)))
    )
    np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-12)
    assert "lies outside" not in caplog.text


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
def test_determinants_fill_the_molecules_orbitals(cluster, tmp_path, order):
    asked = {"determinants": {(1, 1): 0.8, (1, 2): 0.6}, "spin_order": order, "cluster": cluster}
    wanted, found = (qshard.evaluate(qshard.Circuit(n), LIH, **asked).energy for n in (6, 8))
    assert abs(found - wanted) < 1e-12
    idle = qshard.formats.parse_qasm("OPENQASM 3.0; input float a; qubit[8] q; rz(a) q[7];")
    trained = qshard.train(idle, LIH, run=tmp_path / "run", steps=1, **asked)
    assert abs(trained.energy - wanted) < 1e-12
    with pytest.raises(qshard.InputError, match="beyond the molecule's 3"):
        qshard.evaluate(qshard.Circuit(8), LIH, **asked | {"determinants": {(1, 8): 1}})
