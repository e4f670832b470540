"""Reduced matrices and mutual information agree with partial traces of independent vectors."""

from itertools import combinations

import numpy as np

import qshard
from tests.oracle import oracle, problems, sector_problems
from tests.oracle.molecular_problems import molecular_problem
from tests.oracle.problems import INPUTS
from tests.oracle.test_evolution import dense_state
from tests.oracle.test_losses import assert_close, drawn_options

SEEDS = range(3)


def partial_trace(vector, qubits, is_fermionic=False):
    """Fermions are taken out one by one, by their annihilators. That leaves the others' state."""
    indices, parts = np.arange(len(vector)), [vector]
    for qubit in qubits:
        is_full = indices >> qubit & 1
        signs = (-1.0) ** (np.bitwise_count(indices & ((1 << qubit) - 1)) * is_fermionic)
        emptied = [signs * part[indices ^ (1 << qubit)] * (1 - is_full) for part in parts]
        parts = [part * (1 - is_full) for part in parts] + emptied
    rows = np.array(parts)[:, indices & sum(1 << qubit for qubit in qubits) == 0]
    return rows @ rows.conj().T


def entropy_of(matrix):
    weights = np.linalg.eigvalsh(matrix)
    return -(weights[weights > 0] * np.log(weights[weights > 0])).sum()


def check_pairs(found, vector, sites, is_fermionic, pairs):
    singles = [entropy_of(partial_trace(vector, site, is_fermionic)) for site in sites]
    assert_close(found.entropies, singles, "entropies")
    for one, other in pairs:
        joint = entropy_of(partial_trace(vector, [*sites[one], *sites[other]], is_fermionic))
        wanted = singles[one] + singles[other] - joint
        assert_close([found.pairs[one, other], found.pairs[other, one]], wanted, "pairs")


def check_qubits(dice, qubits, ops, circuit, cluster):
    params = np.array([dice.number() for _ in range(INPUTS)])
    vector, chosen = dense_state(ops, qubits, params), dice.some(range(qubits), min(qubits, 6))
    given = drawn_options(dice, cluster) | {"reduced": chosen, "largest": 0}
    found = qshard.analyze(circuit, None, params, mutual_information=bool(qubits % 2), **given)
    assert_close(found.reduced.matrix, wanted := partial_trace(vector, chosen), "matrix")
    assert_close(found.reduced.entropy, entropy_of(wanted), "entropy")
    if qubits % 2:
        sites, pairs = [[k] for k in range(qubits)], combinations(range(qubits), 2)
        check_pairs(found.mutual_information, vector, sites, False, pairs)


def test_a_seeded_sector_has_its_partial_traces(seed, cluster):
    problem = sector_problems.sector_problem(seed + 700, [4, 7, 9, 11, 12, 13])
    circuit = sector_problems.built(problem.ops, problem.qubits)
    check_qubits(problem.dice, problem.qubits, problem.ops, circuit, cluster)


def test_a_seeded_full_vector_has_its_partial_traces(seed, cluster):
    dice = problems.Dice(seed + 740)
    qubits = dice.pick([1, 3, 8, 9, 13, 14])
    ops = [op for op in problems.generic(dice, qubits)[:60] if op.name not in ("u2", "u3")]
    check_qubits(dice, qubits, ops, qshard.parse_qasm(oracle.qasm(ops, qubits, INPUTS)), cluster)


def test_a_seeded_molecule_has_the_entanglement_of_its_orbitals(seed, cluster):
    problem = molecular_problem(seed + 780, orbitals=8)
    dice, vector = problem.dice, np.zeros(1 << 16, complex)
    indices, signs = problem.basis_states()
    vector[indices] = signs * problem.state(problem.params)
    sites = [[problem.qubit(orbital, spin) for spin in (0, 1)] for orbital in range(8)]
    given = drawn_options(dice, cluster) | {
        "storage": dice.pick(["sector", "irrep", "irrep", "full"])
    }
    given |= {"spin_order": problem.spin_order, "reduced_orbitals": dice.some(range(8), 3)}
    found = qshard.analyze(
        problem.circuit(), None, problem.params, mutual_information=True, **given
    )
    modes = [qubit for orbital in given["reduced_orbitals"] for qubit in sites[orbital]]
    assert_close(found.reduced.matrix, partial_trace(vector, modes, True), "matrix")
    pairs = [dice.some(range(8), 2) for _ in range(6)]
    check_pairs(found.mutual_information, vector, sites, True, pairs)
