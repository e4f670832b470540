"""CASSCF(4, 4) of H2S has several stationary points, and rounding decides which one is reached."""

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
