"""Turns a panel by layers of 45-degree rotations, in place.

Up to signs, a layer is a Walsh-Hadamard transform on each orbit of strings. That is symmetric, so
the way back takes the same runs in reverse, with the signs before and after exchanged.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.registers import WIDE
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import (
    F64,
    I32,
    I64,
    LINE,
    emit_load,
    emit_store,
    store_at,
    word_at,
)
from qshard.kernels.rotated.balance import emit_add_bits
from qshard.kernels.rotated.cases import cases
from qshard.kernels.vector import LANES, call_llvm, instruction, negate_lanes, splat
from qshard.numerics.jit import inlined

_PART = ir.VectorType(F64, LANES if WIDE else LANES // 2)
"""Sixteen of these fit the registers."""
_ROOT_ABOVE, _ROOT_BELOW = 0.7071067811865476, 0.7071067811865475
"""The doubles around sqrt(1/2). With one for each way, a round trip keeps the norm best."""
_LANES_BEFORE, _LANES_AFTER = 0b1010, 0b1100
"""An entry's flags pick one of four factors. These are the ones in which each flag is set."""


def _emit_entry(builder: Any, entries: Any, member: int, factors: Any) -> tuple[Any, Any]:
    """Return a member's offset, and its factor in all lanes."""
    entry = emit_load(builder, I32, entries, 4 * member)
    factor = emit_load(builder, F64, factors, builder.and_(entry, I64(LINE - 1)))
    first = builder.insert_element(_PART(None), factor, I32(0))
    spread = builder.shuffle_vector(first, first, ir.VectorType(I32, _PART.count)(None))
    return builder.and_(entry, I64(-LINE)), spread


def _emit_orbit(
    builder: Any, bits: int, panel: Any, entries: Any, factors: Any, totals: list[Any]
) -> None:
    """Transform one orbit, and add the bits that are read and written to the two totals."""
    read, written = map(builder.load, totals)
    values = []
    for member in range(1 << bits):
        offset, factor = _emit_entry(builder, entries, member, factors)
        value = emit_load(builder, _PART, panel, offset)
        read = emit_add_bits(builder, read, value)
        if member % 2 == 0:
            scaled = builder.fmul(value, factor)
            continue
        for signed in factor, builder.fneg(factor):
            name = f"llvm.fma.v{_PART.count}f64"
            values.append(call_llvm(builder, name, _PART, signed, value, scaled))
    for step in (1 << bit for bit in range(1, bits)):
        for low in (member for member in range(1 << bits) if not member & step):
            pair = values[low], values[low + step]
            values[low], values[low + step] = builder.fadd(*pair), builder.fsub(*pair)
    for member, value in enumerate(values):
        offset, sign = _emit_entry(builder, entries, member, builder.add(factors, I64(LINE)))
        result = builder.fmul(value, sign)
        emit_store(builder, result, panel, offset)
        written = emit_add_bits(builder, written, result)
    builder.store(read, totals[0])
    builder.store(written, totals[1])


@instruction(types.int64, *[types.int64] * 5)
def _transform(builder: Any, bits: Any, orbits: Any, panel: Any, entries: Any, factors: Any) -> Any:
    """Transform the orbits of a run, and return the balance."""
    totals = [cgutils.alloca_once_value(builder, _PART(None)) for _ in range(2)]
    for known in cases(builder, bits, range(1, at.MOST_BUTTERFLY_BITS + 1)):
        with cgutils.for_range(builder, orbits) as orbit:
            own = builder.add(entries, builder.mul(orbit.index, I64(4 << known)))
            for part in range(0, LINE, 8 * _PART.count):
                _emit_orbit(builder, known, builder.add(panel, I64(part)), own, factors, totals)
    words = ir.VectorType(I64, _PART.count)
    read, written = (builder.bitcast(builder.load(total), words) for total in totals)
    name = f"llvm.vector.reduce.add.v{_PART.count}i64"
    return call_llvm(builder, name, I64, builder.sub(written, read))


@inlined
def turn(panel: int, runs: int, count: int, entries: int, goes_back: int, spare: int) -> int:
    """Apply so many runs, and return the balance."""
    before, after = (_LANES_AFTER, _LANES_BEFORE) if goes_back else (_LANES_BEFORE, _LANES_AFTER)
    root, balance = _ROOT_BELOW if goes_back else _ROOT_ABOVE, 0
    store_at(spare + LINE, negate_lanes(after, splat(1.0)))
    for number in range(count):
        run = runs + 8 * at.RUN_WORDS * (count - 1 - number if goes_back else number)
        halvings = word_at(run, at.RUN_HALVINGS)
        scale = (root if halvings & 1 else 1.0) / (1 << (halvings >> 1))
        store_at(spare, negate_lanes(before, splat(scale)))
        bits, orbits = word_at(run, at.RUN_BITS), word_at(run, at.RUN_ORBITS)
        balance += _transform(bits, orbits, panel, entries + word_at(run, at.RUN_ENTRIES), spare)
    return balance
