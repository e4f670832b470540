"""Reduced density matrices and mutual information, as users ask for them."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard import InputError
from qshard.compiler.planner import Planner
from qshard.errors import CorruptionError
from qshard.model.problem import Problem
from qshard.rank import reduced
from qshard.rank.queries import Reduced
from qshard.rank.requests import Prepare
from tests.rank.test_losses import outcomes
from tests.support import commands
from tests.support.losses import CIRCUIT, START


def entropy_of(occupations):
    both = np.concatenate([occupations, 1 - occupations]).clip(1e-300)
    return -2 * (both * np.log(both)).sum()


@pytest.fixture(scope="module")
def free_chain(cluster, tmp_path_factory):
    """A run of free electrons, and the one-body matrix from which all its entropies follow."""
    run = tmp_path_factory.mktemp("free") / "r"
    qshard.exact(qshard.hubbard(8, u=0.0), run=run, tolerance=1e-13, ranks=4, cluster=cluster)
    filled = np.linalg.eigh(-np.eye(8, k=1) - np.eye(8, k=-1))[1][:, :4]
    return run, filled @ filled.T


def test_free_electrons_have_the_entropies_of_their_one_body_matrix(free_chain, cluster):
    (run, one_body), chosen = free_chain, [6, 0, 3, 1, 4, 7]

    def wanted(*orbitals):
        return entropy_of(np.linalg.eigvalsh(one_body[np.ix_(orbitals, orbitals)]))

    given = {"reduced_orbitals": chosen, "mutual_information": True, "ranks": 3}
    found = qshard.analyze(run=run, cluster=cluster, **given)
    assert found.reduced.matrix.shape == (4096, 4096) and np.isrealobj(found.reduced.matrix)
    assert found.reduced.entropy == pytest.approx(wanted(*chosen), abs=1e-10)
    pairs = [(p != q) * (wanted(p) + wanted(q) - wanted(*{p, q})) for p, q in np.ndindex(8, 8)]
    assert_allclose(found.mutual_information.pairs.ravel(), pairs, rtol=0, atol=1e-10)


def test_the_bits_are_the_same_on_any_ranks(free_chain, cluster):
    one, other = (
        qshard.analyze(run=free_chain[0], reduced=range(0, 16, 2), ranks=ranks, cluster=cluster)
        for ranks in (1, 5)
    )
    assert one.reduced.matrix.tobytes() == other.reduced.matrix.tobytes()


def test_equal_amplitudes_add_up_no_bias(cluster):
    builder, angle = qshard.CircuitBuilder(22), 1.5
    for qubit in range(22):
        builder.ry(angle, qubit)
    found = qshard.analyze(builder.build(), reduced=[21], ranks=2, cluster=cluster).reduced
    own = [np.cos(angle / 2), np.sin(angle / 2)]
    assert_allclose(found.matrix, np.outer(own, own), rtol=0, atol=1e-15)


@pytest.mark.parametrize("part", ["copy", "sum"])
def test_damage_is_detected(part, tmp_path, monkeypatch):
    plan = Planner(Problem(CIRCUIT, reduced=(0b1101,)), gradient=False, storage="sector").plan(1)
    digits, add = reduced._digits, reduced._Sums.add

    def damaged_digits(values):
        values.flat[abs(values).argmax()] *= -1
        return digits(values)

    def damaged_add(sums, *given):
        add(sums, *given)
        sums.words[-1, 0, 0] += 1

    request = Prepare(START, queries=(Reduced(0, 8, False),))
    assert outcomes(plan, [1], [request], tmp_path)
    if part == "copy":
        monkeypatch.setattr(reduced, "_digits", damaged_digits)
    else:
        monkeypatch.setattr(reduced._Sums, "add", damaged_add)
    with pytest.raises(CorruptionError, match=part):
        outcomes(plan, [1], [request], tmp_path)


@pytest.mark.parametrize(
    ("given", "message"),
    [
        ({"reduced": [1, 1]}, "12 different qubits"),
        ({"reduced": range(13)}, "12 different qubits"),
        ({"reduced": [-1]}, "from 0 to 15"),
        ({"reduced": [0.5]}, "whole number"),
        ({"reduced_orbitals": [8]}, "6 different orbitals from 0 to 7"),
        ({"reduced": [0], "reduced_orbitals": [1]}, "either"),
    ],
)
def test_bad_input_is_refused(given, message, free_chain, cluster):
    with pytest.raises(InputError, match=message):
        qshard.analyze(run=free_chain[0], cluster=cluster, **given)


def test_the_command_prints_entropies(free_chain):
    words = "analyze", free_chain[0], "--reduced", "0", "--mutual-information"
    printed = commands.qshard(*words).stdout
    assert f"{np.log(2):.10f}" in printed and f"{np.log(4):.6f}" in printed
