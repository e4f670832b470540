"""From the counts that a circuit provably conserves to the sector that is stored."""

from collections.abc import Iterator, Sequence
from math import comb

import numpy as np

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arrays import Ints
from qshard.compiler.lowering.conservation import spin_up_masks
from qshard.state.layout import members_of
from qshard.state.sector import Counts, Sector

_MOST_SIDE_QUBITS = 31
_MOST_STRINGS = 1 << 23
"""Of one side. Tables have an entry for each."""
_MOLECULAR_FLIPS_A_QUBIT = 8
_COST_OF_SPLIT_SPINS = 30
"""For an operator with that many distinct flips, if the sides are not its spins."""
_COST_OF_FEW_ROWS = 1
"""The tables of a pass then serve few amplitudes. journal/small-sectors.md has the times."""


def find_sector(
    circuit: LoweredCircuit, qubits: int, flips: Ints, row_axes: int | None = None
) -> Sector | None:
    """The cheapest that holds the state for all parameters. None if no count is conserved.

    `qubits` includes idle ones. `flips` are the distinct X masks of the operators to be measured.
    `row_axes` leaves no choice of sides.
    """
    if not circuit.conserved:
        return None
    conserved = [*circuit.conserved, *(1 << idle for idle in range(circuit.qubits, qubits))]
    every = (1 << qubits) - 1
    sectors = [
        Sector(rows, every & ~rows, _counts(rows, every, conserved, circuit.initial))
        for rows in ([row_axes] if row_axes else dict.fromkeys(_row_choices(conserved, qubits)))
    ]
    return min(filter(_has_tables, sectors), key=lambda each: _cost(each, flips), default=None)


def _row_choices(conserved: Sequence[int], qubits: int) -> Iterator[int]:
    """The spin orders in use, and then whole conserved sets in two groups of about equal size."""
    every, counted = (1 << qubits) - 1, sum(conserved)
    yield from spin_up_masks(every)
    # Qubits in no count add the fewest pairs of counts if they are all on one side.
    for down in (counted ^ up for up in spin_up_masks(counted) if up != counted):
        # Kernels work along rows, so few rows cost much less than short ones.
        yield down if down.bit_count() < qubits // 4 else every ^ down
    rows = columns = 0
    for mask in sorted(conserved, key=int.bit_count, reverse=True):
        if rows.bit_count() <= columns.bit_count():
            rows |= mask
        else:
            columns |= mask
    if min(rows.bit_count(), qubits - rows.bit_count()) >= qubits // 4:
        yield rows  # Kernels need many strings on both sides.


def _counts(rows: int, every: int, conserved: Sequence[int], initial: int) -> Counts:
    """A conserved set may share its ones between the sides in any way, and any other qubit flip."""
    choices = [
        {(k, ones - k) for k in range(ones + 1)}
        & {(k, m) for k in _ones_in(mask & rows) for m in _ones_in(mask & ~rows)}
        for mask in conserved
        for ones in [(mask & initial).bit_count()]
    ]
    free = members_of(every & ~sum(conserved))
    choices += [{(0, 0), (1, 0) if (rows >> qubit) & 1 else (0, 1)} for qubit in free]
    counts = {(0, 0)}
    for choice in choices:
        counts = {(k + more_k, m + more_m) for k, m in counts for more_k, more_m in choice}
    return tuple(sorted(counts))


def _ones_in(mask: int) -> range:
    return range(mask.bit_count() + 1)


def _has_tables(sector: Sector) -> bool:
    sizes = sector.row_axes.bit_count(), sector.column_axes.bit_count()
    return max(sizes) <= _MOST_SIDE_QUBITS and all(
        comb(size, ones) <= _MOST_STRINGS
        for pair in sector.counts
        for size, ones in zip(sizes, pair, strict=True)
    )


def _cost(sector: Sector, flips: Ints) -> float:
    """Its size, with penalties for unequal sides and for terms that move ones between the sides."""
    rows, columns = sector.row_axes.bit_count(), sector.column_axes.bit_count()
    crossing = int((np.bitwise_count(flips & sector.row_axes) & 1).sum()) / max(1, len(flips))
    is_molecular = len(flips) > _MOLECULAR_FLIPS_A_QUBIT * (rows + columns)
    penalty = crossing * (_COST_OF_SPLIT_SPINS if is_molecular else 0.5)
    penalty += _COST_OF_FEW_ROWS * (rows < (rows + columns) // 4)
    return sector.size * (1 + penalty) * (1 + abs(rows - columns) / (rows + columns))
