"""Measures how far a saved state is from being an eigenstate."""

import math

from msgspec.structs import replace

from qshard.api.connection import Connection
from qshard.api.run_states import StateSource
from qshard.api.sameness import hamiltonian_of
from qshard.arithmetic.terms import is_real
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
    stored, span = source.problem, span_of(source.problem)
    operator = hamiltonian_of(stored) or stored.hamiltonian
    problem = Problem(stored.circuit, operator, space=stored.space, search=stored.search)
    assert stored.search and stored.space and operator
    space, conserved = stored.space, (span_of_image(operator, span) or span).conserved
    if conserved != span.conserved or unseen_weight(problem):
        whole = within_counts(span.qubits, span.reference, conserved)
        space = space_holding(problem, whole, "auto")
    space = replace(space, real=stored.space.real and is_real(operator), vectors=LANCZOS_VECTORS)
    search = replace(stored.search, count=1, known=(), conserved=conserved, spin_squared=None)
    problem = replace(
        problem, space=space, search=replace(search, penalty=None, penalty_weight=0.0)
    )
    session = connection.session(problem, replace(options, storage=None, layout=None), source.shape)
    found = session.request(replace(source.request(), applies_h=True)).outcome
    assert found.energy is not None and found.variance is not None
    return Eigenvalue(found.energy, math.sqrt(found.variance))
