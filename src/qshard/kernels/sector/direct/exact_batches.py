"""Adding many terms to an exact sum, eight at a time, with the result of adding them one by one.

Each term is cut into whole numbers of 42 bits, down to 2^-144, where `accumulate` cuts it off too.
Those of a batch add up without rounding.
"""

from typing import Any

from qshard.arrays import Floats, Ints
from qshard.kernels.vector import (
    DOUBLES,
    LANES,
    Vector,
    call_llvm,
    fma,
    instruction,
    lane_sum,
    load,
    splat,
    store,
    vector,
)
from qshard.numerics.exact import accumulate
from qshard.numerics.jit import inlined

BATCH_TERMS = 1024
_UNITS = tuple(2.0 ** (42 * digit - 144) for digit in (4, 3, 2, 1, 0))


@instruction(vector, vector)
def _truncated(builder: Any, value: Any) -> Any:
    return call_llvm(builder, "llvm.trunc.v8f64", DOUBLES, value)


@inlined
def _split(rest: Vector, total: Vector, unit: float) -> tuple[Vector, Vector]:
    digits = _truncated(rest * splat(1 / unit))
    return fma(digits, splat(-unit), rest), total + digits


@inlined
def accumulate_batch(total: Ints, terms: Floats, count: int) -> None:
    """The first `count` terms, at most a batch. A vector's room after them is overwritten."""
    store(terms, count, splat(0.0))
    a = b = c = d = e = splat(0.0)
    for index in range(0, count, LANES):
        rest, a = _split(load(terms, index), a, _UNITS[0])
        rest, b = _split(rest, b, _UNITS[1])
        rest, c = _split(rest, c, _UNITS[2])
        rest, d = _split(rest, d, _UNITS[3])
        rest, e = _split(rest, e, _UNITS[4])
    sums = lane_sum(a), lane_sum(b), lane_sum(c), lane_sum(d), lane_sum(e)
    for digit in range(len(_UNITS)):
        accumulate(total, sums[digit] * _UNITS[digit])
