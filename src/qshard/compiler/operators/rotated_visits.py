"""Fits the weights of a tour through rotated bases, and lists the passes of each stop."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import cycle
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.rotated import RotatedBasis, SpinBlock
from qshard.arithmetic.rotated_full import BandPass, SpinMatrix, TurnPass, VisitPass
from qshard.arithmetic.terms import Hops, Moves
from qshard.bases.between import fit_between
from qshard.bases.budget import is_within_budget
from qshard.bases.chains import BasisChain, spanning_chains
from qshard.bases.own import on_chain
from qshard.bases.within import fit_within
from qshard.compiler.operators.excitations import Excitations
from qshard.compiler.operators.integrals import Integrals, integrals_in
from qshard.compiler.operators.rotated_tours import RotatedTour, blocks_for
from qshard.compiler.recent import remembered
from qshard.state.layout import Shape, bits_of, members_of

_recalled_fit = remembered(fit_within)
"""A growing circuit is planned again in every round, with the same integrals."""


class RotatedShare(NamedTuple):
    """The passes of each stop, still without axes, and the excitations that they leave."""

    passes: list[list[VisitPass]]
    left: Excitations
    """Its clean-up includes what the weights miss."""


class _Extras(NamedTuple):
    """What one band pass takes on for all."""

    constant: float = 0.0
    weight: float = 0.0


class FittedTour(NamedTuple):
    """The bases of a tour with their weights, and the excitations that they leave."""

    chains: dict[int, BasisChain]
    """By the number of a visit's stop."""
    blocks: dict[int, tuple[SpinBlock, ...]]
    """By spin, for its own terms, unless a chain has them."""
    constant: float
    weight: float
    left: Excitations


def plan_visits(
    found: Excitations, tour: RotatedTour, shape: Shape, unit: float
) -> RotatedShare | None:
    """List the passes of each stop, unless `fit_tour` fails."""
    if not (fitted := fit_tour(found, tour, shape, unit)):
        return None
    extras = _Extras(fitted.constant, fitted.weight)
    passes = list(_passes_by_stop(tour, fitted.chains, fitted.blocks, extras))
    return RotatedShare(passes, fitted.left)


def fit_tour(found: Excitations, tour: RotatedTour, shape: Shape, unit: float) -> FittedTour | None:
    """Fit the weights. Return None if they miss too much, as they do for complex orbitals."""
    taken, left = (_moves_of(found, tour, is_held) for is_held in (True, False))
    integrals = integrals_in(replace(found, parts=(taken,), rest=found.rest[:0]), shape, unit)
    chains, missed = _fit_between(tour, integrals)
    blocks, missed = dict[int, tuple[SpinBlock, ...]](), missed + integrals.cleanup
    for spin in tour.row_spin, tour.column_spin:
        if not is_within_budget(missed, unit):
            return None
        size, first = spin.bit_count(), tour.visits[0]
        if spin == first.rows:
            (whole,), residual = _fit_within([on_chain(chains[first.stop], size)], spin, integrals)
            chains[first.stop] = whole.bases
        else:
            blocks[spin], residual = _fit_within(blocks_for(spin), spin, integrals)
        missed += residual
    if not is_within_budget(missed, unit):
        return None
    sizes = np.abs(np.append(taken.doubles.amplitudes, taken.hops.amplitudes))
    weight = math.fsum(sizes.tolist()) - abs(integrals.constant)
    rest = replace(found, parts=(left,), cleanup=missed)
    return FittedTour(chains, blocks, integrals.constant, weight, rest)


def _moves_of(found: Excitations, tour: RotatedTour, is_held: bool) -> Moves:
    """Return the moves that the tour holds, or the others. Hops are split by what they watch."""
    ((doubles, hops),) = ((part.doubles, part.hops) for part in found.parts)
    watched = np.append(1 << np.arange(hops.amplitudes.shape[1] - 1), 0)
    amplitudes = np.where(tour.holds(hops.x[:, None], watched) == is_held, hops.amplitudes, 0.0)
    own_hops = Hops(hops.x, amplitudes)[np.flatnonzero(amplitudes.any(axis=1))]
    return Moves(doubles[tour.holds(doubles.x) == is_held], own_hops)


def _fit_between(tour: RotatedTour, integrals: Integrals) -> tuple[dict[int, BasisChain], float]:
    """Return the chain of each visit's stop, and a bound on the norm of the terms that they miss.

    The pairs of columns that a visit is the last to reach are fitted to the bases up to its own.
    """
    rows, columns = members_of(tour.row_spin), members_of(tour.column_spin)
    wanted = integrals.two_body[0][np.ix_(rows, columns, rows, columns)]
    turned = tuple(bits_of(visit.rows, rows) for visit in tour.visits)
    ends = {visit.reach: number + 1 for number, visit in enumerate(tour.visits)}
    outlines = spanning_chains(len(rows), turned, nested=len(ends) > 1)
    weights = [np.zeros((len(own), len(rows), len(columns), len(columns))) for own in outlines]
    is_fitted, missed = np.zeros((len(columns),) * 2, bool), 0.0
    for reach, end in reversed(ends.items()):
        is_reached = np.isin(columns, members_of(reach))
        is_own = np.outer(is_reached, is_reached) & ~is_fitted
        fitted, residual = fit_between(outlines[:end], wanted * is_own[:, None])
        for total, chain in zip(weights, fitted, strict=False):
            total += np.array([basis.between for basis in chain]).reshape(total.shape)
        is_fitted, missed = is_fitted | is_own, missed + residual
    chains = {}
    for visit, outline, total in zip(tour.visits, outlines, weights, strict=True):
        local = members_of(bits_of(~tour.stops[visit.stop], columns))
        tables = zip(outline, total.take(local, axis=2).take(local, axis=3), strict=True)
        chains[visit.stop] = tuple(replace(basis, between=table) for basis, table in tables)
    return chains, missed * len(rows) * len(columns)


def _fit_within(
    outline: Sequence[SpinBlock], spin: int, integrals: Integrals
) -> tuple[tuple[SpinBlock, ...], float]:
    modes = members_of(spin)
    one_body = integrals.one_body[0][np.ix_(modes, modes)]
    blocks, residual = _recalled_fit(outline, one_body, integrals.two_body[0][np.ix_(*[modes] * 4)])
    return blocks, residual * math.comb(len(modes), 2)


def _passes_by_stop(
    tour: RotatedTour,
    chains: dict[int, BasisChain],
    blocks: dict[int, tuple[SpinBlock, ...]],
    extras: _Extras,
) -> Iterator[list[VisitPass]]:
    dealt = defaultdict[tuple[int, int, bool], list[SpinBlock]](list)
    for spin, own in blocks.items():
        for block, (number, is_closing) in zip(own, cycle(_ends_for(spin, tour))):
            dealt[spin, number, is_closing].append(block)
    for number, stop in enumerate(tour.stops):
        passes: list[VisitPass] = []
        for rows, columns in (tour.row_spin, tour.column_spin), (tour.column_spin, tour.row_spin):
            ends = dealt[columns, number, False], dealt[columns, number, True]
            chain = chains.get(number, ()) if rows == tour.row_spin else ()
            if chain or any(ends):
                matrix = SpinMatrix(rows=rows & ~stop, columns=columns & ~stop, row_spin=rows)
                passes += _visit(matrix, chain, *ends, extras)
                extras = _Extras()
        yield passes


def _ends_for(spin: int, tour: RotatedTour) -> list[tuple[int, bool]]:
    """Return the stops that take a spin's own terms, each with whether it does so at its close.

    Only these terms leave the same rows alone for long, so they are what hides a remap. The rows'
    serve both legs of their stop, or at home its one, and the columns' as many others as they can.
    """
    host = next(number for number, stop in enumerate(tour.stops) if not stop & tour.row_spin)
    if spin == tour.row_spin:
        is_last_of_several = host == len(tour.stops) - 1 > 0
        return [(host, True)] if is_last_of_several else [(host, False), (host, True)]
    stops = sorted(visit.stop for visit in tour.visits if visit.reach == spin)
    ends = [(stop, step > 0) for stop in stops for step in (-1, 1) if stop + step != host]
    return ends if host not in stops else [(host, True)]


def _visit(
    matrix: SpinMatrix,
    chain: BasisChain,
    opening: Sequence[SpinBlock],
    closing: Sequence[SpinBlock],
    extras: _Extras,
) -> list[VisitPass]:
    """Turn to the chain's last basis in one trip, and apply each basis's terms on the way back."""
    plain = [basis for basis in chain[:1] if not basis.layers]
    turned = chain[len(plain) :]
    last = BandPass(
        tile=0,
        matrix=matrix,
        constant=extras.constant,
        basis=RotatedBasis(between=plain[0].between if plain else None),
        blocks=tuple(closing),
        unsorts=True,
        weight=extras.weight,
    )
    if not (turned or opening):
        return [replace(last, sorts=True)]
    passes: list[VisitPass] = [BandPass(tile=0, matrix=matrix, sorts=True, blocks=tuple(opening))]
    if turned:
        way_out = tuple(RotatedBasis(layers=_among_rows(basis, matrix).layers) for basis in turned)
        passes.append(TurnPass(tile=0, matrix=matrix, bases=way_out, leaves_rows_sorted=True))
    for basis in reversed(turned):
        is_first, between = basis is turned[0], RotatedBasis(between=basis.between)
        way_back = tuple(_among_rows(own, matrix) for own in [*plain * is_first, basis])
        turn = TurnPass(tile=0, matrix=matrix, finds_rows_sorted=True, bases=way_back)
        passes.append(BandPass(tile=0, matrix=matrix, finds_rows_sorted=True, basis=between))
        passes.append(replace(turn, goes_back=True, leaves_rows_sorted=not is_first))
    return [*passes, last]


def _among_rows(basis: RotatedBasis, matrix: SpinMatrix) -> RotatedBasis:
    """Return the layers and the own terms of a basis, with only the local rows numbered."""
    local = members_of(bits_of(matrix.rows, members_of(matrix.row_spin)))
    layers = tuple(np.searchsorted(local, layer) for layer in basis.layers)
    return replace(basis, layers=layers, between=None)
