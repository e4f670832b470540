"""Integrals without orbitals are compared when their terms show that they share a basis."""

import numpy as np
import pytest
from pyscf import fci
from scipy.linalg import expm

import qshard


def kanamori(repulsion, turn=0.0, hop=1.0, exchange=0.5):
    """Two sites of two orbitals. Turning both sites' orbitals leaves the hopping as it is."""
    hopping, two_body = -hop * np.kron(1 - np.eye(2), np.eye(2)), np.zeros((4,) * 4)
    for a, b in (0, 1), (1, 0), (2, 3), (3, 2):
        two_body[a, a, a, a], two_body[a, a, b, b] = repulsion + a, repulsion - 1
        two_body[a, b, a, b] = two_body[a, b, b, a] = exchange
    turns = [np.kron(np.eye(2), expm(turn * np.array([[0, 1], [-1, 0]])))] * 4
    return hopping, np.einsum("pqrs,pa,qb,rc,sd", two_body, *turns)


@pytest.fixture
def overlap(cluster, tmp_path):
    def of_lowest_states(*models, on_sites=False):
        for number, model in enumerate(models):
            molecule = qshard.Molecule.from_integrals(number, *model, (2, 2), on_sites=on_sites)
            qshard.exact(molecule, run=tmp_path / str(number), cluster=cluster)
        return qshard.overlap(tmp_path / "0", tmp_path / "1", cluster=cluster)

    return of_lowest_states


@pytest.mark.parametrize(("exchange", "on_sites"), [(0.5, False), (0.6, True)])
def test_a_model_is_compared_at_two_couplings(overlap, exchange, on_sites):
    models = kanamori(4), kanamori(7, exchange=exchange)
    wanted = abs(np.vdot(*(fci.direct_spin1.kernel(*each, 4, (2, 2))[1] for each in models)))
    found = abs(overlap(*models, on_sites=on_sites))
    assert found == pytest.approx(wanted, abs=1e-6) and wanted < 0.999


@pytest.mark.parametrize(
    "other", [kanamori(4, turn=0.3), kanamori(7, turn=0.3), kanamori(7, hop=1.001)]
)
def test_what_may_be_other_orbitals_is_refused(overlap, other):
    with pytest.raises(qshard.InputError, match=r"different orbitals.*ci_matrix"):
        overlap(kanamori(4), other)


@pytest.mark.parametrize("change", ["turn", "sign"])
def test_a_ring_in_other_canonical_orbitals_is_refused_at_another_coupling(overlap, change):
    hopping = -np.roll(np.eye(5), 1, 0) - np.roll(np.eye(5), -1, 0)
    levels, orbitals = np.linalg.eigh(hopping)
    other = orbitals * [-1, 1, 1, 1, 1]
    if change == "turn":
        other = orbitals.copy()
        other[:, 1:3] = orbitals[:, 1:3] @ expm(np.array([[0, 0.3], [-0.3, 0]]))
    pairs = (4, orbitals), (4.2, other)
    models = [(np.diag(levels), u * np.einsum("ip,iq,ir,is", *[each] * 4)) for u, each in pairs]
    with pytest.raises(qshard.InputError, match="different orbitals"):
        overlap(*models)
