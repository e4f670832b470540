"""A mean field that approximates exchange gives exact integrals, whenever it is read."""

import pytest
from numpy.testing import assert_allclose
from pyscf import gto, mcscf, sgx

import qshard


def coarse_sgx(field):
    field = sgx.sgx_fit(field)
    field.with_df.set(grids_level_i=0, grids_level_f=0)
    return field


@pytest.mark.parametrize("change", [coarse_sgx, lambda x: x.density_fit("weigend", only_dfj=True)])
def test_a_run_takes_back_the_mean_field_that_it_began_from(change, tmp_path, cluster):
    system = gto.M(atom="Li 0 0 0; H 0 0 1.6", verbose=0)
    field, wanted = change(system.RHF()).run(), mcscf.CASSCF(system.RHF().run(), 2, 2)
    molecule = qshard.load_molecule(field, active_space=(2, 2))
    qshard.solve(molecule, optimize_orbitals=True, run=tmp_path, cluster=cluster)
    cas = qshard.to_casscf(tmp_path, mean_field=field, cluster=cluster)
    assert_allclose(cas.e_tot, wanted.run(conv_tol=1e-12).e_tot, rtol=0, atol=1e-8)
    gradient = qshard.nuclear_gradient(tmp_path, mean_field=field, cluster=cluster)
    assert_allclose(gradient, wanted.nuc_grad_method().kernel(), rtol=0, atol=1e-5)
