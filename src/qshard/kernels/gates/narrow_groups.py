"""Register groups in loops: up to three rotations at a time go through a whole subtile.

With 16 registers, a switch for every block would cost more than the rotation that it picks. So a
group is cut into *sequences*, and each has a loop of its own. With the flips as the basis, a
sequence flips 1, 2 and 4 in turn, and only the signs are left to tell the loops apart.
"""

from collections.abc import Iterator, Sequence
from itertools import product
from typing import Any, TypeAlias

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.arrays import Floats, Ints
from qshard.kernels.gates import tables as t
from qshard.kernels.gates.block import (
    ADJOINT_ROWS,
    SLICE,
    SLICE_TYPE,
    GradientSum,
    rotated,
    rotations_on,
)
from qshard.kernels.vector import ARRAY, LANES, entry_of, instruction
from qshard.numerics.gf2 import Basis, combine, restrict, units
from qshard.numerics.jit import kernel

_Masks: TypeAlias = tuple[tuple[int, int], ...]
"""Each rotation's x and z within a block."""

_WORD = ir.IntType(64)
_BITS = 3
_ROTATIONS = rotations_on(ADJOINT_ROWS)
_IN_TURN = [[each for each in _ROTATIONS if each[0] == 1 << bit] for bit in range(_BITS)]
_FORWARD: list[_Masks] = [each for size in (1, 2, 3) for each in product(*_IN_TURN[:size])]
_ADJOINT: list[_Masks] = _FORWARD + [(each,) for each in _ROTATIONS if each[0] > 1]
"""The basis orders the gradient's sums, so the adjoint keeps the plan's and needs other flips."""
CODES = {masks: code for code, masks in enumerate(_ADJOINT, t.FIRST_SEQUENCE)}


def parts(
    registers: Sequence[int], masks: Sequence[tuple[int, int]], adjoint: bool
) -> Iterator[tuple[Sequence[int], list[int]]]:
    """Cut a group into sequences. Each rotation of a sequence has the sequence's code."""
    while masks:
        own, basis = masks[:_BITS], Basis(units(ADJOINT_ROWS - 1))
        if not adjoint:
            basis = Basis()
            basis.extend([x for x, _ in own] + units((1 << len(registers)) - 1), _BITS)
        sequence = tuple((basis.coordinates(x), restrict(z, basis.vectors)) for x, z in own)
        while sequence not in CODES:
            sequence = sequence[:-1]
        masks = masks[len(sequence) :]
        yield (
            [combine(registers, each) for each in basis.vectors],
            [CODES[sequence]] * len(sequence),
        )


def _emit_block(
    builder: Any, masks: _Masks, places: list[Any], slots: list[Any], vectors: int
) -> None:
    """The flips 1 and 2 stay within four rows, so those go first and leave registers free."""

    def at(pointer: Any, offset: int) -> Any:
        return builder.bitcast(builder.gep(pointer, [_WORD(offset)]), SLICE_TYPE.as_pointer())

    sums = [
        GradientSum(builder, at(slot, t.GRADIENTS), *each)
        for slot, each in zip(slots, masks, strict=True)
    ]
    states: list[dict[int, Any]] = [{} for _ in range(vectors)]

    def apply(number: int, rows: range) -> None:
        x, z = masks[number]
        for vector, state in enumerate(states):
            missing = (row for row in rows if row not in state)
            state |= {
                row: builder.load(at(places[row], vector * LANES), align=8) for row in missing
            }
        if vectors == 2:
            sums[number].add(rows, *states)
        tangent = builder.load(at(slots[number], t.COEFFICIENTS), align=8)
        for vector, state in enumerate(states):
            changed = rotated(builder, {row: state[row] for row in rows}, tangent, x, z)
            state |= changed
            for row, value in changed.items() if number == len(masks) - 1 else ():
                builder.store(value, at(places[row], vector * LANES), align=8)

    low = sum(x < 4 for x, _ in masks)
    for rows, number in product((range(4), range(4, 8)), range(low)):
        apply(number, rows)
    for number in range(low, len(masks)):
        apply(number, range(8))


def _emit_loop(builder: Any, masks: _Masks, vectors: int, operands: Sequence[Any]) -> None:
    """Through the blocks of a subtile, and the slices of each."""
    step, rotations, label, base, data, slot = operands
    end = builder.add(builder.shl(_WORD(1), entry_of(builder, step, t.INNER_BITS)), _WORD(1))
    with cgutils.for_range(builder, end, start=_WORD(1)) as loop:
        first, slots = builder.load(base), []
        places = [builder.mul(first, _WORD(vectors))]
        for bit in range(_BITS):
            register = entry_of(builder, step, t.REGISTERS + bit)
            places += [builder.xor(place, register) for place in places]
        for number in range(len(masks)):
            z = entry_of(builder, rotations, number * t.ROTATION_COLUMNS + t.Z)
            odd = builder.and_(builder.ctpop(builder.and_(z, builder.or_(label, first))), _WORD(1))
            side = builder.add(slot, builder.mul(odd, _WORD(LANES)))
            slots.append(builder.add(side, _WORD(number * t.SLOT)))
        with cgutils.for_range_slice(builder, _WORD(0), _WORD(LANES), _WORD(SLICE)) as (lane, _):
            lanes = builder.gep(data, [lane])
            places, slots = ([builder.gep(lanes, [at]) for at in each] for each in (places, slots))
            _emit_block(builder, masks, places, slots, vectors)
        strides = builder.gep(step, [builder.cttz(loop.index, ir.IntType(1)(1))])
        builder.store(builder.xor(first, entry_of(builder, strides, t.VECTORS)), base)


def _sequence_loops(sequences: list[_Masks], vectors: int) -> Any:
    @instruction(types.void, ARRAY, ARRAY, types.int64, types.int64, ARRAY, types.int64)
    def run(
        builder: Any, step: Any, rotations: Any, label: Any, base: Any, data: Any, slot: Any
    ) -> None:
        first = builder.mul(entry_of(builder, step, t.STEP_ROTATION), _WORD(t.ROTATION_COLUMNS))
        own, base = builder.gep(rotations, [first]), cgutils.alloca_once_value(builder, base)
        switch = builder.switch(
            entry_of(builder, own, t.CODE), done := builder.append_basic_block()
        )
        for code, masks in enumerate(sequences, t.FIRST_SEQUENCE):
            switch.add_case(code, case := builder.append_basic_block())
            builder.position_at_end(case)
            _emit_loop(builder, masks, vectors, (step, own, label, base, data, slot))
            builder.branch(done)
        builder.position_at_end(done)

    return run


_run, _undo = _sequence_loops(_FORWARD, 1), _sequence_loops(_ADJOINT, 2)


@kernel
def run_group(
    step: Ints, rotations: Ints, label: int, base: int, scratch: Floats, slot: int
) -> None:
    """On the subtile that holds `base`."""
    _run(step, rotations, label, base, scratch, slot)


@kernel
def undo_group(
    step: Ints, rotations: Ints, label: int, base: int, scratch: Floats, slot: int
) -> None:
    _undo(step, rotations, label, base, scratch, slot)
