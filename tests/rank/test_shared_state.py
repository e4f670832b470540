"""What ranks and requests share holds nothing of any one of them."""

from pathlib import Path

import pytest
from msgspec import Struct

from qshard.compiler.planner import make_plan
from qshard.errors import InputError
from qshard.placement.placement import place
from qshard.placement.schedule import phases as scheduling
from qshard.rank.program import Program
from qshard.rank.queries import Largest
from qshard.rank.requests import Evaluate, Prepare
from qshard.rank.state import LocalState
from qshard.rank.worker import Worker
from tests.rank.test_half_storage import problem_of
from tests.rank.test_overlap import planned
from tests.support.meshes import run_on_mesh


def contents(item, path="sweeps"):
    """Yield every object that the sweeps hold. A checksum covers only what is in their arrays."""
    yield path, item
    if isinstance(item, tuple | list):
        parts = enumerate(item)
    elif isinstance(item, dict):
        parts = enumerate(item.values())
    elif type(item).__module__.startswith("qshard.sweeps") and not isinstance(item, Struct):
        parts = getattr(item, "__dict__", {}).items()
    else:
        parts = ()
    for name, part in parts:
        yield from contents(part, f"{path}.{name}")


def half_plan():
    problem, params = problem_of(6, (3, 3))
    return make_plan(problem, 2, storage="half"), params


@pytest.mark.parametrize(
    "kind", ["complex", "molecule", "rotated", "real sector", "rotated rows", "half"]
)
def test_a_step_leaves_nothing_of_its_rank_on_the_sweeps(kind):
    plan, params = half_plan() if kind == "half" else planned(kind)
    program = Program(plan, place(plan, 2))

    def changed(mesh):
        before = dict(contents(program.sweeps))
        Worker(program, mesh, 1, Path()).handle(Evaluate(params, gradient=True))
        after = dict(contents(program.sweeps))
        return [path for path in before | after if before.get(path) is not after.get(path)]

    assert run_on_mesh(changed, [1, 1]) == [[], []]


def test_a_worker_s_arrangement_is_the_same_whichever_program_ran_first():
    plan, params = half_plan()
    program = Program(plan, place(plan, 2))

    def arrangements(mesh):
        found = []
        for first in Prepare(params, queries=(Largest(1),)), Evaluate(params):
            worker = Worker(program, mesh, 1, Path())
            worker.handle(first)
            found.append(worker.arrangement)
        return found

    for after_whole, after_half in run_on_mesh(arrangements, [1, 1]):
        assert after_whole == after_half


def test_ranks_compare_the_pieces_of_the_whole_state_s_program_too(monkeypatch):
    plan, params = half_plan()
    program, arrange = Program(plan, place(plan, 2)), LocalState.schedule

    def differing(state, phase, *options):
        is_odd = state.mesh.rank and state.program is program.whole and phase == "observable 0"
        return scheduling.one_by_one([]) if is_odd else arrange(state, phase, *options)

    def serve(mesh):
        worker = Worker(program, mesh, 1, Path())
        worker.handle(Evaluate(params))
        with pytest.raises(InputError, match="cut remaps differently"):
            worker.handle(Prepare(params, queries=(Largest(1),)))

    monkeypatch.setattr(LocalState, "schedule", differing)
    assert run_on_mesh(serve, [1, 1]) == [None, None]
