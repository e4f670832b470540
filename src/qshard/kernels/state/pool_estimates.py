"""Estimates of the energy's second derivatives by a pool's gates, from a state's largest part.

A gate acts where its qubits `flips` are its `sources` or the opposite, or else `EVERYWHERE`.
`filled[w, q]` has qubit q of 64 states from number 64 w on, and its last column those that exist.
"""

import math

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.bits import bit_count, parity, trailing_zeros
from qshard.numerics.jit import entry, inlined

EVERYWHERE = -1
SKETCH_SLOTS = 1 << 20


@inlined
def _acting(filled: Ints, word: int, flip: int, source: int) -> int:
    """The bits of 64 states on which a gate acts."""
    forward = backward = filled[word, -1]
    left = 0 if source == EVERYWHERE else flip
    while left:
        qubit = trailing_zeros(left)
        left &= left - 1
        differs = filled[word, qubit] ^ -(source >> qubit & 1)
        forward &= ~differs
        backward &= differs
    return int(forward | backward)


@inlined
def _hash(value: int) -> int:
    mixed = value * 0x2545F4914F6CDD1D
    return (mixed ^ (mixed >> 29)) * 0x1E3779B97F4A7C15


@entry(
    "void(i8[::1], i8[:, ::1], f8[::1], f8[::1], f8[:, ::1], i8[::1], i8[::1], f8[:, ::1], f8[::1])"
)
def add_excitation_energies(
    states: Ints,
    filled: Ints,
    weights: Floats,
    energies: Floats,
    couplings: Floats,
    flips: Ints,
    sources: Ints,
    fields: Floats,
    totals: Floats,
) -> None:
    """For each gate, add up weight times |energy| of the basis states that it makes from `states`.

    The change of a state's diagonal energy is that of an Ising model: `couplings[p, q]` is the
    coefficient of Z_p Z_q, and `couplings[p, p]` that of Z_p. `fields` is scratch.
    """
    for number, state in enumerate(states):
        for p in range(len(couplings)):
            field = couplings[p, p]
            for q in range(len(couplings)):
                if q != p:
                    field += couplings[p, q] * (1 - 2 * (state >> q & 1))
            fields[number, p] = 2 * (field * (1 - 2 * (state >> p & 1)))
    for gate, flip in enumerate(flips):
        total, source = totals[gate], sources[gate]
        is_double = source != EVERYWHERE and bit_count(flip) == 4
        p, q, r, s = _lowest(flip, 0), _lowest(flip, 1), _lowest(flip, 2), _lowest(flip, 3)
        pq = pr = ps = qr = qs = rs = 0.0
        if is_double:  # Its couplings are the same in all states that it acts on.
            pq, pr = _coupling(couplings, source, p, q), _coupling(couplings, source, p, r)
            ps, qr = _coupling(couplings, source, p, s), _coupling(couplings, source, q, r)
            qs, rs = _coupling(couplings, source, q, s), _coupling(couplings, source, r, s)
        for word in range(len(filled)):
            acting = _acting(filled, word, flip, source)
            while acting:
                number = 64 * word + trailing_zeros(acting)
                acting &= acting - 1
                energy, own = energies[number], fields[number]
                if is_double:
                    energy = (
                        energy - own[p] + pq + pr + ps - own[q] + qr + qs - own[r] + rs - own[s]
                    )
                else:
                    energy = _flipped(energy, own, couplings, states[number], flip)
                total += weights[number] * abs(energy)
        totals[gate] = total


@inlined
def _lowest(mask: int, skipped: int) -> int:
    for _ in range(skipped):
        mask &= mask - 1
    return int(trailing_zeros(mask))


@inlined
def _coupling(couplings: Floats, state: int, p: int, q: int) -> float:
    return float(couplings[p, q] * (4 - 8 * ((state >> p ^ state >> q) & 1)))


@inlined
def _flipped(energy: float, fields: Floats, couplings: Floats, state: int, flip: int) -> float:
    while flip:
        p = trailing_zeros(flip)
        flip &= flip - 1
        energy -= fields[p]
        others = flip
        while others:
            energy += _coupling(couplings, state, p, trailing_zeros(others))
            others &= others - 1
    return energy


@entry(
    "void(i8[::1], i8[:, ::1], f8[:, ::1], i8[:, ::1], f8[::1], i8[::1], i8[::1], f8[::1], f8[::1],"
    " f8[::1], i8[::1], f8[::1])"
)
def remove_overlaps(
    states: Ints,
    filled: Ints,
    amplitudes: Floats,
    gates: Ints,
    factors: Floats,
    bounds: Ints,
    order: Ints,
    unseen: Floats,
    slopes: Floats,
    sketch: Floats,
    slots: Ints,
    values: Floats,
) -> None:
    """One sweep of matching pursuit: each slope loses what the generators before it have covered.

    Generator k is the rows from `bounds[k]` of `gates` (flips, signs, sources), times `factors`.
    Its vector is G psi at length 1, where `unseen[k]` is the squared length that `states` miss.
    `slopes` are along those vectors. The sum of the moves so far is kept as a count sketch, so
    that it needs no list of basis states. `slots` and `values` are scratch.
    """
    for generator in order:
        count, square, covered = 0, unseen[generator], 0.0
        for gate in range(bounds[generator], bounds[generator + 1]):
            flip, signs, source = gates[gate, 0], gates[gate, 1], gates[gate, 2]
            turns = bit_count(flip & signs) + 3  # -iP is i to this power, times X Z.
            for word in range(len(filled)):
                acting = _acting(filled, word, flip, source)
                while acting:
                    number = 64 * word + trailing_zeros(acting)
                    acting &= acting - 1
                    for part in range(amplitudes.shape[1]):
                        value, state = amplitudes[number, part] * factors[gate], states[number]
                        if value != 0:
                            key = _hash(2 * (state ^ flip) + ((turns + part) & 1))
                            odd = (((turns + part) >> 1) + parity(state & signs) + (key < 0)) & 1
                            slots[count] = (key >> 32) & (SKETCH_SLOTS - 1)
                            values[count] = value * (1 - 2 * odd)
                            count += 1
        for each in range(count):
            covered += values[each] * sketch[np.uint64(slots[each])]
            square += values[each] * values[each]
        if count:
            slopes[generator] -= covered / math.sqrt(square)
            move = slopes[generator] / math.sqrt(square)
            for each in range(count):
                sketch[np.uint64(slots[each])] += values[each] * move
