"""Whole steps whose shards are named by Pauli strings that are no parities, on real processes."""

from functools import cache
from itertools import combinations

import numpy as np
import pytest

from qshard.chemistry import jordan_wigner
from qshard.compiler.gates import parity_stages
from qshard.compiler.gates.mirroring import with_mirrored_sweeps
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.rank.queries import AllAmplitudes
from qshard.rank.requests import Evaluate, Prepare
from tests.rank.test_kept_states import evaluated
from tests.rank.test_parities import remaps
from tests.support.kept_states import count_widenings, keep_small_states, placed
from tests.support.operators import random_molecule
from tests.support.ranks import run_ranks, state_digest

QUBITS, RANKS = 14, 4


@cache
def solved(real):
    """Return layers with CZ on all pairs: a plan, parameters, and the reference's results."""
    builder, rng = CircuitBuilder(QUBITS), np.random.default_rng(int(real))
    for layer in range(8):
        for pair in combinations(range(QUBITS), 2) if layer else ():
            builder.cz(*pair)
        for qubit in range(QUBITS):
            for name in ("ry",) if real else ("ry", "rz"):
                builder.add(name, [qubit], [builder.parameter()])
    problem = Problem(builder.build(), jordan_wigner(random_molecule(rng, QUBITS // 2)))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(parity_stages, "_FEWEST_TURNED_QUBITS", 0)
        plan = make_plan(problem, RANKS)
    by_parities = make_plan(problem, RANKS)
    assert len(remaps(plan, RANKS, "forward")) < len(remaps(by_parities, RANKS, "forward")) - 1
    params = rng.uniform(-3, 3, plan.parameter_count)
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    return plan, params, reference.state(problem.circuit, params), [energy, *gradient]


@pytest.mark.parametrize("real", [True, False])
def test_answers_are_right_and_keep_their_bits_on_other_ranks(real):
    plan, params, state, numbers = solved(real)
    requests = [Evaluate(params, gradient=True), Prepare(params, queries=(AllAmplitudes(),))]
    fingerprints = set()
    for ranks, transport in (RANKS, "tcp"), (3, "auto"), (1, "auto"), (7, "tcp"):
        reports = run_ranks(plan, ranks, requests, transport=transport)
        found, prepared = (each[0].outcome for each in reports)
        np.testing.assert_allclose([found.energy, *found.gradient], numbers, atol=1e-11, rtol=0)
        np.testing.assert_allclose(prepared.answers[0].values, state, atol=1e-13, rtol=0)
        fingerprints.add((found.energy, found.gradient.tobytes(), state_digest(reports[1])))
    assert len(fingerprints) == 1


def test_psi_can_be_kept_in_a_turned_frame(monkeypatch):
    widenings = count_widenings(monkeypatch)
    keep_small_states(monkeypatch)
    plan, params, _, numbers = solved(False)
    found = evaluated(mirrored := with_mirrored_sweeps(plan), params, RANKS, 1)
    np.testing.assert_allclose(found, numbers, atol=1e-11, rtol=0)
    assert placed(mirrored, RANKS, 1).kept and not widenings.value
    assert evaluated(mirrored, params, 3, 0).tobytes() == found.tobytes()
