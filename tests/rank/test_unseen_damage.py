"""Damage in memory that no check sees. Each test fails for as long as that is so."""

import numpy as np
import pytest

from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.kernels.rotated.trips import run_trips
from qshard.kernels.team import Team
from qshard.model.problem import Problem
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.state import LocalState
from qshard.state.ownership import Ownership
from tests.rank.test_health import aligned, ring
from tests.support.damage import PARAMS, case
from tests.support.ranks import outcome_of

pytestmark = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only doing all work twice would show it"
)
READING = Prepare(PARAMS, queries=(Amplitudes(np.array([0b010101010101] * 3)),))


def amplitudes():
    return outcome_of(case("full", "reading")[0].plan, 1, READING).answers[0].amplitudes


def test_damage_to_a_table_that_is_used_once_is_detected(monkeypatch):
    def find_then_damage(*arguments, find=Ownership.offsets_in):
        offsets = find(*arguments)
        offsets[2:] ^= 1
        return offsets

    wanted = amplitudes()
    monkeypatch.setattr(Ownership, "offsets_in", find_then_damage)
    with pytest.raises(CorruptionError):
        assert abs(amplitudes() - wanted).max() > 1e-10


def test_the_same_damage_to_both_builds_of_a_cached_table_is_detected(monkeypatch):
    def find_then_damage(*arguments, find=LocalState._find_offsets):
        offsets, values = find(*arguments)
        return offsets, -values

    wanted = amplitudes()
    monkeypatch.setattr(LocalState, "_find_offsets", find_then_damage)
    with pytest.raises(CorruptionError):
        assert abs(amplitudes() - wanted).max() > 1e-10


def test_two_changes_that_cancel_within_a_rotated_stop_are_detected(monkeypatch):
    plan, changes = case("rotated", "energy")[0].plan, [np.array([1, -1]) << 12]

    def run(team, kernel, *arguments, run=Team.run, **options):
        if kernel is not run_trips:
            return run(team, kernel, *arguments, **options)
        scratch, trips, *rest = arguments
        for number, trip in enumerate(trips):
            if number == 1 and changes:
                psi.view(np.int64)[np.argsort(-abs(psi))[:2]] += changes.pop()
            run(team, kernel, scratch, trip[None], *rest, **options)
        return None

    def reset(state, reset=LocalState.reset):
        nonlocal psi
        psi = state.work.psi
        reset(state)

    wanted, psi = outcome_of(plan, 1, Evaluate(PARAMS)).energy, None
    monkeypatch.setattr(LocalState, "reset", reset)
    monkeypatch.setattr(Team, "run", run)
    with pytest.raises(CorruptionError):
        assert outcome_of(plan, 1, Evaluate(PARAMS)).energy != wanted


def test_damage_that_strikes_both_evaluations_alike_is_detected(monkeypatch):
    plan = make_plan(Problem(aligned(12), ring(12, 7.7e3)), 1)
    request = Evaluate(np.full(12, np.pi / 2), True)

    def run_then_damage(state, phase, *label, run=LocalState.run, **options):
        run(state, phase, *label, **options)
        if phase == "hamiltonian":
            state.work.lam[77] += 1e-7

    wanted = outcome_of(plan, 1, request).gradient
    monkeypatch.setattr(LocalState, "run", run_then_damage)
    with pytest.raises(CorruptionError):
        assert abs(outcome_of(plan, 1, request).gradient - wanted).max() > 1e-10
