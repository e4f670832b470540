"""One bit flips in each number that rests in a rank. That is detected, or changes no report."""

from functools import cache, partial

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.numerics.seals import arrays_in
from qshard.optimizers.settings import OptimizerSettings
from qshard.placement.placement import place
from qshard.rank.eigen.progress import SearchProgress
from qshard.rank.program import Program
from qshard.rank.queries import DensityMatrices, Expectations, Largest
from qshard.rank.requests import Evaluate, Prepare, RequestSeries, Step
from tests.rank import test_eigen, test_relaxation, test_take_over
from tests.support import damage
from tests.support.meshes import run_on_mesh
from tests.support.resting import strike_each_number
from tests.support.searches import application, random_operator, run_search, search_plan

OPTIMIZERS = {
    "adam": OptimizerSettings("adam", energy_tolerance=1e-3),
    "sgd": OptimizerSettings("sgd", momentum=0.7),
    "spsa": OptimizerSettings("spsa"),
    "lbfgs": OptimizerSettings("lbfgs"),
    "classical lbfgs": OptimizerSettings("lbfgs", history=3),
}
SEARCHES = {"lanczos": {"vectors": 2}, "conjugate": {"vectors": 4}, "davidson": {"states": 2}}
MOVABLE = *OPTIMIZERS, *SEARCHES, "orbitals", "half", "starts", "growth", "series", "analysis"
UNMOVABLE = "reading", "transition", "transition's matrices", "sector's transition"


def steps(settings, params):
    return [Step(1, settings, initial=params), Step(2, settings, save_as="a"), Step(3, settings)]


@cache
def job(kind):
    """Return a plan for one rank, and its requests."""
    full, params = damage.problem("full"), damage.PARAMS
    if kind in OPTIMIZERS:
        return damage.case("sector", "gradient")[0].plan, steps(OPTIMIZERS[kind], params)
    if kind in SEARCHES:
        plan = search_plan(random_operator(3, "XYZ", terms=6) + 0.3, 1, **SEARCHES[kind])
        plan = test_eigen.with_search(plan, tolerances=(0.5, 0.5))
        *earlier, _ = SearchProgress(), *run_search(plan, 1)
        return plan, [*map(application, earlier), RequestSeries(())]
    if "transition" in kind:
        both = replace(full, hamiltonian=None, is_transition=True)
        query = Expectations() if kind == "transition" else DensityMatrices()
        plan = make_plan(both, 1, storage="sector" if "sector" in kind else "full")
        return plan, [Prepare(params, queries=(query,), bra=Prepare(params / 2))]
    match kind:
        case "orbitals":
            _, problem, params = test_relaxation.relaxing(True, 0.25, 5, (2, 1))
            return make_plan(problem, 1, storage="sector"), test_relaxation.steps(problem, params)
        case "half":
            _, plan, params = test_take_over.planned("half")
            return plan, steps(OPTIMIZERS["adam"], params)
        case "starts" | "growth":
            problem, plan, params = test_take_over.planned("several starts")
            growth = test_take_over.growth(problem, params)
            return plan, growth if kind == "growth" else steps(OPTIMIZERS["adam"], params)[:2]
    requests = {
        "series": RequestSeries((Evaluate(params, True, True), Evaluate(params / 2))),
        "analysis": Prepare(params, "a", (Expectations(), DensityMatrices())),
        "reading": Prepare(params, queries=(Largest(3), Expectations())),
    }
    return make_plan(replace(full, observables=full.observables * 2), 1), [requests[kind]]


@pytest.mark.parametrize(
    ("kind", "moves"),
    [*((kind, False) for kind in MOVABLE + UNMOVABLE), *((kind, True) for kind in MOVABLE)],
)
def test_no_number_rests_in_a_rank_without_a_seal(kind, moves, tmp_path):
    plan, requests = job(kind)
    strike = partial(strike_each_number, Program(plan, place(plan, 1)), requests, tmp_path, moves)
    ((missed, detected),) = run_on_mesh(strike, [1], deadline_s=900)
    assert not missed, "\n".join(map(str, missed))
    assert detected > 5


UNFINISHED = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only building them twice would show it"
)


@pytest.mark.parametrize("building", ["backward", pytest.param("hamiltonian", marks=UNFINISHED)])
def test_damage_to_a_weight_while_tables_are_built_is_detected(building, monkeypatch):
    plan, _ = job("adam")

    def build_then_damage(program, phase, placed, build=Program.sweep_of):
        sweep = build(program, phase, placed)
        if phase is plan.phases[building]:
            tables = arrays_in(program.sweeps.get("hamiltonian", sweep))
            max((each for each in tables if each.dtype == float), key=np.size).flat[0] += 0.01
        return sweep

    monkeypatch.setattr(Program, "sweep_of", build_then_damage)
    with pytest.raises(CorruptionError):
        Program(plan, place(plan, 1))
