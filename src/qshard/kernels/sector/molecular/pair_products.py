"""The innermost loop of the same-spin kernel: a few rows of a dense matrix product.

A row of a panel is four vectors. Up to six targets stay in registers while all sources go by.
With AVX2 that is done for one vector at a time, which changes no lane's order of terms.
"""

from collections.abc import Iterator
from contextlib import contextmanager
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
    prefetch_address,
    vector_pointer,
)

PANEL_ROW = 4 * LANES
MAX_TARGETS = 6

MEMBER = 2
"""A member of a list is two integers: its row's offset in the panel, and its pair's number."""

_I64 = ir.IntType(64)


@contextmanager
def _rolled_loop(builder: Any, start: Any, stop: Any) -> Iterator[Any]:
    """A loop that LLVM does not unroll. That would only add branches where trips are few."""
    module, before = builder.module, builder.block
    body, after = builder.append_basic_block("body"), builder.append_basic_block("after")
    builder.cbranch(builder.icmp_signed("<", start, stop), body, after)
    builder.position_at_end(body)
    index = builder.phi(_I64)
    index.add_incoming(start, before)
    yield index
    following = builder.add(index, _I64(1))
    index.add_incoming(following, builder.block)
    hint = module.add_metadata([ir.MetaDataString(module, "llvm.loop.unroll.disable")])
    loop = ir.values.MDValue(module, [], name=str(len(module.metadata)))
    loop.operands = loop, hint
    branch = builder.cbranch(builder.icmp_signed("<", following, stop), body, after)
    branch.set_metadata("llvm.loop", loop)
    builder.position_at_end(after)


class _ProductEmitter:
    """Writes the LLVM instructions of `multiply_pairs`."""

    def __init__(
        self, builder: Any, x: Any, members: Any, bounds: list[Any], ahead: Any, coming: Any
    ) -> None:
        self._builder, self._x, self._members, self._bounds = builder, x, members, bounds
        self._ahead, self._coming = ahead, coming

    def member(self, index: Any, members: Any = None) -> list[Any]:
        builder = self._builder
        first = builder.gep(members or self._members, [builder.mul(index, _I64(MEMBER))])
        return [builder.load(builder.gep(first, [_I64(k)])) for k in range(MEMBER)]

    def pointer(self, data: Any, offset: Any, vector: int) -> Any:
        row = self._builder.gep(data, [offset])
        return vector_pointer(self._builder, row, _I64(vector * LANES))

    def load(self, data: Any, offset: Any, vector: int) -> Any:
        return self._builder.load(self.pointer(data, offset, vector), align=8)

    def store(self, data: Any, offset: Any, vector: int, value: Any) -> None:
        self._builder.store(value, self.pointer(data, offset, vector), align=8)

    def fma(self, a: Any, b: Any, c: Any) -> Any:
        return call_llvm(self._builder, "llvm.fma.v8f64", DOUBLES, a, b, c)

    def sums(self, weights: list[Any], vectors: range) -> list[list[Any]]:
        """For each row of weights and each vector: over the even sources, minus the odd ones."""
        builder, (first, middle, end) = self._builder, self._bounds
        zero = DOUBLES([0.0] * LANES)
        sums = [[cgutils.alloca_once_value(builder, zero) for _ in vectors] for _ in weights]
        for start, stop, is_odd in (first, middle, False), (middle, end, True):
            with _rolled_loop(builder, start, stop) as source:
                offset, pair = self.member(source)
                row = [self.load(self._x, offset, vector) for vector in vectors]
                for vector in (each for each in vectors if each < 2):
                    wanted = self.member(source, self._coming)[0]
                    prefetch_address(builder, self.pointer(self._ahead, wanted, vector), 2)
                for own_weights, own_sums in zip(weights, sums, strict=True):
                    weight = broadcast(builder, builder.load(builder.gep(own_weights, [pair])))
                    weight = builder.fneg(weight) if is_odd else weight
                    for value, total in zip(row, own_sums, strict=True):
                        builder.store(self.fma(weight, value, builder.load(total)), total)
        return [[builder.load(total) for total in own_sums] for own_sums in sums]


@instruction(types.void, *[ARRAY] * 7, *[types.int64] * 8)
def multiply_pairs(
    builder: Any,
    x: Any,
    y: Any,
    energy: Any,
    weights: Any,
    members: Any,
    ahead: Any,
    coming: Any,
    pairs: Any,
    first: Any,
    middle: Any,
    end: Any,
    first_target: Any,
    targets: Any,
    first_odd_target: Any,
    is_imaginary: Any,
) -> None:
    """y[target] += weights[target, source] * x[source], for some `targets` of the `members`.

    Sources from `middle` on are odd, and count negative, as odd targets do. `weights` has `pairs`
    columns, and may stand for i times itself. Each result also goes into `energy`, times
    x[target]. Meanwhile half a row of `ahead` is prefetched for each of the `coming` members.
    """
    emitter = _ProductEmitter(builder, x, members, [first, middle, end], ahead, coming)
    turn, zero = builder.mul(is_imaginary, _I64(PANEL_ROW // 2)), _I64(0)
    # Times i, real parts become imaginary ones, and those become negative real ones.
    halves = [
        (builder.gep(x, [shift]), builder.gep(y, [shift]), negates)
        for shift, negates in ((turn, zero), (builder.neg(turn), is_imaginary))
    ]
    done = builder.append_basic_block("done")
    switch = builder.switch(targets, done)
    for count in range(1, MAX_TARGETS + 1):
        case = builder.append_basic_block(f"targets_{count}")
        switch.add_case(_I64(count), case)
        builder.position_at_end(case)
        indices = [builder.add(first_target, _I64(k)) for k in range(count)]
        rows = [builder.gep(weights, [builder.mul(emitter.member(k)[1], pairs)]) for k in indices]
        for vectors in [range(4)] if WIDE else [range(v, v + 1) for v in range(4)]:
            sums = emitter.sums(rows, vectors)
            energies = [emitter.load(energy, zero, vector) for vector in vectors]
            for index, own_sums in zip(indices, sums, strict=True):
                is_odd = builder.zext(builder.icmp_signed(">=", index, first_odd_target), _I64)
                offset = emitter.member(index)[0]
                for k, (vector, total) in enumerate(zip(vectors, own_sums, strict=True)):
                    own_x, own_y, negates = halves[vector // 2]
                    total = _negated(builder, total, builder.xor(is_odd, negates))
                    energies[k] = emitter.fma(
                        total, emitter.load(own_x, offset, vector), energies[k]
                    )
                    total = builder.fadd(emitter.load(own_y, offset, vector), total)
                    emitter.store(own_y, offset, vector, total)
            for vector, each in zip(vectors, energies, strict=True):
                emitter.store(energy, zero, vector, each)
        builder.branch(done)
    builder.position_at_end(done)


def _negated(builder: Any, value: Any, flag: Any) -> Any:
    """If the flag is 1."""
    signs = broadcast(builder, builder.shl(flag, _I64(63)))
    return builder.bitcast(builder.xor(builder.bitcast(value, signs.type), signs), DOUBLES)
