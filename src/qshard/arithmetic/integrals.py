"""Integrals that a step's parameters turn, and the gates that turn them."""

from typing import NamedTuple

import numpy as np
from msgspec import Struct, field

from qshard.arrays import Floats, Ints

SPIN_PAIRS = (0, 0), (0, 1), (1, 1)
"""The spins of the first two and the last two indices of each block of `SpinIntegrals.two_body`."""


class SpinIntegrals(NamedTuple):
    """The real integrals of an operator on a sector whose rows are spin 0 and columns spin 1.

    The operator is the constant, one_body[:, p, q] p+ q, and two_body[:, p, q, r, s] p+ r+ s q,
    where the blocks within one spin count half. A side's orbitals are its axes in ascending order.
    """

    constant: Floats
    """One number."""
    one_body: Floats
    two_body: Floats

    def with_idle_orbitals(self, count: int) -> "SpinIntegrals":
        """Append orbitals that no term names, as a state of very few qubits has them."""
        one_body, two_body = (
            np.pad(blocks, [(0, 0), *[(0, count)] * (blocks.ndim - 1)]) for blocks in self[1:]
        )
        return SpinIntegrals(self.constant, one_body, two_body)

    def between_spins(self, row_excitations: Ints, column_excitations: Ints) -> Floats:
        """Return the weight of each product of two excitations p+ q, given as rows (p, q)."""
        return np.asarray(self.two_body[1][*row_excitations.T[:, :, None], *column_excitations.T])

    def between_pairs(self, spin: int) -> Floats:
        """Return the weights of p+ q+ s r within one spin, for the pairs p < q and r < s."""
        block = self.two_body[2 * spin]
        s, r = np.tril_indices(len(block), -1)
        p, q = r[:, None], s[:, None]
        return np.asarray(block[p, r, q, s] - block[p, s, q, r])


class Single(NamedTuple):
    """The gate exp(angle / 2 (a+ i - i+ a)) on two orbitals of one spin."""

    spin: int
    created: int
    annihilated: int
    angle: int
    """An index into the plan's angles."""


class LastSingles(Struct, frozen=True, eq=False):
    """The gates that end a circuit. A step applies them to the integrals in place of the state."""

    gates: Ints = field(name="gates")
    """A `Single` in each row, in the circuit's order."""
    integrals: SpinIntegrals = field(name="integrals")
    """Of the Hamiltonian, without its identity term."""

    @property
    def singles(self) -> list[Single]:
        return list(map(Single._make, self.gates.tolist()))
