"""Few electrons in up to 31 orbitals, whose indices no double can hold, have PySCF's answers."""

import json
from itertools import product

import numpy as np
import pytest

import qshard
from qshard.formats import write_qasm
from tests.oracle.molecular_problems import MolecularProblem
from tests.oracle.problems import Dice
from tests.oracle.test_point_groups import check_analysis, check_gradient, shard_files
from tests.oracle.test_sectors import assert_close
from tests.support.commands import qshard_json


def wide_problem(orbitals, electrons, spin_order="interleaved", real=True, share=0.02):
    """Make doubles and then singles, in a group of order 4, with a `share` of all integrals."""
    dice = Dice(orbitals)
    labels = np.arange(orbitals) % 4
    pairs = labels[:, None] ^ labels
    one = dice.rng.normal(size=pairs.shape) * (pairs == 0)
    is_kept = np.equal.outer(pairs, pairs) & (dice.rng.random(pairs.shape * 2) < share)
    two = dice.rng.normal(size=is_kept.shape) * is_kept / 100
    for axes in (1, 0, 2, 3), (0, 1, 3, 2), (2, 3, 0, 1):
        two = two + two.transpose(axes)
    occupied = [[*range(count)] for count in electrons]
    empty = range(max(electrons), orbitals)
    gates = [
        ("fermionic_double", [(a, 0), (b, 1), (i, 0), (j, 1)])
        for i, j, a, b in product(*occupied, empty[::-3], empty[::-5])
        if pairs[i, j] == pairs[a, b]
    ]
    gates += [("cp", [(orbitals - 1, 0), (orbitals - 1, 1)])] * (not real)
    gates += [
        ("fermionic_single", [(a, spin), (i, spin)])
        for spin in (0, 1)
        for i, a in product(occupied[spin], empty)
        if not pairs[i, a]
    ]
    params = dice.rng.uniform(0.2, 0.8, len(gates))
    return MolecularProblem(
        dice, labels, 0.0, one + one.T, two, occupied, spin_order, gates, params
    )


def inputs_of(problem):
    integrals = 0.0, problem.one_body, problem.two_body, problem.electrons
    return problem.circuit(), qshard.Molecule.from_integrals(*integrals), problem.params


@pytest.mark.parametrize(
    ("shape", "storage", "ranks"),
    [
        ((31, (30, 1)), "auto", 1),
        ((31, (2, 1), "interleaved", False), "sector", 3),
        pytest.param((31, (2, 1), "blocked"), "irrep", 3, marks=pytest.mark.slow),
        pytest.param((31, (1, 2)), "half", 1, marks=pytest.mark.slow),
        pytest.param((31, (2, 1)), "auto", 16, marks=pytest.mark.slow),
    ],
)
def test_gradients_amplitudes_and_density_matrices(shape, storage, ranks, cluster):
    problem = wide_problem(*shape)
    options = {"storage": storage, "ranks": ranks, "threads": 1, "cluster": cluster}
    assert check_gradient(problem, inputs_of(problem), **options).active_ranks == ranks
    check_analysis(problem, inputs_of(problem), **options)


@pytest.mark.parametrize("ranks", [1, 3])
def test_counts_largest_states_and_overlaps(ranks, cluster):
    problem, shots = wide_problem(31, (2, 1), real=False), 200_000
    circuit, params = problem.circuit(), problem.params
    psi, indices = problem.state(params).ravel(), problem.basis_states()[0].ravel()
    options = {"ranks": ranks, "cluster": cluster}
    found = qshard.simulate(circuit, params, shots=shots, seed=1, largest=200, **options)
    assert set(found.amplitudes) == set(indices[np.argsort(-abs(psi))[:200]].tolist())
    counts = np.array([found.counts.get(index, 0) for index in indices.tolist()])
    assert counts.sum() == shots and counts[indices >> 61 == 1].sum() > 100
    expected = shots * abs(psi) ** 2
    assert (abs(counts - expected) <= 6 * np.sqrt(expected) + 3 * (expected > 0)).all()
    overlap = qshard.overlap((circuit, 0.9 * params), (circuit, params), **options)
    assert_close(overlap, np.vdot(problem.state(0.9 * params), psi), "overlap")


def test_a_run_moves_to_other_ranks_and_repairs_its_state(cluster, tmp_path):
    problem, run = wide_problem(31, (2, 1), real=False), tmp_path / "moved"
    qshard.train(*inputs_of(problem), run=tmp_path / "twin", steps=3, ranks=3, cluster=cluster)
    qshard.train(*inputs_of(problem), run=run, steps=1, ranks=3, cluster=cluster)
    qshard.resume(run, steps=3, ranks=2, cluster=cluster)
    params = qshard.status(run).params
    assert list(params) == list(qshard.status(tmp_path / "twin").params)
    assert not qshard.verify(run).problems
    shard_files(run)[0].unlink()
    assert qshard.verify(run, repair=True).repaired
    stored = np.concatenate([np.fromfile(path) for path in shard_files(run)])
    wanted = problem.state(params).view(float).ravel()
    assert_close(np.sort(abs(stored))[-500:], np.sort(abs(wanted))[-500:], "saved amplitudes")


def test_the_command_line_keeps_an_index_whole(tmp_path):
    builder, index = qshard.CircuitBuilder(62), 1 << 61 | 1
    builder.x(0)
    builder.x(1)
    builder.single_excitation(1.0, 1, 61)
    (tmp_path / "c.qasm").write_text(write_qasm(builder.build()))
    arguments = "--amplitudes", index, "--shots", 200, "--seed", 1
    (found,) = qshard_json("simulate", "c.qasm", *arguments, cwd=tmp_path)
    as_javascript_reads_it = json.loads(json.dumps(found), parse_int=float)
    assert set(as_javascript_reads_it["counts"]) == {"3", str(index)}
    assert_close(np.abs(found["amplitudes"][str(index)]), [np.sin(0.5), 0], "amplitude")


def test_what_is_too_wide_is_refused_with_advice(cluster):
    with pytest.raises(qshard.InputError, match=r"63 qubits.*active space of up to 31"):
        qshard.CircuitBuilder(63).build()
    builder = qshard.CircuitBuilder(62)
    for qubit in range(62):
        builder.rx(builder.parameter(), qubit)
        builder.ry(builder.parameter(), qubit)
        builder.cx(qubit, (qubit + 1) % 62)
    with pytest.raises(qshard.RefusedError, match="active space"):
        qshard.simulate(builder.build(), np.ones(124), shots=1, cluster=cluster)
