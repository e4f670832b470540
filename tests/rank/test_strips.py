"""Steps with strip passes give the full vector's answers on any ranks, and notice all damage."""

import numpy as np
import pytest

from qshard.arithmetic.gate_passes import DropPass
from qshard.arithmetic.sector_gates import SectorStripPass
from qshard.compiler.planner import make_plan
from qshard.compiler.sector.stages import segments
from qshard.model.problem import Problem
from qshard.placement.costs import Costs
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from tests.rank.test_sector_sweeps import doubles_then_singles, kinds_in
from tests.support.damage import missed, negate_an_amplitude, strike_at_each_moment
from tests.support.random_problems import random_pauli_sum
from tests.support.ranks import outcome_of
from tests.support.schedules import allow_tiny_pieces
from tests.support.sector_gates import use_strips
from tests.support.sectors import logical_indices


def planned(orbitals, doubles, ranks, monkeypatch):
    """A problem, its plan, and parameters of which some are exactly 0."""
    use_strips(monkeypatch)
    monkeypatch.setattr(segments, "PLANNED", Costs(450.0, 0.0, 0.0))
    rng = np.random.default_rng(ranks)
    circuit = doubles_then_singles(rng, orbitals, orbitals // 2, doubles)
    problem = Problem(circuit, random_pauli_sum(rng, circuit.qubits, 200, real=True))
    plan = make_plan(problem, ranks, storage="sector")
    for phase in "forward", "backward":
        strips = (own for own in plan.phases[phase].passes if isinstance(own, SectorStripPass))
        assert any(member.parities for member in strips)
    params = rng.uniform(-2, 2, len(circuit.parameters))
    return problem, plan, params * (rng.random(len(params)) < 0.8)


@pytest.mark.parametrize("ranks", [1, 3, 16, 31])
def test_answers_are_those_of_the_full_vector_with_the_same_bits_on_other_ranks(ranks, monkeypatch):
    problem, plan, params = planned(9, 200, ranks, monkeypatch)
    assert ranks == 1 or DropPass in kinds_in(plan)
    request = Evaluate(params, True)
    found = outcome_of(plan, ranks, request)
    wanted = outcome_of(make_plan(problem, 1, storage="full"), 1, request)
    assert found.energy == pytest.approx(wanted.energy, abs=1e-11)
    np.testing.assert_allclose(found.gradient, wanted.gradient, atol=1e-11, rtol=0)
    assert np.count_nonzero(found.gradient[params == 0]) > 10

    allow_tiny_pieces(monkeypatch)
    for machines in (1,), (1, 1), (3, 2):
        other = outcome_of(plan, sum(machines), request, threads=3, machines=machines)
        assert (other.energy, other.gradient.tobytes()) == (found.energy, found.gradient.tobytes())


def at_an_odd_level(vector, change):
    def damage(worker):
        state = worker._state
        indices = logical_indices(state.ownership, 0, state.layout)
        state._vectors[vector == "lam"][np.argmax(np.bitwise_count(indices >> 6) == 3)] += change

    return damage


@pytest.mark.parametrize(
    ("damage", "gradient"),
    [
        (at_an_odd_level("psi", 1e-15), False),
        (at_an_odd_level("psi", 1e-8), True),
        (at_an_odd_level("lam", 1e-2), True),
        (negate_an_amplitude, False),
    ],
)
def test_damage_is_detected_or_harmless_at_each_moment(damage, gradient, monkeypatch, tmp_path):
    _, plan, params = planned(7, 60, 1, monkeypatch)
    program, requests = Program(plan, place(plan, 1)), [Evaluate(params, gradient)]
    found = strike_at_each_moment(program, requests, damage, tmp_path)
    assert [name for name, _ in found].count("in forward") > 3
    assert missed(found) == []
