"""Which last gates form an orbital rotation, in circuits as users write and export them."""

from itertools import product

import numpy as np
import pennylane as qml
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, qasm3, transpile
from qiskit.circuit.library import PauliEvolutionGate

import qshard
from qshard.api.inputs import load_circuit
from qshard.chemistry import jordan_wigner
from qshard.compiler.planner import Planner
from qshard.model import reference
from qshard.model.circuit import Gate
from qshard.model.problem import Problem
from qshard.numerics.bit_tables import deposit_bits
from qshard.rank.requests import Evaluate
from tests.compiler import pinned
from tests.support.molecules import random_molecule
from tests.support.ranks import outcome_of
from tests.transpiled import families

QUBITS = 8
MOLECULE = random_molecule(np.random.default_rng(0), QUBITS // 2, (2, 2), restricted=False)
HAMILTONIAN = jordan_wigner(MOLECULE)
SINGLES, DOUBLES = qml.qchem.excitations(4, QUBITS)


def assert_absorbs(count, circuit, operator=HAMILTONIAN):
    plan = Planner(Problem(circuit, operator), storage="half").plan(1)
    assert len(plan.last_singles.gates) == count
    params = np.random.default_rng(1).normal(size=len(circuit.parameters))
    found = outcome_of(plan, 1, Evaluate(params, gradient=True, variance=True))
    energy, gradient = reference.energy_and_gradient(circuit, operator, params)
    psi = reference.state(circuit, params)
    lam = reference.apply_terms(operator, psi)
    wanted = [energy, np.linalg.norm(lam - np.vdot(psi, lam) * psi) ** 2, *gradient]
    found = [found.energy, found.variance, *found.gradient]
    np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-11)
    return plan


def circuit_of(*last_gates):
    """Follow the reference and its doubles by gates, each given as a name and its qubits."""
    builder = qshard.CircuitBuilder(QUBITS).x(0).x(1).x(2).x(3)
    for name, *qubits in *(("fermionic_double", *modes) for modes in DOUBLES), *last_gates:
        builder.add(name, qubits, [] if name in ("cz", "h") else [builder.parameter()])
    return builder.build()


def through_qasm(circuit, folder):
    (path := folder / "circuit.qasm").write_text(qasm3.dumps(circuit))
    return load_circuit(path)


def after_reference(body):
    circuit = QuantumCircuit(QUBITS)
    circuit.x(range(4))
    return circuit.compose(body)


@pytest.mark.parametrize(
    ("count", "later"),
    [
        (2, ("fermionic_double", 1, 2, 5, 6)),
        (2, ("cz", 5, 6)),
        (3, ("fermionic_single", 6, 0)),
        (0, ("fermionic_double", 0, 1, 5, 6)),
        (0, ("double_excitation", 1, 2, 3, 6)),
        (0, ("cz", 4, 5)),
    ],
    ids=str,
)
def test_a_single_is_moved_past_just_the_gates_that_commute_with_it(count, later):
    circuit = circuit_of(("fermionic_single", 0, 4), later, ("fermionic_single", 7, 3))
    if count:
        assert_absorbs(count, circuit)
    else:
        assert Planner(Problem(circuit, HAMILTONIAN), storage="auto").halved is None


@pytest.mark.parametrize("spin_order", ["interleaved", "blocked"])
@pytest.mark.parametrize("electrons", [(2, 2), (3, 1)], ids=str)
def test_qshard_s_own_export(spin_order, electrons, tmp_path):
    molecule = random_molecule(np.random.default_rng(0), 4, electrons)
    ansatz = qshard.build_ansatz("uccsd", molecule, spin_order)
    circuit = through_qasm(qasm3.loads(qshard.write_qasm(ansatz.circuit)), tmp_path)
    count = sum(own * (4 - own) for own in electrons)
    assert_absorbs(count, circuit, jordan_wigner(molecule, spin_order))


@pytest.mark.parametrize("level", [0, 2])
def test_pauli_evolutions_that_qiskit_has_transpiled(level, tmp_path):
    body = QuantumCircuit(QUBITS)
    for modes in DOUBLES[::2] + SINGLES:
        gate = PauliEvolutionGate(families.generator(modes, QUBITS), families.fresh(body))
        body.compose(gate.definition, inplace=True)
    options = {"basis_gates": ["rz", "sx", "x", "cx"], "seed_transpiler": 0}
    circuit = transpile(after_reference(body), optimization_level=level, **options)
    assert_absorbs(len(SINGLES), through_qasm(circuit, tmp_path))


@pytest.mark.parametrize("has_parameters", [True, False])
def test_pennylane_s_uccsd(has_parameters, tmp_path):
    def template(weights):
        wires = qml.qchem.excitations_to_wires(SINGLES, DOUBLES[::2])
        qml.UCCSD(weights, range(QUBITS), *wires, np.zeros(QUBITS, int))

    rng, size = np.random.default_rng(0), len(SINGLES + DOUBLES[::2])
    body = families.of_template(template, size, rng, QUBITS, has_parameters)
    assert_absorbs(len(SINGLES), through_qasm(after_reference(body), tmp_path))


def test_a_start_of_several_determinants_needs_one_parity():
    circuit = circuit_of(*(("fermionic_single", *modes) for modes in SINGLES))
    strings = 0b0101, 0b0110, 0b1001, 0b1010
    even = {(3, 3): 0.7} | {(up, down): 0.1 * up / down for up in strings for down in strings}
    plan = assert_absorbs(len(SINGLES), qshard.start_from(even, circuit))
    assert len(plan.start.states) == len(even)
    mixed = qshard.start_from(even | {(3, 5): 0.1}, circuit)
    assert Planner(Problem(mixed, HAMILTONIAN), storage="auto").halved is None


@pytest.mark.parametrize("paulis", ["XIZZYZIZ", "XZIZYIZI", "XIIIYZZZ"])
def test_a_string_of_z_may_differ_by_whole_spins(paulis):
    builder = qshard.CircuitBuilder(QUBITS).x(0).x(1).x(2)
    for modes in (0, 1, 4, 3), (2, 1, 6, 5), (0, 1, 6, 7):
        builder.fermionic_double(builder.parameter(), *modes)
    angle, qubits = builder.parameter(), [k for k, letter in enumerate(paulis) if letter != "I"]
    for sign, letters in (1, paulis), (-1, paulis.translate(str.maketrans("XY", "YX"))):
        builder.pauli_rotation(sign * angle, *qubits, paulis=letters.replace("I", ""))
    if paulis == "XIZZYZIZ":
        assert Planner(Problem(builder.build(), HAMILTONIAN), storage="auto").halved is None
    else:
        assert_absorbs(1, builder.build())


def test_qubits_that_were_renamed():
    molecule, rng = random_molecule(np.random.default_rng(0), 5, (2, 2)), np.random.default_rng(0)
    plain, places = jordan_wigner(molecule), list(range(10))
    circuit = qshard.build_ansatz("uccsd", molecule).circuit
    swaps = [tuple(rng.choice(10, 2, replace=False).tolist()) for _ in range(12)]
    for one, other in swaps:
        places = [{one: other, other: one}.get(place, place) for place in places]
    circuit = replace(circuit, gates=[*circuit.gates, *(Gate("swap", pair) for pair in swaps)])
    x, z = (deposit_bits(masks, places) for masks in (plain.x, plain.z))
    plan = assert_absorbs(12, circuit, qshard.PauliSum.from_masks(x, z, plain.coefficients))
    assert plan.phases["basis"].passes


@pytest.mark.parametrize(
    ("last_gate", "extra_term", "reason"),
    [
        (("single_excitation", 0, 4), "Z0", "does not end with fermionic single"),
        (("fermionic_single", 0, 5), "Z0", "each spin's electrons"),
        (("fermionic_single", 0, 2), "Z0", "no further parity"),
        (("fermionic_single_imag", 0, 4), "Z0", "complex"),
        (("fermionic_single", 0, 4), "Z0 Z1 Z2", "more than two electrons"),
    ],
)
def test_a_refusal_names_its_reason(last_gate, extra_term, reason):
    operator = HAMILTONIAN + qshard.PauliSum.from_terms([(0.1, extra_term)])
    problem = Problem(circuit_of(last_gate), operator)
    with pytest.raises(qshard.InputError, match=f"cannot use half storage: .*{reason}"):
        Planner(problem, storage="half").plan(1)
    assert Planner(problem, storage="auto").halved is None


def test_coefficients_with_few_digits_no_longer_cancel_outside_the_sector():
    rounded = qshard.PauliSum.from_masks(
        HAMILTONIAN.x, HAMILTONIAN.z, HAMILTONIAN.coefficients.round(10)
    )
    assert_absorbs(1, circuit_of(("fermionic_single", 0, 4)), rounded)


def test_a_hamiltonian_that_leaves_the_sector_has_a_gradient_but_no_variance():
    operator = HAMILTONIAN + qshard.PauliSum.from_terms([(0.1, "X0"), (0.2, "X0 X1 Y4 Y5")])
    circuit = circuit_of(("fermionic_single", 0, 4))
    plan = Planner(Problem(circuit, operator), storage="half").plan(1)
    params = np.linspace(-1, 1, plan.parameter_count)
    found = outcome_of(plan, 1, Evaluate(params, gradient=True)).gradient
    np.testing.assert_allclose(
        found, reference.gradient(circuit, operator, params), rtol=0, atol=1e-12
    )
    with pytest.raises(qshard.InputError, match="cannot give the variance"):
        outcome_of(plan, 1, Evaluate(params, variance=True))
    with pytest.raises(qshard.RefusedError, match="cannot give the variance"):
        Planner(Problem(circuit, operator, (operator,)), storage="half").plan(1)


def test_a_circuit_that_grows_is_never_halved():
    growing = pinned.PROBLEMS["grown sector"][0]()
    with pytest.raises(qshard.InputError, match="ADAPT"):
        Planner(growing, storage="half").plan(1)


@pytest.mark.parametrize(("name", "layers", "order"), [("uccsd", None, 1), ("kupccgsd", 1, 16)])
def test_with_memory_to_spare_only_several_parities_pay(name, layers, order):
    molecule = random_molecule(np.random.default_rng(0), 14, (7, 7))
    circuit = qshard.build_ansatz(name, molecule, layers=layers).circuit
    planner = Planner(Problem(circuit, jordan_wigner(molecule)), storage="auto")
    assert planner.plan(1).shape.sector.order == order
    assert ("halved" in vars(planner)) == (order > 1), "it was planned twice in vain"


def test_half_storage_is_not_planned_if_turning_the_integrals_alone_costs_a_step():
    builder = qshard.CircuitBuilder(44)
    for qubit in range(6):
        builder.x(qubit)
    for filled, empty in product(range(0, 6, 2), range(6, 44, 2)):
        builder.double_excitation(builder.parameter(), empty, empty + 1, filled, filled + 1)
    for qubit in range(42):
        builder.fermionic_single(builder.parameter(), qubit, qubit + 2)
    planner = Planner(Problem(builder.build(), jordan_wigner(qshard.hubbard(22))), storage="auto")
    assert not planner.plan(1).shape.is_half
    assert "halved" not in vars(planner)
