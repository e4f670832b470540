"""Loads and stores at addresses in bytes, by which a program names its panels and tables."""

from typing import Any

from llvmlite import ir
from numba import types

from qshard.kernels.vector import ARRAY, DOUBLES, LANES, instruction, prefetch_address, vector

LINE = 8 * LANES
"""The bytes of one vector."""
I8, I16, I32, I64 = map(ir.IntType, (8, 16, 32, 64))
F64 = ir.DoubleType()


def pointer_to(builder: Any, kind: Any, address: Any, *offsets: Any) -> Any:
    """Emit a pointer that lies some bytes past an address. Offsets may be Python integers."""
    pointer = builder.inttoptr(address, I8.as_pointer())
    for offset in offsets:
        pointer = builder.gep(pointer, [I64(offset) if isinstance(offset, int) else offset])
    return builder.bitcast(pointer, kind.as_pointer())


def emit_load(builder: Any, kind: Any, address: Any, *offsets: Any) -> Any:
    """Emit a load. Short integers are widened without a sign."""
    value = builder.load(pointer_to(builder, kind, address, *offsets), align=1)
    return builder.zext(value, I64) if kind in (I8, I16, I32) else value


def emit_store(builder: Any, value: Any, address: Any, *offsets: Any) -> None:
    builder.store(value, pointer_to(builder, value.type, address, *offsets), align=1)


def emit_opaque(builder: Any, word: Any) -> Any:
    """Hide how an integer was made, so that LLVM keeps it in one register as it is."""
    return builder.asm(ir.FunctionType(I64, [I64]), "", "=r,0", [word], False)


def _table_reader(result: Any, kind: Any, size: int) -> Any:
    def read(builder: Any, table: Any, index: Any) -> Any:
        return emit_load(builder, kind, table, builder.mul(index, I64(size)))

    return instruction(result, types.int64, types.int64)(read)


short_at = _table_reader(types.int64, I16, 2)
entry_at = _table_reader(types.int64, I32, 4)
word_at = _table_reader(types.int64, I64, 8)
double_at = _table_reader(types.float64, F64, 8)


@instruction(types.int64, ARRAY)
def address_of(builder: Any, data: Any) -> Any:
    return builder.ptrtoint(data, I64)


@instruction(vector, types.int64)
def load_at(builder: Any, address: Any) -> Any:
    return emit_load(builder, DOUBLES, address)


@instruction(types.void, types.int64, vector)
def store_at(builder: Any, address: Any, value: Any) -> None:
    emit_store(builder, value, address)


@instruction(types.void, types.int64, types.int64)
def set_word(builder: Any, address: Any, value: Any) -> None:
    emit_store(builder, value, address)


@instruction(types.void, types.int64)
def prefetch_at(builder: Any, address: Any) -> None:
    """Ask for a cache line in L2. Any address is harmless."""
    prefetch_address(builder, pointer_to(builder, F64, address), 2)
