"""Measures on a search's saved states what its solver could not see."""

from msgspec.structs import replace

from qshard.api.connection import Connection
from qshard.api.notes import ChemistryNotes
from qshard.api.run_states import state_of
from qshard.chemistry.axial import MomentumMeter
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.options import Options
from qshard.model.problem import Problem
from qshard.procedures.exact import ExactSearch
from qshard.rank.eigen.progress import Eigenvalue
from qshard.rank.queries import Expectations, Values


def measured_roots(connection: Connection, options: Options, run: RunRef) -> list[Eigenvalue]:
    """List what a search has found, and any bound on its next state."""
    entry = connection.client.look_up(run)[1]
    assert entry
    return ExactSearch(entry, 0).roots


def momentum_of_state(
    connection: Connection, options: Options, run: RunRef, index: int, meter: MomentumMeter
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
