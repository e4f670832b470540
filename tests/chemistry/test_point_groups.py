"""Circuits for a symmetric molecule keep its point group, unless that would cost accuracy."""

import logging

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import chemistry, load_molecule
from qshard.api.targets import aim_at
from qshard.api.wanted import resolve
from qshard.chemistry.pools import build_pool
from qshard.compiler.lowering.lower import lower
from qshard.compiler.parities import circuit_parities

pyscf = pytest.importorskip("pyscf")

AMMONIA = "N 0 0 0.38; H 0.94 0 0; H -0.47 0.814064 0; H -0.47 -0.814064 0"


def order_of(circuit):
    """Two parities are those of the spins' counts."""
    return 1 << (len(circuit_parities(lower(circuit))) - 2)


def orders(molecule, **options):
    ansatz = chemistry.build_ansatz("uccsd", molecule, **options)
    return {order_of(ansatz.circuit), order_of(build_pool("fermionic", molecule))}


@pytest.mark.parametrize(
    ("distance", "space", "order"),
    [(1.6, (10, 8), 8), (2.4, (6, 5), 8), (2.4, (10, 8), 2)],
    ids=["a small gain", "a truncated space", "a large gain"],
)
def test_stretched_nitrogen_keeps_its_group_unless_breaking_it_pays(distance, space, order):
    atoms = f"N 0 0 0; N 0 0 {distance}"
    molecule = load_molecule(atoms, active_space=space)
    symmetric = pyscf.M(atom=atoms, symmetry=True, verbose=0).RHF().kernel()
    if order == 8:
        assert min(orders(molecule)) == 8
        assert chemistry.reference_energy(molecule) < symmetric + 1e-7
    else:
        assert chemistry.reference_energy(molecule) < symmetric - 0.2


def test_the_degenerate_orbitals_of_a_mole_are_adapted():
    atoms = "C 0 0 0; H .63 .63 .63; H -.63 -.63 .63; H -.63 .63 -.63; H .63 -.63 -.63"
    molecule = load_molecule(pyscf.M(atom=atoms, verbose=0), active_space=(8, 8))
    assert orders(molecule) == {4}
    assert not molecule.target.keeps_reference


def test_a_rounded_geometry_keeps_its_group_and_its_energy():
    molecule = load_molecule(AMMONIA)
    expected = pyscf.fci.FCI(pyscf.M(atom=AMMONIA, verbose=0).RHF().run()).kernel()[0]
    assert orders(molecule) == {2}
    assert chemistry.exact_energy(molecule) == pytest.approx(expected, abs=1e-9)


@pytest.mark.parametrize("options", [{}, {"threshold": 1e-11}, {"amplitudes": "ccsd"}])
def test_noise_in_the_integrals_makes_no_gates(options):
    water = replace(load_molecule("h2o"), point_group=None)
    noise = 1e-9 * np.random.default_rng(0).normal(size=water.one_body.shape[1:])
    noisy = replace(water, one_body=water.one_body + noise + noise.T)
    assert orders(noisy, **options) == {4}


def test_a_group_that_the_integrals_have_lost_forbids_nothing():
    water = load_molecule("O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692")
    assert water.point_group
    assert orders(replace(water, one_body=water.one_body + 1e-3)) == {1}


@pytest.mark.parametrize("symmetry", [False, True])
def test_orbitals_that_mix_irreps_get_a_hint(symmetry, caplog):
    field = pyscf.M(atom="N 0 0 0; N 0 0 1.1", symmetry=True, verbose=0).RHF().run()
    orbitals = np.array(field.mo_coeff)
    if not symmetry:
        orbitals[:, 7:9] = orbitals[:, 7:9] @ [[0.6, -0.8], [0.8, 0.6]]
    plain = pyscf.M(atom=field.mol.atom, verbose=0).RHF()
    with caplog.at_level(logging.INFO, "qshard"):
        load_molecule(plain.set(mo_coeff=orbitals, mo_occ=field.mo_occ, converged=True))
    assert ("mix irreps" in caplog.text) != symmetry


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
def test_a_warm_start_may_leave_out_the_gates_that_are_now_forbidden(order):
    water = load_molecule("O 0 0 0.1173; H 0 0.7572 -0.4692; H 0 -0.7572 -0.4692")
    own = chemistry.build_ansatz("uccsd", water, order).circuit
    lopsided = replace(water, one_body=water.one_body + 1e-3, point_group=None)
    earlier = chemistry.build_ansatz("uccsd", lopsided, order).circuit
    aim = aim_at(resolve(water), True, order)
    kept, whole = aim.ways_on_from(earlier, order)
    assert whole is earlier
    assert {gate.qubits for gate in kept.gates} == {gate.qubits for gate in own.gates}
    assert aim.ways_on_from(own, order) == [own]
