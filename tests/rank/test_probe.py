"""The probe of the network between ranks."""

from itertools import groupby

import pytest

from qshard import codec
from qshard.compiler.planner import make_plan
from qshard.exchange.metered_links import MeteredLinks
from qshard.forecast.measured import RankProbe
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.rank import probe
from qshard.rank.program import Program
from qshard.rank.requests import Probe
from qshard.rank.state import LocalState
from tests.exchange.test_survey import find_slow
from tests.support.clusters import small_problem
from tests.support.meshes import run_on_mesh
from tests.support.ranks import outcome_of


@pytest.mark.parametrize(("lost_share", "round_s"), [(0.0, 3.0), (0.02, 2.0)])
def test_a_network_that_loses_packets_is_timed_under_the_limit_that_steps_get(
    lost_share, round_s, monkeypatch
):
    def timed(state, call, seconds, batch=1):
        call()
        spent_s = 1e-4 if batch > 1 else 2.0 if state.mesh.exchanger.tcp.in_flight_bytes else 3.0
        return probe._Timing(spent_s, spent_s, 0.1, 1e8)

    monkeypatch.setattr(probe, "_repeat", timed)
    monkeypatch.setattr(MeteredLinks, "lost_share", lambda _: lost_share)
    builder = CircuitBuilder(14)
    for qubit in range(14):
        builder.ry(builder.parameter(), qubit)
    plan = make_plan(Problem(builder.build(), PauliSum.from_terms([(1, "Z0")])), 2)
    (answer,) = outcome_of(plan, 2, Probe(b"", 0.01), transport="tcp").answers
    found = RankProbe(*answer.values[0])
    assert (found.round_s, found.small_round_s, found.lost_share) == (round_s, round_s, lost_share)


@pytest.mark.parametrize(("qubits", "speed"), [(10, 1.0), (21, 0.25)])
def test_the_cost_of_calling_a_short_pass_is_not_taken_for_slow_cores(qubits, speed, monkeypatch):
    """The cores have a speed of 0.25, and a call costs 10 µs. Unmeasured ones count as 1."""
    forecasts_s, local_passes = {}, probe._local_passes

    def noted(state):
        for name, one, forecast_s in local_passes(state):
            forecasts_s[state.program.sweeps[name], one.start] = forecast_s
            yield name, one, forecast_s

    def timed(run, number):
        return 1e-5 + 4 * forecasts_s[run.func.__self__, run.args[1].start]

    monkeypatch.setattr(probe, "_local_passes", noted)
    monkeypatch.setattr(probe.timeit, "timeit", timed)
    plan = make_plan(small_problem(qubits)[0], 1)
    (answer,) = outcome_of(plan, 1, Probe(b"", 60.0)).answers
    assert RankProbe(*answer.values[0]).core_speed == pytest.approx(speed, rel=0.02)


@pytest.mark.parametrize(
    ("machines", "peers"),
    [
        ([1] * 4, []),
        ([1] * 5, [{2, 4}, {1, 2, 3}]),
        ([1] * 8, [{2, 4, 6}, {1, 2, 3}]),
        ([2] * 5, [{4, 8}, {2, 4, 6}]),
    ],
)
def test_a_clusters_probe_times_rounds_among_four_machines(machines, peers, monkeypatch):
    """The `peers` are those of rank 0 in each grouping."""
    groupings, exchange = [], LocalState._exchange_rectangles

    def noted(state, sent, *others):
        groupings.append({*sent[:, 0].tolist()})
        return exchange(state, sent, *others)

    monkeypatch.setattr(LocalState, "_exchange_rectangles", noted)
    monkeypatch.setattr(probe, "_core_speed", lambda *_: 1.0)
    plan, ranks = make_plan(small_problem(12)[0], sum(machines)), sum(machines)
    program, request = Program(plan, place(plan, ranks)), Probe(codec.encode(plan), 0.01)

    def serve(mesh):
        rows = probe.probe(LocalState(program, mesh, 1), request)
        return [each for each, _ in groupby(groupings)], RankProbe(*rows[mesh.rank])

    found = run_on_mesh(serve, machines)
    assert found[0][0] == peers
    assert all((row.few_peers_s > 0) == bool(peers) for _, row in found)
    assert (found[0][1].few_peers_bytes > 0) == bool(peers)


@pytest.mark.parametrize(("slow_pair", "round_s"), [((), 3.0), ((2, 1), 2.0)])
def test_a_clusters_probe_gives_slow_pairs_the_flows_of_a_step(slow_pair, round_s, monkeypatch):
    def timed(state, call, seconds, batch=1):
        call()
        has_more = any(state.mesh.all_gather(bytes(state.mesh.exchanger.survey.slow_peers)))
        spent_s = 1e-4 if batch > 1 else 2.0 if has_more else 3.0
        return probe._Timing(spent_s, spent_s, 0.1, 1e8)

    monkeypatch.setattr(probe, "_repeat", timed)
    monkeypatch.setattr(probe, "_core_speed", lambda *_: 1.0)
    find_slow(monkeypatch, lambda *pair: pair == slow_pair)
    plan = make_plan(small_problem(12)[0], 4)
    (answer,) = outcome_of(plan, 4, Probe(codec.encode(plan), 0.01), transport="tcp").answers
    assert [RankProbe(*row).round_s for row in answer.values] == [round_s] * 4
