"""Runs a stop on a slice of a matrix, whose rows lie in a few separate ranges."""

from contextlib import ExitStack

import numpy as np
from numpy.typing import NDArray

from qshard.kernels.vector import LANES
from qshard.placement.rotated_scratch import thread_doubles
from qshard.sweeps.rotated.orders import padded
from qshard.sweeps.rotated.program import Trip, TripProgram
from qshard.sweeps.rotated.stop import RotatedStop, StringMatrix
from qshard.sweeps.sector.borrowing import team_memory
from qshard.sweeps.workspace import Workspace


class ScatteredRows:
    """Some rows of a matrix, which the stop's layers keep among themselves.

    Each range of rows makes its own bands and restores its rows. The trips in between take all
    bands at once. No other row is read or written, since it may be on the wire.
    """

    def __init__(
        self,
        stop: RotatedStop,
        matrix: StringMatrix,
        is_chosen: NDArray[np.bool_],
        has_lam: bool,
        overwrites: bool,
    ) -> None:
        offset, strings, masks = matrix
        bounds = np.flatnonzero(np.diff(is_chosen, prepend=False, append=False)).reshape(-1, 2)
        self._stop = stop
        self._ranges = [
            StringMatrix(offset + first * stop.width, strings[first:end], masks[first:end])
            for first, end in bounds.tolist()
        ]
        by_range = [rows.row_strings for rows in self._ranges]
        by_lane = np.concatenate([padded(rows) for rows in by_range])
        entry, *middle, last = stop.itinerary.trips(by_lane, has_lam, overwrites, by_range)
        restoring = len(list(stop.itinerary.leave(has_lam)))
        self._entry = TripProgram([entry])
        self._middle = TripProgram([*middle, Trip(last.steps[:-restoring])])
        self._exit = TripProgram([Trip(last.steps[-restoring:])])

    def run(self, work: Workspace) -> None:
        """Add the terms times psi to lam, as `RotatedStop.run` does."""
        width, band_doubles = self._stop.width, LANES * self._stop.width
        height = sum(len(padded(rows.row_strings)) for rows in self._ranges)
        scratches, spares = team_memory(
            work.team, thread_doubles(max(height, width)), 2 * len(self._ranges), band_doubles
        )
        with ExitStack() as stack:
            opened = [
                stack.enter_context(self._stop.in_bands(work, rows, spare))
                for rows, spare in zip(
                    self._ranges, spares.reshape(-1, 2, band_doubles), strict=True
                )
            ]
            every_band = np.hstack([bands for _, bands in opened])
            for program, parts in (
                (self._entry, opened),
                (self._middle, [(opened[0][0], every_band)]),
                (self._exit, opened),
            ):
                for words, bands in parts:
                    program.run(work, scratches, words, bands, band_doubles * bands.shape[1])
