"""Gives the planned passes of H psi a step's own integrals."""

import math
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, cast

import numpy as np
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.rotated import SpinBlock
from qshard.bases.between import fit_between
from qshard.bases.within import fit_within
from qshard.errors import CorruptionError
from qshard.numerics.seals import Seal, arrays_in, made_twice
from qshard.rank.program import Program
from qshard.sweeps.workspace import Refillable, Sweep

_WHAT = "step's integrals"
_LARGEST_MISS = 1e-11
"""Of a fit, as a share of the largest integral. The plan's bases reach all, so rounding is less."""


def refilled(
    program: Program, compute: Callable[[], SpinIntegrals]
) -> tuple[SpinIntegrals, Sweep, list[Seal]]:
    """Return the integrals, the sweep that applies them, and the seals of both."""
    phase, planned = program.plan.phases["hamiltonian"], program.sweeps["hamiltonian"]

    def with_sweep() -> tuple[SpinIntegrals, Sweep]:
        integrals = compute()
        return integrals, cast(Refillable, planned).refilled(integrals)

    if not phase.turns_psi:
        (integrals, sweep), seal = made_twice(_WHAT, with_sweep)
        return integrals, sweep, [seal]
    integrals, seal = made_twice(_WHAT, compute)
    with ThreadPoolExecutor() as pool:  # A second fit vouches for the first, and runs beside it.
        passes, again = pool.map(_refitted, [phase.passes] * 2, [integrals] * 2)
    sweep = program.sweep_of(replace(phase, passes=passes), program.placement.phases["hamiltonian"])
    seals = [seal, Seal(_WHAT, arrays_in(sweep))]
    if codec.encode(passes) != codec.encode(again):
        raise CorruptionError(f"the {_WHAT} are damaged in memory")
    return integrals, sweep, seals


def _refitted(passes: Sequence[Any], integrals: SpinIntegrals) -> tuple[Any, ...]:
    """Fit new weights to the bases of a tour. Its first stop has the constant and the blocks."""
    stops = [stop.terms for stop in passes if stop.turns_psi]
    between = integrals.two_body[1].swapaxes(1, 2)
    chains, missed = fit_between([stop.row_bases for stop in stops], between)
    rows = next((own.blocks for own in passes if not own.turns_psi and own.blocks), ())
    if rows_join_chain := any(basis.within is not None for basis in chains[0]):
        rows = (SpinBlock(orbitals=(1 << len(between)) - 1, bases=chains[0]),)
    with ThreadPoolExecutor() as pool:
        fits = pool.map(_fit_own, (rows, stops[0].column_blocks), (0, 1), [integrals] * 2)
    (rows, columns), misses = zip(*fits, strict=True)
    if not math.fsum([missed, *misses]) <= _LARGEST_MISS * np.abs(between).max():
        raise CorruptionError(f"the weights for the {_WHAT} are damaged in memory")
    chains[0] = rows[0].bases if rows_join_chain else chains[0]
    stops[0] = replace(stops[0], constant=float(integrals.constant[0]), column_blocks=columns)
    terms = (replace(stop, row_bases=chain) for stop, chain in zip(stops, chains, strict=True))

    def with_weights(planned: Any) -> Any:
        if planned.turns_psi:
            return replace(planned, terms=next(terms))
        return planned.with_own_terms(integrals, rows)

    return tuple(map(with_weights, passes))


def _fit_own(
    blocks: tuple[SpinBlock, ...], spin: int, integrals: SpinIntegrals
) -> tuple[tuple[SpinBlock, ...], float]:
    if not blocks:
        return (), 0.0
    direct = integrals.two_body[2 * spin].swapaxes(1, 2)
    return fit_within(blocks, integrals.one_body[spin], direct - direct.swapaxes(2, 3))
