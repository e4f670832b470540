"""What a user asks of a state's amplitudes, as queries for the ranks, and back again."""

import secrets
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.numbers import whole_number, whole_numbers
from qshard.model.readout import Readout, changes_samples, measured_counts, require_clear
from qshard.rank.queries import (
    Amplitudes,
    Answer,
    Counts,
    Largest,
    Marginals,
    Query,
    States,
    Tally,
    Values,
    check_query,
)


class Replies(NamedTuple):
    amplitudes: dict[int, complex]
    counts: dict[int, int]
    marginals: Floats | None
    seed: int | None
    measured: Readout | None


class Questions:
    def __init__(
        self,
        circuit: Circuit,
        amplitudes: Iterable[int],
        largest: int,
        marginals: Iterable[int],
        shots: int,
        seed: int | None,
    ) -> None:
        qubits, readout = circuit.qubits, circuit.readout
        self._readout = readout if shots and changes_samples(readout, qubits) else None
        require_clear(self._readout)
        indices = whole_numbers(amplitudes, "the amplitudes' indices")
        chosen = whole_numbers(marginals, "the qubits of the marginals")
        for index in min(indices, default=0), max(indices, default=0):
            if not 0 <= index < 1 << qubits:
                last = (1 << qubits) - 1
                raise InputError(f"{qubits} qubits have amplitudes 0 to {last}, and no {index}")
        seed = secrets.randbits(32) if seed is None else whole_number(seed, "the seed")
        self._seed = seed if shots else None
        asked: list[tuple[object, Query]] = [
            (indices, Amplitudes(np.array(indices, np.int64))),
            (largest, Largest(whole_number(largest, "largest"))),
            (chosen, Marginals(chosen)),
            (shots, Counts(whole_number(shots, "shots"), self._seed or 0)),
        ]
        self.queries = tuple(query for wanted, query in asked if wanted)
        self.is_chosen = bool(indices or chosen or shots)
        """Whether more is asked than the largest amplitudes, which are the default."""
        self.is_first_amplitude = indices == (0,) and len(self.queries) == 1
        for query in self.queries:
            check_query(query, qubits)

    def replies(self, answers: Sequence[Answer]) -> Replies:
        """`answers` begins with those to `queries`."""
        amplitudes: dict[int, complex] = {}
        counts: dict[int, int] = {}
        marginals = None
        for answer in answers[: len(self.queries)]:
            match answer:
                case States(indices, values):
                    amplitudes.update(zip(indices.tolist(), values.tolist(), strict=True))
                case Tally(seen, times) if self._readout:
                    counts = measured_counts(seen, times, self._readout)
                case Tally(seen, times):
                    counts.update(zip(seen.tolist(), times.tolist(), strict=True))
                case Values(probabilities):
                    marginals = probabilities
        return Replies(amplitudes, counts, marginals, self._seed, self._readout)
