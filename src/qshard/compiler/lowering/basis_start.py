"""Finds the basis state that a circuit's opening gates prepare, however they are written."""

import math

from qshard.arithmetic.operations import Flip, LoweredCircuit, Rotation, Sign
from qshard.model.circuit import Gate
from qshard.state.layout import members_of


def as_x_gates(opening: LoweredCircuit) -> list[Gate] | None:
    """X gates and a phase with the same state, if it is a basis state. Angles must be constant."""
    state, phase = opening.initial, opening.phase
    for op in opening.operations:
        if isinstance(op, Flip):
            state ^= (state & op.controls == op.controls) << op.target
        elif isinstance(op, Sign):
            phase = phase + math.pi * (state & op.qubits == op.qubits)
        elif not isinstance(op, Rotation) or op.x:
            return None
        elif all((state & mask).bit_count() % 2 == odd for mask, odd in op.conditions):
            phase = phase + ((state & op.z).bit_count() % 2 - 0.5) * opening.angles[op.angle]
    return [*(Gate("x", (qubit,)) for qubit in members_of(state)), Gate("gphase", (), (phase,))]
