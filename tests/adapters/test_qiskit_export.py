"""`to_qiskit` and `to_bit_array` against Qiskit's own simulator and ffsim's numbering."""

import ffsim
import numpy as np
import pytest
from numpy.testing import assert_allclose
from qiskit.quantum_info import Statevector

import qshard
from qshard.adapters.qiskit import to_bit_array, to_qiskit
from qshard.model import reference
from qshard.model.circuit import Circuit, Gate
from qshard.model.gates import GATES

CHAIN = "H 0 0 0; H 0 0 1; H 0 0 2.1; H 0.2 0 3"


def in_other_order(vector, old):
    """Move each amplitude, with the sign of sorting its filled modes."""
    qubits = len(vector).bit_length() - 1
    places = [k // 2 + k % 2 * qubits // 2 for k in range(qubits)]
    places = places if old == "interleaved" else np.argsort(places)
    moved = np.zeros_like(vector)
    for index, amplitude in enumerate(vector):
        filled = [places[k] for k in range(qubits) if index >> k & 1]
        swaps = sum(a > b for k, a in enumerate(filled) for b in filled[k + 1 :])
        moved[sum(1 << k for k in filled)] = (-1) ** swaps * amplitude
    return moved


@pytest.mark.parametrize("old", ["interleaved", "blocked"])
@pytest.mark.parametrize("name", ["lucj", "uccsd", "givens", "hardware-efficient"])
def test_an_ansatz_has_its_state_in_either_order(name, old):
    ansatz = qshard.build_ansatz(name, qshard.load_molecule(CHAIN), old)
    params = np.random.default_rng(0).normal(size=len(ansatz.params))
    wanted = reference.state(ansatz.circuit, params)
    for order in None, "interleaved", "blocked":
        found = Statevector(to_qiskit((ansatz.circuit, params), spin_order=order)).data
        moved = wanted if order in (None, old) else in_other_order(wanted, old)
        assert_allclose(found, moved, rtol=0, atol=1e-12)


@pytest.mark.parametrize("seed", range(6))
def test_any_gates_keep_their_state_and_phase(seed):
    rng, gates = np.random.default_rng(seed), [Gate("x", (0,)), Gate("x", (1,)), Gate("h", (4,))]
    rows = [row for row in GATES.values() if row.qubits is not None and row.qubits < 5]
    for row in [*rng.permutation(rows)[:40], *[GATES["fermionic_single"]] * 4]:
        qubits, angles = rng.permutation(6).tolist(), tuple(rng.normal(size=row.angles).tolist())
        is_controlled = rng.random() < 0.3 and (qubits[-1] in (0, 5) or not row.fermionic)
        controls = ((qubits[-1], int(rng.integers(2))),) * is_controlled
        gates.append(
            Gate(row.name, tuple(qubits[: row.qubits]), angles, controls, rng.random() < 0.3)
        )
    circuit = Circuit(6, [], gates).with_spin_order("interleaved")
    wanted = in_other_order(reference.state(circuit, np.zeros(0)), "interleaved")
    found = Statevector(to_qiskit(circuit, spin_order="blocked")).data
    assert_allclose(found, wanted, rtol=0, atol=1e-12)


def test_a_runs_lucj_and_its_shots_are_in_ffsims_order(tmp_path, cluster):
    where = {"run": tmp_path, "cluster": cluster}
    qshard.solve(qshard.load_molecule(CHAIN, charge=1, spin=1), ansatz="lucj", steps=3, **where)
    exported = to_qiskit(tmp_path, spin_order="blocked", cluster=cluster)
    assert {*exported.count_ops()} == {"x", "p", "cp", "xx_plus_yy"}
    found = ffsim.qiskit.qiskit_vec_to_ffsim_vec(Statevector(exported).data, 4, (2, 1))
    assert_allclose(abs(np.vdot(found, qshard.ci_matrix(**where))), 1, rtol=0, atol=1e-12)
    bits = to_bit_array(qshard.analyze(shots=500, seed=1, **where))
    counts = bits.get_counts()
    assert bits.num_shots == 500 and max(counts, key=counts.get) == "00010011"
    assert {(key[:4].count("1"), key[4:].count("1")) for key in counts} == {(1, 2)}


def test_a_stored_vector_and_an_analysis_without_shots_are_refused(tmp_path, cluster):
    found = qshard.exact("hubbard 2", run=tmp_path, cluster=cluster)
    with pytest.raises(qshard.InputError, match="no circuit makes"):
        to_qiskit(found[0], cluster=cluster)
    with pytest.raises(qshard.InputError, match="needs the shots"):
        to_bit_array(qshard.analyze(run=tmp_path, cluster=cluster))


@pytest.fixture(scope="module")
def cluster():
    with qshard.Connection() as connection:
        yield connection
