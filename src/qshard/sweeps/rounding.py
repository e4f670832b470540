"""Rounds the vectors to their grids after a pass, and tells the checks for damage what changed."""

from dataclasses import replace
from functools import partial
from typing import cast

import numpy as np

from qshard.arithmetic.grid import Rounding
from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arrays import Floats, Ints
from qshard.kernels.sector.direct.halves import add_atomically
from qshard.kernels.state.rounding import round_rows
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.numerics.exact import zero_sums
from qshard.state.layout import conditions_at
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.binding import Binding
from qshard.sweeps.regions import regions_of
from qshard.sweeps.workspace import ALL_PASSES, Refillable, Sweep, Workspace

_BUFFER_ROW = 1 << 14


class RoundedSweep:
    """Passes whose last ends with a `Rounding`. The binding's layout is the one after them."""

    def __init__(self, passes: Sweep, rounding: Rounding, binding: Binding, kind: str) -> None:
        self._passes, self._rounding, self._binding, self._kind = passes, rounding, binding, kind
        self.length, self.scratch_doubles = passes.length, passes.scratch_doubles

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        self._passes.run(work, passes, part)
        if passes.indices(self.length)[1] == self.length:
            work.afterwards(partial(self._round, work, part))

    def refilled(self, integrals: SpinIntegrals) -> Sweep:
        passes = cast(Refillable, self._passes).refilled(integrals)
        return RoundedSweep(passes, self._rounding, self._binding, self._kind)

    def _round(self, work: Workspace, part: Slice) -> None:
        binding, vectors = self._binding, (work.psi, work.lam)
        steps = work.steps_of(binding.is_adjoint)
        numbers = [n for n in self._rounding.vectors if steps[n] and vectors[n] is not None]
        reached = conditions_at(self._rounding.reached, binding.layout)
        for grid, runs in regions_of(work, binding, part, reached) if numbers else ():
            for number in numbers:
                values, is_summed = (
                    cast(Floats, vectors[number]),
                    not (number or binding.is_adjoint),
                )
                arguments = values, grid.starts, runs, steps[number], is_summed
                plain, squares = _round_rows(work, *arguments)
                if self._kind != "operator":
                    add_atomically(work.rounded_squares[number], squares)
                elif number:
                    add_atomically(work.lam_sum, plain)


def round_buffer(work: Workspace, values: Floats, step: float, is_copy: bool = False) -> Ints:
    """Round all of a buffer, and return what its sum has gained. A copy keeps up its checksum."""
    if not step:
        return zero_sums()
    starts, runs = np.arange(0, len(values), _BUFFER_ROW), np.array([[0, _BUFFER_ROW]])
    own = replace(work, checksum=work.copies)
    gained: Ints = _round_rows(own, values, starts, runs, step, is_copy)[0]
    return gained


def _round_rows(
    work: Workspace, values: Floats, starts: Ints, runs: Ints, step: float, keeps_checksum: bool
) -> Ints:
    """Return two exact sums: what the values' sum has gained, and their squares."""
    gains, height = zero_sums(work.team.size, 2), -(-TICKET_DOUBLES // int(np.diff(runs).sum()))
    arguments = values, starts, height, runs, step, gains, keeps_checksum, work.checksum
    work.team.run(round_rows, *arguments, threads=-(-len(starts) // height))
    both: Ints = gains.sum(axis=0)
    return both
