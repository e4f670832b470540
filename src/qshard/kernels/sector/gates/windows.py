"""Applies a window's Givens rotations to a block, one set at a time, as two shears each.

A *set* is the amplitudes that differ only in the window's qubits, and it stays in L1. Each qubit of
the tile carries a complex scale in each lane, and a true amplitude is the stored one times the
scales of its ones. lam carries their inverse conjugates, so products of both need no weights.

A rotation takes (x, y) to (c x + w y, c y - conj(w) x), where x has the higher of its two qubits.
It divides by c, or if that is the smaller by w, and then also exchanges x and y.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import parity, trailing_zeros
from qshard.kernels.complex_lanes import (
    Complex,
    conjugate,
    inverse,
    read,
    scaled,
    signed,
    times,
    write,
)
from qshard.kernels.sector.gates import tables as t
from qshard.kernels.sector.gates.instructions import odd_lanes
from qshard.kernels.sector.gates.rotations import Rotations
from qshard.kernels.sector.gates.shear_loops import (
    EXCHANGING,
    shear_complex,
    shear_real,
    undo_complex,
    undo_real,
)
from qshard.kernels.vector import LANES, Vector, fma, load, splat, store, word
from qshard.numerics.jit import inlined, kernel


@inlined
def _exchanges(factors: Floats) -> bool:
    return bool(abs(factors[t.COS]) < abs(factors[t.SIN]))


@inlined
def _qubits_of(rotation: Ints) -> tuple[int, int]:
    """Return the bits of a pattern that are 1 in y and in x."""
    flip = rotation[t.TILE_FLIP]
    return trailing_zeros(flip), trailing_zeros(flip & (flip - 1))


@inlined
def _axis_of(rotation: Ints, factors: Floats, words: Ints) -> Complex:
    """Return w over the sine, with each lane's sign."""
    negative = odd_lanes(words, t.LANE_AXES, rotation[t.Z])
    return signed(negative, (splat(factors[t.AXIS_REAL]), splat(factors[t.AXIS_IMAGINARY])))


@kernel
def prepare_shears(rotations: Rotations, words: Ints, room: Floats) -> None:
    """Work out each rotation's shears, and take the scales past it."""
    rows, factors, _ = rotations
    for number in range(len(rows)):
        own, gate = factors[number], t.GATES + t.GATE_DOUBLES * number
        cos, sin, axis = own[t.COS], own[t.SIN], _axis_of(rows[number], own, words)
        low, high = _qubits_of(rows[number])
        low, high = t.SCALES + 2 * LANES * low, t.SCALES + 2 * LANES * high
        of_y, of_x = read(room, low), read(room, high)
        turn = times(axis, times(of_y, inverse(of_x)))
        if _exchanges(own):
            first, second = scaled(inverse(turn), cos / sin), scaled(turn, cos * sin)
            w = scaled(axis, sin)
            of_x, of_y = times(of_y, w), times(of_x, inverse(w))
        else:
            first, second = scaled(turn, sin / cos), scaled(inverse(turn), -cos * sin)
            of_x, of_y = scaled(of_x, cos), scaled(of_y, 1 / cos)
        write(room, low, of_y)
        write(room, high, of_x)
        write(room, gate + t.FIRST_SHEAR, first)
        write(room, gate + t.SECOND_SHEAR, second)
        write(room, gate + t.TURN, turn)
        write(room, gate + t.GAINED, (splat(0.0), splat(0.0)))
        write(room, gate + t.LOST, (splat(0.0), splat(0.0)))


@inlined
def _shear_sets(
    rotations: Rotations,
    sets: Ints,
    members: Ints,
    copy: Floats,
    plane: int,
    room: Floats,
    variant: tuple[int, bool],
) -> None:
    rows, factors, (_, groups, buckets, pairs) = rotations
    for entry in range(len(sets)):
        own, kind = members[sets[entry, t.FIRST_MEMBER] :], sets[entry, t.WINDOW_KIND]
        outside = sets[entry, t.OUTSIDE]
        for number in range(len(rows)):
            group = rows[number, t.ROW_GROUPS] + kind
            if word(groups, group) == word(groups, group + 1):
                continue
            bucket = t.BUCKET_COLUMNS * word(groups, group)
            gate = room[t.GATES + t.GATE_DOUBLES * number :]
            form = EXCHANGING * _exchanges(factors[number])
            form |= parity(outside & rows[number, t.TILE_Z])
            for negative in range(2):
                first, end = word(buckets, bucket + negative), word(buckets, bucket + negative + 1)
                if first == end:
                    continue
                own_form = form ^ negative
                if variant[0] == 1 and variant[1]:
                    shear_complex(own_form, copy, plane, own, pairs, first, end, gate)
                elif variant[0] == 1:
                    shear_real(own_form, copy, plane, own, pairs, first, end, gate)
                elif variant[1]:
                    undo_complex(own_form, copy, plane, own, pairs, first, end, gate)
                else:
                    undo_real(own_form, copy, plane, own, pairs, first, end, gate)


@kernel
def shear_sets(
    rotations: Rotations,
    sets: Ints,
    members: Ints,
    copy: Floats,
    plane: int,
    room: Floats,
    vectors: int,
) -> None:
    """Run the prepared shears on a submatrix. Unless `plane` is 0, they are complex."""
    if vectors == 1 and plane:
        _shear_sets(rotations, sets, members, copy, plane, room, (1, True))
    elif vectors == 1:
        _shear_sets(rotations, sets, members, copy, plane, room, (1, False))
    elif plane:
        _shear_sets(rotations, sets, members, copy, plane, room, (2, True))
    else:
        _shear_sets(rotations, sets, members, copy, plane, room, (2, False))


@inlined
def take_slopes(
    rotation: Ints, factors: Floats, room: Floats, number: int
) -> tuple[Vector, Vector]:
    """Return each lane's <lam|G psi> and its derivative by the axis, for rotations in their order.

    The latter is what the rotation moves of the diagonal sums, from one qubit to the other.
    """
    gate, cos, sin = t.GATES + t.GATE_DOUBLES * number, factors[t.COS], factors[t.SIN]
    turn = read(room, gate + t.TURN)
    gained = times(turn, read(room, gate + t.GAINED))
    lost = times(conjugate(inverse(turn)), read(room, gate + t.LOST))
    low, high = _qubits_of(rotation)
    low, high = t.DIAGONAL + LANES * low, t.DIAGONAL + LANES * high
    difference = splat(sin * sin) * (load(room, low) - load(room, high))
    moved = fma(splat(cos * sin), gained[1] - lost[1], difference)
    store(room, low, load(room, low) - moved)
    store(room, high, load(room, high) + moved)
    return gained[0] - lost[0], moved
