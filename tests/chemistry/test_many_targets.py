"""`solve`, `sweep` and `FciSolver` on awkward targets, against whole matrices from PySCF."""

from functools import partial

import numpy as np
import pytest
from pyscf import fci, gto, mcscf, symm
from pyscf.tools import fcidump

import qshard
from qshard.adapters.pyscf import FciSolver

pytestmark = pytest.mark.slow

BROKEN_BONDS = [
    *[("Be", "H", 9, 0, 1, None), ("B", "H", 15, 0, 0, None), ("B", "H", 11, 0, 2, None)],
    *[("C", "H", 12, 1, 0, None), ("C", "H", 14, 0, 3, None), ("N", "H", 16, 0, 2, None)],
    *[("N", "H", 9, 0, 0, None), ("O", "H", 8.5, 0, 1, None), ("O", "H", 13, 1, 2, None)],
    *[("F", "H", 18, 1, 1, None), ("F", "H", 10, 0, 0, None), ("N", "O", 15, 0, 1, (7, 6))],
    *[("N", "N", 12, 0, 0, (6, 6)), ("C", "N", 11, 0, 1, (5, 6))],
]
LINEAR = [
    *[("B", 0, 1, "E1x"), ("B", 0, 1, "E2"), ("B", 0, 3, "A2"), ("C", 0, 2, "E1y")],
    *[("C", 0, 2, "E2"), ("C", 0, 2, "A1"), ("C", 0, 2, "A2"), ("C", 0, 4, "A2")],
    *[("N", 0, 1, "A1"), ("N", 0, 1, "E2y"), ("N", 1, 2, "A1"), ("O", 0, 2, "A1")],
    *[("O", 1, 1, "A1"), ("O", 1, 3, "E1x")],
]
FILES = [
    *[("C 0 0 0; C 0 0 1.3", 0, 6, 6), ("C 0 0 0; C 0 0 1.7", 0, 4, 4)],
    *[("N 0 0 0; N 0 0 2.4", 0, 6, 6), ("N 0 0 0; N 0 0 1.8", 0, 2, 2)],
    *[("B 0 0 0; N 0 0 1.3", 0, 6, 5), ("Be 0 0 0; O 0 0 2.2", 0, 4, 4)],
    *[("C 0 0 0; H 0 1 0.4; H 0 -1 0.4", 0, 2, 2), ("N 0 0 0; H 0 0.8 0.6; H 0 -0.8 0.6", 1, 5, 5)],
    *[("O 0 0 0; H 0 1.7 1.3; H 0 -1.7 1.3", 0, 4, 4), ("O 0 0 0; O 0 0 1.6", 2, 8, 6)],
]
CUTTING_A_SHELL = {("N 0 0 0; N 0 0 1.8", 2), ("Be 0 0 0; O 0 0 2.2", 4)}
NOT_OF_ISYM_1 = {("N 0 0 0; H 0 0.8 0.6; H 0 -0.8 0.6", 1): 2, ("O 0 0 0; O 0 0 1.6", 2): 1}
"""The irreps of lowest states that PySCF's constant ISYM does not name, so the user must."""
OBJECTS = [
    *[("N 0 0 0; H 0 0.8 0.6; H 0 -0.8 0.6", 1, 5, 3, name) for name in ("A2", "B2")],
    *[("C 0 0 0; H 0 1 0.6; H 0 -1 0.6", 0, 6, 2, name) for name in ("A1", "A2", "B1")],
    *[("O 0 0 0; H 0 1.5 1.2; H 0 -1.5 1.2", 0, 6, spin, "B2") for spin in (0, 2, 4)],
]


def field_of(atoms, **options):
    field = gto.M(atom=atoms, verbose=0, **options).RHF().run(conv_tol=1e-11)
    return field if field.converged else field.newton().run().undo_soscf()


def lowest(one, two, constant, electrons, orbsym=None, irrep=None, turn=None, momentum=None):
    """With S = Sz, and perhaps an Abelian irrep and the |Lz| of the generator `turn`."""
    shape = len(one), electrons
    addresses, matrix = fci.direct_spin1.pspace(one, two, *shape, np=10**4)
    order, units = np.argsort(addresses), np.eye(len(matrix))
    spin = (electrons[0] - electrons[1]) / 2
    wrong = np.array([fci.spin_op.contract_ss(x, *shape).ravel() for x in units])
    wrong -= spin * (spin + 1) * units
    if irrep is not None:
        allowed = np.hstack(fci.direct_spin1_symm.sym_allowed_indices(electrons, orbsym, irrep))
        wrong += np.diag(~np.isin(range(len(units)), allowed))
    if turn is not None:
        lz = np.array([fci.direct_nosym.contract_1e(turn, x, *shape).ravel() for x in units])
        wrong += np.linalg.matrix_power(lz.T @ lz - momentum**2 * units, 2)
    values, vectors = np.linalg.eigh(wrong)
    basis = vectors[:, values < 1e-3]
    return constant + np.linalg.eigvalsh(basis.T @ matrix[np.ix_(order, order)] @ basis)[0]


def integrals_of(cas):
    one, core = cas.get_h1eff()
    return one, cas.get_h2eff(), core


def check(molecule, wanted, folder):
    found = qshard.solve(molecule, run=folder / "run", ansatz="adapt", threads=1)
    (row,) = qshard.sweep([molecule], run=folder / "sweep", ansatz="adapt", threads=1)
    for each in found, row:
        assert each.exact_energy == pytest.approx(wanted, abs=1e-6)
        assert each.converged, each.doubt
        assert each.energy == pytest.approx(wanted, abs=1.6e-3)


def check_solver(cas, wanted, wfnsym=None, spin=None):
    with FciSolver() as cas.fcisolver:
        cas.fcisolver.wfnsym, cas.fcisolver.spin = wfnsym, spin
        excess = cas.nelecas[0] - cas.nelecas[1] if spin is None else spin
        cas.fix_spin_(ss=excess * (excess + 2) / 4).kernel()
    assert cas.converged and cas.e_tot == pytest.approx(wanted, abs=2e-5)


@pytest.mark.parametrize(("first", "second", "distance", "charge", "spin", "space"), BROKEN_BONDS)
def test_a_broken_bond(first, second, distance, charge, spin, space, tmp_path):
    atoms = f"{first} 0 0 0; {second} 0 0 {distance}"
    molecule = qshard.load_molecule(atoms, charge=charge, spin=spin, active_space=space)
    integrals = molecule.one_body[0], molecule.two_body[0], molecule.constant
    check(molecule, lowest(*integrals, molecule.electrons), tmp_path)
    field = field_of(atoms, charge=charge, spin=spin + 2)
    cas = mcscf.CASCI(field, molecule.orbitals, molecule.electrons)
    check_solver(cas, lowest(*integrals_of(cas), cas.nelecas))


@pytest.mark.parametrize(("atom", "charge", "multiplicity", "irrep"), LINEAR)
def test_a_linear_molecule_by_irrep(atom, charge, multiplicity, irrep, tmp_path):
    atoms, name = f"{atom} 0 0 0; H 0 0 1.15", irrep + "x" * (irrep == "E2")
    system = gto.M(atom=atoms, charge=charge, spin=multiplicity - 1, symmetry=True, verbose=0)
    bare = system.RHF().run(max_cycle=0, init_guess="1e")  # Its orbitals are cylindrical.
    cas = mcscf.CASCI(bare, system.nao, system.nelec)
    orbitals, number = bare.mo_coeff, symm.irrep_name2id("Coov", name)
    turn = orbitals.T @ system.intor("int1e_cg_irxp")[2] @ orbitals
    momentum = int(name[1]) if name[0] == "E" else 0
    labels = np.array(bare.get_orbsym()) % 10, number % 10, turn, momentum
    wanted = lowest(*integrals_of(cas), system.nelec, *labels)
    options = {"charge": charge, "multiplicity": multiplicity, "irrep": irrep}
    check(qshard.load_molecule(atoms, **options), wanted, tmp_path)
    check_solver(cas, wanted, name)


@pytest.mark.parametrize(("atoms", "spin", "electrons", "orbitals"), FILES)
def test_an_active_space_of_a_file(atoms, spin, electrons, orbitals, tmp_path):
    field = field_of(atoms, basis="6-31g", spin=spin, symmetry=True)
    fcidump.from_scf(field, str(tmp_path / "FCIDUMP"))
    cas = mcscf.casci.CASCI(field, orbitals, electrons)
    wanted = lowest(*integrals_of(cas), cas.nelecas)
    load = partial(qshard.load_molecule, tmp_path / "FCIDUMP", active_space=(electrons, orbitals))
    if (atoms, orbitals) in CUTTING_A_SHELL:
        with pytest.raises(qshard.InputError, match="only some of the degenerate orbitals"):
            load()
    else:
        if irrep := NOT_OF_ISYM_1.get((atoms, spin)):
            with pytest.raises(qshard.InputError, match=f"Give --irrep {irrep} for that state"):
                qshard.solve(load(), run=tmp_path / "unclear")
        check(load(irrep=irrep), wanted, tmp_path)
    check_solver(cas, wanted)


@pytest.mark.parametrize(("atoms", "own_spin", "electrons", "spin", "irrep"), OBJECTS)
def test_a_cas_object(atoms, own_spin, electrons, spin, irrep, tmp_path):
    field = field_of(atoms, basis="6-31g", spin=own_spin, symmetry=True)
    cas = mcscf.CASCI(field, 6, electrons)
    cas.fcisolver.spin, cas.wfnsym = spin, irrep
    labels = (
        np.array(field.get_orbsym()[cas.ncore : cas.ncore + 6]),
        symm.irrep_name2id("C2v", irrep),
    )
    counts = (electrons + spin) // 2, (electrons - spin) // 2
    wanted = lowest(*integrals_of(cas), counts, *labels)
    check(qshard.load_molecule(cas), wanted, tmp_path)
    check_solver(mcscf.CASCI(field, 6, electrons), wanted, irrep, spin)
