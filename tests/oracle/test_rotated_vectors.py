"""Seeded molecules on the full vector, with the passes that only large ones get by themselves."""

import pytest
from numpy.testing import assert_allclose

from qshard.compiler.planner import make_plan
from qshard.formats import read_circuit
from qshard.model.problem import Problem
from qshard.rank.requests import Evaluate
from tests.oracle import oracle, problems, sector_problems
from tests.oracle.oracle import Op
from tests.support.operators import force_rotated_bases
from tests.support.ranks import outcome_of

SEEDS = range(12)


def drawn_terms(dice, qubits):
    """A molecule, perhaps with a qubit to spare, encoded, or with terms that are no molecule's."""
    terms = problems.molecule(dice, qubits, dice.odds(0.5))
    for qubit in range(qubits - 1) if dice.odds(0.25) else ():
        terms = problems.conjugated(terms, qubit, qubit + 1)
    for _ in range(dice.pick([0, 0, 2])):
        flipped, watched = dice.some(range(qubits), 2)
        terms.setdefault((1 << flipped, 1 << watched), 0.3)
    return terms


def drawn_gates(dice, qubits):
    """They fill the state. One kind keeps a parity, so that a qubit can be tapered."""
    if dice.odds(0.25):
        bonds = [[qubit, qubit + 1] for qubit in range(qubits - 1)] * 2
        return [Op(name, bond, [dice.angle()]) for bond in bonds for name in ("rxx", "cp")]
    turns = [Op("ry", [qubit], [f"t{qubit % 8}+{qubit}"]) for qubit in range(qubits)]
    return [*turns, *problems.generic(dice, qubits)[:40], *turns]


def test_a_seeded_molecule_has_the_oracle_s_answers(seed, monkeypatch, tmp_path):
    dice = problems.Dice(seed)
    dice.constant, qubits = 0.0, dice.pick([14, 14, 15])
    ops, terms = drawn_gates(dice, qubits), drawn_terms(dice, qubits)
    params, scale = dice.rng.uniform(-3, 3, problems.INPUTS), dice.pick([1.0, 1.0, 2.0**-60])
    operator = sector_problems.pauli_sum(terms) * scale
    (tmp_path / "circuit.qasm").write_text(oracle.qasm(ops, qubits, problems.INPUTS))
    force_rotated_bases(monkeypatch, visits=dice.pick([1, 2, 3]))
    problem = Problem(read_circuit(tmp_path / "circuit.qasm"), operator)
    plan = make_plan(problem, dice.pick([1, 2, 3, 5, 8, 16]), storage="auto")
    if not plan.phases["hamiltonian"].turns_psi:
        assert seed not in SEEDS
        pytest.skip("this problem keeps electron passes")

    request, threads = Evaluate(params, gradient=True), dice.pick([1, 2, 3])
    found = outcome_of(plan, dice.pick([1, 2, 3, 5]), request, threads=threads)
    _, energy, gradient = oracle.solve(ops, qubits, params, terms)
    assert_allclose(found.energy / scale, energy, rtol=0, atol=1e-10)
    assert_allclose(found.gradient / scale, gradient, rtol=0, atol=1e-10)
