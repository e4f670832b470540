"""Gates that act on nothing are in no pass, and the results stay right."""

import numpy as np
import pytest

import qshard
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.problem import Problem
from qshard.rank.requests import Evaluate
from tests.compiler import pinned
from tests.rank.test_spin_swaps import plan_with_global_rows
from tests.support.ranks import run_ranks


@pytest.fixture(autouse=True)
def prune_small_sectors(monkeypatch):
    monkeypatch.setattr("qshard.compiler.sector.gates._FEWEST_PRUNED_STATES", 0)


def brick_wall(phases):
    """In the first row, only the brick at the Fermi level acts."""
    builder = qshard.CircuitBuilder(12)
    for qubit in range(6):
        builder.x(qubit)
    for row in range(4):
        for low in range(2 * (row % 2), 9, 4):
            builder.double_excitation(builder.parameter(), *range(low, low + 4))
            builder.fermionic_single(builder.parameter(), low, low + 2)
            if phases:
                builder.rz(builder.parameter(), low).cp(builder.parameter(), low, 11 - low)
    return builder.build()


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize("phases", [False, True])
def test_a_brick_wall_is_right_without_its_idle_gates(phases, ranks):
    problem = Problem(brick_wall(phases), pinned.molecule(6))
    plan = make_plan(problem, ranks, storage="sector")
    params = np.random.default_rng(0).uniform(-1, 1, plan.parameter_count)
    params[::5] = 0.0
    ((report, *_),) = run_ranks(plan, ranks, [Evaluate(params, True)])
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    assert report.outcome.energy == pytest.approx(energy, abs=1e-12)
    np.testing.assert_allclose(report.outcome.gradient, gradient, rtol=0, atol=1e-12)
    assert not report.outcome.gradient[:2].any()


@pytest.mark.parametrize("global_rows", [0, 1])
def test_the_bricks_outside_the_light_cone_are_in_no_pass(global_rows):
    plan = plan_with_global_rows(Problem(brick_wall(False), pinned.molecule(6)), global_rows)
    for phase in "forward", "backward":
        passes = plan.phases[phase].passes
        assert sum(len(getattr(stored, "rotations", ())) for stored in passes) == 20 - 4
