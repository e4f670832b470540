"""The parities that a circuit provably keeps, whatever its angles are."""

from collections.abc import Iterable

import numpy as np

from qshard.arithmetic.operations import LoweredCircuit, Operation, Unitary
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.model.symmetry import kept_parities
from qshard.numerics.gf2 import combine, dot


def circuit_parities(circuit: LoweredCircuit, known: Iterable[int] = ()) -> list[int]:
    """A basis of them, beyond the `known` ones. Each has the value that it has in `initial`."""
    flips = dict.fromkeys(flip for each in circuit.operations for flip in flips_of(each))
    return kept_parities(flips, (1 << circuit.qubits) - 1, known)


def keeps_parities(operation: Operation, parities: Iterable[int]) -> bool:
    flips = flips_of(operation)
    return not any(dot(parity, flip) for parity in parities for flip in flips)


def flips_of(operation: Operation) -> list[int]:
    """The masks by which it can change a basis state."""
    if not isinstance(operation, Unitary):
        return [flipped_qubits(operation)]
    masks = [1 << qubit for qubit in operation.qubits]
    rows, columns = np.nonzero(operation.matrix)
    return [combine(masks, each) for each in np.unique(rows ^ columns).tolist()]
