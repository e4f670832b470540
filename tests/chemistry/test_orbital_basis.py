"""Density matrices come with their orbitals, and a state with its dipole."""

import json
import subprocess
import sys

import numpy as np
import pytest
from pyscf import gto, mcscf, scf

import qshard
from qshard import chemistry
from qshard.api import molecules
from tests.api.test_damaged_problem import damage_problem

WATER = "O 0.1 0.2 0.3; H 0.5 1.0 0.6; H 0.2 -0.4 1.05"
LITHIUM_HYDRIDE = "Li 0.3 0 0; H 1.1 1.6 1.6"


@pytest.fixture(scope="module")
def here():
    with qshard.Connection() as connection:
        yield {"cluster": connection, "ranks": 1, "threads": 1}


def close_to(expected, tolerance=1e-9):
    return pytest.approx(expected, abs=tolerance, rel=0)


def test_a_stored_run_gives_the_orbitals_of_its_density_matrices(here, tmp_path):
    molecule = qshard.load_molecule(LITHIUM_HYDRIDE, basis="6-31g", active_space=(2, 5))
    solution = qshard.solve(molecule, run=tmp_path / "run", **here)
    found = qshard.analyze(run=tmp_path / "run", density_matrices=True, **here)
    basis, system = found.orbital_basis, gto.M(atom=LITHIUM_HYDRIDE, basis="6-31g", verbose=0)
    assert gto.M(**basis.mole).intor("int1e_r") == close_to(system.intor("int1e_r"))
    assert basis.mo_coeff.tobytes() == solution.mo_coeff.tobytes()

    density = 2 * basis.core @ basis.core.T + basis.active @ found.one_rdm @ basis.active.T
    assert found.dipole_au == close_to(scf.hf.dip_moment(system, density, "au", verbose=0))
    assert solution.dipole_au == close_to(found.dipole_au)
    exact = mcscf.CASCI(system.RHF().run(), 5, 2).run().make_rdm1()
    assert solution.dipole_au == close_to(scf.hf.dip_moment(system, exact, "au", verbose=0), 1e-3)


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
@pytest.mark.parametrize(
    "kind", ["ROHF", "UHF", "ROHF twice", "UHF twice", "CASCI", "UCASCI", "GHF", "X2C", "ECP"]
)
def test_the_reference_has_the_dipole_of_its_mean_field(kind, order, here):
    system = gto.M(atom=WATER, charge=1, spin=1, verbose=0)
    if kind == "ECP":
        atoms = "Cl 0.2 0 0; H 0.9 0.7 0.8"
        system = gto.M(atom=atoms, basis="lanl2dz", ecp={"Cl": "lanl2dz"}, verbose=0)
        field = system.RHF().run()
        molecule = qshard.load_molecule(field, active_space=(6, 4))
        assert gto.M(**molecule.orbital_basis.mole).nelectron == 8
    elif kind.endswith("CASCI"):
        field = (system.UHF() if kind == "UCASCI" else system.ROHF()).run()
        electrons = (2, 2) if kind == "UCASCI" else (3, 2)  # The former has unequal cores.
        molecule = qshard.load_molecule(getattr(mcscf, kind)(field, 4, electrons))
        molecule = molecule.with_occupation(*map(range, electrons))
    elif kind in ("GHF", "X2C"):
        field = getattr(scf, kind)(gto.M(atom=WATER, verbose=0)).run()
        molecule = qshard.load_molecule(field, active_space=(4, 8))
    else:
        field = getattr(system, kind.split()[0])().run()
        source = qshard.load_molecule(field, active_space=(7, 6)) if "twice" in kind else field
        molecule = qshard.load_molecule(source, active_space=(5, 4))
    positions, density = field.mol.intor("int1e_r"), np.asarray(field.make_rdm1())
    if kind == "GHF":
        positions = np.kron(np.eye(2), positions)
    elif kind == "X2C":
        positions = field.mol.intor("int1e_r_spinor")
    electronic = np.einsum("xpq,sqp->x", positions, density.reshape(-1, *positions.shape[1:]))
    expected = field.mol.atom_charges() @ field.mol.atom_coords() - electronic.real

    flips = "".join(f"x q[{qubit}];" for qubit in chemistry.reference_qubits(molecule, order))
    circuit = qshard.formats.parse_qasm(f'OPENQASM 2.0; include "qelib1.inc"; qreg q[8]; {flips}')
    found = qshard.analyze(circuit, molecule, spin_order=order, **here)
    assert found.dipole_au == close_to(expected)


def test_integrals_alone_have_no_dipole(here, tmp_path):
    solution = qshard.solve("lih", run=tmp_path / "run", steps=1, **here)
    assert solution.dipole_au is None and solution.mo_coeff is None


@pytest.mark.parametrize("is_damaged", [False, True])
@pytest.mark.parametrize("has_orbitals", [False, True])
def test_the_same_call_resumes_with_or_without_stored_orbitals(
    has_orbitals, is_damaged, here, tmp_path, monkeypatch
):
    def solved(name, steps):
        molecule = qshard.load_molecule(WATER, active_space=(4, 4))
        return qshard.solve(molecule, run=tmp_path / name, steps=steps, **here)

    with monkeypatch.context() as earlier:
        if not has_orbitals:
            earlier.setattr(molecules, "with_orbitals", lambda problem, _: problem)
            earlier.setattr(molecules, "with_request", lambda problem, _: problem)
        solved("run", 2)
    if is_damaged:
        damage_problem(tmp_path / "run", here["cluster"])
    resumed, whole = solved("run", 3), solved("whole", 3)
    assert resumed.status.params.tobytes() == whole.status.params.tobytes()
    assert resumed.dipole_au == close_to(whole.dipole_au)
    assert bool(qshard.analyze(run=tmp_path / "run", **here).orbital_basis) == has_orbitals


def test_an_ion_that_was_moved_has_the_dipole_of_its_new_place(here, tmp_path):
    ions = [f"1 1; units bohr; He {x} 0 0; H {x} 0 1.5" for x in (0, 2)]
    first, moved = (qshard.solve(ion, run=tmp_path / str(k), **here) for k, ion in enumerate(ions))
    with pytest.raises(qshard.InputError, match="other positions"):
        qshard.solve(ions[1], run=first.run, **here)
    assert moved.dipole_au - first.dipole_au == close_to([2, 0, 0], 1e-7)


def test_the_commands_give_the_dipole_and_the_orbitals(tmp_path):
    def last_line(*words):
        command = [sys.executable, "-m", "qshard", *words, "--threads=1", "--json"]
        return json.loads(subprocess.check_output(command, cwd=tmp_path).splitlines()[-1])

    atoms = "He 0 0 0; H 0 0 1.5"
    solution = last_line("solve", atoms, "--charge=1", "--unit=bohr", "--run=run")
    analysis = last_line("analyze", "run", "--density-matrices=saved.npz")
    with np.load(tmp_path / "saved.npz") as saved:
        density = saved["mo_coeff"] @ saved["one_rdm"] @ saved["mo_coeff"].T
    expected = scf.hf.dip_moment(gto.M(atom=atoms, unit="bohr", charge=1), density, "au", verbose=0)
    assert solution["dipole_au"] == close_to(expected)
    assert analysis["dipole_au"] == close_to(expected)


def test_unrestricted_orbitals_that_are_alike_have_no_spin_axis():
    field = gto.M(atom=LITHIUM_HYDRIDE, verbose=0).RHF().run()
    molecule = qshard.load_molecule(field.to_uhf(), active_space=(2, 3))
    assert molecule.restricted
    assert molecule.orbital_basis.mo_coeff == close_to(field.mo_coeff[:, :4])
