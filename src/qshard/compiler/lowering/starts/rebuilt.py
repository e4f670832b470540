"""The start of a circuit that was rebuilt from its end, block by block."""

from collections.abc import Iterator
from itertools import compress
from typing import NamedTuple

import numpy as np

from qshard.compiler.lowering.blocks.rebuilding import Rebuilt
from qshard.compiler.lowering.starts.pair_gates import of_rotation
from qshard.compiler.lowering.starts.preparing import conserving_gates
from qshard.compiler.lowering.starts.product_state import NotSparseError, ProductState
from qshard.compiler.lowering.starts.sparse_state import SparseState, scaled
from qshard.compiler.lowering.symbolic import SymbolicRotation
from qshard.model.circuit import Gate
from qshard.numerics.bit_tables import parities
from qshard.numerics.gf2 import dot


class RebuiltStart(NamedTuple):
    """Gates that conserve the counts of their state, and the length of what was taken for zero."""

    gates: list[Gate]
    dropped: float


def rebuilt_start(rebuilt: Rebuilt, given: SparseState) -> RebuiltStart | None:
    """Find the start that the rebuilt operations meet, if the circuit itself meets `given`."""
    state = ProductState.of(len(rebuilt.inputs), _carried(rebuilt, given))
    turns = (of_rotation(each.x, each.z, (), each.scale) for each in _in_pairs(rebuilt.opening))
    try:
        state.apply(turns, is_rotation=True)
        gates = conserving_gates(state)
    except NotSparseError:
        return None
    return None if gates is None else RebuiltStart(gates, state.dropped)


def _in_pairs(rotations: list[SymbolicRotation]) -> Iterator[SymbolicRotation]:
    """Each waits for as long as it can, or until another flips the same qubits.

    Two halves of a controlled rotation may lie far apart, and the state is dense between them.
    """
    waiting: list[SymbolicRotation] = []
    for new in rotations:
        is_second = any(each.x == new.x for each in waiting)
        is_due = [each.x == new.x or dot(each.x, new.z) != dot(each.z, new.x) for each in waiting]
        yield from compress(waiting, is_due)
        waiting = [each for each, due in zip(waiting, is_due, strict=True) if not due]
        if is_second:
            yield new
        else:
            waiting.append(new)
    yield from waiting


def _carried(rebuilt: Rebuilt, given: SparseState) -> SparseState:
    """Carry a state through the Clifford gates.

    They take |0...0> to `initial`, and each X to a Pauli string.
    """
    states, amplitudes = np.full(given.size, rebuilt.initial), given.amplitudes
    for qubit, (x, z, sign, angle) in enumerate(rebuilt.inputs):
        if (is_one := (given.states >> qubit) & 1).any():
            phase = of_rotation(0, 0, (), -2 * angle).matrix[0] * sign * 1j ** (x & z).bit_count()
            factors = np.where(is_one, phase * (1 - 2 * parities(states & z)), 1)
            states, amplitudes = states ^ is_one * x, scaled(amplitudes, factors)
    return SparseState(states, amplitudes)
