"""All that can be asked of a sector agrees with the sparse oracle, for up to 50 qubits."""

import numpy as np
from numpy.testing import assert_allclose

import qshard
from qshard.compiler.planner import Planner
from qshard.model.problem import Problem
from tests.oracle import sector_problems, sparse
from tests.oracle.problems import INPUTS

SEEDS = range(12)
WIDTHS = [4, 6, 8, 9, 10, 12], [12, 13, 14, 14, 16, 16, 18], [20, 24, 27, 32, 34, 40, 44, 50]
SHOTS = 2000


def assert_close(ours, theirs, what):
    assert_allclose(ours, theirs, rtol=0, atol=1e-10, err_msg=what)


def drawn_options(dice, qubits):
    options = {"ranks": dice.pick([1, 1, 2, 3, 4, 5, 8]), "threads": dice.pick([1, 1, 2, 3])}
    options["transport"] = dice.pick(["auto", "tcp"])
    options["storage"] = dice.pick(["auto", "sector", "sector"])
    return options | ({"layout": dice.some(range(qubits), qubits)} if dice.odds(0.4) else {})


def applied(terms, fermions, indices, psi):
    parts = [sparse.times_fermions(*each, indices, psi) for each in fermions]
    parts.append(sparse.times_paulis(terms, indices, psi))
    return sparse.summed(*map(np.concatenate, zip(*parts, strict=True)))


def test_a_seeded_sector_has_the_oracle_s_answers(seed, cluster):
    check_answers(sector_problems.sector_problem(seed, WIDTHS[seed % 3]), seed, cluster)


def test_a_seeded_irrep_has_the_oracle_s_answers(seed, cluster):
    problem = sector_problems.sector_problem(seed, WIDTHS[1 + seed % 2], (2, 4, 8, 8), 0.0)
    spreads = len(sparse.state_of(problem.ops, np.full(INPUTS, 0.7))[0]) > 1
    check_answers(problem, seed, cluster, storage="irrep" if spreads else "auto")


def check_answers(problem, seed, cluster, **chosen):
    dice, qubits = problem.dice, problem.qubits
    params = np.array([dice.number() for _ in range(INPUTS)]) * dice.odds(0.9)
    params[-1] *= dice.odds(0.5)
    indices, values = sparse.state_of(problem.ops, params)
    psi = values[:, 0]
    fermions = sector_problems.fermionic_operator(problem) if dice.odds(0.7) else []
    terms = sector_problems.pauli_terms(
        problem, indices, dice.pick([0, 0, 3] if fermions else [40])
    )
    others = sector_problems.pauli_terms(problem, indices, 10)
    circuit = sector_problems.built(problem.ops, qubits)
    operator = sector_problems.pauli_sum(terms, fermions)
    doubles = Planner(Problem(circuit, operator), storage="auto").shapes(1)[0].stored_doubles
    assert doubles < 1 << 25, "a conserved count was missed, and the state would fill the memory"
    options = drawn_options(dice, qubits) | {"cluster": cluster} | chosen
    if problem.kind == "ancillas":  # Their sector may save too little to be granted.
        options["storage"] = "auto"

    reached, lam = applied(terms, fermions, indices, psi)
    energy, *halves = (sparse.looked_up(reached, lam, indices).conj() @ values).real
    found = qshard.evaluate(circuit, operator, params, gradient=True, **options)
    assert_close(found.energy, energy, "energy")
    assert_close(found.gradient, 2 * np.array(halves), "gradient")
    assert found.retries == 0

    absent = dice.rng.integers(1 << qubits, size=20), indices[:20] ^ 1, indices[:20] ^ 3
    wanted = np.concatenate([dice.rng.permutation(indices)[:300], *absent])
    wires, matrices = dice.some(range(qubits), dice.pick([1, 3, 9])), qubits % 2 == 0
    matrices &= dice.odds(0.6) and (qubits <= 18 or len(indices) * qubits < 1e5)
    found = qshard.analyze(
        circuit, operator, params, variance=True, observables=[sector_problems.pauli_sum(others)],
        amplitudes=wanted, marginals=wires, shots=SHOTS, seed=seed, largest=5,
        density_matrices=matrices, spin_order=problem.spin_order, **options,
    )  # fmt: skip
    assert found.retries == 0
    assert_close(found.energy, energy, "analysed energy")
    assert_close(found.variance, np.vdot(lam, lam).real - energy**2, "variance")
    other = sparse.looked_up(*applied(others, (), indices, psi), indices)
    assert_close(found.observables, np.vdot(psi, other).real, "observable")
    read = np.array(list(found.amplitudes))
    assert set(wanted) <= set(read)
    amplitudes = np.array(list(found.amplitudes.values()))
    assert_close(amplitudes, sparse.looked_up(indices, psi, read), "amplitudes")
    assert_close(np.sort(abs(amplitudes))[::-1][:5][: len(psi)], np.sort(abs(psi))[::-1][:5], "top")
    outcome = sum((indices >> wire & 1) << place for place, wire in enumerate(wires))
    assert_close(found.marginals, np.bincount(outcome, abs(psi) ** 2, 1 << len(wires)), "marginals")
    if matrices:
        one, two = sparse.density_matrices(indices, psi, *problem.spins)
        assert_close(found.one_rdm, one, "one_rdm")
        assert_close(found.two_rdm, two, "two_rdm")
    assert sum(found.counts.values()) == SHOTS
    assert abs(sparse.looked_up(indices, psi, np.array(list(found.counts)))).min() > 1e-6
    elsewhere = {"storage": "full" if qubits <= 20 else "sector", "cluster": cluster}
    assert (
        qshard.simulate(circuit, params, shots=SHOTS, seed=seed, **elsewhere).counts == found.counts
    )
