"""The packer's codec for any doubles: it leaves out the exponent bits that neighbours share.

A word's *order* is the highest eight bits of its exponent. If those of a *group* of 13 vectors lie
within 8 of each other, their largest and each word's lowest three say all. The five bits that this
frees in each lane of 12 vectors take that lane of the 13th. See journal/narrowing.md.
"""

from functools import partial, reduce
from typing import Any

from llvmlite import ir
from numba import types

from qshard.kernels.movement.instructions import pointer_to
from qshard.kernels.vector import LANES, WORDS, broadcast, call_llvm, instruction

_CARRIERS, _FREED_BITS = 12, 5
GROUP_WORDS, PACKED_WORDS = LANES * (_CARRIERS + 1), LANES * _CARRIERS
_ORDER_BIT, _FREED_BIT, _SIGN_BIT = 55, 58, 63
_FREED = ((1 << _FREED_BITS) - 1) << _FREED_BIT
_KEPT, _SIGN = (1 << _FREED_BIT) - 1, -(1 << _SIGN_BIT)
_WIDEST_SPREAD = (1 << (_FREED_BIT - _ORDER_BIT)) - 1
_I32, _I64, _int = ir.IntType(32), ir.IntType(64), types.int64
_HALVES = ir.VectorType(_I32, 2 * LANES)


def _splat(word: int) -> Any:
    return WORDS([word] * LANES)


def _vector_at(builder: Any, address: Any, number: int) -> Any:
    return pointer_to(builder, builder.add(address, _I64(LANES * number)), WORDS)


def _load(builder: Any, address: Any, number: int) -> Any:
    return builder.load(_vector_at(builder, address, number), align=8)


def _store(builder: Any, address: Any, number: int, words: Any) -> None:
    builder.store(words, _vector_at(builder, address, number), align=8)


def _with_freed(builder: Any, words: Any, others: Any) -> Any:
    """Return the words with the freed bits of the others."""
    return builder.or_(builder.and_(words, _splat(~_FREED)), builder.and_(others, _splat(_FREED)))


@instruction(_int, _int)
def code_of_group(builder: Any, address: Any) -> Any:
    """Return the group's largest order, or 0 if the others lie too far below it."""
    orders = [
        builder.bitcast(builder.and_(words, _splat(0xFF << _ORDER_BIT)), _HALVES)
        for words in map(partial(_load, builder, address), range(_CARRIERS + 1))
    ]

    def extreme(name: str) -> Any:
        """AVX2 can only compare halves of words."""
        by_lane = reduce(partial(call_llvm, builder, f"llvm.{name}.v16i32", _HALVES), orders)
        lanes = builder.lshr(builder.bitcast(by_lane, WORDS), _splat(_ORDER_BIT))
        short = builder.trunc(lanes, ir.VectorType(_I32, LANES))
        found = call_llvm(builder, f"llvm.vector.reduce.{name}.v8i32", _I32, short)
        return builder.zext(found, _I64)

    largest = extreme("umax")
    fits = builder.icmp_unsigned("<=", builder.sub(largest, extreme("umin")), _I64(_WIDEST_SPREAD))
    return builder.select(fits, largest, _I64(0))


@instruction(types.void, _int, _int)
def encode_group(builder: Any, source: Any, target: Any) -> None:
    """The target may overlap the source, if it does not lie behind it."""
    last = _load(builder, source, _CARRIERS)
    sign = builder.lshr(builder.and_(last, _splat(_SIGN)), _splat(_FREED_BITS))
    carried = builder.or_(builder.and_(last, _splat(_KEPT)), sign)
    for number in range(_CARRIERS):
        share = builder.shl(carried, _splat(_FREED_BIT - _FREED_BITS * number))
        _store(builder, target, number, _with_freed(builder, _load(builder, source, number), share))


@instruction(types.void, _int, _int, _int)
def decode_group(builder: Any, source: Any, target: Any, code: Any) -> None:
    """The target may overlap the source, if it does not lie before it."""
    least_order = builder.sub(code, _I64(_WIDEST_SPREAD))
    least = broadcast(builder, builder.shl(least_order, _I64(_ORDER_BIT)))

    def restored(words: Any) -> Any:
        above_least = builder.and_(builder.sub(words, least), _splat(_KEPT))
        return _with_freed(builder, words, builder.add(least, above_least))

    carried = _splat(0)
    for number in reversed(range(_CARRIERS)):
        words = _load(builder, source, number)
        share = builder.and_(words, _splat(_FREED))
        share = builder.lshr(share, _splat(_FREED_BIT - _FREED_BITS * number))
        carried = builder.or_(carried, share)
        _store(builder, target, number, restored(words))
    sign = builder.and_(builder.shl(carried, _splat(_FREED_BITS)), _splat(_SIGN))
    _store(builder, target, _CARRIERS, restored(builder.or_(carried, sign)))
