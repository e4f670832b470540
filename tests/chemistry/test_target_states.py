"""The survey, the start and the exact energy of a target, against dense matrices from PySCF."""

import numpy as np
import pytest
from msgspec.structs import replace
from pyscf import fci, gto, mcscf
from pyscf.tools import fcidump

import qshard
from qshard import chemistry
from qshard.chemistry.point_groups import PointGroup, Target
from qshard.chemistry.states import survey
from qshard.chemistry.states.evidence import Expectation
from qshard.chemistry.states.start import leading_ansatz
from qshard.chemistry.yardsticks import yardstick

WATER = "O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59"


def cas_of(atoms, orbitals, electrons, **options):
    field = gto.M(atom=atoms, basis="6-31g", verbose=0, **options).RHF().run(conv_tol=1e-11)
    return mcscf.CASCI(field, orbitals, electrons)


def spectrum(molecule):
    """Every energy, with its multiplicity."""
    shape = molecule.orbitals, molecule.electrons
    integrals = molecule.one_body[0], molecule.two_body[0]
    addresses, matrix = fci.direct_spin1.pspace(*integrals, *shape, np=10**4)
    energies, vectors = np.linalg.eigh(matrix)
    states = vectors[np.argsort(addresses)].T.copy()
    spins = [round(fci.spin_square(each, *shape)[1]) for each in states[:40]]
    return molecule.constant + energies[:40], np.array(spins)


@pytest.mark.parametrize("multiplicity", [1, 3, 5])
@pytest.mark.parametrize("irrep", ["A1", "A2", "B1", "B2"])
def test_each_spin_and_irrep_has_the_energy_that_pyscf_gives_it(multiplicity, irrep):
    cas = cas_of(WATER, 6, (3 + multiplicity // 2, 3 - multiplicity // 2), symmetry=True)
    cas.fcisolver.wfnsym, cas.fcisolver.nroots = irrep, 8
    cas.run()
    spins = [round(fci.spin_square(each, 6, cas.nelecas)[1]) for each in cas.ci]
    wanted = cas.e_tot[spins.index(multiplicity)]
    options = {"active_space": (6, 6), "multiplicity": multiplicity, "irrep": irrep.lower()}
    molecule = qshard.load_molecule(cas._scf, **options)
    assert chemistry.exact_energy(molecule) == pytest.approx(wanted, abs=1e-7)
    assert survey.lowest_levels(molecule)[0].estimate == pytest.approx(wanted, abs=1e-7)
    group = molecule.point_group
    assert group.irrep_name(group.irrep_of(*chemistry.reference_occupation(molecule))) == irrep


@pytest.mark.parametrize(
    ("irrep", "ss"), [("A1g", 0), ("E2gx", 0), ("E2gy", 0), ("E2ux", 2), ("E1gx", 0)]
)
def test_a_linear_molecule_keeps_its_angular_momentum_whatever_the_orbitals_signs(irrep, ss):
    cas = cas_of("N 0 0 0; N 0 0 1.2", 6, (3 + ss // 2, 3 - ss // 2), symmetry=True)
    cas.fcisolver.wfnsym = irrep.replace("x", "y")  # For E2gx, PySCF falls to the ground state.
    wanted = cas.fix_spin_(1.0, ss).kernel()[0]
    cas.fcisolver.wfnsym = irrep
    cas.mo_coeff = cas.mo_coeff * np.where(np.arange(cas.mo_coeff.shape[1]) == 5, -1, 1)
    molecule = qshard.load_molecule(cas)
    assert chemistry.exact_energy(molecule) == pytest.approx(wanted, abs=1e-6)
    assert survey.lowest_levels(molecule)[0].estimate == pytest.approx(wanted, abs=1e-6)


def test_a_large_space_is_projected_too():
    cas = cas_of("C 0 0 0; H 0 0.99 0.6; H 0 -0.99 0.6", 9, 6, symmetry=True)
    cas.fcisolver.wfnsym = "B1"
    wanted = cas.fix_spin_(1.0, 0).kernel()[0]
    molecule = qshard.load_molecule(cas)
    assert chemistry.determinant_count(molecule) > 5000
    assert chemistry.exact_energy(molecule) == pytest.approx(wanted, abs=1e-7)
    assert chemistry.exact_energy(replace(molecule, target=Target())) < wanted - 0.05
    level = survey.lowest_levels(molecule)[0]
    assert not level.space.is_exact and level.least < wanted < level.most < wanted + 1e-3


@pytest.mark.parametrize("angle", [0, 1e-9, 1e-6, 1e-3, 0.4])
def test_the_lowest_state_does_not_depend_on_how_degenerate_orbitals_are_mixed(angle):
    cas = cas_of("B 0 0 0; N 0 0 1.28", 6, 6, symmetry=True)
    pair = [k for k in range(3, 9) if cas.mo_coeff.orbsym[k] in (2, 3)][:2]
    turned, (cos, sin) = np.array(cas.mo_coeff), (np.cos(angle), np.sin(angle))
    turned[:, pair] = turned[:, pair] @ [[cos, sin], [-sin, cos]]
    cas.mo_coeff = turned
    molecule = replace(qshard.load_molecule(cas), target=Target())
    energies, spins = spectrum(molecule)
    level = survey.lowest_levels(molecule)[0]
    assert level.estimate == pytest.approx(energies[0], abs=1e-6)
    assert level.molecule.target.multiplicity == spins[0]


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
def test_the_leading_excitations_prepare_the_state(order):
    molecule = qshard.load_molecule("H 0 0 0; H 0 0 2.4; H 0 1 4.5; H 1 0 7; H 0 0 9", spin=1)
    level = survey.lowest_levels(molecule)[0]
    first, start = leading_ansatz(level, order, 0.95)
    matrix = qshard.ci_matrix(start.circuit, first, start.params, spin_order=order, ranks=1)
    exact = fci.direct_spin1.kernel(molecule.one_body[0], molecule.two_body[0], 5, (3, 2))[1]
    assert (exact**2).max() < 0.5 and np.vdot(matrix, exact) ** 2 > 0.949


@pytest.mark.parametrize(("isym", "irrep"), [(1, "A1"), (2, "B1"), (3, "B2")])
def test_isym_chooses_the_state_of_an_fcidump(isym, irrep, tmp_path):
    cas = cas_of(WATER, 5, 7, symmetry=True, charge=1, spin=1)
    cas.fcisolver.wfnsym = irrep
    path = tmp_path / "FCIDUMP"
    fcidump.from_mcscf(cas.run(), str(path), molpro_orbsym=True)
    chosen = qshard.load_molecule(path, irrep=isym)
    as_molpro_writes = path.read_text().replace("\n  ISYM=1", f",\n  ISYM={isym}")
    assert qshard.load_molecule(path, active_space=(5, 4), irrep=isym).target.irrep == isym - 1
    if isym > 1:  # Only PySCF's constant 1 says nothing.
        path.write_text(path.read_text().replace("ISYM=1", f"ISYM={isym}"))
        energy = chemistry.exact_energy(qshard.load_molecule(path))
        assert energy == pytest.approx(cas.e_tot, abs=1e-7)
        assert qshard.load_molecule(path, active_space=(5, 4)).target.irrep == isym - 1
    path.write_text(as_molpro_writes)
    for molecule in chosen, qshard.load_molecule(path):
        assert chemistry.exact_energy(molecule) == pytest.approx(cas.e_tot, abs=1e-7)
    assert qshard.load_molecule(path, active_space=(5, 4)).target.irrep == isym - 1


def test_ccsd_t_is_no_yardstick_for_an_open_shell_singlet(caplog):
    molecule = qshard.load_molecule(WATER, active_space=(4, 4), multiplicity=1, irrep="B1")
    assert yardstick(molecule, exact=False) == (None, None)
    assert "several determinants" in caplog.text


@pytest.mark.parametrize(
    ("source", "options", "cause"),
    [
        (WATER, {"irrep": "B1g"}, "its irreps are A1, A2, B1, B2"),
        (WATER, {"irrep": "B1", "occupied": ([0, 1, 2, 3, 4],) * 2}, "do not have the symmetry"),
        ("lih", {"multiplicity": 2}, "no multiplicity 2, only 1, 3, 5"),
        ("hubbard 4", {"irrep": "A1"}, "no symmetry labels"),
    ],
)
def test_a_state_that_cannot_be_is_refused(source, options, cause):
    with pytest.raises(qshard.InputError, match=cause):
        qshard.load_molecule(source, **options)


def test_irreps_have_the_names_and_numbers_of_pyscf():
    from pyscf import symm

    tables = {name: table.values() for name, table in symm.param.IRREP_ID_TABLE.items()}
    tables |= {"Dooh": [*range(8), *range(10, 18), 21], "Coov": [*range(4), *range(10, 14), 20]}
    for name, numbers in tables.items():
        group = PointGroup(name, ())
        for number in numbers:
            assert group.irrep_number(symm.irrep_id2name(name, number)) == number


def test_each_kind_of_evidence_can_fail():
    expected = Expectation(-1.0, (0.0, 0.2))
    assert expected.doubt(-1.001, 1e-6, 0.0, 1e-5) is None
    assert "variance" in expected.doubt(-1.001, 1e-3, 0.0, 1e-5)
    assert "another spin" in expected.doubt(-1.001, 1e-6, 0.1, 1e-5)
    assert "too high" in expected.doubt(-0.9, 0.0, 0.0, 1e-5)
