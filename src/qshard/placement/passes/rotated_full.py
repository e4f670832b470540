"""The rows of the passes that apply a molecule to the full vector through rotated bases."""

from collections.abc import Iterable, Iterator
from math import comb
from typing import Any, TypeAlias

from qshard.arithmetic.rotated import RotatedBasis
from qshard.arithmetic.rotated_full import BandPass, TurnPass
from qshard.placement.costs import WorkCounts
from qshard.placement.passes.full_gates import tile_bits
from qshard.placement.passes.row import Row, Site, sends_nothing
from qshard.placement.rotated_scratch import thread_doubles

_CACHED_ORBITALS = 15
"""A hop reads its band once more for every two orbitals beyond these."""

WorkForADouble: TypeAlias = Iterator[tuple[str, float]]
"""Kinds of work, each with how often it is done for one double."""


def hop_counts(orbitals: int) -> WorkForADouble:
    """A string with k electrons takes k (n - k + 1) products, which is n (n + 1) / 4 on average."""
    yield "hop products", orbitals * (orbitals + 1) / 4
    yield "band trips", max(0, orbitals - _CACHED_ORBITALS) / 2


def _chain_counts(
    bases: Iterable[RotatedBasis], orbitals: int, turned_vectors: int
) -> WorkForADouble:
    for basis in bases:
        yield "turned pairs", turned_vectors * sum(map(len, basis.layers))
        if basis.within is not None:
            yield from hop_counts(orbitals)


def _band_counts(band_pass: BandPass, vectors: int) -> WorkForADouble:
    yield "band trips", 1 + len(band_pass.blocks)
    yield "band sorts", vectors * (band_pass.sorts + band_pass.unsorts)
    if band_pass.basis.between is not None:
        yield from hop_counts(band_pass.matrix.columns.bit_count())
    for block in band_pass.blocks:
        yield from _chain_counts(block.bases, block.orbitals.bit_count(), 2 * vectors - 1)


def _turn_counts(turn_pass: TurnPass, vectors: int) -> WorkForADouble:
    yield "turn trips", vectors
    yield from _chain_counts(turn_pass.bases, turn_pass.matrix.rows.bit_count(), vectors)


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
