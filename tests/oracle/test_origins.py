"""Circuits that act on a stored state agree with simulators that share nothing with qshard."""

import numpy as np

import qshard
from tests.oracle import oracle, problems, sector_problems, sparse
from tests.oracle.molecular_problems import molecular_problem
from tests.oracle.problems import INPUTS
from tests.oracle.test_evolution import _without_start, dense_state, matrix_of
from tests.oracle.test_losses import assert_close, drawn_options

SEEDS = range(3)


def stored(circuit, params, dice, cluster, folder):
    """An evolution that takes no time keeps the circuit's state."""
    given = {"run": folder / "start", "imaginary": True} | drawn_options(dice, cluster)
    return qshard.evolve((circuit, params), qshard.PauliSum.from_terms([]), [0], **given).state


def check_origin(dice, qubits, first, second, built, terms, fermions, cluster, folder):
    before, params = (np.array([dice.number() for _ in range(INPUTS)]) for _ in range(2))
    start, every = stored(built(first), before, dice, cluster, folder), np.arange(1 << qubits)
    vector, columns = dense_state(first, qubits, before), 0
    for column in np.flatnonzero(vector).tolist():
        flips = [oracle.Op("x", [k]) for k in range(qubits) if column >> k & 1]
        indices, values = sparse.state_of(flips + second, params)
        own = [sparse.looked_up(indices, each, every) for each in values.T]
        columns = columns + vector[column] * np.array(own)
    (state, *slopes), matrix = columns, matrix_of(qubits, terms, fermions)

    run = {"run": folder / "simulated"} if dice.odds(0.5) else {}
    given = {"start": start} | drawn_options(dice, cluster)
    found = qshard.simulate(built(second), params, amplitudes=every, **given | run)
    assert_close([*found.amplitudes.values()], state, "amplitudes")
    given = {"start": start, "gradient": True} | drawn_options(dice, cluster)
    found = qshard.evaluate(
        built(second), sector_problems.pauli_sum(terms, fermions), params, **given
    )
    size = np.abs(matrix).sum(axis=0).max() / 100
    assert_close(found.energy, np.vdot(state, matrix @ state).real, "energy", size)
    assert_close(found.gradient, 2 * (np.conj(slopes) @ matrix @ state).real, "gradient", size)
    assert not found.retries


def test_a_seeded_circuit_acts_on_a_stored_sector(seed, cluster, tmp_path):
    problem = sector_problems.sector_problem(seed + 500, [4, 6, 6, 7])
    dice, qubits = problem.dice, problem.qubits
    fermions = sector_problems.fermionic_operator(problem)
    terms = {(0, 0): 7.3} | sector_problems.pauli_terms(
        problem, np.zeros(1, int), dice.pick([0, 2])
    )
    second = [op for op in problem.ops if not (type(op.name) is str and op.name == "x")][:-21:-1]
    second += dice.pick([[], [], [oracle.Op("x", [0])], [oracle.Op("cz", [0, 2])]])

    def built(ops):
        return sector_problems.built(ops, qubits)

    check_origin(dice, qubits, problem.ops, second, built, terms, fermions, cluster, tmp_path)


def test_a_seeded_circuit_acts_on_a_stored_full_vector(seed, cluster, tmp_path):
    dice = problems.Dice(seed + 540)
    qubits = dice.pick([1, 3, 5, 6])
    first, second = (
        [op for op in problems.generic(dice, qubits)[:25] if op.name not in ("u2", "u3")]
        for _ in range(2)
    )

    def built(own):
        return qshard.parse_qasm(oracle.qasm(own, qubits, INPUTS))

    terms = problems.pauli_sum(dice, qubits)
    check_origin(dice, qubits, first, second, built, terms, (), cluster, tmp_path)


def test_a_seeded_molecule_s_circuit_goes_on_from_its_stored_half(seed, cluster, tmp_path):
    problem = molecular_problem(seed + 580, orbitals=[8, 10][seed % 2])
    dice, whole, half = problem.dice, problem.circuit(), len(problem.gates) // 2
    energy, gradient = problem.energy_and_gradient(problem.params)
    is_first = np.arange(len(problem.params)) < half
    start = stored(whole, problem.params * is_first, dice, cluster, tmp_path)
    rest = _without_start(whole)
    rest = qshard.Circuit(rest.qubits, rest.parameters, rest.gates[half:])
    given = drawn_options(dice, cluster) | {
        "storage": dice.pick(["auto", "sector", "irrep", "full"])
    }
    given |= {"start": start, "spin_order": problem.spin_order, "gradient": True}
    found = qshard.evaluate(rest, problem.write_fcidump(tmp_path / "f"), problem.params, **given)
    assert_close(found.energy, energy, "energy")
    assert_close(found.gradient, gradient * ~is_first, "gradient")
