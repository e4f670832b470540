"""A wide, dilute sector borrows its rows in few rounds."""

import numpy as np

import qshard
from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from qshard.rank.requests import Evaluate
from qshard.sweeps.sector import pauli_rounds
from tests.support.ranks import outcome_of

SPINS = 48


def test_rows_that_exceed_a_round_s_buffer_do_not_multiply_the_rounds(monkeypatch):
    builder, bonds = qshard.CircuitBuilder(SPINS).x(5).x(25).x(40), range(SPINS - 1)
    for site in bonds:
        builder.givens(builder.parameter(), site, site + 1)
    couplings = {"X": 1.0, "Y": 0.7, "Z": 0.4}.items()
    terms = [(size, f"{axis}{k} {axis}{k + 1}") for k in bonds for axis, size in couplings]
    problem = Problem(builder.build(), qshard.PauliSum.from_terms(terms))
    plan = make_plan(problem, 2, storage="sector")
    request = Evaluate(np.linspace(1, 3, len(bonds)), True, True)
    wanted, listings = outcome_of(plan, 1, request), iter(range(200_000))

    def counted_rows(*arguments, rows=pauli_rounds.Rounds.rows):
        assert next(listings, None) is not None, "too many rounds"
        return rows(*arguments)

    monkeypatch.setattr(pauli_rounds, "PAULI_ROUND_DOUBLES", 2000)
    monkeypatch.setattr(pauli_rounds.Rounds, "rows", counted_rows)
    found = outcome_of(plan, 2, request)
    assert (found.variance, *found.gradient) == (wanted.variance, *wanted.gradient)
