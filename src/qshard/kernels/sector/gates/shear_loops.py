"""The inner loops of a window: two shears on each pair of a list.

With signs e and f, a pair (p, q) of psi becomes P = e p + a q and Q = f q + b P. Its entries in lam
get the inverse adjoint of that map. Which member is p, and both signs, are fixed by the loop's
*form*, so they cost nothing. A CPU without AVX-512 has too few registers for all 8 lanes, and goes
through the list once for each half.
"""

from itertools import product
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.registers import WIDE
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.vector import ARRAY, LANES, call_llvm, instruction

NEGATIVE, EXCHANGING = 1, 2
"""The flags of a form."""
_WIDTH = LANES if WIDE else LANES // 2
_PART = ir.VectorType(ir.DoubleType(), _WIDTH)
_I64 = ir.IntType(64)
_Number = list[Any]
"""Its real part, and in a complex loop its imaginary part."""


class _Numbers:
    """Emits arithmetic on real or complex numbers, for `_WIDTH` lanes."""

    def __init__(self, builder: Any, is_complex: bool) -> None:
        self._builder, self._parts = builder, range(1 + is_complex)

    def at(self, data: Any, index: Any, apart: Any) -> list[Any]:
        """Return the addresses of a number whose parts lie so far `apart`."""
        gep = self._builder.gep
        planes = data, gep(data, [apart])
        pointers = (gep(planes[part], [index]) for part in self._parts)
        return [self._builder.bitcast(pointer, _PART.as_pointer()) for pointer in pointers]

    def load(self, addresses: list[Any]) -> _Number:
        return [self._builder.load(address, align=8) for address in addresses]

    def store(self, addresses: list[Any], number: _Number) -> None:
        for address, part in zip(addresses, number, strict=True):
            self._builder.store(part, address, align=8)

    def signed(self, sign: int, number: _Number) -> _Number:
        return number if sign > 0 else list(map(self._builder.fneg, number))

    def conjugate(self, number: _Number) -> _Number:
        return number[:1] + self.signed(-1, number[1:])

    def plus_product(self, start: _Number, a: _Number, b: _Number) -> _Number:
        found = [self._fma(a[0], own, total) for own, total in zip(b, start, strict=True)]
        if len(found) == 2:
            minus = self._builder.fneg(a[1])
            found = [self._fma(minus, b[1], found[0]), self._fma(a[1], b[0], found[1])]
        return found

    def _fma(self, *operands: Any) -> Any:
        return call_llvm(self._builder, f"llvm.fma.v{_WIDTH}f64", _PART, *operands)


def _emit_loop(
    builder: Any, variant: tuple[int, bool], form: int, lane: int, operands: tuple[Any, ...]
) -> None:
    copy, plane, members, pairs, first, end, gate = operands
    vectors, numbers = variant[0], _Numbers(builder, variant[1])
    sign = -1 if form & NEGATIVE else 1
    e, f = (sign, -sign) if form & EXCHANGING else (1, 1)

    def of_gate(column: int) -> list[Any]:
        return numbers.at(gate, _I64(column + lane), _I64(LANES))

    def of_member(pair: Any, side: int) -> list[list[Any]]:
        entry = builder.gep(pairs, [builder.add(builder.shl(pair, _I64(1)), _I64(side))])
        member = builder.gep(members, [builder.zext(builder.load(entry), _I64)])
        offset = builder.mul(builder.zext(builder.load(member), _I64), _I64(vectors))
        starts = (builder.gep(copy, [_I64(LANES * vector + lane)]) for vector in range(vectors))
        return [numbers.at(start, offset, plane) for start in starts]

    a = numbers.signed(sign * e, numbers.load(of_gate(t.FIRST_SHEAR)))
    b = numbers.signed(sign, numbers.load(of_gate(t.SECOND_SHEAR)))
    totals = [of_gate(t.GAINED), of_gate(t.LOST)] * (vectors - 1)
    sums = [[cgutils.alloca_once_value(builder, p) for p in numbers.load(own)] for own in totals]
    with cgutils.for_range(builder, end, first) as loop:
        places = of_member(loop.index, 0), of_member(loop.index, 1)
        read = [[numbers.load(side[vector]) for side in places] for vector in range(vectors)]
        if vectors == 2:
            (x, y), (u, v) = read
            for total, left, right in zip(sums, (u, x), (y, v), strict=True):
                weight = numbers.signed(sign, numbers.conjugate(left))
                numbers.store(total, numbers.plus_product(numbers.load(total), weight, right))
        for vector, both in enumerate(read):
            p, q = both[::-1] if form & EXCHANGING else both
            p, q = numbers.signed(e, p), numbers.signed(f, q)
            if vector:
                q = numbers.plus_product(q, numbers.signed(-f, numbers.conjugate(a)), p)
                p = numbers.plus_product(p, numbers.signed(-1, numbers.conjugate(b)), q)
            else:
                p = numbers.plus_product(p, numbers.signed(f, a), q)
                q = numbers.plus_product(q, b, p)
            numbers.store(places[0][vector], p)
            numbers.store(places[1][vector], q)
    for total, own in zip(totals, sums, strict=True):
        numbers.store(total, numbers.load(own))


def _loops(vectors: int, is_complex: bool) -> Any:
    @instruction(types.void, types.int64, ARRAY, types.intp, ARRAY, ARRAY, *[types.intp] * 2, ARRAY)
    def shear_pairs(
        builder: Any,
        form: Any,
        copy: Any,
        plane: Any,
        members: Any,
        pairs: Any,
        first: Any,
        end: Any,
        gate: Any,
    ) -> None:
        """Shear a range of `pairs`, whose entries number the `members` of a set of the `copy`."""
        operands = copy, plane, members, pairs, first, end, gate
        for own, lane in product(range(2 * EXCHANGING), range(0, LANES, _WIDTH)):
            with builder.if_then(builder.icmp_signed("==", form, _I64(own))):
                _emit_loop(builder, (vectors, is_complex), own, lane, operands)

    return shear_pairs


shear_real, shear_complex = _loops(1, False), _loops(1, True)
undo_real, undo_complex = _loops(2, False), _loops(2, True)
