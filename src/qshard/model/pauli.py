"""Hermitian operators as real sums of Pauli strings."""

from msgspec import Struct

from qshard.arrays import Floats, Ints


class PauliSum(Struct, frozen=True, eq=False):
    """constant + sum of coefficients[t] * P_t, sorted by (x, z), with no duplicate or identity.

    On qubit k, P_t is X if bit k is set in x[t] only, Z if in z[t] only, and Y if in both.
    """

    constant: float
    x: Ints
    z: Ints
    coefficients: Floats
