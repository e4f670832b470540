"""Small sectors in the calling process, against the reference simulator and against ranks."""

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.api.in_process import sector as module
from qshard.api.in_process.analysis import analysed
from qshard.api.in_process.sector import SmallSector
from qshard.api.in_process.training import trained
from qshard.api.pools import with_pool
from qshard.chemistry import from_ladder_terms, jordan_wigner, spin_squared_operator
from qshard.chemistry.pools import build_pool
from qshard.model import reference
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings

ORDERS = "interleaved", "blocked"
ATOMS = {
    "H 0 0 0; H 0 0 1; H 0 1 2; H 1 0 3; H 0 0 4": 1,
    "H 0 0 0; H 0 0 1; H 0 0 2.2; H 0 0 3.2": 0,
    "H 0 0 0; H 0 0 1; H 0 1.3 0; H 0 1.3 1": 2,
}


def random_circuit(molecule, order, seed):
    """Excitations of both kinds, some inverted, fixed or with a shared parameter, and Z gates."""
    random = np.random.default_rng(seed)
    names = "fermionic", "qubit-excitation"
    pool = [gate for name in names for gate in build_pool(name, molecule, order).gates]
    gates = list(qshard.build_ansatz("adapt", molecule, order).circuit.gates)
    for number in range(60):
        factor, constant = random.normal(size=2).tolist()
        angle = factor * parameter(number % 20) + constant if number % 7 else constant
        gate = pool[random.integers(len(pool))]
        gates.append(replace(gate, angles=(angle,), inverse=number % 3 == 0))
        gates += [Gate("z", (int(random.integers(molecule.qubits)),))] * (number % 9 == 0)
    return Circuit(molecule.qubits, [f"p{k}" for k in range(20)], gates), random.normal(size=20)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("atoms", ATOMS)
def test_amplitudes_energy_and_gradient_are_the_reference_s(atoms, order):
    molecule = qshard.load_molecule(atoms, spin=ATOMS[atoms])
    (circuit, params), operator = random_circuit(molecule, order, 1), jordan_wigner(molecule, order)
    sector = SmallSector.of(circuit, [operator], None, order)
    psi, whole = sector.state(sector.circuit, params), np.zeros(1 << circuit.qubits)
    whole[sector.determinants] = psi
    np.testing.assert_allclose(whole, reference.state(circuit, params), atol=1e-12, rtol=0)
    lam = sector.matrix(operator).times(psi)
    energy, gradient = reference.energy_and_gradient(circuit, operator, params)
    assert operator.constant + psi @ lam == pytest.approx(energy, abs=1e-11)
    found = sector.gradient(sector.circuit, params, psi, lam)
    np.testing.assert_allclose(found, gradient, atol=1e-11, rtol=0)


@pytest.mark.parametrize("order", ORDERS)
@pytest.mark.parametrize("atoms", ATOMS)
def test_the_analysis_is_that_of_ranks(atoms, order, cluster):
    molecule = qshard.load_molecule(atoms, spin=ATOMS[atoms])
    circuit, params = random_circuit(molecule, order, 2)
    operators = [jordan_wigner(molecule, order)]
    operators.append(spin_squared_operator(molecule.orbitals, order).squared())
    sector = SmallSector.of(circuit, operators, None, order)
    found, matrix = analysed(sector, params, molecule, operators, order)
    subject, options = (circuit, molecule, params), {"spin_order": order, "cluster": cluster}
    asked = {"observables": operators[1:], "variance": True, "density_matrices": True}
    wanted = qshard.analyze(*subject, **asked, **options)
    for name in "energy", "variance", "observables", "one_rdm", "two_rdm":
        np.testing.assert_allclose(getattr(found, name), getattr(wanted, name), atol=1e-10, rtol=0)
    assert found.sector.spin_squared == pytest.approx(wanted.sector.spin_squared, abs=1e-10)
    largest = {state: value for state, value in wanted.amplitudes.items() if value}
    assert found.amplitudes == pytest.approx(largest, abs=1e-12)
    np.testing.assert_allclose(matrix, qshard.ci_matrix(*subject, **options), atol=1e-12, rtol=0)


def test_terms_that_break_the_gates_symmetry_count_in_the_variance():
    molecule = qshard.load_molecule("H 0 0 0; H 0 0 1; H 0 0 2.2; H 0 0 3.2")
    circuit, params = random_circuit(molecule, "blocked", 3)
    field = from_ladder_terms([(0.1, [(0, 1), (1, 0)]), (0.1, [(1, 1), (0, 0)])])
    operator = jordan_wigner(molecule, "blocked") + field
    sector = SmallSector.of(circuit, [operator], None, "blocked")
    found = analysed(sector, params, molecule, [operator], "blocked")[0]
    psi = reference.state(circuit, params)
    lam = reference.apply_terms(operator, psi)
    wanted = np.vdot(lam, lam).real - np.vdot(psi, lam).real ** 2
    assert found.variance == pytest.approx(wanted, abs=1e-10)


@pytest.mark.parametrize("steps", [1, 4, 12])
def test_a_circuit_grows_as_in_a_run(steps, cluster, tmp_path):
    molecule = qshard.load_molecule("H 0 0 0; H 0 0 1; H 0 1 2; H 1 0 3")
    start, pool = qshard.build_ansatz("adapt", molecule), build_pool("fermionic", molecule)
    operator, settings = jordan_wigner(molecule), OptimizerSettings("lbfgs")
    problem = with_pool(Problem(start.circuit, operator), pool, None, settings)
    sector = SmallSector.of(start.circuit, [operator], pool, "interleaved")
    found = trained(sector, problem, start.params, settings, steps)
    run = tmp_path / "run"
    qshard.train(start.circuit, operator, run=run, steps=steps, pool=pool, cluster=cluster)
    circuit, params = qshard.trained_circuit(run, cluster=cluster)
    assert found.circuit == circuit and bool(len(params)) == (steps > 1)
    np.testing.assert_allclose(found.params, params, atol=1e-6, rtol=0)


def test_what_is_large_or_no_real_excitation_is_left_to_ranks(monkeypatch):
    molecule = qshard.load_molecule("lih")
    circuit, operator = qshard.build_ansatz("uccsd", molecule).circuit, jordan_wigner(molecule)

    def is_taken(*gates, more=0.0):
        longer = replace(circuit, gates=[*circuit.gates, *gates])
        return SmallSector.of(longer, [operator + more], None, "interleaved") is not None

    assert is_taken(Gate("fermionic_single", (4, 0), (0.3,)))
    for gate in (
        Gate("x", (5,)),
        Gate("rz", (0,), (0.3,)),
        Gate("fermionic_single", (5, 0), (0.3,)),
        Gate("fermionic_single_imag", (4, 0), (0.3,)),
        Gate("fermionic_single", (4, 0), (0.3,), ((1, 1),)),
        Gate("fermionic_single", (4, 0), (parameter(0) * parameter(1),)),
    ):
        assert not is_taken(gate)
    assert not is_taken(more=qshard.PauliSum.from_terms([(0.1, "X0 Y2"), (-0.1, "Y0 X2")]))
    monkeypatch.setattr(module, "_MOST_PAIRS", 100)
    assert not is_taken()
