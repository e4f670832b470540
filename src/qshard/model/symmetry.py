"""The parities that gates or an operator's terms keep, found from the qubits that each flips.

A *parity* is a mask of qubits. A flip keeps it if the two have an even number of qubits in common.
A qubit's *label* has one bit for each parity, which says whether the qubit belongs to it. So a flip
keeps them all if the labels of its qubits XOR to zero. For a molecule the labels are the irreps of
the orbitals in an Abelian point group (Bravyi et al., arXiv:1701.08213).
"""

from collections.abc import Iterable, Sequence

import numpy as np

from qshard.arrays import Ints
from qshard.numerics.gf2 import Basis, echelon_form, null_space, restrict, units

NEGLIGIBLE = 1e-7
"""Of the largest integral that moves electrons. A converged SCF leaves less of forbidden ones."""


def kept_parities(flips: Iterable[int] | Ints, qubits: int, known: Iterable[int] = ()) -> list[int]:
    """A basis of the parities within the mask `qubits` that every flip keeps.

    It leaves out those that follow from the `known` ones.
    """
    return Basis(known).extend(null_space(units(qubits), _independent(flips)))


def labels_of(parities: Sequence[int], qubits: int) -> tuple[int, ...]:
    """Label each of so many qubits. Bit k stands for parity k."""
    return tuple(restrict(1 << qubit, parities) for qubit in range(qubits))


def parities_of(labels: Sequence[int]) -> list[int]:
    """Undo `labels_of`."""
    bits = range(max(labels, default=0).bit_length())
    return [sum((label >> bit & 1) << k for k, label in enumerate(labels)) for bit in bits]


def kept_labels(flips: Iterable[int] | Ints, qubits: int) -> Ints:
    """Label each of so many qubits by the parities that the flips keep.

    A mask has the label zero if it is a sum of the flips.
    """
    parities = echelon_form(kept_parities(flips, (1 << qubits) - 1))
    return np.array(labels_of(parities, qubits), np.int64)


def label_of(masks: Ints, labels: Ints) -> Ints:
    """The XOR of the labels of each basis state's or flip's qubits."""
    found = np.zeros_like(masks)
    for qubit, label in enumerate(labels.tolist()):
        found ^= ((masks >> qubit) & 1) * label
    return found


def _independent(flips: Iterable[int] | Ints) -> list[int]:
    """Pick the flips that are no sum of earlier ones. An operator has too many for `Basis`."""
    given = flips if isinstance(flips, np.ndarray) else np.fromiter(flips, np.int64)
    rest, found = given, []
    while rest.any():
        first = int((rest != 0).argmax())
        found.append(int(given[first]))
        rest = np.minimum(rest, rest ^ rest[first])
    return found
