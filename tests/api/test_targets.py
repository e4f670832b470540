"""`solve` trains for the state that was asked for, and compares with that state."""

import pytest
from msgspec.structs import replace
from pyscf import fci, gto, mcscf
from pyscf.tools import fcidump

import qshard
from qshard.chemistry import exact_energy
from tests.support.commands import qshard_json

METHYLENE = "C 0 0 0; H 0 0.99 0.6; H 0 -0.99 0.6"


def lowest(atoms, orbitals, electrons, multiplicity, irrep=None, spin=0, **options):
    """Of several roots, so that PySCF's start does not choose."""
    field = gto.M(atom=atoms, verbose=0, symmetry=bool(irrep), spin=spin, **options).RHF().run()
    cas = mcscf.CASCI(field, orbitals, electrons)
    cas.fcisolver.wfnsym, cas.fcisolver.nroots = irrep, 4
    cas.run()
    spins = [round(fci.spin_square(each, orbitals, cas.nelecas)[1]) for each in cas.ci]
    return cas.e_tot[spins.index(multiplicity)], cas


def solve(molecule, cluster, folder, **options):
    options = {"ansatz": "adapt", "ranks": 1} | options
    return qshard.solve(molecule, run=folder / "run", cluster=cluster, **options)


def test_an_open_shell_singlet_is_held_above_its_triplet(cluster, tmp_path):
    wanted = lowest(METHYLENE, 4, 4, 1, "B1")[0]
    molecule = qshard.load_molecule(METHYLENE, active_space=(4, 4), irrep="B1")
    begun = solve(molecule, cluster, tmp_path, steps=2)
    found = solve(molecule, cluster, tmp_path, steps=500)
    assert found.converged and not begun.converged and found.state == "singlet of symmetry B1"
    assert found.exact_energy == pytest.approx(wanted, abs=1e-6)
    assert -1e-10 < found.error < 2e-4 and found.spin_contamination < 1e-3
    with pytest.raises(qshard.InputError, match="another molecule, state"):
        solve(molecule.with_target(irrep="A1"), cluster, tmp_path)


def test_a_delta_state_is_held_above_a_sigma_state(cluster, tmp_path):
    atoms = "B 0 0 0; H 0 0 1.3"
    field = gto.M(atom=atoms, verbose=0, symmetry=True).RHF().run()
    cas = mcscf.CASCI(field, 5, 4)
    cas.fcisolver.wfnsym = "E2x"
    found = solve(qshard.load_molecule(atoms, active_space=(4, 5), irrep="E2"), cluster, tmp_path)
    assert found.exact_energy == pytest.approx(cas.fix_spin_(1.0, 0).kernel()[0], abs=1e-6)
    assert found.converged and -1e-5 < found.error < 2e-4
    assert qshard.analyze(run=tmp_path / "run", cluster=cluster).energy == pytest.approx(
        found.energy
    )


def test_adapt_does_not_end_in_a_higher_spin_that_lies_lower(cluster, tmp_path, caplog):
    """In this active space the doublets of the nitrogen atom lie 0.1 hartree above its quartet."""
    wanted = lowest("N 0 0 0", 4, 5, 2, spin=1, basis="6-31g")[0]
    molecule = qshard.load_molecule("N 0 0 0", basis="6-31g", spin=1, active_space=(5, 4))
    found = solve(molecule, cluster, tmp_path)
    assert found.converged and found.energy == pytest.approx(wanted, abs=1e-4)
    assert found.spin_contamination < 1e-3 and "--multiplicity 4" in caplog.text


@pytest.mark.parametrize("symmetry", [False, "D2h"])
def test_an_fcidump_whose_lowest_determinant_is_of_an_excited_state(symmetry, cluster, tmp_path):
    field = gto.M(atom="C 0 0 0; C 0 0 1.27", basis="6-31g", symmetry=symmetry, verbose=0).RHF()
    cas = mcscf.CASCI(field.run(), 6, 6).run()
    fcidump.from_mcscf(cas, str(tmp_path / "FCIDUMP"))
    found = solve(tmp_path / "FCIDUMP", cluster, tmp_path)
    assert found.converged and found.energy == pytest.approx(cas.e_tot, abs=1.6e-3)
    assert found.exact_energy == pytest.approx(cas.e_tot, abs=1e-7)


@pytest.mark.parametrize("exact", [True, False])
def test_a_circuit_that_stops_short_has_not_converged(exact, cluster, tmp_path, caplog):
    molecule = qshard.load_molecule("; ".join(f"H 0 0 {1.8 * k}" for k in range(6)))
    choice = {"name": "uccsd", "threshold": 0.05}
    found = solve(molecule, cluster, tmp_path, ansatz=choice, exact=exact)
    assert found.status.converged and not found.converged and "mHa" in found.doubt
    assert "has not converged to the lowest singlet" in caplog.text


def test_the_command_takes_a_multiplicity_and_an_irrep(tmp_path):
    wanted = lowest(METHYLENE, 4, 4, 3, "A2", spin=2)[0]
    words = "--active-space 4,4 --multiplicity 3 --irrep A2 --ansatz adapt --ranks 1"
    found = qshard_json("solve", METHYLENE, *words.split(), "--run", tmp_path / "run")[-1]
    assert found["converged"] and found["state"] == "triplet of symmetry A2"
    assert found["exact_energy"] == pytest.approx(wanted, abs=1e-6) and abs(found["error"]) < 2e-4


def test_adapt_crosses_a_plateau_above_the_selected_ci(cluster, tmp_path):
    """The default limits are met 8 mHa above this singlet, whose two determinants are equal."""
    field = gto.M(atom="H 0 0 0; H 1.2 0 0; H 1.2 1.2 0; H 0 1.2 0", basis="6-31g", verbose=0).RHF()
    cas = mcscf.CASCI(field.run(), 4, 4).run()
    found = solve(cas, cluster, tmp_path)
    assert found.converged and found.energy == pytest.approx(cas.e_tot, abs=1e-3)


def test_a_warm_start_from_a_lower_state_of_another_symmetry_is_not_taken(
    cluster, tmp_path, caplog
):
    ground = qshard.load_molecule(METHYLENE, active_space=(4, 4), irrep="A1")
    below = solve(ground, cluster, tmp_path / "ground")
    options = {"warm_start": tmp_path / "ground" / "run"}
    found = solve(ground.with_target(irrep="B1"), cluster, tmp_path, **options)
    assert found.converged and found.energy > below.energy + 0.02
    assert "of another symmetry. The reference" in caplog.text


def test_full_ci_decides_between_symmetries_that_the_selected_ci_cannot(
    cluster, tmp_path, monkeypatch
):
    monkeypatch.setattr("qshard.chemistry.states.survey.SIZES", (1, 2, 3))
    cation = qshard.load_molecule("O 0 0 0; H 0 0.99 0.12; H 0 -0.99 0.12", charge=1, spin=1)
    found = solve(replace(cation, occupied=None), cluster, tmp_path, steps=1)
    assert found.exact_energy == pytest.approx(exact_energy(cation), abs=1e-7)


def test_a_stretched_chain_beyond_the_selected_ci_is_held_to_its_spin(
    cluster, tmp_path, monkeypatch, caplog
):
    monkeypatch.setattr("qshard.chemistry.states.survey.SIZES", (8, 16, 32))
    molecule = qshard.load_molecule("; ".join(f"H 0 0 {2.5 * k}" for k in range(6)))
    with caplog.at_level("INFO", "qshard"):
        solve(molecule, cluster, tmp_path, steps=1)
    assert "held by a spin penalty" in caplog.text
