"""One bit flips in each number that rests in a rank. That is detected, or changes no report."""

from functools import cache
from itertools import chain, count, product

import numpy as np
import pytest
from msgspec.structs import force_setattr, replace

from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.kernels.team import Team
from qshard.model.tape import AngleTape
from qshard.numerics.checksums import arrays_in
from qshard.optimizers.first_gradient import first_gradient
from qshard.optimizers.settings import OptimizerSettings
from qshard.placement.moves import Remap
from qshard.placement.placement import place
from qshard.rank.eigen.progress import SearchProgress
from qshard.rank.program import Program
from qshard.rank.queries import DensityMatrices, Expectations, Largest
from qshard.rank.requests import Evaluate, Prepare, RequestSeries, Step
from qshard.rank.state import LocalState
from tests.rank import test_eigen, test_relaxation, test_screening, test_take_over
from tests.support import damage
from tests.support.meshes import run_on_mesh
from tests.support.ranks import outcome_of
from tests.support.resting import strike_each_number
from tests.support.searches import application, begun_by, random_operator, run_search, search_plan

OPTIMIZERS = {
    "adam": OptimizerSettings("adam", energy_tolerance=1e-3),
    "sgd": OptimizerSettings("sgd", momentum=0.7),
    "spsa": OptimizerSettings("spsa"),
    "lbfgs": OptimizerSettings("lbfgs"),
    "classical lbfgs": OptimizerSettings("lbfgs", history=3),
}
SEARCHES = {"lanczos": {"vectors": 2}, "conjugate": {"vectors": 4}, "davidson": {"states": 2}}
EARLIER_SEARCHES = {f"earlier {name}": wanted for name, wanted in SEARCHES.items()}
MOVABLE = (
    *(*OPTIMIZERS, *SEARCHES, "orbitals", "half", "starts", "growth", "series", "analysis"),
    *("first gradient", "stages", "even", "product"),
)
UNMOVABLE = "reading", "transition", "transition's matrices", "sector's transition"
UNMOVED = "trial stage", "pool's densities"
"""Their moves are those of "stages" and "growth"."""


def steps(settings, params):
    return [Step(1, settings, initial=params), Step(2, settings, save_as="a"), Step(3, settings)]


@cache
def job(kind, ranks=1):
    """Return a plan for so many ranks, and its requests."""
    full, params = damage.problem("full"), damage.PARAMS
    if kind in OPTIMIZERS:
        return damage.case("sector", "gradient", ranks)[0].plan, steps(OPTIMIZERS[kind], params)
    if wanted := (SEARCHES | EARLIER_SEARCHES).get(kind):
        operator = random_operator(3 if ranks == 1 else 7, "XYZ", terms=6 * ranks)
        plan = search_plan(operator + 0.3, ranks, **wanted)
        plan = test_eigen.with_search(plan, tolerances=(0.5 * ranks, 0.5 * ranks))
        with begun_by("earlier" if kind in EARLIER_SEARCHES else "this"):
            *earlier, _ = SearchProgress(), *run_search(plan, ranks)
            return plan, [*map(application, earlier), RequestSeries(())]
    if "transition" in kind:
        both = replace(full, hamiltonian=None, is_transition=True)
        if "sector" in kind:  # Its matrices are always planned alone.
            both = replace(both, observables=())
        query = Expectations() if kind == "transition" else DensityMatrices()
        plan = make_plan(both, ranks, storage="sector" if "sector" in kind else "full")
        return plan, [Prepare(params, queries=(query,), bra=Prepare(params / 2))]
    match kind:
        case "orbitals":
            _, problem, params = test_relaxation.relaxing(True, 0.25, 5, (2, 1))
            plan = make_plan(problem, ranks, storage="sector")
            return plan, test_relaxation.steps(problem, params)
        case "half" | "even":
            _, plan, params = test_take_over.planned(kind)
            return plan, steps(OPTIMIZERS["adam"], params)
        case "starts" | "growth":
            problem, plan, params = test_take_over.planned("several starts")
            growth = test_take_over.growth(problem, params)
            return plan, growth if kind == "growth" else steps(OPTIMIZERS["adam"], params)[:2]
        case "first gradient":
            first, second, _ = steps(OPTIMIZERS["adam"], 0 * params)
            known = first_gradient(damage.problem("sector"), first.initial)
            return job("adam", ranks)[0], [replace(first, first_gradient=known), second]
        case "product":
            _, plan, params = test_take_over.planned("product")
            assert plan.product and plan.doubles_own_terms
            return plan, [Evaluate(params, True, True), Evaluate(params / 2)]
        case "stages":
            _, plan, params = test_take_over.planned("wide rotation")
            return plan, test_take_over.stages(None, params)[:3]
        case "trial stage":
            _, plan, params = test_take_over.planned("wide rotation")
            return plan, [Prepare(params, repeats="stage")]
        case "pool's densities":
            problem = test_screening.molecular("fermionic")
            plan = make_plan(problem, ranks, storage="sector")
            assert plan.phases["pool"].kind == "density"
            return plan, test_take_over.growth(problem, np.ones(plan.parameter_count) / 9)
    requests = {
        "series": RequestSeries((Evaluate(params, True, True), Evaluate(params / 2))),
        "analysis": Prepare(params, "a", (Expectations(), DensityMatrices())),
        "reading": Prepare(params, queries=(Largest(3), Expectations())),
    }
    return make_plan(replace(full, observables=full.observables * 2), ranks), [requests[kind]]


SLOW = pytest.mark.slow, pytest.mark.timeout(7200)
CASES = [*product(MOVABLE + UNMOVABLE, [None]), *product(MOVABLE, ["handover", "position"])]
CASES += product(UNMOVED, [None])
CASES += product(EARLIER_SEARCHES, [None, "handover", "position"])


def strike(kind, ranks, moves, folder, sample=slice(None)):
    plan, requests = job(kind, ranks)
    program = Program(plan, place(plan, ranks))
    assert program.placement.ownership.ranks == ranks
    missed, detected = strike_each_number(program, requests, folder, moves, sample)
    assert not missed, "\n".join(map(str, missed))
    return detected


@pytest.mark.parametrize("ranks", [1, pytest.param(2, marks=SLOW)])
@pytest.mark.parametrize(
    ("kind", "moves"),
    [pytest.param(*case, marks=SLOW if case[0] == "even" else ()) for case in CASES],
)
def test_no_number_rests_in_a_rank_without_a_checksum(kind, moves, ranks, tmp_path):
    assert strike(kind, ranks, moves, tmp_path) > 5


@pytest.mark.parametrize(("kind", "moves"), CASES)
def test_a_sample_of_the_numbers_on_two_machines(kind, moves, tmp_path):
    strike(kind, 2, moves, tmp_path, slice(CASES.index((kind, moves)) % 23, None, 23))


def test_damage_to_a_placement_is_detected():
    plan, _ = job("series", 2)
    program = Program(plan, place(plan, 2))
    actions = chain(*(phase.actions for phase in program.placement.phases.values()))
    remap = next(action for action in actions if isinstance(action, Remap))
    force_setattr(remap, "share", remap.share / 2)
    with pytest.raises(CorruptionError):
        program.checksum.check()


def test_a_damaged_placement_is_not_taken_for_another_release():
    plan, _ = job("series", 2)
    program = Program(plan, place(plan, 2))
    actions = chain(*(phase.actions for phase in program.placement.phases.values()))
    remap = next(action for action in actions if isinstance(action, Remap))

    def work(mesh):
        state = LocalState(program, mesh, Team(1))
        force_setattr(remap, "share", remap.share / 2)
        with pytest.raises(CorruptionError):
            state.hash_of_pieces  # noqa: B018

    run_on_mesh(work, [1, 1])


@pytest.mark.parametrize("number", [0, 1])
@pytest.mark.parametrize("building", ["backward", "hamiltonian"])
def test_damage_to_a_weight_while_tables_are_built_is_detected(building, number, monkeypatch):
    (plan, _), builds = job("adam"), count()

    def build_then_damage(program, phase, placed, build=Program.sweep_of):
        sweep = build(program, phase, placed)
        if phase is plan.phases[building] and next(builds) == number:
            tables = arrays_in(program.sweeps.get("hamiltonian", sweep))
            max((each for each in tables if each.dtype == float), key=np.size).flat[0] += 0.01
        return sweep

    monkeypatch.setattr(Program, "sweep_of", build_then_damage)
    with pytest.raises(CorruptionError):
        Program(plan, place(plan, 1))


def damaging_one(number, build, damage_it):
    """Wrap a function so that the result of its call with this number is damaged."""
    calls = count()

    def build_then_damage(*arguments):
        built = build(*arguments)
        if next(calls) == number:
            damage_it(built)
        return built

    return build_then_damage


@pytest.mark.parametrize("number", [0, 1])
def test_damage_to_a_cached_table_while_it_is_built_is_detected(number, monkeypatch):
    find = damaging_one(number, LocalState._find_offsets, lambda start: start[1].fill(-1))
    monkeypatch.setattr(LocalState, "_find_offsets", find)
    with pytest.raises(CorruptionError, match="cached tables"):
        outcome_of(job("reading")[0], 1, Prepare(damage.PARAMS))


@pytest.mark.parametrize("number", [0, 2])
def test_damage_to_the_angles_tape_while_it_is_built_is_detected(number, monkeypatch):
    plan, _ = job("adam")
    make = damaging_one(number, AngleTape, lambda tape: tape._roots.fill(0))
    monkeypatch.setattr("qshard.rank.program.AngleTape", make)
    with pytest.raises(CorruptionError):
        Program(plan, place(plan, 1))
