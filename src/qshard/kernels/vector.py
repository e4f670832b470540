"""An explicit vector of 8 doubles for Numba, with the same bits on every instruction set.

`+`, `-` and `*` round once each and are never contracted; `fma` is the only fused operation.
Indices count doubles. A lane mask is an integer whose bit k stands for lane k.
"""

import functools
import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic, models, overload, register_model

LANES = 8
LANE_BITS = 3

DOUBLES = ir.VectorType(ir.DoubleType(), LANES)
WORDS = ir.VectorType(ir.IntType(64), LANES)
_I32 = ir.IntType(32)

Vector = Any
"""For annotations: a value of the Numba type `vector`."""


class _VectorType(types.Type):  # type: ignore[misc]
    pass


vector = _VectorType("Vector")


@register_model(_VectorType)
class _VectorModel(models.PrimitiveModel):  # type: ignore[misc]
    def __init__(self, manager: Any, kind: Any) -> None:
        super().__init__(manager, kind, DOUBLES)


ARRAY = object()
"""In `instruction`: any contiguous array. The emitter gets a pointer to its first element."""


def instruction(result: Any, *parameters: Any) -> Callable[[Callable[..., Any]], Any]:
    """Turn `emit(builder, *llvm_values)` into a function that compiled code can call."""

    def define(emit: Callable[..., Any]) -> Any:
        def generate(context: Any, builder: Any, signature: Any, values: Any) -> Any:
            _allow_any_base(builder.function)
            operands = [
                context.make_array(kind)(context, builder, value).data
                if wanted is ARRAY
                else context.cast(builder, value, kind, wanted)
                for wanted, kind, value in zip(parameters, signature.args, values, strict=True)
            ]
            value = emit(builder, *operands)
            return context.get_dummy_value() if result is types.void else value

        def resolve(_: Any, *kinds: Any) -> Any:
            return result(*kinds), generate

        return intrinsic(functools.wraps(emit)(resolve))

    return define


def _allow_any_base(function: Any) -> None:
    """Keep the accesses that count from a null pointer, in a function and wherever it is inlined.

    LLVM may take an access's index as its base while it makes machine code. Numba inlines that
    rewritten function into callers, where an index of 0 would make the access undefined.
    """
    set.add(function.attributes, "null_pointer_is_valid")  # llvmlite's own `add` does not know it.


def call_llvm(builder: Any, name: str, result: Any, *operands: Any) -> Any:
    kind = ir.FunctionType(result, [operand.type for operand in operands])
    return builder.call(cgutils.get_or_insert_function(builder.module, kind, name), operands)


def entry_of(builder: Any, table: Any, column: int) -> Any:
    return builder.load(builder.gep(table, [ir.IntType(64)(column)]))


def vector_pointer(builder: Any, data: Any, index: Any) -> Any:
    return builder.bitcast(builder.gep(data, [index]), DOUBLES.as_pointer())


def broadcast(builder: Any, value: Any) -> Any:
    empty = ir.VectorType(value.type, LANES)(None)
    first = builder.insert_element(empty, value, _I32(0))
    return builder.shuffle_vector(first, empty, ir.VectorType(_I32, LANES)(None))


def lane_flags(builder: Any, mask: Any) -> Any:
    flags = ir.VectorType(ir.IntType(1), LANES)
    return builder.bitcast(builder.trunc(mask, ir.IntType(LANES)), flags)


def masked_store(builder: Any, pointer: Any, mask: Any, value: Any) -> None:
    flags = lane_flags(builder, mask)
    call_llvm(builder, "llvm.masked.store.v8f64.p0", ir.VoidType(), value, pointer, _I32(8), flags)


def prefetch_address(builder: Any, address: Any, locality: int, to_write: bool = False) -> None:
    pointer = builder.bitcast(address, cgutils.voidptr_t)
    hints = _I32(int(to_write)), _I32(locality), _I32(1)
    call_llvm(builder, "llvm.prefetch.p0", ir.VoidType(), pointer, *hints)


def transposed_rows(builder: Any, rows: list[Any]) -> list[Any]:
    """Emit the shuffles that turn lane j of vector i into lane i of vector j."""
    for step in 1, 2, 4:
        low = [lane - step + LANES if lane & step else lane for lane in range(LANES)]
        orders = [ir.VectorType(_I32, LANES)([k + more for k in low]) for more in (0, step)]
        rows = [
            builder.shuffle_vector(rows[row & ~step], rows[row | step], orders[bool(row & step)])
            for row in range(LANES)
        ]
    return rows


@instruction(vector, ARRAY, types.intp)
def load(builder: Any, data: Any, index: Any) -> Any:
    return builder.load(vector_pointer(builder, data, index), align=8)


@instruction(types.void, ARRAY, types.intp, vector)
def store(builder: Any, data: Any, index: Any, value: Any) -> None:
    builder.store(value, vector_pointer(builder, data, index), align=8)


@instruction(types.void, ARRAY, types.intp, vector, types.int64)
def store_lanes(builder: Any, data: Any, index: Any, value: Any, mask: Any) -> None:
    """Store the lanes in the mask, and leave the other doubles alone."""
    masked_store(builder, vector_pointer(builder, data, index), mask, value)


@instruction(types.void, ARRAY, types.intp)
def prefetch(builder: Any, data: Any, index: Any) -> None:
    """Ask for the cache line in L2. An index out of range is harmless."""
    prefetch_address(builder, builder.gep(data, [index]), 2)


@instruction(vector, types.float64)
def splat(builder: Any, value: Any) -> Any:
    return broadcast(builder, value)


@instruction(vector, vector, vector, vector)
def fma(builder: Any, a: Any, b: Any, c: Any) -> Any:
    """a * b + c, rounded once."""
    return call_llvm(builder, "llvm.fma.v8f64", DOUBLES, a, b, c)


@instruction(vector, types.int64, vector, vector)
def select(builder: Any, mask: Any, chosen: Any, other: Any) -> Any:
    return builder.select(lane_flags(builder, mask), chosen, other)


@instruction(vector, types.int64, vector)
def negate_lanes(builder: Any, mask: Any, value: Any) -> Any:
    return builder.select(lane_flags(builder, mask), builder.fneg(value), value)


@instruction(types.float64, vector)
def lane_sum(builder: Any, value: Any) -> Any:
    """Adds the lanes pairwise, in a fixed order."""
    terms = [builder.extract_element(value, _I32(lane)) for lane in range(LANES)]
    while len(terms) > 1:
        half = len(terms) // 2
        terms = [builder.fadd(a, b) for a, b in zip(terms[:half], terms[half:], strict=True)]
    return terms[0]


@instruction(types.int64, ARRAY, types.int64)
def word(builder: Any, data: Any, index: Any) -> Any:
    """Load `data.flat[index]`, without Numba's test for negative indices."""
    value = builder.load(builder.gep(data, [index]))
    return value if value.type == index.type else builder.zext(value, index.type)


def _define_operator(python_operator: Any, opcode: str) -> None:
    apply = instruction(vector, vector, vector)(
        lambda builder, a, b: getattr(builder, opcode)(a, b)
    )

    def choose(a: Any, b: Any) -> Any:
        return (lambda a, b: apply(a, b)) if a == b == vector else None

    overload(python_operator, strict=False, jit_options={"forceinline": True})(choose)


for _operator, _opcode in (operator.add, "fadd"), (operator.sub, "fsub"), (operator.mul, "fmul"):
    _define_operator(_operator, _opcode)
