"""A rank guards the vectors that it keeps between two `Operate` requests."""

from pathlib import Path

import pytest

from qshard import codec
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.requests import Operate, Prepare
from qshard.rank.worker import Worker
from tests.support.clusters import small_problem
from tests.support.meshes import run_on_mesh
from tests.support.ranks import DEADLINE_S
from tests.support.recurrence import NAMES, Recurrence


@pytest.mark.parametrize("vector", [0, 1])
def test_a_sign_that_flips_between_two_requests_is_found(vector):
    problem, params = small_problem()
    plan = make_plan(problem, 1, gradient=True)
    program = Program(plan, place(plan, 1))

    def serve(mesh):
        worker = Worker(program, mesh, 1, Path(), operations={"recurrence": Recurrence.operate})
        worker.handle(Prepare(params))
        worker.handle(Operate("recurrence", 1, codec.encode(True), NAMES))
        values = worker._state._vectors[vector]
        values[abs(values).argmax()] *= -1
        worker.handle(Operate("recurrence", 2, codec.encode(False), NAMES))

    with pytest.raises(CorruptionError, match="kept between two requests"):
        run_on_mesh(serve, [1], threads=1, deadline_s=DEADLINE_S)
