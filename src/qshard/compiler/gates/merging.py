"""Gathers rotations that share their flip, such as a layer of RZ or ZZ gates, into merged steps.

Such rotations commute, so all that lie between the same other gates can run as one.
"""

from collections import Counter
from collections.abc import Sequence
from itertools import groupby
from typing import cast

import numpy as np

from qshard.arithmetic.gate_passes import MergedRotations, RealGate, RealRotation, TileGate
from qshard.compiler.gates.subspace_search import depths_behind, string_table
from qshard.kernels.gates.tables import MOST_MERGED

_FEWEST = 3
"""Fewer rotations take less time in registers than a merged step's trip through the tile."""


def with_merged(gates: Sequence[RealGate]) -> list[TileGate] | None:
    """Merge the rotations with the commonest flip into as few steps as their order allows."""
    flips = [gate.flips[0] if gate.is_plain_rotation else 0 for gate in gates]
    flip, count = next(iter(Counter(filter(None, flips)).most_common(1)), (0, 0))
    if count < _FEWEST:
        return None
    is_member = (np.array(flips) == flip).astype(np.int64)
    turns = (2 * depths_behind(string_table(gates), is_member) + is_member).tolist()
    found: list[TileGate] = []
    for turn, rows in groupby(sorted(range(len(gates)), key=turns.__getitem__), turns.__getitem__):
        own: list[TileGate] = [gates[row] for row in rows]
        if turn % 2 and len(own) >= _FEWEST:
            parts, members = -(-len(own) // MOST_MERGED), cast(list[RealRotation], own)
            own = [MergedRotations(tuple(members[first::parts])) for first in range(parts)]
        found += own
    return found if len(found) < len(gates) else None
