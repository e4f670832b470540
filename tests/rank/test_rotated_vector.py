"""The full vector in rotated bases: the same bits on any ranks, and no damage that goes unseen."""

from functools import cache

import numpy as np
import pytest

from qshard.chemistry import jordan_wigner
from qshard.compiler import full_planner
from qshard.compiler.operators.planner import HomeGain
from qshard.compiler.planner import make_plan
from qshard.forecast.measured import RankProbe
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.placement.moves import Shuffle
from qshard.placement.placement import most_ranks, place
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate, Probe
from tests.compiler.pinned import ladder, molecule, plan_of
from tests.support.damage import (
    DAMAGE,
    lam_by,
    missed,
    negate_an_amplitude,
    psi_by,
    strike_at_each_moment,
    strike_one_of_several,
)
from tests.support.operators import force_rotated_bases, random_molecule
from tests.support.ranks import outcome_of, run_ranks

QUBITS = 14
PARAMS = np.random.default_rng(0).normal(size=2 * QUBITS)


@cache
def planned(ranks, second_gate="ry"):
    builder = CircuitBuilder(QUBITS)
    for name in "ry", second_gate:
        for qubit in range(QUBITS):
            builder.add(name, [qubit], [builder.parameter()]).cx(qubit, (qubit + 1) % QUBITS)
    operator = jordan_wigner(random_molecule(np.random.default_rng(1), QUBITS // 2))
    with pytest.MonkeyPatch.context() as patch:
        force_rotated_bases(patch)
        plan = make_plan(Problem(builder.build(), operator), ranks)
    assert plan.phases["hamiltonian"].turns_psi
    return plan


def fingerprint(plan, params, ranks, **options):
    results = run_ranks(plan, ranks, [Evaluate(params, True, True), Evaluate(params)], **options)
    assert len(results[0]) == ranks
    both, alone = (reports[0].outcome for reports in results)
    return both.energy, both.variance, both.gradient.tobytes(), alone.energy


@pytest.mark.parametrize(("planned_ranks", "second_gate"), [(1, "ry"), (4, "rx"), (8, "ry")])
def test_a_plan_keeps_its_bits_on_fewer_ranks_and_on_twice_as_many(planned_ranks, second_gate):
    plan = planned(planned_ranks, second_gate)
    assert most_ranks(plan) >= 2 * planned_ranks
    expected = fingerprint(plan, PARAMS, planned_ranks)
    for ranks, threads in (1, 3), (max(3, planned_ranks - 1), 2), (2 * planned_ranks, 1):
        assert fingerprint(plan, PARAMS, ranks, threads=threads) == expected


def test_negative_zeros_that_travel_within_a_visit_are_not_taken_for_damage():
    """A basis state has thousands of them, and the check counts whether their number is odd."""
    plan = planned(1)
    for turned in range(3):
        params = PARAMS * (np.arange(len(PARAMS)) == QUBITS + turned)
        assert fingerprint(plan, params, 4, transport="tcp") == fingerprint(plan, params, 1)


STRIKES = {
    "the least change of psi": (False, psi_by(1e-15)),
    "a sign of psi": (False, negate_an_amplitude),
    "psi before a gradient": (True, psi_by(1e-9)),
    "lam": (True, lam_by(1e-7)),
    "a weight": (True, DAMAGE["weight"]),
}


@pytest.mark.parametrize("what", STRIKES)
def test_damage_between_any_two_passes_is_detected_or_harmless(what, tmp_path):
    plan, (gradient, damage) = planned(1), STRIKES[what]
    requests = [Evaluate(PARAMS, gradient)]
    found = strike_at_each_moment(Program(plan, place(plan, 1)), requests, damage, tmp_path)
    assert [name for name, _ in found].count("in hamiltonian") > 8
    assert missed(found) == []


@pytest.mark.parametrize("what", ["the least change of psi", "lam"])
def test_damage_on_one_rank_of_a_tour_is_detected_or_harmless(what, tmp_path):
    def every_third_pass(moments):
        return [number for number, name in enumerate(moments) if name == "in hamiltonian"][::3]

    plan, (gradient, damage) = planned(4, "rx"), STRIKES[what]
    program, requests = Program(plan, place(plan, 4)), [Evaluate(PARAMS, gradient)]
    found = strike_one_of_several(program, requests, damage, tmp_path, (2, 2), every_third_pass)
    assert len(found) > 3 and missed(found) == []


@pytest.mark.parametrize("what", ["psi before a gradient", "lam"])
def test_damage_is_detected_where_zeros_are_skipped(what, tmp_path):
    plan, (gradient, damage) = planned(1), STRIKES[what]
    requests = [Evaluate(0 * PARAMS, gradient)]
    found = strike_at_each_moment(Program(plan, place(plan, 1)), requests, damage, tmp_path)
    assert [name for name, _ in found].count("in hamiltonian") > 8
    assert missed(found) == []


def test_a_probe_that_times_single_passes_of_a_visit_reports_no_damage():
    (answer,) = outcome_of(planned(1), 1, Probe(plan=b"", seconds=60.0)).answers
    assert RankProbe(*answer.values[0]).core_speed > 0


def test_the_adjoint_starts_in_the_layout_that_a_visit_leaves():
    plan = plan_of("rotated vector")
    assert plan.phases["hamiltonian"].turns_psi
    assert Shuffle not in map(type, place(plan, 1).phases["backward"].actions)


def test_only_a_remap_lies_between_two_visits_with_the_same_columns(monkeypatch):
    monkeypatch.setattr(full_planner, "home_gain", lambda *_: HomeGain())
    plan = make_plan(Problem(ladder(38, 1, ("ry", "rz")).build(), molecule(19)), 512)
    kinds = list(map(type, place(plan, 512).phases["hamiltonian"].actions))
    assert plan.phases["hamiltonian"].turns_psi
    assert kinds.count(Shuffle) == 2  # One for each spin's turn as the columns.
