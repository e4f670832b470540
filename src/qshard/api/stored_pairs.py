"""Matrix elements between a state that `exact` has stored and any other."""

from msgspec.structs import replace

from qshard.api.connection import Connection
from qshard.api.run_states import StateSource, finer_shape
from qshard.chemistry import SpinOrder
from qshard.cluster.protocol.options import Options
from qshard.compiler.lowering.lower import lower
from qshard.compiler.removal import rules_for
from qshard.compiler.search_space import space_holding, span_of
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.numerics.gf2 import Basis
from qshard.rank.queries import Answer, Query
from qshard.rank.requests import Prepare


def answer_between_stored(
    connection: Connection,
    options: Options,
    bra: StateSource,
    ket: StateSource,
    query: Query,
    observables: tuple[PauliSum, ...] = (),
    density_matrices: SpinOrder | None = None,
) -> Answer:
    """Answer a query between two states, in a storage that holds both. One at least is stored."""
    stored, other = (bra, ket) if bra.stored else (ket, bra)
    problem = Problem(
        other.problem.circuit, None, observables, density_matrices, is_transition=True
    )
    span = span_of(stored.problem)
    lowered = lower(problem.circuit, rules_for(problem))
    flips = [*span.flips, span.reference ^ lowered.initial]
    if other.stored:
        flips += (second := span_of(other.problem)).flips
        span = span if span.conserved == second.conserved else span._replace(conserved=())
    span = span._replace(flips=tuple(Basis(flips).vectors))
    space = space_holding(problem, span, options.storage or "auto")
    real = space.real and all(side.stored.state.shape.real for side in (bra, ket) if side.stored)
    real &= bool(space.counts or not density_matrices)  # Real mixtures would show only half.
    problem = replace(problem, space=replace(space, real=real, vectors=2))
    first = Prepare(other.params, stored=bra.stored)
    request = Prepare(other.params, queries=(query,), bra=first, stored=ket.stored)
    session = connection.session(problem, options, finer_shape(bra, ket))
    return session.request(request).outcome.answers[0]
