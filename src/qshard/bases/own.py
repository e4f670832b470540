"""Chooses the bases for the terms within one spin. `fit_within` gives them their weights."""

from collections.abc import Sequence
from itertools import count
from math import comb

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.rotated import RotatedBasis, SpinBlock
from qshard.bases.chains import BasisChain
from qshard.bases.layers import random_rings, step_along

_UNFITTED = np.zeros(0)
_SPARE_UNKNOWNS = 1.02
"""With fewer for each equation, the weights grow long and the solver takes thousands of rounds."""
_PIECES = 5
"""A term moves at most four orbitals, so it avoids one of five disjoint sets."""
_SEARCHED = {
    8: ("022", 22),
    9: ("023", 20),
    10: ("033", 17),
    11: ("0222", 6),
    12: ("0222", 22),
    13: ("0232", 13),
    14: ("0332", 17),
    15: ("0333", 23),
    16: ("02222", 6),
    17: ("03222", 23),
    18: ("03223", 6),
    19: ("03333", 20),
    20: ("022222", 9),
    21: ("023232", 12),
}
_SEARCHED_PIECES = {
    size: ("22,22,22,22,22", seed)
    for size, seed in {15: 8, 16: 4, 17: 9, 18: 7, 19: 23, 20: 8}.items()
}
"""By size, the depths and the seed of the shortest chains that `benchmarks.own_bases` has found."""


def own_blocks(size: int, in_pieces: bool = False) -> tuple[SpinBlock, ...]:
    """Return one block of all orbitals, or five that each leave out a fifth of them."""
    if in_pieces:
        generic = ",".join(["4" * (2 if size <= 20 else 3 if size <= 29 else 4)] * _PIECES)
        return random_blocks(size, *_SEARCHED_PIECES.get(size, (generic, 0)))
    return random_blocks(size, *_SEARCHED.get(size, ("0".ljust(fewest_bases(size), "4"), 0)))


def random_blocks(size: int, depths: str, seed: int) -> tuple[SpinBlock, ...]:
    """Make one block, or five if `depths` has commas. A digit counts the layers before a basis."""
    random, masks = np.random.PCG64(seed), piece_masks(size) if "," in depths else [(1 << size) - 1]
    pieces = zip(masks, depths.split(","), strict=True)
    return tuple(random_block(mask, list(map(int, digits)), random) for mask, digits in pieces)


def on_chain(chain: BasisChain, size: int) -> SpinBlock:
    """Mark a few bases of a chain that turns all orbitals, as far apart as they can be."""
    steps = fewest_bases(size) - 1
    marked = {(2 * step * (len(chain) - 1) + steps) // (2 * steps) for step in range(steps + 1)}
    bases = (
        replace(basis, within=_UNFITTED) if at in marked else basis
        for at, basis in enumerate(chain)
    )
    return SpinBlock(orbitals=(1 << size) - 1, bases=tuple(bases))


def fewest_bases(size: int) -> int:
    """Count the generic bases whose weights have more effects than there are integrals.

    Exchanging two number operators has no effect, and neither has a weight with r = i.
    """
    pairs = comb(size + 1, 2)

    def is_enough(bases: int) -> bool:
        spanned = 1 + bases * (size - 1)
        effects = spanned * pairs - comb(spanned, 2) - bases * size * size
        return spanned >= pairs or effects >= _SPARE_UNKNOWNS * (size**4 - size**2) / 12

    return next(filter(is_enough, count(2)))


def piece_masks(size: int) -> list[int]:
    """Each leaves out a run of neighbours."""
    bounds = [size * piece // _PIECES for piece in range(_PIECES + 1)]
    return [(1 << size) - 1 - (1 << bounds[k + 1]) + (1 << bounds[k]) for k in range(_PIECES)]


def random_block(orbitals: int, depths: Sequence[int], random: np.random.PCG64) -> SpinBlock:
    """Make a chain whose bases lie so many layers apart."""
    bases = []
    for depth in depths:
        steps = map(step_along, random_rings(orbitals, (depth + 1) // 2, random))
        layers = [layer for step in steps for layer in step.layers]
        bases.append(RotatedBasis(layers=tuple(layers[:depth]), within=_UNFITTED))
    return SpinBlock(orbitals=orbitals, bases=tuple(bases))
