"""Fermionic operators as Pauli sums. Qubit k is 1 where mode k is filled."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import combinations_with_replacement, starmap
from typing import TypeAlias

import numpy as np

from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry.molecule import Molecule, SpinOrder, qubit_map
from qshard.chemistry.spinors import with_one_spin
from qshard.errors import InputError
from qshard.model.numbers import complex_number
from qshard.model.pauli import MAX_QUBITS, PauliSum, check_coefficients, group_equal_strings

MAX_LADDER_OPERATORS = 8

_BATCH_STRINGS = 1 << 19

LadderTerm: TypeAlias = tuple[complex, Sequence[tuple[int, int]]]
"""A coefficient and its factors, left to right, each (mode, 1 to create or 0 to annihilate)."""


def on_more_orbitals(operator: PauliSum, order: SpinOrder, orbitals: int, wider: int) -> PauliSum:
    """Move an operator on so many `orbitals` to the first ones of a `wider` set."""
    if order == "interleaved" or wider <= orbitals:
        return operator
    up, added = (1 << orbitals) - 1, (1 << wider) - (1 << orbitals)
    x, z = ((each & up) | (each >> orbitals << wider) for each in (operator.x, operator.z))
    z |= np.where(np.bitwise_count(x & up) & 1, added, 0)  # The string of a flipped spin.
    return PauliSum.from_masks(x, z, operator.coefficients, operator.constant)


def jordan_wigner(molecule: Molecule, spin_order: SpinOrder = "interleaved") -> PauliSum:
    """The molecule's Hamiltonian, constant included. Nothing is cut."""
    qubit, constant = qubit_map(molecule.orbitals, spin_order), molecule.constant
    if molecule.spinors:
        qubit, molecule = qubit.reshape(1, -1), with_one_spin(0.0, *molecule.spinors, 0)
    spins = combinations_with_replacement(range(len(qubit)), 2)
    return integrals_as_paulis(molecule.one_body, starmap(molecule.coulomb, spins), qubit, constant)


def integrals_as_paulis(
    one_body: Iterable[Numbers], two_body: Iterable[Numbers], qubit: Ints, constant: float = 0.0
) -> PauliSum:
    """Map the integrals of each spin, and of each pair of spins, to the `qubit` of each orbital."""
    strings = []
    for modes, coefficients in _molecular_products(one_body, two_body, qubit):
        modes, coefficients = modes[:, coefficients != 0], coefficients[coefficients != 0]
        actions = [1] * (len(modes) // 2) + [0] * (len(modes) // 2)
        x, z, weight, imaginary = _expand(modes, actions)
        values = weight * np.where(imaginary, -coefficients.imag, coefficients.real)
        strings.append((x[values != 0], z[values != 0], values[values != 0]))
    x, z, values = map(np.concatenate, zip(*strings, strict=True))
    return PauliSum.from_masks(x, z, values, constant)


def from_ladder_terms(terms: Iterable[LadderTerm]) -> PauliSum:
    """A Hermitian sum of products of creation and annihilation operators.

    A product of n factors is 2^n strings. They are made in batches and merged as they come,
    so memory follows the size of the result.
    """
    by_length: dict[int, tuple[list[complex], bytearray]] = defaultdict(lambda: ([], bytearray()))
    for coefficient, factors in terms:
        check_ladder_factors(factors)
        coefficients, packed_factors = by_length[len(factors)]
        coefficients.append(complex_number(coefficient, "a coefficient"))
        packed_factors.extend([int(number) for factor in factors for number in factor])
    real, imaginary = _PartialSums(), _PartialSums()
    for length, (coefficients, packed_factors) in by_length.items():
        values = np.array(coefficients, complex)
        check_coefficients(values)
        table = np.array(packed_factors, np.uint8).reshape(len(values), length, 2)
        batch = _BATCH_STRINGS >> length
        for start in range(0, len(values), batch):
            modes, actions = table[start : start + batch].T.astype(np.int64, order="C")
            part = values[start : start + batch]
            x, z, weight, times_i = _expand(modes, actions)
            products = weight * np.where(times_i, 1j * part, part)
            real.add(x, z, products.real)
            imaginary.add(x, z, products.imag)
    (x, z, real_parts), (more_x, more_z, imaginary_parts) = real.merged(), imaginary.merged()
    parts = np.append(real_parts, 1j * imaginary_parts)
    return PauliSum.from_masks(np.append(x, more_x), np.append(z, more_z), parts)


def check_ladder_factors(factors: Sequence[tuple[int, int]]) -> None:
    if len(factors) > MAX_LADDER_OPERATORS:
        raise InputError(
            f"a fermionic term has up to {MAX_LADDER_OPERATORS} factors, not {len(factors)}"
        )
    for mode, action in factors:
        if mode not in range(MAX_QUBITS):
            raise InputError(f"fermionic terms are on whole modes below {MAX_QUBITS}, not {mode!r}")
        if action not in (0, 1):
            raise InputError(f"an action is 1 to create or 0 to annihilate, not {action!r}")


class _PartialSums:
    """Real coefficients of Pauli strings, merged without rounding.

    A merge leaves each string a few numbers whose exact sum is that of all that were added.
    """

    def __init__(self) -> None:
        self._rows = [(np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0))]
        self._count, self._merge_at = 0, _BATCH_STRINGS

    def add(self, x: Ints, z: Ints, values: Floats) -> None:
        kept = values != 0
        self._rows.append((x[kept], z[kept], values[kept]))
        self._count += int(np.count_nonzero(kept))
        if self._count > self._merge_at:
            self._rows = [self.merged()]
            self._count = len(self._rows[0][0])
            self._merge_at = 2 * self._count + _BATCH_STRINGS

    def merged(self) -> tuple[Ints, Ints, Floats]:
        """Uses the error-free extraction of Rump, Ogita and Oishi.

        Adding and subtracting a large power of two leaves the leading bits of each value, on
        a grid so coarse that their sum is exact. The next round takes the bits that remain.
        """
        x, z, values = map(np.concatenate, zip(*self._rows, strict=True))
        if not len(values):
            return x, z, values
        order, starts = group_equal_strings(x, z)
        x, z, values = x[order[starts]], z[order[starts]], values[order]
        lengths = np.diff(starts, append=len(values))
        rows = []
        while values.any():
            bounds = np.maximum.reduceat(np.abs(values), starts) * lengths
            powers = np.repeat(np.ldexp(4.0, np.frexp(bounds)[1]), lengths)
            leading = (powers + values) - powers
            values -= leading
            sums = np.add.reduceat(leading, starts)
            rows.append((x[sums != 0], z[sums != 0], sums[sums != 0]))
        x, z, values = map(np.concatenate, zip(*rows, strict=True))
        return x, z, values


def _molecular_products(
    one_body: Iterable[Numbers], two_body: Iterable[Numbers], qubit: Ints
) -> Iterator[tuple[Ints, Numbers]]:
    """Normal-ordered products whose Hermitian part is the Hamiltonian.

    Direct and exchange integrals stay apart, so that they meet only in the exact sum.
    """
    p, q = np.indices((qubit.shape[1],) * 2).reshape(2, -1)
    for own_qubit, integrals in zip(qubit, one_body, strict=False):
        yield own_qubit[np.array([p, q])], integrals[p, q]
    spins = combinations_with_replacement(range(len(qubit)), 2)
    for (first, second), integrals in zip(spins, two_body, strict=True):
        pairs = np.array([p, q])[:, p < q] if first == second else np.array([p, q])
        created, removed = np.triu_indices(pairs.shape[1])
        (a, b), (i, j) = pairs[:, created], pairs[:, removed]
        modes = np.array([qubit[first][a], qubit[second][b], qubit[second][j], qubit[first][i]])
        weight = 2.0 - (created == removed)
        yield modes, weight * integrals[a, i, b, j]
        if first == second:
            yield modes, -weight * integrals[a, j, b, i]


def _expand(
    modes: Ints, actions: Sequence[int] | Ints
) -> tuple[Ints, Ints, Floats, np.typing.NDArray[np.bool_]]:
    """Each column of `modes` as 2^rows strings: x, z, a weight, and whether it is times i.

    A ladder operator is X (1 + Z)/2 or X (1 - Z)/2 on its mode, with Z on all lower modes.
    """
    z, turns = np.zeros((2, 1, modes.shape[1]), np.int64)
    for mode, action in zip(modes, actions, strict=True):
        turns, z = turns + 2 * (z >> mode), z ^ ((1 << mode) - 1)
        turns, z = np.vstack([turns, turns + 2 * (1 - action)]), np.vstack([z, z ^ (1 << mode)])
    x = np.broadcast_to(np.bitwise_xor.reduce(1 << modes), z.shape)
    turns -= np.bitwise_count(x & z)
    return x, z, (1 - (turns & 2)) / len(z), (turns & 1) == 1
