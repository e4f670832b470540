"""Plans change only with `PLANNER_VERSION`, since a growing run is planned again each round."""

import json
from unittest.mock import patch

import pytest
from msgspec.structs import replace

import qshard
from qshard.arithmetic.planner_version import PLANNER_VERSION
from qshard.compiler.growth import grown_plan
from qshard.compiler.planner import make_plan
from qshard.placement.passes.table import TABLE
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.placement.rates import NANOSECONDS
from tests.compiler import pinned

RECORDED = json.loads(pinned.RECORD.read_text())
ADVICE = "Raise PLANNER_VERSION if it is released, and run python -m tests.compiler.pinned --anew"


def test_the_plans_are_those_of_this_version():
    assert RECORDED["planner_version"] == PLANNER_VERSION, "Run python -m tests.compiler.pinned"
    with patch.dict(NANOSECONDS, clear=True):  # The planner may read no calibrated rate.
        plans = {name: pinned.plan_of(name) for name in pinned.PROBLEMS}
    digests = {name: pinned.digest_of(plan) for name, plan in plans.items()}
    assert digests | {"prices": pinned.digest_of_prices()} == RECORDED["digests"], ADVICE
    phases = [phase for plan in plans.values() for phase in plan.phases.values()]
    assert {type(member) for phase in phases for member in phase.passes} == set(TABLE)


def test_a_fifth_off_some_rates_changes_a_pinned_plan():
    lower = {kind: 0.8 * rate for kind, rate in PLANNED_RATES.items() if "opposite spin" in kind}
    with patch.dict(PLANNED_RATES, lower):
        plan = pinned.plan_of("dilute sector")
    assert pinned.digest_of(plan) != RECORDED["digests"]["dilute sector"]


@pytest.mark.parametrize(
    "change",
    [
        {"planner_version": PLANNER_VERSION - 1},
        {"planner_version": PLANNER_VERSION + 1},
        {"rounding": 1e-13},
        {"angles": (0.5,)},
    ],
    ids=str,
)
def test_a_circuit_does_not_grow_from_a_plan_that_another_planner_made(change):
    problem = pinned.PROBLEMS["grown sector"][0]()
    plan = make_plan(problem, 1, storage="sector")
    assert grown_plan(plan, problem, [0]).parameter_count == plan.parameter_count + 1
    with pytest.raises(qshard.InputError, match="resume --replan"):
        grown_plan(replace(plan, **change), problem, [0])
