"""ADAPT-VQE keeps a circuit even while that costs little, and screens the whole circuit's state."""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard import codec
from qshard.api.pools import with_pool
from qshard.chemistry import jordan_wigner, penalty_operator
from qshard.chemistry.pools import build_pool
from qshard.compiler import halving_costs
from qshard.compiler.growth import grown_plan
from qshard.compiler.planner import make_plan
from qshard.compiler.recent import recent_results
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.update import initial_state
from qshard.rank.growing import next_round
from qshard.rank.insertion import has_singles_last, inserted, inserted_before_singles
from qshard.rank.pool_model import PoolModel
from qshard.rank.queries import States
from qshard.rank.requests import Evaluate, Grow
from tests.support.molecules import random_molecule
from tests.support.ranks import run_ranks
from tests.support.rotating import force_rotated_sectors

LBFGS, LEVEL = OptimizerSettings("lbfgs"), 0b111111


@cache
def start(spin_penalty=0.0, orbitals=7, filled=3):
    molecule = random_molecule(np.random.default_rng(0), orbitals, (filled, filled))
    builder = qshard.CircuitBuilder(2 * orbitals)
    for qubit in range(2 * filled):
        builder.x(qubit)
    operator = 0.1 * jordan_wigner(molecule) + penalty_operator(molecule, spin_squared=spin_penalty)
    problem = Problem(builder.build(), operator)
    return with_pool(problem, build_pool("fermionic", molecule), None, LBFGS)


@cache
def pool():
    """Return the model at the reference, and the pool's singles, even doubles and odd doubles."""
    model = PoolModel(start().adaptation, States(np.array([LEVEL]), np.ones(1, complex)))
    is_odd = model.odd_doubles(LEVEL)
    acts = model.acting_shares(np.arange(len(is_odd))) > 0
    kinds = model.is_single, ~model.is_single & acts, is_odd
    return model, *map(np.flatnonzero, kinds)


def chosen_in_rounds(*rounds):
    layers, chosen = (), np.zeros(0, np.int64)
    for added in rounds:
        chosen = np.append(chosen, added)
        layers = inserted_before_singles(layers, chosen, pool()[0])
    return chosen, layers


def test_singles_stay_last_and_earlier_gates_keep_their_order():
    model, singles, doubles, _ = pool()
    first = [*singles[:4], *doubles[:9]]
    _, before = chosen_in_rounds(first)
    chosen, layers = chosen_in_rounds(first, [*doubles[7:20], *singles[2:8]])
    order = np.concatenate(layers)
    assert sorted(order) == list(range(len(chosen))) and len(layers) == 4
    assert model.is_single[chosen[order]].tolist() == [False] * 22 + [True] * 10
    assert order[order < len(first)].tolist() == np.concatenate(before).tolist()
    assert has_singles_last(layers, chosen, model)
    assert not has_singles_last(
        inserted(inserted((), chosen[:13], model), chosen, model), chosen, model
    )


def round_after(chosen, layers, odd_slope, level=LEVEL):
    model, singles, doubles, odd = pool()
    slopes, params = np.zeros(len(model.flips)), np.zeros(len(chosen))
    slopes[[*doubles[20:30], singles[9]]], slopes[odd[0]] = 0.01, odd_slope
    model = PoolModel(start().adaptation, States(np.array([LEVEL]), np.ones(1, complex)))
    model.curvatures, model.without_overlaps = lambda *_: np.ones(len(slopes)), lambda own, _: own
    request = Grow(params, b"", chosen, LBFGS, initial_state(LBFGS, params), layers=layers)
    return next_round(request, start(), model, 0.0, slopes, level=level)


def test_an_odd_double_is_taken_only_if_the_others_promise_far_less():
    _, singles, doubles, odd = pool()
    even_so_far = chosen_in_rounds([*singles[:2], *doubles[:5]])
    deferred, unbiased = (round_after(*even_so_far, 0.02, level) for level in (LEVEL, 0))
    assert odd[0] in unbiased.generators and odd[0] not in deferred.generators
    assert (deferred.pool_gradient, deferred.pool_gain) == (
        unbiased.pool_gradient,
        unbiased.pool_gain,
    )
    assert odd[0] in round_after(*even_so_far, 0.04).generators
    assert odd[0] in round_after(*chosen_in_rounds([odd[1], *doubles[:5]]), 0.02).generators


@cache
def planned(*added, spin_penalty=0.0):
    """Return the plans with and without even storage after two rounds, and a request to grow."""
    (_, singles, doubles, _), problem = pool(), start(spin_penalty)
    chosen, layers = chosen_in_rounds([*singles[::2], *doubles[::3]], [*doubles[1::9], *added])
    with pytest.MonkeyPatch.context() as patch:
        force_rotated_sectors(patch)
        recent_results.cache_clear()
        even, whole = (make_plan(problem, 2, storage=storage) for storage in ("even", "sector"))
        first = len(singles[::2]) + len(doubles[::3])
        even = grown_plan(even, problem, chosen[:first], chosen_in_rounds(chosen[:first])[1])
        assert even.shape.is_even
        plans = [grown_plan(plan, problem, chosen, layers) for plan in (even, whole)]
        recent_results.cache_clear()
    params = np.random.default_rng(0).normal(0, 0.2, len(chosen))
    state = initial_state(LBFGS, params)
    return plans, Grow(params, codec.encode(problem), chosen, LBFGS, state, layers=layers)


@pytest.mark.parametrize(("has_odd_double", "spin_penalty"), [(False, 0), (True, 0), (False, 0.2)])
def test_a_round_has_the_gradient_and_the_pool_of_the_whole_circuit(has_odd_double, spin_penalty):
    plans, request = planned(*pool()[3][:1].tolist() * has_odd_double, spin_penalty=spin_penalty)
    assert [plan.shape.is_even for plan in plans] == [not has_odd_double, False]
    found = []
    for plan in plans:
        results = run_ranks(plan, 2, [Evaluate(request.params, True), request])
        step, screened = (reports[0].outcome for reports in results)
        promised = screened.grown.pool_gradient, screened.grown.pool_gain
        found.append([step.energy, screened.energy, *promised, *step.gradient])
    np.testing.assert_allclose(*found, rtol=0, atol=1e-11)


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_first_round_may_have_only_singles(ranks, monkeypatch):
    force_rotated_sectors(monkeypatch)
    chosen, layers = chosen_in_rounds(pool()[1][:12])
    params, found = np.linspace(0.1, 0.5, len(chosen)), []
    state = initial_state(LBFGS, params)
    request = Grow(params, codec.encode(start()), chosen, LBFGS, state, layers=layers)
    for storage in "even", "sector":
        plan = grown_plan(make_plan(start(), ranks, storage=storage), start(), chosen, layers)
        assert plan.shape.storage_option == storage
        step, screened = run_ranks(plan, ranks, [Evaluate(params, True), request])
        found.append([screened[0].outcome.grown.pool_gradient, *step[0].outcome.gradient])
    recent_results.cache_clear()
    np.testing.assert_allclose(*found, rtol=0, atol=1e-11)


def test_on_one_rank_only_a_long_circuit_takes_even_storage(monkeypatch):
    for threshold in "_FEWEST_EVEN_STATES", "_FEWEST_SENT_EVEN_STATES":
        monkeypatch.setattr(halving_costs, threshold, 0)
    problem, level = start(orbitals=12, filled=6), (1 << 12) - 1
    model = PoolModel(problem.adaptation, States(np.array([level]), np.ones(1, complex)))
    acting = np.flatnonzero(model.acting_shares(np.arange(len(model.flips))) > 0)
    singles, doubles = acting[model.is_single[acting]], acting[~model.is_single[acting]]
    first = make_plan(problem, 1, storage="auto")
    for count, is_even in (1, False), (200, True):
        chosen = np.append(doubles[::2][:count], singles[:count])
        plan = grown_plan(first, problem, chosen, inserted_before_singles((), chosen, model))
        assert plan.shape.is_even == is_even


def test_a_batch_of_one_cannot_ask_for_even_storage(monkeypatch):
    force_rotated_sectors(monkeypatch)
    adaptation = replace(start().adaptation, limits=replace(start().adaptation.limits, batch=1))
    with pytest.raises(qshard.InputError, match="cannot use even storage"):
        make_plan(replace(start(), adaptation=adaptation), 2, storage="even")
    recent_results.cache_clear()


@pytest.mark.slow
def test_a_run_grows_is_resumed_and_saves_the_state_that_its_circuit_has(tmp_path):
    molecule = random_molecule(np.random.default_rng(0), 12, (6, 6))
    circuit = qshard.CircuitBuilder(24)
    for qubit in range(12):
        circuit.x(qubit)
    operator, options = 0.1 * jordan_wigner(molecule), {"ranks": 2, "threads": 1, "storage": "even"}
    growing = {"pool": build_pool("fermionic", molecule), "limits": {"max_angles": 60}}
    for steps in 2, 6:
        status = qshard.train(
            circuit.build(), operator, run=tmp_path, steps=steps, **growing, **options
        )
    assert status.manifest["half_storage"] and not qshard.verify(tmp_path).problems
    grown, params = qshard.trained_circuit(tmp_path)
    wanted = qshard.evaluate(grown, operator, params, storage="sector").energy
    assert status.energy == pytest.approx(wanted, rel=0, abs=1e-10)
