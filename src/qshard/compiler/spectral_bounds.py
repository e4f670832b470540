"""Proves an interval that holds an operator's spectrum. An evolution's cost follows its width.

The operator is split into parts whose own ranges are known, and those add up (Weyl's inequality).
"""

import math

import numpy as np
from msgspec.structs import replace

from qshard.arithmetic.terms import is_real, terms_of
from qshard.arrays import Floats
from qshard.compiler.operators.excitations import lowest_members
from qshard.compiler.operators.integrals import integrals_of
from qshard.compiler.removal import noise_unit
from qshard.compiler.sector.molecular.turned import by_spin
from qshard.model.pauli import PauliSum
from qshard.state.layout import Shape

_PAULIS = np.array([[[1, 0], [0, 1]], [[0, 1], [1, 0]], [[1, 0], [0, -1]], [[0, -1j], [1j, 0]]])
"""By x + 2 z."""
_GRID_BITS = 10
"""Bounds are rounded outwards, so that no library's last digits change a plan."""


def spectral_bounds(operator: PauliSum, shape: Shape) -> tuple[float, float]:
    """Bound the operator, without its constant, on the states that are stored."""
    low, high = _by_pairs_of_qubits(operator)
    if shape.sector and shape.sector.has_two_spins and is_real(operator):
        least, most = _by_squares(operator, replace(shape, real=True))
        low, high = max(low, least), min(high, most)
    size = max(high - low, 1e-6 * math.fsum(np.abs(operator.coefficients).tolist())) or 1.0
    grid = math.ldexp(1.0, math.frexp(size)[1] - _GRID_BITS)
    return grid * math.floor(low / grid - 0.3), grid * math.ceil(high / grid + 0.3)


def _by_pairs_of_qubits(operator: PauliSum) -> tuple[float, float]:
    """Diagonalise the terms of each pair of qubits together. Any other term gives its size."""
    support = operator.x | operator.z
    is_pair = np.bitwise_count(support) == 2
    rest = math.fsum(np.abs(operator.coefficients[~is_pair]).tolist())
    x, z, members = operator.x[is_pair, None], operator.z[is_pair, None], support[is_pair]
    qubits = lowest_members(members, 2)
    first, second = _PAULIS[(x & qubits != 0) + 2 * (z & qubits != 0)].swapaxes(0, 1)
    terms = np.einsum("t,tab,tcd->tacbd", operator.coefficients[is_pair], first, second)
    pairs, pair_of = np.unique(members, return_inverse=True)
    np.add.at(matrices := np.zeros((len(pairs), 4, 4), complex), pair_of, terms.reshape(-1, 4, 4))
    levels = np.linalg.eigvalsh(matrices)
    return float(levels[:, 0].sum()) - rest, float(levels[:, -1].sum()) + rest


def _by_squares(operator: PauliSum, shape: Shape) -> tuple[float, float]:
    """Write the repulsion as squares of one-electron operators, as double factorisation does.

    Such an operator's range at given numbers of electrons follows from its matrix's eigenvalues.
    Each is centred before it is squared. What does not fit this form gives its size.
    """
    sector = shape.sector
    assert sector
    found = integrals_of(terms_of(operator, shape), shape, sector.row_axes, noise_unit(operator))
    (constant,), one_body, (within_rows, between, within_columns) = by_spin(found, sector)
    repulsion = (between + between.swapaxes(0, 1) + (between + between.swapaxes(0, 1)).T) / 4
    repulsion = (repulsion + repulsion.swapaxes(0, 1)) / 2
    exchanged = (repulsion - repulsion.swapaxes(1, 3)) / 2
    parts = between - repulsion, (within_rows - exchanged) / 2, (within_columns - exchanged) / 2
    rest = found.cleanup + sum(float(abs(each).sum()) for each in (*parts, found.rest.coefficients))

    def range_of(matrices: Floats) -> Floats:
        """Find the least and greatest value of a one-electron operator with a matrix a spin."""
        levels = zip(np.linalg.eigvalsh(matrices), sector.counts[0], strict=True)
        (low, high), (other_low, other_high) = (
            (own[:n].sum(), own[::-1][:n].sum()) for own, n in levels
        )
        return np.array([low + other_low, high + other_high])

    size = len(repulsion)
    one_body, squares = one_body - np.einsum("pqqs->ps", repulsion) / 2, np.zeros(2)
    weights, vectors = np.linalg.eigh(repulsion.reshape(size * size, -1))
    for weight, factor in zip(weights, vectors.T.reshape(-1, size, size), strict=True):
        least, most = range_of(np.stack([factor := (factor + factor.T) / 2] * 2))
        centre, reach = (most + least) / 2, (most - least) / 2
        one_body, constant = one_body + weight * centre * factor, constant - weight * centre**2 / 2
        squares[int(weight > 0)] += weight * reach**2 / 2
    low, high = constant + range_of(one_body) + squares
    return float(low - rest), float(high + rest)
