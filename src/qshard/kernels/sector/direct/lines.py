"""Packs and rotates some columns of one row, eight at a time, with the bits of doing so one by one.

Eight adjacent columns move as a vector. Others are collected singly, which is as quick as a gather
instruction on the processors that have a good one. The processor cannot foresee such reads, so each
one prefetches its place in the next row.
"""

from typing import Any

from llvmlite import ir
from numba import types

from qshard.arrays import Floats, Ints
from qshard.kernels.checksum import add_words, change_by_copy, sum_of_words, word_of
from qshard.kernels.vector import (
    ARRAY,
    DOUBLES,
    LANES,
    Vector,
    instruction,
    load,
    prefetch,
    prefetch_address,
    splat,
    store,
    vector,
    word,
)
from qshard.numerics.jit import inlined

Lines = tuple[Floats, Floats]
"""A row of a vector, and the next one that will be needed."""
_I32, _I64 = ir.IntType(32), ir.IntType(64)


def _places(builder: Any, columns: Any, first: Any) -> list[Any]:
    entries = (builder.gep(columns, [builder.add(first, _I64(lane))]) for lane in range(LANES))
    return [builder.zext(builder.load(entry), _I64) for entry in entries]


@instruction(vector, ARRAY, ARRAY, ARRAY, types.intp)
def _gather(builder: Any, line: Any, later: Any, columns: Any, first: Any) -> Any:
    values = DOUBLES(None)
    for lane, place in enumerate(_places(builder, columns, first)):
        prefetch_address(builder, builder.gep(later, [place]), 2)
        value = builder.load(builder.gep(line, [place]))
        values = builder.insert_element(values, value, _I32(lane))
    return values


@instruction(types.void, ARRAY, ARRAY, types.intp, vector)
def _scatter(builder: Any, line: Any, columns: Any, first: Any, values: Any) -> None:
    for lane, place in enumerate(_places(builder, columns, first)):
        builder.store(builder.extract_element(values, _I32(lane)), builder.gep(line, [place]))


@inlined
def _are_adjacent(columns: Ints, first: int) -> bool:
    """The columns of a row ascend."""
    return bool(word(columns, first + LANES - 1) - word(columns, first) == LANES - 1)


@inlined
def _read(lines: Lines, columns: Ints, first: int, is_adjacent: bool) -> Vector:
    if is_adjacent:
        prefetch(lines[1], word(columns, first) + LANES - 1)
        return load(lines[0], word(columns, first))
    return _gather(lines[0], lines[1], columns, first)


@inlined
def pack_line(lines: Lines, columns: Ints, packed: Floats) -> None:
    whole = len(columns) & -LANES
    for first in range(0, whole, LANES):
        store(packed, first, _read(lines, columns, first, _are_adjacent(columns, first)))
    for column in range(whole, len(columns)):
        packed[column] = lines[0][columns[column]]


@inlined
def rotate_line(
    lines: Lines,
    columns: Ints,
    signs: Floats,
    factors: tuple[float, float],
    partners: Floats,
    seen: Floats,
    is_adjoint: bool,
) -> int:
    """Return the change of psi's checksum, or in the adjoint sweep that of the copies'.

    There `seen` gets the old values. Adding zero clears a zero's sign, so that the exchange can
    leave it out.
    """
    (cos, sin), line = factors, lines[0]
    whole, of_own, of_partners, of_new = len(columns) & -LANES, splat(0.0), splat(0.0), splat(0.0)
    for first in range(0, whole, LANES):
        is_adjacent = _are_adjacent(columns, first)
        own, theirs = _read(lines, columns, first, is_adjacent), load(partners, first)
        turned = splat(cos) * own + splat(sin) * load(signs, first) * theirs + splat(0.0)
        if is_adjacent:
            store(line, word(columns, first), turned)
        else:
            _scatter(line, columns, first, turned)
        of_own, of_partners = add_words(of_own, own), add_words(of_partners, theirs)
        if is_adjoint:
            store(seen, first, own)
        else:
            of_new = add_words(of_new, turned)
    change: int = sum_of_words(of_own) - sum_of_words(of_partners)
    if not is_adjoint:
        change = sum_of_words(of_new) - sum_of_words(of_own) - 2 * change
    for column in range(whole, len(columns)):
        value, partner = line[columns[column]], partners[column]
        line[columns[column]] = new = cos * value + sin * signs[column] * partner + 0.0
        if is_adjoint:
            seen[column] = value
            change += word_of(value) - word_of(partner)
        else:
            change += change_by_copy(value, partner, new)
    return change
