"""Molecules on tours that keep the parities of the spins global."""

import numpy as np
import pytest

from qshard.arithmetic.operator_passes import ElectronPass, FramePass
from qshard.chemistry import jordan_wigner
from qshard.compiler.operators import electron_tiles, electron_tours, planner
from qshard.model.pauli import PauliSum
from qshard.state.layout import Shape, mask_of
from tests.support.integrals import random_operator
from tests.support.operators import check_against_numpy, random_molecule
from tests.support.sectors import spin_qubits


@pytest.fixture(autouse=True)
def lowest_lanes(monkeypatch):
    """By themselves, only large states have their lanes on the lowest bits, as parities need."""
    monkeypatch.setattr(planner, "_MOST_PACKED_AXES", 0)
    monkeypatch.setattr(planner, "_MOST_PACKED_SHARD_BITS", 0)


def checked(operator, shape, rng, ranks):
    home = mask_of(rng.permutation(shape.qubits)[: shape.global_bits].tolist())
    plan = check_against_numpy(operator, shape, rng, ranks=ranks, home=home)
    assert any(isinstance(each, FramePass) for each in plan.passes)
    return [each for each in plan.passes if isinstance(each, ElectronPass) and each.frame]


@pytest.mark.parametrize("spin_order", ["interleaved", "blocked"])
@pytest.mark.parametrize(
    ("orbitals", "real", "global_bits", "ranks", "irreps"),
    [(7, True, 1, 2, 1), (7, False, 2, 3, 1), (7, True, 3, 8, 2), (8, True, 4, 7, 1)],
)
def test_molecules_match_numpy(spin_order, orbitals, real, global_bits, ranks, irreps):
    rng = np.random.default_rng([orbitals, global_bits, len(spin_order)])
    molecule = random_molecule(rng, orbitals, restricted=real, irreps=irreps)
    shape = Shape(2 * orbitals, real, global_bits)
    checked(jordan_wigner(molecule, spin_order), shape, rng, ranks)


def test_complex_integrals_with_pivots_inside_and_outside_the_tiles():
    rng = np.random.default_rng(2)
    operator = random_operator(rng, spin_qubits(7, "interleaved"), real=False)
    passes = checked(operator, Shape(14, False, 2), rng, 4)
    inside = {each.modes.bit_count() + 4 - each.tile.bit_count() for each in passes}
    assert {0, 1} <= inside and any(each.imaginary for each in passes)


def test_idle_qubits_and_terms_that_flip_a_parity():
    rng = np.random.default_rng(3)
    others = PauliSum.from_terms([(0.3, "X0 Z9"), (0.2, "Z1 Z2 Z5 Z14"), (0.1, "X3 X4 X14")])
    operator = jordan_wigner(random_molecule(rng, 7)) + others
    plan = check_against_numpy(operator, Shape(15, True, 3), rng, ranks=5, home=0b111 << 10)
    assert any(isinstance(each, FramePass) for each in plan.passes)


def test_tiles_in_the_order_that_large_shards_get_for_overlap(monkeypatch):
    monkeypatch.setattr(electron_tours, "_SLICED_BITS", 0)
    monkeypatch.setattr(electron_tiles, "LARGE_SHARD_BITS", 0)
    rng = np.random.default_rng(4)
    checked(jordan_wigner(random_molecule(rng, 8, irreps=2)), Shape(16, True, 3), rng, 8)
