"""What the search knows of each operation: the qubits that it needs, and what it commutes with.

An operation is a function of one Pauli string (columns PAULI_X, PAULI_Z), of X on each qubit in
FLIPS, and of Z on each qubit in READS. Two operations commute if all those factors do. Keeping
the string whole lets Jordan-Wigner excitations pass through each other's strings.
"""

from collections.abc import Sequence

import numpy as np

from qshard.arithmetic.operations import Flip, Operation, Rotation, Sign, Unitary, tested_qubits
from qshard.arrays import Ints
from qshard.state.layout import mask_of

NEEDS, WEIGHT, PAULI_X, PAULI_Z, FLIPS, READS = range(6)


def footprints(operations: Sequence[Operation], widest: int = 64) -> Ints:
    """One row for each operation. One that flips more than `widest` qubits needs none.

    Callers may change NEEDS (the qubits that must be inside) and WEIGHT (the gain of running it).
    """
    rows = []
    for operation in operations:
        x, z, flips, reads = _factors(operation)
        flipped = x | flips
        needs = flipped if flipped.bit_count() <= widest else 0
        rows.append((needs, int(needs != 0), x, z, flips, reads))
    return np.array(rows, np.int64).reshape(-1, 6)


def flipped_qubits(operation: Operation) -> int:
    """The mask of the qubits on which the operation is not diagonal."""
    return operation.x if isinstance(operation, Rotation) else _factors(operation)[2]


def _factors(operation: Operation) -> tuple[int, int, int, int]:
    match operation:
        case Rotation(x, z, conditions):
            reads = tested_qubits(conditions)
            return (0, 0, x, z | reads) if (x | z).bit_count() == 1 and x != z else (x, z, 0, reads)
        case Flip(target, controls):
            return 0, 0, 1 << target, controls
        case Sign(qubits):
            return 0, 0, 0, qubits
        case Unitary(qubits, _, conditions):
            return 0, 0, mask_of(qubits), mask_of(qubits) | tested_qubits(conditions)
