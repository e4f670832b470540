"""Steps on the full vector that send only what the gates have reached, on real ranks."""

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard import codec
from qshard.api.pools import with_pool
from qshard.arithmetic.gate_passes import DropPass
from qshard.compiler.gates import stage_costs
from qshard.compiler.growth import grown_plan
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.formats import read_circuit, read_hamiltonian
from qshard.model.problem import Problem
from qshard.numerics.bit_tables import parities
from qshard.optimizers.update import initial_state
from qshard.placement.moves import PassRange
from qshard.placement.placement import place
from qshard.placement.timing import Workload
from qshard.placement.traffic import Traffic
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Evaluate, Grow, Prepare
from qshard.storage.state import StoredState
from qshard.sweeps.dropping import DropSweep
from tests.oracle import oracle
from tests.support.ranks import outcome_of, run_ranks, state_digest


@pytest.fixture(autouse=True)
def as_if_large(monkeypatch):
    monkeypatch.setattr(stage_costs, "_overhead_nanoseconds", lambda *_: 0.0)


def chain(folder, qubits, layers, is_real):
    """The problem, angles of which the first layer's and a few others are 0, and the oracle's."""
    rng, ops = np.random.default_rng([qubits, layers, is_real]), []
    for layer in range(layers):
        names = rng.choice(["ry"] if is_real else ["ry", "rx"], qubits)
        ops += [
            oracle.Op(name, [q], [f"t{(layer * qubits + q) % 10}"]) for q, name in enumerate(names)
        ]
        for name, first in ("cx", 0), ("cx", 1), ("cz", 0):
            ops += [oracle.Op(name, [q, q + 1]) for q in range(first, qubits - 1, 2)]
    params = rng.uniform(-3, 3, 10) * (np.arange(10) % 4 > 0)
    flips = (sum(1 << int(q) for q in rng.choice(qubits, k % 3, replace=False)) for k in range(24))
    terms = {(x, int(rng.integers(1, 1 << qubits)) & ~x): rng.normal() for x in flips}
    terms |= {(0, 1 << q): rng.normal() for q in range(qubits)}
    circuit, operator = oracle.write_problem(folder, ops, qubits, len(params), terms)
    return Problem(read_circuit(circuit), read_hamiltonian(operator)), params, (ops, terms)


def drops_in(plan):
    return [each for each in plan.phases["backward"].passes if isinstance(each, DropPass)]


@pytest.mark.parametrize(
    ("planned", "others", "is_real"),
    [(2, [1], True), (3, [2], False), (8, [1, 3, 7], True), (31, [8], False), (64, [31], True)],
)
def test_answers_are_right_and_have_the_same_bits_on_other_ranks(
    planned, others, is_real, tmp_path
):
    qubits = 18 if planned > 8 else 15
    problem, params, (ops, terms) = chain(tmp_path, qubits, 6, is_real)
    layout = np.random.default_rng(planned).permutation(qubits).tolist() if planned % 2 else None
    plan = make_plan(problem, planned, layout)
    assert drops_in(plan)
    found, *rest = (outcome_of(plan, n, Evaluate(params, True, True)) for n in (planned, *others))
    state, energy, gradient = oracle.solve(ops, qubits, params, terms)
    variance = np.linalg.norm(oracle.times_operator(terms, state)) ** 2 - energy**2
    np.testing.assert_allclose(
        [found.energy, found.variance], [energy, variance], atol=1e-10, rtol=0
    )
    np.testing.assert_allclose(found.gradient, gradient, atol=1e-10, rtol=0)
    assert abs(gradient[params == 0]).min() > 1e-4
    for each in rest:
        assert each.energy == found.energy
        assert each.gradient.tobytes() == found.gradient.tobytes()


def test_ranks_send_what_is_counted_and_share_the_first_gates(tmp_path):
    problem, params, _ = chain(tmp_path, 22, 6, True)
    diagonal = read_hamiltonian(oracle.write_problem(tmp_path, [], 22, 0, {(0, 5): 1.0})[1])
    plan = make_plan(Problem(problem.circuit, diagonal), 4)
    placement = place(plan, 4)
    traffic, shard_bytes = Traffic(placement.ownership), 8 << 20
    counted = sum(
        traffic.sent(action, plan.phases[name])
        for name, placed in placement.phases.items()
        for action in placed.actions
    )
    (reports,) = run_ranks(plan, 4, [Evaluate(params + 0.1, True)], transport="tcp")
    sent = np.array([report.bytes_sent for report in reports]) / shard_bytes
    assert 0 < sent.max() < 0.3
    np.testing.assert_allclose(sent, counted, atol=0.05)


def test_a_simulation_goes_on_from_each_early_stop_on_other_ranks(tmp_path):
    problem, params, _ = chain(tmp_path, 15, 12, True)
    plan, queries = make_plan(Problem(problem.circuit), 8), (Amplitudes(np.arange(1 << 15)),)
    forward, (whole,) = plan.phases["forward"], run_ranks(plan, 8, [Prepare(params, None, queries)])
    stops = [stop for stop in forward.stops if forward.passes[stop].reached]
    assert stops
    for stop, ranks in zip(stops, (3, 8, 1, 5), strict=False):
        first = Prepare(params, save_as=f"until-{stop}", stop_pass=stop)
        (reports,) = run_ranks(plan, 8, [first], folder=tmp_path)
        records = [shard for report in reports for shard in report.shards]
        layout, ownership = reports[0].outcome.layout, place(plan, 8).ownership
        stored = StoredState.from_records(plan.shape, layout, ownership, records)
        (resumed,) = run_ranks(
            plan, ranks, [Prepare(params, None, queries, stop, stored)], folder=tmp_path
        )
        assert state_digest(resumed) == state_digest(whole)
        found, wanted = (each[0].outcome.answers[0].amplitudes for each in (resumed, whole))
        assert found.tobytes() == wanted.tobytes()


def test_a_pool_meets_the_whole_state_and_a_grown_plan_keeps_its_rules(tmp_path):
    start, params, _ = chain(tmp_path, 14, 6, True)
    pool = qshard.build_pool("qubit-excitation", qshard.heisenberg(14))
    settings = qshard.OptimizerSettings("lbfgs")
    problem, none = with_pool(start, pool, None, settings), np.zeros(0, np.int64)
    grow = Grow(params, codec.encode(problem), none, settings, initial_state(settings, params))
    plan = make_plan(problem, 4)
    found, wanted = (
        outcome_of(plan, 4, grow).grown,
        outcome_of(make_plan(problem, 1), 1, grow).grown,
    )
    assert drops_in(plan) and wanted.pool_gradient > 0.1
    assert found.pool_gradient == pytest.approx(wanted.pool_gradient, abs=1e-10)
    generators = found.generators.tolist()
    assert drops_in(grown_plan(plan, problem, generators))
    with pytest.raises(qshard.InputError, match="--replan"):
        grown_plan(replace(plan, planner_version=1), problem, generators)


def test_one_rank_starts_and_all_share_the_opening_as_the_forecast_counts(tmp_path):
    plan = make_plan(Problem(chain(tmp_path, 26, 12, True)[0].circuit), 16)
    placement, forward = place(plan, 16), plan.phases["forward"]
    workload = Workload(plan, placement.ownership)
    first, *others = (
        sum(counts for kind, counts in workload.of_action(each, forward) if kind == "gate trips")
        for each in placement.phases["forward"].actions
        if isinstance(each, PassRange) and forward.passes[each.stop - 1].reached
    )
    assert np.count_nonzero(first) == 1 and first.max() < 2**22 / 16
    assert others and all(0 < each.max() <= 2 * each.mean() for each in others)


@pytest.mark.parametrize(("vector", "damage"), [("psi", 2e-10), ("lam", 1e-3)])
def test_damage_to_what_is_dropped_is_detected(vector, damage, tmp_path, monkeypatch):
    problem, params, _ = chain(tmp_path, 14, 6, True)
    plan, run = make_plan(problem, 4), DropSweep.run

    def damage_and_run(self, work, *arguments):
        mask, value = self._kept[0]
        outside = np.flatnonzero(parities(np.arange(len(work.psi)) & mask) != value)[-1]
        getattr(work, vector)[outside] += damage
        run(self, work, *arguments)

    monkeypatch.setattr(DropSweep, "run", damage_and_run)
    with pytest.raises(CorruptionError, match="after the adjoint"):
        outcome_of(plan, 1, Evaluate(params, True))
