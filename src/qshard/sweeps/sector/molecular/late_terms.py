"""Runs a `LateTermsPass`, and tells the checks for damage how it has changed lam."""

from pkgutil import resolve_name

import numpy as np

from qshard.arithmetic.sector_molecular import LateTermsPass
from qshard.arrays import Ints
from qshard.kernels.state.sums import TICKET_DOUBLES, add_moments
from qshard.kernels.vector import LANES
from qshard.numerics.checksums import checked_cache
from qshard.numerics.exact import zero_sums
from qshard.placement.passes.table import row_of
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.workspace import ALL_PASSES, Sweep, Workspace


class LateTermsSweep:
    """Applies the terms between two trips that measure lam in memory."""

    length = 1

    def __init__(self, late: LateTermsPass, binding: Binding) -> None:
        self._terms: Sweep = resolve_name(row_of(late.terms).sweep)(late.terms, binding)
        self._binding, self._ranges = binding, checked_cache()(self._find_ranges)
        self.scratch_doubles = self._terms.scratch_doubles

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        before = self._moments(work, part)
        self._terms.run(work, ALL_PASSES, part)
        total, squares = self._moments(work, part) - before
        work.lam_sum -= total
        work.late_square += squares

    def _find_ranges(self, rank: int, part: Slice) -> Ints:
        """Return the first double and the end of each run of the slice's rows."""
        ranges = []
        for _, grid in self._binding.ownership.grids_of(rank, self._binding.layout):
            is_chosen = grid.rows & part.fixed == part.value
            rows = np.flatnonzero(np.diff(is_chosen, prepend=False, append=False))
            ranges += (grid.starts[0] + rows * len(grid.columns)).tolist()
        return np.array(ranges, np.int64).reshape(-1, 2)

    def _moments(self, work: Workspace, part: Slice) -> Ints:
        """Return two exact sums: of lam's values in the slice, and of their squares."""
        assert work.lam is not None
        totals = zero_sums(work.team.size, 2)
        for first, end in self._ranges(work.rank, part).tolist():
            rest = (end - first) % LANES  # What follows the range may be on the wire.
            last_vector = np.append(work.lam[end - rest : end], np.zeros(LANES - rest))
            for values in work.lam[first : end - rest], last_vector:
                threads = 1 + len(values) // (2 * TICKET_DOUBLES)
                work.team.run(add_moments, values, totals, threads=threads)
        both: Ints = totals.sum(axis=0)
        return both
