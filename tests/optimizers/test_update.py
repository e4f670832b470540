import math
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import numpy as np
import pytest

from qshard import codec
from qshard.errors import InputError
from qshard.optimizers.growth import NewParameters, grown
from qshard.optimizers.schedules import learning_rate
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState, as_reported, block_of, join_blocks
from qshard.optimizers.update import initial_state, update
from qshard.state.ownership import even_bounds

METHODS = ["adam", "sgd", "lbfgs", "spsa"]
HISTORIES = [None, 3]


def rosenbrock(x):
    bend, offset = x[1:] - x[:-1] ** 2, 1 - x[:-1]
    gradient = np.zeros_like(x)
    gradient[:-1] -= 400 * x[:-1] * bend + 2 * offset
    gradient[1:] += 200 * bend
    return np.sum(100 * bend**2 + offset**2) - 75, gradient


def bowl(x):
    weights = np.linspace(0.5, 2, len(x))
    return -75 - np.sum(weights * np.cos(x)), weights * np.sin(x)


def descend(settings, function, start, steps):
    """Yields each step's point, energy and move."""
    state = initial_state(settings, start)
    for step in range(1, steps + 1):
        energy, gradient = function(state.point)
        move = update(settings, state, step, energy, gradient, 0, lambda rows: rows)
        yield state.point, energy, move
        if move.converged or move.stalled:
            return
        state = move.state


def update_on_ranks(settings, state, step, energy, gradient, ranks):
    bounds, barrier, parts = even_bounds(len(gradient), ranks), Barrier(ranks), {}

    def work(rank):
        def total(rows):
            parts[rank] = rows
            barrier.wait(30)
            found = sum(parts.values())
            barrier.wait(30)
            return found

        start, stop = bounds[rank : rank + 2]
        block = block_of(state, start, stop)
        return update(settings, block, step, energy, gradient[start:stop], start, total)

    with ThreadPoolExecutor(ranks) as pool:
        moves = list(pool.map(work, range(ranks)))
    assert len({(move.state.scalars, move.accepted, move.converged) for move in moves}) == 1
    assert len({codec.encode(move.state.hessian) for move in moves}) == 1
    return join_blocks([as_reported(move.state, rank) for rank, move in enumerate(moves)])


@pytest.mark.parametrize(("name", "history"), [*((name, 3) for name in METHODS), ("lbfgs", None)])
def test_same_bits_when_split_anew_and_reloaded_at_every_step(name, history):
    rate = 2.0 if name == "lbfgs" else 1e-4
    settings = OptimizerSettings(name, learning_rate=rate, history=history)
    start = np.random.default_rng(1).normal(size=7)
    state, accepted = initial_state(settings, start), set()
    for step, (_, _, move) in enumerate(descend(settings, rosenbrock, start, 40), 1):
        state = update_on_ranks(settings, state, step, *rosenbrock(state.point), step % 10 + 1)
        assert codec.encode(state) == codec.encode(move.state)
        state = codec.decode(codec.encode(state), OptimizerState)
        accepted.add(move.accepted)
    assert (False in accepted) == (name in ("lbfgs", "spsa"))


@pytest.mark.parametrize("name", METHODS)
def test_stops_at_the_minimum_by_energy_tolerance(name):
    settings = OptimizerSettings(name, learning_rate=0.1, energy_tolerance=1e-11)
    *_, (point, _, move) = descend(settings, bowl, np.full(6, 0.8), 3000)
    assert move.converged and move.accepted
    np.testing.assert_allclose(point, 0, atol=1e-4, rtol=0)


@pytest.mark.parametrize("name", ["adam", "sgd", "lbfgs"])
def test_stops_at_the_first_point_below_the_gradient_tolerance(name):
    settings = OptimizerSettings(name, learning_rate=0.1, gradient_tolerance=1e-4)
    run = descend(settings, bowl, np.full(6, 0.8), 3000)
    *earlier, last = (np.linalg.norm(bowl(point)[1]) for point, _, move in run if move.accepted)
    assert last < 1e-4 <= min(earlier)


@pytest.mark.parametrize(("given", "momentum"), [({}, 0), ({"momentum": 0.5}, 0.5)])
def test_sgd_has_momentum_only_if_asked(given, momentum):
    point, velocity = np.array([0.3, -1.0, 2.0]), 0
    for _, _, move in descend(OptimizerSettings("sgd", **given), bowl, point, 20):
        velocity = momentum * velocity + bowl(point)[1]
        point = point - 0.01 * velocity
        np.testing.assert_allclose(move.state.point, point, atol=1e-14, rtol=0)


def test_a_gradient_too_steep_for_exact_sums_is_refused_and_not_called_converged():
    steps = descend(OptimizerSettings("lbfgs"), lambda x: (0.0, x), np.array([1.0, -1e12]), 1)
    with pytest.raises(InputError, match=r"parameter 1 is -1e\+12"):
        next(steps)


def test_adam_follows_the_published_update():
    point, mean, square = np.array([0.3, -1.0, 2.0]), 0, 0
    for step, (_, _, move) in enumerate(descend(OptimizerSettings(), bowl, point, 20), 1):
        gradient = bowl(point)[1]
        mean, square = 0.9 * mean + 0.1 * gradient, 0.999 * square + 0.001 * gradient**2
        root = np.sqrt(square / (1 - 0.999**step))
        point = point - 0.01 * mean / (1 - 0.9**step) / (root + 1e-8)
        np.testing.assert_allclose(move.state.point, point, atol=1e-14, rtol=0)


@pytest.mark.parametrize("history", [None, 10])
def test_lbfgs_descends_and_resolves_the_minimum_below_the_rounding_of_the_energy(history):
    settings = OptimizerSettings("lbfgs", history=history)
    run = list(descend(settings, rosenbrock, np.full(10, -0.5), 300))
    assert run[-1][2].converged
    np.testing.assert_allclose(run[-1][2].state.point, 1, atol=1e-11, rtol=0)
    assert np.diff([energy for _, energy, move in run if move.accepted]).max() < 1e-12


@pytest.mark.parametrize("history", HISTORIES)
def test_lbfgs_stalls_at_the_iterate_when_no_step_helps(history):
    start, settings = np.array([1.0]), OptimizerSettings("lbfgs", history=history)
    run = list(descend(settings, lambda x: (x[0], -np.ones(1)), start, 50))
    assert run[-1][2].stalled and not run[-1][2].converged
    assert [move.accepted for *_, move in run] == [True] + [False] * 10
    assert run[-1][2].state.point == start


@pytest.mark.parametrize("history", HISTORIES)
def test_growth_moves_the_new_parameters_at_once_and_keeps_the_old_move(history):
    settings = OptimizerSettings("lbfgs", history=history)
    *_, (_, _, move) = descend(settings, bowl, np.full(3, 0.8), 3)
    new = NewParameters(np.array([0, 2]), np.array([0.02, -0.01]), np.array([2.0, 0.5]))
    point = grown(settings, move.state, new).point
    np.testing.assert_allclose(point[[0, 2]], [-0.01, 0.02], rtol=0.01)
    np.testing.assert_allclose(point[[1, 3, 4]], move.state.point, atol=1e-15, rtol=0)


@pytest.mark.parametrize("history", HISTORIES)
def test_an_estimated_gradient_that_points_uphill_costs_only_a_few_steps(history):
    def shifted_bowl(x):
        return bowl(x - np.array([0, 0, 0, 0.3]))

    def without_the_last(x):
        energy, gradient = shifted_bowl(np.append(x, 0))
        return energy, gradient[:3]

    settings = OptimizerSettings("lbfgs", history=history, gradient_tolerance=1e-6)
    *_, (_, _, move) = descend(settings, without_the_last, np.full(3, 0.8), 50)
    uphill = -shifted_bowl(np.zeros(4))[1][3:]
    state = grown(settings, move.state, NewParameters(np.array([3]), uphill, np.full(1, 2.0), True))
    for step in range(50, 62):
        state = update(
            settings, state, step, *shifted_bowl(state.point), 0, lambda rows: rows
        ).state
    assert state.point[3] == pytest.approx(0.3, abs=1e-3)


@pytest.mark.parametrize("name", METHODS)
def test_no_parameters(name):
    for point, _, move in descend(OptimizerSettings(name), bowl, np.empty(0), 4):
        assert point.shape == move.state.point.shape == (0,)


@pytest.mark.parametrize(
    ("schedule", "factors"),
    [
        ("constant", [1, 1, 1]),
        ("inverse", [1, 1 / 2, 1 / 3]),
        ("exponential", [1, 1 / 2, 1 / 4]),
        ("cosine", [1, 0.01, 0.01]),
    ],
)
def test_schedules(schedule, factors):
    settings = OptimizerSettings("adam", 1.0, schedule, decay_steps=100, warmup_steps=4)
    rates = [learning_rate(settings, step) for step in (1, 5, 105, 205)]
    np.testing.assert_allclose(rates, [0.25, *factors], atol=1e-15, rtol=0)


@pytest.mark.parametrize(
    "wrong",
    [{"name": "newton"}, {"learning_rate": math.nan}, {"momentum": 1}, {"history": 0}],
)
def test_wrong_settings_are_refused(wrong):
    with pytest.raises(InputError, match="must be"):
        OptimizerSettings(**wrong)
