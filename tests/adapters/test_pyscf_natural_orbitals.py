"""A state without a CI matrix follows its CAS object into natural orbitals."""

import numpy as np
import pytest
from pyscf import ao2mo, gto, mcscf

from qshard.adapters.pyscf import FciSolver


@pytest.mark.parametrize("states", [1, 2])
def test_the_state_keeps_its_energy_in_natural_orbitals(states):
    water = gto.M(atom="O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59", symmetry=True, verbose=0)
    cas = mcscf.CASSCF(water.RHF().run(), 3, 4).set(natorb=True, fcisolver=FciSolver())
    cas.fcisolver.set(wfnsym="B1", max_memory=1e-6)
    if states > 1:
        cas.state_average_([1 / states] * states)
    cas.run()
    assert not isinstance(cas.ci[0] if states > 1 else cas.ci, np.ndarray)
    (one_body, core), two_body = cas.get_h1eff(), ao2mo.restore(1, cas.get_h2eff(), 3)
    one, two = cas.fcisolver.make_rdm12(cas.ci, 3, cas.nelecas)
    energy = core + np.vdot(one_body, one) + np.vdot(two_body, two) / 2
    assert energy == pytest.approx(cas.e_tot, abs=1e-8, rel=0)
