"""Measures how far a saved state is from being an eigenstate."""

import math

from msgspec.structs import replace

from qshard.api.connection import Connection
from qshard.api.run_states import StateSource
from qshard.cluster.protocol.options import Options
from qshard.compiler.search_space import space_holding, span_of, unseen_weight, within_counts
from qshard.model.problem import Problem
from qshard.model.search import LANCZOS_VECTORS
from qshard.rank.eigen.progress import Eigenvalue


def measured_root(connection: Connection, options: Options, source: StateSource) -> Eigenvalue:
    """Measure a saved state's energy and residual, in a span that holds all of H times it."""
    problem, span = source.problem, span_of(source.problem)
    space = problem.space
    assert problem.search and space
    if unseen_weight(problem):
        whole = within_counts(span.qubits, span.reference, span.conserved)
        space = replace(space_holding(problem, whole, "auto"), real=space.real)
    search = replace(
        problem.search, count=1, known=(), penalty=None, penalty_weight=0.0, spin_squared=None
    )
    problem = Problem(
        problem.circuit,
        problem.hamiltonian,
        space=replace(space, vectors=LANCZOS_VECTORS),
        search=search,
    )
    session = connection.session(problem, replace(options, storage=None, layout=None), source.shape)
    found = session.request(replace(source.request(), applies_h=True)).outcome
    assert found.energy is not None and found.variance is not None
    return Eigenvalue(found.energy, math.sqrt(found.variance))
