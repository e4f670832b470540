"""The orbitals of a symmetric geometry do not relax to a saddle, whatever states are wanted."""

import numpy as np
import pytest
from pyscf import gto, mcscf

import qshard
from qshard.api import relaxation
from qshard.api.wanted import resolve
from qshard.chemistry import active_irreps
from qshard.chemistry.pyscf_import import single_threaded_pyscf

WATER = "O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692"
FORMALDEHYDE = "C 0 0 -0.5297; O 0 0 0.677; H 0 0.9349 -1.1153; H 0 -0.9349 -1.1153"
ETHYLENE = "C 0 0 0.6695; C 0 0 -0.6695;" + ";".join(
    f"H 0 {y} {z}" for y in (0.9289, -0.9289) for z in (1.2321, -1.2321)
)
HYDROXYL = "O 0 0 0; H 0 0 0.97"


def held_by_symmetry(atoms, space, states, spin, orbitals=None, group="C2v"):
    """PySCF's CASSCF, which keeps the irreps that Hartree-Fock's order gives the active space."""
    with single_threaded_pyscf("these tests"):
        field = gto.M(atom=atoms, basis="6-31g", spin=spin, symmetry=group, verbose=0).RHF().run()
        cas = mcscf.CASSCF(field, space[1], space[0])
        if states > 1:
            cas.fcisolver = mcscf.casci.fci.direct_spin1.FCI(field.mol)
            cas.fix_spin_(ss=0).state_average_([1 / states] * states)
        return cas.kernel(orbitals)[0]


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
    breaks_symmetry = is_small and states == 2  # PySCF then finds 3 mHa more without the group.
    assert found.status.converged and choices.get("irrep", "") in found.state
    assert "saddle" in found.doubt if breaks_symmetry else found.converged
    saddle = held_by_symmetry(atoms, space, states, choices.get("spin", 0))
    assert found.energies.mean() < saddle - gain
    monkeypatch.delattr(relaxation, "stable_order")
    assert qshard.solve(molecule, **where).status.energy == found.status.energy


@pytest.mark.parametrize(
    ("atoms", "states", "least_gain"),
    [(FORMALDEHYDE, 2, 0), (FORMALDEHYDE, 3, 0), (WATER, 3, 0.019)],
)
def test_a_large_space_is_judged_in_relaxed_orbitals(atoms, states, least_gain, monkeypatch):
    """In the natural orbitals, formaldehyde's exchanges lost 5 and 10 mHa, and water had none."""
    monkeypatch.setattr(active_irreps, "is_exact_quick", lambda _: False)
    molecule = qshard.load_molecule(atoms, basis="6-31g", active_space=(6, 6))
    question, found, _ = relaxation.first_orbitals(resolve(molecule, states), None)
    if least_gain:
        end = held_by_symmetry(atoms, (6, 6), states, 0, found.basis.mo_coeff)
        assert end < held_by_symmetry(atoms, (6, 6), states, 0) - least_gain
    else:
        assert question.system.point_group == molecule.point_group


@pytest.mark.parametrize("is_solved", [False, True])
def test_a_run_sets_out_from_the_natural_orbitals_that_reach_the_gain(
    is_solved, tmp_path, cluster, monkeypatch
):
    """From Hartree-Fock's orbitals, triplet formaldehyde relaxes to a higher minimum."""
    monkeypatch.setattr(active_irreps, "is_exact_quick", lambda _: False)
    field = gto.M(atom=FORMALDEHYDE, basis="6-31g", spin=2, verbose=0).RHF().run()
    source, own = (field, {}) if is_solved else (FORMALDEHYDE, {"basis": "6-31g", "spin": 2})
    where = {"run": tmp_path, "cluster": cluster, "threads": 1}
    molecule = qshard.load_molecule(source, active_space=(6, 6), **own)
    found = qshard.solve(molecule, optimize_orbitals=True, **where)
    assert found.converged and found.reference_energy == pytest.approx(field.e_tot, abs=1e-7)
    assert found.energy < held_by_symmetry(FORMALDEHYDE, (6, 6), 1, 2) - 0.025
    monkeypatch.delattr(relaxation, "stable_order")
    field.mo_coeff = field.mo_coeff * (-1) ** np.arange(len(field.mo_coeff))
    again = qshard.load_molecule(source, active_space=(6, 6), **own)
    assert qshard.solve(again, **where).status.energy == found.status.energy
    with pytest.raises(qshard.InputError, match="was started with another"):
        qshard.solve(qshard.load_molecule(source, orbitals=[4, 6, 7, 8, 9, 10], **own), **where)


@pytest.mark.parametrize("length", [4.5, 6.5])
def test_nearly_empty_active_orbitals_settle(length, cluster, tmp_path):
    atoms = f"H 0 0 0; H 0 0 {length}"
    molecule = qshard.load_molecule(atoms, basis="cc-pvdz", active_space=(2, 4))
    found = qshard.exact(molecule, optimize_orbitals=True, steps=300, run=tmp_path, cluster=cluster)
    cas = mcscf.CASSCF(gto.M(atom=atoms, basis="cc-pvdz", verbose=0).RHF().run(), 4, 2)
    assert found.converged and found.energies[0] < cas.fix_spin_(ss=0).kernel()[0] + 1e-5
    assert qshard.to_casscf(tmp_path, cluster=cluster).converged


def test_a_weakly_correlated_orbital_is_tried_too(monkeypatch):
    """Ethylene's best exchange has under a quarter of its rival's correlation."""
    molecule = qshard.load_molecule(ETHYLENE, basis="6-31g", active_space=(4, 4))
    monkeypatch.setattr(active_irreps, "is_exact_quick", lambda _: False)
    _, found, _ = relaxation.first_orbitals(resolve(molecule), None)
    end = held_by_symmetry(ETHYLENE, (4, 4), 1, 0, found.basis.mo_coeff, "D2h")
    assert end < held_by_symmetry(ETHYLENE, (4, 4), 1, 0, None, "D2h") - 0.005


def test_a_geometry_that_an_earlier_release_began_keeps_its_orbitals(
    tmp_path, cluster, monkeypatch
):
    molecule = qshard.load_molecule(WATER, active_space=(4, 4))
    same = {"optimize_orbitals": True, "run": tmp_path, "cluster": cluster}
    with monkeypatch.context() as earlier:
        earlier.setattr(active_irreps, "has_pyscf", lambda: False)
        before = qshard.solve(molecule, **same).energy
    assert qshard.solve(molecule, **same).energy == before > -75
