"""A stand-in for all other ranks, with which a rehearsal exchanges its rows."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.exchange.primitive import Exchange, addresses_of
from qshard.exchange.tcp import CHUNK_ROWS
from qshard.kernels.movement.chunks import DENSE, pack, unpack
from qshard.kernels.team import Team, allocate
from qshard.kernels.vector import LANES
from qshard.numerics.checksums import hash_of

_PERIOD = 65521
"""A prime, so that no two tiles are alike."""
_BODY_DOUBLES = (LANES + 1) * CHUNK_ROWS
"""Enough for a sparse body's flags too."""


def make_up(values: Floats) -> None:
    pattern = (np.arange(_PERIOD) ** 2 % _PERIOD / _PERIOD - 0.5) / (1 << 20)
    rest = len(values) % _PERIOD
    values[:rest] = pattern[:rest]
    values[rest:].reshape(-1, _PERIOD)[:] = pattern


class MadeUpPeers:
    """Hashes the chunks that TCP would send, and answers with chunks of made-up amplitudes."""

    def __init__(self) -> None:
        self.heard = np.zeros(1, np.uint64)
        """A hash of all chunks so far, in their order."""
        self._dense, self._gappy = allocate(_BODY_DOUBLES), allocate(_BODY_DOUBLES)
        make_up(self._dense)
        self._gappy[:] = np.maximum(self._dense, 0.0)

    def trade(self, exchange: Exchange, spec: Ints, team: Team) -> None:
        chunks = [
            (row, min(CHUNK_ROWS, stop - row), row == first)
            for _, first, stop in exchange.jobs.tolist()
            for row in range(first, stop, CHUNK_ROWS)
        ]
        hashes, waiting = np.zeros((len(chunks), 2), np.uint64), enumerate(chunks)
        dense, gappy = addresses_of([self._dense, self._gappy]).tolist()

        def serve(*_: object) -> None:
            body = allocate(_BODY_DOUBLES)
            (address,) = addresses_of([body]).tolist()

            def send(blocks: Ints, row: int, count: int) -> tuple[int, int]:
                body[count // LANES] = 0  # The last word of flags may be written only in part.
                size = pack(spec, blocks, row, count, address)
                return size, hash_of([body[: LANES * count if size == DENSE else size]])

            for index, (row, count, is_first) in waiting:
                hashes[index, 0] = send(exchange.sources, row, count)[1]
                given = gappy if is_first else dense
                unpack(spec, exchange.targets, row, count, given, DENSE, False)
                if is_first:  # Chunks with many zeros take other code, in both directions.
                    size, hashes[index, 1] = send(exchange.targets, row, count)
                    unpack(spec, exchange.targets, row, count, address, size, False)

        team.run(serve, threads=len(chunks) or 1)
        self.heard[0] = hash_of([self.heard, hashes])
