"""Density matrices are summed over spin only where both spins have the same orbitals."""

import numpy as np
import pytest
from pyscf import fci, gto, scf

import qshard
from qshard import chemistry, formats
from tests.support.commands import qshard as command


@pytest.fixture(scope="module")
def radical():
    field = scf.UHF(gto.M(atom="H 0 0 0; H 0 0 1.5; H 0 0 3.2", spin=1, verbose=0)).run()
    return qshard.load_molecule(field)


def energy_of(molecule, one, two):
    repulsion = np.einsum("spqrt,spqrt,s", molecule.two_body, two, [0.5, 1, 0.5])
    return molecule.constant + np.einsum("spq,sqp", molecule.one_body, one) + repulsion


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
@pytest.mark.parametrize("storage", ["full", "sector"])
def test_each_spin_has_pyscfs_matrices(cluster, radical, order, storage):
    circuit = qshard.build_ansatz("uccsd", radical, order).circuit
    state = circuit, radical, np.random.default_rng(0).uniform(-1, 1, len(circuit.parameters))
    asked = {"spin_order": order, "storage": storage, "cluster": cluster}
    found = qshard.analyze(*state, density_matrices=True, **asked)
    wanted = fci.direct_spin1.make_rdm12s(qshard.ci_matrix(*state, **asked), 3, (2, 1))
    for ours, theirs in zip((found.one_rdm, found.two_rdm), wanted, strict=True):
        np.testing.assert_allclose(ours, theirs, rtol=0, atol=1e-12)


@pytest.mark.parametrize("storage", ["full", "sector"])
@pytest.mark.parametrize("phases", [(1, -1, 1), (1, 1j, np.exp(0.3j))])
def test_orbitals_that_differ_only_in_phase(cluster, storage, phases):
    same, z = qshard.load_molecule("lih", active_space=(4, 3)), np.array(phases)
    one, two, turn = same.one_body[0], same.two_body[0], np.outer(z.conj(), z)
    blocks = [two, two * turn, two * np.multiply.outer(turn, turn)]
    molecule = qshard.Molecule.from_integrals(0.0, [one, one * turn], blocks, (2, 2))
    circuit = qshard.start_from({"220": 0.8, "2ab": 0.36j, "a2b": 0.48}, qshard.Circuit(6))
    asked = {"density_matrices": True, "storage": storage, "cluster": cluster}
    found = qshard.analyze(circuit, molecule, **asked)
    assert found.two_rdm.shape == molecule.two_body.shape
    assert abs(energy_of(molecule, found.one_rdm, found.two_rdm) - found.energy) < 1e-10


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
@pytest.mark.parametrize("phases", [(1, 1, 1), (1, 1j, np.exp(0.3j))])
def test_a_field_on_the_spins_leaves_the_sum(cluster, order, phases):
    same, z = qshard.load_molecule("lih", active_space=(2, 3)), np.array(phases)
    turn, field = np.outer(z.conj(), z), np.full((3, 3), 0.01)
    one = (same.one_body + np.array([field, -field])) * turn
    two = same.two_body * np.multiply.outer(turn, turn)
    molecule = qshard.Molecule.from_integrals(0.0, one, two, (1, 1))
    circuit = qshard.start_from({"200": 0.8, "020": 0.6}, qshard.Circuit(6), order)
    asked = {"density_matrices": True, "spin_order": order, "cluster": cluster}
    found = qshard.analyze(circuit, molecule, **asked)
    np.testing.assert_allclose(found.one_rdm, np.diag([1.28, 0.72, 0]), rtol=0, atol=1e-12)


def test_the_command_gives_the_occupations_of_each_spin(cluster, radical, tmp_path):
    (tmp_path / "FCIDUMP").write_text(formats.write_fcidump(radical))
    circuit = qshard.start_from({"2u0": 0.8, "0u2": 0.6}, qshard.Circuit(6))
    (tmp_path / "c.qasm").write_text(formats.write_qasm(circuit))
    said = command("analyze", "c.qasm", "FCIDUMP", "--density-matrices=d.npz", cwd=tmp_path).stderr
    assert "spin up: 1.000000 0.640000 0.360000" in said and "down: 0.640000 0.360000" in said
    assert np.load(tmp_path / "d.npz")["one_rdm"].shape == (2, 3, 3)


@pytest.mark.parametrize("is_restricted", [False, True])
def test_terms_show_whether_the_spins_share_their_orbitals(cluster, radical, is_restricted):
    molecule = qshard.load_molecule("lih", active_space=(2, 3)) if is_restricted else radical
    circuit = qshard.build_ansatz("uccsd", molecule).circuit
    asked = {"params": [0.2] * len(circuit.parameters), "density_matrices": True}
    found, wanted = (
        qshard.analyze(circuit, each, cluster=cluster, **asked).one_rdm
        for each in (chemistry.jordan_wigner(molecule), molecule)
    )
    np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-12, strict=True)
