"""Sets apart the gates at a circuit's start that leave most of the state zero.

From a basis state, gates whose flips span r dimensions reach only 2^r amplitudes, and passes skip
the tiles beyond. On a chain of qubits, those gates form the light cone of one end. Left to itself,
the search for tiles, which goes backwards, would run most of them on the whole state.
"""

import numpy as np

from qshard.arithmetic.gate_passes import flips_of
from qshard.compiler.gates.subspace_search import (
    WINDOW,
    SubspaceLimits,
    best_batches,
    depths_behind,
    string_table,
)
from qshard.compiler.gates.tile_search import StageOperations, TileSizes
from qshard.numerics.gf2 import Basis, null_space, units

_UNREACHED_BITS = 2, 3
"""Of a cone, and then of a second one inside it."""
_FEWEST_OUTER_BITS = 4
"""Of a cone's dimensions, beyond those of a tile."""
_BEAM = 16
_MOST_GATES = 8 * WINDOW
_FEWEST_GATES_A_DIMENSION = 2
"""A smaller cone saves less than the part of a pass that the split wastes."""


def split_off_light_cone(
    stage: StageOperations, axes: int, sizes: TileSizes
) -> list[StageOperations]:
    """Cut the circuit's first stage into nested cones and the rest, the later gates first."""
    parts = [stage]
    for bits in _UNREACHED_BITS:
        parts[-1:] = _split(parts[-1], axes, sizes, bits)
    return parts


def _split(stage: StageOperations, axes: int, sizes: TileSizes, bits: int) -> list[StageOperations]:
    """Set apart the gates that leave so many of the stage's dimensions unreached, if that pays."""
    gates, rank = stage.gates, len(stage.local) - bits
    if rank < sizes.tile_bits + _FEWEST_OUTER_BITS or len(Basis(flips_of(gates))) <= rank:
        return [stage]
    first = gates[::-1][:_MOST_GATES]
    table, allowed = string_table(first), np.array(list(map(stage.is_local, first)), np.int64)
    found = best_batches(table, np.arange(len(first)), allowed, SubspaceLimits(rank), _BEAM)
    if not found or len(found[0]) < _FEWEST_GATES_A_DIMENSION * rank:
        return [stage]
    reached = Basis(flips_of(first[row] for row in found[0].tolist()))
    reached.extend(stage.local, rank)
    # The search saw only its window, but the cone may go on far beyond it.
    leaves = np.array([any(flip not in reached for flip in gate.flips) for gate in first], np.int64)
    rows = np.flatnonzero(depths_behind(table, leaves) + leaves == 0)
    places = set((len(gates) - 1 - rows).tolist())
    cone = [gates[place] for place in sorted(places)]
    rest = [gate for place, gate in enumerate(gates) if place not in places]
    parities = null_space(units((1 << axes) - 1), reached.vectors)
    return [stage._replace(gates=rest), StageOperations(cone, reached.vectors, parities)]
