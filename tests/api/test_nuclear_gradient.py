"""A nuclear gradient is the slope of the reported energy, or is refused."""

import pytest
from pyscf import mcscf, qmmm

import qshard
from tests.api.test_optimized_orbitals import LIH, mean_field, one_thread, solve

__all__ = ["one_thread"]


def test_a_field_that_pyscf_cannot_differentiate_is_refused(tmp_path, cluster):
    def in_field(field):
        one_body = field.get_hcore() + 0.01 * field.mol.intor("int1e_r")[2]
        return field.set(get_hcore=lambda *_: one_body)

    field = mean_field(LIH, change=in_field)
    assert solve(field, (2, 2), tmp_path, cluster).converged
    with pytest.raises(qshard.InputError, match="no derivative"):
        qshard.nuclear_gradient(tmp_path, mean_field=field, cluster=cluster)


def test_a_changed_repulsion_is_refused(tmp_path, cluster):
    def screened(field):
        return field.set(_eri=0.9 * field.mol.intor("int2e", aosym="s8"))

    field = mean_field(LIH, change=screened)
    assert solve(field, (2, 2), tmp_path, cluster).converged
    with pytest.raises(qshard.InputError, match="no derivative"):
        qshard.nuclear_gradient(tmp_path, mean_field=field, cluster=cluster)


def test_a_force_that_breaks_the_symmetry_is_kept(tmp_path, cluster):
    def with_charge(field):
        return qmmm.mm_charge(field, [[0, 5, 3.0]], [0.5], unit="bohr")

    atoms, gradients = "Li 0 0 0; H 0 0 3.2", []
    for symmetry in False, True:
        field = mean_field(atoms, change=with_charge, unit="bohr", symmetry=symmetry)
        solve(field, (2, 2), run := tmp_path / str(symmetry), cluster)
        gradients.append(qshard.nuclear_gradient(run, mean_field=field, cluster=cluster))
    assert abs(gradients[0][:, 1]).max() > 1e-3
    assert gradients[1] == pytest.approx(gradients[0], abs=1e-5)


def test_among_point_charges_the_gradient_is_the_slope(tmp_path, cluster):
    def with_charge(field):
        return qmmm.mm_charge(field, [[0, 1, 7.0]], [0.5], unit="bohr")

    energies = []
    for length in (3.29, 3.31, 3.3):
        field = mean_field(f"Li 0 0 0; H 0 0 {length}", change=with_charge, unit="bohr")
        energies.append(solve(field, (2, 2), tmp_path / str(length), cluster).energy)
    gradient = qshard.nuclear_gradient(tmp_path / "3.3", mean_field=field, cluster=cluster)
    assert gradient[1, 2] == pytest.approx((energies[1] - energies[0]) / 0.02, abs=2e-5)


def test_a_state_that_a_penalty_holds_off_its_minimum_has_no_gradient(tmp_path, cluster):
    chain = "H 0 0 0; H 0 0 3; H 0 0.5 6; H 0 0 9.2; H 1 0 12"
    field = mean_field(chain, "sto-3g", spin=1, unit="bohr")
    options = {"ansatz": {"name": "uccsd", "threshold": 0.03}, "penalties": {"spin_squared": 0.05}}
    found = solve(field, (5, 5), tmp_path, cluster, **options)
    assert found.status.converged and found.nuclear_gradient is None
    with pytest.raises(qshard.InputError, match="penalties still add"):
        qshard.nuclear_gradient(tmp_path, cluster=cluster)


def test_a_slight_penalty_bars_the_gradient_too(tmp_path, cluster):
    atoms = "O 0 0 0; H 0 0.76 0.59; H 0 -0.76 0.59"
    molecule = qshard.load_molecule(
        mean_field(atoms, symmetry=True), active_space=(4, 4), irrep="B1"
    )
    found = qshard.solve(molecule, optimize_orbitals=True, run=tmp_path, cluster=cluster)
    assert found.converged and 1e-5 < found.status.energy - found.energy < 5e-5
    assert found.nuclear_gradient is None


def test_the_remedy_for_a_cas_object_s_density_fitting_ends_the_refusal(tmp_path, cluster):
    field = mean_field("H 0 0 0; H 0 0 0.9")
    cas = mcscf.CASSCF(field, 2, 2).density_fit().run(conv_tol=1e-11)
    assert solve(cas, None, tmp_path, cluster).converged
    with pytest.raises(qshard.InputError, match=r"density_fit\(\) of its CAS object"):
        qshard.nuclear_gradient(tmp_path, mean_field=field, cluster=cluster)
    found = qshard.nuclear_gradient(tmp_path, mean_field=field.density_fit(), cluster=cluster)
    assert found == pytest.approx(cas.nuc_grad_method().kernel(), abs=5e-5, rel=0)
