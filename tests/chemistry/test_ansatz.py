import numpy as np
import pytest
from numpy.testing import assert_allclose
from scipy.optimize import minimize

from qshard import chemistry
from qshard.chemistry.ansatz.jastrow import lucj
from qshard.chemistry.ansatz.ordering import ordered_for_locality
from qshard.errors import InputError
from qshard.formats import BUNDLED_MOLECULES, bundled_molecule
from qshard.model import reference
from qshard.model.circuit import Gate, validate
from tests.support.molecules import hubbard_chain, random_molecule, ring_in_momentum_space


def start_energy(ansatz, molecule, order="interleaved"):
    hamiltonian = chemistry.jordan_wigner(molecule, order)
    return reference.expectation(ansatz.circuit, hamiltonian, ansatz.params)


@pytest.mark.parametrize("name", BUNDLED_MOLECULES)
def test_uccsd_trains_to_chemical_accuracy(name):
    molecule = bundled_molecule(name)
    ansatz, hamiltonian = (
        chemistry.build_ansatz("uccsd", molecule),
        chemistry.jordan_wigner(molecule),
    )
    params = ansatz.params.copy()
    for _ in range(12):
        energy, gradient = reference.energy_and_gradient(ansatz.circuit, hamiltonian, params)
        params -= 0.15 * gradient
    assert 0 < energy - chemistry.exact_energy(molecule) < 1.6e-3


@pytest.mark.parametrize("name", sorted(set(chemistry.ANSATZE) - {"hardware-efficient"}))
@pytest.mark.parametrize("electrons", [(2, 2), (2, 1), (1, 0), (4, 4)])
def test_electrons_are_kept_and_the_spin_order_does_not_matter(name, electrons):
    molecule, energies = random_molecule(np.random.default_rng(1), 4, electrons), []
    for order in ("interleaved", "blocked"):
        ansatz = chemistry.build_ansatz(name, molecule, order)
        validate(ansatz.circuit)
        penalty = chemistry.penalty_operator(molecule, order, number=1, sz=1)
        assert abs(reference.expectation(ansatz.circuit, penalty, ansatz.params + 0.4)) < 1e-12
        energies.append(start_energy(ansatz, molecule, order))
    assert_allclose(*energies, atol=1e-12, rtol=0)


@pytest.mark.parametrize("name", chemistry.ANSATZE)
def test_zero_parameters_give_the_reference(name):
    molecule = random_molecule(np.random.default_rng(2), 4, (2, 1)).with_occupation([0, 3], [1])
    circuit = chemistry.build_ansatz(name, molecule).circuit
    state = reference.state(circuit, np.zeros(len(circuit.parameters)))
    assert_allclose(abs(state[0b01001001]), 1, atol=1e-14, rtol=0)


@pytest.mark.parametrize(("electrons", "restricted"), [((2, 2), True), ((2, 1), False)])
def test_all_jastrow_factors_together_give_the_cluster_state(electrons, restricted):
    molecule = random_molecule(np.random.default_rng(3), 4, electrons, restricted)
    amplitudes, floor = chemistry.mp2_amplitudes(molecule), chemistry.reference_energy(molecule)
    factored = start_energy(lucj(molecule, "interleaved", amplitudes, 16, local=False), molecule)
    cluster = start_energy(chemistry.build_ansatz("uccsd", molecule), molecule)
    assert abs(factored - cluster) < 0.01 * (floor - cluster)


@pytest.mark.parametrize("name", ["uccsd", "kupccgsd", "lucj"])
def test_amplitudes_start_below_the_reference(name):
    water = bundled_molecule("h2o")
    energy = start_energy(chemistry.build_ansatz(name, water), water)
    assert energy < chemistry.reference_energy(water) - 0.005


def test_screening_keeps_the_large_amplitudes():
    water = bundled_molecule("h2o")
    full, screened = (chemistry.build_ansatz("uccsd", water, threshold=t) for t in (0, 0.02))
    assert 0 < len(screened.params) < len(full.params) == 30
    assert screened.params.tolist() == [value for value in full.params if abs(value) > 0.02]


def test_ordering_keeps_every_gate_and_makes_long_runs():
    rng = np.random.default_rng(4)
    gates = [Gate("c3x", tuple(rng.permutation(38)[:4].tolist())) for _ in range(1200)]

    def runs(sequence):
        count, used = 1, set()
        for gate in sequence:
            used |= set(gate.qubits)
            if len(used) > 29:
                count, used = count + 1, set(gate.qubits)
        return count

    ordered = ordered_for_locality(gates)
    assert sorted(map(id, ordered)) == sorted(map(id, gates))
    assert runs(ordered) <= 12 < 80 < runs(gates)


@pytest.mark.parametrize(
    "options",
    [{"name": "x"}, {"layers": 0}, {"amplitudes": "x"}, {"spin_order": "x"}, {"seed": -1}],
)
def test_bad_options(options):
    with pytest.raises(InputError):
        chemistry.build_ansatz(**{"name": "uccsd", "molecule": bundled_molecule("lih")} | options)


@pytest.mark.parametrize(
    "molecule",
    [
        hubbard_chain(3, 6.0, (1, 1)),
        hubbard_chain(4, 1.0, (1, 1), periodic=True),
        ring_in_momentum_space(4, 5.0, (1, 1)),
    ],
)
def test_uccsd_is_exact_for_two_electrons_on_a_lattice(molecule):
    ansatz, operator = chemistry.build_ansatz("uccsd", molecule), chemistry.jordan_wigner(molecule)
    found = minimize(
        lambda params: reference.energy_and_gradient(ansatz.circuit, operator, params),
        ansatz.params,
        jac=True,
    )
    assert_allclose(found.fun, chemistry.exact_energy(molecule), atol=1e-7, rtol=0)


def test_without_symmetry_uccsd_has_every_excitation():
    singles, doubles = 2 * 2 * 3, 2 * 3 + (2 * 3) ** 2
    ansatz = chemistry.build_ansatz("uccsd", hubbard_chain(5, 4.0, (2, 2)))
    assert len(ansatz.params) == singles + doubles


def test_kupccgsd_has_every_pair_move_and_single_excitation():
    for molecule in bundled_molecule("h2o"), hubbard_chain(6, 4.0, (3, 3)):
        gates = chemistry.build_ansatz("kupccgsd", molecule, layers=1).circuit.gates
        names = [gate.name for gate in gates]
        assert (names.count("fermionic_double"), names.count("fermionic_single")) == (15, 30)
