"""NEVPT2 and the three-particle density matrix, against PySCF on the whole vector."""

import numpy as np
import pytest
from numpy.testing import assert_allclose
from pyscf import fci, gto, mcscf, mrpt

import qshard
from qshard import InputError
from tests.oracle.molecular_problems import molecular_problem
from tests.oracle.test_losses import drawn_options
from tests.support.commands import qshard_json
from tests.support.evolutions import spin_on

CARBENE = "C 0 0 0; H 0 0.99 0.42; H 0.1 -0.9 0.5"


def relaxed(cluster, run, spin=0, fitted=False, **options):
    field = gto.M(atom=CARBENE, basis="6-31g", spin=spin, verbose=0).RHF()
    field = (field.density_fit() if fitted else field).run(conv_tol=1e-12)
    molecule = qshard.load_molecule(field, active_space=(4, 4), multiplicity=spin + 1)
    return field, qshard.exact(
        molecule, run=run, optimize_orbitals=True, cluster=cluster, **options
    )


@pytest.mark.parametrize(("spin", "states", "ranks"), [(0, 2, 1), (2, 1, 3)])
def test_the_correction_is_pyscf_s(spin, states, ranks, cluster, tmp_path):
    field, found = relaxed(cluster, tmp_path / "r", spin, states=states)
    cas = qshard.to_casscf(tmp_path / "r", cluster=cluster)
    alone = mcscf.CASCI(field, 4, cas.nelecas)
    alone.mo_coeff, alone.ci = cas.mo_coeff, cas.ci[-1] if states > 1 else cas.ci
    corrected = qshard.nevpt2(found[states - 1], ranks=ranks, cluster=cluster)
    assert corrected.correction == pytest.approx(mrpt.NEVPT(alone).kernel(), abs=1e-9)
    assert corrected.energy - corrected.correction == pytest.approx(found.energies[-1], abs=1e-10)
    assert len(corrected.classes) == 8 and max(corrected.classes.values()) < -1e-6
    if spin:
        (printed,) = qshard_json("nevpt2", tmp_path / "r")
        assert printed["energy"] == pytest.approx(corrected.energy, abs=1e-10)


def test_other_integrals_and_fixed_orbitals_are_refused(cluster, tmp_path):
    field, found = relaxed(cluster, tmp_path / "r", fitted=True)
    with pytest.raises(InputError, match="density fitting"):
        qshard.nevpt2(found[0], mean_field=field, cluster=cluster)
    qshard.exact(qshard.hubbard(2), run=tmp_path / "fixed", cluster=cluster)
    with pytest.raises(InputError, match="--optimize-orbitals"):
        qshard.nevpt2(tmp_path / "fixed", cluster=cluster)


def test_a_state_in_its_own_orbitals_has_its_own_hamiltonian_and_dipole(cluster, tmp_path):
    _, found = relaxed(cluster, tmp_path / "r")
    evolved = qshard.evolve(found[0], None, [0.5], cluster=cluster)
    assert evolved.overlaps[0] == pytest.approx(np.exp(-0.5j * found.energies[0]), abs=1e-9)
    assert qshard.spectrum(found[0], spin_on(1), steps=20, cluster=cluster).poles.size
    idle = qshard.CircuitBuilder(8).build()
    qshard.simulate(idle, start=found[0], run=tmp_path / "same", cluster=cluster)
    dipoles = (qshard.analyze(run=tmp_path / x, cluster=cluster).dipole_au for x in ("same", "r"))
    assert_allclose(*dipoles, rtol=0, atol=1e-12)


@pytest.mark.parametrize("seed", [900, 901])
def test_a_seeded_molecule_has_pyscf_s_three_particle_matrix(seed, cluster):
    problem = molecular_problem(seed, orbitals=8, real=True)
    state = problem.state(problem.params)
    products = fci.rdm.make_dm123("FCI3pdm_kern_sf", state, state, 8, problem.electrons)
    given = drawn_options(problem.dice, cluster) | {"spin_order": problem.spin_order}
    found = qshard.analyze(problem.circuit(), None, problem.params, density_matrices=3, **given)
    assert_allclose(found.three_rdm, fci.rdm.reorder_dm123(*products)[2], rtol=0, atol=1e-10)


def test_a_complex_state_has_no_three_particle_matrix(cluster):
    problem = molecular_problem(902, orbitals=8, real=False)
    given = {"density_matrices": 3, "spin_order": problem.spin_order, "cluster": cluster}
    with pytest.raises(InputError, match="needs a real state"):
        qshard.analyze(problem.circuit(), None, problem.params, **given)
