"""What qshard takes from a PySCF object gives that object's own answers, or is refused."""

import numpy as np
import pytest
from pyscf import fci, gto, mcscf, qmmm

import qshard
from qshard.api import relaxation
from qshard.chemistry import exact_energy, pyscf_orbitals
from qshard.chemistry.pyscf_gradient import require_known_derivatives
from tests.api.test_optimized_orbitals import LIH, mean_field, one_thread, solve

__all__ = ["one_thread"]


def with_origin(kind):
    mole = gto.M(atom=LIH, verbose=0)
    field = getattr(mole, kind)().run()
    mole.set_common_orig_((0.3, 0, 1))
    return field


def as_old_releases(monkeypatch):
    monkeypatch.setattr(pyscf_orbitals, "_positions", lambda mole, x="int1e_r": mole.intor(x))


@pytest.mark.parametrize("is_old", [False, True])
def test_a_common_origin_does_not_change_the_dipole(is_old, tmp_path, cluster, monkeypatch):
    field = with_origin("RHF")
    density = mcscf.CASCI(field, 2, 2).run().make_rdm1()
    with monkeypatch.context() as patch:
        if is_old:
            as_old_releases(patch)
        qshard.solve(
            qshard.load_molecule(field, active_space=(2, 2)), run=tmp_path, cluster=cluster
        )
    found = qshard.analyze(run=tmp_path, cluster=cluster).dipole_au
    assert found == pytest.approx(field.dip_moment(dm=density, unit="AU", verbose=0), abs=1e-5)


@pytest.mark.parametrize("kind", ["RHF", "GHF", "X2C"])
def test_only_a_wrong_stored_dipole_is_mended(kind, monkeypatch):
    field = with_origin(kind)
    sound = qshard.load_molecule(field, active_space=(2, 2)).orbital_basis
    with monkeypatch.context() as patch:
        as_old_releases(patch)
        old = qshard.load_molecule(field, active_space=(2, 2)).orbital_basis
    mended = pyscf_orbitals.with_dipole_about_zero(old).dipole
    assert abs(old.dipole.constant - sound.dipole.constant).max() > 1
    assert mended.constant == pytest.approx(sound.dipole.constant, abs=1e-12)
    assert mended.integrals == pytest.approx(sound.dipole.integrals, abs=1e-12)
    assert pyscf_orbitals.with_dipole_about_zero(sound) is sound


def test_charges_that_no_integral_shows_need_the_mean_field(tmp_path, cluster):
    mole = gto.M(atom="H 0 0 -0.37; H 0 0 0.37", basis="6-31g", verbose=0)
    field = qmmm.mm_charge(mole.RHF(), [[1.5, 0, 1], [-1.5, 0, 1]], [1.0, -1.0]).run()
    assert solve(field, (2, 2), tmp_path, cluster).nuclear_gradient is None
    expected = mcscf.CASSCF(field, 2, 2).run(conv_tol=1e-11).nuc_grad_method().kernel()
    found = qshard.nuclear_gradient(tmp_path, mean_field=field, cluster=cluster)
    assert found == pytest.approx(expected, abs=2e-5)


def test_a_run_that_has_not_noted_such_charges_needs_the_mean_field(
    tmp_path, tmp_path_factory, cluster, monkeypatch
):
    bare = mean_field("H 0 0 -0.37; H 0 0 0.37")
    field = qmmm.mm_charge(bare.mol.RHF(), [[1.5, 0, 1], [-1.5, 0, 1]], [1.0, -1.0]).run()
    with monkeypatch.context() as release:  # 0.4.0 had neither note.
        release.setattr("qshard.api.relaxation.ORBITAL_ORDER", "unknown")
        release.setattr("qshard.api.relaxation.OWN_TERMS", "unknown too")
        solve(field, (2, 2), tmp_path, cluster)
        solve(bare, (2, 2), bare_run := tmp_path_factory.mktemp("bare"), cluster)
    for read in qshard.nuclear_gradient, qshard.to_casscf:
        with pytest.raises(qshard.InputError, match="did not note point charges"):
            read(tmp_path, cluster=cluster)
    for source in field, bare:
        wanted = mcscf.CASSCF(source, 2, 2).run(conv_tol=1e-11).nuc_grad_method().kernel()
        found = qshard.nuclear_gradient(tmp_path, mean_field=source, cluster=cluster)
        assert found == pytest.approx(wanted, abs=2e-5)
    with pytest.raises(qshard.InputError, match="rounded otherwise"):
        solve(bare, (2, 2), tmp_path, cluster)
    own = qshard.nuclear_gradient(bare_run, mean_field=bare, cluster=cluster)
    assert solve(bare, (2, 2), bare_run, cluster).nuclear_gradient == pytest.approx(own, abs=1e-9)


def test_a_bare_molecules_run_does_not_answer_for_such_charges(tmp_path, cluster):
    bare = mean_field("H 0 0 -0.37; H 0 0 0.37")
    solve(bare, (2, 2), tmp_path, cluster)
    field = qmmm.mm_charge(bare.mol.RHF(), [[1.5, 0, 1], [-1.5, 0, 1]], [1.0, -1.0]).run()
    with pytest.raises(qshard.InputError, match="another field"):
        solve(field, (2, 2), tmp_path, cluster)


def test_the_rounding_of_a_heavy_atom_is_no_field():
    field = gto.M(atom="I 0 0 0; H 0 0 1.6", basis="3-21g", verbose=0).RHF().sfx2c1e().run()
    require_known_derivatives(cas := mcscf.CASSCF(field, 2, 2), filled := np.diag([2.0, 0]))
    bare = field.get_hcore
    cas._scf.get_hcore = lambda mole: bare(mole) + 1e-5 * mole.intor("int1e_r")[0]
    with pytest.raises(qshard.InputError, match="no derivative"):
        require_known_derivatives(cas, filled)


@pytest.mark.parametrize("is_old", [False, True])
def test_a_weak_field_across_the_molecule_is_not_dropped(is_old, tmp_path, cluster, monkeypatch):
    def in_field(field):
        bare, mole = field.get_hcore, field.mol
        field.get_hcore = lambda at=None: bare(at) + 1e-5 * (at or mole).intor("int1e_r")[0]
        return field

    if is_old:
        monkeypatch.setattr(relaxation, "OWN_TERMS", "unread")
    field = mean_field(LIH, change=in_field)
    assert solve(field, (2, 2), tmp_path, cluster).nuclear_gradient is None
    with pytest.raises(qshard.InputError, match="no derivative"):
        qshard.nuclear_gradient(tmp_path, mean_field=field, cluster=cluster)


def test_a_loaded_molecule_keeps_its_geometry_and_its_field():
    field = mean_field("He 0 0 0; H 0 0 0.9", charge=1)
    one_body = field.get_hcore()
    molecule = qshard.load_molecule(field.set(get_hcore=lambda *_: one_body), active_space=(2, 2))
    before = molecule.surroundings.find()
    pairs = before.pair_integrals()
    field.mol.set_geom_("He 0 0 0; H 1.2 0 0")
    one_body[:], field._eri[:] = 0, 0
    after = molecule.surroundings.find()
    assert after.basis.mole == before.basis.mole
    assert np.array_equal(after.one_body, before.one_body)
    assert np.array_equal(after.pair_integrals(), pairs)


def mixed(cas):
    solvers = [fci.direct_spin0.FCI(cas.mol), fci.direct_spin1.FCI(cas.mol).set(spin=2)]
    return mcscf.state_average_mix(cas, solvers, [0.5, 0.5])


@pytest.mark.parametrize(
    ("averaged", "cause"),
    [
        (lambda cas: cas.state_specific_(1), r"S\^2 = 2.00"),
        (mixed, "mixes several solvers"),
        (lambda cas: cas.fix_spin_(ss=0).state_average_([0.9, 0.1]), "same weight"),
        (lambda cas: cas.state_average_([0.5, 0.5]), r"S\^2 = 2.00"),
    ],
)
def test_an_average_that_a_run_cannot_have_is_refused(averaged, cause, tmp_path, cluster):
    cas = averaged(mcscf.CASSCF(mean_field(LIH), 2, 2)).run()
    with pytest.raises(qshard.InputError, match=cause):
        qshard.solve(cas, states=2, optimize_orbitals=True, run=tmp_path, cluster=cluster)


def test_an_own_get_hcore_may_require_its_argument():
    field = mean_field(LIH)
    one_body = 1.001 * field.get_hcore()
    cas = mcscf.CASCI(field.set(get_hcore=lambda mole: one_body).run(), 2, 2).run()
    assert exact_energy(qshard.load_molecule(cas)) == pytest.approx(cas.e_tot, abs=1e-9)
