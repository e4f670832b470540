"""Sorts the columns of a band by their electron count, in place, and undoes that.

This is where the amplitudes of a full vector enter a program and leave it. A band can be far larger
than a thread's scratch memory, so each column moves along the cycles of the permutation.
"""

from qshard.kernels.checksum import add_words, sum_of_words
from qshard.kernels.rotated.addresses import entry_at, load_at, prefetch_at, store_at
from qshard.kernels.rotated.balance import add_bits
from qshard.kernels.rotated.rows import with_signs
from qshard.kernels.vector import Vector, fma, splat
from qshard.numerics.jit import inlined

_MOVES_AHEAD = 32
_MOVES_A_SUM = 128


@inlined
def sort_bands(
    psi: int, lam: int, count: int, moves: int, masks: int, undoes: int
) -> tuple[int, int, Vector, Vector]:
    """Sort a band of psi and, unless its address is 0, one of lam.

    Return the balance, the checksum of the unsorted psi, and each lane's sum of the unsorted lam
    and overlap. A move is a column's offsets before and after sorting. Each lane has a mask of the
    bits of the first offset that change its sign, in which bit 0 always does.
    """
    sorted_bits = words = total = overlap = splat(0.0)
    first, stride = moves + 8 * undoes * (count - 1), 8 - 16 * undoes
    held_psi = load_at(psi + entry_at(first, undoes))
    held_lam = load_at(lam + entry_at(first, undoes)) if lam else held_psi
    for start in range(0, count, _MOVES_A_SUM):
        part = part_overlap = splat(0.0)
        for number in range(start, min(start + _MOVES_A_SUM, count)):
            move, left = first + stride * number, count - 1 - number
            following = entry_at(move + stride * min(1, left), undoes)
            coming = entry_at(move + stride * min(_MOVES_AHEAD, left), undoes)
            part_overlap = fma(held_psi, held_lam, part_overlap)
            prefetch_at(psi + coming)
            held_psi, unsorted, in_order = _displace(psi, held_psi, move, following, masks, undoes)
            words, sorted_bits = add_words(words, unsorted), add_bits(sorted_bits, in_order)
            if not lam:
                continue
            prefetch_at(lam + coming)
            held_lam, unsorted, in_order = _displace(lam, held_lam, move, following, masks, undoes)
            part, sorted_bits = part + unsorted, add_bits(sorted_bits, in_order)
        total, overlap = total + part, overlap + part_overlap
    return (1 - 2 * undoes) * sum_of_words(sorted_bits), sum_of_words(words), total, overlap


@inlined
def _displace(
    band: int, held: Vector, move: int, following: int, masks: int, undoes: int
) -> tuple[Vector, Vector, Vector]:
    """Put down the held column. Return the following one, and the held one unsorted and sorted."""
    displaced = load_at(band + following)
    signed = with_signs(held, entry_at(move, 0) | 1, masks)
    store_at(band + entry_at(move, 1 - undoes), signed)
    return displaced, signed if undoes else held, held if undoes else signed
