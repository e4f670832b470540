"""A geometry takes a basis for each element or atom."""

import pytest
from pyscf import gto

import qshard
from qshard.chemistry import reference_energy

LIH, MIXED = "Li 0 0 0; H 0 0 1.6", {"Li": "sto-3g", "H": "6-31g"}
SHELLS = [[0, [1.2, 1.0]], [0, [0.2, 1.0]]]


@pytest.mark.parametrize(
    ("atoms", "basis", "keywords"),
    [
        (LIH, MIXED, {"basis": MIXED}),
        (LIH, {"default": "sto-3g", "h": "6-31g", "O": "cc-pvdz"}, {"basis": MIXED}),
        (LIH, {3: "sto-3g", 1: "6-31g"}, {"basis": MIXED}),
        (LIH, "Li: sto-3g, H: 6-31g", {"basis": MIXED}),
        (LIH, "H=6-31g(d,p) Li=sto-3g", {"basis": {"Li": "sto-3g", "H": "6-31g**"}}),
        (LIH, {"Li": "sto-3g", "H": SHELLS}, {}),
        ("H1 0 0 0; H2 0 0 0.7", {"H1": "6-31g", "H": "sto-3g"}, {}),
        ("Na 0 0 0; H 0 0 2", {"Na": "lanl2dz", "H": "sto-3g"}, {"ecp": {"Na": "lanl2dz"}}),
        ("Na 0 0 0; Cl 0 0 2.4", {"Na": "lanl2dz", "Cl": "sto-3g"}, {"ecp": {"Na": "lanl2dz"}}),
    ],
)
def test_the_energy_is_that_of_pyscf(atoms, basis, keywords):
    wanted = gto.M(atom=atoms, verbose=0, **{"basis": basis, **keywords}).RHF().kernel()
    found = reference_energy(qshard.load_molecule(atoms, basis=basis))
    assert found == pytest.approx(wanted, abs=1e-7, rel=0)


@pytest.mark.parametrize(
    ("basis", "cause"),
    [
        ({"Li": "sto-3g"}, "no entry for H"),
        ({"Li": "sto-3g", "H": None}, "no entry for H"),
        ("Li: sto-3g, H: 6-31g, h: 3-21g", "two entries"),
        ({"Li": "sto-3g", "H": "no-such-basis"}, "cannot build"),
        ({"Li": "sto-3g", "H": "gth-szv"}, "GTH"),
        (631, "cannot build"),
    ],
)
def test_a_basis_that_does_not_serve_is_refused(basis, cause):
    with pytest.raises(qshard.InputError, match=cause):
        qshard.load_molecule(LIH, basis=basis)
