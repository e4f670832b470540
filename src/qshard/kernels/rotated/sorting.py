"""Sorts the columns of a band by their electron count, in place, and undoes that.

This is where the amplitudes of a full vector enter a program and leave it. A band can be far larger
than a thread's scratch memory, so each column moves along the cycles of the permutation.
"""

from qshard.kernels.checksum import add_words, sum_of_words
from qshard.kernels.rotated.addresses import entry_at, load_at, prefetch_at, store_at
from qshard.kernels.rotated.balance import add_bits
from qshard.kernels.rotated.rows import with_signs
from qshard.kernels.vector import Vector, splat
from qshard.numerics.jit import inlined

_MOVES_AHEAD = 48
_MOVES_A_SUM = 512


@inlined
def sort_band(
    band: int, count: int, moves: int, masks: int, undoes: int
) -> tuple[int, int, Vector]:
    """Return the balance, and the checksum and the lanes' plain sums of the unsorted amplitudes.

    A move is a column's offsets before and after sorting. Each lane has a mask of the bits of the
    first offset that change its sign, in which bit 0 always does.
    """
    sorted_bits, words, total = splat(0.0), splat(0.0), splat(0.0)
    first, stride = moves + 8 * undoes * (count - 1), 8 - 16 * undoes
    held = load_at(band + entry_at(first, undoes))
    for start in range(0, count, _MOVES_A_SUM):
        part = splat(0.0)
        for number in range(start, min(start + _MOVES_A_SUM, count)):
            move, left = first + stride * number, count - 1 - number
            prefetch_at(band + entry_at(move + stride * min(_MOVES_AHEAD, left), undoes))
            displaced = load_at(band + entry_at(move + stride * min(1, left), undoes))
            signed = with_signs(held, entry_at(move, 0) | 1, masks)
            store_at(band + entry_at(move, 1 - undoes), signed)
            unsorted = signed if undoes else held
            words, part = add_words(words, unsorted), part + unsorted
            sorted_bits, held = add_bits(sorted_bits, held if undoes else signed), displaced
        total = total + part
    return (1 - 2 * undoes) * sum_of_words(sorted_bits), sum_of_words(words), total
