"""Exact energies of a linear molecule whose Hamiltonian keeps Lz only nearly."""

import numpy as np
import pytest
from msgspec.structs import replace
from pyscf import fci, gto, scf

import qshard
from qshard.api import yardsticks
from qshard.chemistry import reference_energy
from qshard.chemistry.axial import is_nearly_cylindrical
from qshard.chemistry.fci import target_energies

SULFANYL = "S 0 0 0; H 0 0 1.3"


def spectrum(molecule):
    integrals = molecule.one_body[0], molecule.two_body[0]
    matrix = fci.direct_spin1.pspace(*integrals, molecule.orbitals, molecule.electrons)[1]
    return molecule.constant + np.linalg.eigvalsh(matrix)


@pytest.fixture(scope="module")
def sigma_above_delta():
    """Oxygen's fourth level, which shares its Abelian irrep with a lower one."""
    molecule = qshard.load_molecule(
        "O 0 0 0; O 0 0 1.21", spin=2, active_space=(6, 4), multiplicity=1, irrep="A1g"
    )
    one, antibonding = molecule.one_body.copy(), molecule.point_group.orbitals.index(2)
    one[:, antibonding, antibonding] += 5e-4
    return replace(molecule, one_body=one)


@pytest.mark.parametrize(("irrep", "level"), [("E1x", 0), ("A1", 2), ("E2x", 5)])
def test_a_search_from_a_geometry_ends_on_an_eigenvalue(irrep, level, tmp_path):
    molecule = qshard.load_molecule(SULFANYL, spin=1, active_space=(7, 5), irrep=irrep)
    found = qshard.exact(molecule, run=tmp_path / "run").energies[0]
    assert abs(spectrum(molecule)[level : level + 2] - found).min() < 1e-11
    assert is_nearly_cylindrical(molecule) == (irrep != "E2x")


def test_a_search_refuses_a_state_that_only_the_penalty_could_reach(sigma_above_delta, tmp_path):
    with pytest.raises(qshard.InputError, match="do not have the symmetry Dooh"):
        qshard.exact(sigma_above_delta, run=tmp_path / "run")


@pytest.mark.parametrize("is_quick", [True, False])
def test_a_training_is_judged_by_that_state(sigma_above_delta, is_quick, tmp_path, monkeypatch):
    monkeypatch.setattr(yardsticks, "is_exact_quick", lambda _: is_quick)
    found = qshard.solve(sigma_above_delta, run=tmp_path / "run", steps=1)
    assert found.exact_energy == pytest.approx(spectrum(sigma_above_delta)[3], abs=1e-11, rel=0)


def test_a_search_does_not_list_a_delta_state_among_sigma_states(tmp_path):
    molecule = qshard.load_molecule(SULFANYL, spin=1, active_space=(7, 5), irrep="A1")
    changed = replace(molecule, constant=0.0)  # So qshard cannot average its orbitals.
    with pytest.raises(qshard.InputError, match="state 1 would have another angular momentum"):
        qshard.exact(changed, run=tmp_path / "run", states=2)


def test_a_search_finds_several_states_that_share_their_momentum(tmp_path):
    molecule = qshard.load_molecule(SULFANYL, multiplicity=2, active_space=(7, 5), irrep="E1x")
    found = qshard.exact(molecule, run=tmp_path / "run", states=3).energies
    assert found == pytest.approx(target_energies(molecule, 3), abs=1e-11, rel=0)


def test_a_slight_asymmetry_that_mixes_close_levels_moves_no_energy(tmp_path):
    molecule = qshard.load_molecule(
        "O 0 0 0; O 0 0 3.5", spin=2, active_space=(8, 6), multiplicity=1, irrep="A1g"
    )
    one, antibonding = molecule.one_body.copy(), molecule.point_group.orbitals.index(2)
    one[:, antibonding, antibonding] += 2e-6
    uneven = replace(molecule, one_body=one)
    assert abs(spectrum(uneven) - target_energies(uneven, 1)).min() < 1e-11
    found = qshard.exact(uneven, run=tmp_path / "run").energies
    assert abs(spectrum(uneven) - found).min() < 1e-11


def test_a_geometry_that_is_barely_bent_is_loaded():
    atoms = "H 0 0 -1.3; Be 0.002 0 0; H 0 0 1.3"
    wanted = scf.RHF(gto.M(atom=atoms, verbose=0)).run(conv_tol=1e-12).e_tot
    assert reference_energy(qshard.load_molecule(atoms)) == pytest.approx(wanted, abs=1e-9)
