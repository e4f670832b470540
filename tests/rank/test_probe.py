"""The probe of the network between ranks."""

import pytest

from qshard.compiler.planner import make_plan
from qshard.exchange.metered_links import MeteredLinks
from qshard.forecast.measured import RankProbe
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.rank import probe
from qshard.rank.requests import Probe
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
