"""Splits the terms between the spins by symmetry, so that few blocks of orbitals hold them.

An excitation has weights only with those of its own label. Two parities of the labels sort the
orbitals into four *quarters*. A *family* has the excitations between quarters 0 and q, and between
the other two, for q = 1, 2 or 3. The first also has those within a quarter. So each family needs
two blocks of half the orbitals on each side, which makes 12 passes. Without regard to labels such
blocks would make 36. A single parity gives two families: within its halves, and between them.
"""

from collections.abc import Iterator
from itertools import combinations

import numpy as np

from qshard.arrays import Ints
from qshard.compiler.sector.molecular.opposite_spins import OppositeTerms
from qshard.model.symmetry import kept_parities
from qshard.numerics.bit_tables import bit_counts, parities
from qshard.numerics.gf2 import Basis, combine, restrict
from qshard.state.layout import Shape

_MOST_PARITIES = 4
_SPLITS_TO_TRY = 2


def partitions(terms: OppositeTerms, shape: Shape) -> Iterator[list[OppositeTerms]]:
    """All terms as one family, and the splits with the most even parts. The labels follow from the
    terms alone, so a sector that has none gains as well."""
    yield [terms]
    flips = [_flips(each) for each in terms.orbitals]
    every, found, kept = np.concatenate(flips).tolist(), Basis(), list[int]()
    for parity in kept_parities(terms.flips.tolist(), (1 << shape.qubits) - 1):
        if len(kept) < _MOST_PARITIES and found.add(restrict(parity, every)):
            kept.append(parity)
    spanned = [combine(kept, choice) for choice in range(1, 1 << len(kept))]

    def unevenness(parts: list[int]) -> int:
        return sum((part & side.axes).bit_count() ** 2 for part in parts for side in shape.sides)

    if len(kept) == 1:
        yield _split(terms, [parities(each & kept[0]) for each in flips])
    pairs = [(a, b) for a, b in combinations(sorted(spanned), 2) if a ^ b > b]
    pairs.sort(key=lambda k: unevenness([a & b for a in (k[0], ~k[0]) for b in (k[1], ~k[1])]))
    for first, second in pairs[:_SPLITS_TO_TRY]:
        numbers = (2 * parities(each & first) + parities(each & second) for each in flips)
        yield _split(terms, [np.maximum(each, 1) for each in numbers])


def _flips(orbitals: Ints) -> Ints:
    """A number operator flips nothing."""
    return np.where(bit_counts(orbitals) == 2, orbitals, 0)


def _split(terms: OppositeTerms, numbers: list[Ints]) -> list[OppositeTerms]:
    """By the number of the family that each of `terms.orbitals` is in."""
    columns, rows = terms.orbitals
    families = np.unique(numbers[0])
    return [terms.within(columns[numbers[0] == k], rows[numbers[1] == k]) for k in families]
