"""A state is the lowest only as far as that has been shown, whatever its components are called."""

import numpy as np
import pytest
from pyscf import gto, mcscf
from pyscf.tools import fcidump

import qshard
from qshard import chemistry
from qshard.adapters.pyscf import FciSolver
from qshard.api import lowest_state, targets
from qshard.api.wanted import resolve
from qshard.chemistry.states import evidence, survey

WATER = "O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59"
HYDROXYL = {"source": "O 0 0 0; H 0 0 0.97", "basis": "6-31g", "spin": 1, "active_space": (5, 4)}


@pytest.mark.parametrize(
    ("options", "names"),
    [
        (HYDROXYL, ["E1x", "E1y", "E1", "B1", "B2"]),
        (HYDROXYL | {"source": "N 0 0 0; O 0 0 1.15", "active_space": (5, 5)}, ["E1x", "E1y"]),
        (
            HYDROXYL | {"source": "F 0 0 0; F 0 0 1.32", "charge": 1, "active_space": (7, 5)},
            ["E1gx", "E1gy", "B2g", "B3g"],
        ),
    ],
)
def test_both_components_of_a_pi_state_have_the_ground_state_s_energy(options, names):
    plain = qshard.load_molecule(**options)
    lowest = chemistry.exact_energy(plain)
    for name in names:
        early, late = qshard.load_molecule(**options, irrep=name), plain.with_target(irrep=name)
        for molecule in early, late, late.with_target(irrep=names[0]):
            assert chemistry.exact_energy(molecule) == pytest.approx(lowest, abs=1e-6), name


@pytest.mark.parametrize("name", ["E1x", "E1y"])
def test_either_component_is_trained_and_may_be_given_as_a_determinant(name, tmp_path):
    plain = qshard.load_molecule(**HYDROXYL)
    molecule = qshard.load_molecule(**HYDROXYL, irrep=name)
    found = qshard.solve(molecule, run=tmp_path / "run", threads=1)
    assert found.converged and found.state.endswith(name)
    assert found.energy == pytest.approx(chemistry.exact_energy(plain), abs=1e-4)
    for beta in [0, 1], [0, 2]:
        filled = molecule.with_occupation([0, 1, 2], beta)
        is_pi = plain.point_group.irrep_of([0, 1, 2], beta) != 0
        assert (filled.target.irrep is not None) == is_pi


@pytest.mark.parametrize(
    ("atoms", "differs"),
    [("Be 0 0 0; H 0 0 1.3", False), ("N 0 0 0; H 0 0.8 0.6; H 0 -0.8 0.6", True)],
)
def test_the_exact_energy_is_refused_only_if_isym_changes_it(atoms, differs, tmp_path, caplog):
    field = gto.M(atom=atoms, spin=1, symmetry=True, verbose=0).RHF().run()
    fcidump.from_scf(field, str(tmp_path / "FCIDUMP"), molpro_orbsym=True)
    symmetric = chemistry.exact_energy(qshard.load_molecule(tmp_path / "FCIDUMP", irrep=1))
    assert "ISYM" not in caplog.text
    molecule = qshard.load_molecule(tmp_path / "FCIDUMP")
    if differs:
        with pytest.raises(qshard.InputError, match="ISYM=1"):
            chemistry.exact_energy(molecule)
    else:
        assert chemistry.exact_energy(molecule) == pytest.approx(symmetric, abs=1e-8)


def dimer_among_atoms():
    """84 ways to place the electrons have lower determinants than the one that fills the dimer."""
    one, two = np.zeros((10, 10)), np.zeros((10,) * 4)
    one[8:, 8:] = [[0.1, -0.3], [-0.3, 0.1]]
    two[(np.arange(8),) * 4] = 2
    return qshard.Molecule.from_integrals(0, one, two, (5, 1))


def test_the_survey_goes_on_while_another_symmetry_may_be_lower():
    state = targets.aim_at(resolve(dimer_among_atoms()), True, "interleaved").state
    assert state.expectation.ceiling == pytest.approx(-0.4, abs=1e-9)


def test_a_symmetry_that_the_survey_left_out_is_a_doubt(monkeypatch):
    monkeypatch.setattr(survey, "_MOST_SYMMETRIES", 32)
    monkeypatch.setattr(evidence, "FULL_CI_DETERMINANTS", 0)
    aim = targets.aim_at(resolve(molecule := dimer_among_atoms()), True, "interleaved")
    energy = aim.state.expectation.ceiling
    doubts = evidence.doubts_of_one(molecule.with_target(5), aim.state.occupied, energy, 0.0, 1e-3)
    assert energy > -0.3 and "too close" in next(doubts)


@pytest.fixture
def beyond_full_ci(monkeypatch):
    """Small molecules are then to the survey what large ones are."""
    monkeypatch.setattr(survey, "SIZES", (4, 8, 16))
    monkeypatch.setattr(survey, "FULL_CI_DETERMINANTS", 0)
    monkeypatch.setattr(evidence, "FULL_CI_DETERMINANTS", 0)
    for module in survey, lowest_state:
        monkeypatch.setattr(module, "is_cheap", lambda _: False)


@pytest.mark.usefixtures("beyond_full_ci")
def test_without_full_ci_only_a_state_well_below_all_others_has_converged(tmp_path):
    def solved(name, molecule):
        return qshard.solve(molecule, run=tmp_path / name, ansatz="adapt", exact=False, threads=1)

    assert solved("water", qshard.load_molecule(WATER, active_space=(6, 5))).converged
    close = solved("oxide", qshard.load_molecule("Be 0 0 0; O 0 0 1.3", active_space=(6, 6)))
    assert close.status.converged and not close.converged and "too close" in close.doubt


@pytest.mark.usefixtures("beyond_full_ci")
def test_the_solver_has_the_same_doubt():
    field = gto.M(atom="O 0 0 0; H 0 0 0.97", basis="6-31g", spin=1, verbose=0).RHF().run()
    cas = mcscf.CASCI(field, 6, 7)
    with FciSolver() as cas.fcisolver:
        cas.kernel()
    assert not cas.converged and "too close" in cas.ci.doubt
