"""Which numbers of global bits are worth a whole plan.

Each further bit makes the ranks more even, and makes the gates send more. Planning takes seconds,
so a rough estimate leaves out most splits. journal/fewest-global-bits.md has the figures.
"""

from collections.abc import Sequence
from functools import cache

from msgspec.structs import replace

from qshard.arithmetic.operations import Operation
from qshard.compiler.gates.stages import exchanged_shards, plan_stages
from qshard.compiler.operators.electron_tiles import LARGE_SHARD_BITS
from qshard.placement.costs import PLANNED
from qshard.placement.dealing import busiest_share
from qshard.state.layout import MIN_SHARD_QUBITS, Shape
from qshard.state.ownership import even_global_bits

_STEP_NANOSECONDS = 800
"""The arithmetic for each double of a typical sector."""
_OPERATOR_VECTORS = 7, 9
"""What a molecule's H psi sends if only the rows are cut, and if both sides are."""
_CLOSE, _HOPELESS = 1.2, 1.5
"""Estimates are good between splits that cut the same sides, and rough between the others."""
_FEW_OVERFLOW_SHARDS = 15 / 16


def full_splits(fewest: Shape, ranks: int) -> list[Shape]:
    """With the fewest global bits, and perhaps with enough to even out the ranks.

    The placement can cut the former finer, and only its overflow shards then travel more.
    """
    bits = min(even_global_bits(ranks), fewest.qubits - MIN_SHARD_QUBITS)
    is_near = ranks >= _FEW_OVERFLOW_SHARDS * (1 << fewest.global_bits)
    if bits == fewest.global_bits or (is_near and fewest.shard_bits >= LARGE_SHARD_BITS):
        return [fewest]
    return [fewest, replace(fewest, global_bits=bits)]


def promising_splits(
    shapes: list[Shape], ranks: int, operations: Sequence[Operation], vectors: int
) -> list[Shape]:
    """Of those that cut the same sides of a sector: the likely best, and the coarsest near it."""
    if len(shapes) == 1 or not shapes[0].sector:
        return shapes

    def cuts_columns(shape: Shape) -> bool:
        return shape.global_bits > shape.global_row_bits

    @cache
    def estimate(shape: Shape) -> float:
        load = ranks * busiest_share(shape, ranks)
        sweep = exchanged_shards(plan_stages(operations, shape, greedy=True))
        sent = (2 * vectors - 1) * sweep + _OPERATOR_VECTORS[cuts_columns(shape)]
        return load * _STEP_NANOSECONDS + (1 + load) / 2 * sent * PLANNED.sent_nanoseconds

    chosen: list[Shape] = []
    for kind in True, False:
        if alike := [each for each in shapes if cuts_columns(each) == kind]:
            best = min(alike, key=estimate)
            chosen += next(k for k in alike if estimate(k) <= _CLOSE * estimate(best)), best
    # With labels, global columns cost padding and shorter runs, so rows alone are never hopeless.
    limit = _HOPELESS * min(map(estimate, chosen))
    rows_alone = chosen[-1] if shapes[0].sector.labels and not cuts_columns(chosen[-1]) else None
    return [each for each in dict.fromkeys(chosen) if estimate(each) <= limit or each == rows_alone]
