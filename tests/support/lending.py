"""Small plans that lend psi, as only large ones do by themselves."""

from functools import cache

import numpy as np
import pytest

from qshard.chemistry import jordan_wigner
from qshard.compiler import full_planner
from qshard.compiler.operators import lent_stops
from qshard.compiler.operators import planner as operator_planner
from qshard.compiler.planner import Planner
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.placement.spare import with_spare
from tests.compiler.pinned import ladder
from tests.support.operators import force_rotated_bases, random_molecule

AMPLE = 1 << 40


def force_lending(monkeypatch, unturned):
    """Lend psi to stops that leave so many rows unturned. With none there is one stop."""

    def fitting(rows, columns, home, *_):
        return [lent_stops._stops(rows, columns, home, unturned)]

    force_rotated_bases(monkeypatch)
    monkeypatch.setattr(lent_stops, "_fitting_stops", fitting)
    monkeypatch.setattr(operator_planner, "_lending", lent_stops.choose_lending)
    monkeypatch.setattr(lent_stops, "MOVES_A_BLOCK", 0)


@cache
def lent_plan(ranks, unturned, rotations=("ry",), spin_order="interleaved", aligned=True):
    """Return a problem of 14 qubits and its plan. If `aligned`, home has a whole spin local."""
    integrals = random_molecule(np.random.default_rng(1), 7)
    problem = Problem(ladder(14, 3, rotations).build(), jordan_wigner(integrals, spin_order))
    with pytest.MonkeyPatch.context() as patch:
        force_lending(patch, unturned)
        patch.setattr(full_planner, "SWEPT_VECTOR_NANOSECONDS", 0)
        if not aligned:
            patch.setattr(full_planner, "home_gain", lambda *_: operator_planner.HomeGain())
        plan = Planner(problem).with_spare(AMPLE).plan(ranks)
    assert plan.lends_psi
    return problem, plan


def placed(plan, ranks, spare_bytes=AMPLE):
    return with_spare(plan, place(plan, ranks), spare_bytes)
