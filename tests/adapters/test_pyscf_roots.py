"""`FciSolver` with several roots, against PySCF's own solver."""

import numpy as np
import pytest
from numpy.testing import assert_allclose
from pyscf import fci, gto, mcscf, scf

import qshard
from qshard.adapters.pyscf import FciSolver
from tests.support.molecules import dense_spectrum

METHYLENE = "C 0 0 0; H 0 0.862 0.699; H 0 -0.862 0.699"


def field_of(atoms, **options):
    return scf.RHF(gto.M(atom=atoms, verbose=0, **options)).run()


@pytest.mark.parametrize("spin_squared", [None, 0, 2])
def test_nroots_gives_the_lowest_states_of_the_allowed_spins(spin_squared):
    cas = mcscf.CASCI(field_of(METHYLENE), 4, 4).set(natorb=True)
    wanted = dense_spectrum(qshard.load_molecule(cas), 4, spin_squared)[0]
    cas.fcisolver = FciSolver().set(nroots=4)
    (cas if spin_squared is None else cas.fix_spin_(ss=spin_squared)).run()
    assert cas.converged
    assert_allclose(cas.e_tot, wanted, atol=1e-5, rtol=0)
    (one, constant), two = cas.get_h1eff(), cas.get_h2eff()
    again = [constant + fci.direct_spin1.energy(one, two, vector, 4, 4) for vector in cas.ci]
    assert_allclose(again, cas.e_tot, atol=1e-9, rtol=0)


@pytest.mark.parametrize(
    "choose", [lambda cas: cas.state_average_([0.7, 0.3]), lambda cas: cas.state_specific_(1)]
)
def test_casscf_for_several_states_or_an_excited_one_ends_where_pyscf_s_does(choose):
    field = field_of("Li 0 0 0; H 0 0 2", basis="6-31g", symmetry="C2v")
    wanted, found = mcscf.CASSCF(field, 5, 2), mcscf.CASSCF(field, 5, 2).set(fcisolver=FciSolver())
    for cas in wanted, found:
        choose(cas.fix_spin_(0.5, 0)).run()
    assert found.converged and found.e_tot == pytest.approx(wanted.e_tot, abs=1e-5)
    assert_allclose(found.make_rdm1(), wanted.make_rdm1(), atol=5e-3, rtol=0)


def test_ranks_give_transition_matrices_of_states_that_are_too_large_to_hold():
    cas = mcscf.CASCI(field_of(METHYLENE), 3, 2)
    with FciSolver(storage="sector") as solver:
        integrals = cas.get_h1eff()[0], cas.get_h2eff(), 3, 2
        energies, states = solver.kernel(*integrals, nroots=3, max_memory=0)
        matrices = [solver.ci_matrix(state) for state in states[1:]]
        found = solver.trans_rdm12(*states[1:], 3, 2)
    assert_allclose(energies, fci.FCI(cas.mol).kernel(*integrals, nroots=3)[0], atol=1e-5, rtol=0)
    for part, wanted in zip(found, fci.direct_spin1.trans_rdm12(*matrices, 3, 2), strict=True):
        assert np.abs(wanted).max() > 0.1
        assert_allclose(part, wanted, atol=1e-12, rtol=0)
