"""Whole steps whose gates and Hamiltonian both name shards by parities, on real processes."""

from functools import cache
from itertools import count
from pathlib import Path

import numpy as np
import pytest

from qshard.arithmetic.operator_passes import FramePass
from qshard.chemistry import jordan_wigner
from qshard.compiler.operators import planner
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.placement.moves import Remap
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.queries import AllAmplitudes, DensityMatrices, Expectations
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.worker import Worker
from qshard.storage.state import StoredState
from qshard.sweeps.hamiltonian.frames import FrameSweep
from tests.support.meshes import run_on_mesh
from tests.support.operators import apply_plainly, random_molecule
from tests.support.ranks import outcome_of, run_ranks, state_digest

QUBITS = 14
ATOL = 1e-10


@pytest.fixture(autouse=True)
def lowest_lanes(monkeypatch):
    """As for a large state."""
    monkeypatch.setattr(planner, "_MOST_PACKED_AXES", 0)
    monkeypatch.setattr(planner, "_MOST_PACKED_SHARD_BITS", 0)


def rings(rng, qubits, layers, real):
    """Random rings of CX gates between layers of rotations, some by exactly 0."""
    builder = CircuitBuilder(qubits)
    for _ in range(layers):
        order = rng.permutation(qubits).tolist()
        for position, qubit in enumerate(order):
            builder.cx(order[position - 1], qubit)
        for qubit in range(qubits):
            builder.add("ry" if real or qubit % 2 else "rx", [qubit], [builder.parameter()])
    return builder.build(), rng.uniform(-3, 3, qubits * layers) * (
        rng.random(qubits * layers) < 0.9
    )


@cache
def solved(real):
    rng = np.random.default_rng(int(real))
    circuit, params = rings(rng, QUBITS, 5, real)
    operator = jordan_wigner(random_molecule(rng, QUBITS // 2))
    state = reference.state(circuit, params)
    energy, gradient = reference.energy_and_gradient(circuit, operator, params)
    applied = apply_plainly(operator, state) + (operator.constant - energy) * state
    problem = Problem(circuit, operator, (operator, operator * 2.0), "interleaved")
    return problem, params, state, energy, gradient, np.vdot(applied, applied).real


def remaps(plan, ranks, phase):
    return [each for each in place(plan, ranks).phases[phase].actions if isinstance(each, Remap)]


@pytest.mark.parametrize(("real", "planned"), [(True, 2), (False, 4), (True, 8), (False, 8)])
def test_answers_are_right_and_keep_their_bits_on_other_ranks(real, planned):
    problem, params, state, energy, gradient, variance = solved(real)
    layout = np.random.default_rng(planned).permutation(QUBITS).tolist() if real else None
    plan = make_plan(problem, planned, layout)
    assert any(isinstance(each, FramePass) for each in plan.phases["hamiltonian"].passes)
    vectors = [each.vectors for each in remaps(plan, planned, "hamiltonian")]
    assert vectors == [1] + [2] * (len(vectors) - 1) and len(vectors) <= 5

    queries = AllAmplitudes(), Expectations(), DensityMatrices()
    requests = [Evaluate(params, gradient=True, variance=True), Evaluate(params)]
    requests.append(Prepare(params, queries=queries))
    fingerprints = set()
    for ranks, transport in (planned, "tcp"), (planned - 1, "auto"), (3, "auto"):
        reports = run_ranks(plan, ranks, requests, transport=transport)
        both, alone, prepared = (each[0].outcome for each in reports)
        amplitudes, observed, densities = prepared.answers
        np.testing.assert_allclose([both.energy, alone.energy], energy, atol=ATOL, rtol=0)
        np.testing.assert_allclose(both.gradient, gradient, atol=ATOL, rtol=0)
        np.testing.assert_allclose(both.variance, variance, atol=ATOL, rtol=0)
        np.testing.assert_allclose(amplitudes.values, state, atol=ATOL, rtol=0)
        np.testing.assert_allclose(observed.values, [energy, 2 * energy], atol=ATOL, rtol=0)
        electrons = abs(state) ** 2 @ np.bitwise_count(np.arange(len(state)))
        assert abs(np.trace(densities.one) - electrons) < ATOL
        fingerprints.add((both.energy, both.gradient.tobytes(), state_digest(reports[2])))
    assert len(fingerprints) == 1


def test_a_state_saved_between_stages_of_parities_goes_on_with_other_ranks(tmp_path, monkeypatch):
    circuit, params = rings(np.random.default_rng(0), 20, 8, real=False)
    whole = Prepare(params, queries=(AllAmplitudes(),))
    state = outcome_of(make_plan(Problem(circuit), 1), 1, whole).answers[0].values
    plan = make_plan(Problem(circuit), 8)
    monkeypatch.setattr("qshard.compiler.gates.parity_stages._LEAST_SAVING", np.inf)
    by_qubits = make_plan(Problem(circuit), 8)
    assert len(remaps(plan, 8, "forward")) < len(remaps(by_qubits, 8, "forward"))
    for stop in plan.phases["forward"].stops[::2]:
        first = Prepare(params, save_as=f"until-{stop}", stop_pass=stop)
        reports = run_ranks(plan, 8, [first], folder=tmp_path)[0]
        records = [shard for report in reports for shard in report.shards]
        layout, ownership = reports[0].outcome.layout, place(plan, 8).ownership
        stored = StoredState.from_records(plan.shape, layout, ownership, records)
        rest = Prepare(params, None, (AllAmplitudes(),), stop, stored)
        (found,) = run_ranks(plan, 5, [rest], folder=tmp_path)[0][0].outcome.answers
        np.testing.assert_allclose(found.values, state, atol=ATOL, rtol=0)


@pytest.mark.parametrize(("vector", "gradient"), [("psi", True), ("lam", True), ("psi", False)])
def test_damage_after_any_change_of_frame_is_detected(vector, gradient):
    problem, params, *_ = solved(True)
    plan = make_plan(problem, 8)
    program = Program(plan, place(plan, 1))
    frames = [each for each in plan.phases["hamiltonian"].passes if isinstance(each, FramePass)]
    chosen = [at for at, each in enumerate(frames) if each.moves_lam or vector == "psi"]
    assert len(chosen) > 2

    def serve(mesh):
        worker, run = Worker(program, mesh, 1, Path()), FrameSweep.run
        for damaged in chosen:
            numbers = count()

            def run_and_damage(self, work, *rest, numbers=numbers, damaged=damaged):
                run(self, work, *rest)
                getattr(work, vector)[777] += 1e-8 * (next(numbers) == damaged)

            FrameSweep.run = run_and_damage
            with pytest.raises(CorruptionError):
                worker.handle(Evaluate(params, gradient))

    run_on_mesh(serve, [1], threads=1, deadline_s=600)
