"""Strings and their numbers inside kernels, by the combinatorial number system.

Functions that take a `string_table` count the strings of one label within its mask. The others
know no labels, and need no table.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from qshard.arrays import Ints
from qshard.kernels.bits import bit_count, trailing_zeros
from qshard.kernels.strings.tables import (
    BINOMIALS,
    BITS,
    BYTE_LABELS,
    BYTE_NUMBERS,
    COUNTS,
    LABELS,
    MASK,
    ORDER_BITS,
)
from qshard.kernels.vector import instruction
from qshard.numerics.jit import inlined, kernel


@instruction(types.int64, types.int64)
def _leading_zeros(builder: Any, value: Any) -> Any:
    return builder.ctlz(value, ir.IntType(1)(0))


@inlined
def _word(table: Ints, at: int) -> int:
    return table[np.uint64(at)]  # type: ignore[no-any-return]


@inlined
def order_of(table: Ints) -> int:
    return 1 << _word(table, ORDER_BITS)


@inlined
def label_of_bit(table: Ints, bit: int) -> int:
    return _word(table, LABELS + bit)


@inlined
def count_below(table: Ints, bits: int, ones: int, label: int) -> int:
    """Of the strings that use only so many of the lowest bits. Any number of ones may be given."""
    if not 0 <= ones <= bits:
        return 0
    line = bits * (_word(table, BITS) + 1) + ones
    return _word(table, COUNTS + (line << _word(table, ORDER_BITS)) + label)


@inlined
def count_of(table: Ints, ones: int, label: int) -> int:
    return count_below(table, _word(table, BITS), ones, label)


@inlined
def _byte_label(table: Ints, string: int, place: int) -> int:
    return _word(table, _word(table, BYTE_LABELS) + (place << 8) + ((string >> (8 * place)) & 255))


@inlined
def _byte_number(table: Ints, string: int, place: int, label_below: int) -> int:
    line = place * (4 * place - 3) + bit_count(string & ((1 << (8 * place)) - 1))
    at = ((line << _word(table, ORDER_BITS)) + label_below) << 8
    return _word(table, _word(table, BYTE_NUMBERS) + at + ((string >> (8 * place)) & 255))


@inlined
def label_of(table: Ints, string: int) -> int:
    label, place = _byte_label(table, string, 0) ^ _byte_label(table, string, 1), 2
    while string >> (8 * place):
        label, place = label ^ _byte_label(table, string, place), place + 1
    return label


@inlined
def number_of(table: Ints, string: int) -> int:
    """How many smaller strings have as many ones and the same label."""
    label, place = _byte_label(table, string, 0), 2
    number = _byte_number(table, string, 0, 0) + _byte_number(table, string, 1, label)
    while string >> (8 * place):
        label ^= _byte_label(table, string, place - 1)
        number, place = number + _byte_number(table, string, place, label), place + 1
    return number


@inlined
def number_after(table: Ints, ones: int, label: int, string: int) -> int:
    """What a string's ones add to the number, if the bits below them have these ones and label.

    It takes a step for each, and needs only the counts.
    """
    number, side, order_bits = 0, _word(table, BITS) + 1, _word(table, ORDER_BITS)
    while string:
        bit = trailing_zeros(string)
        ones, label, string = ones + 1, label ^ label_of_bit(table, bit), string & (string - 1)
        number += _word(table, COUNTS + ((bit * side + ones) << order_bits) + label)
    return number


@inlined
def fill_counts(table: Ints, bits: int, order_bits: int) -> None:
    """Make a table that has only counts, from the labels in it, for a kernel with many masks."""
    table[BITS], table[ORDER_BITS], table[MASK] = bits, order_bits, (1 << bits) - 1
    counts, order, line = table[COUNTS:], 1 << order_bits, (bits + 1) << order_bits
    for kind in range(line):
        counts[kind] = kind == 0
    for bit in range(bits):
        fewer, more, label = counts[bit * line :], counts[(bit + 1) * line :], table[LABELS + bit]
        for kind in range(line):
            more[kind] = fewer[kind] + (fewer[(kind ^ label) - order] if kind >= order else 0)


@inlined
def string_at(table: Ints, ones: int, label: int, number: int) -> int:
    """The reverse of `number_of`."""
    string, bit = 0, _word(table, BITS)
    while ones and bit:
        bit -= 1
        smaller = count_below(table, bit, ones, label)
        if number >= smaller:
            string, number, ones = string | (1 << bit), number - smaller, ones - 1
            label ^= label_of_bit(table, bit)
    return string


@inlined
def next_string(string: int, mask: int) -> int:
    """The next larger string within the mask with as many ones, of any label (Gosper's rule)."""
    following = ((string | ~mask) + (string & -string)) & mask
    lost = bit_count(string) - bit_count(following)
    if not mask & (mask + 1):
        return following | ((1 << lost) - 1)  # type: ignore[no-any-return]
    for _ in range(lost):
        following |= mask & -mask
        mask &= mask - 1
    return following


@kernel
def list_strings(table: Ints, ones: int, label: int, first: int, found: Ints) -> None:
    """Consecutive strings from the one with the number `first`. Zeros follow the last."""
    count, mask = max(0, min(len(found), count_of(table, ones, label) - first)), table[MASK]
    string = string_at(table, ones, label, first)
    for at in range(count):
        while label_of(table, string) != label:
            string = next_string(string, mask)
        found[at] = string
        string = next_string(string, mask)
    for at in range(count, len(found)):
        found[at] = 0


@inlined
def choose(bits: int, ones: int) -> int:
    """Zero for any impossible number of ones."""
    return BINOMIALS[np.uint64(bits), np.uint64(ones)] if 0 <= ones <= bits else 0


@inlined
def plain_number_of(string: int) -> int:
    """Among all strings with as many ones. It takes a step for each, so `number_of` is quicker."""
    number = 0
    for ones in range(1, 1 + bit_count(string)):
        number += BINOMIALS[np.uint64(trailing_zeros(string)), np.uint64(ones)]
        string &= string - 1
    return number


@inlined
def plain_string_at(mask: int, ones: int, number: int) -> int:
    """Among all strings within the mask with so many ones."""
    string, places, bit = 0, bit_count(mask), 1 << (64 - _leading_zeros(mask))
    while ones and places:
        bit >>= 1
        if mask & bit:
            places -= 1
            smaller = BINOMIALS[np.uint64(places), np.uint64(ones)]
            if number >= smaller:
                string, number, ones = string | bit, number - smaller, ones - 1
    return string
