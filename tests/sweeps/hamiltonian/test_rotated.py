"""Molecules applied to the full vector through rotated bases."""

import numpy as np
import pytest

from qshard.arithmetic.operator_passes import ElectronPass, FramePass, PauliPass
from qshard.arithmetic.rotated_full import BandPass, TurnPass
from qshard.chemistry import jordan_wigner
from qshard.compiler.operators import rotated_tours
from qshard.compiler.operators.planner import plan_hamiltonian
from qshard.model.pauli import PauliSum
from qshard.state.layout import Shape, mask_of
from qshard.sweeps.hamiltonian import turns
from qshard.sweeps.rotated import blocks
from tests.support.integrals import random_operator
from tests.support.operators import (
    check_against_numpy,
    force_rotated_bases,
    random_molecule,
    run_passes,
)
from tests.support.sectors import spin_qubits


@pytest.fixture(autouse=True)
def rotated_bases(monkeypatch):
    force_rotated_bases(monkeypatch)


def kinds_in(plan):
    return {type(member) for member in plan.passes}


@pytest.mark.parametrize("spin_order", ["interleaved", "blocked"])
@pytest.mark.parametrize(
    ("real", "global_bits", "ranks"),
    [(True, 0, 1), (False, 0, 1), (True, 1, 2), (False, 2, 3), (True, 3, 8), (False, 4, 7)],
)
def test_molecules_match_numpy(spin_order, real, global_bits, ranks):
    rng = np.random.default_rng([global_bits, len(spin_order)])
    operator = jordan_wigner(random_molecule(rng, 7, restricted=real), spin_order)
    home = mask_of(rng.permutation(14)[:global_bits].tolist())
    plan = check_against_numpy(operator, Shape(14, real, global_bits), rng, ranks=ranks, home=home)
    assert kinds_in(plan) == {BandPass, TurnPass, *[FramePass][:global_bits]}


@pytest.mark.parametrize("visits", [1, 2, 3])
def test_electron_passes_take_what_the_visits_leave(visits, monkeypatch):
    """Three global orbitals of eight are too many for three stops, as seven of 19 are."""
    force_rotated_bases(monkeypatch, visits)
    rng = np.random.default_rng(visits)
    operator = jordan_wigner(random_molecule(rng, 8, restricted=False))
    plan = check_against_numpy(operator, Shape(16, True, 5), rng, ranks=5, home=0b11111)
    assert kinds_in(plan) == {BandPass, TurnPass, FramePass, ElectronPass}
    turned = {own.matrix for own in plan.passes if isinstance(own, TurnPass)}
    assert len(turned) == visits
    assert visits < 3 or min(matrix.columns.bit_count() for matrix in turned) < 8


@pytest.mark.parametrize(("global_bits", "visits"), [(3, 1), (4, 2), (5, 3)])
def test_the_imaginary_axis_is_global_where_that_saves_bytes(global_bits, visits, monkeypatch):
    force_rotated_bases(monkeypatch, visits)
    rng, shape = np.random.default_rng(visits), Shape(14, False, global_bits)
    operator, home = jordan_wigner(random_molecule(rng, 7)), (1 << global_bits) - 1
    plan = check_against_numpy(operator, shape, rng, ranks=5, home=home)
    applying = [own for own in plan.passes if isinstance(own, BandPass | TurnPass)]
    assert all(own.global_axes & shape.imaginary_mask for own in applying)
    assert (ElectronPass in kinds_in(plan)) == (visits == 2)


def test_own_terms_in_pieces_and_rows_in_segments(monkeypatch):
    monkeypatch.setattr(rotated_tours, "_MOST_UNCUT_ORBITALS", 0)
    monkeypatch.setattr(turns, "_SEGMENT_ROWS", 30)
    rng = np.random.default_rng(4)
    plan = check_against_numpy(jordan_wigner(random_molecule(rng, 7)), Shape(14, True, 0), rng)
    assert len(plan.passes[-1].blocks) > 1


@pytest.mark.parametrize("determinants", [20, 1 << 20])
def test_own_terms_with_tables_of_weights(determinants, monkeypatch):
    """Parts that are empty in a band are skipped, between the trips that tend their tables."""
    monkeypatch.setattr(rotated_tours, "_MOST_UNCUT_ORBITALS", 0)
    monkeypatch.setattr(blocks, "_FEWEST_TABLED_CORES", 1)
    rng, state = np.random.default_rng(5), np.zeros(1 << 20)
    state[rng.permutation(len(state))[:determinants]] = rng.normal(size=determinants)
    operator, state = jordan_wigner(random_molecule(rng, 10)), state / np.linalg.norm(state)
    shape = Shape(20, True, 0)
    passes = plan_hamiltonian(operator, shape).passes
    tabled = run_passes(passes, shape, state, np.random.default_rng(0))
    monkeypatch.setattr(blocks, "_FEWEST_TABLED_CORES", 1 << 20)
    stepped = run_passes(passes, shape, state, np.random.default_rng(0))
    assert np.array_equal(tabled[0], stepped[0]) and tabled[1] == stepped[1]


@pytest.mark.parametrize(("home", "has_parities"), [(0b111 << 10, True), (0b111, False)])
def test_idle_qubits_and_terms_that_flip_a_parity(home, has_parities):
    rng = np.random.default_rng(3)
    terms = [(0.3, "X0 Z9"), (0.2, "Z1 Z2 Z5 Z14"), (0.1, "X3 X4 X14"), (0.4, "Z2 Z15")]
    operator = jordan_wigner(random_molecule(rng, 7)) + PauliSum.from_terms(terms)
    plan = check_against_numpy(operator, Shape(16, True, 3), rng, ranks=5, home=home)
    assert {BandPass, TurnPass, PauliPass} <= kinds_in(plan)
    assert (FramePass in kinds_in(plan)) == has_parities


@pytest.mark.parametrize("real", [True, False])
def test_integrals_of_complex_orbitals_keep_electron_passes(real):
    """Real ones of this kind lack the symmetry that the weights have."""
    rng = np.random.default_rng(2)
    operator = random_operator(rng, spin_qubits(7, "interleaved"), real=real)
    assert BandPass not in kinds_in(check_against_numpy(operator, Shape(14, real, 0), rng))


@pytest.mark.parametrize("determinants", [1, 5, 200])
@pytest.mark.parametrize(("global_bits", "ranks"), [(0, 1), (3, 5)])
def test_states_with_empty_bands_and_columns(determinants, global_bits, ranks, monkeypatch):
    """Skipped columns lie between others here, and a turn has then loaded them already."""
    monkeypatch.setattr(turns, "_SEGMENT_ROWS", 30)
    rng, state = np.random.default_rng(determinants), np.zeros(1 << 16)
    state[rng.choice(len(state), determinants, replace=False)] = determinants**-0.5
    operator, shape = jordan_wigner(random_molecule(rng, 8)), Shape(16, True, global_bits)
    plan = check_against_numpy(operator, shape, rng, ranks=ranks, state=state)
    assert TurnPass in kinds_in(plan)
