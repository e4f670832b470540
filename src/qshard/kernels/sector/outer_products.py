"""The innermost loop of the density kernel: sums of products that do not depend on their order.

A sum starts at `ORIGIN` and stays between 2 and 4, so each multiply-add rounds its product to a
multiple of 2^-51, whatever the sum holds. Only a tie would go by the sum's last bit, and a product
of two odd mantissas that is below 1 is never a tie.
"""

from itertools import product
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.registers import WIDE
from qshard.kernels.vector import (
    ARRAY,
    DOUBLES,
    LANES,
    broadcast,
    call_llvm,
    instruction,
    vector_pointer,
)

ORIGIN = 3.0
TILE_ROWS, TILE_VECTORS = (9, 3) if WIDE else (6, 1)
"""The most doubles of the bra and vectors of the ket whose sums fit the registers."""
CHUNK_BITS = 7
"""The lowest bits of an entry give its row in a chunk."""

_I64 = ir.IntType(64)


@instruction(types.void, types.intp, types.intp, *[ARRAY, types.intp] * 4)
def add_outer_products(
    builder: Any,
    height: Any,
    width: Any,
    sums: Any,
    sums_stride: Any,
    bra: Any,
    bra_stride: Any,
    ket: Any,
    ket_stride: Any,
    entries: Any,
    length: Any,
) -> None:
    """Add, for each entry's row, `height` doubles of the bra times `width` vectors of the ket."""
    registers = [cgutils.alloca_once(builder, DOUBLES) for _ in range(TILE_ROWS * TILE_VECTORS)]
    done = builder.append_basic_block("done")
    switch = builder.switch(builder.add(builder.mul(height, _I64(TILE_VECTORS)), width), done)
    for rows, vectors in product(range(1, TILE_ROWS + 1), range(1, TILE_VECTORS + 1)):
        case = builder.append_basic_block(f"tile_{rows}_{vectors}")
        switch.add_case(_I64(rows * TILE_VECTORS + vectors), case)
        builder.position_at_end(case)
        lanes = [_I64(LANES * k) for k in range(vectors)]
        lines = [builder.gep(sums, [builder.mul(_I64(x), sums_stride)]) for x in range(rows)]
        places = [vector_pointer(builder, line, lane) for line in lines for lane in lanes]
        for place, register in zip(places, registers, strict=False):
            builder.store(builder.load(place, align=8), register)
        with cgutils.for_range(builder, length) as loop:
            entry = builder.zext(builder.load(builder.gep(entries, [loop.index])), _I64)
            row = builder.and_(entry, _I64((1 << CHUNK_BITS) - 1))
            bra_row = builder.gep(bra, [builder.mul(row, bra_stride)])
            ket_row = builder.gep(ket, [builder.mul(row, ket_stride)])
            values = [builder.load(vector_pointer(builder, ket_row, at), align=8) for at in lanes]
            for x in range(rows):
                factor = broadcast(builder, builder.load(builder.gep(bra_row, [_I64(x)])))
                for value, register in zip(values, registers[x * vectors :], strict=False):
                    terms = factor, value, builder.load(register)
                    builder.store(call_llvm(builder, "llvm.fma.v8f64", DOUBLES, *terms), register)
        for place, register in zip(places, registers, strict=False):
            builder.store(builder.load(register), place, align=8)
        builder.branch(done)
    builder.position_at_end(done)
