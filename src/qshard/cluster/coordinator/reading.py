"""The memory that requests take beyond their plan's. See docs/reference/performance.md."""

from collections.abc import Iterable
from typing import NamedTuple

from qshard.rank import queries
from qshard.state.layout import Shape

_LEAST_BYTES = 4 << 20
"""Less is within what every rank and machine is allowed."""
_REQUEST_COPIES = 5
_ANSWER_COPIES = 8
"""In the ranks that collect it, and on its way through job server, agent and leader."""
_PLANNING_COPIES = 24
"""A term of the Hamiltonian or a gate of the pool takes so many times its stored size."""


class ReadingBytes(NamedTuple):
    """For each rank, and for each machine, since any may collect much of the answer."""

    rank: int = 0
    machine: int = 0

    def covers(self, other: "ReadingBytes") -> bool:
        return self.rank >= other.rank and self.machine >= other.machine


def reading_bytes(asked: Iterable[queries.Query], shape: Shape) -> ReadingBytes:
    """Queries are read one after the other, but their requests and answers are all held at once."""
    request = table = answer = 0
    for query in asked:
        match query:
            case queries.Amplitudes(indices):
                request, answer = request + 8 * len(indices), answer + 32 * len(indices)
            case queries.AmplitudeBlock(rows, columns):
                request += 8 * (len(rows) + len(columns))
                answer += 16 * len(rows) * len(columns)
            case queries.AllAmplitudes():
                whole = 16 << (shape.qubits + len(shape.tapering))
                table, answer = max(table, whole), answer + whole
            case queries.Largest(count):
                table, answer = max(table, 256 * count), answer + 24 * count
            case queries.Samples(shots) | queries.Counts(shots):
                answer += 16 * shots
            case queries.Marginals(qubits):
                table, answer = max(table, 24 << len(qubits)), answer + (8 << len(qubits))
    return _unless_small(_REQUEST_COPIES * request + table, _ANSWER_COPIES * answer)


def growing_bytes(problem_bytes: int) -> ReadingBytes:
    """Between ADAPT-VQE's rounds every rank is sent the problem, and rank 0 plans it again."""
    return _unless_small(_REQUEST_COPIES * problem_bytes, _PLANNING_COPIES * problem_bytes)


def _unless_small(*sizes: int) -> ReadingBytes:
    return ReadingBytes(*(each * (each >= _LEAST_BYTES) for each in sizes))
