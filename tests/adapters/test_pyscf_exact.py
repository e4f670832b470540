"""`FciSolver("exact")` against PySCF's own solver."""

import numpy as np
import pytest
from numpy.testing import assert_allclose
from pyscf import gto, mcscf

from qshard.adapters.pyscf import FciSolver

WATER = "O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59"


@pytest.fixture(scope="module")
def solver():
    with FciSolver("exact") as own:
        yield lambda **settings: FciSolver("exact", cluster=own._connection).set(**settings)


@pytest.mark.parametrize("max_memory", [4000, 1e-6])
def test_casci_has_each_state_and_its_density_matrices(max_memory, solver):
    field = gto.M(atom=WATER, symmetry=True, verbose=0).RHF().run()
    found, wanted = (mcscf.CASCI(field, 5, 6) for _ in range(2))
    found.fcisolver = solver(max_memory=max_memory)
    for cas in found, wanted:
        cas.fcisolver.set(nroots=2, wfnsym="B1", conv_tol=1e-14)
        cas.fix_spin_(shift=2, ss=2).run()
    assert isinstance(found.ci[0], np.ndarray) == (max_memory > 1)
    assert_allclose(found.e_tot, wanted.e_tot, rtol=0, atol=1e-10)
    for name in "make_rdm1s", "make_rdm2", "spin_square":
        ours, theirs = (getattr(x.fcisolver, name)(x.ci[1], 5, (3, 3)) for x in (found, wanted))
        assert_allclose(ours, theirs, rtol=0, atol=1e-6)


@pytest.mark.parametrize("max_memory", [4000, 1e-6])
def test_casscf_has_the_energy_and_forces_in_natural_orbitals(max_memory, solver):
    field = gto.M(atom="Li 0 0 0; H 0 0 1.6", basis="6-31g", verbose=0).RHF().run()
    wanted = mcscf.CASSCF(field, 2, 2).run(natorb=True)
    found = mcscf.CASSCF(field, 2, 2).run(natorb=True, fcisolver=solver(max_memory=max_memory))
    assert found.converged
    assert_allclose(found.e_tot, wanted.e_tot, rtol=0, atol=1e-7)
    assert_allclose(found.make_rdm1(), wanted.make_rdm1(), rtol=0, atol=1e-4)
    assert_allclose(*(x.nuc_grad_method().kernel() for x in (found, wanted)), rtol=0, atol=1e-5)
