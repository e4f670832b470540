"""An active space takes part of a degenerate shell only where it cannot matter which part."""

import numpy as np
import pytest
from pyscf import gto, mcscf, pbc
from pyscf.tools import fcidump
from scipy.spatial.transform import Rotation

import qshard
from qshard.chemistry import exact_energy

CORNERS = 0.629118 * np.array([(1, 1, 1), (-1, -1, 1), (1, -1, -1), (-1, 1, -1)])
METHANE = [("C", np.zeros(3)), *(("H", each) for each in CORNERS)]
LITHIUM_HYDRIDE = [("Li", np.zeros(3)), ("H", np.array([0, 0, 1.6]))]
NITROGEN = [("N", np.zeros(3)), ("N", np.array([0, 0, 1.4]))]


def text(atoms, angles=(0.3, 0.7, 1.1), digits=6):
    turn = Rotation.from_euler("xyz", angles)
    return "; ".join(" ".join([x, *map(str, turn.apply(at).round(digits))]) for x, at in atoms)


def mole(atoms):
    return gto.M(atom=atoms, verbose=0)


@pytest.mark.parametrize(
    ("source", "choice"),
    [
        (text(METHANE, (0, 0, 0)), {"active_space": (4, 4)}),
        (text(METHANE), {"active_space": (4, 4)}),
        (text(METHANE, digits=3), {"active_space": (4, 4)}),
        (text(METHANE), {"active_space": (2, 4)}),
        (text(METHANE), {"orbitals": [2, 3, 4, 5]}),
        (mole(text(METHANE)), {"active_space": (4, 4)}),
        (mole(text(METHANE)).UHF(), {"active_space": (4, 4)}),
        (text(NITROGEN), {"active_space": (2, 2)}),
    ],
    ids=["upright", "turned", "rough", "one shell", "list", "Mole", "unsolved", "two pairs"],
)
def test_a_cut_that_matters_is_refused(source, choice):
    with pytest.raises(qshard.InputError, match="only some of the degenerate orbitals"):
        qshard.load_molecule(source, **choice)


def test_the_refusal_names_a_size_that_is_taken():
    with pytest.raises(qshard.InputError, match=r"2,3,4 and of 5,6,7|5,6,7 and of 2,3,4") as error:
        qshard.load_molecule(text(METHANE), active_space=(4, 4))
    assert "--active-space 6,6 " in str(error.value)


@pytest.mark.parametrize(
    ("atoms", "choice"),
    [
        (METHANE, {"active_space": (6, 6)}),
        (METHANE, {"avas": "C 2p"}),
        (LITHIUM_HYDRIDE, {"active_space": (2, 3)}),
        ([("Be", np.zeros(3))], {"active_space": (2, 2)}),
    ],
)
def test_what_is_taken_does_not_depend_on_how_the_molecule_lies(atoms, choice):
    upright, turned = (
        exact_energy(qshard.load_molecule(text(atoms, angles, 12), **choice))
        for angles in ((0, 0, 0), (0.3, 0.7, 1.1))
    )
    assert turned == pytest.approx(upright, abs=1e-7, rel=0)


def solved(_):
    return mole(text(METHANE)).RHF().run(conv_tol=1e-12)


def fcidump_of(folder, atoms=METHANE):
    field = mole(text(atoms)).RHF().run(conv_tol=1e-12)
    fcidump.from_scf(field, str(folder / "FCIDUMP"))
    return folder / "FCIDUMP"


def helium_crystal(_):
    """Its p bands are degenerate at the zone's centre."""
    cell = pbc.M(atom="He 0 0 0", a=3 * np.eye(3), basis="cc-pvdz", verbose=0)
    return cell.KRHF(kpts=cell.make_kpts([1, 1, 1])).density_fit("weigend").run()


@pytest.mark.parametrize(
    ("make", "size", "whole"),
    [
        (solved, (4, 4), (6, 6)),
        (lambda _: mole(text(METHANE)).UHF().run(), (4, 4), (6, 6)),
        (fcidump_of, (4, 4), (6, 6)),
        (lambda _: qshard.load_molecule(text(METHANE)), (4, 4), (6, 6)),
        (lambda _: qshard.load_molecule(mole(text(METHANE)).UHF().run()), (2, 4), (6, 6)),
        (lambda _: mole(text(METHANE)).GHF(), (4, 8), (6, 12)),
        (lambda _: mole(text(METHANE)).GHF().run(), (4, 8), (6, 12)),
        (helium_crystal, (2, 3), (2, 5)),
    ],
    ids=["RHF", "UHF", "FCIDUMP", "Molecule", "two spins", "unsolved GHF", "GHF", "k-points"],
)
def test_no_source_s_shell_is_cut_by_a_size(make, size, whole, tmp_path):
    source, way_out = make(tmp_path), "--active-space {},{} ".format(*whole)
    with pytest.raises(qshard.InputError, match=f"some of the degenerate orbitals.*{way_out}"):
        qshard.load_molecule(source, active_space=size)
    assert sum(qshard.load_molecule(source, active_space=whole).electrons) == whole[0]


def test_a_list_chooses_only_among_orbitals_that_the_caller_has_brought(tmp_path):
    field, chosen = solved(None), [3, 4, 5, 6]
    fcidump.from_scf(field, str(tmp_path / "FCIDUMP"))
    for source in field, tmp_path / "FCIDUMP":
        found = exact_energy(qshard.load_molecule(source, orbitals=chosen))
        assert found == pytest.approx(mcscf.CASCI(field, 4, 4).kernel()[0], abs=1e-9, rel=0)
    with pytest.raises(qshard.InputError, match="degenerate"):
        qshard.load_molecule(qshard.load_molecule(text(METHANE)), orbitals=chosen)


def test_sorted_orbitals_are_not_judged_by_their_old_energies():
    field = solved(None)
    field.mo_coeff = field.mo_coeff[:, [0, 2, 1, 3, 4, 5, 6, 8, 7]]
    found = exact_energy(qshard.load_molecule(field, active_space=(4, 4)))
    assert found == pytest.approx(mcscf.CASCI(field, 4, 4).kernel()[0], abs=1e-9, rel=0)


def test_one_pi_pair_of_an_fcidump_may_be_cut(tmp_path):
    found, own = (
        exact_energy(qshard.load_molecule(source, active_space=(2, 3)))
        for source in (fcidump_of(tmp_path, LITHIUM_HYDRIDE), text(LITHIUM_HYDRIDE))
    )
    assert found == pytest.approx(own, abs=1e-7, rel=0)
