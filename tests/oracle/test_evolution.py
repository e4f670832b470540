"""Evolutions agree with dense matrices that share nothing with qshard."""

import numpy as np
from numpy.testing import assert_allclose
from scipy.sparse.linalg import LinearOperator, expm_multiply

import qshard
from qshard.compiler.planner import Planner
from qshard.compiler.spectral_bounds import spectral_bounds
from qshard.model.problem import Problem
from tests.oracle import oracle, problems, sector_problems, sparse
from tests.oracle.molecular_problems import molecular_problem
from tests.oracle.problems import INPUTS
from tests.oracle.test_losses import assert_close, drawn_options
from tests.oracle.test_sectors import applied

SEEDS = range(6)


def matrix_of(qubits, terms, fermions=()):
    matrix = np.zeros((1 << qubits,) * 2, complex)
    for column in range(1 << qubits):
        rows, values = applied(terms, fermions, np.array([column]), np.ones(1, complex))
        matrix[rows, column] = values
    return matrix


def dense_state(ops, qubits, params):
    indices, values = sparse.state_of(ops, params)
    return sparse.looked_up(indices, values[:, 0], np.arange(1 << qubits))


def check_rows(found, start, states, matrix, observable):
    size = np.abs(matrix).sum(axis=0).max() / 100
    assert_close(found.energies, [np.vdot(x, matrix @ x).real for x in states], "energies", size)
    assert_close(found.overlaps, [np.vdot(start, x) for x in states], "overlaps")
    assert_close(found.values["o"], [np.vdot(x, observable @ x).real for x in states], "values")
    assert not found.status.failures


def check_evolution(dice, qubits, ops, built, terms, fermions, step_ops, cluster, folder):
    params = np.array([dice.number() for _ in range(INPUTS)])
    start, matrix = dense_state(ops, qubits, params), matrix_of(qubits, terms, fermions)
    others = problems.seen_by(dice, start)
    observed, observable = {"o": sector_problems.pauli_sum(others)}, matrix_of(qubits, others)
    operator, state = sector_problems.pauli_sum(terms, fermions), (built(ops), params)
    levels, vectors = np.linalg.eigh(matrix)
    unit, parts = 1 / max(np.ptp(levels), 1.0), vectors.conj().T @ start

    def evolve(state, times, **options):
        options |= drawn_options(dice, cluster) | {
            "spin_order": None if qubits % 2 else "interleaved"
        }
        return qshard.evolve(state, operator, times, observed, **options)

    times = unit * np.array([0, 1e-9, 3, -2, 20])
    states = [vectors @ (np.exp(-1j * levels * time) * parts) for time in times]
    first = evolve(state, times, run=folder / "first")
    check_rows(first, start, states, matrix, observable)
    assert_close(qshard.overlap(state, first.state, cluster=cluster), first.overlaps[-1], "saved")

    times, state, start = (
        unit * np.array([1.0, 7.0]),
        *dice.pick([(state, start), (first.state, states[-1])]),
    )
    parts = vectors.conj().T @ start
    states = [vectors @ (np.exp(-(levels - levels[0]) * time) * parts) for time in times]
    cooled, lengths = evolve(state, times, imaginary=True), np.linalg.norm(states, axis=1)
    check_rows(cooled, start, states / lengths[:, None], matrix, observable)
    assert_close(cooled.log_norms, np.log(lengths) - levels[0] * times, "norms")

    step, states = np.eye(1 << qubits, dtype=complex), []
    for column in range(1 << qubits):
        flips = [oracle.Op("x", [k]) for k in range(qubits) if column >> k & 1]
        step[:, column] = dense_state(flips + step_ops, qubits, params) if qubits <= 6 else 0
    if qubits <= 6:
        states = [np.linalg.matrix_power(step, count) @ start for count in (1, 3)]
        stepped = evolve(state, [1, 3], step=(built(step_ops), params))
        check_rows(stepped, start, states, matrix, observable)


def test_a_seeded_sector_evolves_as_its_matrix_does(seed, cluster, tmp_path):
    problem = sector_problems.sector_problem(seed + 40, [4, 6, 6, 6, 8, 9])
    dice, qubits = problem.dice, problem.qubits
    fermions = sector_problems.fermionic_operator(problem)
    terms = {(0, 0): 7.3} | sector_problems.pauli_terms(
        problem, np.zeros(1, int), dice.pick([0, 0, 2])
    )
    step = [op for op in problem.ops if not (type(op.name) is str and op.name == "x")][:20]

    def built(ops):
        return sector_problems.built(ops, qubits)

    check_evolution(dice, qubits, problem.ops, built, terms, fermions, step, cluster, tmp_path)


def test_a_seeded_full_vector_evolves_as_its_matrix_does(seed, cluster, tmp_path):
    dice = problems.Dice(seed + 80)
    qubits = dice.pick([1, 3, 5, 6, 9])
    ops, step = (
        [op for op in problems.generic(dice, qubits)[:25] if op.name not in ("u2", "u3")]
        for _ in range(2)
    )

    def built(own):
        return qshard.parse_qasm(oracle.qasm(own, qubits, INPUTS))

    terms = problems.pauli_sum(dice, qubits)
    check_evolution(dice, qubits, ops, built, terms, (), step, cluster, tmp_path)


def test_a_seeded_molecule_evolves_as_under_pyscf_s_hamiltonian(seed, cluster, tmp_path):
    problem = molecular_problem(seed + 120, orbitals=8)
    start, order = problem.state(problem.params).astype(complex), problem.spin_order

    def times(vector):
        return problem.hamiltonian_times(vector.reshape(start.shape).astype(complex)).ravel()

    turning = LinearOperator(
        (start.size,) * 2, lambda v: -0.2j * times(v), lambda v: 0.2j * times(v), dtype=complex
    )
    wanted = np.vdot(start, expm_multiply(turning, start.ravel(), traceA=0))
    state, dump = (problem.circuit(), problem.params), problem.write_fcidump(tmp_path / "f")
    options = drawn_options(problem.dice, cluster) | {"storage": "sector" if seed % 2 else "auto"}
    found = qshard.evolve(state, dump, [0.2], spin_order=order, **options)
    assert_close(found.overlaps, [wanted * np.exp(-0.2j * problem.constant)], "overlap")

    stepped = qshard.evolve(state, None, [2], step=(_without_start(state[0]), state[1]), **options)
    twice = start
    for gate, angle in [*zip(problem.gates, problem.params, strict=True)] * 2:
        twice = problem.turned(gate, angle, twice)
    assert_close(stepped.overlaps, [np.vdot(start, twice)], "steps")


def _without_start(circuit):
    gates = [gate for gate in circuit.gates if gate.name != "x"]
    return qshard.Circuit(circuit.qubits, circuit.parameters, gates)


def test_the_bounds_hold_a_seeded_sector_s_spectrum(seed):
    for problem in (sector_problems.sector_problem(9 * seed + k, [6, 8]) for k in range(9)):
        fermions, qubits = sector_problems.fermionic_operator(problem), problem.qubits
        terms = sector_problems.pauli_terms(problem, np.zeros(1, int), problem.dice.pick([0, 4]))
        operator, circuit = (
            sector_problems.pauli_sum(terms, fermions),
            sector_problems.built(problem.ops, qubits),
        )
        (shape, *_), states = (
            Planner(Problem(circuit, operator), storage="auto").shapes(1),
            np.arange(1 << qubits),
        )
        if sector := shape.sector:
            counts = (
                np.bitwise_count(states & side) for side in (sector.row_axes, sector.column_axes)
            )
            states = states[[pair in sector.counts for pair in zip(*counts, strict=True)]]
        levels = np.linalg.eigvalsh(matrix_of(qubits, terms, fermions)[np.ix_(states, states)])
        low, high = np.add(spectral_bounds(operator, shape), operator.constant)
        assert_allclose(np.clip(levels, low, high), levels, rtol=0, atol=0)
