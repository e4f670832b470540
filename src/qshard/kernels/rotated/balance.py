"""The balance that finds damage to panels: the bits of all doubles written, less those read.

Every value that a step writes is counted once more by the step that replaces or discards it, and
moving a value changes nothing. So a program's balance is zero, modulo 2^64, unless a value has
changed in memory. It takes one integer addition a vector, where psi's checksum takes six.
"""

from typing import Any

from llvmlite import ir

from qshard.kernels.checksum import sum_of_words
from qshard.kernels.rotated.addresses import I64, LINE, load_at
from qshard.kernels.vector import instruction, splat, vector
from qshard.numerics.jit import inlined


def emit_add_bits(builder: Any, total: Any, values: Any) -> Any:
    words = ir.VectorType(I64, values.type.count)
    added = builder.add(builder.bitcast(total, words), builder.bitcast(values, words))
    return builder.bitcast(added, values.type)


@instruction(vector, vector, vector)
def add_bits(builder: Any, total: Any, values: Any) -> Any:
    """Add the lanes as integers. A total starts as `splat(0.0)`, and ends in `sum_of_words`."""
    return emit_add_bits(builder, total, values)


@inlined
def bits_of_panel(panel: int, count: int) -> int:
    total = splat(0.0)
    for string in range(count):
        total = add_bits(total, load_at(panel + LINE * string))
    bits: int = sum_of_words(total)
    return bits
