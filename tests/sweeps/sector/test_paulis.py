"""Any Pauli terms on sector storage, against the NumPy reference."""

from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import bundled_molecule, chemistry, codec
from qshard.arithmetic.plan import Plan
from qshard.arithmetic.terms import terms_of
from qshard.compiler.sector import squares
from qshard.compiler.sector.leaving import leaving_terms, reached_outside
from qshard.model import reference
from qshard.model.pauli import PauliSum
from qshard.numerics.exact import to_float
from qshard.placement.dealing import deal
from qshard.placement.moves import Remap
from qshard.placement.placement import _place, most_ranks, place
from qshard.rank import outside_sector
from qshard.state.layout import Shape, mask_of
from qshard.state.sector import Sector
from qshard.state.slices import Slice
from qshard.sweeps.sector import pauli_rounds, paulis
from tests.support.integrals import expected_lam, sector_shape
from tests.support.random_problems import random_pauli_sum
from tests.support.sector_operators import (
    heisenberg,
    pauli_plan,
    placed,
    random_shape,
    run_on_state,
    with_labels,
)
from tests.support.sectors import in_sector, random_sector_state, run_phase, spin_qubits


def random_operator(rng, shape):
    """Narrow terms, wide ones, and many with one flip."""
    n, real = shape.qubits, shape.real
    z = rng.integers(1, 1 << n, 300)
    flip = int(rng.choice([0, 3, 1 + (1 << (n - 1))]))
    z = z[np.bitwise_count(z & flip) % 2 == 0]
    alike = PauliSum.from_masks(np.full(len(z), flip), z, rng.normal(size=len(z)) / 4)
    parts = [random_pauli_sum(rng, n, 60, real, weight) for weight in (2, 4, None)]
    whole = sum(parts, alike)
    return PauliSum.from_masks(whole.x, whole.z, whole.coefficients)


def check(found, operator, psi, shape):
    image = reference.apply_terms(operator, psi) * in_sector(shape.sector)
    np.testing.assert_allclose(found["lam"], image, rtol=0, atol=1e-12)
    assert abs(to_float(found["energy_sum"]) - np.vdot(psi, image).real) < 1e-12
    assert abs(to_float(found["lam_sum"]) - (image.real + image.imag).sum()) < 1e-10


@pytest.mark.parametrize("labelled", [False, True])
@pytest.mark.parametrize("seed", range(24))
def test_any_terms_on_any_sector_have_the_same_bits_on_every_split(seed, labelled, monkeypatch):
    rng = np.random.default_rng(seed)
    monkeypatch.setattr(pauli_rounds, "PAULI_ROUND_DOUBLES", int(rng.choice([1, 200, 1 << 20])))
    shape = with_labels(rng, random_shape(rng)) if labelled else random_shape(rng)
    operator, psi = random_operator(rng, shape), random_sector_state(rng, shape)
    plan = codec.decode(codec.encode(pauli_plan(operator, shape)), Plan)
    first = run_phase(plan, "hamiltonian", psi, 1)
    check(first, operator, psi, shape)
    for vectors in 2, 2, 1:
        phases = plan.phases | {"hamiltonian": replace(plan.phases["hamiltonian"], vectors=vectors)}
        other = replace(plan, phases=phases)
        found = run_phase(other, "hamiltonian", psi, 0, threads=3, placement=placed(rng, other))
        assert to_float(found["energy_sum"]) == to_float(first["energy_sum"])
        assert vectors == 1 or found["lam"].tobytes() == first["lam"].tobytes()


@pytest.mark.parametrize("real", [True, False])
def test_matrices_of_many_tickets(real):
    rng = np.random.default_rng(1)
    rows = mask_of(rng.permutation(18)[:5].tolist())
    shape = Shape(18, real, 0, Sector(rows, (1 << 18) - 1 - rows, ((2, 7), (3, 6))))
    for each in (
        shape,
        replace(shape, sector=Sector((1 << 18) - 1 - rows, rows, ((6, 3), (7, 2)))),
        replace(shape, sector=replace(shape.sector, labels=(0, 1, 1) * 6, irrep=1)),
        replace(shape, sector=Sector((1 << 18) - 1 - rows, rows, ((6, 3),), (1, 0) * 9)),
    ):
        operator, psi = random_operator(rng, each), random_sector_state(rng, each)
        found = run_phase(pauli_plan(operator, each), "hamiltonian", psi, 1, threads=3)
        check(found, operator, psi, each)


def test_slices_add_up_to_the_whole():
    rng = np.random.default_rng(2)
    shape = Shape(12, False, 0, Sector(0o77, 0o7700, ((2, 4), (3, 3))))
    operator, psi = random_operator(rng, shape), random_sector_state(rng, shape)

    def whole_and_sliced(state):
        work, found, fixed = state.work, [], 0b101 << 8
        for parts in [Slice()], [Slice(fixed, value << 8) for value in (0, 1, 4, 5)]:
            work.energy_sum[:] = 0
            (sweep := state.program.sweeps["hamiltonian"]).run(work, slice(1))  # It clears lam.
            for part in parts:
                sweep.run(work, slice(1, None), part)
            found.append((work.lam.tobytes(), to_float(work.energy_sum)))
        return found

    plan = pauli_plan(operator, shape)
    ((whole, sliced),) = run_on_state(whole_and_sliced, plan, place(plan, 1), psi)
    assert whole == sliced and whole[1] != 0


def test_all_pairs_take_few_layouts_and_leave_room_for_twice_the_ranks():
    n = 32
    shape = Shape(n, True, 3, Sector(0xFFFF, 0xFFFF0000, ((8, 8),)), global_row_bits=3)
    plan = pauli_plan(heisenberg(combinations(range(n), 2)), shape)
    actions = place(plan, 8).phases["hamiltonian"].actions
    assert 1 <= sum(isinstance(each, Remap) for each in actions) <= 3
    assert most_ranks(plan) >= 16


@pytest.mark.timeout(1800)
@pytest.mark.parametrize("widest", [0, 3, 99, None])
@pytest.mark.parametrize("seed", range(12))
def test_the_square_outside_the_sector(seed, widest, monkeypatch):
    def square_outside(state):
        terms = state.program.plan.phases["hamiltonian"].leaving
        square = outside_sector.square_outside(state, terms, images := outside_sector.Images())
        added, held, _ = map(to_float, state.mesh.all_reduce(images.sums))
        assert abs(added - held) < 1e-10
        return square

    def split_terms(terms, *_):
        is_narrow = np.bitwise_count(terms.x) <= widest
        return terms[is_narrow], terms[~is_narrow]

    rng = np.random.default_rng(seed)
    monkeypatch.setattr(pauli_rounds, "PAULI_ROUND_DOUBLES", int(rng.choice([1, 200, 1 << 20])))
    monkeypatch.setattr(paulis, "_LEAST_IMAGE_DOUBLES", int(rng.choice([1, 1 << 20])))
    monkeypatch.setattr(squares, "_PRODUCTS_AT_ONCE", 20_000)
    if widest is not None:
        monkeypatch.setattr(outside_sector, "narrow_and_wide", split_terms)
    shape = with_labels(rng, random_shape(rng)) if seed % 2 else random_shape(rng)
    operator = random_operator(rng, shape) + heisenberg(combinations(range(shape.qubits), 2))
    psi, plan = random_sector_state(rng, shape), pauli_plan(operator, shape)
    first, second = (
        to_float(sum(run_on_state(square_outside, plan, placed(rng, plan), psi))) for _ in range(2)
    )
    image = reference.apply_terms(operator, psi)[~in_sector(shape.sector)]
    assert abs(first - np.vdot(image, image).real) < 1e-10 and first == second


def test_terms_that_cancel_outside_the_sector_do_not_leave_it():
    total = Sector(0x0F, 0xF0, tuple((k, 4 - k) for k in range(5)))
    spins = replace(total, counts=((2, 2),))
    chain = heisenberg((site, site + 1) for site in range(7))
    lone = PauliSum.from_terms([(1e-6, "X1 X3")])
    tiny, halves = 1e-3 * lone, replace(total, labels=(0, 0, 0, 0, 0, 0, 1, 1))

    def leaving_flips(operator, sector):
        return set(leaving_terms(terms_of(operator, Shape(8, True, 0)), sector).x.tolist())

    assert leaving_flips(chain, total) == set()
    assert leaving_flips(chain, spins) == {0b11000}
    assert leaving_flips(chain + lone, total) == {0b1010}
    assert leaving_flips(chain, halves) == {0b1100000}
    # A tiny term counts only where its image can overlap that of a large one.
    assert leaving_flips(chain + tiny, total) == set()
    assert leaving_flips(chain + tiny, halves) == {0b1100000}
    assert leaving_flips(chain + tiny, spins) == {0b11000, 0b1010}


def test_a_molecule_with_rounded_coefficients_leaves_only_for_other_irreps():
    exact = chemistry.jordan_wigner(bundled_molecule("lih"))
    rounded = PauliSum.from_masks(exact.x, exact.z, exact.coefficients.round(12))
    terms, plain = terms_of(rounded, Shape(12, True, 0)), Sector(0x555, 0xAAA, ((2, 2),))
    assert not len(leaving_terms(terms, plain))
    labelled = replace(plain, labels=(0, 0, 1, 1) * 3)
    leaving = leaving_terms(terms, labelled)
    assert {*leaving.x.tolist()} == {x for x in terms.x.tolist() if labelled.label_of(x)}
    assert reached_outside(leaving, labelled, 1) == replace(labelled, irrep=1)


def test_only_wide_terms_are_multiplied_by_others():
    rng, sector = np.random.default_rng(0), Sector(0xFFFF, 0xFFFF0000, ((2, 2),))
    hops = heisenberg(combinations(range(32), 2))
    wide = PauliSum.from_masks(rng.integers(1 << 32, size=50), np.zeros(50, int), np.ones(50))
    terms = leaving_terms(terms_of(hops + wide, Shape(32, True, 0)), sector)
    narrow, multiplied = squares.narrow_and_wide(terms, sector, 0)
    assert len(narrow) == 2 * 16 * 16 and {*multiplied.x.tolist()} == {*wide.x.tolist()}


def test_a_closed_tour_of_a_lattice_takes_two_remaps_and_ends_where_it_began():
    rng, spins = np.random.default_rng(0), spin_qubits(9)
    shape = sector_shape(spins, [(4, 5)], global_bits=(2, 2))
    operator = heisenberg([(q, (q + 2) % 18) for q in range(18)])
    plan, psi = pauli_plan(operator, shape, closed=True), random_sector_state(rng, shape)
    placement = _place(plan, deal(shape, 3), 0)
    phase, top = placement.phases["hamiltonian"], slice(shape.shard_bits, None)
    assert [each.vectors for each in phase.actions if isinstance(each, Remap)] == [1, 2]
    assert set(phase.layout_after[top]) == set(placement.start_layout[top])
    lam = run_phase(plan, "hamiltonian", psi, 3, placement=placement)["lam"]
    wanted = expected_lam(operator, psi, in_sector(shape.sector))
    np.testing.assert_allclose(lam, wanted, atol=1e-12, rtol=0)
