"""Sources whose answer could only be guessed."""

import numpy as np
import pytest
from openfermion import MolecularData
from pyscf import ao2mo, gto, mcscf

import qshard
from qshard import InputError, chemistry
from qshard.api.targets import aim_at
from qshard.api.wanted import resolve


@pytest.mark.parametrize(
    "choose",
    [
        lambda cas: cas.state_specific_(1),
        lambda cas: cas.state_average_(),
        lambda cas: mcscf.state_average_mix_(cas, [cas.fcisolver, cas.fcisolver], [0.5, 0.5]),
        lambda cas: cas.fcisolver.set(nroots=3),
    ],
)
def test_a_cas_object_with_other_roots_has_a_hamiltonian_but_no_target(choose):
    cas = mcscf.CASCI(gto.M(atom="Li 0 0 0; H 0 0 1.6", verbose=0).RHF().run(), 2, 2)
    lowest = cas.kernel()[0]
    choose(cas)
    for options in {}, {"multiplicity": 3}, {"occupied": ([0], [1])}:
        molecule = qshard.load_molecule(qshard.load_molecule(cas), orbitals=[0, 1], **options)
        with pytest.raises(InputError, match="excited root"):
            chemistry.exact_energy(molecule)
        with pytest.raises(InputError, match="excited root"):
            aim_at(resolve(molecule), False, "interleaved")
    advised = mcscf.CASCI(cas._scf, cas.ncas, cas.nelecas).set(mo_coeff=cas.mo_coeff)
    assert chemistry.exact_energy(qshard.load_molecule(advised)) == pytest.approx(lowest, abs=1e-8)


@pytest.mark.parametrize(
    ("geometry", "multiplicity"),
    [("H 0 0 0; H 0 0 1", 1), ([("H", (0, 0, 0)), ("H", (0, 0, 1))], 2)],
)
def test_molecular_data_that_has_miscounted_needs_its_electrons(geometry, multiplicity):
    data = MolecularData(geometry, "sto-3g", multiplicity, filename="unused")
    data.one_body_integrals, data.two_body_integrals = np.diag([-1.0, 1.0]), np.zeros((2,) * 4)
    data.nuclear_repulsion = 0.5
    with pytest.raises(InputError, match="electrons="):
        qshard.load_molecule(data)
    found = chemistry.exact_energy(qshard.load_molecule(data, electrons=(1, 1)))
    assert found == pytest.approx(-1.5, abs=1e-10)


def test_molecular_data_that_counts_its_frozen_core_needs_its_electrons():
    atoms = [("Li", (0, 0, 0)), ("H", (0, 0, 1.6))]
    cas = mcscf.CASCI(gto.M(atom=atoms, verbose=0).RHF().run(), 5, 2).run()
    data = MolecularData(atoms, "sto-3g", 1, filename="unused")
    data.one_body_integrals, data.nuclear_repulsion = cas.get_h1eff()
    data.two_body_integrals = ao2mo.restore(1, cas.get_h2eff(), 5).transpose(0, 2, 3, 1)
    data.hf_energy = cas._scf.e_tot
    with pytest.raises(InputError, match=r"electrons=\(1, 1\)"):
        qshard.load_molecule(data)
    found = chemistry.exact_energy(qshard.load_molecule(data, electrons=(1, 1)))
    assert found == pytest.approx(cas.e_tot, abs=1e-8)


def test_molecular_data_with_a_core_potential_and_no_energy_needs_its_electrons(tmp_path):
    atoms = [("Na", (0, 0, 0)), ("H", (0, 0, 1.9))]
    field = gto.M(atom=atoms, basis="lanl2dz", ecp={"Na": "lanl2dz"}, verbose=0).RHF().run()
    own = qshard.load_molecule(field)
    data = MolecularData(atoms, "lanl2dz", 1, filename=str(tmp_path / "data"))
    data.nuclear_repulsion, data.one_body_integrals = own.constant, own.one_body[0]
    data.two_body_integrals = own.two_body[0].transpose(0, 2, 3, 1)
    with pytest.raises(qshard.InputError, match="lack the innermost shell"):
        qshard.load_molecule(data)
    assert qshard.load_molecule(data, electrons=(1, 1)).electrons == (1, 1)


def test_electrons_may_be_stated_beside_a_geometry_of_text(tmp_path):
    openfermion = pytest.importorskip("openfermion")
    data = openfermion.MolecularData("LiH", "sto-3g", 1, filename=str(tmp_path / "lih"))
    data.n_electrons, data.nuclear_repulsion = 4, 1.0
    data.one_body_integrals, data.two_body_integrals = -np.eye(3), np.zeros((3,) * 4)
    assert qshard.load_molecule(data).electrons == (2, 2)


def test_a_core_hamiltonian_may_take_no_argument():
    field = gto.M(atom="H 0 0 0; H 0 0 0.7", verbose=0).RHF().run()
    plain, shifted = qshard.load_molecule(field), field.get_hcore() + 0.5 * field.get_ovlp()
    field.get_hcore = lambda: shifted
    np.testing.assert_allclose(
        qshard.load_molecule(field).one_body - plain.one_body, [np.eye(2) / 2] * 2, 0, 1e-12
    )
