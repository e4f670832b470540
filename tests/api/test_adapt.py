"""ADAPT-VQE as users call it."""

from pathlib import Path

import numpy as np
import pytest

import qshard
from qshard import chemistry
from qshard.model import reference
from qshard.model.expression import linear_form
from tests.support.commands import qshard_json
from tests.support.runs import own_folder

LIH = qshard.bundled_molecule("lih")
ONE = {"ranks": 1, "threads": 1}


def rounds_of(run):
    history = qshard.history(run)
    return [each for each in history if isinstance(each, qshard.Notice) and each.kind == "grown"]


def parameters_by_gate(run):
    gates = qshard.trained_circuit(run)[0].gates
    return [atom.index for gate in gates for angle in gate.angles for atom in linear_form(angle)[1]]


def ising_chain(qubits=8):
    bonds = [(-1.0, f"Z{k} Z{k + 1}") for k in range(qubits - 1)]
    hamiltonian = qshard.PauliSum.from_terms([*bonds, *((-1.5, f"X{k}") for k in range(qubits))])
    start = qshard.CircuitBuilder(qubits)
    for qubit in range(qubits):
        start.h(qubit)
    pairs = [(p, q) for p in range(qubits) for q in range(qubits) if p != q]
    return start.build(), hamiltonian, [f"Z{p} Y{q}" for p, q in pairs]


@pytest.mark.parametrize(
    ("pool", "storage"),
    [
        ("fermionic", "sector"),
        ("fermionic", "irrep"),
        ("fermionic", "full"),
        ("qubit-excitation", "auto"),
        ("pauli", "auto"),
    ],
)
def test_each_pool_reaches_full_ci(pool, storage, cluster, tmp_path):
    run, ansatz = tmp_path / "run", {"name": "adapt", "pool": pool}
    found = qshard.solve(LIH, run=run, ansatz=ansatz, storage=storage, cluster=cluster, **ONE)
    assert found.status.converged
    assert -1e-10 < found.energy - found.exact_energy < 2e-4
    assert found.status.round == len(rounds_of(run)) - 1 > 2

    circuit, params = qshard.trained_circuit(run)
    energy = reference.expectation(circuit, chemistry.jordan_wigner(LIH, "interleaved"), params)
    assert energy == pytest.approx(found.status.energy, abs=1e-10)
    assert parameters_by_gate(run) != sorted(parameters_by_gate(run))
    assert not qshard.verify(run).problems
    assert f"{len(params)} parameters" in qshard.write_report(run, tmp_path / "a.html").read_text()


def test_one_step_at_a_time_on_other_ranks_gives_the_same_bits(cluster, tmp_path):
    runs = tmp_path / "whole", tmp_path / "pieces"
    options = {"ansatz": "adapt", "ranks": 2, "threads": 1, "cluster": cluster}
    whole = qshard.solve(LIH, run=runs[0], steps=14, **options).status
    qshard.solve(LIH, run=runs[1], steps=1, **options)
    for steps in range(2, 15):
        pieces = qshard.resume(runs[1], steps=steps, ranks=1 + steps % 3, cluster=cluster)
    assert whole.round > 2
    for key in "plan", "params", "optimizer", "result":
        assert pieces.manifest[key] == whole.manifest[key]


def test_the_ledger_keeps_two_plans_however_many_rounds_there_were(cluster, tmp_path):
    ansatz = {"name": "adapt", "batch": 1, "max_angles": 6}
    found = qshard.solve(LIH, run=tmp_path / "run", ansatz=ansatz, cluster=cluster, **ONE).status
    assert (found.round, len(found.params), found.converged) == (6, 6, True)
    assert len([*(own_folder(tmp_path / "run") / "objects").glob("?" * 64)]) == 3


def test_a_state_of_an_earlier_round_is_repaired_and_a_grown_run_replanned(cluster, tmp_path):
    run = tmp_path / "run"
    qshard.solve(LIH, run=run, ansatz="adapt", steps=3, cluster=cluster, **ONE)
    before = qshard.resume(run, steps=9, save_state="never", cluster=cluster)
    next(Path(run, "shards").glob("*/*.shard")).write_bytes(b"")
    assert qshard.verify(run, repair=True, cluster=cluster).repaired
    after = qshard.resume(run, steps=200, replan=True, storage="full", cluster=cluster)
    assert after.round > before.round > 1
    assert after.energy - chemistry.exact_energy(LIH) < 2e-4


@pytest.mark.parametrize("replan", [False, True])
def test_new_gates_go_among_the_old_ones_which_keep_their_order(replan, cluster, tmp_path):
    run, ansatz = tmp_path / "run", {"name": "adapt", "batch": 3}
    before = qshard.solve(LIH, run=run, ansatz=ansatz, steps=7, cluster=cluster, **ONE).status
    old = parameters_by_gate(run)
    after = qshard.resume(run, steps=20, replan=replan, ranks=3, cluster=cluster)
    new = parameters_by_gate(run)
    assert [number for number in new if number < len(before.params)] == old != new[: len(old)]
    circuit, params = qshard.trained_circuit(run)
    written = qshard.parse_qasm(qshard.write_qasm(circuit))
    energy = reference.expectation(written, chemistry.jordan_wigner(LIH, "interleaved"), params)
    assert energy == pytest.approx(after.energy, abs=1e-10)


def train_two_hoppers(cluster, run, steps, **limits):
    """Train a sector that is large enough for estimates, in which only two fermions can move.

    Each has the slope 0.2 until its gate is added, and then ends at the energy -hypot(0.5, 0.2).
    """
    start, pool, terms = qshard.CircuitBuilder(24), qshard.CircuitBuilder(24), []
    for qubit in range(12):
        start.x(qubit)
    for low in range(22):
        pool.fermionic_single(pool.parameter(), low + 2, low)
    for low in 10, 11:
        terms += [(0.1, f"{axis}{low} Z{low + 1} {axis}{low + 2}") for axis in "XY"]
        terms.append((0.5, f"Z{low}"))
    options = {"pool": pool.build(), "storage": "sector", "cluster": cluster, **ONE, "ranks": 2}
    hamiltonian = qshard.PauliSum.from_terms(terms)
    return qshard.train(start.build(), hamiltonian, run=run, steps=steps, limits=limits, **options)


@pytest.mark.parametrize(
    ("limits", "are_estimated", "pool_gradient"),
    [
        ({}, [False, True, False], 0.0),
        ({"max_angles": 2}, [False, False], 0.2),
        ({"pool_gradient": 0.25}, [False, False], 0.2),
        ({"pool_gradient": 10.0}, [False], np.hypot(0.2, 0.2)),
    ],
)
def test_a_large_state_grows_by_estimates_and_ends_by_the_exact_gradient(
    limits, are_estimated, pool_gradient, cluster, tmp_path
):
    found = train_two_hoppers(cluster, run := tmp_path / "run", 100, batch=1, **limits)
    energy = -1 - len(found.params) * (np.hypot(0.5, 0.2) - 0.5)
    assert found.converged and found.energy == pytest.approx(energy, abs=1e-10)
    assert ["estimated" in notice.message for notice in rounds_of(run)] == are_estimated
    assert found.pool_gradient == pytest.approx(pool_gradient, abs=1e-5)
    assert found.pool_gradient_estimate is None


def test_an_estimate_is_never_reported_as_the_pools_gradient(cluster, tmp_path):
    run = tmp_path / "run"
    stages = (train_two_hoppers(cluster, run, steps, batch=1) for steps in range(2, 20))
    found = next(status for status in stages if status.round == 2)
    assert found.pool_gradient == pytest.approx(np.hypot(0.2, 0.2), abs=1e-12)
    assert found.pool_gradient_estimate == pytest.approx(0.2, abs=0.02)
    assert qshard_json("status", run)[0]["pool_gradient_estimate"] == found.pool_gradient_estimate


def test_pauli_generators_of_ones_own_and_the_gradient_limit(cluster, tmp_path):
    circuit, hamiltonian, pool = ising_chain()
    limits = {"pool_gradient": 0.05, "pool_gain": 0.0}
    options = {"run": tmp_path / "run", "steps": 2000, "pool": pool, "cluster": cluster}
    found = qshard.train(circuit, hamiltonian, limits=limits, ranks=2, threads=1, **options)
    assert found.converged
    assert 0 < found.pool_gradient < 0.05
    matrix = np.array(
        [reference.apply_terms(hamiltonian, row) for row in np.eye(256, dtype=complex)]
    )
    assert 0 < found.energy - np.linalg.eigvalsh(matrix)[0] - hamiltonian.constant < 2e-3

    assert qshard.train(circuit, hamiltonian, **options).step == found.step
    with pytest.raises(qshard.InputError, match="the pool or its limits differ"):
        qshard.train(circuit, hamiltonian, **options | {"pool": pool[1:]})


@pytest.mark.parametrize("optimizer", ["lbfgs", "adam"])
def test_excitations_of_ones_own_follow_a_circuit_with_parameters(optimizer, cluster, tmp_path):
    start, pool = qshard.CircuitBuilder(12), qshard.CircuitBuilder(12)
    start.x(0).x(1).x(2).x(3).fermionic_double(start.parameter("first"), 10, 11, 2, 3)
    for orbital in 2, 3, 4:
        pool.double_excitation(pool.parameter(f"pair{orbital}"), 2 * orbital, 2 * orbital + 1, 2, 3)
    options = {"pool": pool.build(), "optimizer": optimizer, "cluster": cluster, **ONE}
    found = qshard.train(start.build(), LIH, [-0.2], run=tmp_path / "run", steps=40, **options)
    circuit, params = qshard.trained_circuit(tmp_path / "run")
    assert circuit.parameters[0] == "first"
    assert circuit.parameters[1].startswith("adapt1_pair")
    hamiltonian = chemistry.jordan_wigner(LIH, "interleaved")
    assert reference.expectation(circuit, hamiltonian, params) == pytest.approx(
        found.energy, abs=1e-10
    )
    assert found.energy < reference.expectation(start.build(), hamiltonian, [-0.2]) - 1e-3


def test_a_warm_start_takes_the_circuit_over_to_orbitals_of_other_signs(cluster, tmp_path):
    options = {"ansatz": "adapt", "cluster": cluster, **ONE}
    first = qshard.solve(LIH, run=tmp_path / "first", steps=10, **options)
    signs = np.array([1, -1, 1, 1, -1, -1.0])
    one_body = np.einsum("pq,p,q->pq", LIH.one_body[0], signs, signs)
    two_body = np.einsum("pqrs,p,q,r,s->pqrs", LIH.two_body[0], *[signs] * 4)
    flipped = qshard.Molecule.from_integrals(LIH.constant, one_body, two_body, LIH.electrons)
    options |= {"run": tmp_path / "second", "warm_start": tmp_path / "first"}
    second = qshard.solve(flipped, steps=1, **options)
    assert second.energy == pytest.approx(first.energy, abs=1e-10)
    second = qshard.solve(flipped, steps=200, **options)
    assert second.energy - second.exact_energy < 2e-4


def pool_of(add):
    pool = qshard.CircuitBuilder(8)
    add(pool, pool.parameter())
    return pool.build()


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"pool": []}, "the pool is empty"),
        ({"pool": ["X0 Y8"]}, "only 0 to 7"),
        ({"pool": [(0, 1)]}, "a generator is a PauliSum"),
        ({"pool": pool_of(lambda pool, t: pool.u3(t, t, t, 0))}, "is a u3"),
        ({"pool": pool_of(lambda pool, t: pool.ry(t + 1, 0))}, "a multiple of one parameter"),
        ({"pool": pool_of(lambda pool, t: pool.ry(pool.parameter(), 0))}, "has no gate"),
        ({"pool": qshard.build_pool("fermionic", LIH)}, "the pool has 12 qubits"),
        ({"limits": {"max_angles": 0}}, "the most angles must be from 1"),
        ({"limits": {"pool_gradient": float("nan")}}, "must be at least 0"),
        ({"optimizer": "spsa"}, "SPSA computes none"),
        ({"pool": None, "limits": {"batch": 2}}, "give a pool too"),
    ],
)
def test_bad_input_is_refused_and_stores_nothing(changes, message, cluster, tmp_path):
    circuit, hamiltonian, pool = ising_chain()
    options = {"run": tmp_path / "run", "steps": 5, "pool": pool, "cluster": cluster} | changes
    with pytest.raises(qshard.InputError, match=message):
        qshard.train(circuit, hamiltonian, **options)
    assert not (tmp_path / "run").exists()


def test_new_ranks_for_each_round_are_not_announced(cluster, tmp_path):
    found = qshard.solve(LIH, run=tmp_path / "run", ansatz="adapt", cluster=cluster, **ONE)
    notices = [each for each in qshard.history(tmp_path / "run") if isinstance(each, qshard.Notice)]
    assert found.status.round > 2
    assert [each.kind for each in notices].count("started") == 1


def test_a_lone_rank_that_is_a_step_ahead_can_read_a_long_request_to_grow(cluster, tmp_path):
    """Its report and the request both exceed a socket's buffer, and its step outlasts a commit."""
    _, hamiltonian, pool = ising_chain(16)
    start = qshard.CircuitBuilder(16)
    for number in range(8000):
        start.ry(start.parameter(), number % 16)
    options = {"pool": pool, "limits": {"batch": 1, "max_angles": 3}, "cluster": cluster, **ONE}
    run, params = tmp_path / "run", np.full(8000, 1e-3)
    found = qshard.train(start.build(), hamiltonian, params, run=run, steps=25, **options)
    assert found.round > 1
    assert "failed" not in [getattr(event, "kind", "") for event in qshard.history(run)]


def test_a_whole_number_is_the_same_setting_as_its_float(cluster, tmp_path):
    circuit, hamiltonian, pool = ising_chain()
    for steps, zero in (1, 0), (2, 0.0):
        options = {"steps": steps, "cluster": cluster, "optimizer": {"learning_rate": zero + 1}}
        ansatz, limits = {"name": "adapt", "pool_gain": zero}, {"pool_gain": zero}
        solved = qshard.solve(LIH, run=tmp_path / "a", ansatz=ansatz, **options).status
        trained = qshard.train(
            circuit, hamiltonian, run=tmp_path / "b", pool=pool, limits=limits, **options
        )
        assert solved.step == trained.step == steps
