"""Gate fusion: gives each run of constant operations on one or two qubits its cheapest form."""

import math
from itertools import chain

from qshard.arithmetic.operations import Unitary
from qshard.compiler.lowering.angles import CONSTANT, AngleTable
from qshard.compiler.lowering.euler import as_rotations
from qshard.compiler.lowering.matrices import product_of
from qshard.compiler.lowering.symbolic import SymbolicOperation, SymbolicRotation, is_real, support
from qshard.model.definitions import nearest_unitary

_CONDITIONAL_COST = 2
_REAL_MATRIX_COST = 5
_MATRIX_COST = 9
"""In plain rotations, as the gate kernels run them. Flips and signs are free."""


def fuse(operations: list[SymbolicOperation], angles: AngleTable) -> list[SymbolicOperation]:
    fused: list[SymbolicOperation] = []
    runs: dict[int, list[SymbolicOperation]] = {}  # By disjoint masks of one or two qubits.
    for op in operations:
        qubits = support(op)
        joins = qubits.bit_count() <= 2 and not (
            isinstance(op, SymbolicRotation) and op.base != CONSTANT
        )
        run: list[SymbolicOperation] = []
        for mask in [mask for mask in runs if mask & qubits]:
            if joins and (mask & ~qubits == 0 or qubits & ~mask == 0):
                earlier = runs.pop(mask)
                earlier += run
                run, qubits = earlier, qubits | mask
            else:
                fused += _cheapest(runs.pop(mask), mask, angles)
        if joins:
            run.append(op)
            runs[qubits] = run
        else:
            fused += _unpacked([op])
    for mask, run in runs.items():
        fused += _cheapest(run, mask, angles)
    return fused


def _cheapest(
    run: list[SymbolicOperation], mask: int, angles: AngleTable
) -> list[SymbolicOperation]:
    flipped = [op.x for op in run if isinstance(op, SymbolicRotation) and op.x]
    if flipped in ([], [mask]) and not any(isinstance(op, Unitary) for op in run):
        return run
    matrix, phase, residue = product_of(run, mask)
    # The errors of a long run's factors add up in its norm.
    matrix = Unitary(matrix.qubits, nearest_unitary(matrix.matrix))
    apart = _between_pairs(run, mask, angles) if mask & (mask - 1) else _unpacked(run)
    fused = [*_unpacked([matrix]), phase]
    return fused if _expense(fused) < _expense(apart) and angles.may_round(residue) else apart


def _between_pairs(
    run: list[SymbolicOperation], mask: int, angles: AngleTable
) -> list[SymbolicOperation]:
    """Fuse only what lies between the two-qubit operations."""
    operations: list[SymbolicOperation] = []
    singles: dict[int, list[SymbolicOperation]] = {}
    for op in [*run, None]:
        if op is not None and support(op) != mask:
            singles.setdefault(support(op), []).append(op)
            continue
        for qubit, single in singles.items():
            operations += _cheapest(single, qubit, angles)
        operations += [] if op is None else _unpacked([op])
        singles = {}
    return operations


def _unpacked(operations: list[SymbolicOperation]) -> list[SymbolicOperation]:
    parts = (as_rotations(op) if isinstance(op, Unitary) else [op] for op in operations)
    return list(chain.from_iterable(parts))


def _expense(operations: list[SymbolicOperation]) -> tuple[bool, int, int]:
    """A real form wins at any cost, since it may halve the state."""
    paid = [op for op in operations if _cost(op)]
    return not all(map(is_real, paid)), sum(map(_cost, paid)), len(operations)


def _cost(op: SymbolicOperation) -> int:
    if isinstance(op, Unitary):
        return _REAL_MATRIX_COST if is_real(op) else _MATRIX_COST
    if not isinstance(op, SymbolicRotation) or not support(op):
        return 0
    signs_only = abs(math.remainder(op.scale, math.tau if op.conditions else math.pi)) < 1e-15
    return 0 if signs_only and not op.x else _CONDITIONAL_COST if op.conditions else 1
