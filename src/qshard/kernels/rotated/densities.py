"""Measures <x| r+ s |x> in a panel, or <y| r+ s - s+ r |x> between two, lane by lane.

It takes the cores as a hop between the spins does, and multiplies their members with each other
where that multiplies them with weights. Each lane's sums then enter exact ones by themselves, so
it does not matter which rows share a band. Storing the sums takes longer than their products, so
both terms of a difference share one store.
"""

from itertools import product
from typing import Any

from numba import types
from numba.core import cgutils

from qshard.arrays import Ints
from qshard.kernels.bits import trailing_zeros
from qshard.kernels.registers import WIDE
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import (
    F64,
    I16,
    I32,
    I64,
    LINE,
    address_of,
    double_at,
    emit_load,
    emit_opaque,
    emit_store,
    entry_at,
    load_at,
    pointer_to,
    short_at,
    store_at,
    word_at,
)
from qshard.kernels.rotated.balance import add_bits
from qshard.kernels.rotated.cases import cases
from qshard.kernels.rotated.panels import clear
from qshard.kernels.rotated.parts import PART, PART_OFFSETS, emit_fma
from qshard.kernels.vector import fma, instruction, prefetch_address, splat
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import inlined, kernel

_CORE_BYTES = 4 * at.SCHEDULE_ENTRIES
_FREE_REGISTERS = 29 if WIDE else 0
"""For the members, and the sums that stay in registers through a chunk."""


class _ProductLoop:
    """Emits the loop over a chunk's cores. The sums among upper members need no memory."""

    def __init__(self, builder: Any, members: int, panels: int, upper: Any, sums: Any) -> None:
        self._builder, self._members, self._panels, self._sums = builder, members, panels, sums
        self._lower = at.lower_members(members)
        self._upper = [self._read(upper, number) for number in range(members - self._lower)]
        pairs = [(i, j) for j in range(self._lower, members) for i in range(self._lower, j + 1)]
        self._places = {
            (i, j): builder.add(self._upper[j - self._lower][2], self._upper[i - self._lower][1])
            for i, j in pairs[: max(0, _FREE_REGISTERS - panels * members)]
        }
        self._held = {
            pair: cgutils.alloca_once_value(builder, emit_load(builder, PART, place))
            for pair, place in self._places.items()
        }

    def emit(self, x: Any, y: Any, lower: Any, schedule: Any, cores: Any) -> None:
        builder = self._builder
        with cgutils.for_range(builder, cores) as core:
            own_x, own_y, listed, scheduled = (
                emit_opaque(builder, builder.add(start, builder.mul(core.index, I64(stride))))
                for start, stride in (
                    (x, LINE),
                    (y, LINE),
                    (lower, at.MEMBER_BYTES * self._lower),
                    (schedule, _CORE_BYTES),
                )
            )
            panels = (own_x, own_y)[: self._panels]
            for fetch in at.FETCH, at.SECOND_FETCH:
                ahead = builder.load(pointer_to(builder, I32, scheduled, 4 * fetch))
                for panel, string in product(panels, range(at.STRINGS_A_FETCH)):
                    place = pointer_to(builder, F64, panel, builder.sext(ahead, I64), LINE * string)
                    prefetch_address(builder, place, 2)
            members = [self._read(listed, number) for number in range(self._lower)] + self._upper
            for part in PART_OFFSETS:
                self._add_products(panels, members, part)
        for pair, place in self._places.items():
            emit_store(builder, builder.load(self._held[pair]), place)

    def _read(self, table: Any, number: int) -> tuple[Any, Any, Any]:
        """Return a member's offset in a panel, its column of sums, and the address of its row."""
        builder, place = self._builder, at.MEMBER_BYTES * number
        offset = builder.load(pointer_to(builder, I32, table, place + at.OFFSET))
        column, row = (emit_load(builder, I16, table, place + k) for k in (at.COLUMN, at.ROW))
        return builder.sext(offset, I64), column, emit_opaque(builder, builder.add(self._sums, row))

    def _add_products(
        self, panels: tuple[Any, ...], members: list[tuple[Any, Any, Any]], part: int
    ) -> None:
        builder, values = self._builder, []
        for j, (offset, _, row) in enumerate(members):
            values.append([emit_load(builder, PART, panel, offset, part) for panel in panels])
            for i in range(j + 1):
                place, held = (row, members[i][1], part), self._held.get((i, j))
                total = builder.load(held) if held else emit_load(builder, PART, *place)
                for term in range(len(panels) if i < j else 1):
                    source, target = values[i][term], values[j][-1 - term]
                    signed = builder.fneg(source) if (i + j + term) % 2 else source
                    total = emit_fma(builder, signed, target, total)
                if held:
                    builder.store(total, held)
                else:
                    emit_store(builder, total, *place)


@instruction(types.void, *[types.int64] * 9)
def _add_unrolled(
    builder: Any,
    panels: Any,
    members: Any,
    upper: Any,
    sums: Any,
    x: Any,
    y: Any,
    lower: Any,
    schedule: Any,
    cores: Any,
) -> None:
    for count in cases(builder, panels, range(1, 3)):
        for size in cases(builder, members, range(1, at.MOST_UNROLLED + 1)):
            _ProductLoop(builder, size, count, upper, sums).emit(x, y, lower, schedule, cores)


@inlined
def _add_in_loops(group: int, core: int, lower: int, upper: int, x: int, y: int, sums: int) -> None:
    """Do the same for one core of a chunk, with any number of members."""
    cut = word_at(group, at.LOWER_MEMBERS)
    lower, upper = lower + at.MEMBER_BYTES * cut * core, upper - at.MEMBER_BYTES * cut
    for j in range(word_at(group, at.MEMBERS)):
        member = (lower if j < cut else upper) + at.MEMBER_BYTES * j
        own, sign = LINE * core + (entry_at(member, 0) << 32 >> 32), splat(1.0 - 2 * (j & 1))
        row = sums + short_at(member + at.ROW, 0)
        for i in range(j + 1):
            member = (lower if i < cut else upper) + at.MEMBER_BYTES * i
            other = LINE * core + (entry_at(member, 0) << 32 >> 32)
            place = row + short_at(member + at.COLUMN, 0)
            total = fma(sign * load_at(x + other), load_at(y + own), load_at(place))
            sign = sign * splat(-1.0)
            if x != y and i < j:
                total = fma(sign * load_at(y + other), load_at(x + own), total)
            store_at(place, total)


@kernel
def measure_pairs(group: int, x: int, y: int, pairs: int, sums: int) -> None:
    """Write a vector for each pair r >= s to `sums`. It holds (-1)^(r + s) <y| r+ s |x>.

    If x and y are two panels, the same with s+ r is subtracted where r > s.
    """
    members, panels = word_at(group, at.MEMBERS), 1 if x == y else 2
    clear(sums, pairs)
    for number in range(word_at(group, at.CHUNK_COUNT)):
        chunk = word_at(group, at.CHUNKS) + 8 * at.CHUNK_WORDS * number
        anchor, cores = word_at(chunk, at.ANCHOR), word_at(chunk, at.CORES)
        lower = word_at(group, at.LOWER) + word_at(chunk, at.FIRST_LOWER)
        upper = word_at(group, at.UPPER) + word_at(chunk, at.FIRST_UPPER)
        schedule = word_at(group, at.SCHEDULE) + _CORE_BYTES * word_at(chunk, at.FIRST_CORE)
        if members <= at.MOST_UNROLLED:
            own_x, own_y = x + anchor, y + anchor
            _add_unrolled(panels, members, upper, sums, own_x, own_y, lower, schedule, cores)
        else:
            for core in range(cores):
                _add_in_loops(group, core, lower, upper, x + anchor, y + anchor, sums)


@kernel
def add_to_totals(term: Ints, pairs: int, strings: int, live: int, totals: int) -> None:
    """Add the `live` lanes of a vector for each pair to tables of exact sums.

    `term` starts with room for one exact sum, and the vectors follow. A lane is added to the table
    of each orbital that its string holds. Without `strings`, all go to the first table.
    """
    sums = address_of(term) + 8 * LIMBS
    for pair in range(pairs):
        for lane in range(live):
            store_at(address_of(term), splat(0.0))
            accumulate(term, double_at(sums + LINE * pair, lane))
            digits, orbitals = load_at(address_of(term)), word_at(strings, lane) if strings else 1
            while orbitals:
                place = totals + 8 * LIMBS * (pairs * trailing_zeros(orbitals) + pair)
                store_at(place, add_bits(load_at(place), digits))
                orbitals &= orbitals - 1
