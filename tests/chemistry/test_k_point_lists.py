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


@pytest.mark.parametrize(("kind", "count", "electrons"), [("KRKS", 4, (2, 2)), ("KRHF", 3, (2, 1))])
def test_a_metal_has_the_electrons_of_its_cells(kind, count, electrons):
    cell = gto.M(atom="H 0 0 0", a=np.diag([3, 3, 2.2]), basis="gth-szv", pseudo="gth-pade")
    cell.build(verbose=0, mesh=[9, 9, 9])
    field = getattr(scf, kind)(cell, cell.make_kpts([1, 1, count])).run()
    if count == 4:
        field.mo_occ = np.array([[2.0], [2], [0], [2]])  # As PySCF fills k and -k.
    assert qshard.load_molecule(field).electrons == electrons


def test_the_padding_of_a_dependent_basis_is_no_orbital():
    field = bands([0, 0.5])
    field.mo_energy[0][-1] = 1e30
    wanted = qshard.load_molecule(field, active_space=(4, 3))
    field.mo_coeff[0][:, -1] = 0
    found = qshard.load_molecule(field)
    assert found.orbitals == 3
    assert chemistry.exact_energy(found) == pytest.approx(chemistry.exact_energy(wanted), abs=1e-10)
    field.mo_coeff[1][:, -1] *= 2
    with pytest.raises(qshard.InputError, match="from orthonormal"):
        qshard.load_molecule(field)
