"""k-points are a mesh in any order, or are refused."""

import numpy as np
import pytest
from pyscf.pbc import gto, scf

import qshard
from qshard import chemistry


def bands(steps):
    lattice = np.diag([3.0, 3.0, 2.2])
    cell = gto.M(atom="H 0 0 0; H 0 0 0.9", a=lattice, basis="gth-szv", pseudo="gth-pade")
    cell.build(verbose=0, mesh=[11, 11, 9])
    points = cell.get_abs_kpts([[0, 0, each] for each in steps])
    return scf.KRHF(cell, points, exxdiv=None).run(conv_tol=1e-11)


def test_the_order_of_a_mesh_does_not_matter():
    usual, other = (
        chemistry.exact_energy(qshard.load_molecule(bands(each)))
        for each in ([0, 0.25, 0.5, 0.75], [0, 0.5, 0.25, 0.75])
    )
    assert other == pytest.approx(usual, abs=1e-6)


@pytest.mark.parametrize("steps", [[0, 0.25], [0, 0.25, 0.5], [0, 0.5, 1], [0, 0.333, 0.667]])
def test_points_that_are_no_mesh_are_refused(steps):
    with pytest.raises(qshard.InputError, match="no regular mesh"):
        qshard.load_molecule(bands(steps))
