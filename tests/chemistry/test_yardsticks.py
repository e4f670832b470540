from types import SimpleNamespace

import numpy as np
import pyscf
import pytest
from pyscf import cc

import qshard
from qshard import chemistry
from qshard.api.notes import ChemistryNotes
from qshard.api.targets import aim_at
from qshard.api.wanted import resolve
from qshard.api.yardsticks import PendingYardstick
from qshard.chemistry import fci, yardsticks
from qshard.chemistry.states import survey
from tests.support.molecules import in_other_orbitals, random_molecule, ring_in_momentum_space

WATER = "O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692"


@pytest.mark.parametrize(
    ("atoms", "spin", "method"),
    [(WATER, 0, "RHF"), ("O 0 0 0; H 0 0 0.97", 1, "UHF"), ("H 0 0 0; H 0 0 0.9", 0, "RHF")],
)
def test_ccsd_t_is_pyscfs(atoms, spin, method):
    field = getattr(pyscf.M(atom=atoms, basis="6-31g", spin=spin, verbose=0), method)()
    solver = cc.CCSD(field.run(conv_tol=1e-12)).run(conv_tol=1e-10)
    found = chemistry.ccsd_t_energy(qshard.load_molecule(field))
    assert found == pytest.approx(solver.e_tot + solver.ccsd_t(), abs=1e-7)


def test_ccsd_t_does_not_need_canonical_orbitals():
    water, rng, mixing = qshard.bundled_molecule("h2o"), np.random.default_rng(0), np.eye(6)
    mixing[:4, :4] = np.linalg.qr(rng.normal(size=(4, 4)))[0]
    mixing[4:, 4:] = [[0.6, 0.8], [-0.8, 0.6]]
    found = chemistry.ccsd_t_energy(in_other_orbitals(water, mixing))
    assert found == pytest.approx(chemistry.ccsd_t_energy(water), abs=1e-7)


@pytest.mark.parametrize("kind", ["triplet below the singlet", "unrestricted"])
def test_pyscf_finds_the_same_lowest_level(kind, monkeypatch):
    if kind == "unrestricted":
        molecule = random_molecule(np.random.default_rng(1), 9, (4, 3), restricted=False)
    else:
        molecule = qshard.load_molecule("O 0 0 0; O 0 0 1.2", basis="6-31g", active_space=(12, 9))
    assert chemistry.determinant_count(molecule) > 5000
    found = chemistry.exact_energy(molecule)
    monkeypatch.setattr(fci, "has_pyscf", lambda: False)
    assert found == pytest.approx(chemistry.exact_energy(molecule), abs=1e-8)


def test_a_large_molecule_gets_ccsd_t_or_a_warning(caplog, monkeypatch):
    found = yardsticks.yardstick(qshard.load_molecule(WATER, basis="6-31g"))
    assert found.exact_energy is None and found.ccsd_t_energy == pytest.approx(-76.1203, abs=1e-4)
    ring = ring_in_momentum_space(6, 2.0, (3, 3))
    estimate = yardsticks.yardstick(ring, exact=False).ccsd_t_energy
    assert estimate == pytest.approx(yardsticks.yardstick(ring).exact_energy, abs=2e-3)
    monkeypatch.setattr("qshard.chemistry.pyscf_import.has_pyscf", lambda: False)
    assert yardsticks.yardstick(ring, exact=False) == (None, None)
    assert "only the variance" in caplog.text and "needs PySCF" in caplog.text


@pytest.mark.parametrize(
    ("atoms", "space", "is_valid"),
    [
        ("N 0 0 0; N 0 0 1.0", (10, 8), True),
        ("N 0 0 0; N 0 0 1.45", (10, 8), False),
        ("N 0 0 0; N 0 0 2.0", (10, 8), False),
        ("F 0 0 0; H 0 0 1.2", (8, 7), True),
        ("C 0 0 0; C 0 0 1.25", (8, 8), False),
        ("C 0 0 0; O 0 0 2.486", (10, 9), False),  # Small amplitudes, but of another state.
    ],
)
def test_ccsd_t_is_a_yardstick_only_where_it_is_near_full_ci(atoms, space, is_valid):
    aim = aim_at(
        resolve(qshard.load_molecule(atoms, basis="6-31g", active_space=space)), False, "blocked"
    )
    molecule = qshard.load_molecule(atoms, basis="6-31g", active_space=space, multiplicity=1)
    remarks = []
    client = SimpleNamespace(remark=lambda _, text: remarks.append(text))
    notes = PendingYardstick(
        client, None, ChemistryNotes(state=aim.state), resolve(molecule), False
    ).result(None)
    error = chemistry.ccsd_t_energy(molecule) - chemistry.exact_energy(molecule)
    assert bool(notes.yardstick) == bool(remarks) == (abs(error) < 1.6e-3) == is_valid


def test_a_collapsed_ccsd_t_judges_no_state_even_if_the_run_has_stored_it(tmp_path, monkeypatch):
    molecule = qshard.load_molecule("N 0 0 0; N 0 0 2.0", basis="6-31g", active_space=(6, 6))
    exact, collapsed = chemistry.exact_energy(molecule), chemistry.ccsd_t_energy(molecule)
    assert collapsed < exact - 0.02
    options = {"run": tmp_path / "run", "ansatz": "adapt", "exact": False, "threads": 1}
    with monkeypatch.context() as earlier:
        earlier.setattr(yardsticks, "_LARGEST_AMPLITUDE", np.inf)
        earlier.setattr("qshard.api.notes._VALID_CCSD_T", "CCSD(T)")
        assert qshard.solve(molecule, **options).error > 0.02
    found = qshard.solve(molecule, **options)
    assert found.energy == pytest.approx(exact, abs=1e-3)
    assert found.converged and found.error is None and found.ccsd_t_energy is None


def test_without_a_yardstick_a_poor_state_has_not_converged(tmp_path, monkeypatch):
    monkeypatch.setattr(survey, "SIZES", (4, 8, 16))  # As weak a bound as a large molecule has.
    molecule = qshard.load_molecule("N 0 0 0; N 0 0 1.27", basis="6-31g", active_space=(10, 8))
    found = qshard.solve(molecule, run=tmp_path / "run", exact=False, threads=1)
    assert found.energy > chemistry.exact_energy(molecule) + 1.6e-3
    assert found.error is None and not found.converged and "too large" in found.doubt


@pytest.mark.parametrize(
    ("atoms", "space", "is_accurate"),
    [("N 0 0 0; N 0 0 1.6", (10, 10), False), ("H 0 0 0; H 0 0 2", (2, 4), True)],
)
def test_a_costly_full_ci_is_spared_for_a_state_that_is_known_to_be_poor(
    atoms, space, is_accurate, tmp_path, monkeypatch
):
    monkeypatch.setattr(fci, "CHEAP_DETERMINANTS", 1)
    molecule = qshard.load_molecule(atoms, basis="6-31g", active_space=space)
    found = qshard.solve(molecule, run=tmp_path / "run", threads=1)
    assert (found.variance < 0.008) == is_accurate
    assert found.converged == (found.exact_energy is not None) == is_accurate
