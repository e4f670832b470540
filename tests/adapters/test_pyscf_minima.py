"""CASSCF(4, 4) of H2S has several stationary points, and rounding decides which one is reached."""

import numpy as np
import pytest
from pyscf import gto, mcscf

from qshard.adapters.pyscf import FciSolver

ATOMS = "S 0 0 0; H 0 0.96 0.93; H 0 -0.96 0.93"


def field_of(symmetry=False):
    return gto.M(atom=ATOMS, basis="6-31g", symmetry=symmetry, verbose=0).RHF().run()


def with_qshard(field, orbitals=None):
    cas = mcscf.CASSCF(field, 4, 4)
    with FciSolver() as cas.fcisolver:
        cas.kernel(orbitals)
    return cas


def test_where_symmetry_leaves_one_way_both_solvers_agree():
    field = field_of(symmetry=True)
    ours = with_qshard(field)
    assert ours.converged
    assert ours.e_tot == pytest.approx(mcscf.CASSCF(field, 4, 4).run().e_tot, abs=2e-6)


def test_each_solver_confirms_the_energy_at_the_other_one_s_orbitals():
    field = field_of()
    own, ours = mcscf.CASSCF(field, 4, 4).run(), with_qshard(field)
    assert mcscf.CASCI(field, 4, 4).kernel(ours.mo_coeff)[0] == pytest.approx(ours.e_tot, abs=1e-5)
    there = mcscf.CASCI(field, 4, 4)
    with FciSolver() as there.fcisolver:
        assert there.kernel(own.mo_coeff)[0] == pytest.approx(own.e_tot, abs=1e-5)


def test_a_model_in_small_units_is_not_converged_above_its_ground_state():
    unit, repulsion = 1e-6, np.zeros((4,) * 4)
    repulsion[(range(4),) * 4] = 4
    hopping = -np.eye(4, k=1) - np.eye(4, k=-1)
    with FciSolver() as solver:
        energy = solver.kernel(unit * hopping, unit * repulsion, 4, (2, 2))[0] / unit
    assert not solver.converged or energy == pytest.approx(-1.953145, abs=2e-3)
