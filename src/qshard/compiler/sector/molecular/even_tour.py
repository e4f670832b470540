"""Plans H psi for a state that has a parity and lacks the circuit's last singles.

The sector is stored whole, so its stops can turn it. Only the even half travels, and the stops
measure what the singles' derivatives need. See journal/even-tour.md.
"""

import math
from collections.abc import Sequence
from itertools import accumulate
from math import comb
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic import rotated as at
from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.operations import Condition
from qshard.arithmetic.rotated import RotatedPass, RotatedRowsPass, RotatedTerms
from qshard.arithmetic.sector_molecular import MolecularPass
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.bases.algebra import norm_bound
from qshard.bases.chains import spanning_chains
from qshard.bases.own import on_chain
from qshard.bases.tours import fit_own, parity_by_side, with_weights
from qshard.compiler.recent import remembered
from qshard.compiler.sector.molecular.rotated import blocks_for, can_rotate
from qshard.compiler.sector.molecular.rotated_stops import row_layouts, turned_orbitals, with_room
from qshard.compiler.sector.molecular.spin_exchange import with_exchange, without_exchange
from qshard.compiler.sector.molecular.stops import home_of
from qshard.state.layout import Pass, Shape
from qshard.state.sector import Sector


def allows_even_tour(shape: Shape) -> bool:
    sector = shape.sector
    return bool(sector and sector.has_two_spins and min(sector.counts[0]) > 1 and can_rotate(shape))


def is_all_rotated(passes: Sequence[Pass]) -> bool:
    """Tell whether an operator goes through rotated bases, and each spin's own terms do too."""
    others = [stored for stored in passes if not stored.is_rotated]
    return len(others) < len(passes) and not any(
        stored.with_own_terms_times(1, on_rows=side) for stored in others for side in (False, True)
    )


class TourIntegrals(NamedTuple):
    """An operator as an even tour applies it."""

    turned: SpinIntegrals
    """Those between the spins have the symmetry of real orbitals, which no rotation loses."""
    exchange: float
    """The weight of the spins' exchange, which the last singles must leave as it is."""
    removed: float
    """A bound on the norm of what both lack."""


def tour_integrals(integrals: SpinIntegrals, sector: Sector) -> TourIntegrals:
    given, exchange = without_exchange(integrals.two_body[1])
    symmetric = (given + given.swapaxes(0, 1)) / 2
    symmetric = (symmetric + symmetric.swapaxes(2, 3)) / 2
    two_body = np.stack([integrals.two_body[0], symmetric, integrals.two_body[2]])
    removed = (given - symmetric).swapaxes(1, 2).reshape(len(given) ** 2, -1)
    bound = norm_bound(removed) * math.prod(sector.counts[0])
    return TourIntegrals(integrals._replace(two_body=two_body), exchange, bound)


@remembered
def plan_even_tour(
    operator: TourIntegrals, parity: Condition, shape: Shape, entry_global_mask: int
) -> tuple[tuple[MolecularPass | SectorPauliPass, ...], float]:
    """Return the passes with the weights of these integrals, and a bound on what those leave out.

    The tour ends in the layout of the entry. The columns' own terms come first, so that lam holds
    nothing else when they are measured.
    """
    sector, integrals = shape.sector, operator.turned
    assert sector
    size, (_, down) = sector.row_axes.bit_count(), sector.counts[0]
    tables = integrals.one_body, integrals.two_body[1], *map(integrals.between_pairs, (0, 1))
    columns_own = RotatedPass(
        tile=sector.column_axes,
        reached=(parity,),
        terms=RotatedTerms(
            column_blocks=blocks_for(size, comb(size, down)),
            weight=math.fsum(np.abs(np.concatenate(tables, axis=None)).tolist()),
        ),
        overwrites=True,
        first_table=at.COLUMNS_TABLE,
    )
    if shape.global_bits:
        first, *stops, last = _stops_after(columns_own, shape, entry_global_mask)
        passes = first, *with_exchange(stops, operator.exchange, shape), last
    else:
        passes = tuple(with_exchange([_whole_tour(columns_own, size)], operator.exchange, shape))
    own = [fit_own(passes, integrals, spin) for spin in (0, 1)]
    return with_weights(passes, integrals, own, sector)


def _whole_tour(columns_own: RotatedPass, orbitals: int) -> RotatedPass:
    """Give the pass all other terms too. With nothing to send, the odd ones cost less than the
    density matrix does, and the rows' own terms can share the turns of the bases."""
    (chain,) = spanning_chains(orbitals, ((1 << orbitals) - 1,))
    terms = replace(columns_own.terms, row_bases=on_chain(chain, orbitals).bases)
    return replace(columns_own, terms=terms, first_table=at.ROWS_TABLE)


def _stops_after(
    columns_own: RotatedPass, shape: Shape, entry_global_mask: int
) -> tuple[MolecularPass, ...]:
    """Return this pass, one for each stop's terms between the spins, and one for the rows' own."""
    sector, rows = shape.sector, shape.sides[1]
    assert sector
    size, (up, _) = rows.axes.bit_count(), sector.counts[0]
    stops = with_room(row_layouts(rows, home_of(shape, entry_global_mask), closed=True), rows)
    of_rows, _ = parity_by_side(columns_own, sector)
    chains = spanning_chains(size, turned_orbitals(stops, rows), parity=of_rows)
    firsts = accumulate((size * len(chain) for chain in chains), initial=at.FIRST_BASIS_TABLE)
    between = [
        RotatedPass(
            tile=sector.column_axes,
            global_axes=stop,
            reached=columns_own.reached,
            terms=RotatedTerms(row_bases=chain),
            first_table=first,
        )
        for stop, chain, first in zip(stops, chains, firsts, strict=False)
        if chain
    ]
    rows_own = RotatedRowsPass(
        tile=0,
        global_axes=stops[-1],
        reached=columns_own.reached,
        blocks=blocks_for(size, comb(size, up)),
        first_table=at.ROWS_TABLE,
    )
    return replace(columns_own, global_axes=stops[0]), *between, rows_own
