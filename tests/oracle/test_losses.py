"""Losses and the metric agree with the sparse oracle, which has each derivative of the state."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from tests.oracle import oracle, problems, sector_problems, sparse
from tests.oracle.molecular_problems import molecular_problem
from tests.oracle.oracle import Op
from tests.oracle.problems import INPUTS
from tests.oracle.test_sectors import applied
from tests.support.searches import dense_matrix

SEEDS = range(6)


def assert_close(ours, theirs, what, size=1.0):
    assert_allclose(ours, theirs, rtol=0, atol=1e-10 * max(size, 1.0), err_msg=what)


def drawn_options(dice, cluster):
    options = {"ranks": dice.pick([1, 1, 2, 3, 4, 5]), "threads": dice.pick([1, 2])}
    return options | {"transport": dice.pick(["auto", "tcp"]), "cluster": cluster}


def other_gates(dice, ops, qubits):
    """A part of the circuit, which sometimes has other counts, or is complex where that is real."""
    kept = ops[: max(len(ops) * 3 // 4, sum(op.name == "x" for op in ops if type(op.name) is str))]
    extra = [[], [], [Op("s", [0])], [Op("x", [qubits - 1])], [Op("swap", [0, qubits - 1])]]
    return kept + dice.pick(extra[: 3 if qubits > 16 or qubits < 2 else 5])


def check_loss(dice, ops, qubits, built, operator, times_h, options):
    params, *others = (np.array([dice.number() for _ in range(INPUTS)]) for _ in range(3))
    indices, values = sparse.state_of(ops, params)
    psi, slopes, circuit = values[:, 0], values[:, 1:], built(ops)
    energy, variance = dice.pick([1.0, 1.0, 0.0, -2.5]), dice.pick([0.0, 0.3, -1.0])
    variance *= qubits <= 16
    reached, image = times_h(indices, psi)
    mean = np.vdot(psi, sparse.looked_up(reached, image, indices)).real
    wider, residual = sparse.summed(np.append(reached, indices), np.append(image, -mean * psi))
    value = energy * mean + variance * np.vdot(residual, residual).real
    lam = (energy - variance * mean) * sparse.looked_up(wider, residual, indices)
    if variance:
        lam += variance * sparse.looked_up(*times_h(wider, residual), indices)
    fidelities, gates = [], [ops, other_gates(dice, ops, qubits)]
    for own, point in zip(gates, others, strict=True):
        point = params + 0.05 * point
        theirs, target = sparse.state_of(own, point)
        target, weight = sparse.looked_up(theirs, target[:, 0], indices), dice.rng.normal()
        value += weight * abs(np.vdot(target, psi)) ** 2
        lam += weight * np.vdot(target, psi) * target
        fidelities.append((weight, (built(own), point)))
    loss, size = qshard.Loss(operator, fidelities, variance, energy), np.linalg.norm(lam) / 100
    found = qshard.evaluate(circuit, loss, params, gradient=True, **options)
    assert_close(found.energy, value, "value", size)
    assert_close(found.gradient, 2 * (lam.conj() @ slopes).real, "gradient", size)
    assert_close(qshard.evaluate(circuit, loss, params, **options).energy, value, "alone", size)
    assert found.retries == 0

    block = dice.some(range(INPUTS), 4)
    across = (slopes - np.outer(psi, psi.conj() @ slopes))[:, block]
    wanted, found = across.conj().T @ across, qshard.metric(circuit, params, block=block, **options)
    assert_close(found, wanted, "metric", abs(wanted).max() / 100)


@pytest.mark.parametrize("orders", [(1,), (2, 4)], ids=["sector", "irrep"])
def test_a_seeded_sector_has_the_oracle_s_loss_and_metric(seed, orders, cluster):
    widths = [6, 8, 10, 12, 12, 14, 24] if seed % 3 else [6, 8, 10]
    problem = sector_problems.sector_problem(seed + 500 * len(orders), widths, orders, 0.1)
    dice, qubits = problem.dice, problem.qubits
    indices, _ = sparse.state_of(problem.ops, np.full(INPUTS, 0.7))
    fermions = sector_problems.fermionic_operator(problem) if dice.odds(0.7) else []
    terms = sector_problems.pauli_terms(
        problem, indices, dice.pick([0, 0, 3] if fermions else [20])
    )
    options = drawn_options(dice, cluster)

    def check(**storage):
        check_loss(
            dice,
            problem.ops,
            qubits,
            lambda ops: sector_problems.built(ops, qubits),
            sector_problems.pauli_sum(terms, fermions),
            lambda *state: applied(terms, fermions, *state),
            options | storage,
        )

    try:
        check(storage="irrep" if len(orders) > 1 else "sector")
    except qshard.InputError as refusal:  # A target or H psi lies outside.
        if "--storage auto" not in str(refusal):
            raise
        check()


def test_a_seeded_full_vector_has_the_oracle_s_loss_and_metric(seed, cluster):
    dice = problems.Dice(seed + 700)
    qubits = dice.pick([1, 3, 7, 9, 10, 11, 12])
    ops, terms = problems.generic(dice, qubits)[:150], problems.pauli_sum(dice, qubits)
    ops = [op for op in ops if not (op.controls and op.name in ("u2", "u3"))]
    options = drawn_options(dice, cluster)
    if dice.odds(0.3):
        options["layout"] = dice.some(range(qubits), qubits)
    check_loss(
        dice,
        ops,
        qubits,
        lambda own: qshard.parse_qasm(oracle.qasm(own, qubits, INPUTS)),
        sector_problems.pauli_sum(terms),
        lambda *state: applied(terms, (), *state),
        options,
    )


def test_a_seeded_molecule_has_pyscf_s_variance_and_fidelity(seed, cluster, tmp_path):
    problem = molecular_problem(seed + 900, orbitals=8 + seed % 3)
    dice, params, circuit = problem.dice, problem.params, problem.circuit()
    psi, target = problem.state(params), problem.state(other := params + 0.02)
    image = problem.hamiltonian_times(psi)
    mean, overlap = np.vdot(psi, image).real, np.vdot(target, psi)
    residual = image - mean * psi
    value = problem.constant + mean + 0.2 * np.vdot(residual, residual).real + 3 * abs(overlap) ** 2
    lam = residual + 0.2 * (problem.hamiltonian_times(residual) - mean * residual)
    lam, gradient = lam + 3 * overlap * target, []
    for gate, angle in zip(problem.gates[::-1], params[::-1], strict=True):
        gradient.append(2 * np.vdot(lam, problem.generator_times(gate, psi)).real)
        psi, lam = (problem.turned(gate, -angle, each) for each in (psi, lam))

    loss = qshard.Loss(problem.write_fcidump(tmp_path / "f"), [(3, (circuit, other))], 0.2)
    options = drawn_options(dice, cluster) | {"storage": "sector" if seed % 2 else "auto"}
    order = problem.spin_order
    found = qshard.evaluate(circuit, loss, params, gradient=True, spin_order=order, **options)
    assert_close(found.energy, value, "value")
    assert_close(found.gradient, gradient[::-1], "gradient")
    assert found.retries == 0


def test_a_seeded_circuit_has_the_oracle_s_fidelity_with_an_eigenstate(seed, cluster, tmp_path):
    problem = sector_problems.sector_problem(seed + 300, [6, 8, 10])
    dice, qubits = problem.dice, problem.qubits
    params = np.array([dice.number() for _ in range(INPUTS)])
    indices, values = sparse.state_of(problem.ops, params)
    if seed % 2:
        electrons = [sum(indices[0] >> qubit & 1 for qubit in spin) for spin in problem.spins]
        system = qshard.hubbard(qubits // 2, u=3.0, electrons=tuple(map(int, electrons)))
        found = qshard.exact(
            system, run=tmp_path / "r", spin_order=problem.spin_order, ranks=3, cluster=cluster
        )
    else:
        system = sector_problems.pauli_sum({(1 << k, 3 << k >> 1): 1 + k for k in range(qubits)})
        system += sector_problems.pauli_sum({(0, 1 << k): 0.3 * k - 1 for k in range(qubits)})
        found = qshard.exact(system, run=tmp_path / "r", ranks=2, cluster=cluster)
        target = np.linalg.eigh(dense_matrix(system))[1][indices, 0]
    read = qshard.analyze(run=tmp_path / "r", amplitudes=indices, cluster=cluster).amplitudes
    stored = np.array([read[index] for index in indices])
    if not seed % 2:
        assert_allclose(abs(stored), abs(target), rtol=0, atol=1e-6)
    overlap, *slopes = stored.conj() @ values
    circuit, loss = sector_problems.built(problem.ops, qubits), qshard.Loss(None, [(-2, found[0])])
    ours = qshard.evaluate(circuit, loss, params, gradient=True, **drawn_options(dice, cluster))
    assert_close(ours.energy, -2 * abs(overlap) ** 2, "value")
    assert_close(ours.gradient, -4 * (overlap.conj() * np.array(slopes)).real, "gradient")
