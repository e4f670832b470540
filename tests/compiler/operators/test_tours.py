from itertools import combinations

import numpy as np
import pytest

from qshard.compiler.operators.tours import find_tour, vectors_sent
from qshard.state.layout import Side, mask_of


def molecule_flips(orbitals, same_spins=True):
    spins = [[1 << 2 * p + spin for p in range(orbitals)] for spin in (0, 1)]
    up, down = ([*map(sum, combinations(each, 2))] for each in spins)
    fours = [sum(four) for each in spins for four in combinations(each, 4) if same_spins]
    return np.array([*up, *down, *fours, *(a + b for a in up for b in down)])


def checked_tour(flips, sides, home, closed=True):
    tour = find_tour(flips, sides, home, closed=closed)
    assert tour[-closed] == home
    assert ((flips[:, None] & np.array(tour)) == 0).any(axis=1).all()
    for stop in set(tour) - {home}:
        assert [(stop & side.axes).bit_count() for side in sides] == [k for _, k in sides]
    return tour


@pytest.mark.parametrize(
    ("orbitals", "bits", "same_spins", "stops"),
    [
        (19, (5, 0), False, 3),
        (19, (7, 0), False, 4),
        (19, (3, 3), True, 5),
        (14, (3, 2), True, 6),
        (19, (4, 3), True, 6),
    ],
)
def test_a_molecule_takes_few_stops(orbitals, bits, same_spins, stops):
    sides = [Side(mask_of(range(spin, 2 * orbitals, 2)), bits[spin]) for spin in (0, 1)]
    home = mask_of(2 * p + spin for spin in (0, 1) for p in range(bits[spin]))
    assert len(checked_tour(molecule_flips(orbitals, same_spins), sides, home)) == stops


@pytest.mark.parametrize(("bits", "stops"), [(7, 5), (8, 6)])
def test_home_may_have_more_axes_than_the_other_stops(bits, stops):
    sides = [Side((1 << 38) - 1, bits)]
    assert len(checked_tour(molecule_flips(19), sides, (4 << bits) - 1)) == stops


@pytest.mark.parametrize("seed", range(20))
def test_any_flips_that_fit_are_held(seed):
    rng = np.random.default_rng(seed)
    sides = [Side(0x0F0F, int(rng.integers(5))), Side(0xF0F0, int(rng.integers(1, 5)))]
    flips = np.array([mask_of(rng.integers(16, size=4).tolist()) for _ in range(1 + 9 * seed)])
    checked_tour(flips, sides, 0x0010, closed=bool(seed % 2))


def test_terms_that_avoid_home_need_no_tour():
    assert find_tour(np.array([0b0011]), [Side(0b1111, 2)], 0b1100) == [0b1100]
    assert vectors_sent([0b1100], 0b1100, 2) == 0
    assert vectors_sent([0b0011, 0b0110, 0b1100], 0b1100, 2) == 0.75 + 2 * (0.5 + 0.5)
