"""From Pauli terms back to the one- and two-electron integrals over modes."""

from typing import NamedTuple

import numpy as np

from qshard.arithmetic.terms import PAIR_PATTERNS, Doubles, Hops, Terms
from qshard.arrays import Floats, Ints
from qshard.compiler.operators.excitations import (
    Excitations,
    find_excitations,
    lowest_members,
    remove_residue,
)
from qshard.numerics.bit_tables import bit_counts
from qshard.state.layout import Shape


class Integrals(NamedTuple):
    """constant + one_body[:, p, r] p+ r + two_body[:, p, q, r, s] p+ q+ s r / 4, over all axes.

    `two_body` is antisymmetric in p, q and in r, s. The first index picks the real part or, if
    there is one, the imaginary part.
    """

    constant: float
    one_body: Floats
    two_body: Floats
    rest: Terms
    """The terms that are not included."""
    cleanup: float


def integrals_of(terms: Terms, shape: Shape, spin_up: int, unit: float = 1.0) -> Integrals:
    """Takes the terms that move at most two electrons, and keep the total and that of `spin_up`."""
    return integrals_in(find_excitations(terms, shape, [spin_up], unit), shape, unit)


def integrals_in(found: Excitations, shape: Shape, unit: float) -> Integrals:
    """Convert all the excitations, and the other terms that have just one or two Z."""
    parts, rest = found.parts, found.rest
    is_diagonal = (rest.x == 0) & (rest.z != 0) & (bit_counts(rest.z) <= 2)
    diagonal, rest = rest[is_diagonal], rest[~is_diagonal]
    one_body = np.zeros((len(parts), *[shape.qubits] * 2))
    two_body = np.zeros((len(parts), *[shape.qubits] * 4))
    for part, one, two, symmetry in zip(parts, one_body, two_body, (1, -1), strict=False):
        _add_doubles(two, part.doubles, symmetry)
        _add_hops(one, two, part.hops[bit_counts(part.hops.x) == 2], symmetry)
    constant = _add_diagonal(one_body[0], two_body[0], diagonal.joined(_z_terms(parts[0].hops)))
    residue = remove_residue(two_body, unit)
    _antisymmetrise(two_body)
    return Integrals(constant, one_body, two_body, rest, residue + found.cleanup)


def spread_over_pairs(one_body: Floats, p: Ints, q: Ints) -> Floats:
    """The weights of p+ q+ s r that apply the one-electron terms once for each other electron."""

    def moved(a: Ints, b: Ints, staying: Ints, stayed: Ints) -> Floats:
        part: Floats = one_body[:, a[:, None], b] * (staying[:, None] == stayed)
        return part

    return moved(p, p, q, q) + moved(q, q, p, p) - moved(p, q, q, p) - moved(q, p, p, q)


def _antisymmetrise(two_body: Floats) -> None:
    """Subtract the exchanged elements in place, since a copy takes 118 MB at 62 qubits."""
    for p in range(two_body.shape[1]):
        row, column = two_body[:, p, p:], two_body[:, p:, p]
        row[:], column[:] = row - column, column - row
        two_body[:, p] = two_body[:, p] - two_body[:, p].swapaxes(2, 3)


def _add_doubles(two_body: Floats, doubles: Doubles, symmetry: int) -> None:
    """The way back has the same amplitude in the real part, and its negative in the imaginary."""
    modes = bit_counts(lowest_members(doubles.x, 4) - 1)
    for pattern, amplitudes in zip(PAIR_PATTERNS, doubles.amplitudes.T, strict=True):
        is_full = (pattern >> np.arange(4)) & 1 == 1
        before, after = modes[:, is_full].T, modes[:, ~is_full].T
        two_body[(*after, *before)] = amplitudes
        two_body[(*before, *after)] = symmetry * amplitudes


def _add_hops(one_body: Floats, two_body: Floats, hops: Hops, symmetry: int) -> None:
    """Z is 1 - 2 n, and n_k p+ r is p+ k+ k r."""
    lower, upper = bit_counts(lowest_members(hops.x, 2) - 1).T
    others, totals = np.arange(len(one_body)), hops.amplitudes.sum(axis=1)
    for p, r, sign in (upper, lower, 1), (lower, upper, symmetry):
        one_body[p, r] = sign * totals
        two_body[p[:, None], others, r[:, None], others] = -2 * sign * hops.amplitudes[:, others]


def _z_terms(hops: Hops) -> Terms:
    """The hops that move nothing, as terms of one or two Z."""
    hops = hops[bit_counts(hops.x) == 1]
    row, column = np.nonzero(hops.amplitudes)
    other = np.where(column == hops.amplitudes.shape[1] - 1, 0, 1 << column)
    return Terms(np.zeros_like(row), hops.x[row] | other, hops.amplitudes[row, column])


def _add_diagonal(one_body: Floats, two_body: Floats, terms: Terms) -> float:
    """Returns the constant that writing Z as 1 - 2 n leaves."""
    members = lowest_members(terms.z, 2)
    (p, q), is_pair = bit_counts(members - 1).T, members[:, 1] != 0
    np.add.at(one_body, (p, p), -2 * terms.coefficients)
    p, q, coefficients = p[is_pair], q[is_pair], terms.coefficients[is_pair]
    np.add.at(one_body, (q, q), -2 * coefficients)
    np.add.at(two_body, (p, q, p, q), 4 * coefficients)
    return float(terms.coefficients.sum())
