"""`FciSolver` stops growing a large circuit once its state has converged."""

import pytest
from pyscf import gto, mcscf

from qshard.adapters.pyscf import FciSolver
from qshard.api import lowest_state


@pytest.mark.parametrize("roots", [1, 2])
def test_a_large_circuit_ends_at_the_tolerance(roots, monkeypatch):
    """Without limits on the pool, only the verdict can end the growth in time."""
    monkeypatch.setattr(lowest_state, "_LIMITS", {"pool_gain": 0.0, "pool_gradient": 0.0})
    monkeypatch.setattr(lowest_state, "_MANY_ANGLES", 10, raising=False)
    monkeypatch.setattr(lowest_state, "_STRETCH_STEPS", 5, raising=False)
    field = gto.M(atom="N 0 0 0; N 0 0 1.1", verbose=0).RHF().run()
    ours, theirs = (mcscf.CASCI(field, 6, 6) for _ in range(2))
    with FciSolver(storage="sector", threads=1) as ours.fcisolver:
        for cas in ours, theirs:
            cas.fix_spin_(ss=0).fcisolver.nroots = roots
            cas.kernel()
    errors = abs(ours.e_tot - theirs.e_tot).ravel()
    assert ours.fcisolver.converged and 1e-7 < errors.max() < 1e-5
