"""Steps report the bytes that TCP carried, and the forecast gives them for a random state."""

import numpy as np
import pytest

import qshard
from qshard.compiler.gates.mirroring import with_mirrored_sweeps
from qshard.compiler.planner import make_plan
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.placement.costs import UNROUNDED_SHARE
from qshard.placement.placement import place
from qshard.rank.requests import Evaluate
from tests.support.kept_states import keep_small_states, layers, placed
from tests.support.ranks import run_ranks

CIRCUIT, OPERATOR = layers(17), PauliSum.from_terms([(1.0, "X0 X1"), (0.5, "Z2")])
PARAMS = np.random.default_rng(0).uniform(0, 6, len(CIRCUIT.parameters))


@pytest.mark.parametrize("together", [1, 2, 4])
def test_the_forecast_counts_what_leaves_the_machines(together):
    plan, machines = make_plan(Problem(CIRCUIT, OPERATOR), 4), [together] * (4 // together)
    (reports,) = run_ranks(plan, 4, [Evaluate(PARAMS, True)], machines=machines)
    found = forecast(plan, place(plan, 4), Hardware(ranks_per_machine=together))
    assert found.wire_bytes == pytest.approx(sum(each.wire_bytes for each in reports), rel=0.03)
    assert (found.wire_bytes == 0) == (together == 4)


@pytest.mark.parametrize("share", [0.5, 1])
def test_the_forecast_counts_the_low_bits_of_kept_states(share, monkeypatch):
    """The first request measures the moduli."""
    keep_small_states(monkeypatch)
    plan = with_mirrored_sweeps(make_plan(Problem(CIRCUIT, OPERATOR), 4))
    placement, requests = placed(plan, 4, share), [Evaluate(PARAMS, True)] * 2
    _, reports = run_ranks(plan, 4, requests, machines=[1] * 4, placement=placement)
    found = forecast(plan, placement, Hardware())
    assert found.wire_bytes == pytest.approx(sum(each.wire_bytes for each in reports), rel=0.03)
    assert placement.kept


def test_results_and_stored_steps_have_the_bytes(tmp_path):
    where = {"ranks": 2, "transport": "tcp", "rounding": "none"}
    qshard.train(CIRCUIT, OPERATOR, params=PARAMS, run=tmp_path / "run", steps=1, **where)
    (step,) = (each for each in qshard.history(tmp_path / "run") if hasattr(each, "wire_bytes"))
    for found in step, qshard.evaluate(CIRCUIT, OPERATOR, PARAMS, gradient=True, **where):
        assert found.wire_bytes == pytest.approx(UNROUNDED_SHARE * found.bytes_sent, rel=0.02)
