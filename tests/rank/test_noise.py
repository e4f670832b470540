"""Rounding noise moves no angle, and a small true derivative does."""

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.chemistry import jordan_wigner
from qshard.compiler.lowering.lower import lower
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.update import initial_state
from qshard.rank.growing import next_round
from qshard.rank.requests import Evaluate, Step
from tests.rank.test_eigen import molecule
from tests.rank.test_insertion import model_at
from tests.rank.test_take_over import growth, planned
from tests.support.ranks import run_ranks
from tests.support.rotating import is_rotated, rotated_plan

HOPS = [(old, new) for old in range(3) for new in range(3, 6)]
BREAKS = np.repeat([(old ^ new) & 1 == 1 for old, new in HOPS], 2)


def symmetric_problem(unit=1.0, slope=1.0):
    """Make singles of which those that `BREAKS` marks lead to the other irrep."""
    builder = qshard.CircuitBuilder(12)
    for qubit in range(6):
        builder.x(qubit)
    for old, new in HOPS:
        for spin in 0, 1:
            builder.fermionic_single(slope * builder.parameter(), 2 * new + spin, 2 * old + spin)
    return Problem(builder.build(), unit * jordan_wigner(molecule(6, (3, 3), 2)))


def symmetric_plan(unit=1.0, slope=1.0):
    plan = rotated_plan(symmetric_problem(unit, slope), 1)
    assert is_rotated(plan)
    return plan


def point_after(plan, ranks, requests):
    return np.concatenate([each.optimizer.point for each in run_ranks(plan, ranks, requests)[-1]])


def steps(settings, params, count=6):
    first = Step(1, settings, initial_state(settings, params))
    return [first, *(Step(k + 2, settings) for k in range(count - 1))]


@pytest.mark.parametrize(("unit", "slope"), [(1.0, 1.0), (1e-9, 1.0), (1.0, 1e4)])
@pytest.mark.parametrize("name", ["adam", "sgd", "lbfgs"])
def test_an_angle_that_a_point_group_holds_stays_at_0(name, unit, slope):
    plan, settings = symmetric_plan(unit, slope), OptimizerSettings(name, history=5)
    for ranks in 1, 2:
        point = point_after(plan, ranks, steps(settings, np.zeros(len(BREAKS))))
        assert point[~BREAKS].all() and not point[BREAKS].any()


def test_adam_follows_its_formulas_with_the_reference_s_gradients():
    problem, (point, mean, square) = symmetric_problem(), np.zeros((3, len(BREAKS)))
    energies = []
    for step in range(1, 13):
        energy, gradient = reference.energy_and_gradient(
            problem.circuit, problem.hamiltonian, point
        )
        energies.append(energy)
        mean, square = 0.9 * mean + 0.1 * gradient, 0.999 * square + 0.001 * gradient**2
        point = point - 0.01 * mean / (1 - 0.9**step) / (np.sqrt(square / (1 - 0.999**step)) + 1e-8)
    for ranks in 1, 2:
        reports = run_ranks(symmetric_plan(), ranks, steps(OptimizerSettings(), 0 * point, 12))
        found = [first.outcome.energy for first, *_ in reports]
        np.testing.assert_allclose(found, energies, rtol=0, atol=1e-10)
        found = np.concatenate([each.optimizer.point for each in reports[-1]])
        np.testing.assert_allclose(found, point, rtol=0, atol=1e-10)


@pytest.mark.parametrize("unit", [1, 2**20])
def test_an_angle_whose_terms_cancel_stays_where_it_is(unit):
    builder = qshard.CircuitBuilder(8)
    turn = builder.parameter()
    for qubit in range(8):
        builder.ry(builder.parameter(), qubit).rx(builder.parameter(), qubit).rz(turn, qubit)
    bonds = [(unit, f"{axis}{k} {axis}{k + 1}") for k in range(7) for axis in "XYZ"]
    plan = make_plan(Problem(builder.build(), qshard.PauliSum.from_terms(bonds)), 1)
    params = np.linspace(0, 2, 17)
    assert point_after(plan, 1, steps(OptimizerSettings(), params, 200))[0] == 0


@pytest.mark.parametrize(("large", "small"), [(1.0, 1e-13), (1e-20, 1e-30), (1e5, 1e-10)])
def test_a_small_true_derivative_moves_its_angle(large, small):
    builder = qshard.CircuitBuilder(2)
    operator = qshard.PauliSum.from_terms([(large, "Z0"), (small, "X1")])
    circuit = builder.ry(builder.parameter(), 0).ry(builder.parameter(), 1).build()
    descent = steps(OptimizerSettings("sgd", 1.0), np.array([1e-3, 0.0]), 1)  # Not stationary.
    point = point_after(make_plan(Problem(circuit, operator), 1), 1, descent)
    assert point[1] / small == pytest.approx(-1, abs=1e-9, rel=0)


def test_a_derivative_above_the_tolerance_is_never_taken_for_noise():
    builder = qshard.CircuitBuilder(2)
    operator = qshard.PauliSum.from_terms([(-5e9, "Z0"), (4e-7, "X1")])
    plan = make_plan(Problem(builder.ry(builder.parameter(), 1).build(), operator), 1)
    requests = steps(OptimizerSettings(gradient_tolerance=1e-8), np.zeros(1), 1)
    ((report,),) = run_ranks(plan, 1, requests)
    assert not report.outcome.converged and report.optimizer.point[0] < -0.009


@pytest.mark.parametrize("name", ["adam", "sgd"])
def test_derivatives_that_pass_the_tolerance_together_are_not_converged(name):
    builder = qshard.CircuitBuilder(8)
    for qubit in range(1, 5):
        builder.ry(builder.parameter(), qubit)
    operator = qshard.PauliSum.from_terms([(-5e9, "Z0"), *((9e-6, f"X{k}") for k in range(1, 5))])
    requests = steps(OptimizerSettings(name, gradient_tolerance=1e-5), np.zeros(4), 1)
    ((first, second),) = run_ranks(make_plan(Problem(builder.build(), operator), 2), 2, requests)
    assert not first.outcome.converged and second.optimizer.point.all()


def test_adapt_adds_no_generator_for_the_noise_in_its_slope():
    problem, _, params = planned("grown sector")
    limits = replace(problem.adaptation.limits, pool_gradient=0.0, pool_gain=0.0)
    problem = replace(problem, adaptation=replace(problem.adaptation, limits=limits))
    (request,) = growth(problem, params)
    request = replace(request, state=replace(request.state, drops_noise=True))
    model = model_at(problem, lower(problem.circuit).initial)
    for slope, is_true in (1e-15, False), (1e-9, True):
        slopes = np.full(len(problem.adaptation.pool.parameters), slope)
        assert bool(len(next_round(request, problem, model, -1.0, slopes).generators)) == is_true


def test_a_run_of_an_earlier_release_goes_on_with_the_gradient_as_it_is():
    plan, settings = symmetric_plan(), OptimizerSettings("sgd", 1.0)
    params = np.zeros(len(BREAKS))
    gradient = run_ranks(plan, 1, [Evaluate(params, True)])[0][0].outcome.gradient
    point = point_after(plan, 1, [Step(2, settings, initial_state(settings, params))])
    assert gradient[BREAKS].any() and np.array_equal(point, -gradient)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the limit follows from all terms")
def test_a_true_derivative_below_the_rounding_of_the_whole_hamiltonian_moves_its_angle():
    test_a_small_true_derivative_moves_its_angle(1.0, 1e-15)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="such a run keeps its bits")
def test_noise_moves_no_angle_in_a_run_of_an_earlier_release():
    settings = OptimizerSettings()
    later = Step(2, settings, initial_state(settings, np.zeros(len(BREAKS))))
    assert not point_after(symmetric_plan(), 1, [later])[BREAKS].any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Adam magnifies their rounding")
def test_adam_follows_its_formulas_for_true_derivatives_near_epsilon():
    problem, start = symmetric_problem(), 1e-9 * BREAKS
    gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, start)[1]
    found = point_after(symmetric_plan(), 1, steps(OptimizerSettings("adam", 0.1), start, 1))
    wanted = start - 0.1 * gradient / (abs(gradient) + 1e-8)
    np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-10)
