"""Chooses the rows or the columns of a half."""

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count
from qshard.numerics.jit import entry


@entry("i8(Array(i8, 1, 'C', readonly=True), i8, i8, i8, i8[::1], i8[::1], f8[::1])")
def choose_strings(
    strings: Ints, fixed: int, pattern: int, z: int, places: Ints, chosen: Ints, signs: Floats
) -> int:
    """List and count those with this pattern in the `fixed` bits, each with its sign under `z`."""
    count = 0
    for place in range(len(strings)):
        places[count] = place
        count += strings[place] & fixed == pattern
    for at in range(count):
        chosen[at] = strings[places[at]]
        signs[at] = 1.0 - 2.0 * (bit_count(chosen[at] & z) & 1)
    return count
