"""Finds the signs that bring a Jordan-Wigner operator back to its form after qubits were renamed.

Routing leaves the qubits in another order, so an excitation's string of Z no longer lies between
its modes. A CZ on each pair of modes that changed places puts it there again. Those pairs are
found from the strings of the double excitations, as the solution of linear equations modulo 2.
"""

from collections.abc import Sequence

import numpy as np

from qshard.arithmetic.terms import Terms
from qshard.compiler.operators.excitations import jordan_wigner_string
from qshard.numerics.bit_tables import bit_counts, parities
from qshard.numerics.gf2 import Basis, dot
from qshard.state.layout import Shape, members_of

_FEWEST_FLIPS_A_QUBIT = 4
"""With fewer double excitations, Pauli passes are quick enough."""
_SAMPLED_FLIPS_A_QUBIT = 8


def exchanged_modes(terms: Terms, shape: Shape) -> list[int]:
    """For each qubit, the mask of the lower ones that it needs a CZ with. Often it is empty."""
    doubles = terms[(bit_counts(terms.x) == 4) & (terms.x & shape.imaginary_mask == 0)]
    stray = (doubles.z & ~doubles.x) ^ jordan_wigner_string(doubles.x)
    if 2 * np.count_nonzero(stray) <= len(stray):
        return []
    flips, first = np.unique(doubles.x, return_index=True)
    if len(flips) <= _FEWEST_FLIPS_A_QUBIT * shape.qubits:
        return []
    sample = np.random.default_rng(0).permutation(first)[: _SAMPLED_FLIPS_A_QUBIT * shape.qubits]
    rows = zip(doubles.x[sample].tolist(), stray[sample].tolist(), strict=True)
    # Bit 0 of an equation is its right side. Any solution is right, and a good one is also quick.
    equations, size = Basis(), shape.qubits**2
    for x, z in rows:
        modes = members_of(x)
        others = (qubit for qubit in range(shape.qubits) if qubit not in modes)
        equations.extend(
            (
                sum(_unknown(qubit, mode, shape) for mode in modes) | z >> qubit & 1
                for qubit in others
            ),
            size,
        )
        if 1 in equations:
            return []
    solution = 1
    for row in sorted(equations.rows):
        solution |= dot(row, solution) << row.bit_length() - 1
    every = (1 << shape.qubits) - 1
    return [solution >> 1 + qubit * shape.qubits & every for qubit in range(shape.qubits)]


def conjugated(terms: Terms, exchanged: Sequence[int]) -> Terms:
    """The operator on the state after those CZ gates."""
    z, negated = terms.z.copy(), np.zeros(len(terms), np.int64)
    for qubit, lower in enumerate(exchanged):
        is_flipped, is_odd = terms.x >> qubit & 1, parities(terms.x & lower).astype(np.int64)
        z ^= is_flipped * lower | is_odd << qubit
        negated ^= is_flipped & is_odd
    return Terms(terms.x, z, terms.coefficients * (1 - 2 * negated)).sorted()


def _unknown(one: int, other: int, shape: Shape) -> int:
    return 2 << max(one, other) * shape.qubits + min(one, other)
