"""Emits arithmetic on as many lanes as one register holds. Lanes never mix, so bits stay alike."""

from typing import Any

from llvmlite import ir

from qshard.kernels.registers import HAS_AVX2, WIDE
from qshard.kernels.rotated.addresses import F64, I32, LINE
from qshard.kernels.vector import LANES, call_llvm

PART = ir.VectorType(F64, LANES if WIDE else LANES // 2)
PART_OFFSETS = range(0, LINE, 8 * PART.count)


def emit_spread(builder: Any, value: Any) -> Any:
    first = builder.insert_element(PART(None), value, I32(0))
    return builder.shuffle_vector(first, first, ir.VectorType(I32, PART.count)(None))


def emit_fma(builder: Any, a: Any, b: Any, c: Any) -> Any:
    return call_llvm(builder, f"llvm.fma.v{PART.count}f64", PART, a, b, c)


def emit_in_order(builder: Any, value: Any) -> Any:
    """Pin a value's place among the instructions. LLVM would sort them into long chains."""
    if not HAS_AVX2:
        return value
    return builder.asm(ir.FunctionType(PART, [PART]), "", "=v,0", [value], True)
