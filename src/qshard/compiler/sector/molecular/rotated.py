"""A molecule's passes through rotated bases: what they would cost, and then their weights."""

import math
from collections.abc import Callable, Iterator
from math import comb

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.rotated import (
    RotatedBasis,
    RotatedPass,
    RotatedRowsPass,
    RotatedTerms,
    SpinBlock,
)
from qshard.arithmetic.sector_molecular import MolecularPass, SameSpinPass, multiplied_share
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.arrays import Floats
from qshard.bases.between import fit_between
from qshard.bases.chains import BasisChain, spanning_chains
from qshard.bases.layers import step_along
from qshard.bases.own import on_chain, own_blocks
from qshard.bases.within import fit_within
from qshard.compiler.operators.integrals import Integrals
from qshard.compiler.recent import remembered
from qshard.compiler.sector.molecular.costs import SectorCostModel
from qshard.compiler.sector.molecular.opposite_spins import OppositeTerms
from qshard.compiler.sector.molecular.rotated_stops import row_layouts, turned_orbitals, with_room
from qshard.compiler.sector.molecular.spin_exchange import (
    exchange_nanoseconds,
    with_exchange,
    without_exchange,
)
from qshard.compiler.sector.molecular.stops import home_of
from qshard.kernels.rotated.tables import MOST_ORBITALS
from qshard.placement.passes.rotated_work import SpinFilling, WorkOfADouble, blocks_work, stop_work
from qshard.placement.planned_rates import PLANNED_RATES
from qshard.state.layout import Shape, members_of

_FEWEST_STATES = 1 << 18
"""With fewer, H psi takes milliseconds, and threads would wait longer than they save."""
_FEWEST_LOCAL_ORBITALS = 6
_FEW_STRINGS = 3 << 17
_SHARD_DOUBLES_A_STRING = 1 << 12
"""A thread holds 128 bytes for each string of a side. So they must be few, or shards large."""
_MOST_COUNTED_BITS = 6
"""Further global bits do not count against it, so that a square sector rotates on any ranks. A
thread's scratch does not grow with the ranks, and neither does its share of a machine's memory."""
_MOST_UNCUT_STRINGS = 40_000
"""With more, a spin's own terms are cut into pieces that fit the cache."""
_SYMMETRIC_DENSITY, _SYMMETRY_PENALTY = 0.4, 1.4
"""With a point group, other passes also skip a state's zeros, which their rates leave out."""
_STOP_CALL_NS = 150_000
_SOME = np.zeros(0)
_TYPICAL_STEP = replace(step_along(np.arange(0)), between=_SOME)


def can_rotate(shape: Shape) -> bool:
    """Say whether the kernels can apply real integrals to this shape, in bounded memory."""
    sector, (columns, rows) = shape.sector, shape.sides
    assert sector
    sizes = rows.axes.bit_count(), columns.axes.bit_count()
    strings = max(max(map(comb, sizes, counts)) for counts in sector.counts)
    shard_doubles = shape.stored_doubles >> min(shape.global_bits, _MOST_COUNTED_BITS)
    return (
        sector.size >= _FEWEST_STATES
        and not (sector.labels or columns.global_bits)
        and min(rows.local_bits, columns.local_bits) >= _FEWEST_LOCAL_ORBITALS
        and max(sizes) <= MOST_ORBITALS
        and strings <= max(_FEW_STRINGS, shard_doubles // _SHARD_DOUBLES_A_STRING)
    )


def blocks_for(orbitals: int, strings: int) -> tuple[SpinBlock, ...]:
    """Return the blocks, without weights, for the terms within a spin that has so many strings."""
    return own_blocks(orbitals, in_pieces=strings > _MOST_UNCUT_STRINGS)


class RotatedRowTour:
    """The terms between the spins go through rotated bases, and so may each spin's own.

    `spins` are the usual passes within the columns and within the rows.
    """

    def __init__(
        self,
        integrals: Integrals,
        terms: OppositeTerms,
        spins: list[SameSpinPass],
        shape: Shape,
        entry_global_mask: int,
        vectors: int,
        idle: int,
    ) -> None:
        assert shape.sector
        self._shape, self._sector, self._spins, self._vectors = shape, shape.sector, spins, vectors
        self._terms, self._integrals = terms, integrals
        column_axes, row_axes = (members_of(side.axes) for side in shape.sides)
        between = integrals.two_body[0][np.ix_(row_axes, column_axes, row_axes, column_axes)]
        by_side, self._exchange = without_exchange(between.swapaxes(1, 2))
        self._between = by_side.swapaxes(1, 2)
        self._sizes = [side.axes.bit_count() for side in shape.sides]
        self._home, rows = home_of(shape, entry_global_mask), shape.sides[1]
        self.layouts = row_layouts(rows, self._home, closed=vectors == 2)
        self._stops = with_room(self.layouts, rows, idle) if shape.global_bits else self.layouts
        self._costs = SectorCostModel(shape, 1)
        self._moves = self._costs.of_tour(self.layouts, self._home, vectors)
        self._blocks = [self._own_blocks(on_rows) for on_rows in (False, True)]

    def nanoseconds(self) -> float:
        """Predict the time beyond that of the `spins`, if the bases are as few as they can be."""
        turned = self._sizes[1] - self._stops[0].bit_count()
        steps = [_TYPICAL_STEP] * -(-comb(self._sizes[1], 2) // (turned - 1))
        bases, count = [RotatedBasis(between=_SOME), *steps], len(self._stops)
        stops = self._passes_of([tuple(bases[first::count]) for first in range(count)])

        def work(rows: SpinFilling, columns: SpinFilling) -> WorkOfADouble:
            for stop in stops:
                yield from stop_work(stop, rows, columns, self._vectors)

        savings = math.fsum(map(self._saving, self._blocks, (False, True)))
        calls = count * _STOP_CALL_NS / self._costs.amplitudes
        penalty = _SYMMETRY_PENALTY if self._terms.density < _SYMMETRIC_DENSITY else 1.0
        exchange = exchange_nanoseconds(self._sizes[1], count) if self._exchange else 0.0
        return penalty * self._mean(work) + exchange + self._moves + calls - savings

    def beats_any_blocks(self) -> bool:
        """Say whether the products of blocks alone take longer, so that none need be sought."""
        terms, pairs = self._terms, comb(self._sizes[1] + 1, 2)
        singles = math.prod(
            k * (n - k) for n, k in zip(self._sizes, self._costs.electrons, strict=True)
        )
        share = len(terms.axes) / (pairs * comb(self._sizes[0] + 1, 2))
        moves = self._moves if len(terms.orbitals[1]) == pairs else 0.0
        return (
            self.nanoseconds() < moves + share * singles * PLANNED_RATES["opposite spin products"]
        )

    def fit(self) -> tuple[list[MolecularPass | SectorPauliPass], float]:
        """Return the passes, and a bound on the norm of the operator that they leave out."""
        turned, between = turned_orbitals(self._stops, self._shape.sides[1]), self._between
        chains, residual = fit_between(spanning_chains(len(between), turned), between)
        missed = [residual * max(up * down for up, down in self._sector.counts)]
        sizes, blocks = [between], list(self._blocks)
        if joins_chain := bool(blocks[1]) and self._stops == [0]:
            blocks[1] = (on_chain(chains[0], len(between)),)
        for on_rows, spin in enumerate(self._spins):
            if blocks[on_rows]:
                blocks[on_rows], residual = _fit_own(blocks[on_rows], spin.one_body, spin.two_body)
                electrons = max(counts[not on_rows] for counts in self._sector.counts)
                missed.append(residual * comb(electrons, 2))
                sizes += spin.one_body, spin.two_body
        first, *later = self._passes_of([blocks[1][0].bases] if joins_chain else chains)
        terms = replace(
            first.terms,
            constant=self._integrals.constant,
            column_blocks=blocks[0],
            weight=math.fsum(math.fsum(np.abs(table).ravel().tolist()) for table in sizes),
        )
        stops = with_exchange([replace(first, terms=terms), *later], self._exchange, self._shape)
        return [*stops, *self._own_passes(blocks, joins_chain)], math.fsum(missed)

    def _passes_of(self, chains: list[BasisChain]) -> list[RotatedPass]:
        return [
            RotatedPass(
                tile=self._sector.column_axes,
                global_axes=stop if self._shape.global_bits else 0,
                terms=RotatedTerms(row_bases=chain),
                overwrites=not number,
            )
            for number, (stop, chain) in enumerate(zip(self._stops, chains, strict=True))
            if chain
        ]

    def _own_passes(
        self, blocks: list[tuple[SpinBlock, ...]], joins_chain: bool
    ) -> Iterator[MolecularPass]:
        """Yield those for the terms within a spin that no stop applies."""
        last = self._stops[-1] if self._shape.global_bits else 0
        for spin, own in zip(self._spins, blocks, strict=True):
            if not own:
                yield replace(spin, constant=0.0, global_axes=last)
            elif spin.on_rows and not joins_chain:
                yield RotatedRowsPass(tile=0, global_axes=last, blocks=own)

    def _own_blocks(self, on_rows: bool) -> tuple[SpinBlock, ...]:
        """Return none if the spin's usual pass is quicker."""
        size = self._sizes[on_rows]
        strings = max(comb(size, counts[not on_rows]) for counts in self._sector.counts)
        blocks = blocks_for(size, strings)
        return blocks if self._saving(blocks, on_rows) > 0 else ()

    def _saving(self, blocks: tuple[SpinBlock, ...], on_rows: bool) -> float:
        density = multiplied_share(self._spins[on_rows].two_body)

        def work(rows: SpinFilling, columns: SpinFilling) -> WorkOfADouble:
            orbitals, electrons = spin = rows if on_rows else columns
            pairs = comb(electrons, 2)
            yield "same spin trips", 1.0
            yield "same spin sources", pairs
            yield "same spin products", density * pairs * comb(orbitals - electrons + 2, 2)
            yield from ((kind, -count) for kind, count in blocks_work(blocks, spin, self._vectors))

        return self._mean(work) if blocks else 0.0

    def _mean(self, work: Callable[[SpinFilling, SpinFilling], WorkOfADouble]) -> float:
        """Return the nanoseconds for a double, over all of the sector's matrices."""
        times = []
        for up, down in self._sector.counts:
            rows, columns = SpinFilling(self._sizes[1], up), SpinFilling(self._sizes[0], down)
            share = comb(*rows) * comb(*columns) / self._sector.size
            times += [share * PLANNED_RATES[kind] * count for kind, count in work(rows, columns)]
        return math.fsum(times)


@remembered
def _fit_own(
    blocks: tuple[SpinBlock, ...], one_body: Floats, by_pairs: Floats
) -> tuple[tuple[SpinBlock, ...], float]:
    """Fit the tables of a `SameSpinPass`, which are small enough to be remembered."""
    two_body = np.zeros(2 * one_body.shape[1:])
    q, p = np.tril_indices(len(two_body), -1)
    two_body[p[:, None], q[:, None], p, q] = by_pairs[0]
    two_body = two_body - two_body.swapaxes(0, 1)
    return fit_within(blocks, one_body[0], two_body - two_body.swapaxes(2, 3))
