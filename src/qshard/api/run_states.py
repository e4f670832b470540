"""Names one of a run's states, and finds what ranks need in order to hold it."""

import operator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.api.connection import Connection, RunLike, run_ref
from qshard.api.stored_states import stored_vector
from qshard.api.subspace import subspace_of
from qshard.arrays import Floats
from qshard.cluster.client.client import RunSnapshot
from qshard.cluster.protocol.options import Options
from qshard.errors import InputError
from qshard.model.problem import Problem
from qshard.model.search import basis_state_circuit
from qshard.rank.queries import Query
from qshard.rank.requests import Prepare, StoredVector
from qshard.state.layout import Shape
from qshard.storage.manifest import shape_of
from qshard.units import counted


@dataclass(frozen=True)
class RunState:
    """One of the states of a run that has several. They count from 0, by rising energy."""

    run: RunLike
    state: int = 0


class StateSource(NamedTuple):
    """A state as a problem's circuit with its parameters, or as a vector that a run has stored."""

    problem: Problem
    params: Floats
    stored: StoredVector | None = None
    """With it, the circuit is only a stand-in, and the problem's `space` gives the storage."""
    shape: Shape | None = None
    """Of its run's plan. A session that is planned like it has the same bits on any ranks."""

    def request(self, *queries: Query) -> Prepare:
        """Ask ranks to make or load the state, and to answer the queries."""
        return Prepare(self.params, queries=queries, stored=self.stored)


def state_of(connection: Connection, options: Options, run: RunLike, index: int = 0) -> StateSource:
    """Find the source of a run's state with this number."""
    found = run if isinstance(run, RunSnapshot) else connection.client.snapshot(run_ref(run))
    (problem, params), entry = connection.client.result(found), found.found.entry
    if entry and problem.search and problem.space:
        require_state(found.name, index, problem.search.count)
        stored = stored_vector(connection, found, entry, index, options)
        circuit = basis_state_circuit(problem.circuit.qubits, problem.space.reference)
        return StateSource(
            replace(problem, circuit=circuit), np.zeros(0), stored, stored.state.shape
        )
    require_state(found.name, index, len(problem.starts) or 1)
    if entry and problem.starts:
        params = subspace_of(connection, options, entry, problem, params).points[index]
    return StateSource(replace(problem, starts=()), params, shape=shape_of(entry))


def finer_shape(bra: StateSource, ket: StateSource) -> Shape | None:
    """Choose the shape that a session for both states is planned like. Plain circuits have none."""
    shapes = [side.shape for side in (bra, ket) if side.shape]
    return max(shapes, key=lambda shape: shape.global_bits, default=None)


def require_state(run: str, index: int, count: int) -> None:
    """Refuse the number of a state that a run of `count` states lacks."""
    if not 0 <= operator.index(index) < count:
        raise InputError(
            f"the run {run} has {counted(count, 'state')}, counted from 0, and so no state {index}"
        )
