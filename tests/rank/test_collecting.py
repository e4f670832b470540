"""What a rank holds of an answer does not grow with the number of ranks."""

import tracemalloc
from pathlib import Path

import numpy as np
import pytest

from qshard.compiler.planner import make_plan
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.queries import Counts, Largest, Marginals, Samples
from qshard.rank.requests import Prepare
from qshard.rank.worker import Worker
from tests.support.meshes import run_on_mesh

QUBITS, RANKS = 20, 8


@pytest.mark.parametrize(
    "query",
    [Largest(1 << 16), Marginals(tuple(range(20))), Counts(1 << 21, 1), Samples(1 << 21, 1)],
    ids=lambda query: type(query).__name__,
)
def test_the_last_rank_holds_little_more_than_its_own_part(query):
    builder = CircuitBuilder(QUBITS)
    for qubit in range(QUBITS):
        builder.ry(1.5 + 0.01 * qubit, qubit)
    plan = make_plan(Problem(builder.build()), RANKS)
    program, request = Program(plan, place(plan, RANKS)), Prepare(np.zeros(0), queries=(query,))

    def serve(mesh):
        worker = Worker(program, mesh, 1, Path())
        worker.handle(request)
        tracemalloc.start()
        worker.handle(request)
        return tracemalloc.get_traced_memory()[1]

    # Room for every shot is allocated, but only a rank's own shots touch it.
    most_mib = {Largest: 12, Marginals: 24, Counts: 32 + 24, Samples: 32 + 24}[type(query)]
    assert run_on_mesh(serve, [RANKS], deadline_s=600)[-1] <= most_mib << 20
