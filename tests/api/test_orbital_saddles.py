"""The orbitals of a symmetric geometry do not relax to a saddle, whatever states are wanted."""

import pytest
from pyscf import gto, mcscf

import qshard
from qshard.api import relaxation
from qshard.chemistry import active_irreps
from qshard.chemistry.pyscf_import import single_threaded_pyscf

WATER = "O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692"
HYDROXYL = "O 0 0 0; H 0 0 0.97"


def held_by_symmetry(atoms, space, states, spin):
    """PySCF's CASSCF, which keeps the irreps that Hartree-Fock's order gives the active space."""
    with single_threaded_pyscf("these tests"):
        field = gto.M(atom=atoms, basis="6-31g", spin=spin, symmetry="C2v", verbose=0).RHF().run()
        cas = mcscf.CASSCF(field, space[1], space[0])
        if states > 1:
            cas.fcisolver = mcscf.casci.fci.direct_spin1.FCI(field.mol)
            cas.fix_spin_(ss=0).state_average_([1 / states] * states)
        return cas.run().e_tot


@pytest.mark.parametrize(
    ("atoms", "space", "states", "choices", "is_small", "gain"),
    [
        (WATER, (4, 4), 1, {}, True, 0.037),
        (WATER, (4, 4), 1, {"irrep": "A1"}, True, 0.037),
        (WATER, (4, 4), 2, {}, True, 0.014),
        (WATER, (4, 4), 1, {}, False, 0.037),
        (WATER, (4, 5), 1, {"spin": 2}, False, 0.018),
        (WATER, (6, 6), 2, {}, False, 0.017),
        (HYDROXYL, (5, 5), 1, {"spin": 1, "irrep": "E1y"}, False, 0.020),
    ],
)
def test_a_geometry_leaves_the_saddle(
    atoms, space, states, choices, is_small, gain, tmp_path, cluster, monkeypatch
):
    monkeypatch.setattr(active_irreps, "is_exact_quick", lambda _: is_small)
    molecule = qshard.load_molecule(atoms, basis="6-31g", active_space=space, **choices)
    where = {"run": tmp_path, "cluster": cluster, "threads": 1}
    found = qshard.solve(molecule, states=states, optimize_orbitals=True, **where)
    assert found.converged and choices.get("irrep", "") in found.state
    saddle = held_by_symmetry(atoms, space, states, choices.get("spin", 0))
    assert found.energies.mean() < saddle - gain
    monkeypatch.delattr(relaxation, "stable_order")
    assert qshard.solve(molecule, **where).status.energy == found.status.energy


def test_a_geometry_that_an_earlier_release_began_keeps_its_orbitals(
    tmp_path, cluster, monkeypatch
):
    molecule = qshard.load_molecule(WATER, active_space=(4, 4))
    same = {"optimize_orbitals": True, "run": tmp_path, "cluster": cluster}
    with monkeypatch.context() as earlier:
        earlier.setattr(active_irreps, "has_pyscf", lambda: False)
        before = qshard.solve(molecule, **same).energy
    assert qshard.solve(molecule, **same).energy == before > -75
