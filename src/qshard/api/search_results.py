"""Measures on a search's saved states what its solver could not see."""

import math
from contextlib import suppress

from msgspec.structs import replace

from qshard.api.connection import Connection
from qshard.api.notes import ChemistryNotes
from qshard.api.run_states import StateSource, state_of
from qshard.api.search_space import leaving_weight, space_holding, span_of, within_counts
from qshard.chemistry.axial import MomentumMeter
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.protocol.options import Options
from qshard.errors import RefusedError
from qshard.model.problem import Problem
from qshard.model.search import LANCZOS_VECTORS
from qshard.procedures.exact import ExactSearch, stored_states
from qshard.rank.eigen.progress import Eigenvalue
from qshard.rank.queries import Expectations, Values

_UNSEEN = 1e-10


def measured_roots(connection: Connection, options: Options, run: RunSnapshot) -> list[Eigenvalue]:
    """List what a search has found, and any bound on its next state.

    The solver's residuals lack the terms that leave its span. With several states or a penalty they
    are also only bounds. Where either could show, saved states are measured with the whole H.
    """
    entry, problem = connection.client.look_up(run)[1], connection.client.problem(run)
    assert entry and problem.search and problem.hamiltonian
    roots, search = ExactSearch(entry, 0).roots, problem.search
    leaving, unseen = (
        leaving_weight(problem.hamiltonian, span_of(problem)),
        _UNSEEN * min(search.unit, 1.0),
    )
    is_rough = (search.count > 1 or search.penalty) and search.tolerances[0] == search.tolerances[
        1
    ] > unseen
    if stored_states(entry) and (is_rough or leaving > unseen):
        with suppress(RefusedError):  # All symmetries that H joins may not fit.
            found = (
                measured_root(connection, options, state_of(connection, options, run, k))
                for k in range(len(roots))
            )
            return [
                replace(
                    old,
                    residual=new.residual,
                    energy=new.energy if abs(new.energy - old.energy) > unseen / 10 else old.energy,
                )
                for old, new in zip(roots, found, strict=True)
            ]
    return [replace(root, residual=root.residual + leaving * (leaving > unseen)) for root in roots]


def measured_root(connection: Connection, options: Options, source: StateSource) -> Eigenvalue:
    """Measure a saved state's energy and residual, in a span that holds all of H times it."""
    problem, span = source.problem, span_of(source.problem)
    space = problem.space
    assert problem.search and problem.hamiltonian and space
    if leaving_weight(problem.hamiltonian, span) > _UNSEEN * min(problem.search.unit, 1.0):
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


def momentum_of_state(
    connection: Connection, options: Options, run: RunSnapshot, index: int, meter: MomentumMeter
) -> float:
    """Measure Lz^2 in one of a search's states."""
    source = state_of(connection, options, run, index)
    stored = source.problem
    assert stored.space
    operator = meter.operator(ChemistryNotes.of(stored).spin_order)
    problem = Problem(stored.circuit, None, (operator,), space=replace(stored.space, vectors=1))
    session = connection.session(problem, replace(options, storage=None, layout=None), source.shape)
    (means,) = session.request(source.request(Expectations())).outcome.answers
    assert isinstance(means, Values)
    return float(means.values[0])
