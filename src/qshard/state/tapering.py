"""Which qubits a full vector leaves out because its circuit keeps parities, and the way back.

A *parity* here is a Pauli string that leaves the state as it is. Each makes one qubit redundant.
With a string of Z alone, that qubit's value follows from the others. With any other string, the
half of the state in which it is 1 follows from the half in which it is 0, and the latter is stored,
times the root of 2. Axis k is the k-th of the qubits that are left.
"""

from typing import TypeAlias

import numpy as np
from msgspec import Struct, field

from qshard.arrays import Ints
from qshard.numerics.bit_tables import deposit_bits, extract_bits, parities, subset_table


class TaperedQubit(Struct, frozen=True):
    """A qubit that is not stored, and its parity: the string (x, z) as in `PauliSum`."""

    qubit: int = field(name="qubit")
    x: int = field(name="x")
    z: int = field(name="z")
    negative: bool = field(name="negative")
    """Whether the string's value is -1."""

    @property
    def power(self) -> int:
        """i^power X^x Z^z has the value 1."""
        return (self.x & self.z).bit_count() + 2 * self.negative

    def __str__(self) -> str:
        qubits = range((self.x | self.z).bit_length())
        letters = ["IXZY"[(self.x >> k & 1) + 2 * (self.z >> k & 1)] for k in qubits]
        string = " ".join(f"{letter}{k}" for k, letter in enumerate(letters) if letter != "I")
        return f"{string} = {1 - 2 * self.negative:+d}"


Tapering: TypeAlias = tuple[TaperedQubit, ...]
"""The strings commute. On the qubit of an earlier one, each has no X or Y if that one flips qubits,
and otherwise no Z or Y."""


def stored_qubits(tapering: Tapering, axes: int) -> list[int]:
    """The user's qubit on each of the first so many axes."""
    left_out = {each.qubit for each in tapering}
    return [qubit for qubit in range(axes + len(tapering)) if qubit not in left_out]


def copies(tapering: Tapering) -> Ints:
    """A stored amplitude stands for one basis state XOR each of these masks."""
    return subset_table([each.x for each in tapering if each.x], np.bitwise_xor)


def basis_states(tapering: Tapering, axes: int, stored: Ints) -> Ints:
    """The first of the basis states that each of these indices stands for."""
    if not tapering:
        return stored
    states = deposit_bits(stored, stored_qubits(tapering, axes))
    for each in reversed(tapering):
        if not each.x:
            states |= (parities(states & each.z) ^ each.negative) << each.qubit
    return states


def find_stored(tapering: Tapering, axes: int, states: Ints) -> tuple[Ints, Ints]:
    """For each basis state an index, and the power of i on its amplitude, or -1 if it is zero."""
    powers, is_zero = np.zeros_like(states), np.zeros(len(states), bool)
    for each in tapering:
        if each.x:
            is_copy = states >> each.qubit & 1
            states = states ^ is_copy * each.x
            powers += is_copy * (each.power + 2 * parities(states & each.z))
        else:
            is_zero |= parities(states & each.z) != each.negative
    return extract_bits(states, stored_qubits(tapering, axes)), np.where(is_zero, -1, powers & 3)
