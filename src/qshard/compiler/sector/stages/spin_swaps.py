"""Stages that make the other spin global, by transposing a square sector."""

from collections.abc import Sequence

import numpy as np

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.sector_gates import spares_rows
from qshard.arrays import Ints
from qshard.compiler.sector.stages.graph import GateGraph
from qshard.compiler.sector.stages.search import Path
from qshard.numerics.gf2 import Basis
from qshard.state.layout import Shape


def can_swap_spins(shape: Shape) -> bool:
    """If both spins have global bits, plain remaps already reach all of their qubits."""
    assert shape.sector
    return shape.sector.is_square and shape.global_bits == shape.global_row_bits


def is_transposed(global_mask: int, shape: Shape) -> bool:
    """Whether these global axes are of a side that has none in the `shape`."""
    return any(side.axes & global_mask and not side.global_bits for side in shape.sides)


def last_column_rotation(rotations: Sequence[RealRotation], graph: GateGraph, shape: Shape) -> Ints:
    """Return the last gates that spare the rows, if both spins end with an orbital rotation.

    Each must mix more orbitals than are local, so that an exchange is due in any case.
    """
    found = []
    for oriented in shape, shape.oriented(True):
        blocks = np.array([not spares_rows(rotation, oriented) for rotation in rotations])
        found.append(np.flatnonzero(~graph.with_ancestors(blocks, np.arange(len(graph)))))
        if len(Basis(graph.flips[found[-1]].tolist()).vectors) < shape.sides[1].local_bits:
            return np.zeros(0, np.int64)
    return found[0]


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
            stays = graph.with_ancestors(flips & columns != 0, last.gates)
            moved = last.gates[~stays[last.gates]]
            found[-1] = last._replace(gates=last.gates[stays[last.gates]])
        found.append(coming._replace(gates=np.union1d(moved, coming.gates)))
    return found
