"""Which plans get a grid, and what the bound and the forecast take from them."""

from collections import Counter
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.compiler.growth import grown_plan
from qshard.compiler.planner import make_plan
from qshard.compiler.recent import recent_results
from qshard.compiler.rounding import as_chosen, with_grid
from qshard.compiler.space_planner import planner_for
from qshard.model import reference
from qshard.model.loss import LossForm
from qshard.model.problem import Problem
from qshard.model.tape import AngleTape
from qshard.optimizers.update import initial_state
from qshard.placement.placement import place
from qshard.placement.traffic import Traffic
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate, Grow
from qshard.rank.worker import Worker
from qshard.sweeps import rounding
from qshard.sweeps.sector.gates import direct
from qshard.sweeps.sector.molecular.rotated_rows import _RotatedProduct
from tests.compiler.pinned import ladder, molecule
from tests.rank import test_even_growth as even_growth
from tests.rank import test_relaxation
from tests.support.grids import PLANS, as_if_large, case
from tests.support.meshes import run_on_mesh
from tests.support.ranks import run_ranks, state_digest
from tests.support.rotating import force_rotated_sectors


@pytest.mark.parametrize("kind", ["loss", "observables", "orbitals", "no Hamiltonian"])
def test_a_plan_that_the_proof_does_not_cover_gets_no_grid(kind):
    problem = case("doubled")[0]
    problem = {
        "loss": lambda: replace(problem, loss=LossForm()),
        "observables": lambda: replace(problem, observables=(problem.hamiltonian,)),
        "orbitals": lambda: test_relaxation.relaxing(True, 0.25, 6, (3, 3))[1],
        "no Hamiltonian": lambda: replace(problem, hamiltonian=None),
    }[kind]()
    plan = planner_for(problem, None, gradient=True, storage="sector").plan(4)
    assert plan.shape.global_bits and as_chosen(plan, problem, "grid") is plan


@pytest.mark.parametrize("kind", ["layers", "full", "uccsd", "complex", "irrep", "even", "product"])
def test_no_rounding_meets_more_values_than_the_bound_counts(kind, monkeypatch):
    (_, params, _, plan), met, stated, now = case(kind), Counter(), {}, []

    def entering(method, name_of):
        def entered(sweep, work, *others):
            now[:] = [name_of(sweep)]
            method(sweep, work, *others)

        return entered

    def after(sweep):
        stated[sweep] = sweep._rounding.doubles
        return sweep

    def inside(sweep):
        name = "backward" if sweep._binding.is_adjoint else "forward"
        own = (each for each in plan.phases[name].roundings if each.is_inside)
        stated[sweep] = max((each.doubles for each in own if each.angle == sweep._angle), default=0)
        return sweep

    def panels(_):
        (own,) = (each for each in plan.phases["hamiltonian"].roundings if each.is_inside)
        stated["panels"] = own.doubles * 40 / 35  # The lanes beyond 35 columns never reach lam.
        return "panels"

    def counted(work, values, starts, runs, step, *others, run=rounding._round_rows):
        before = values.copy()
        gains = run(work, values, starts, runs, step, *others)
        are_both = work.steps.undone == work.steps.lam and work.steps.undone != work.steps.psi
        met[now[0], step] += np.count_nonzero(before != values) / (1 + are_both)
        return gains

    def packed(*arguments, pack=direct.pack_half):
        pack(*arguments)
        *_, copies, step, times, _ = arguments
        if step:  # The adjoint packs two vectors.
            met[now[0], 0.0] += np.count_nonzero(copies) / (1 + (times > 0))

    monkeypatch.setattr(rounding, "_round_rows", counted)
    monkeypatch.setattr(direct, "pack_half", packed)
    for owner, name, name_of in (
        (rounding.RoundedSweep, "_round", after),
        (direct.DirectSweep, "run", inside),
        (_RotatedProduct, "_finish_results", panels),
    ):
        monkeypatch.setattr(owner, name, entering(getattr(owner, name), name_of))

    def serve(mesh):
        Worker(Program(plan, place(plan, 1)), mesh, 1, Path()).handle(Evaluate(params, True))
        return [count / stated[sweep] for (sweep, _), count in met.items()]

    assert 0.2 < max(run_on_mesh(serve, [1])[0]) <= 1


@pytest.mark.parametrize("kind", PLANS)
def test_the_slopes_bound_the_state_s_derivative(kind):
    problem, params, _, plan = case(kind)
    outer, inner = plan.grid.slopes(AngleTape(plan.angles, len(params)), params)
    assert (outer <= inner).all()
    psi = reference.state(problem.circuit, params)
    for index in np.random.default_rng(0).permutation(len(params))[:6]:
        moved = reference.state(problem.circuit, params + 1e-6 * (np.arange(len(params)) == index))
        across = np.linalg.norm(moved - np.vdot(psi, moved) * psi) / 1e-6
        assert across <= outer[index] / 2 + 1e-5


def test_the_forecast_knows_what_the_links_carry():
    circuit = ladder(18, 12, ("ry",)).build()
    problem = Problem(circuit, molecule(9))
    plain = as_if_large(problem, "full")
    params = np.random.default_rng(0).uniform(-3, 3, plain.parameter_count)

    def carried(plan, ranks):
        program = Program(plan, placement := place(plan, ranks))

        def serve(mesh):
            Worker(program, mesh, 1, Path()).handle(Evaluate(params, True))
            return mesh.exchanger.tcp.wire_bytes

        forecast = sum(
            8 * placement.ownership.most_doubles * sent.share * sent.volumes.sum()
            for name, placed in placement.phases.items()
            for action in placed.counted_actions
            for sent in Traffic(placement.ownership).transmissions(action, plan.phases[name])
        )
        return np.array([sum(run_on_mesh(serve, [1] * ranks)), forecast])

    for ranks, least in (4, 1.25), (8, 1.05):
        measured, forecast = carried(plain, ranks) / carried(
            with_grid(plain, problem.hamiltonian), ranks
        )
        assert least < measured == pytest.approx(forecast, rel=0.04)


@pytest.mark.parametrize("storage", ["even", "sector"])
def test_a_grown_plan_has_a_grid_and_chooses_as_one_without(storage):
    (_, singles, doubles, _), problem = even_growth.pool(), even_growth.start()
    chosen, layers = even_growth.chosen_in_rounds([*singles[::2], *doubles[::3]])
    params = np.random.default_rng(0).normal(0, 0.2, len(chosen))
    state = initial_state(even_growth.LBFGS, params)
    grow = Grow(params, codec.encode(problem), chosen, even_growth.LBFGS, state, layers=layers)
    found = []
    with pytest.MonkeyPatch.context() as patch:
        force_rotated_sectors(patch)
        recent_results.cache_clear()
        start = make_plan(problem, 2, storage=storage)
        for choice in "grid", "none":
            plan = grown_plan(as_chosen(start, problem, choice), problem, chosen, layers)
            stepped, screened = run_ranks(plan, 2, [Evaluate(params, True), grow])
            assert state_digest(stepped) == state_digest(screened)
            grown = screened[0].outcome.grown
            has_grid = bool(codec.decode(grown.plan, Plan).grid)
            assert has_grid == bool(stepped[0].outcome.rounding_bound) == (choice == "grid")
            found.append([grown.pool_gradient, *grown.generators])
        recent_results.cache_clear()
    assert found[0] == pytest.approx(found[1], abs=1e-11)


def test_plan_forecasts_what_a_job_would_choose():
    circuit, options = ladder(22, 6, ("ry",)).build(), {"hardware": {"network_bytes_per_s": 1e7}}
    auto, demanded, none = (
        qshard.plan(circuit, molecule(11), ranks=4, rounding=choice, **options).exchange_seconds
        for choice in (None, "grid", "none")
    )
    assert auto == demanded < none / 1.25
