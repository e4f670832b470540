"""The start of a circuit that was rebuilt from its end, block by block."""

from typing import NamedTuple

import numpy as np

from qshard.compiler.lowering.blocks.rebuilding import Rebuilt
from qshard.compiler.starts.pair_gates import of_rotation
from qshard.compiler.starts.preparing import conserving_gates
from qshard.compiler.starts.product_state import NotSparseError, ProductState
from qshard.compiler.starts.sparse_state import SparseState, scaled
from qshard.model.circuit import Gate
from qshard.numerics.bit_tables import parities


class RebuiltStart(NamedTuple):
    """Gates that conserve the counts of their state, and the length of what was taken for zero."""

    gates: list[Gate]
    dropped: float


def rebuilt_start(rebuilt: Rebuilt, given: SparseState) -> RebuiltStart | None:
    """For the state that the rebuilt operations meet, if the circuit itself meets `given`."""
    state = ProductState.of(len(rebuilt.inputs), _carried(rebuilt, given))
    turns = (of_rotation(each.x, each.z, (), each.scale) for each in rebuilt.opening)
    try:
        state.apply(turns, is_rotation=True)
        gates = conserving_gates(state)
    except NotSparseError:
        return None
    return None if gates is None else RebuiltStart(gates, state.dropped)


def _carried(rebuilt: Rebuilt, given: SparseState) -> SparseState:
    """Through the Clifford gates, which take |0...0> to `initial` and each X to a Pauli string."""
    states, amplitudes = np.full(given.size, rebuilt.initial), given.amplitudes
    for qubit, (x, z, sign, angle) in enumerate(rebuilt.inputs):
        if (is_one := (given.states >> qubit) & 1).any():
            phase = of_rotation(0, 0, (), -2 * angle).matrix[0] * sign * 1j ** (x & z).bit_count()
            factors = np.where(is_one, phase * (1 - 2 * parities(states & z)), 1)
            states, amplitudes = states ^ is_one * x, scaled(amplitudes, factors)
    return SparseState(states, amplitudes)
