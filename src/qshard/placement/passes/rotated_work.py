"""Counts the work of terms in rotated bases, for each double. Planner and forecast both use it."""

from collections.abc import Iterator, Sequence
from math import comb
from typing import NamedTuple, TypeAlias

from qshard.arithmetic.rotated import RotatedPass, RotatedRowsPass, SpinBlock
from qshard.kernels.rotated.tables import MOST_UNROLLED

WorkOfADouble: TypeAlias = Iterator[tuple[str, float]]

_MOST_HELD_MEMBERS = 10
_SPILL_SHARE, _LOOP_FACTOR = 0.08, 4.0
"""A core's products take longer for each member beyond the registers, and far longer in a loop."""
_DENSITY_HOPS, _TRANSITION_HOPS = 0.85, 1.1
"""What measuring all pairs r >= s takes in one vector and between two, in units of a hop."""


class SpinFilling(NamedTuple):
    """One side of a sector's matrix."""

    orbitals: int
    electrons: int

    def hop_work(self, kind: str, moved: int, hops: float) -> WorkOfADouble:
        """Count so many hops among so many of the orbitals, for a mean string."""
        n, k = self
        members = hops * k * moved / n
        yield "rotated members", members
        core = 1 + (n - k) * (moved - 1) / (n - 1)
        factor = 1 + _SPILL_SHARE * max(0, core - _MOST_HELD_MEMBERS)
        yield kind, members * core * (_LOOP_FACTOR if core > MOST_UNROLLED else factor)


def stop_work(
    stop: RotatedPass, rows: SpinFilling, columns: SpinFilling, vectors: int
) -> WorkOfADouble:
    """Count a stop's work. Vectors that hold data go to the last basis, and all come back."""
    bases, journeys = stop.terms.row_bases, vectors + (1 if stop.overwrites else vectors)
    steps = sum(bool(basis.layers) for basis in bases)
    between = sum(basis.between is not None for basis in bases)
    within = sum(basis.within is not None for basis in bases)
    yield "rotated ends", journeys
    yield "rotated trips", journeys + vectors * (steps - 1) if steps else 0
    yield "rotated layers", journeys * sum(len(basis.layers) for basis in bases)
    yield from columns.hop_work("rotated products", columns.orbitals, between)
    lane_weights = rows.orbitals * comb(columns.orbitals + 1, 2)
    yield "rotated members", between * lane_weights / max(1, comb(*columns))
    yield from rows.hop_work("rotated own products", rows.orbitals, within)
    yield from blocks_work(stop.terms.column_blocks, columns, vectors)
    if stop.measures:
        yield "rotated layers", vectors  # Zeroing a half takes as long.
        densities = 0 if stop.is_whole_tour else between
        yield from _measuring_work(columns, densities, bool(stop.terms.column_blocks))
        yield from _measuring_work(rows, 0, stop.is_whole_tour)


def rows_work(own: RotatedRowsPass, rows: SpinFilling, vectors: int) -> WorkOfADouble:
    """Count the work on borrowed panels. An even tour copies them, and zeroes half of one."""
    yield from blocks_work(own.blocks, rows, vectors)
    if own.measures:
        yield "rotated trips", vectors + 1
        yield from _measuring_work(rows, 0, 1)


def _measuring_work(spin: SpinFilling, densities: int, transitions: int) -> WorkOfADouble:
    hops = _DENSITY_HOPS * densities + _TRANSITION_HOPS * transitions
    return spin.hop_work("rotated products", spin.orbitals, hops)


def blocks_work(blocks: Sequence[SpinBlock], spin: SpinFilling, vectors: int) -> WorkOfADouble:
    for block in blocks:
        layers = sum(len(basis.layers) for basis in block.bases)
        yield "rotated layers", (2 * vectors - 1) * (1 + layers)  # A copy takes as long as a layer.
        yield from spin.hop_work(
            "rotated own products", block.orbitals.bit_count(), len(block.bases)
        )
