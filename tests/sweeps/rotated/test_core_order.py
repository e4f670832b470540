"""The order of a hop's cores, on which the bits of stored runs depend."""

import numpy as np
import pytest

from qshard.state.strings import strings
from qshard.sweeps.rotated.core_order import core_order


@pytest.mark.parametrize("case", [(16, 9, True), (17, 7, True), (19, 9, False)], ids=str)
def test_short_hops_and_those_within_a_spin_ascend(case):
    assert (np.diff(core_order(*case)) == 1).all()


@pytest.mark.parametrize(("orbitals", "electrons"), [(18, 7), (19, 9)])
def test_long_hops_go_up_and_down_the_counts_of_six_middle_orbitals(orbitals, electrons):
    cores, expected = strings(orbitals, electrons - 1), []
    middles = sorted(range(64), key=lambda middle: (middle.bit_count(), -middle))
    for highest in 0, 1, 3, 2, 6, 7, 5, 4:
        for middle in middles:
            expected.extend(np.flatnonzero(cores >> 10 == 64 * highest + middle))
        middles.reverse()
    assert np.array_equal(core_order(orbitals, electrons, is_between=True), expected)
