"""A shell that positions with two decimals have split is still taken whole or not at all."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

import qshard

METHANE = "CHHHH", 0.63 * np.array([(0, 0, 0), (1, 1, 1), (1, -1, -1), (-1, 1, -1), (-1, -1, 1)])
ANGLES = 2 * np.pi * np.arange(3) / 3
BORANE = "BHHH", np.vstack([[0, 0, 0], 1.19 * np.c_[np.cos(ANGLES), np.sin(ANGLES), 0 * ANGLES]])


def turned(symbols, places, seed):
    places = Rotation.random(random_state=seed).apply(places)
    rows = zip(symbols, places, strict=True)
    return "; ".join(f"{name} {x:.2f} {y:.2f} {z:.2f}" for name, (x, y, z) in rows)


@pytest.mark.parametrize("seed", range(100, 108))
@pytest.mark.parametrize(("molecule", "cut", "whole"), [(METHANE, 4, (6, 6)), (BORANE, 2, (4, 3))])
def test_a_shell_that_two_decimals_split_is_not_cut(molecule, cut, whole, seed):
    with pytest.raises(qshard.InputError, match="only some of the degenerate"):
        qshard.load_molecule(turned(*molecule, seed), active_space=(cut, cut))
    assert qshard.load_molecule(turned(*molecule, seed), active_space=whole).orbitals == whole[1]


def test_a_molecule_that_is_really_distorted_has_no_shell():
    symbols, places = METHANE
    stretched = places * np.array([1, 1.1, 1, 0.93, 1.2])[:, None]
    assert qshard.load_molecule(turned(symbols, stretched, 1), active_space=(4, 4)).orbitals == 4
