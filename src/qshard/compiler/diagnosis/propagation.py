"""Carries a weighted sum of Z from the end of a circuit back to its start (Pauli propagation).

A rotation splits each Pauli string that anticommutes with it in two. If the gates conserve the
sum, the new strings cancel again at the other end of each block, in whatever bases and on whatever
qubits a transpiler has put it. If not, they multiply, and the oldest show where that began.
"""

from typing import NamedTuple, TypeAlias

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.compiler.diagnosis.rotations import PauliRotations
from qshard.compiler.lowering.blocks.pauli_sums import product_power
from qshard.kernels.bits import parity
from qshard.numerics.jit import compiled, inlined

X, Z, AGE, ORIGIN = range(4)
"""The columns of a term. It has been split AGE times in its block, first by the gate ORIGIN."""
MOST_TERMS = 4096
_ROUNDING = 1e-15

Range: TypeAlias = tuple[float, float]


class Propagated(NamedTuple):
    """The sum as it is just before the gate at `position`."""

    terms: Ints
    coefficients: Floats
    position: int
    dropped: float = 0.0
    """The sum of the squares of the coefficients that fell below the floor."""
    work: int = 0
    """How many times a term was looked at, since the operator that this one came from."""

    def amplitudes(self) -> tuple[Ints, Floats]:
        """Of the operator applied to |0...0>: the basis states, and the moduli there."""
        x, z = self.terms[:, X], self.terms[:, Z]
        states, index = np.unique(x, return_inverse=True)
        sums = np.zeros(len(states), complex)
        phases = np.array([1, 1j, -1, -1j])[np.bitwise_count(x & z) & 3]
        np.add.at(sums, index, self.coefficients * phases)
        return states, np.abs(sums)

    def mean(self) -> float:
        """In the circuit's final state, if `position` is 0."""
        return float(self.coefficients[self.terms[:, X] == 0].sum())

    def variance(self) -> float:
        """Likewise. Dropped terms are taken to add to it."""
        states, moduli = self.amplitudes()
        return self.dropped + float(np.square(moduli[states != 0]).sum())


def at_the_end(rotations: PauliRotations, weights: dict[int, float]) -> Propagated:
    """The sum of Z on these qubits, with these weights."""
    terms = np.array([(0, 1 << qubit, 0, -1) for qubit in weights], np.int64).reshape(-1, 4)
    return Propagated(terms, np.array([*weights.values()], float), len(rotations.supports))


def propagate(
    rotations: PauliRotations,
    later: Propagated,
    floor: float,
    position: int = 0,
    without: int = -1,
    most_terms: int = MOST_TERMS,
    traced: Range = (0.0, 0.0),
) -> Propagated:
    """Back to `position`, unless there are too many terms before. One gate can be left out.

    Terms below the `floor` are dropped. Only those whose size is in `traced` have an age.
    """
    terms, coefficients, reached, dropped, work = _propagate(
        *rotations, *later[:3], position, without, floor, most_terms, traced
    )
    return Propagated(terms, coefficients, reached, later.dropped + dropped, work)


@inlined
def _sign(px: int, pz: int, x: int, z: int) -> int:
    """i P Q is this times a Pauli string, if the two anticommute."""
    return 1 - ((1 + product_power(px, pz, x, z)) & 2)


@inlined
def _pair_up(terms: Ints, moved: Ints, px: int, pz: int, partners: Ints, table: Ints) -> None:
    """For each of the `moved` terms, the one that is its product with P, or -1."""
    mask = 7
    while mask < 2 * len(moved):
        mask = 2 * mask + 1
    table[: mask + 1] = -1
    for k in moved:
        x, z = min(terms[k, X], terms[k, X] ^ px), min(terms[k, Z], terms[k, Z] ^ pz)
        key = (x * 0x1E3779B97F4A7C15 + z) * 0x1E3779B97F4A7C15
        slot, partners[k] = (key ^ key >> 29 ^ key >> 47) & mask, -1
        while table[slot] >= 0 and partners[k] < 0:
            other = table[slot]
            if terms[other, X] ^ px == terms[k, X] and terms[other, Z] ^ pz == terms[k, Z]:
                partners[k], partners[other] = other, k
            slot = (slot + 1) & mask
        if partners[k] < 0:
            table[slot] = k


@inlined
def _split(
    terms: Ints,
    values: Floats,
    k: int,
    other: int,
    cos: float,
    sin: float,
    gate: int,
    traced: Range,
) -> None:
    """Rotates two terms into each other. Both then count as the older of them."""
    age, origin = 0, -1
    for each in k, other:
        if traced[0] <= abs(values[each]) <= traced[1] and (origin < 0 or terms[each, AGE] > age):
            age, origin = terms[each, AGE], terms[each, ORIGIN]
    values[k], values[other] = (
        cos * values[k] - sin * values[other],
        cos * values[other] + sin * values[k],
    )
    for each in k, other:
        terms[each, AGE] = (age + 1) * (traced[0] <= abs(values[each]) <= traced[1])
        terms[each, ORIGIN] = gate if origin < 0 else origin


@inlined
def _close_blocks(terms: Ints, gate: int, support: int, is_split: bool) -> None:
    """A qubit that no term shares with another is between two blocks, so its terms begin anew.

    They remember a rotation of that qubit alone, since the next block may fail because of it.
    """
    shared = 0
    for term in terms:
        qubits = term[X] | term[Z]
        shared |= qubits * (qubits & (qubits - 1) != 0)
    is_alone = support & (support - 1) == 0
    for term in terms:
        if (term[X] | term[Z]) & support & ~shared and (term[AGE] or (is_alone and is_split)):
            term[AGE], term[ORIGIN] = 0, gate if is_alone else -1


@compiled
def _propagate(
    strings: Ints,
    factors: Floats,
    starts: Ints,
    supports: Ints,
    given: Ints,
    coefficients: Floats,
    gate: int,
    position: int,
    without: int,
    floor: float,
    most_terms: int,
    traced: Range,
) -> tuple[Ints, Floats, int, float, int]:
    count, dropped, work = len(given), 0.0, 0
    room = 2 * max(most_terms, count)
    terms, values = np.empty((room, 4), np.int64), np.empty(room)
    moved, partners, table = (
        np.empty(room, np.int64),
        np.empty(room, np.int64),
        np.empty(2 * room + 8, np.int64),
    )
    for k in range(count):
        values[k] = coefficients[k]
        for column in range(4):
            terms[k, column] = given[k, column]
    while gate > position:
        gate -= 1
        if gate == without:
            continue
        is_split = False
        for row in range(starts[gate + 1] - 1, starts[gate] - 1, -1):
            if count > most_terms:
                return terms[:count], values[:count], gate + 1, dropped, work
            px, pz, cos, sin = strings[row, 0], strings[row, 1], factors[row, 0], factors[row, 1]
            found, work = 0, work + count
            for k in range(count):
                moved[found] = k
                found += parity(terms[k, X] & pz ^ terms[k, Z] & px)
            if min(abs(cos), abs(sin)) < _ROUNDING:
                for k in moved[:found]:
                    if abs(cos) < _ROUNDING:
                        values[k] *= sin * _sign(px, pz, terms[k, X], terms[k, Z])
                        terms[k, X], terms[k, Z] = terms[k, X] ^ px, terms[k, Z] ^ pz
                    else:
                        values[k] *= cos
                continue
            is_split |= found > 0
            _pair_up(terms, moved[:found], px, pz, partners, table)
            for k in moved[:found]:
                x, z, other = terms[k, X], terms[k, Z], partners[k]
                if other < 0:
                    other, count = count, count + 1
                    terms[other, X], terms[other, Z], terms[other, AGE] = x ^ px, z ^ pz, 0
                    terms[other, ORIGIN], values[other] = -1, 0.0
                if k < other:
                    turn = sin * _sign(px, pz, x, z)
                    _split(terms, values, k, other, cos, turn, gate, traced)
            for k in range(count - 1, -1, -1):
                if abs(values[k]) < floor:
                    dropped, count = dropped + values[k] ** 2, count - 1
                    values[k] = values[count]
                    for column in range(4):
                        terms[k, column] = terms[count, column]
        _close_blocks(terms[:count], gate, supports[gate], is_split)
    return terms[:count], values[:count], gate, dropped, work
