"""Turns a panel by layers of 45-degree rotations, in place.

Up to signs, a layer is a Walsh-Hadamard transform on each orbit of strings.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import (
    F64,
    I32,
    I64,
    LINE,
    emit_load,
    emit_store,
    pointer_to,
    store_at,
    word_at,
)
from qshard.kernels.rotated.balance import emit_add_bits
from qshard.kernels.rotated.cases import cases
from qshard.kernels.rotated.parts import PART, PART_OFFSETS, emit_fma, emit_spread
from qshard.kernels.vector import call_llvm, instruction, negate_lanes, prefetch_address, splat
from qshard.numerics.jit import inlined

_ROOT_ABOVE, _ROOT_BELOW = 0.7071067811865476, 0.7071067811865475
"""The doubles around sqrt(1/2). With one for each way, a round trip keeps the norm best."""
_LANES_BEFORE, _LANES_AFTER = 0b1010, 0b1100
"""An entry's flags pick one of four factors. These are the ones in which each flag is set."""


def _emit_entry(builder: Any, entries: Any, member: int, factors: Any) -> tuple[Any, Any]:
    """Return a member's offset, and its factor in all lanes."""
    entry = emit_load(builder, I32, entries, 4 * member)
    factor = emit_load(builder, F64, factors, builder.and_(entry, I64(LINE - 1)))
    return builder.and_(entry, I64(-LINE)), emit_spread(builder, factor)


def _emit_butterflies(
    builder: Any, bits: int, panel: Any, entries: Any, factors: Any, read: Any
) -> list[Any]:
    """Return the transform of one orbit, and add the bits that are read to a total."""
    values, total = [], builder.load(read)
    for member in range(1 << bits):
        offset, factor = _emit_entry(builder, entries, member, factors)
        value = emit_load(builder, PART, panel, offset)
        total = emit_add_bits(builder, total, value)
        if member % 2 == 0:
            scaled = builder.fmul(value, factor)
        else:
            values += [
                emit_fma(builder, own, value, scaled) for own in (factor, builder.fneg(factor))
            ]
    for step in (1 << bit for bit in range(1, bits)):
        for low in (member for member in range(1 << bits) if not member & step):
            pair = values[low], values[low + step]
            values[low], values[low + step] = builder.fadd(*pair), builder.fsub(*pair)
    builder.store(total, read)
    return values


def _emit_results(
    builder: Any, values: list[Any], panel: Any, entries: Any, signs: Any, written: Any
) -> None:
    """Store an orbit, with its signs unless there are none, and add its bits to a total."""
    total = builder.load(written)
    for member, value in enumerate(values):
        offset, sign = _emit_entry(builder, entries, member, signs or panel)
        result = builder.fmul(value, sign) if signs else value
        emit_store(builder, result, panel, offset)
        total = emit_add_bits(builder, total, result)
    builder.store(total, written)


@instruction(types.int64, *[types.int64] * 4)
def _transform(builder: Any, run: Any, panel: Any, entries: Any, factors: Any) -> Any:
    """Transform the orbits of a run, and return the balance."""
    wanted = at.RUN_BITS, at.RUN_SETTLES, at.RUN_ORBITS, at.RUN_FETCHES
    size, settles, orbits, fetches = (emit_load(builder, I64, run, 8 * word) for word in wanted)
    kind = builder.add(builder.add(size, size), settles)
    read, written = (cgutils.alloca_once_value(builder, PART(None)) for _ in range(2))
    for known in cases(builder, kind, range(2, 2 * at.MOST_BUTTERFLY_BITS + 2)):
        bits, signs = known // 2, builder.add(factors, I64(LINE)) if known % 2 else None
        with cgutils.for_range(builder, orbits) as orbit:
            own = builder.add(entries, builder.mul(orbit.index, I64(4 << bits)))
            with builder.if_then(cgutils.is_not_null(builder, fetches)):
                for member in range(at.TURN_AHEAD, at.TURN_AHEAD + (1 << bits)):
                    coming = emit_load(builder, I32, own, 4 * member)
                    prefetch_address(builder, pointer_to(builder, F64, panel, coming), 3)
            for part in (builder.add(panel, I64(offset)) for offset in PART_OFFSETS):
                values = _emit_butterflies(builder, bits, part, own, factors, read)
                _emit_results(builder, values, part, own, signs, written)
    words = ir.VectorType(I64, PART.count)
    change = builder.sub(*(builder.bitcast(builder.load(own), words) for own in (written, read)))
    return call_llvm(builder, f"llvm.vector.reduce.add.v{PART.count}i64", I64, change)


@inlined
def turn(panel: int, runs: int, count: int, entries: int, goes_back: int, spare: int) -> int:
    """Apply so many runs, and return the balance."""
    root, balance = _ROOT_BELOW if goes_back else _ROOT_ABOVE, 0
    store_at(spare + LINE, negate_lanes(_LANES_AFTER, splat(1.0)))
    for number in range(count):
        run = runs + 8 * at.RUN_WORDS * number
        halvings = word_at(run, at.RUN_HALVINGS)
        scale = (root if halvings & 1 else 1.0) / (1 << (halvings >> 1))
        store_at(spare, negate_lanes(_LANES_BEFORE, splat(scale)))
        balance += _transform(run, panel, entries + word_at(run, at.RUN_ENTRIES), spare)
    return balance
