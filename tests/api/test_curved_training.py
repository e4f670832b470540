"""A training whose angles are products of parameters has room for their slopes to grow."""

import numpy as np
import pytest
from msgspec import UNSET

import qshard
from qshard.arithmetic.drift import Drift, DriftCheck
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.expression import parameter
from qshard.model.problem import Problem

NEARLY_A_QUARTER = 1.5707963267949


def scaled_layers():
    builder = qshard.CircuitBuilder(8)
    scale = builder.parameter()
    for _ in range(4):
        for qubit in range(8):
            builder.rx(NEARLY_A_QUARTER, qubit).rz(scale * builder.parameter(), qubit)
            builder.rx(-NEARLY_A_QUARTER, qubit)
        for qubit in range(7):
            builder.cx(qubit, qubit + 1)
    return builder.build()


def test_a_run_does_not_take_a_plan_that_it_would_outgrow_at_once(cluster, tmp_path):
    bonds = [(1.0, f"{letter}{k} {letter}{k + 1}") for k in range(7) for letter in "XYZ"]
    circuit, chain = scaled_layers(), qshard.PauliSum.from_terms(bonds)
    start = np.array([1.0, *0.02 * np.sin(np.arange(32) ** 2.0)])
    adam = {"name": "adam", "learning_rate": 0.05}
    where = {"run": tmp_path / "run", "ranks": 2, "cluster": cluster}
    found = qshard.train(circuit, chain, start, steps=12, optimizer=adam, **where)
    usual = DriftCheck(make_plan(Problem(circuit, chain), 2).drift, len(start))
    assert usual.holds_at([start]) and not usual.holds_at([found.params])
    wanted = reference.expectation(circuit, chain, found.params)
    assert found.step == 12 and found.energy == pytest.approx(wanted, abs=1e-12, rel=0)


@pytest.mark.parametrize(
    ("sway", "size", "holds"), [(UNSET, 3.0, True), (UNSET, 5.0, False), (1.0, 3.0, False)]
)
def test_a_plan_of_format_7_limits_each_slope_and_not_their_sum(sway, size, holds):
    curved = tuple(parameter(0) * parameter(other) for other in (1, 2))
    check = DriftCheck(Drift((), 0.0, curved, steepest=4.0, sway=sway), 3)
    assert check.holds_at([np.array([1.0, size, size])]) == holds
