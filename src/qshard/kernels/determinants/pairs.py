"""An excitation, or a part of an operator, as a list of the pairs of determinants that it joins.

A *move* flips the qubits `flip` of each determinant that has `source` in them. The determinants
are in rising order, so the k-th that has the source turns into the k-th that has its opposite.
Move m has the pairs from `bounds[m]` to `bounds[m + 1]`. Ranks never call these functions.
"""

from typing import Any, TypeAlias

import numpy as np
from llvmlite import ir
from numba import types
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, next_within, parity
from qshard.kernels.vector import ARRAY, broadcast, instruction
from qshard.numerics.jit import compiled

Pairs: TypeAlias = NDArray[np.uint16]

MOST_DETERMINANTS = 1 << 16
_TWO = ir.VectorType(ir.DoubleType(), 2)


@compiled
def conserving_moves(flips: Ints, alpha: int) -> tuple[Ints, Ints]:
    """The number of a flip, and a source, for each way in which it keeps both spins' counts."""
    numbers, sources = [0][:0], [0][:0]
    for number, flip in enumerate(flips):
        source = next_within(0, flip)
        while source < flip ^ source:
            target = flip ^ source
            if bit_count(source) == bit_count(target) and (
                bit_count(source & alpha) == bit_count(target & alpha)
            ):
                numbers.append(number)
                sources.append(source)
            source = next_within(source, flip)
    return np.array(numbers), np.array(sources)


@compiled
def list_pairs(determinants: Ints, flips: Ints, sources: Ints, signs: Ints) -> tuple[Ints, Pairs]:
    """A pair is reversed if its first determinant has an odd number of the qubits `signs`."""
    bounds = np.zeros(len(flips) + 1, np.int64)
    for move in range(len(flips)):
        flip, source, count = flips[move], sources[move], 0
        for place in range(len(determinants)):
            count += determinants[place] & flip == source
        bounds[move + 1] = bounds[move] + count
    pairs = np.empty((bounds[-1], 2), np.uint16)
    lefts, rights = np.empty((2, len(determinants) + 1), np.uint16)
    for move in range(len(flips)):
        flip, source, left, right = flips[move], sources[move], np.uint64(0), np.uint64(0)
        for place in range(len(determinants)):
            own = determinants[place] & flip
            lefts[left] = rights[right] = place
            left += np.uint64(own == source)
            right += np.uint64(own == source ^ flip)
        own_pairs = pairs[bounds[move] : bounds[move + 1]]
        for k in range(len(own_pairs)):
            odd = parity(determinants[lefts[k]] & signs[move])
            own_pairs[k, odd], own_pairs[k, 1 - odd] = lefts[k], rights[k]
    return bounds, pairs


@compiled
def string_sums(determinants: Ints, z: Ints, weights: Floats, sums: Floats) -> None:
    """Add a weighted sum of Z strings at each determinant."""
    for term in range(len(z)):
        mask, weight = z[term], weights[term]
        for place in range(len(determinants)):
            sums[place] += -weight if parity(determinants[place] & mask) else weight


@compiled
def pair_elements(
    determinants: Ints, bounds: Ints, pairs: Pairs, terms: Ints, z: Ints, weights: Floats
) -> Floats:
    """Move m has the terms from `terms[m, 0]` to `terms[m, 1]`."""
    elements = np.zeros(len(pairs))
    for move in range(len(terms)):
        own, strings = slice(bounds[move], bounds[move + 1]), slice(terms[move, 0], terms[move, 1])
        string_sums(determinants[pairs[own, 0]], z[strings], weights[strings], elements[own])
    return elements


@compiled
def by_rows(pairs: Pairs, elements: Floats, size: int) -> tuple[Ints, Pairs, Floats]:
    """A counting sort by the first determinant: where each row starts, columns, and elements."""
    starts = np.zeros(size + 2, np.int64)
    for k in range(len(pairs)):
        starts[pairs[k, 0] + 2] += 1
    for row in range(size):
        starts[row + 2] += starts[row + 1]
    columns, ordered = np.empty(len(pairs), np.uint16), np.empty(len(pairs))
    for k in range(len(pairs)):
        place = starts[pairs[k, 0] + 1]
        columns[place], ordered[place] = pairs[k, 1], elements[k]
        starts[pairs[k, 0] + 1] = place + 1
    return starts, columns, ordered


@compiled
def add_product(starts: Ints, columns: Pairs, elements: Floats, psi: Floats, lam: Floats) -> None:
    """Each element also stands for its mirror image."""
    for i in range(len(psi)):
        row = slice(starts[i], starts[i + 1])
        own, values, amplitude, total = columns[row], elements[row], psi[i], 0.0
        for k in range(len(own)):
            total += values[k] * psi[own[k]]
            lam[own[k]] += values[k] * amplitude
        lam[i] += total


@compiled
def rotate(
    bounds: Ints, pairs: Pairs, moves: Ints, sines: Floats, cosines: Floats, psi: Floats
) -> None:
    for gate, move in enumerate(moves):
        own, sine, cosine = pairs[bounds[move] : bounds[move + 1]], sines[gate], cosines[gate]
        for k in range(len(own)):
            i, j = own[k, 0], own[k, 1]
            a, b = psi[i], psi[j]
            psi[i], psi[j] = cosine * a - sine * b, cosine * b + sine * a


@instruction(types.float64, ARRAY, types.intp, types.intp, types.float64, types.float64)
def _turn_back(builder: Any, both: Any, i: Any, j: Any, sine: Any, cosine: Any) -> Any:
    """One pair of psi and of lam, in vectors of two. It gives lam[j] psi[i] - lam[i] psi[j]."""
    rows = builder.bitcast(both, _TWO.as_pointer())
    left, right = builder.gep(rows, [i]), builder.gep(rows, [j])
    a, b = builder.load(left, align=8), builder.load(right, align=8)

    def shuffled(value: Any, *lanes: int) -> Any:
        return builder.shuffle_vector(value, value, ir.VectorType(ir.IntType(32), 2)([*lanes]))

    s, c = (shuffled(broadcast(builder, each), 0, 0) for each in (sine, cosine))
    builder.store(builder.fadd(builder.fmul(c, a), builder.fmul(s, b)), left, align=8)
    builder.store(builder.fsub(builder.fmul(c, b), builder.fmul(s, a)), right, align=8)
    crossed = builder.fmul(a, shuffled(b, 1, 0))
    return builder.fsub(*(builder.extract_element(crossed, ir.IntType(32)(k)) for k in (0, 1)))


@compiled
def rotate_back(
    bounds: Ints, pairs: Pairs, moves: Ints, sines: Floats, cosines: Floats, both: Floats
) -> Floats:
    """The adjoint sweep on the columns psi and lam. It gives <lam|G|psi> for each generator G."""
    slopes = np.empty(len(moves))
    for gate in range(len(moves) - 1, -1, -1):
        own = pairs[bounds[moves[gate]] : bounds[moves[gate] + 1]]
        sine, cosine, slope = sines[gate], cosines[gate], 0.0
        for k in range(len(own)):
            slope += _turn_back(both, own[k, 0], own[k, 1], sine, cosine)
        slopes[gate] = slope
    return slopes


@compiled
def generator_means(bounds: Ints, pairs: Pairs, moves: Ints, psi: Floats, lam: Floats) -> Floats:
    """As `rotate_back`, where all angles are zero."""
    slopes = np.empty(len(moves))
    for gate, move in enumerate(moves):
        own, slope = pairs[bounds[move] : bounds[move + 1]], 0.0
        for k in range(len(own)):
            i, j = own[k, 0], own[k, 1]
            slope += lam[j] * psi[i] - lam[i] * psi[j]
        slopes[gate] = slope
    return slopes
