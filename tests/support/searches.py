"""A search for eigenstates on real ranks without a coordinator, and spectra to compare it with."""

from pathlib import Path
from unittest.mock import patch

import numpy as np

from qshard import codec
from qshard.api.search_problem import Wanted, search_problem
from qshard.compiler.space_planner import planner_for
from qshard.model.pauli import PauliSum
from qshard.placement.placement import place
from qshard.procedures.evolution import TimeEvolution
from qshard.procedures.exact import ExactSearch
from qshard.procedures.response import Response
from qshard.rank.eigen.progress import Application, SearchProgress
from qshard.rank.program import Program
from qshard.rank.requests import Operate
from qshard.rank.worker import Worker
from tests.support.meshes import run_on_mesh

OPERATIONS = {
    "exact": ExactSearch.operate,
    "evolve": TimeEvolution.operate,
    "spectrum": Response.operate,
}
POLISHES = True


def begun_by(release):
    """Within this, searches step like those that an "earlier" or "this" release began."""
    return patch(f"{__name__}.POLISHES", {"earlier": False, "this": True}[release])


def search_plan(system, ranks, warm=None, **wanted):
    problem = search_problem(system, Wanted(**wanted), warm)
    return planner_for(problem, None, gradient=False, storage="auto").plan(ranks)


def application(progress, params=(), integrals=None):
    request = Application(progress, np.array(params, float), polishes=POLISHES, integrals=integrals)
    return Operate("exact", progress.applications + 1, codec.encode(request), ("vector 0",))


def search_on(worker, mesh, steps=None, params=()):
    """Apply H so often, or until the states are made. Return the progress after each time."""
    found = [SearchProgress()]
    while len(found) - 1 != steps and not (found[-1].is_finished and found[-1].slots):
        outcome = worker.handle(application(found[-1], params)).outcome
        data = mesh.all_gather(outcome.data if outcome else b"")[0]
        found.append(codec.decode(data, SearchProgress))
    return found[1:]


def run_search(plan, ranks, *, steps=None, params=(), threads=1, machines=None):
    program = Program(plan, place(plan, ranks))

    def serve(mesh):
        worker = Worker(program, mesh, threads, Path(), operations=OPERATIONS)
        return search_on(worker, mesh, steps, params)

    return run_on_mesh(serve, machines or [program.placement.ownership.ranks], threads=threads)[0]


def random_operator(qubits, letters, seed=0, terms=40):
    """With Y among the letters it is complex."""
    rng = np.random.default_rng(seed)
    strings = (
        " ".join(f"{rng.choice([*letters])}{qubit}" for qubit in rng.choice(qubits, 3, False))
        for _ in range(terms)
    )
    return PauliSum.from_terms((rng.normal(), string) for string in strings)


def dense_matrix(operator, states=None):
    """Among these basis states, which must be in rising order, or else among all."""
    states = np.arange(1 << operator.qubits) if states is None else states
    matrix = np.eye(len(states), dtype=complex) * operator.constant
    for x, z, weight in zip(operator.x, operator.z, operator.coefficients, strict=True):
        targets = states.searchsorted(states ^ x) % len(states)
        (inside,) = np.nonzero(states[targets] == states ^ x)
        signs = (-1.0) ** np.bitwise_count(states[inside] & z)
        matrix[targets[inside], inside] += weight * 1j ** int(x & z).bit_count() * signs
    return matrix
