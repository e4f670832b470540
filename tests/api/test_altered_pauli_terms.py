"""Pauli terms that were cut, rounded or penalised still show whether the spins share orbitals."""

import numpy as np
import pytest
from pyscf import gto

import qshard
from qshard.chemistry import jordan_wigner
from qshard.chemistry.operators import spin_squared_operator
from qshard.compiler.repulsion import is_unrestricted_molecule

ALTERATIONS = ["none", "cut at 1e-3", "cut at 1e-4", "3 decimals", "4 decimals", "penalty"]


def altered(molecule, order, how):
    terms = jordan_wigner(molecule, order)
    weights = terms.coefficients
    if how == "penalty":
        return terms + qshard.Penalties(sz=0.1).operator(molecule, order)
    if how.startswith("cut"):
        weights = np.where(abs(weights) > float(how.split()[-1]), weights, 0)
    if how.endswith("decimals"):
        weights = weights.round(int(how[0]))
    return qshard.PauliSum.from_masks(terms.x, terms.z, weights)


def unrestricted_chain(atoms, spacing):
    """Neighbours have opposite spins, so an even chain's spins have mirrored orbitals."""
    chain = gto.M(
        atom=[("H", (0, 0, spacing * k)) for k in range(atoms)], spin=atoms % 2, verbose=0
    )
    field = chain.UHF().run([np.diag(np.arange(atoms) % 2 == k).astype(float) for k in (0, 1)])
    return qshard.load_molecule(field)


@pytest.mark.parametrize("how", ALTERATIONS)
@pytest.mark.parametrize("order", ["interleaved", "blocked"])
@pytest.mark.parametrize("name", ["lih", "h2o"])
def test_restricted_orbitals_stay_restricted(name, order, how):
    molecule = qshard.load_molecule(name)
    assert not is_unrestricted_molecule(altered(molecule, order, how), molecule.orbitals, order)


@pytest.mark.parametrize("how", ALTERATIONS)
@pytest.mark.parametrize(
    ("atoms", "spacing"), [(2, 1.2), (2, 2.0), (3, 0.8), (4, 1.1), (4, 2.0), (5, 1.0), (6, 1.3)]
)
def test_unrestricted_orbitals_stay_unrestricted(atoms, spacing, how):
    terms = altered(unrestricted_chain(atoms, spacing), "interleaved", how)
    assert is_unrestricted_molecule(terms, atoms, "interleaved")


@pytest.mark.parametrize("how", ["3 decimals", "4 decimals"])
def test_two_restricted_orbitals_stay_restricted(how):
    molecules = (
        qshard.load_molecule(f"H 0 0 0; H 0 0 {length}") for length in (0.6, 0.74, 0.9, 1.5)
    )
    terms = [altered(molecule, "interleaved", how) for molecule in molecules]
    assert not any(is_unrestricted_molecule(each, 2, "interleaved") for each in terms)


@pytest.mark.parametrize(
    ("atoms", "spacing", "cut"), [(2, 3.0, "1e-4"), (2, 5.0, "1e-8"), (2, 20.0, "1e-2")]
)
def test_a_cut_that_leaves_no_term_for_two_electrons(atoms, spacing, cut, cluster):
    molecule = unrestricted_chain(atoms, spacing)
    terms, circuit = altered(molecule, "interleaved", f"cut at {cut}"), reference_of(molecule)
    found, wanted = (
        qshard.analyze(circuit, each, density_matrices=True, cluster=cluster)
        for each in (terms, molecule)
    )
    assert found.one_rdm.shape == (2, atoms, atoms)
    np.testing.assert_allclose(found.one_rdm, wanted.one_rdm, rtol=0, atol=1e-10)


@pytest.mark.parametrize(("distance", "cut"), [(2.0, "3e-3"), (3.0, "1e-4"), (3.0, "1e-2")])
def test_weakly_polarised_orbitals_are_known_after_such_a_cut(distance, cut):
    radical = gto.M(atom=f"He 0 0 0; H 0 0 {distance}", spin=1, verbose=0)
    for field, is_unrestricted in (radical.UHF(), True), (radical.ROHF(), False):
        terms = altered(qshard.load_molecule(field.run()), "interleaved", f"cut at {cut}")
        assert not (np.bitwise_count(terms.x) == 4).any()
        assert is_unrestricted_molecule(terms, 2, "interleaved") == is_unrestricted


def test_a_penalty_that_outweighs_the_repulsion_hides_nothing():
    for molecule in unrestricted_chain(4, 1.5), qshard.load_molecule("lih"):
        terms = jordan_wigner(molecule) + qshard.Penalties(sz=3.0).operator(molecule, "interleaved")
        found = is_unrestricted_molecule(terms, molecule.orbitals, "interleaved")
        assert found != molecule.restricted


@pytest.mark.parametrize("cut", [1e-4, 1e-2])
@pytest.mark.parametrize(("atoms", "spacing"), [(2, 2.0), (2, 3.0), (3, 1.5), (4, 3.0)])
def test_no_penalty_and_cut_together_make_orbitals_look_shared(atoms, spacing, cut):
    """The penalty may cancel a repulsion, and the cut may leave no term for two electrons."""
    molecule = unrestricted_chain(atoms, spacing)
    terms, unit = jordan_wigner(molecule), qshard.Penalties(sz=1.0)
    for weight in *np.arange(0.1, 1.6, 0.1), 3.0:
        whole = terms + weight * unit.operator(molecule, "interleaved")
        kept = np.where(abs(whole.coefficients) > cut, whole.coefficients, 0)
        left = qshard.PauliSum.from_masks(whole.x, whole.z, kept)
        assert is_unrestricted_molecule(left, atoms, "interleaved"), weight


@pytest.mark.parametrize("order", ["interleaved", "blocked"])
@pytest.mark.parametrize("weight", [0.1, 0.3, 0.5, 3.0])
def test_a_penalty_on_the_total_spin_changes_no_verdict(weight, order):
    for molecule in qshard.load_molecule("lih"), *(unrestricted_chain(k, 2.0) for k in (2, 3, 4)):
        count = molecule.orbitals
        terms = jordan_wigner(molecule, order) + weight * spin_squared_operator(count, order)
        assert is_unrestricted_molecule(terms, count, order) != molecule.restricted


def test_unrestricted_terms_give_no_total_spin(cluster):
    molecule = unrestricted_chain(2, 2.0)
    terms = jordan_wigner(molecule)
    assert (
        qshard.analyze(reference_of(molecule), terms, cluster=cluster).sector.spin_squared is None
    )


def test_a_model_whose_neighbours_repel_most_has_shared_orbitals():
    two_body = np.einsum("pq,rs,pr->pqrs", np.eye(2), np.eye(2), [[1.0, 3.0], [3.0, 1.0]])
    model = qshard.Molecule.from_integrals(0.0, np.eye(2) - 1, two_body, (1, 1))
    assert not is_unrestricted_molecule(jordan_wigner(model), 2, "interleaved")


def test_the_caller_states_what_the_terms_cannot_show(cluster):
    molecule = qshard.load_molecule("H 0 0 0; H 0 0 0.74")
    terms, circuit = altered(molecule, "interleaved", "penalty"), reference_of(molecule)
    asked = {"density_matrices": True, "cluster": cluster}
    found = qshard.analyze(circuit, terms, restricted=True, correlations=True, **asked)
    np.testing.assert_allclose(found.one_rdm, np.diag([2, 0]), rtol=0, atol=1e-10)
    assert found.sector.spin_squared == pytest.approx(0, abs=1e-10)
    found = qshard.analyze(circuit, jordan_wigner(molecule), restricted=False, **asked)
    assert found.one_rdm.shape == (2, 2, 2) and found.sector.spin_squared is None
    for stated, axes in (True, 2), (False, 3):
        assert qshard.transition(circuit, circuit, restricted=stated, **asked).one_rdm.ndim == axes


def reference_of(molecule):
    return qshard.build_ansatz("adapt", molecule).circuit
