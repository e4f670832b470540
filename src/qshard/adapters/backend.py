"""The calls to a cluster that the PennyLane device and the Qiskit primitives share.

Hosts make and drop devices and primitives freely and never close them, so all that name the same
cluster share one connection, which ends with the process.
"""

import atexit
import os
import threading
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TypeAlias, cast
from weakref import WeakKeyDictionary

import numpy as np

from qshard import codec
from qshard.api.connection import Connection, Resources, options_of
from qshard.arrays import Complexes, Floats, Ints
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.paths import local_path
from qshard.rank import queries
from qshard.rank.requests import Evaluate, Outcome, Prepare, RequestSeries

Draw: TypeAlias = tuple[Floats, int]
"""The parameters at which to sample, and the seed."""

_LONGEST_SERIES = 128
_SERIES_NUMBERS = 1 << 21
"""The amplitudes, shots and gates of all its requests. This bounds a retry, and the reply."""
_MOST_AT_ONCE = 4
"""Requests with one cluster and equal options. Each takes a descriptor, and ranks of its own."""

_lock = threading.Lock()
"""Guards the connections. No request holds it, since one may wait in a queue for weeks."""
_connections: dict[tuple[Path | None, bytes], Connection] = {}
"""By the cluster file's place and content."""
_turns: WeakKeyDictionary[Connection, dict[bytes, threading.Semaphore]] = WeakKeyDictionary()
"""By the options, so that a request waits only for those that the cluster would treat alike."""


def _renew_lock() -> None:
    """Another thread may have held it, or a turn, when the process forked."""
    global _lock
    _lock = threading.Lock()
    _turns.clear()


os.register_at_fork(after_in_child=_renew_lock)


def tally_of(states: Ints) -> queries.Tally:
    return queries.Tally(*np.unique(states, return_counts=True))


class AdapterBackend:
    """Evaluates and samples circuits with one set of resource keywords."""

    def __init__(self, resources: Resources) -> None:
        cluster = resources.get("cluster")
        self._cluster = (
            cluster
            if isinstance(cluster, Connection | None)
            else Path(local_path(cluster)).absolute()
        )
        self._options = options_of(resources)
        self.has_layout = resources.get("layout") is not None

    def evaluate(self, circuit: Circuit, operator: PauliSum, request: Evaluate) -> Outcome:
        [outcome] = self._outcomes(Problem(circuit, operator), [request])
        return outcome

    def expectations(
        self, circuit: Circuit, points: Sequence[Floats], of: Sequence[PauliSum]
    ) -> Floats:
        """A row for each point, which takes one forward pass."""
        if len(of) == 1:
            outcomes = self._outcomes(Problem(circuit, of[0]), list(map(Evaluate, points)))
            return np.array([[each.energy] for each in outcomes])
        asked = [(point, queries.Expectations()) for point in points]
        answers = self._ask_all(Problem(circuit, observables=tuple(of)), asked)
        return np.array([cast(queries.Values, each).values for each in answers])

    def probabilities(self, circuit: Circuit, params: Floats, qubits: Sequence[int]) -> Floats:
        answer = self._ask(Problem(circuit), params, queries.Marginals(tuple(qubits)))
        assert isinstance(answer, queries.Values)
        return answer.values

    def samples(self, circuit: Circuit, draws: Sequence[Draw], shots: int) -> Iterator[Ints]:
        """A basis state for each shot. Shots beyond one query's limit take the next seeds."""
        sizes = [min(queries.MAX_STATES, left) for left in range(shots, 0, -queries.MAX_STATES)]
        asked = [
            (point, queries.Samples(size, (seed + number) % (1 << 63)))
            for point, seed in draws
            for number, size in enumerate(sizes)
        ]
        answers = cast("Iterator[queries.Shots]", self._ask_all(Problem(circuit), asked, shots))
        for _ in draws:
            yield np.concatenate([next(answers).indices for _ in sizes]).astype(np.int64)

    def tallies(
        self, circuit: Circuit, draws: Sequence[Draw], shots: int
    ) -> Iterator[queries.Tally]:
        if shots > queries.MAX_STATES:
            return map(tally_of, self.samples(circuit, draws, shots))
        asked = [(point, queries.Counts(shots, seed)) for point, seed in draws]
        return cast("Iterator[queries.Tally]", self._ask_all(Problem(circuit), asked, shots))

    def state(self, circuit: Circuit, params: Floats) -> Complexes:
        answer = self._ask(Problem(circuit), params, queries.AllAmplitudes())
        assert isinstance(answer, queries.NonZeros)
        return answer.values.astype(complex, copy=False)

    def _ask(self, problem: Problem, params: Floats, query: queries.Query) -> queries.Answer:
        return next(self._ask_all(problem, [(params, query)]))

    def _ask_all(
        self, problem: Problem, asked: Sequence[tuple[Floats, queries.Query]], shots: int = 0
    ) -> Iterator[queries.Answer]:
        for _, query in asked:
            queries.check_query(query, problem.circuit.qubits)
        requests = [Prepare(params, queries=(query,)) for params, query in asked]
        return (each.answers[0] for each in self._outcomes(problem, requests, shots))

    def _outcomes(
        self, problem: Problem, requests: Sequence[Evaluate | Prepare], shots: int = 0
    ) -> Iterator[Outcome]:
        """Small requests share a round trip, which takes longer than one of them does."""
        if not all(np.isfinite(each.params).all() for each in requests):
            raise InputError("a parameter is not a finite number")
        size = (1 << problem.circuit.qubits) + shots + len(problem.circuit.gates)
        together = max(1, min(_LONGEST_SERIES, _SERIES_NUMBERS // size))
        for first in range(0, len(requests), together):
            part = tuple(requests[first : first + together])
            with _lock:
                connection = self._connection()
                turn = _turns.setdefault(connection, {}).setdefault(
                    codec.encode(self._options), threading.Semaphore(_MOST_AT_ONCE)
                )
            with turn:
                session = connection.session(problem, self._options)
                outcome = session.request(RequestSeries(part) if part[1:] else part[0]).outcome
            yield from outcome.parts or [outcome]

    def _connection(self) -> Connection:
        if isinstance(self._cluster, Connection):
            return self._cluster
        file = self._cluster
        key = (
            file,
            file.read_bytes() if file and file.is_file() and os.access(file, os.R_OK) else b"",
        )
        if key not in _connections:
            _connections[key] = Connection(file)
            atexit.register(_connections[key].close)
        return _connections[key]
