"""A block's share of psi's checksum. In the adjoint, which has other checks, it counts as 0."""

from qshard.arrays import Floats, Ints
from qshard.kernels.checksum import add_words, sum_of_words, word_of
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.vector import LANES, load, select, splat
from qshard.numerics.jit import inlined, kernel


@inlined
def _extent(sizes: Ints, submatrix: Ints, words: Ints) -> tuple[int, int, int]:
    """Its start, height and width."""
    height = sizes[t.PLANES] * words[t.HEIGHTS + submatrix[t.ROW_KIND]]
    return submatrix[t.START], height, words[t.WIDTHS + submatrix[t.COLUMN_KIND]]


@kernel
def checksum_of_copy(sizes: Ints, submatrices: Ints, words: Ints, copy: Floats, lanes: int) -> int:
    if sizes[t.VECTORS] > 1:
        return 0
    start, height, width = _extent(sizes, submatrices[-t.SUBMATRIX_WORDS :], words)
    total = splat(0.0)
    for element in range(0, start + LANES * height * width, LANES):
        total = add_words(total, load(copy, element))
    checksum: int = sum_of_words(select((1 << lanes) - 1, total, splat(0.0)))
    return checksum


@kernel
def checksum_in_place(sizes: Ints, submatrices: Ints, words: Ints, psi: Floats) -> int:
    """After `list_offsets`."""
    checksum = 0
    for number in range(0, len(submatrices) if sizes[t.VECTORS] == 1 else 0, t.SUBMATRIX_WORDS):
        start, height, width = _extent(sizes, submatrices[number:], words)
        for row in words[start + width : start + width + height]:
            for column in words[start : start + width]:
                checksum += word_of(psi[row + column])
    return checksum
