"""Writes a start of many basis states straight into a sector, in place of its rotations.

Each rotation would cost a share of a pass through the whole state, in both sweeps, and ranks would
exchange for it. Their result is as short as their list. journal/starts.md has the times.
"""

import math
from collections.abc import Iterator

from msgspec.structs import replace

from qshard.arithmetic.operations import LoweredCircuit, Rotation, Superposition
from qshard.compiler.gates.footprints import flipped_qubits
from qshard.compiler.lowering.starts.pair_gates import of_operation
from qshard.compiler.lowering.starts.sparse_state import SparseState
from qshard.compiler.lowering.symbolic import support

_FEWEST_STATES, _MOST_FLIPS = 8, 4
"""A start with fewer states and no wider rotation costs next to nothing, and stays as it is."""
_HARMLESS_DRIFT = 1e-13


def with_loaded_start(circuit: LoweredCircuit) -> LoweredCircuit:
    """Without the constant operations at its front, for as long as each adds at most one state."""
    state, loaded, widest = SparseState.basis(circuit.initial), set(), 0
    for place in _constant_front(circuit):
        longer, gates = state, list(of_operation(circuit.operations[place], circuit.angles))
        for gate in gates:
            longer, _ = longer.after(gate)
        if longer.size > state.size + 1:
            break
        state, widest = longer, max([widest, *(gate.x.bit_count() for gate in gates)])
        loaded.add(place)
    if state.size < _FEWEST_STATES and widest <= _MOST_FLIPS:
        return circuit
    rest = tuple(op for place, op in enumerate(circuit.operations) if place not in loaded)
    start = Superposition(state.states, state.amplitudes)
    return replace(circuit, initial=int(state.states[0]), operations=rest, start=start)


def with_normalised_start(circuit: LoweredCircuit) -> LoweredCircuit:
    """The checks for damage allow only for the rounding of the operations that are executed."""
    assert circuit.start
    parts = circuit.start.amplitudes.real.tolist() + circuit.start.amplitudes.imag.tolist()
    norm = math.sqrt(math.fsum(each * each for each in parts))
    if abs(norm - 1) <= _HARMLESS_DRIFT:
        return circuit
    amplitudes = circuit.start.amplitudes * (1 / norm)
    return replace(circuit, start=Superposition(circuit.start.states, amplitudes))


def _constant_front(circuit: LoweredCircuit) -> Iterator[int]:
    """The positions of the constant operations that commute with all others before them."""
    flipped = touched = 0
    for place, op in enumerate(circuit.operations):
        is_constant = not isinstance(op, Rotation) or isinstance(circuit.angles[op.angle], float)
        if is_constant and not (flipped_qubits(op) & touched or support(op) & flipped):
            yield place
            continue
        flipped, touched = flipped | flipped_qubits(op), touched | support(op)
        if flipped.bit_count() == circuit.qubits:
            return
