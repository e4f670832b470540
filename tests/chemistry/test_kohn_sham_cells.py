"""A cell's Hamiltonian does not depend on how its Kohn-Sham orbitals were found."""

import pytest
from pyscf.pbc import dft, gto, scf

import qshard
from qshard import chemistry

CHAIN = {"atom": "H 0 0 0; H 0 0 0.9", "a": [[4, 0, 0], [0, 4, 0], [0, 0, 2.2]], "verbose": 0}


def exact(field, **options):
    return chemistry.exact_energy(qshard.load_molecule(field, **options))


@pytest.fixture(scope="module")
def on_mesh():
    return gto.M(**CHAIN, basis="gth-szv", pseudo="gth-pade", mesh=[25, 25, 15])


@pytest.mark.parametrize("kind", [dft.RKS, dft.UKS, dft.KRKS])
def test_multigrid_leaves_the_nuclei_whole(on_mesh, kind):
    wanted = exact(kind(on_mesh).run())
    assert exact(kind(on_mesh).multigrid_numint().run()) == pytest.approx(wanted, abs=1e-7)


def test_a_truncated_exchange_is_refused(on_mesh):
    with pytest.raises(qshard.InputError, match="vcut_sph"):
        exact(dft.RKS(on_mesh, exxdiv="vcut_sph").run())


@pytest.mark.parametrize("fitting", ["density_fit", "rs_density_fit"])
def test_a_functional_without_exchange_gets_all_integrals_and_keeps_its_own(fitting):
    cell = gto.M(**CHAIN)
    points = cell.make_kpts([1, 1, 2])
    field = getattr(dft.KRKS(cell, points, xc="lda"), fitting)().run()
    wanted = exact(getattr(scf.KRHF(cell, points), fitting)().run())
    assert exact(field) == pytest.approx(wanted, abs=1e-6)
    qshard.load_molecule(field, active_space=(2, 2))
    assert field.with_df._j_only and field.energy_tot() == pytest.approx(field.e_tot, abs=1e-7)
