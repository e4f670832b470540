"""The rows of the passes that apply a molecule to the full vector through rotated bases."""

from collections.abc import Iterable
from math import comb
from typing import Any

from qshard.arithmetic.rotated import RotatedBasis, SpinBlock
from qshard.arithmetic.rotated_full import BandPass, TurnPass
from qshard.placement.costs import WorkCounts
from qshard.placement.passes.full_gates import tile_bits
from qshard.placement.passes.rotated_work import WorkOfADouble
from qshard.placement.passes.row import Row, Site, sends_nothing
from qshard.placement.rotated_scratch import thread_doubles

_CACHED_ORBITALS = 15
"""A hop reads its band again beyond these orbitals, which costs a trip for every three."""
_TRIPS_FOR_A_BLOCK = 4
"""Copying its scattered parts out and back takes as long as so many plain trips."""


def hop_counts(kind: str, orbitals: int) -> WorkOfADouble:
    """Count a hop. A string with k electrons takes k (n - k + 1) products, and k is binomial."""
    yield "rotated members", orbitals / 2
    yield kind, orbitals * (orbitals + 1) / 4
    yield "band trips", max(0, orbitals - _CACHED_ORBITALS) / 3


def column_trip_counts(trips: int) -> WorkOfADouble:
    """Count trips of one vector by columns. They were measured to take longer than a sector's."""
    yield "rotated trips", trips
    yield "band trips", trips / 3


def block_counts(blocks: Iterable[SpinBlock], vectors: int) -> WorkOfADouble:
    for block in blocks:
        yield "band trips", _TRIPS_FOR_A_BLOCK
        yield from chain_counts(block.bases, block.orbitals.bit_count(), 2 * vectors - 1)


def chain_counts(bases: Iterable[RotatedBasis], orbitals: int, journeys: int) -> WorkOfADouble:
    for basis in bases:
        yield "rotated layers", journeys * len(basis.layers)
        if basis.within is not None:
            yield from hop_counts("rotated own products", orbitals)


def _band_counts(band_pass: BandPass, vectors: int) -> WorkOfADouble:
    yield "band trips", 1
    yield "rotated ends", vectors * (band_pass.sorts + band_pass.unsorts)
    if band_pass.basis.between is not None:
        yield from hop_counts("rotated products", band_pass.matrix.columns.bit_count())
    yield from block_counts(band_pass.blocks, vectors)


def _turn_counts(turn_pass: TurnPass, vectors: int) -> WorkOfADouble:
    yield from column_trip_counts(vectors)
    yield from chain_counts(turn_pass.bases, turn_pass.matrix.rows.bit_count(), vectors)


def _band_work(band_pass: BandPass, site: Site) -> WorkCounts:
    counts = _band_counts(band_pass, site.phase.vectors if band_pass.uses_lam else 1)
    return [(kind, count * site.holdings.doubles) for kind, count in counts]


def _turn_work(turn_pass: TurnPass, site: Site) -> WorkCounts:
    counts = _turn_counts(turn_pass, site.phase.vectors if turn_pass.uses_lam else 1)
    return [(kind, count * site.holdings.doubles) for kind, count in counts]


def band_scratch(band_pass: BandPass) -> int:
    """Return a thread's doubles. Its panels hold the columns of one electron count."""
    orbitals = band_pass.matrix.columns.bit_count()
    return thread_doubles(comb(orbitals, orbitals // 2))


def turn_scratch(turn_pass: TurnPass) -> int:
    """Return a thread's doubles. Its panels hold all rows."""
    return thread_doubles(1 << len(turn_pass.matrix.row_axes))


_KERNELS = ("qshard.kernels.rotated.trips:run_trips",)

ROWS: list[Row[Any]] = [
    Row(
        kind=BandPass,
        sweep="qshard.sweeps.hamiltonian.bands:BandSweep",
        work=_band_work,
        sent=sends_nothing,
        scratch_doubles=lambda own, setting: setting.threads * band_scratch(own),
        coupled_bits=tile_bits,
        kernels=_KERNELS,
    ),
    Row(
        kind=TurnPass,
        sweep="qshard.sweeps.hamiltonian.turns:TurnSweep",
        work=_turn_work,
        sent=sends_nothing,
        scratch_doubles=lambda own, setting: setting.threads * turn_scratch(own),
        coupled_bits=tile_bits,
        kernels=_KERNELS,
    ),
]
