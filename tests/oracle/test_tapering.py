"""Seeded circuits that keep parities, read from OpenQASM, against the oracle."""

from itertools import pairwise

import numpy as np
import pytest

import qshard
from tests.oracle import oracle
from tests.oracle.oracle import Op
from tests.oracle.problems import Dice, pauli_sum
from tests.oracle.test_moving import analysis_error

SEEDS = range(8)
QUBITS, INPUTS = 12, 4
_TO_Z = {"X": ["h"], "Y": ["sdg", "h"], "Z": []}


def rotation(letters, wires, angle):
    """As exporters write it."""
    into = [Op(name, [q]) for p, q in zip(letters, wires, strict=True) for name in _TO_Z[p]]
    into += [Op("cx", [a, b]) for a, b in pairwise(wires)]
    back = [Op(each.name, each.qubits, inverse=True) for each in reversed(into)]
    return [*into, Op("rz", wires[-1:], [angle]), *back]


def problem(seed):
    """Odd seeds start with Hadamards and keep the product of X. Even ones keep that of Z."""
    rng = np.random.default_rng(seed)
    ops = [Op("x", [q]) for q in range(QUBITS) if rng.random() < 0.4]
    ops += [Op("h", [q]) for q in range(QUBITS * (seed % 2))]
    strings = ["X", "ZZ", "ZZ", "YZ", "YXY"] if seed % 2 else ["Z", "XX", "YY", "XY", "XZY"]
    for _ in range(70):
        wires, letters = rng.permutation(QUBITS).tolist(), str(rng.choice(strings))
        ops += rotation(letters, wires[: len(letters)], f"{rng.normal():.3f} * t{rng.integers(4)}")
        if seed % 4 == 2:
            name, width = [("cz", 2), ("t", 1), ("swap", 2), ("s", 1)][rng.integers(4)]
            ops += [Op(name, wires[-width:]), Op("cp", wires[:2], ["t1"])]
    terms = {(0, 0): 0.5} | pauli_sum(Dice(seed), QUBITS)
    for _ in range(20):
        pair = int(np.sum(1 << rng.permutation(QUBITS)[:2]))
        terms[(0, pair) if rng.integers(2) else (pair, 0)] = rng.normal()
    return ops, rng.uniform(-2, 2, INPUTS), terms


def test_energies_gradients_and_amplitudes(seed, cluster, tmp_path):
    ops, params, terms = problem(seed)
    circuit, operator = oracle.write_problem(tmp_path, ops, QUBITS, INPUTS, terms)
    state, energy, gradient = oracle.solve(ops, QUBITS, params, terms)
    options = {"ranks": [1, 2, 3, 8][seed // 2 % 4], "cluster": cluster, "storage": "irrep"}
    assert qshard.plan(circuit, operator, ranks=1, storage="irrep").group_saving == 2
    found = qshard.evaluate(circuit, operator, params, gradient=True, **options)
    assert found.active_ranks == options["ranks"]
    assert abs(found.energy - energy) < 1e-10
    assert np.abs(found.gradient - gradient).max() < 1e-10
    every = qshard.simulate(circuit, params, amplitudes=range(1 << QUBITS), **options).amplitudes
    assert np.abs(np.array([every[k] for k in range(1 << QUBITS)]) - state).max() < 1e-10


def state_in_files(run, manifest):
    """By docs/internals/formats.md, for one tapered qubit."""
    (tapered,) = manifest["state"]["shape"]["tapering"]
    qubit, x, z = tapered["qubit"], tapered["x"], tapered["z"]
    files = (next(run.rglob(each["file"])) for each in manifest["shards"])
    doubles = np.concatenate([np.fromfile(each, "<f8") for each in files])
    places = np.arange(len(doubles))
    logical = sum((places >> bit & 1) << axis for bit, axis in enumerate(manifest["layout"]))
    real, imaginary = doubles[np.argsort(logical)].reshape(2, -1)
    stored, state = np.arange(len(real)), np.zeros(1 << QUBITS, complex)
    state[stored % (1 << qubit) | stored >> qubit << qubit + 1] = real + 1j * imaginary
    if not x:
        state += state[np.arange(len(state)) ^ 1 << qubit]
    image = oracle.times_operator({(x, z): 1 - 2 * tapered["negative"]}, state)
    return (state + image) / (2**0.5 if x else 2)


@pytest.mark.parametrize("number", [0, 1])
def test_a_run_keeps_its_bits_on_other_ranks_and_its_files_can_be_read(number, cluster, tmp_path):
    ops, params, terms = problem(number)
    inputs = *oracle.write_problem(tmp_path, ops, QUBITS, INPUTS, terms), params
    run, still, moved = tmp_path / "run", [], []
    common = {"cluster": cluster, "ranks": 3}
    qshard.train(*inputs, run=tmp_path / "still", steps=6, on_step=still.append, **common)
    qshard.train(*inputs, run=run, steps=2, on_step=moved.append, **common)
    for steps, ranks in (4, 1), (6, 8):
        qshard.resume(run, steps=steps, on_step=moved.append, cluster=cluster, ranks=ranks)
    assert [(s.energy, s.gradient_norm) for s in still] == [
        (s.energy, s.gradient_norm) for s in moved
    ]
    assert analysis_error(run, ops, QUBITS, terms, cluster, ranks=2) < 1e-10
    assert not qshard.verify(run).problems

    status = qshard.status(run)
    state = oracle.state_of(ops, QUBITS, status.manifest["params"]).ravel()
    assert abs(abs(np.vdot(state_in_files(run, status.manifest), state)) - 1) < 1e-10

    warm = qshard.train(*inputs[:2], run=tmp_path / "warm", steps=1, warm_start=run, **common)
    assert abs(warm.energy - status.energy) < 1e-10
    with pytest.raises(qshard.InputError, match="planned with --storage full"):
        qshard.resume(run, steps=7, storage="sector", cluster=cluster)
    for steps, storage in (7, status.manifest["storage"]), (8, "irrep"):
        kept = qshard.resume(run, steps=steps, storage=storage, cluster=cluster)
        assert kept.manifest["plan"] == status.manifest["plan"]
    whole = qshard.resume(run, steps=9, storage="full", replan=True, cluster=cluster)
    assert "tapering" not in whole.manifest["state"]["shape"]


def test_adapt_reaches_the_ground_state_of_an_ising_chain(cluster, tmp_path):
    start, sites = qshard.CircuitBuilder(10), range(10)
    for qubit in sites:
        start.h(qubit)
    terms = {(1 << k, 0): -3.0 for k in sites} | {(0, 3 << k): -1.0 for k in sites[:-1]}
    (path := tmp_path / "h.txt").write_text(oracle.operator_text(terms))
    pool = [f"Y{a} Z{b}" for a in sites for b in sites if 0 < abs(a - b) < 3]
    options = {"pool": pool, "ranks": 2, "cluster": cluster}
    found = qshard.train(start.build(), path, run=tmp_path / "run", steps=80, **options)
    assert found.manifest["state"]["shape"]["qubits"] == 9
    exact = -np.linalg.svd(3 * np.eye(10) + np.eye(10, k=1), compute_uv=False).sum()
    assert exact - 1e-10 < found.energy < exact + 0.02
