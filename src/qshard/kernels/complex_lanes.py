"""Complex numbers in vector lanes, with the same roundings on every instruction set."""

from typing import Any

from qshard.arrays import Floats
from qshard.kernels.vector import (
    LANES,
    Vector,
    fma,
    instruction,
    load,
    negate_lanes,
    splat,
    store,
    vector,
)
from qshard.numerics.jit import inlined

Complex = tuple[Vector, Vector]
"""The real parts of all lanes, and their imaginary parts."""


@instruction(vector, vector, vector)
def _quotient(builder: Any, a: Any, b: Any) -> Any:
    return builder.fdiv(a, b)


@inlined
def read(data: Floats, at: int, apart: int = LANES) -> Complex:
    """Load a number whose imaginary part lies so far `apart` from its real part."""
    return load(data, at), load(data, at + apart)


@inlined
def write(data: Floats, at: int, value: Complex, apart: int = LANES) -> None:
    store(data, at, value[0])
    store(data, at + apart, value[1])


@inlined
def times(a: Complex, b: Complex) -> Complex:
    return fma(negate_lanes(-1, a[1]), b[1], a[0] * b[0]), fma(a[1], b[0], a[0] * b[1])


@inlined
def conjugate(a: Complex) -> Complex:
    return a[0], negate_lanes(-1, a[1])


@inlined
def inverse(a: Complex) -> Complex:
    square = fma(a[1], a[1], a[0] * a[0])
    return conjugate((_quotient(a[0], square), _quotient(a[1], square)))


@inlined
def scaled(a: Complex, factor: float) -> Complex:
    return splat(factor) * a[0], splat(factor) * a[1]


@inlined
def signed(negative: int, a: Complex) -> Complex:
    """Negate the lanes in a mask."""
    return negate_lanes(negative, a[0]), negate_lanes(negative, a[1])
