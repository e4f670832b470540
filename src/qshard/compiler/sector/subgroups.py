"""From the parities that a circuit keeps to the labels of a sector.

A row stores only the columns of one label, padded to the most that any label has. So a parity saves
memory only if it splits the column strings evenly. See journal/finding-symmetry.md.
"""

from collections.abc import Iterator, Sequence
from math import comb
from random import Random

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit
from qshard.arithmetic.reach import count_parities
from qshard.arrays import Ints
from qshard.compiler.parities import circuit_parities
from qshard.model.symmetry import kept_parities, labels_of
from qshard.numerics.gf2 import Basis, combine, echelon_form, intersection, restrict
from qshard.state.sector import Sector

MOST_PARITIES = 3
"""Those of D2h, the largest Abelian point group."""
_MOST_LISTED = 6
"""With more parities than this, a fixed sample of their sums is compared."""
_COST_OF_LEAVING = 1.2
"""Of a parity that an operator changes, since its variance then needs the other irreps."""


def subgroups(
    sector: Sector,
    circuit: LoweredCircuit,
    flips: Ints,
    most: int = MOST_PARITIES,
    within: Sequence[int] | None = None,
) -> Iterator[Sector]:
    """The `sector` with one parity more each time: that which then leaves the least to store.

    `flips` are the distinct X masks of the operators to be measured. If parities are given
    `within`, only their sums are taken.
    """
    # A gate that cannot act, as on an empty spin, need not keep a parity that the counts fix.
    proved = Basis(circuit_parities(circuit))
    known = [each for each in count_parities(sector) if each in proved]
    kept = circuit_parities(circuit, known)
    if within is not None:
        kept = Basis(known).extend(intersection([*known, *kept], [*known, *within]))
    measured = Basis(kept_parities(flips, sector.row_axes | sector.column_axes))
    shared = Basis(known).extend(intersection([*known, *kept], measured.vectors))
    options = sorted({_without(each, known) for each in (*sums_of(shared), *sums_of(kept))})
    chosen: list[int] = []
    while len(chosen) < most:
        wider = {each: _labelled(sector, [*chosen, each], circuit.initial) for each in options}
        options = [each for each in options if wider[each].size < sector.size]
        if not options:
            return
        costs = {
            each: padded_size(wider[each]) * (1 if each in measured else _COST_OF_LEAVING)
            for each in options
        }
        chosen.append(min(options, key=costs.__getitem__))
        yield (sector := wider[chosen[-1]])


def padded_size(sector: Sector) -> int:
    """The amplitudes that are stored, with the zeros that make all rows of a matrix as long."""
    rows, widths = sector.row_axes.bit_count(), sector.string_counts(sector.column_axes).max(axis=1)
    return sum(comb(rows, k) * int(widths[m]) for k, m in sector.counts)


def saving_of(sector: Sector) -> float:
    """How many times less it stores than its counts alone would."""
    return replace(sector, labels=(), irrep=0).size / padded_size(sector)


def _labelled(sector: Sector, parities: Sequence[int], initial: int) -> Sector:
    """The labels depend on the group alone, and not on the order in which it was found."""
    basis, qubits = echelon_form(parities), (sector.row_axes | sector.column_axes).bit_length()
    return replace(sector, labels=labels_of(basis, qubits), irrep=restrict(initial, basis))


def sums_of(parities: Sequence[int]) -> list[int]:
    """All that are not zero, or a sample if they are too many."""
    basis, random = echelon_form(parities), Random(0)
    if len(basis) <= _MOST_LISTED:
        return [combine(basis, each) for each in range(1, 1 << len(basis))]
    return [combine(basis, random.getrandbits(len(basis))) for _ in range(1 << _MOST_LISTED)]


def _without(parity: int, counted: Sequence[int]) -> int:
    """Each side's lowest qubit gets label 0 if it can, so a molecule's spins get equal labels."""
    for mask in counted:
        parity ^= mask if parity & mask & -mask else 0
    return parity
