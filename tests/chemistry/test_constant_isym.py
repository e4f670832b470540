"""PySCF writes ISYM=1 for every state, so only its orbitals can tell which one it had."""

import pytest
from pyscf import gto, mcscf
from pyscf.tools import fcidump

import qshard
from qshard import chemistry


def amino_radical(**electrons):
    system = gto.M(atom="N 0 0 0; H 0 0.8 0.6; H 0 -0.8 0.6", spin=1, symmetry=True, verbose=0)
    return system.RHF().run(irrep_nelec=electrons)


def written(cas, path):
    fcidump.from_mcscf(cas, str(path), molpro_orbsym=True)
    return path


@pytest.mark.parametrize("kind", [mcscf.CASCI, mcscf.CASSCF])
@pytest.mark.parametrize("electrons", [{}, {"A1": (3, 2), "B1": (1, 1), "B2": (1, 1)}])
def test_the_state_for_which_the_orbitals_were_made_is_found(kind, electrons, tmp_path, caplog):
    cas = kind(amino_radical(**electrons), 6, 7).run()
    molecule = qshard.load_molecule(written(cas, tmp_path / "FCIDUMP"))
    assert chemistry.exact_energy(molecule) == pytest.approx(cas.e_tot, abs=1e-7)
    assert ("ISYM=1" in caplog.text) == (not electrons)


@pytest.fixture(scope="module")
def two_states():
    field = amino_radical()
    ground, excited = (mcscf.CASCI(field, 4, 5) for _ in range(2))
    excited.fcisolver.wfnsym = "A1"
    return ground.run(), excited.run()


def test_two_states_in_the_same_orbitals_have_the_same_file(two_states, tmp_path):
    ground, excited = (qshard.load_molecule(written(each, tmp_path / "F")) for each in two_states)
    assert two_states[1].e_tot > two_states[0].e_tot + 0.05
    assert (ground.target, ground.point_group) == (excited.target, excited.point_group)
    assert ground.two_body == pytest.approx(excited.two_body, abs=1e-12, rel=0)
    assert ground.one_body == pytest.approx(excited.one_body, abs=1e-12, rel=0)


@pytest.mark.xfail(strict=True, reason="the ground state has the same file")
def test_a_symmetric_state_in_the_ground_state_s_orbitals_is_found(two_states, tmp_path):
    molecule = qshard.load_molecule(written(two_states[1], tmp_path / "FCIDUMP"))
    assert chemistry.exact_energy(molecule) == pytest.approx(two_states[1].e_tot, abs=1e-7)
