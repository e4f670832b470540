"""Damage to the vector that waits while a transition works on the other is detected."""

import numpy as np
import pytest

from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.model.problem import Problem
from qshard.rank.queries import DensityMatrices, Expectations
from qshard.rank.requests import Prepare
from qshard.rank.state import LocalState
from tests.compiler.pinned import excitations, molecule
from tests.support.ranks import outcome_of


@pytest.mark.parametrize("struck", ["forward", "observable 0", "density"])
def test_damage_to_lam_after_any_phase_is_detected(struck, monkeypatch):
    run = LocalState.run

    def run_and_damage(state, phase, *arguments, **options):
        run(state, phase, *arguments, **options)
        state.vectors[1][5] += 1e-6 * (phase == struck)

    monkeypatch.setattr(LocalState, "run", run_and_damage)
    measured, query = {"observables": (molecule(4),)}, Expectations()
    if struck == "density":
        measured, query = {"density_matrices": "interleaved"}, DensityMatrices()
    problem = Problem(excitations(4, 2, 9).circuit, is_transition=True, **measured)
    request = Prepare(np.full(9, 0.3), queries=(query,), bra=Prepare(np.full(9, 0.7)))
    with pytest.raises(CorruptionError, match="its digest changed"):
        outcome_of(make_plan(problem, 1, storage="sector"), 1, request)
