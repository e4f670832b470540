"""Runs rotations on one block in turn, and adds each lane's terms to their derivatives."""

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.sector.gates.rotations import Block, Rotations, Variant, rotate_block
from qshard.kernels.vector import LANES, Vector, splat, store
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import inlined, kernel


@inlined
def _add_lanes(total: Ints, terms: Vector, lanes: int, words: Ints) -> None:
    scratch = words.view(np.float64)
    store(scratch, t.SPILL, terms)
    for lane in range(lanes):
        accumulate(total, scratch[t.SPILL + lane])


@inlined
def add_slopes(
    sizes: Ints,
    rotation: Ints,
    factors: Floats,
    number: int,
    slopes: tuple[Vector, Vector],
    lanes: int,
    words: Ints,
) -> None:
    """Let each of the first `lanes` add its own terms to the rotation's two exact sums."""
    sums = words[sizes[t.SUMS] + 2 * LIMBS * number :]
    if rotation[t.ANGLE] >= 0:
        _add_lanes(sums, slopes[0] * splat(factors[t.SLOPE_WEIGHT]), lanes, words)
    if rotation[t.AXIS] >= 0:
        _add_lanes(sums[LIMBS:], slopes[1], lanes, words)


@inlined
def _rotate_each(
    sizes: Ints,
    rotations: Rotations,
    first: int,
    submatrices: Ints,
    lanes: int,
    block: Block,
    variant: Variant,
) -> None:
    (rows, factors, tables), words = rotations, block[2]
    for number in range(len(rows)):
        rotation, own = rows[number], factors[number]
        if rotation[t.AXIS] >= 0:
            slopes = rotate_block(rotation, own, tables, submatrices, sizes, block, variant, True)
        else:
            slopes = rotate_block(rotation, own, tables, submatrices, sizes, block, variant, False)
        if variant[0] == 2:
            add_slopes(sizes, rotation, own, first + number, slopes, lanes, words)


@kernel
def rotate_copy(
    sizes: Ints,
    rotations: Rotations,
    first: int,
    submatrices: Ints,
    lanes: int,
    copy: Floats,
    words: Ints,
) -> None:
    """Apply rotations one by one. They are those of their pass from number `first` on."""
    if sizes[t.VECTORS] == 1:
        _rotate_each(sizes, rotations, first, submatrices, lanes, (copy, LANES, words), (1, False))
    else:
        _rotate_each(sizes, rotations, first, submatrices, lanes, (copy, LANES, words), (2, False))


@kernel
def rotate_in_place(sizes: Ints, rotations: Rotations, submatrices: Ints, block: Block) -> None:
    if sizes[t.VECTORS] == 1:
        _rotate_each(sizes, rotations, 0, submatrices, 1, block, (1, True))
    else:
        _rotate_each(sizes, rotations, 0, submatrices, 1, block, (2, True))
