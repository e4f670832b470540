"""The variance is right, and one plan gives the same bits of it on any number of ranks."""

from fractions import Fraction

import numpy as np
import pytest

import qshard
from qshard.compiler.planner import make_plan
from qshard.kernels.state.sums import add_each_square
from qshard.kernels.team import Team
from qshard.model import reference
from qshard.model.problem import Problem
from qshard.numerics.exact import to_integer, zero_sums
from qshard.rank.requests import Evaluate
from tests.support.random_problems import random_pauli_sum
from tests.support.ranks import run_ranks


@pytest.mark.parametrize("real", [True, False])
@pytest.mark.parametrize("storage", ["full", "sector", "irrep"])
def test_terms_that_leave_what_is_stored(storage, real):
    rng = np.random.default_rng(0)
    circuit = qshard.build_ansatz("uccsd", qshard.bundled_molecule("lih")).circuit
    operator = random_pauli_sum(rng, 12, 150, real, 4) + random_pauli_sum(rng, 12, 30, real)
    params = rng.uniform(-1, 1, len(circuit.parameters))
    plan = make_plan(Problem(circuit, operator), 2, storage=storage)
    (found,) = {
        run_ranks(plan, ranks, [Evaluate(params, variance=True)])[0][0].outcome.variance
        for ranks in (1, 2, 3)
    }
    psi = reference.state(circuit, params)
    image = reference.apply_terms(operator, psi)
    assert abs(found - (np.vdot(image, image) - np.vdot(psi, image) ** 2)) < 1e-10


def test_squares_of_any_size_add_up_exactly():
    rng = np.random.default_rng(0)
    values = np.ldexp(rng.uniform(-1, 1, 200_000), rng.integers(-80, 26, 200_000))
    totals = zero_sums(3)
    Team(3).run(add_each_square, values, totals)
    expected = sum(round(Fraction(each) * 2**144) for each in (values * values).tolist())
    assert to_integer(totals.sum(axis=0)) == expected


@pytest.mark.parametrize("storage", ["full", "sector"])
def test_a_large_mean_costs_no_digits(storage):
    builder = qshard.CircuitBuilder(8).x(0).x(2)
    circuit = builder.givens(builder.parameter(), 0, 1).givens(builder.parameter(), 2, 3).build()
    operator = qshard.PauliSum.from_terms([(7000.1, "Z0 Z1"), (0.1, "Z2")])
    plan = make_plan(Problem(circuit, operator), 1, storage=storage)
    found = run_ranks(plan, 1, [Evaluate(np.array([0.3, 0.7]), variance=True)])[0][0].outcome
    assert abs(found.variance - (0.1 * np.sin(2 * 0.7)) ** 2) < 1e-12
