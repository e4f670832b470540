"""Stages that make the other spin global, by transposing a square sector."""

from collections.abc import Sequence

import numpy as np

from qshard.arrays import Ints
from qshard.compiler.sector.stages.graph import GateGraph
from qshard.compiler.sector.stages.search import Path
from qshard.state.layout import Shape


def can_swap_spins(shape: Shape) -> bool:
    """If both spins have global bits, plain remaps already reach all of their qubits."""
    assert shape.sector
    return shape.sector.is_square and shape.global_bits == shape.global_row_bits


def is_transposed(global_mask: int, shape: Shape) -> bool:
    """Whether these global axes are of a side that has none in the `shape`."""
    return any(side.axes & global_mask and not side.global_bits for side in shape.sides)


def put_off_until_swaps(
    stages: Sequence[Path], graph: GateGraph, flips: Ints, shape: Shape
) -> list[Path]:
    """Gates on the rows wait for a swap that follows, if they can, and the state is full anyway.

    The passes before it then leave the rows alone, so they can run in slices while it is sent.
    """
    assert shape.sector
    found = list(stages[:1])
    for coming in stages[1:]:
        last, moved = found[-1], np.zeros(0, np.int64)
        transposed = is_transposed(last.top, shape)
        if transposed != is_transposed(coming.top, shape) and not last.halvings:
            columns = shape.oriented(transposed).sides[0].axes
            stays = flips & columns != 0
            for gate in last.gates[::-1].tolist():
                stays[graph.edges[graph.starts[gate] : graph.starts[gate + 1]]] |= stays[gate]
            moved = last.gates[~stays[last.gates]]
            found[-1] = last._replace(gates=last.gates[stays[last.gates]])
        found.append(coming._replace(gates=np.union1d(moved, coming.gates)))
    return found
