"""`exact(optimize_orbitals=True)` against PySCF's CASSCF, its readers, and what it refuses."""

import numpy as np
import pytest
from numpy.testing import assert_allclose
from pyscf import mcpdft, mcscf, mrpt

import qshard
from tests.api.test_optimized_orbitals import LIH, METHYLENE, WATER, mean_field, one_thread  # noqa: F401


def casscf(field, space, weights=None):
    spin = field.mol.spin / 2
    cas = mcscf.CASSCF(field, space[1], space[0]).fix_spin_(ss=spin * (spin + 1))
    cas.fcisolver.conv_tol = 1e-14
    cas = cas.state_average_(weights) if weights else cas
    return cas.run(conv_tol=1e-12, conv_tol_grad=1e-6)


def relax(source, space, run, cluster, **options):
    molecule = qshard.load_molecule(source, active_space=space)
    return qshard.exact(molecule, run=run, cluster=cluster, **{"optimize_orbitals": True} | options)


@pytest.fixture(scope="module")
def triplet(tmp_path_factory, cluster):
    field, run = mean_field(METHYLENE, spin=2), tmp_path_factory.mktemp("triplet")
    return field, run, relax(field, (6, 6), run, cluster)


@pytest.mark.parametrize(
    ("system", "space", "options"),
    [
        ({"atom": LIH}, (2, 2), {"spin_order": "blocked"}),
        ({"atom": LIH, "spin": 1, "charge": 1}, (1, 3), {}),
        ({"atom": "H 0 0 0; H 0 0 0.8"}, (2, 4), {}),
        ({"atom": METHYLENE, "spin": 2, "symmetry": True}, (6, 6), {"ranks": 5, "vectors": 4}),
        ({"atom": WATER, "symmetry": True}, (2, 2), {"vectors": 2}),
    ],
)
def test_energy_and_forces_are_those_of_casscf(system, space, options, tmp_path, cluster):
    field = mean_field(**system)
    found, cas = relax(field, space, tmp_path, cluster, **options), casscf(field, space)
    assert found.converged and found.weights == [1.0] and found.residuals[0] < 1e-7
    assert_allclose(found.energies, [cas.e_tot], rtol=0, atol=1e-9)
    assert_allclose(found.nuclear_gradient, cas.nuc_grad_method().kernel(), rtol=0, atol=1e-5)


@pytest.mark.parametrize("seed", range(3))
def test_random_molecules_end_at_stationary_orbitals_and_their_full_ci(seed, tmp_path, cluster):
    rng = np.random.default_rng(seed)
    places = rng.normal(size=(4, 3)) / 3 + np.arange(4)[:, None] * [0, 0, 1.1]
    field = mean_field([("H", place) for place in places])
    weights = sorted(rng.uniform(0.2, 1, 1 + seed), reverse=True)
    found = relax(field, (4, 4), tmp_path, cluster, weights=weights)
    cas = mcscf.CASSCF(field, 4, 4).fix_spin_(shift=2, ss=0)
    cas = cas.state_average_(found.weights) if seed else cas
    cas.mo_coeff = qshard.to_casscf(tmp_path, cluster=cluster).mo_coeff
    cas.fcisolver.conv_tol = 1e-14
    energy, _, cas.ci = cas.casci(cas.mo_coeff)
    assert_allclose(found.energies, cas.e_states if seed else [energy], rtol=0, atol=1e-10)
    assert np.linalg.norm(cas.get_grad(cas.mo_coeff, cas.fcisolver.make_rdm12(cas.ci, 4, 4))) < 1e-6


def test_unequal_weights_reach_every_reader(tmp_path, cluster):
    field = mean_field(LIH)
    found = relax(field, (2, 2), tmp_path, cluster, weights=[3, 1])
    wanted = casscf(field, (2, 2), [0.75, 0.25])
    assert found.weights == [0.75, 0.25]
    assert_allclose(found.energies, wanted.e_states, rtol=0, atol=1e-6)
    cas = qshard.to_casscf(tmp_path, cluster=cluster)
    assert_allclose([cas.e_tot, *cas.weights], [wanted.e_tot, 0.75, 0.25], rtol=0, atol=1e-9)
    second = qshard.analyze(run=tmp_path, state=1, variance=False, cluster=cluster)
    assert_allclose(second.energy, found.energies[1], rtol=0, atol=1e-10)
    with pytest.raises(qshard.InputError, match="different orbitals"):
        first = qshard.load_molecule(field, active_space=(2, 2))
        qshard.evolve(found[1], first, [0.5], cluster=cluster)

    def mean_at(step):
        moved = field.mol.set_geom_(
            field.mol.atom_coords() + step * direction, "bohr", inplace=False
        )
        return casscf(moved.RHF().run(conv_tol=1e-12), (2, 2), [0.75, 0.25]).e_tot

    direction = np.array([[0.3, 0, 0.2], [0, -0.5, 0.7]])
    slope = (mean_at(1e-3) - mean_at(-1e-3)) / 2e-3
    assert_allclose(np.vdot(found.nuclear_gradient, direction), slope, rtol=0, atol=1e-6)


def test_mc_pdft_needs_no_vector_and_nevpt2_says_that_it_does(triplet, cluster):
    field, run, _ = triplet

    def on_top(cas):
        functional = mcpdft.CASSCF(cas, "tPBE", cas.ncas, cas.nelecas, grids_level=1)
        functional.fcisolver = cas.fcisolver
        return functional.energy_tot()[0]

    whole, bare = (qshard.to_casscf(run, max_memory=x, cluster=cluster) for x in (None, 1e-4))
    wanted = casscf(field, (6, 6))
    assert isinstance(whole.ci, np.ndarray) and not isinstance(bare.ci, np.ndarray)
    assert_allclose(bare.make_rdm1s(), whole.make_rdm1s(), rtol=0, atol=1e-10)
    assert_allclose(on_top(bare), on_top(wanted), rtol=0, atol=1e-6)
    assert_allclose(mrpt.NEVPT(whole).kernel(), mrpt.NEVPT(wanted).kernel(), rtol=0, atol=1e-6)
    with pytest.raises(qshard.RefusedError, match="needs the whole CI vector"):
        mrpt.NEVPT(bare).kernel()


def test_a_search_that_is_cut_short_at_any_stage_ends_with_the_same_bits(
    triplet, tmp_path, cluster
):
    field, _, whole = triplet
    for steps in range(1, whole.applications, 11):
        early = relax(
            field, (6, 6), tmp_path, cluster, steps=steps, save_state=steps % 3 or "never"
        )
        assert not early.converged and early.nuclear_gradient is None
        assert all(energy > whole.energies[0] - 1e-10 for energy in early.energies)
    with pytest.raises(qshard.InputError, match="converged"):
        qshard.nuclear_gradient(tmp_path, cluster=cluster)
    options = {"optimize_orbitals": None, "steps": 999, "save_state": "final"}
    found = relax(field, (6, 6), tmp_path, cluster, **options)
    assert (found.energies, found.applications) == (whole.energies, whole.applications)
    assert np.array_equal(found.mo_coeff, whole.mo_coeff)


@pytest.mark.parametrize(
    ("options", "cause"),
    [
        ({"optimize_orbitals": False}, "started with --optimize-orbitals"),
        ({"weights": [1, 1]}, "--states and --weights"),
    ],
)
def test_a_run_keeps_its_choices(options, cause, triplet, cluster):
    with pytest.raises(qshard.InputError, match=cause):
        relax(triplet[0], (6, 6), triplet[1], cluster, **options)


@pytest.mark.parametrize(
    ("system", "options", "cause"),
    [
        ("hubbard 4", {}, "a lattice has sites"),
        (qshard.PauliSum.from_terms([(1.0, "Z0")]), {}, "an operator has none"),
        ("lih", {"storage": "full"}, "only in a sector"),
        ("lih", {"weights": [1, -1]}, "none below 0"),
        ("lih", {"weights": [1, float("nan")]}, "none below 0"),
        ("lih", {"weights": []}, "a number for each state"),
        ("lih", {"weights": [1, 1], "states": 3}, "--states is 3"),
        ("lih", {"weights": [1, 1], "optimize_orbitals": False}, "is for --optimize-orbitals"),
    ],
)
def test_what_cannot_relax_is_refused(system, options, cause, tmp_path, cluster):
    with pytest.raises(qshard.InputError, match=cause):
        qshard.exact(system, run=tmp_path, cluster=cluster, **{"optimize_orbitals": True} | options)
