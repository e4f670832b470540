"""Density matrices on sector storage, against ladder operators on the full vector and PySCF."""

from itertools import product

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.plan import Phase, Plan
from qshard.compiler.sector.density import plan_density
from qshard.placement.dealing import split
from qshard.rank.sector_density import measure_densities
from qshard.state.layout import Shape, mask_of
from qshard.state.sector import Sector
from qshard.state.strings import labels_of
from tests.support.sector_operators import (
    global_mask_of,
    placed,
    plan_of,
    run_on_state,
    with_labels,
)
from tests.support.sectors import random_sector_state, spin_qubits


def annihilated(vector, mode):
    states = np.arange(len(vector))
    signs = 1.0 - 2 * (np.bitwise_count(states & ((1 << mode) - 1)) & 1)
    return np.where((states >> mode) & 1, 0, signs * vector[states | (1 << mode)])


def expected_densities(bra, ket, spins):
    def singles(vector, spin):
        return np.array([annihilated(vector, mode) for mode in spins[spin]])

    def doubles(vector, first, second):
        return np.array([singles(each, second) for each in singles(vector, first)])

    one = [singles(ket, spin) @ singles(bra, spin).conj().T for spin in (0, 1)]
    two = [
        np.einsum("prx,qsx->pqrs", doubles(bra, *pair).conj(), doubles(ket, *pair), optimize=True)
        for pair in [(0, 0), (0, 1), (1, 1)]
    ]
    return one, two


def shape_of(spins, counts, real):
    qubits, rows = 2 * len(spins[0]), mask_of(spins[0])
    return Shape(qubits, real, 0, Sector(rows, (1 << qubits) - 1 - rows, tuple(sorted(counts))))


def measured(rng, shape, ket, bra=None, bound=0.0):
    passes = plan_density(shape.qubits // 2, shape, global_mask_of(shape))
    phase = Phase("density", passes, 1 if bra is None else 2)
    plan = codec.decode(codec.encode(plan_of(shape, {"density": phase}, ("density",))), Plan)
    return run_on_state(
        lambda state: measure_densities(state, "density", bound),
        plan,
        placed(rng, plan),
        ket,
        bra,
        threads=int(rng.integers(1, 4)),
    )[-1]


@pytest.mark.parametrize("labelled", [False, True])
@pytest.mark.parametrize("seed", range(24))
def test_any_sector_gives_the_same_bits_on_every_split(seed, labelled):
    rng = np.random.default_rng(seed)
    orbitals = int(rng.choice([3, 5, 6, 7, 7]))
    spins = spin_qubits(orbitals, rng.choice(["interleaved", "blocked"]))
    pairs = list(product(range(orbitals + 1), repeat=2))
    chosen = [pairs[each] for each in rng.permutation(len(pairs))]
    total = [pair for pair in pairs if sum(pair) == orbitals]
    counts = [[(orbitals // 2, (orbitals + 1) // 2)], chosen[:1], total, chosen[:5]][seed % 4]
    shape = split(shape_of(spins, counts, bool(rng.integers(2))), *rng.integers(4, size=2).tolist())
    shape = with_labels(rng, shape) if labelled else shape
    ket, bra = random_sector_state(rng, shape), None
    if seed % 3 == 0:
        bra = 30 * random_sector_state(rng, shape)
    found = measured(rng, shape, ket, bra, 100.0)
    expected = expected_densities(ket if bra is None else bra, ket, spins)
    for ours, theirs in zip(found, expected, strict=True):
        np.testing.assert_allclose(ours, theirs, rtol=0, atol=1e-12)
    for _ in range(2):
        other = measured(rng, shape, ket, bra, 100.0)
        assert [each.tobytes() for each in other] == [each.tobytes() for each in found]


def test_products_that_would_tie_have_the_same_bits_on_every_split():
    rng = np.random.default_rng(0)
    shape = shape_of(spin_qubits(7), [(3, 4)], True)
    signs = np.sign(random_sector_state(rng, shape).real)
    ket = np.ldexp(
        signs * rng.choice([1, 3], len(signs)), rng.choice([-7, -28, -29, -30], len(signs))
    )
    ket[np.flatnonzero(signs)[0]] = 0.5
    assert len({measured(rng, split(shape, 2, 2), ket).two.tobytes() for _ in range(5)}) == 1


@pytest.mark.parametrize("order", [1, 2, 8])
@pytest.mark.parametrize(("orbitals", "electrons"), [(12, (1, 6)), (12, (6, 2)), (10, (5, 4))])
def test_many_lines_and_members_against_pyscf(orbitals, electrons, order):
    fci = pytest.importorskip("pyscf.fci")
    rng = np.random.default_rng(orbitals)
    shape = shape_of(spin_qubits(orbitals, "blocked"), [electrons], True)
    up, down = (fci.cistring.make_strings(range(orbitals), count) for count in electrons)
    matrix = rng.normal(size=(len(up), len(down))) * np.exp(-8 * rng.random((len(up), len(down))))
    if order > 1:
        labels = tuple(rng.permutation(np.arange(orbitals) % order).tolist())
        shape = replace(shape, sector=replace(shape.sector, labels=2 * labels, irrep=1))
        matrix *= labels_of(up[:, None] ^ down, labels) == 1
    matrix /= np.linalg.norm(matrix)
    ket = np.zeros(1 << shape.qubits)
    ket[up[:, None] | (down << orbitals)] = matrix
    expected = fci.direct_spin1.make_rdm12(matrix, orbitals, electrons)
    for each in shape, split(shape, 2, 1):
        for ours, theirs in zip(measured(rng, each, ket).summed(), expected, strict=True):
            np.testing.assert_allclose(ours, theirs, rtol=0, atol=1e-12)


def test_the_layouts_between_the_spins_also_serve_within_one():
    shape = split(shape_of(spin_qubits(19), [(9, 9)], True), 4, 0)
    tiles = {measuring.tile & shape.sector.row_axes for measuring in plan_density(19, shape, 0)}
    assert len(tiles - {0}) == 6
