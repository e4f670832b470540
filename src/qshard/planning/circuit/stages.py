"""Cuts a circuit into stages, each of which runs without any exchange between shards."""

from collections.abc import Sequence

import numpy as np
from msgspec import Struct

from qshard.planning.circuit.footprints import NEEDS, footprints
from qshard.planning.circuit.operations import Operation
from qshard.planning.circuit.search import Rules, Visit, cover, split
from qshard.planning.layout import Shape, mask_of, members_of

LANE_QUBITS = 3
"""Local qubits that an operation must leave alone, for the kernels' vector lanes."""


class Stage(Struct, frozen=True):
    """No operation flips a qubit in `global_mask`, except those too wide for any shard."""

    operations: tuple[Operation, ...]
    global_mask: int


def plan_stages(
    operations: Sequence[Operation], shape: Shape, *, start_global_mask: int | None = None
) -> tuple[Stage, ...]:
    """Few stages, at least one, with little data moved between them.

    Only operations that commute change their order. With `start_global_mask`, the first stage has
    that mask, even if nothing can run in it.
    """
    if not shape.global_bits:
        return (Stage(tuple(operations), 0),)
    qubits, local_count = (1 << shape.qubits) - 1, shape.qubits - shape.global_bits
    table = footprints(operations, local_count - LANE_QUBITS)
    pending, visits, start = np.arange(len(table)), [], 0
    if start_global_mask is not None:
        start = qubits & ~start_global_mask
        first, pending = split(table, pending, start)
        visits.append(Visit(start, first))
    visits += cover(table, Rules(local_count, qubits, previous=start), _effort(shape), pending)
    visits = visits or [Visit(0, pending)]
    used = [int(np.bitwise_or.reduce(table[visit.operations, NEEDS])) for visit in visits]
    used[0] |= start
    return tuple(
        Stage(tuple(operations[index] for index in visit.operations.tolist()), global_mask)
        for visit, global_mask in zip(visits, _global_masks(used, shape), strict=True)
    )


def _effort(shape: Shape) -> int:
    """Doubles with every two and a half qubits, from some 0.05 s at 20."""
    return 1 << 16 + min(shape.qubits, 40) * 2 // 5


def _global_masks(used: list[int], shape: Shape) -> list[int]:
    """Global qubits stay so while they can, and are replaced by those that are needed latest."""
    next_use, next_uses = [len(used)] * shape.qubits, []
    for stage in reversed(range(len(used))):
        for qubit in members_of(used[stage]):
            next_use[qubit] = stage
        next_uses.append(next_use.copy())
    masks, mask = [], 0
    for needed, next_use in zip(used, reversed(next_uses), strict=True):
        idle = sorted(
            (mask >> qubit & 1, next_use[qubit], qubit)
            for qubit in range(shape.qubits)
            if not needed >> qubit & 1
        )
        mask = mask_of(qubit for _, _, qubit in idle[-shape.global_bits :])
        masks.append(mask)
    return masks
