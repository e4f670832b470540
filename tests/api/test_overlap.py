import numpy as np
import pytest
from pyscf import fci
from qiskit import QuantumCircuit, transpile
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import Statevector

import qshard
from qshard.adapters.qiskit import to_circuit
from qshard.compiler.planner import Planner
from qshard.model import reference
from qshard.model.problem import Problem
from tests.support import random_problems as random

WATER = qshard.load_molecule("h2o")
LIH = qshard.load_molecule("lih")


def state_of(name, molecule, seed, **options):
    ansatz = qshard.build_ansatz(name, molecule, **options)
    rng = np.random.default_rng(seed)
    return ansatz.circuit, ansatz.params + rng.normal(0, 0.2, len(ansatz.params))


def exact(bra, ket):
    return np.vdot(reference.state(*bra), reference.state(*ket))


def recipe(bra, ket):
    return ket[0].compose(bra[0].bind(bra[1]).inverse())


PAIRS = {
    "real": (state_of("uccsd", LIH, 1), state_of("givens", LIH, 2)),
    "complex": (state_of("lucj", LIH, 3), state_of("uccsd", LIH, 4)),
    "references": (
        state_of("givens", LIH.with_occupation((0, 2), (0, 2)), 5),
        state_of("lucj", LIH, 6),
    ),
}


@pytest.mark.parametrize(
    ("name", "ranks"), [("real", 1), ("complex", 3), ("references", 8), ("references", 1)]
)
def test_the_call_and_the_recipe_give_the_phase_in_a_sector(name, ranks, cluster):
    bra, ket = PAIRS[name]
    options = {"ranks": ranks, "storage": "sector", "cluster": cluster}
    by_recipe = qshard.simulate(recipe(bra, ket), ket[1], amplitudes=[0], **options).amplitudes[0]
    expected = exact(bra, ket)
    assert abs(expected) > 1e-4
    np.testing.assert_allclose([qshard.overlap(bra, ket, **options), by_recipe], expected, 0, 1e-10)


@pytest.mark.parametrize("seed", range(4))
def test_any_two_circuits(seed, cluster):
    rng = np.random.default_rng(seed)
    circuits = [random.random_circuit(rng, 7, 40, 5) for _ in range(2)]
    bra, ket = ((each, random.random_params(rng, each)) for each in circuits)
    found = qshard.overlap(bra, ket, ranks=1 + seed % 2, cluster=cluster)
    np.testing.assert_allclose(found, exact(bra, ket), 0, 1e-10)


def test_other_sectors_and_irreps_give_exactly_zero(cluster):
    ket = state_of("uccsd", WATER, 1)
    triplet = qshard.CircuitBuilder(12)
    for qubit in *range(7), 8:
        triplet.x(qubit)
    excited = state_of("uccsd", WATER.with_occupation((0, 1, 2, 4), range(4)), 2)
    assert qshard.overlap(triplet.build(), ket, cluster=cluster) == 0
    assert qshard.overlap(excited, ket, storage="irrep", cluster=cluster) == 0


def test_the_recipe_and_the_call_store_what_one_state_does():
    bra, ket = state_of("uccsd", WATER, 1), state_of("uccsd", WATER, 2)
    problems = Problem(ket[0]), Problem(recipe(bra, ket)), Problem(ket[0], bra=bra[0])
    one, *both = (Planner(each, storage="irrep").plan(2).shape for each in problems)
    assert one.real and one.group_order == 4
    assert [(each.sector, each.real) for each in both] == [(one.sector, True)] * 2


def transpiled(seed):
    """A Qiskit circuit whose X gates are merged with the gates after them."""
    rng, circuit = np.random.default_rng(seed), QuantumCircuit(8)
    circuit.x([0, 1, 4, 5])
    for qubit in 1, 5, 0, 2, 4, 6, 1, 5:
        circuit.append(XXPlusYYGate(*rng.uniform(0, 2, 2)), [qubit, qubit + 1])
    circuit.cp(0.4, 1, 6)
    return transpile(circuit, basis_gates=["u", "cx"], optimization_level=2, seed_transpiler=seed)


def test_the_recipe_keeps_the_sector_of_transpiled_circuits(cluster):
    bra, ket = transpiled(1), transpiled(2)
    both = to_circuit(ket).compose(to_circuit(bra).inverse())
    options = {"storage": "sector", "ranks": 2, "cluster": cluster}
    alone = qshard.simulate(both, amplitudes=[0], **options).amplitudes[0]
    every = qshard.simulate(both, amplitudes=range(256), **options).amplitudes
    np.testing.assert_allclose(alone, Statevector(bra).inner(Statevector(ket)), 0, 1e-10)
    expected = Statevector(ket.compose(bra.inverse())).data
    np.testing.assert_allclose(list(every.values()), expected, 0, 1e-10)


def from_determinants(seed):
    rng, circuit = np.random.default_rng(seed), QuantumCircuit(8)
    start = np.zeros(256, complex)
    start[[0b00110011, 0b01010101, 0b10010110]] = rng.normal(size=(3, 2)) @ [1, 1j]
    circuit.prepare_state(start / np.linalg.norm(start))
    for qubit in 1, 5, 0, 2, 4, 6:
        circuit.append(XXPlusYYGate(*rng.uniform(0, 2, 2)), [qubit, qubit + 1])
    return circuit


def test_states_that_start_from_several_determinants(cluster):
    sources = from_determinants(1), from_determinants(2)
    bra, ket = map(to_circuit, sources)
    options = {"storage": "sector", "ranks": 2, "cluster": cluster}
    by_recipe = qshard.simulate(ket.compose(bra.inverse()), amplitudes=[0], **options).amplitudes[0]
    expected = np.vdot(*(Statevector(each).data for each in sources))
    np.testing.assert_allclose([qshard.overlap(bra, ket, **options), by_recipe], expected, 0, 1e-10)


@pytest.mark.parametrize("saved", [False, True])
def test_every_read_sees_the_closing_gates(saved, cluster, tmp_path):
    bra, ket = PAIRS["complex"]
    both = recipe(bra, ket)
    asked = {"amplitudes": range(4096), "marginals": (3, 0, 8), "shots": 500, "seed": 1}
    found, full = (
        qshard.simulate(both, ket[1], **asked, ranks=2, storage=storage, run=run, cluster=cluster)
        for storage, run in [("sector", tmp_path / "run" if saved else None), ("full", None)]
    )
    expected = reference.state(both, ket[1])
    np.testing.assert_allclose(list(found.amplitudes.values()), expected, 0, 1e-10)
    by_outcome = (abs(expected) ** 2).reshape([2] * 12)
    np.testing.assert_allclose(
        found.marginals, np.einsum(by_outcome, range(11, -1, -1), [8, 0, 3]).ravel(), 0, 1e-10
    )
    assert found.counts == full.counts
    assert min(abs(expected[list(found.counts)])) > 1e-6
    largest = qshard.simulate(both, ket[1], largest=3, ranks=2, cluster=cluster).amplitudes
    assert list(largest) == np.argsort(-abs(expected))[:3].tolist()


def test_two_runs_of_which_one_has_grown(cluster, tmp_path):
    runs = tmp_path / "adapt", tmp_path / "uccsd"
    for run in runs:
        qshard.solve(LIH, run=run, ansatz=run.name, steps=6, ranks=1, cluster=cluster)
    matrices = [qshard.ci_matrix(run=run, cluster=cluster) for run in runs]
    expected = fci.addons.overlap(*matrices, LIH.orbitals, LIH.electrons)
    assert 0.9 < abs(expected) < 1 - 1e-7
    np.testing.assert_allclose(qshard.overlap(*runs, ranks=2, cluster=cluster), expected, 0, 1e-10)

    blocked = tmp_path / "blocked"
    qshard.solve(LIH, run=blocked, ansatz={"spin_order": "blocked"}, steps=1, cluster=cluster)
    with pytest.raises(qshard.InputError, match="different spin orbitals"):
        qshard.overlap(runs[0], blocked, cluster=cluster)


@pytest.mark.parametrize(
    ("bra", "message"),
    [(qshard.Circuit(3), "3 and 12 qubits"), (PAIRS["real"][0][0], "not a Circuit alone")],
)
def test_bad_states_are_refused(bra, message, cluster):
    with pytest.raises(qshard.InputError, match=message):
        qshard.overlap(bra, PAIRS["real"][1], cluster=cluster)
