"""The calls to a cluster that the PennyLane device and the Qiskit primitives share.

Hosts make and drop devices and primitives freely and never close them, so all that name the same
cluster share one connection, which ends with the process.
"""

import atexit
import os
import threading
from collections.abc import Sequence

import numpy as np

from qshard.api.connection import Connection, Resources, options_of
from qshard.arrays import Complexes, Floats, Ints
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.rank import queries
from qshard.rank.requests import Evaluate, Outcome, Prepare

_lock = threading.Lock()
_connections: dict[str | None, Connection] = {}


def _renew_lock() -> None:
    """Another thread may have held it when the process forked."""
    global _lock
    _lock = threading.Lock()


os.register_at_fork(after_in_child=_renew_lock)


class AdapterBackend:
    """Evaluates and samples circuits with one set of resource keywords."""

    def __init__(self, resources: Resources) -> None:
        self._cluster = resources.get("cluster")
        self._options = options_of(resources)
        self.has_layout = resources.get("layout") is not None

    def evaluate(self, circuit: Circuit, operator: PauliSum, request: Evaluate) -> Outcome:
        return self._request(Problem(circuit, operator), request)

    def expectations(self, circuit: Circuit, params: Floats, of: Sequence[PauliSum]) -> Floats:
        """All from one forward pass."""
        if len(of) == 1:
            return np.array([self.evaluate(circuit, of[0], Evaluate(params)).energy])
        answer = self._ask(Problem(circuit, observables=tuple(of)), params, queries.Expectations())
        assert isinstance(answer, queries.Values)
        return answer.values

    def probabilities(self, circuit: Circuit, params: Floats, qubits: Sequence[int]) -> Floats:
        answer = self._ask(Problem(circuit), params, queries.Marginals(tuple(qubits)))
        assert isinstance(answer, queries.Values)
        return answer.values

    def samples(self, circuit: Circuit, params: Floats, shots: int, seed: int) -> Ints:
        """A basis state for each shot. Shots beyond one query's limit take the next seeds."""
        states = np.empty(shots, np.int64)
        for number, first in enumerate(range(0, shots, queries.MAX_STATES)):
            part = states[first : first + queries.MAX_STATES]
            query = queries.Samples(len(part), (seed + number) % (1 << 63))
            answer = self._ask(Problem(circuit), params, query)
            assert isinstance(answer, queries.Shots)
            part[:] = answer.indices
        return states

    def tally(self, circuit: Circuit, params: Floats, shots: int, seed: int) -> queries.Tally:
        if shots > queries.MAX_STATES:
            states = self.samples(circuit, params, shots, seed)
            return queries.Tally(*np.unique(states, return_counts=True))
        answer = self._ask(Problem(circuit), params, queries.Counts(shots, seed))
        assert isinstance(answer, queries.Tally)
        return answer

    def state(self, circuit: Circuit, params: Floats) -> Complexes:
        answer = self._ask(Problem(circuit), params, queries.AllAmplitudes())
        assert isinstance(answer, queries.NonZeros)
        return answer.values.astype(complex, copy=False)

    def _ask(self, problem: Problem, params: Floats, query: queries.Query) -> queries.Answer:
        queries.check_query(query, problem.circuit.qubits)
        return self._request(problem, Prepare(params, queries=(query,))).answers[0]

    def _request(self, problem: Problem, request: Evaluate | Prepare) -> Outcome:
        if not np.isfinite(request.params).all():
            raise InputError("a parameter is not a finite number")
        with _lock:
            return self._connection().session(problem, self._options).request(request).outcome

    def _connection(self) -> Connection:
        if isinstance(self._cluster, Connection):
            return self._cluster
        file = None if self._cluster is None else os.fspath(self._cluster)
        if file not in _connections:
            _connections[file] = Connection(file)
            atexit.register(_connections[file].close)
        return _connections[file]
