"""One rotation whose pairs lie in different shards. Each amplitude reads a copy of its partner."""

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import parity
from qshard.kernels.checksum import change_by_copy, word_of
from qshard.kernels.gates.passes import publish
from qshard.kernels.gates.tables import ANGLE, MASK, VALUE, X, Z
from qshard.kernels.team import fetch_add, finish, take
from qshard.numerics.exact import LIMBS, accumulate
from qshard.numerics.jit import entry

_TICKET = 1 << 14


@entry(
    "void(i8[::1], i8, i8[::1], i8[:, ::1], f8[::1], f8[::1], f8[::1], f8[::1], f8[::1],"
    " i8, i8, i8, i8[:, ::1], i8[:, ::1], i8[::1])"
)
def stream_rotation(
    tickets: Ints,
    thread: int,
    rotation: Ints,
    conditions: Ints,
    factors: Floats,
    psi: Floats,
    psi_partners: Floats,
    lam: Floats,
    lam_partners: Floats,
    vectors: int,
    first_index: int,
    tile: int,
    all_sums: Ints,
    angle_sums: Ints,
    checksum: Ints,
) -> None:
    """Masks are of physical bits. The partners differ already in the flips outside the `tile`.

    With two `vectors`, the `checksum` is that of the copies, and not psi's.
    """
    total = all_sums[thread, :LIMBS]
    for limb in range(LIMBS):
        total[limb] = 0
    cos, sin, flip = factors[0], factors[1], rotation[X] & (tile - 1)
    first, change = take(tickets) * _TICKET, 0
    while first < len(psi):
        for origin in range(first, min(first + _TICKET, len(psi)), tile):
            gradient = 0.0
            for place in range(origin, origin + tile):
                index, failed = first_index + place, 0
                for row in range(len(conditions)):
                    failed |= parity(conditions[row, MASK] & index) ^ conditions[row, VALUE]
                if failed:
                    continue
                sign = 1.0 - 2.0 * parity(rotation[Z] & index)
                own, other = psi[place], psi_partners[place ^ flip]
                partner = sign * other
                psi[place] = new = cos * own + sin * partner
                if vectors == 1:
                    change += change_by_copy(own, other, new)
                else:
                    image, copy = lam[place], lam_partners[place ^ flip]
                    gradient += image * partner
                    lam[place] = cos * image + sin * sign * copy
                    change += word_of(own) - word_of(other) + word_of(image) - word_of(copy)
            accumulate(total, gradient * factors[2])
        finish(tickets)
        first = take(tickets) * _TICKET
    publish(total, 0, rotation[ANGLE], angle_sums)
    fetch_add(checksum, 0, change)
