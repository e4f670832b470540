"""Register groups with AVX-512: 16 vectors stay in registers through any sequence of rotations.

A switch picks each rotation's code, in which the registers that it pairs are constants.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import models, register_model

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import parity, trailing_zeros
from qshard.kernels.gates import tables as t
from qshard.kernels.gates.block import (
    ADJOINT_ROWS,
    SLICE_TYPE,
    GradientSum,
    rotated,
    rotations_on,
    slice_pointer,
)
from qshard.kernels.vector import ARRAY, LANES, instruction, word
from qshard.numerics.jit import inlined, kernel

_ROWS = 16
_WORD = ir.IntType(64)
_OFFSETS = types.UniTuple(types.int64, 4)


class _BlockType(types.Type):  # type: ignore[misc]
    """Numba's type for a block of vectors."""


_block = _BlockType("Block")


@register_model(_BlockType)
class _BlockModel(models.PrimitiveModel):  # type: ignore[misc]
    """Its representation in LLVM: an array value, which needs no memory."""

    def __init__(self, manager: Any, kind: Any) -> None:
        super().__init__(manager, kind, ir.ArrayType(SLICE_TYPE, _ROWS))


def parts(
    registers: Sequence[int], masks: Sequence[tuple[int, int]], adjoint: bool
) -> Iterator[tuple[Sequence[int], list[int]]]:
    """Keep a group whole. Each rotation's code is its case of the switch."""
    yield registers, [x * _ROWS + z for x, z in masks]


def _pointers(builder: Any, data: Any, base: Any, offsets: Any) -> list[tuple[int, Any]]:
    """In Gray code order. The base is hidden from LLVM, which would keep them all on the stack."""
    hide = ir.InlineAsm(ir.FunctionType(_WORD, [_WORD]), "", "=r,0", side_effect=True)
    index = builder.call(hide, [base])
    pointers = [(0, slice_pointer(builder, data, index))]
    for count in range(1, _ROWS):
        index = builder.xor(
            index, builder.extract_value(offsets, (count & -count).bit_length() - 1)
        )
        pointers.append((count ^ (count >> 1), slice_pointer(builder, data, index)))
    return pointers


@instruction(_block, ARRAY, types.int64, _OFFSETS)
def _load_block(builder: Any, data: Any, base: Any, offsets: Any) -> Any:
    """Vector i is at `base` xor the offsets that the bits of i choose."""
    rows = {row: builder.load(at, align=8) for row, at in _pointers(builder, data, base, offsets)}
    return cgutils.pack_array(builder, [rows[row] for row in range(_ROWS)])


@instruction(types.void, ARRAY, types.int64, _OFFSETS, _block)
def _store_block(builder: Any, data: Any, base: Any, offsets: Any, block: Any) -> None:
    for row, at in _pointers(builder, data, base, offsets):
        builder.store(builder.extract_value(block, row), at, align=8)


def _switch(builder: Any, code: Any, size: int, emit: Callable[[int, int], dict[int, Any]]) -> Any:
    """One case for each rotation on `size` vectors."""
    invalid, after = builder.append_basic_block(), builder.append_basic_block()
    switch, results = builder.switch(code, invalid), []
    for x, z in rotations_on(size):
        case = builder.append_basic_block()
        switch.add_case(x * _ROWS + z, case)
        builder.position_at_end(case)
        results.append((emit(x, z), case))
        builder.branch(after)
    builder.position_at_end(invalid)
    builder.unreachable()
    builder.position_at_end(after)
    merged = [builder.phi(SLICE_TYPE) for _ in range(_ROWS)]
    for rows, case in results:
        for row, phi in enumerate(merged):
            phi.add_incoming(rows[row], case)
    return cgutils.pack_array(builder, merged)


@instruction(_block, _block, types.int64, ARRAY, types.int64)
def _rotate(builder: Any, block: Any, code: Any, data: Any, index: Any) -> Any:
    """The tangent is the vector at `index`."""
    rows = dict(enumerate(cgutils.unpack_tuple(builder, block, _ROWS)))
    tangent = builder.load(slice_pointer(builder, data, index), align=8)
    return _switch(builder, code, _ROWS, lambda x, z: rotated(builder, rows, tangent, x, z))


@instruction(_block, _block, types.int64, ARRAY, types.int64, types.int64)
def _rotate_adjoint(builder: Any, block: Any, code: Any, data: Any, index: Any, total: Any) -> Any:
    """Add the gradient to the vector at `total`, and then rotate. The block is psi and then lam."""
    rows = dict(enumerate(cgutils.unpack_tuple(builder, block, _ROWS)))
    lam = {row: rows[ADJOINT_ROWS + row] for row in range(ADJOINT_ROWS)}
    tangent = builder.load(slice_pointer(builder, data, index), align=8)
    total = slice_pointer(builder, data, total)

    def emit(x: int, z: int) -> dict[int, Any]:
        GradientSum(builder, total, x, z).add(range(ADJOINT_ROWS), rows, lam)
        return rotated(builder, rows, tangent, x, z)

    return _switch(builder, code, ADJOINT_ROWS, emit)


@inlined
def _on_subtile(
    step: Ints, rotations: Ints, label: int, base: int, scratch: Floats, slots: int, vectors: int
) -> None:
    first = t.REGISTERS
    offsets = step[first], step[first + 1], step[first + 2], step[first + 3]
    start = t.ROTATION_COLUMNS * step[t.STEP_ROTATION]
    end = t.ROTATION_COLUMNS * step[t.STEP_END_ROTATION]
    for count in range(1, (1 << step[t.INNER_BITS]) + 1):
        block, rotation, slot = _load_block(scratch, vectors * base, offsets), start, slots
        while rotation != end:
            code = word(rotations, rotation + t.CODE)
            side = slot + LANES * parity(word(rotations, rotation + t.Z) & (label | base))
            if vectors == 1:
                block = _rotate(block, code, scratch, side + t.COEFFICIENTS)
            else:
                places = side + t.COEFFICIENTS, side + t.GRADIENTS
                block = _rotate_adjoint(block, code, scratch, places[0], places[1])
            rotation, slot = rotation + t.ROTATION_COLUMNS, slot + t.SLOT
        _store_block(scratch, vectors * base, offsets, block)
        base ^= word(step, t.VECTORS + trailing_zeros(count))


@kernel
def run_group(
    step: Ints, rotations: Ints, label: int, base: int, scratch: Floats, slot: int
) -> None:
    """On the subtile that holds `base`."""
    _on_subtile(step, rotations, label, base, scratch, slot, 1)


@kernel
def undo_group(
    step: Ints, rotations: Ints, label: int, base: int, scratch: Floats, slot: int
) -> None:
    _on_subtile(step, rotations, label, base, scratch, slot, 2)
