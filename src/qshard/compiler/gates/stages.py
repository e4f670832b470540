"""Cuts a circuit into stages, each of which runs without any exchange between shards."""

import math
from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from msgspec import Struct

from qshard.arithmetic.operations import Flip, Operation
from qshard.arrays import Ints
from qshard.compiler.gates.footprints import NEEDS, WEIGHT, footprints
from qshard.compiler.gates.hill_climbing import SCRATCH_LENGTH, climb
from qshard.compiler.gates.pending import Pending
from qshard.compiler.gates.subset_search import (
    Batch,
    SubsetRules,
    runnable,
    search_subsets,
    traffic,
)
from qshard.state.layout import Pass, Shape, mask_of, members_of

LANE_QUBITS = 3
"""Local qubits that an operation must leave alone, for the kernels' vector lanes."""
_FLIPS_PER_ROTATION = 1000
_UNFLIPPED_QUBITS = 8, 6, 4, 3, 2
_LAST_STAGE_CLIMBS = 48
_MOST_EFFORT = 1 << 28
"""About two seconds. Eight times as much saved one remap in sixty, in one family."""


class Stage(Struct, frozen=True):
    """Operations between two remaps. Only those too wide for a shard flip a global qubit."""

    operations: tuple[Operation, ...]
    global_mask: int


def plan_stages(
    operations: Sequence[Operation],
    shape: Shape,
    *,
    start_global_mask: int | None = None,
    greedy: bool = False,
) -> tuple[Stage, ...]:
    """Few stages, at least one, with little data moved between them.

    Only operations that commute change their order. With `start_global_mask`, the first stage has
    that mask, even if nothing can run in it. A `greedy` search is quick, and good for comparing.
    """
    if not shape.global_bits:
        return (Stage(tuple(operations), 0),)
    qubits, local_count = (1 << shape.qubits) - 1, shape.qubits - shape.global_bits
    tables = _tables(operations, shape)
    table, pending, opening, start = tables[0], Pending.all_of(len(operations)), [], 0
    if start_global_mask is not None:
        start = qubits & ~start_global_mask
        opening.append(Batch(start, runnable(table, pending, start)))
        pending = pending.without(opening[0].operations)
    rules, options = SubsetRules(local_count, qubits, previous=start), []
    if shape.sector:
        columns, rows = shape.sides
        rules = rules._replace(
            rows=rows.axes, most_rows=rows.local_bits, most_columns=columns.local_bits
        )
    effort = 0 if greedy else _effort(shape, 1) // len(tables)
    for weighted in tables:
        batches = opening + search_subsets(weighted, rules, effort, pending)
        options.append(
            _stages_of(batches or [Batch(0, np.arange(0))], operations, table, shape, start)
        )
    return min(options, key=lambda stages: (len(stages), exchanged_shards(stages)))


def stages_with_opening(operations: Sequence[Operation], shape: Shape) -> tuple[Stage, ...]:
    """Find stages for the full vector, of which the first leaves a few qubits unflipped, or none.

    Those are its `global_mask`. Its remaps are nearly free once `spreading.spread` has cut it up.
    """
    qubits, table = (1 << shape.qubits) - 1, _tables(operations, shape)[-1]
    rules, effort = SubsetRules(shape.qubits - shape.global_bits, qubits), _effort(shape, 32)
    least, best = math.inf, tuple[Stage, ...]()
    for count in _UNFLIPPED_QUBITS:
        if count > shape.global_bits + LANE_QUBITS:
            continue
        first = rules._replace(size=shape.qubits - count)
        if len(batches := search_subsets(table, rules, effort, first=first)) < 2:
            continue
        unflipped = qubits & ~batches[0].inside
        later = _stages_of(batches[1:], operations, table, shape, unflipped & batches[1].inside)
        # One remap follows the opening, and about one more lies inside it.
        sent = exchanged_shards(later) + 2 / (1 << (unflipped & ~later[0].global_mask).bit_count())
        if sent < least:
            opening = tuple(operations[index] for index in batches[0].operations.tolist())
            least, best = sent, (Stage(opening, unflipped), *later)
    return best


def last_global_masks(table: Ints, shape: Shape, kept_local: int) -> list[int]:
    """Propose global qubits outside `kept_local` with which many of a table's first rows run."""
    qubits, found = (1 << shape.qubits) - 1, np.empty((_LAST_STAGE_CLIMBS, 3), np.int64)
    rules = SubsetRules(shape.qubits - shape.global_bits, qubits, forced=kept_local)
    front = Pending.all_of(len(table)).front
    climb(table, front, rules.limits, np.zeros(SCRATCH_LENGTH, np.int64), found)
    return list(dict.fromkeys((qubits & ~found[:, 0]).tolist()))


def split_off_last_stage(
    operations: Sequence[Operation], shape: Shape, kept_local: int
) -> tuple[list[Operation], Stage]:
    """Return the earlier operations, and a long last stage in which `kept_local` is local."""
    table, every = _tables(operations[::-1], shape)[-1], Pending.all_of(len(operations))
    masks = last_global_masks(table, shape, kept_local)
    ran = {mask: runnable(table, every, ~mask) for mask in masks}
    mask = max(masks, key=lambda own: int(table[ran[own], WEIGHT].sum()))
    late = set((len(operations) - 1 - ran[mask]).tolist())
    earlier = [operation for at, operation in enumerate(operations) if at not in late]
    return earlier, Stage(tuple(operations[at] for at in sorted(late)), mask)


def backwards(stages: Sequence[Stage]) -> list[Stage]:
    return [Stage(stage.operations[::-1], stage.global_mask) for stage in reversed(stages)]


def stage_starts(passes: Sequence[Pass], shape: Shape) -> tuple[int, ...]:
    """The passes before which the planned number of global bits forces a remap."""
    starts, local = [], 0
    for index, each in enumerate(passes):
        local |= each.tile
        if not shape.holds(local) or (index and each.global_axes != passes[index - 1].global_axes):
            starts.append(index)
            local = each.tile
    return tuple(starts)


def exchanged_shards(stages: Sequence[Stage]) -> float:
    """What each rank sends in the remaps between these stages, in units of its shard."""
    return sum(traffic(before.global_mask, after.global_mask) for before, after in pairwise(stages))


def _tables(operations: Sequence[Operation], shape: Shape) -> list[Ints]:
    """Footprints in which every operation that needs a qubit counts, and in which rotations do."""
    local_count = shape.qubits - shape.global_bits
    table = footprints(operations, shape.axes if shape.sector else local_count - LANE_QUBITS)
    table[:, NEEDS] &= (1 << shape.qubits) - 1
    table[:, WEIGHT] = table[:, NEEDS] != 0
    if not any(flips := [isinstance(operation, Flip) for operation in operations]):
        return [table]
    # Counting every CX makes the search favour dense CX layers over the critical path.
    weighted = table.copy()
    weighted[:, WEIGHT] *= np.where(flips, 1, _FLIPS_PER_ROTATION)
    return [table, weighted]


def _stages_of(
    batches: Sequence[Batch], operations: Sequence[Operation], table: Ints, shape: Shape, start: int
) -> tuple[Stage, ...]:
    """The qubits `start` are local in the first."""
    used = [int(np.bitwise_or.reduce(table[batch.operations, NEEDS])) for batch in batches]
    used[0] |= start
    members = ([operations[index] for index in batch.operations.tolist()] for batch in batches)
    return tuple(map(Stage, map(tuple, members), _global_masks(used, shape)))


def _effort(shape: Shape, parts: int) -> int:
    """Return a part of the budget: some 0.05 s at 20 qubits, doubling with every 2.5 more."""
    return min(_MOST_EFFORT, (1 << 16 + min(shape.qubits, 40) * 2 // 5) // parts)


def _global_masks(used: list[int], shape: Shape) -> list[int]:
    """Belady's rule: a global qubit stays until needed, and the one needed last replaces it."""
    next_use, next_uses = [len(used)] * shape.qubits, []
    for stage in reversed(range(len(used))):
        for qubit in members_of(used[stage]):
            next_use[qubit] = stage
        next_uses.append(next_use.copy())
    masks, mask = [], 0
    for needed, next_use in zip(used, reversed(next_uses), strict=True):
        idle = sorted(
            ((mask >> qubit) & 1, next_use[qubit], qubit)
            for qubit in range(shape.qubits)
            if not (needed >> qubit) & 1
        )
        mask = 0
        for side in shape.sides:
            own = [qubit for _, _, qubit in reversed(idle) if (side.axes >> qubit) & 1]
            mask |= mask_of(own[: side.global_bits])
        masks.append(mask)
    return masks
