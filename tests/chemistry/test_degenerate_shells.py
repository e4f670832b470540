"""An active space takes part of a degenerate shell only where it cannot matter which part."""

import numpy as np
import pytest
from pyscf import gto, mcscf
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


def test_a_mean_field_s_own_orbitals_have_the_energy_of_its_casci(caplog):
    field = mole(text(METHANE)).RHF().run()
    found = exact_energy(qshard.load_molecule(field, active_space=(4, 4)))
    assert found == pytest.approx(mcscf.CASCI(field, 4, 4).kernel()[0], abs=1e-9, rel=0)
    assert "hold only for this mean field" in caplog.text
