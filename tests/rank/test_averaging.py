"""A plan with several starts gives their mean energy and gradient, in any storage and placement."""

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose

from qshard import codec
from qshard.chemistry.determinants import without_reference
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.adaptation import Adaptation, AdaptLimits
from qshard.model.starts import start_points
from qshard.model.superposition import FreeSuperposition
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.update import initial_state
from qshard.rank.requests import Evaluate, Grow, Prepare, Step
from tests.compiler.pinned import excitations
from tests.support.ranks import outcome_of, run_ranks, state_digest

DETERMINANTS = np.array([0b1111, 0b11_0011, 0b01_1011, 0b10_0111, 0b1111_000000])


def averaged_problem(kind):
    """Return a problem of 10 qubits with three starts, and their vectors."""
    problem, rng = excitations(5, 2, 12, phases=kind == "complex"), np.random.default_rng(3)
    mixed = rng.normal(size=(5, 3)) + (1j * rng.normal(size=(5, 3)) if kind == "complex" else 0)
    mixed[1:, 0] = mixed[0, 1:] = 0
    amplitudes = np.linalg.qr(mixed)[0].T
    free = FreeSuperposition(DETERMINANTS, kind == "complex")
    circuit = free.circuit(10).compose(without_reference(problem.circuit))
    problem = replace(problem, circuit=circuit, starts=tuple(map(free.values, amplitudes)))
    if kind == "growing":
        pool = excitations(5, 0, 30).circuit
        problem = replace(problem, adaptation=Adaptation(pool, AdaptLimits()))
    vectors = np.zeros((3, 1 << 10), complex)
    vectors[:, DETERMINANTS] = amplitudes
    return problem, vectors


def params_of(problem):
    return np.linspace(0.1, 0.9, len(problem.circuit.parameters))


def mean_by_reference(problem, params):
    points = start_points(params, problem.starts)
    found = (reference.energy_and_gradient(problem.circuit, problem.hamiltonian, x) for x in points)
    return [np.mean(values, axis=0) for values in zip(*found, strict=True)]


@pytest.mark.parametrize("kind", ["real", "complex"])
def test_the_first_parameters_choose_each_start(kind):
    problem, vectors = averaged_problem(kind)
    points = start_points(0 * params_of(problem), problem.starts)
    made = [reference.state(problem.circuit, point) for point in points]
    assert_allclose(made, vectors, atol=1e-14, rtol=0)


@pytest.mark.parametrize("storage", ["sector", "full"])
@pytest.mark.parametrize("kind", ["real", "complex"])
def test_an_evaluation_is_the_mean_and_leaves_the_starts_alone(kind, storage):
    problem, _ = averaged_problem(kind)
    energy, gradient = mean_by_reference(problem, params := params_of(problem))
    gradient[: len(problem.starts[0])] = 0
    found = outcome_of(make_plan(problem, 3, storage=storage), 3, Evaluate(params, gradient=True))
    assert_allclose([found.energy, *found.gradient], [energy, *gradient], atol=1e-12, rtol=0)


@pytest.mark.parametrize("name", ["lbfgs", "spsa"])
def test_steps_have_the_same_bits_on_any_ranks_and_digest_the_first_start(name):
    problem, optimizer = averaged_problem("real")[0], OptimizerSettings(name)
    plan, start = (
        make_plan(problem, 3, storage="sector"),
        initial_state(optimizer, params_of(problem)),
    )
    requests = [Prepare(start.point), Step(1, optimizer, start), Step(2, optimizer)]
    one, three = (run_ranks(plan, ranks, requests) for ranks in (1, 3))
    assert state_digest(one[0]) == state_digest(one[1]) != state_digest(one[2])
    assert [*map(state_digest, one)] == [*map(state_digest, three)]
    assert one[2][0].outcome.energy == three[2][0].outcome.energy


@pytest.mark.parametrize("storage", ["sector", "full"])
def test_the_pool_is_screened_by_the_mean_energy(storage):
    problem, optimizer = averaged_problem("growing")[0], OptimizerSettings("lbfgs")
    params = params_of(problem)
    energy, gradient = mean_by_reference(problem.grown(range(30)), np.append(params, np.zeros(30)))
    state, chosen = initial_state(optimizer, params), np.zeros(0, np.int64)
    request = Grow(params, codec.encode(problem), chosen, optimizer, state)
    found = outcome_of(make_plan(problem, 2, storage=storage), 2, request)
    wanted = energy, np.linalg.norm(gradient[-30:])
    assert_allclose([found.energy, found.grown.pool_gradient], wanted, atol=1e-11, rtol=0)
