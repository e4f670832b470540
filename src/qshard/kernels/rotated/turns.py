"""Turns a panel by layers of 45-degree rotations, in place.

Up to signs, a layer is a Walsh-Hadamard transform on each orbit of strings.
"""

from collections.abc import Iterator
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import (
    F64,
    I8,
    I32,
    I64,
    LINE,
    emit_load,
    emit_opaque,
    emit_store,
    pointer_to,
    store_at,
    word_at,
)
from qshard.kernels.rotated.balance import emit_add_bits
from qshard.kernels.rotated.cases import cases
from qshard.kernels.rotated.parts import PART, PART_OFFSETS, emit_fma, emit_in_order, emit_spread
from qshard.kernels.vector import call_llvm, instruction, negate_lanes, prefetch_address, splat
from qshard.numerics.jit import inlined

_ROOT_ABOVE, _ROOT_BELOW = 0.7071067811865476, 0.7071067811865475
"""The doubles around sqrt(1/2). With one for each way, a round trip keeps the norm best."""
_MOST_HELD_BITS = 4
"""An orbit of more bits takes two rounds, and waits in a buffer between them."""
_SIGNS_AT, _BUFFER_AT = LINE, 2 * LINE


class _OrbitLoop:
    """Emits the transforms of a run's orbits. `spare` starts with its scale and minus that."""

    def __init__(self, builder: Any, panel: Any, spare: Any, fetches: Any) -> None:
        self._builder, self._panel, self._spare = builder, panel, spare
        self._fetches = fetches
        self._totals = [cgutils.alloca_once_value(builder, PART(None)) for _ in range(2)]

    def transform(self, bits: int, settles: bool, entries: Any) -> None:
        builder = self._builder
        if bits <= _MOST_HELD_BITS:
            self._prefetch(entries, 1 << bits)
            for part in PART_OFFSETS:
                self._give(self._take(entries, 1 << bits, part), entries, 1, part, settles)
            return
        width, height = 1 << (bits + 1) // 2, 1 << bits // 2
        for own, buffer in self._groups(entries, height, width):
            self._prefetch(own, width)
            for part in PART_OFFSETS:
                for member, value in enumerate(self._take(own, width, part)):
                    emit_store(builder, value, buffer, LINE * member + part)
        for own, buffer in self._groups(entries, width, 1):
            for part in PART_OFFSETS:
                places = range(part, LINE << bits, LINE * width)
                values = [emit_load(builder, PART, buffer, place) for place in places]
                self._give(self._butterflies(values, 1), own, width, part, settles)

    def balance(self) -> Any:
        builder, words = self._builder, ir.VectorType(I64, PART.count)
        read, written = (builder.bitcast(builder.load(total), words) for total in self._totals)
        name = f"llvm.vector.reduce.add.v{PART.count}i64"
        return call_llvm(builder, name, I64, builder.sub(written, read))

    def _groups(self, entries: Any, count: int, stride: int) -> Iterator[tuple[Any, Any]]:
        """Emit a loop that LLVM cannot unroll. Yield a group's entries and its buffer."""
        builder = self._builder
        with cgutils.for_range(builder, emit_opaque(builder, I64(count))) as group:
            first = builder.mul(group.index, I64(stride))
            own = builder.add(entries, builder.mul(first, I64(at.TURN_ENTRY_BYTES)))
            place = builder.add(I64(_BUFFER_AT), builder.mul(first, I64(LINE)))
            yield own, builder.add(self._spare, place)

    def _take(self, entries: Any, count: int, part: int) -> list[Any]:
        """Return the transform of some strings, each times its sign before and the scale."""
        builder, values = self._builder, []
        for member in range(count):
            entry = at.TURN_ENTRY_BYTES * member
            offset = emit_load(builder, I32, entries, entry)
            value = self._counted(0, emit_load(builder, PART, self._panel, offset, part))
            factor = self._factor(entries, entry + at.SIGN_BEFORE, 0)
            if member % 2 == 0:
                scaled = builder.fmul(value, factor)
            else:
                values.append(emit_fma(builder, factor, value, scaled))
                values.append(emit_fma(builder, builder.fneg(factor), value, scaled))
        return self._butterflies(values, 2)

    def _butterflies(self, values: list[Any], step: int) -> list[Any]:
        """Finish a transform, from the members that lie `step` apart on."""
        while step < len(values):
            for low in (member for member in range(len(values)) if not member & step):
                pair = values[low], values[low + step]
                values[low], values[low + step] = (
                    self._builder.fadd(*pair),
                    self._builder.fsub(*pair),
                )
            step *= 2
        return values

    def _give(self, values: list[Any], entries: Any, stride: int, part: int, settles: bool) -> None:
        builder = self._builder
        for member, value in enumerate(values):
            entry, result = at.TURN_ENTRY_BYTES * stride * member, value
            if settles:
                result = builder.fmul(
                    value, self._factor(entries, entry + at.SIGN_AFTER, _SIGNS_AT)
                )
            offset = emit_load(builder, I32, entries, entry)
            emit_store(builder, self._counted(1, result), self._panel, offset, part)

    def _factor(self, entries: Any, flag: int, table: int) -> Any:
        choice = emit_load(self._builder, I8, entries, flag)
        return emit_spread(self._builder, emit_load(self._builder, F64, self._spare, choice, table))

    def _counted(self, total: int, value: Any) -> Any:
        builder, place = self._builder, self._totals[total]
        builder.store(
            emit_in_order(builder, emit_add_bits(builder, builder.load(place), value)), place
        )
        return value

    def _prefetch(self, entries: Any, count: int) -> None:
        """Ask for as many later strings, if the run fetches."""
        builder = self._builder
        with builder.if_then(cgutils.is_not_null(builder, self._fetches)):
            for member in range(at.TURN_AHEAD, at.TURN_AHEAD + count):
                offset = emit_load(builder, I32, entries, at.TURN_ENTRY_BYTES * member)
                prefetch_address(builder, pointer_to(builder, F64, self._panel, offset), 3)


@instruction(types.int64, *[types.int64] * 4)
def _transform(builder: Any, run: Any, panel: Any, entries: Any, spare: Any) -> Any:
    """Transform the orbits of a run, and return the balance."""
    wanted = at.RUN_BITS, at.RUN_SETTLES, at.RUN_ORBITS, at.RUN_FETCHES
    size, settles, orbits, fetches = (emit_load(builder, I64, run, 8 * word) for word in wanted)
    kind = builder.add(builder.add(size, size), settles)
    emitter = _OrbitLoop(builder, panel, spare, fetches)
    for known in cases(builder, kind, range(2, 2 * at.MOST_BUTTERFLY_BITS + 2)):
        with cgutils.for_range(builder, orbits) as orbit:
            offset = builder.mul(orbit.index, I64(at.TURN_ENTRY_BYTES << known // 2))
            emitter.transform(known // 2, known % 2 == 1, builder.add(entries, offset))
    return emitter.balance()


@inlined
def turn(panel: int, runs: int, count: int, entries: int, goes_back: int, spare: int) -> int:
    """Apply so many runs, and return the balance."""
    root, balance = _ROOT_BELOW if goes_back else _ROOT_ABOVE, 0
    store_at(spare + _SIGNS_AT, negate_lanes(0b10, splat(1.0)))
    for number in range(count):
        run = runs + 8 * at.RUN_WORDS * number
        halvings = word_at(run, at.RUN_HALVINGS)
        scale = (root if halvings & 1 else 1.0) / (1 << (halvings >> 1))
        store_at(spare, negate_lanes(0b10, splat(scale)))
        balance += _transform(run, panel, entries + word_at(run, at.RUN_ENTRIES), spare)
    return balance
