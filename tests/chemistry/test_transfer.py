import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard import chemistry
from qshard.api.inputs import load_problem
from qshard.api.warm_start import _transferred_starts
from qshard.chemistry.ansatz.transfer import MolecularCircuit, transferred_params
from qshard.chemistry.occupation import filling
from qshard.chemistry.orbital_matching import match_orbitals, orbital_integrals, refine_match
from qshard.model import reference
from qshard.model.circuit import Circuit
from tests.support.molecules import in_other_orbitals, random_molecule


def integrals(molecule, order="interleaved"):
    hamiltonian = chemistry.jordan_wigner(molecule, order)
    return orbital_integrals(hamiltonian, order, filling(molecule), molecule.restricted)


def scrambled(molecule, rng):
    """Degenerate shells are rotated, and then filled and empty orbitals shuffled."""
    levels, count = integrals(molecule).fock.diagonal(), molecule.orbitals
    orbitals = np.linalg.qr(
        rng.normal(size=(count, count)) * (abs(levels[:, None] - levels) < 1e-6)
    )[0]
    order = np.lexsort((rng.random(count), -filling(molecule).sum(axis=0)))
    return in_other_orbitals(molecule, orbitals[:, order] * rng.choice([-1, 1], count))


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
def test_integrals_are_read_back_from_the_pauli_sum(order):
    molecule = random_molecule(np.random.default_rng(1), 5, (2, 2))
    found = integrals(molecule, order)
    assert_allclose(found.coulomb, molecule.two_body[1], atol=1e-14, rtol=0)
    fock = chemistry.amplitudes.fock_matrix(molecule)[:5, :5]
    assert_allclose(found.fock, fock, atol=1e-14, rtol=0)


@pytest.mark.parametrize(
    ("atoms", "basis", "size"),
    [
        ("N 0 0 0; N 0 0 1.1", "cc-pvdz", (10, 14)),
        ("C 0 0 0; H .6 .6 .6; H -.6 -.6 .6; H .6 -.6 -.6; H -.6 .6 -.6", "sto-3g", (8, 8)),
        ("Be 0 0 0", "cc-pvdz", (2, 13)),
    ],
)
def test_scrambled_orbitals_are_matched(atoms, basis, size):
    molecule = chemistry.molecule_from_geometry(atoms, basis, active_space=size)
    old, new = integrals(molecule), integrals(scrambled(molecule, np.random.default_rng(2)))
    matched = new.rotated(refine_match(old, new, match_orbitals(old, new)))
    assert abs(new.coulomb - old.coulomb).max() > 0.05
    assert_allclose(matched.coulomb, old.coulomb, atol=2e-3, rtol=0)


@pytest.mark.parametrize("name", [name for name in chemistry.ANSATZE if name != "adapt"])
@pytest.mark.parametrize(
    ("electrons", "restricted"), [((2, 2), True), ((2, 1), True), ((2, 1), False)]
)
def test_other_signs_layers_and_spin_order_keep_the_energy(name, electrons, restricted):
    rng = np.random.default_rng(3)
    first = random_molecule(rng, 4, electrons, restricted)
    signs = np.array([[1, -1, -1, 1], [1, -1, -1, 1] if restricted else [-1, -1, 1, -1]])
    pairs = signs[:, :, None] * signs[:, None]
    both = np.array([np.multiply.outer(pairs[a], pairs[b]) for a, b in [(0, 0), (0, 1), (1, 1)]])
    second = chemistry.Molecule.from_integrals(
        first.constant, first.one_body * pairs, first.two_body * both, electrons
    )
    order = "interleaved" if name == "hardware-efficient" else "blocked"
    old = MolecularCircuit(chemistry.build_ansatz(name, first, layers=2).circuit, "interleaved")
    new = MolecularCircuit(chemistry.build_ansatz(name, second, order, 3).circuit, order)
    assert old.family == new.family is not None
    match = match_orbitals(integrals(first), integrals(second, order))
    params = rng.normal(size=len(old.circuit.parameters))
    start = transferred_params(old, params, new, np.kron(np.eye(1 + restricted), match))
    assert_allclose(
        reference.expectation(new.circuit, chemistry.jordan_wigner(second, order), start),
        reference.expectation(old.circuit, chemistry.jordan_wigner(first), params),
        atol=1e-12,
        rtol=0,
    )


@pytest.mark.parametrize("names", [["theta"], ["t0_1"], ["ry0_9"], ["pair0_1"], ["t0_0a_7b"], []])
def test_other_circuits_belong_to_no_family(names):
    assert not MolecularCircuit(Circuit(4, names), "interleaved").family


@pytest.mark.parametrize(
    ("atoms", "spin"),
    [
        ("H 0 0 0; H 0 0 1; H 0 0 2; H 0 0 3", 0),
        ("Be 0 0 0; H 0 0 1.3", 1),
        ("Be 0 0 0; H 0 0 1.3; H 0 0 -1.3", 0),
    ],
)
def test_lucj_is_carried_over_to_orbitals_that_are_mixed_at_random(atoms, spin):
    old, rng = chemistry.molecule_from_geometry(atoms, spin=spin), np.random.default_rng(3)
    kinds = filling(old).sum(axis=0)
    mixing = np.linalg.qr(rng.normal(size=(old.orbitals,) * 2) * (kinds[:, None] == kinds))[0]
    new = in_other_orbitals(old, mixing).with_reference(*old.occupied)
    before, after = (
        load_problem(chemistry.build_ansatz("lucj", each).circuit, each, "interleaved")
        for each in (old, new)
    )
    params = rng.normal(size=len(before.circuit.parameters)) / 5
    wanted = qshard.evaluate(before.circuit, old, params, threads=1).energy
    found = qshard.evaluate(
        after.circuit, new, _transferred_starts(before, params, after)[-1], threads=1
    )
    assert found.energy == pytest.approx(wanted, abs=1e-6)
