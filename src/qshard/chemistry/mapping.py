"""Fermionic operators as Pauli sums. Qubit k is 1 where mode k is filled."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import product
from typing import TypeAlias

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.chemistry.molecule import Molecule, SpinOrder, qubit_map
from qshard.errors import InputError
from qshard.model.pauli import MAX_QUBITS, PauliSum

MAX_LADDER_OPERATORS = 8

LadderTerm: TypeAlias = tuple[complex, Sequence[tuple[int, int]]]
"""A coefficient and its factors, left to right, each (mode, 1 to create or 0 to annihilate)."""


def jordan_wigner(molecule: Molecule, spin_order: SpinOrder = "interleaved") -> PauliSum:
    """The molecule's Hamiltonian, constant included. Nothing is cut."""
    strings = []
    for modes, coefficients in _molecular_products(molecule, spin_order):
        modes, coefficients = modes[:, coefficients != 0], coefficients[coefficients != 0]
        actions = [1] * (len(modes) // 2) + [0] * (len(modes) // 2)
        for x, z, weight, imaginary in _expand(modes, actions):
            strings.append((x[~imaginary], z[~imaginary], (weight * coefficients)[~imaginary]))
    x, z, values = map(np.concatenate, zip(*strings, strict=True))
    return PauliSum.from_masks(x, z, values, molecule.constant)


def from_ladder_terms(terms: Iterable[LadderTerm]) -> PauliSum:
    """A Hermitian sum of products of creation and annihilation operators."""
    by_actions = defaultdict(list)
    for coefficient, factors in terms:
        check_ladder_factors(factors)
        modes = [mode for mode, _ in factors]
        by_actions[tuple(action for _, action in factors)].append((modes, coefficient))
    strings = [(np.zeros(0, np.int64), np.zeros(0, np.int64), np.zeros(0, complex))]
    for actions, group in by_actions.items():
        table = np.array([modes for modes, _ in group], np.int64).T
        coefficients = np.array([coefficient for _, coefficient in group], complex)
        for x, z, weight, imaginary in _expand(table, actions):
            strings.append((x, z, weight * np.where(imaginary, 1j * coefficients, coefficients)))
    x, z, values = map(np.concatenate, zip(*strings, strict=True))
    return PauliSum.from_masks(x, z, values)


def check_ladder_factors(factors: Sequence[tuple[int, int]]) -> None:
    if len(factors) > MAX_LADDER_OPERATORS or not all(0 <= k < MAX_QUBITS for k, _ in factors):
        raise InputError(
            f"a fermionic term has up to {MAX_LADDER_OPERATORS} factors, "
            f"on modes below {MAX_QUBITS}"
        )


def _molecular_products(molecule: Molecule, spin_order: SpinOrder) -> Iterator[tuple[Ints, Floats]]:
    """Normal-ordered products whose Hermitian part is the Hamiltonian.

    Direct and exchange integrals stay apart, so that they meet only in the exact sum.
    """
    count = molecule.orbitals
    qubit = qubit_map(count, spin_order)
    p, q = np.indices((count, count)).reshape(2, -1)
    for spin in (0, 1):
        yield qubit[spin][np.array([p, q])], molecule.one_body[spin][p, q]
    for first, second in ((0, 0), (0, 1), (1, 1)):
        pairs = np.array([p, q])[:, p < q] if first == second else np.array([p, q])
        created, removed = np.triu_indices(pairs.shape[1])
        (a, b), (i, j) = pairs[:, created], pairs[:, removed]
        modes = np.array([qubit[first][a], qubit[second][b], qubit[second][j], qubit[first][i]])
        integrals, weight = molecule.coulomb(first, second), 2.0 - (created == removed)
        yield modes, weight * integrals[a, i, b, j]
        if first == second:
            yield modes, -weight * integrals[a, j, b, i]


def _expand(
    modes: Ints, actions: Sequence[int]
) -> Iterator[tuple[Ints, Ints, Floats, np.typing.NDArray[np.bool_]]]:
    """Each column of `modes` as 2^rows strings: x, z, a weight, and whether it is times i.

    A ladder operator is X (1 + Z)/2 or X (1 - Z)/2 on its mode, with Z on all lower modes.
    """
    for choices in product((0, 1), repeat=len(actions)):
        x, z, turns = np.zeros((3, modes.shape[1]), np.int64)
        for mode, action, with_z in zip(modes, actions, choices, strict=True):
            turns += 2 * (z >> mode) + 2 * (with_z and not action)
            x ^= 1 << mode
            z ^= (1 << mode + with_z) - 1
        turns -= np.bitwise_count(x & z)
        yield x, z, (1 - (turns & 2)) / (1 << len(actions)), turns & 1 == 1
