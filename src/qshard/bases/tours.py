"""Gives the passes of a sector's tour through rotated bases the weights of other integrals.

The first pass that turns psi has the constant and the columns' blocks.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.rotated import SpinBlock
from qshard.bases.between import fit_between
from qshard.bases.chains import BasisChain
from qshard.bases.within import fit_within
from qshard.numerics.gf2 import restrict, units
from qshard.state.layout import Pass
from qshard.state.sector import Sector


class OwnFit(NamedTuple):
    """The blocks for the terms within one spin, and a bound on what they miss for two electrons."""

    blocks: tuple[SpinBlock, ...]
    missed: float


def chains_of(passes: Sequence[Any]) -> list[BasisChain]:
    return [stop.terms.row_bases for stop in passes if stop.turns_psi]


def parity_by_side(stored: Pass, sector: Sector) -> tuple[int, int]:
    """Return the row orbitals and the column orbitals of an even tour's parity, or else none."""
    mask = stored.reached[0][0] if stored.reached else 0
    return restrict(mask, units(sector.row_axes)), restrict(mask, units(sector.column_axes))


def fit_own(passes: Sequence[Any], integrals: SpinIntegrals, spin: int) -> OwnFit:
    """Fit the terms within one spin. This takes most of the time."""
    first = next(stop.terms for stop in passes if stop.turns_psi)
    if spin:
        blocks = first.column_blocks
    elif _holds_own_terms(first.row_bases):
        blocks = (SpinBlock(orbitals=(1 << len(integrals.one_body[0])) - 1, bases=first.row_bases),)
    else:
        blocks = next((own.blocks for own in passes if own.is_rotated and not own.turns_psi), ())
    if not blocks:
        return OwnFit((), 0.0)
    direct = integrals.two_body[2 * spin].swapaxes(1, 2)
    return OwnFit(*fit_within(blocks, integrals.one_body[spin], direct - direct.swapaxes(2, 3)))


def with_weights(
    passes: Sequence[Any], integrals: SpinIntegrals, own: Sequence[OwnFit], sector: Sector
) -> tuple[tuple[Any, ...], float]:
    """Return the passes with each spin's `own` terms, and with those between the spins fitted.

    The number bounds the norm of the operator that they leave out.
    """
    (rows, _), (columns, _) = own
    stops, chains = [stop.terms for stop in passes if stop.turns_psi], chains_of(passes)
    if _holds_own_terms(chains[0]):
        chains[0] = rows[0].bases
    between = integrals.two_body[1].swapaxes(1, 2)
    parity = (0, 0) if _holds_own_terms(chains[0]) else parity_by_side(passes[0], sector)
    chains, missed = fit_between(chains, between, parity)
    stops[0] = replace(stops[0], constant=float(integrals.constant[0]), column_blocks=columns)
    terms = (replace(stop, row_bases=chain) for stop, chain in zip(stops, chains, strict=True))
    filled = tuple(
        replace(planned, terms=next(terms))
        if planned.turns_psi
        else planned.with_own_terms(integrals, rows)
        for planned in passes
    )
    electrons = np.max(sector.counts, axis=0).tolist()
    within = (fit.missed * max(1, math.comb(k, 2)) for fit, k in zip(own, electrons, strict=True))
    return filled, math.fsum([missed * max(1, math.prod(electrons)), *within])


def _holds_own_terms(chain: BasisChain) -> bool:
    return any(basis.within is not None for basis in chain)
