"""Where ADAPT-VQE puts the generators of a round, and what that saves."""

from itertools import pairwise

import numpy as np
import pytest

import qshard
from qshard.chemistry import build_ansatz, jordan_wigner
from qshard.chemistry.ansatz.ordering import insertion_order
from qshard.compiler.growth import grown_plan
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.adaptation import Adaptation, AdaptLimits
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.update import initial_state
from qshard.rank.growing import next_round
from qshard.rank.insertion import appended, inserted
from qshard.rank.pool_model import PoolModel
from qshard.rank.queries import States
from qshard.rank.requests import Grow
from qshard.state.layout import mask_of
from tests.compiler import pinned

LIH = qshard.bundled_molecule("lih")


def lih_problem(pool, batch=None):
    adaptation = Adaptation(qshard.build_pool(pool, LIH), AdaptLimits(batch=batch))
    return Problem(build_ansatz("adapt", LIH).circuit, jordan_wigner(LIH), adaptation=adaptation)


def model_at(problem, determinant):
    return PoolModel(problem.adaptation, States(np.array([determinant]), np.ones(1, complex)))


@pytest.mark.parametrize("seed", range(20))
def test_old_masks_keep_their_order_however_wide_they_are(seed):
    rng = np.random.default_rng(seed)
    qubits, count = int(rng.integers(4, 51)), int(rng.integers(1, 120))
    widths = rng.choice([0, 1, 2, 4, qubits - 1, qubits], count, p=[0.1, 0.1, 0.2, 0.5, 0.05, 0.05])
    flips = np.array([mask_of(rng.permutation(qubits)[:width].tolist()) for width in widths])
    fixed = int(rng.integers(count + 1))
    order = insertion_order(flips, fixed, is_opening=bool(seed % 2))
    assert sorted(order) == list(range(count))
    assert [number for number in order if number < fixed] == list(range(fixed))


@pytest.mark.parametrize("pool", ["fermionic", "qubit-excitation", "pauli"])
def test_a_round_changes_neither_the_state_nor_the_old_parameters(pool):
    problem, rng = lih_problem(pool), np.random.default_rng(0)
    model, count = model_at(problem, 0b1111), len(problem.adaptation.pool.parameters)
    chosen = np.concatenate([rng.permutation(count)[:30] for _ in range(2)])
    first = inserted((), chosen[:30], model)
    second = inserted(first, chosen, model)
    assert np.concatenate(second)[:30].max() >= 30
    before, after = problem.grown(chosen[:30], first).circuit, problem.grown(chosen, second).circuit
    assert after.parameters[:30] == before.parameters
    params = rng.uniform(-1, 1, 30)
    padded = np.append(params, np.zeros(30))
    assert np.abs(reference.state(after, padded) - reference.state(before, params)).max() < 1e-14


def test_singles_and_generators_that_need_other_gates_come_later_and_repeats_later_still():
    problem = lih_problem("fermionic")
    names, model = problem.adaptation.pool.parameters, model_at(problem, 0b1111)
    double, single, virtual = map(names.index, ["2a_2b_1a_1b", "2a_1a", "5a_5b_2a_2b"])
    chosen = np.array([single, virtual, double, double, single])
    layers = inserted(inserted((), chosen[:3], model), chosen, model)
    assert [sorted(layer) for layer in layers] == [[2], [0, 1, 3], [4]]


def test_inserted_rounds_need_far_fewer_passes_than_appended_ones():
    pool = pinned.excitations(14, 0, 600).circuit
    start = pinned.excitations(14, 7, 0).circuit
    problem = Problem(start, pinned.chain(28), adaptation=Adaptation(pool, AdaptLimits()))
    plan, model, passes = make_plan(problem, 1, storage="sector"), model_at(problem, 0), []
    for rule in inserted, appended:
        layers = ()
        for count in range(75, 601, 75):
            layers = rule(layers, np.arange(count), model)
        passes.append(len(grown_plan(plan, problem, range(600), layers).phases["backward"].passes))
    assert passes[0] < 0.7 * passes[1]


def round_after(layers, last_gain, batch=None):
    problem = lih_problem("fermionic", batch)
    settings, params = OptimizerSettings("lbfgs"), np.zeros(20)
    slopes = np.random.default_rng(0).normal(size=len(problem.adaptation.pool.parameters))
    state = initial_state(settings, params)
    request = Grow(params, b"", np.arange(20), settings, state, layers, last_gain)
    return next_round(request, problem, model_at(problem, 0b1111), -7.8, slopes)


def test_a_round_is_appended_after_one_that_gained_little():
    layers = np.arange(10), np.arange(10, 20)
    usual, stuck = round_after(layers, last_gain=10.0), round_after(layers, last_gain=1e-6)
    assert usual.has_inserted and usual.optimizer.trials_on_estimates
    assert not stuck.has_inserted and not stuck.optimizer.trials_on_estimates
    assert all(before.max() < after.min() for before, after in pairwise(stuck.layers))


@pytest.mark.parametrize("batch", [1, 2])
def test_only_a_batch_of_one_is_always_appended(batch):
    grown = round_after(tuple(np.split(np.arange(20), 4)), last_gain=10.0, batch=batch)
    is_appended = np.concatenate(grown.layers).tolist() == list(range(20 + batch))
    assert is_appended == (batch == 1) != grown.has_inserted


def test_a_run_without_layers_goes_on_appending():
    grown = round_after(None, last_gain=10.0)
    assert len(grown.generators) and grown.layers is None and not grown.has_inserted
