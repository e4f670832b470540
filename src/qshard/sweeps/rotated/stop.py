"""Applies the terms of one stop of a tour to matrices of row strings by column strings."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.rotated import RotatedTerms
from qshard.arrays import Floats, Ints
from qshard.kernels.rotated.addresses import LINE
from qshard.kernels.vector import LANES
from qshard.numerics.checksums import checked_cache, unchanged
from qshard.placement.rotated_scratch import thread_doubles
from qshard.sweeps.rotated.even import EvenHalf
from qshard.sweeps.rotated.itinerary import Itinerary
from qshard.sweeps.rotated.orders import padded
from qshard.sweeps.rotated.orders import sign_masks as sign_masks
from qshard.sweeps.rotated.program import TripProgram
from qshard.sweeps.sector.borrowing import team_memory
from qshard.sweeps.workspace import Workspace

_SKEW_DOUBLES, _LEAST_SKEWED_WIDTH = 11 * LANES, 900
"""lam's bands start so much later than psi's. A processor holds up a load after a store to the same
place in another page, and a hop loads from psi where it has just stored to lam."""


class StringMatrix(NamedTuple):
    """Real amplitudes that lie row after row, from the same offset in both vectors."""

    offset: int
    row_strings: Ints
    """Masks of orbitals, global ones included, in any order. Layers must keep them among them."""
    sign_masks: Ints
    """For each row, the column orbitals whose electrons each change an amplitude's sign when all
    row modes are put before the column modes."""


class RotatedStop:
    """The terms of a stop, for columns in any order that hold all strings of some counts."""

    def __init__(
        self,
        terms: RotatedTerms,
        row_orbitals: int,
        column_orbitals: int,
        column_strings: Ints,
        half: EvenHalf | None = None,
    ) -> None:
        self.itinerary = Itinerary(terms, row_orbitals, column_orbitals, column_strings, half)
        self.width, self._columns = len(column_strings), padded(column_strings)
        self._program = checked_cache()(self._make_program)
        self.scratch_doubles = thread_doubles(self.width)
        """A run takes more if a matrix is higher than wide: see `placement.rotated_scratch`."""

    def run(self, work: Workspace, matrices: Iterable[StringMatrix], overwrites: bool) -> None:
        """Add the terms times psi to lam, if there is one, and keep up all sums and checksums."""
        for matrix in matrices:
            if len(matrix.row_strings) and self.width:
                self._run_matrix(work, matrix, overwrites)

    def _make_program(self, rows: bytes, has_lam: bool, overwrites: bool) -> TripProgram:
        return TripProgram(self.itinerary.trips(np.frombuffer(rows, np.int64), has_lam, overwrites))

    def _run_matrix(self, work: Workspace, matrix: StringMatrix, overwrites: bool) -> None:
        height, width = len(matrix.row_strings), self.width
        program = self._program(matrix.row_strings.tobytes(), work.lam is not None, overwrites)
        memory = team_memory(work.team, thread_doubles(max(height, width)), 2, LANES * width)
        with self.in_bands(work, matrix, memory.buffers) as (words, items):
            program.run(work, memory.scratches, words, items, height * width)

    @contextmanager
    def in_bands(
        self, work: Workspace, matrix: StringMatrix, spare_bands: Floats
    ) -> Iterator[tuple[Ints, Ints]]:
        """Yield the kernel's words for a matrix and its bands' addresses, for all of its trips."""
        height, width = len(matrix.row_strings), self.width
        items = np.zeros((2, -(-height // LANES)), np.int64)
        skew = _SKEW_DOUBLES if width >= _LEAST_SKEWED_WIDTH else 0
        covered = skew + LANES
        heads = np.zeros((items.shape[1], 2, covered))[..., :width]
        held = [
            vector[matrix.offset :][: height * width].reshape(height, width)
            for vector in (work.psi, work.lam)
            if vector is not None
        ]
        for slot, rows in enumerate(held):
            items[slot] = _band_addresses(held[-1 - slot], spare_bands[slot], slot * skew)
            heads[:, slot] = rows[::LANES, :covered]
        with unchanged("signs of a pass", padded(matrix.sign_masks)) as masks:
            addresses = [array.ctypes.data for array in (masks, self._columns, heads)]
            starts = held[0].ctypes.data, held[-1].ctypes.data
            yield np.array([*starts, height, width, *addresses, covered]), items
        for slot, rows in enumerate(held):
            rows[::LANES, :covered] = heads[:, slot]


def _band_addresses(rows: Floats, spare_band: Floats, skew: int) -> Ints:
    """Place a band over each 8 of these rows, but the last, which may lack some, in spare memory.

    That leaves room to start the others on a cache line, and `skew` doubles further on. Each then
    reaches into the next rows.
    """
    start, width = rows.ctypes.data, rows.shape[1]
    shift = 8 * skew + -start % LINE if width >= LANES else 0
    addresses: Ints = start + shift + 8 * width * np.arange(0, len(rows), LANES)
    addresses[-1] = spare_band.ctypes.data
    return addresses
