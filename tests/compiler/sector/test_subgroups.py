"""The labels of a sector are proved from the gates and the pool."""

from functools import cache
from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.arithmetic.reach import reached_by, reached_share
from qshard.chemistry import build_ansatz, jordan_wigner
from qshard.chemistry.ansatz.builder import excitation
from qshard.chemistry.pools import build_pool
from qshard.compiler.growth import grown_plan
from qshard.compiler.planner import Planner, make_plan
from qshard.errors import InputError
from qshard.model import reference
from qshard.model.adaptation import Adaptation, AdaptLimits
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter
from qshard.model.problem import Problem
from qshard.state.layout import mask_of
from tests.support import commands
from tests.support.sectors import in_sector


def excitations(irreps, filled, seed=0, count=200):
    """A circuit of random doubles that keep the spins' counts and the orbitals' irreps."""
    rng, qubits = np.random.default_rng(seed), 2 * len(irreps)
    gates = [Gate("x", (qubit,)) for qubit in filled]
    while len(gates) < len(filled) + count:
        modes = rng.choice(qubits, 4, replace=False)
        spins, label = modes % 2, np.bitwise_xor.reduce(np.array(irreps)[modes // 2])
        if not label and spins[:2].sum() == spins[2:].sum():
            gates.append(excitation(parameter(len(gates) - len(filled)), *modes.tolist()))
    return Circuit(qubits, [f"t{k}" for k in range(count)], gates)


def sector_for(problem, storage="irrep", ranks=1):
    return Planner(problem, storage=storage).shapes(ranks)[0].sector


@cache
def water():
    molecule = qshard.load_molecule("h2o")
    return molecule, Problem(build_ansatz("uccsd", molecule).circuit, jordan_wigner(molecule))


def with_gate(problem, place, gate):
    gates = list(problem.circuit.gates)
    gates.insert(place, gate)
    return replace(problem, circuit=replace(problem.circuit, gates=gates))


def forbidden_single(problem):
    labels = sector_for(problem).labels
    return next(
        pair for pair in combinations(range(0, 12, 2), 2) if labels[pair[0]] ^ labels[pair[1]]
    )


@pytest.mark.parametrize(
    ("irreps", "order"),
    [((0, 1, 0, 1, 1, 0), 2), ((3, 1, 0, 2, 1, 0), 4), ((0, 1, 2, 4, 7, 3, 5), 8)],
)
@pytest.mark.parametrize("filled", [range(6), (0, 1, 2, 3, 4, 7), (0, 1, 2, 4, 6)])
def test_the_irrep_is_where_the_state_lies(irreps, order, filled):
    circuit = excitations(irreps, filled, count=120)
    sector = sector_for(Problem(circuit))
    assert sector.order == order
    assert sector.labels[::2] == sector.labels[1::2]
    state = reference.state(circuit, np.random.default_rng(1).normal(size=120))
    inside = in_sector(sector)
    assert not state[~inside].any()
    assert np.count_nonzero(state) > 0.9 * inside.sum()
    assert not sector_for(Problem(circuit), "sector").labels


def test_the_labels_do_not_depend_on_the_order_of_the_gates():
    sectors = {
        sector_for(Problem(excitations((0, 1, 2, 4, 7, 3, 5), range(6), seed))) for seed in range(3)
    }
    assert len(sectors) == 1


def test_a_matrix_keeps_what_its_nonzero_elements_keep():
    circuit = excitations((0, 1, 0, 1, 1, 0), range(6))
    matrix = np.eye(8, dtype=complex)
    matrix[1:3, 1:3] = matrix[5:7, 5:7] = [[0.6, -0.8], [0.8, 0.6]]
    matrix[5:7, 5:7] *= -1
    keeping = with_gate(Problem(circuit), 50, Gate("unitary", (0, 4, 2), matrix=matrix))
    assert make_plan(keeping, 1, storage="irrep").shape.sector.order == 2


def test_of_many_parities_three_even_ones_are_taken():
    """Pairs of electrons keep one parity for each orbital."""
    moves = [
        excitation(0.3, 2 * p, 2 * p + 1, 2 * q, 2 * q + 1) for p, q in combinations(range(10), 2)
    ]
    circuit = Circuit(20, [], [*(Gate("x", (qubit,)) for qubit in range(10)), *moves])
    found = qshard.plan(circuit, ranks=1, storage="irrep")
    assert found.group_order == 8
    assert found.group_saving > 6


@pytest.mark.parametrize(
    ("irreps", "filled", "order"),
    [
        ((0, 1, 2, 4, 7, 3, 5, 6), 8, 1),
        ((0, 1, 2, 4, 7, 3, 5, 6) * 2, 16, 8),
        ((0, 1, 2, 4, 7, 3, 5, 6) * 3, 6, 1),
        ((0, 1, 2, 4, 7, 3, 5, 6) * 3, 10, 8),
        ((0, 1) * 7 + (2,), 8, 2),
        ((0,) * 14, 14, 1),
    ],
    ids=["small", "large", "dilute", "dilute and large", "lopsided", "no symmetry"],
)
def test_auto_takes_the_part_of_the_group_that_pays(irreps, filled, order):
    problem = Problem(excitations(irreps, range(filled), count=400))
    assert sector_for(problem, "auto").order == order


def test_cr2s_size_in_38_qubits_needs_one_machine_with_its_group():
    circuit = excitations(((0, 1, 2, 4, 7, 3, 5, 6) * 3)[:19], range(18), count=100)
    found = qshard.plan(
        circuit, qshard.PauliSum.from_terms([(1.0, "Z0")]), hardware={"memory_bytes": 20 << 30}
    )
    assert (found.storage, found.group_order, found.machines_needed) == ("sector", 8, 1)


def test_a_pool_that_breaks_the_symmetry_loses_it_at_the_start():
    molecule, problem = water()
    pool, start = build_pool("fermionic", molecule), build_ansatz("adapt", molecule).circuit
    growing = Problem(start, problem.hamiltonian, adaptation=Adaptation(pool, AdaptLimits()))
    assert sector_for(growing) == sector_for(problem)
    stray = excitation(parameter(len(pool.parameters)), *forbidden_single(problem))
    wider = Circuit(12, [*pool.parameters, "stray"], [*pool.gates, stray])
    growing = replace(growing, adaptation=Adaptation(wider, AdaptLimits()))
    plan = make_plan(growing, 1, storage="irrep")
    assert plan.shape.sector.order == 2
    assert grown_plan(plan, growing, [0, len(pool.parameters)]).shape == plan.shape


def test_gates_that_cannot_act_keep_the_labels_too():
    """The four empty qubits are on both sides, so their gates change a side's count in name."""
    builder = qshard.CircuitBuilder(22)
    for qubit in range(21):
        if qubit < 3:
            builder.givens(builder.parameter(), qubit, qubit + 1)
        elif qubit > 3:
            builder.pauli_rotation(builder.parameter(), qubit, qubit + 1, paulis="XY")
    circuit = builder.build()
    sector = make_plan(Problem(circuit), 1, storage="irrep").shape.sector
    assert sector.labels
    assert not any(sector.label_of(mask_of(gate.qubits)) for gate in circuit.gates)


def test_a_stray_gate_is_named(caplog):
    _, problem = water()
    low, high = forbidden_single(problem)
    strayed = with_gate(problem, 20, excitation(0.3, low, high))
    found = qshard.plan(strayed.circuit, strayed.hamiltonian, ranks=1, storage="irrep")
    assert found.group_order == 2
    assert f"gate 20, fermionic_single on qubits {low}, {high}, is the first" in caplog.text
    assert "a group of order 4 (1 operation in all)" in caplog.text


def test_irrep_storage_is_refused_without_a_symmetry():
    with pytest.raises(InputError, match="keep no symmetry beyond"):
        qshard.plan(excitations((0,) * 6, range(6)), ranks=1, storage="irrep")
    circuit = excitations((0, 1, 0, 1, 1, 0), range(6))
    strayed = with_gate(Problem(circuit), 30, excitation(0.3, 0, 2)).circuit
    labels = sector_for(Problem(circuit)).labels
    pairs = ((p, q) for p, q in combinations(range(12), 2) if (q - p) % 2 == 0)
    allowed = [(1.0, f"X{p} X{q}") for p, q in pairs if labels[p] == labels[q]]
    with pytest.raises(InputError, match="irrep storage: gate 30, fermionic_single on qubits 0, 2"):
        qshard.plan(strayed, qshard.PauliSum.from_terms(allowed), ranks=1, storage="irrep")


def test_plan_shows_the_group(tmp_path):
    commands.qshard("ansatz", "h2o", "--output", tmp_path)
    files = tmp_path / "circuit.qasm", tmp_path / "FCIDUMP"
    shown = commands.qshard("plan", *files, "--ranks=1", "--storage=irrep").stdout
    assert "sector storage" in shown
    assert "a group of order 4 (as C2v, C2h or D2): " in shown


def test_reach_is_counted_within_the_irrep():
    shape = Planner(Problem(excitations((3, 1, 0, 2, 1, 0), range(5))), storage="irrep").shapes(1)[
        0
    ]
    states = np.flatnonzero(in_sector(shape.sector))
    conditions = [(1 << 0, 1), (1 << 3, 1), (1 << 8, 0)]
    kept = states[states & 0b100001001 == 0b1001]
    assert reached_share(shape, conditions) == len(kept) / len(states)
    assert reached_by((states ^ states[0]).tolist(), int(states[0]), shape) == ()
