"""Measures how far a saved state is from being an eigenstate."""

import math

from msgspec.structs import replace

from qshard.api.connection import Connection
from qshard.api.run_states import StateSource
from qshard.api.sameness import hamiltonian_of
from qshard.arithmetic.terms import is_real as is_real_operator
from qshard.cluster.protocol.options import Options
from qshard.compiler.search_space import (
    space_holding,
    span_of,
    span_of_image,
    unseen_weight,
    within_counts,
)
from qshard.model.problem import Problem
from qshard.model.search import LANCZOS_VECTORS
from qshard.rank.eigen.progress import Eigenvalue


def measured_root(connection: Connection, options: Options, source: StateSource) -> Eigenvalue:
    """Measure a saved state's energy and residual, in a span that holds all of H times it."""
    problem, span = source.problem, span_of(source.problem)
    operator, space = hamiltonian_of(problem) or problem.hamiltonian, problem.space
    assert problem.search and space and operator
    problem, is_real = (
        replace(problem, hamiltonian=operator),
        space.real and is_real_operator(operator),
    )
    whole = span_of_image(operator, span)
    if whole or unseen_weight(problem):
        whole = whole or within_counts(span.qubits, span.reference, span.conserved)
        space = space_holding(problem, whole, "auto")
    assert problem.search
    search = replace(
        problem.search, count=1, known=(), penalty=None, penalty_weight=0.0, spin_squared=None
    )
    problem = Problem(
        problem.circuit,
        problem.hamiltonian,
        space=replace(space, real=is_real, vectors=LANCZOS_VECTORS),
        search=search,
    )
    session = connection.session(problem, replace(options, storage=None, layout=None), source.shape)
    found = session.request(replace(source.request(), applies_h=True)).outcome
    assert found.energy is not None and found.variance is not None
    return Eigenvalue(found.energy, math.sqrt(found.variance))
