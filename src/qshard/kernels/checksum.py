"""psi's checksum: the sum, modulo 2^64, of a word for each double. It ignores their order.

A gate kernel adds the words that it writes to psi, and subtracts those that it reads. So the
checksum follows psi through every pass and move, unless a value changes while it is stored.

Operators compute from copies of amplitudes. A copy's words are added to `Workspace.copies` when
it is made, and subtracted after its last use, which may be on another rank.
"""

from typing import Any

import numpy as np
from numba import types

from qshard.arrays import Floats
from qshard.kernels.vector import (
    DOUBLES,
    LANES,
    WORDS,
    broadcast,
    call_llvm,
    instruction,
    load,
    splat,
    vector,
)
from qshard.numerics.jit import inlined, kernel

_HALF = (1 << 32) - 1


@inlined
def word_of(value: float) -> int:
    """Both zeros give 0. The product of the halves keeps two flipped bits from cancelling."""
    bits = int(np.float64(value + 0.0).view(np.int64))
    return bits + (bits >> 32 & _HALF) * (bits & _HALF | 1)


@inlined
def change_by_copy(own: float, partner: float, new: float) -> int:
    """For a rotation that reads a copy of the partner. Each value is read once as either.

    So sound copies cancel over all ranks, and damage to a value or to its copy does not.
    """
    return word_of(new) - word_of(own) + 2 * (word_of(partner) - word_of(own))


def emit_add_words(builder: Any, total: Any, values: Any) -> Any:
    bits = builder.bitcast(builder.fadd(values, DOUBLES(None)), WORDS)
    one, shift, half = (broadcast(builder, WORDS.element(each)) for each in (1, 32, _HALF))
    halves = builder.lshr(bits, shift), builder.or_(builder.and_(bits, half), one)
    words = builder.add(bits, builder.mul(*halves))
    return builder.bitcast(builder.add(builder.bitcast(total, WORDS), words), DOUBLES)


@instruction(vector, vector, vector)
def add_words(builder: Any, total: Any, values: Any) -> Any:
    """`word_of` in each lane. The lanes of `total` hold integers, and start as `splat(0.0)`."""
    return emit_add_words(builder, total, values)


@instruction(types.int64, vector)
def sum_of_words(builder: Any, total: Any) -> Any:
    words = builder.bitcast(total, WORDS)
    return call_llvm(builder, "llvm.vector.reduce.add.v8i64", WORDS.element, words)


@kernel
def checksum_of_vectors(values: Floats) -> int:
    """Their number is a multiple of `LANES`."""
    total = splat(0.0)
    for index in range(0, len(values), LANES):
        total = add_words(total, load(values, index))
    checksum: int = sum_of_words(total)
    return checksum
