"""Zeroes the odd half of a panel, so that the exchange leaves it out."""

from qshard.kernels.checksum import sum_of_words
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated.addresses import entry_at, load_at, store_at
from qshard.kernels.rotated.balance import add_bits
from qshard.kernels.rotated.panels import string_offset
from qshard.kernels.vector import Vector, fma, select, splat
from qshard.numerics.jit import inlined


@inlined
def keep_even(
    panel: int, count: int, entries: int, odd_lanes: int, places: int, starts: int
) -> tuple[int, Vector]:
    """Zero the amplitudes of which either the lane or the string is odd, but not both.

    Return the balance of a band, and the sum of each lane's lost squares.
    """
    lost = squares = splat(0.0)
    for string in range(count):
        entry = entry_at(entries, string)
        place, odd = (
            panel + string_offset(entry, places, starts),
            odd_lanes ^ -(entry // at.ODD & 1),
        )
        dropped = select(odd, load_at(place), splat(0.0))
        store_at(place, select(odd, splat(0.0), load_at(place)))
        lost, squares = add_bits(lost, dropped), fma(dropped, dropped, squares)
    balance: int = -sum_of_words(lost)
    return 0 if places else balance, squares
