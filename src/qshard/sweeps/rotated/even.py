"""The steps that an even tour adds to a pass: they measure panels, and zero their odd halves."""

from collections.abc import Iterable
from math import comb, isqrt
from typing import NamedTuple

import numpy as np
from msgspec import UnsetType

from qshard.arithmetic.rotated import RotatedPass, RotatedRowsPass
from qshard.arrays import Ints
from qshard.bases.tours import parity_by_side
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import LINE
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import parities
from qshard.state.layout import Shape
from qshard.sweeps.rotated.fetches import fetches_of
from qshard.sweeps.rotated.steps import PanelStep, groups_of, hop_step


class EvenHalf(NamedTuple):
    """The amplitudes whose strings have the parity `value` in these orbitals together."""

    row_orbitals: int
    column_orbitals: int
    value: int
    first_table: int
    """Of those that the pass adds to."""

    @classmethod
    def of(cls, stored: RotatedPass | RotatedRowsPass, shape: Shape) -> "EvenHalf | None":
        """Return None for a pass that is not of an even tour."""
        if isinstance(stored.first_table, UnsetType):
            return None
        assert shape.sector
        ((_, value),) = stored.reached
        return cls(*parity_by_side(stored, shape.sector), value, stored.first_table)

    def odd_rows(self, strings: Ints) -> Ints:
        return parities(strings & self.row_orbitals) ^ self.value

    def odd_columns(self, strings: Ints) -> Ints:
        return parities(strings & self.column_orbitals)


def lane_masks(flags: Ints) -> Ints:
    """Return a mask for each vector's worth of flags."""
    masks: Ints = (flags.reshape(-1, LANES) << np.arange(LANES)).sum(axis=1)
    return masks


def keep_steps(
    slots: Iterable[int], odd_strings: Ints, odd_lanes: Ints | int, places: Ints | int = 0
) -> list[PanelStep]:
    """Return the steps that zero the odd halves. `odd_lanes` has a mask for each band."""
    entries = (LINE * np.arange(len(odd_strings)) + at.ODD * odd_strings).astype(np.uint32)
    fields = len(entries), entries, odd_lanes, places
    return [PanelStep(at.KEEP_EVEN, slot, slot, *fields) for slot in slots]


def density_step(between: PanelStep, orbitals: int, table: int, rows: Ints | int) -> PanelStep:
    """Return the step that measures a basis, with the cores and the source of its hop `between`."""
    pairs = comb(orbitals + 1, 2)
    slot = between.source
    return PanelStep(at.MEASURE, slot, slot, pairs, between.table, rows, pairs * table)


def transition_step(slots: tuple[int, int], panel: Ints, orbitals: int, table: int) -> PanelStep:
    """Return the step that measures between psi and lam, in slots that hold these strings."""
    groups = groups_of(panel, orbitals)
    (fetches,) = fetches_of(orbitals, groups, len(panel))
    hop = hop_step(slots, orbitals, groups[0], None, fetches)
    return density_step(hop, orbitals, table, 0)._replace(target=hop.target)


def measured_sums(steps: Iterable[PanelStep]) -> range:
    """Return the numbers of the exact sums that the steps add to, with any between them."""
    bounds = list[int]()
    for step in (step for step in steps if step.kind == at.MEASURE):
        assert isinstance(step.detail, int)
        tables = 1 if isinstance(step.weights, int) else isqrt(2 * step.length)
        bounds += step.detail, step.detail + tables * step.length
    return range(min(bounds, default=0), max(bounds, default=0))
