"""Decides whether determinants can take the place of the gates with which a circuit begins."""

from itertools import dropwhile, takewhile
from typing import cast

import numpy as np

from qshard.chemistry.determinants import Determinants, reference_flips, without_reference
from qshard.compiler.lowering.lower import lower
from qshard.compiler.lowering.starts.sparse_state import SparseState
from qshard.compiler.prepared_start import is_bound_ansatz, may_prepare_determinants
from qshard.errors import InputError
from qshard.formats import parse_qasm, write_qasm
from qshard.model.circuit import Circuit, Gate
from qshard.model.gates import GATES

_OTHER_START = (
    "the circuit begins with a rotation by a fixed angle, or with other fixed gates, which may be "
    "a start of other determinants. If so, give the circuit without that start. To keep the gates, "
    "make their angles inputs, or, if they conserve electrons, leave out the X gates. In Python, "
    "start_from(determinants, Circuit(qubits)).compose(gates) keeps any gates"
)
_ROUNDED_ANGLE = 1e-4
_GATES_OF_STARTS = "gphase", "p", "cp", "x", "cx", "ry", "cry"
"""As they are made, or read back from OpenQASM."""


def needs_start(circuit: Circuit, start: Determinants) -> bool:
    """Tell whether the circuit still lacks this start. Refuse one that may prepare another."""
    if not reference_flips(circuit):
        _refuse_a_hidden_reference(circuit, start.states[0].bit_count())
    elif _begins_with_superposition(circuit.gates):
        if _has_this_start(circuit, start):
            return False
        if _has_move_of_a_start(circuit.gates):
            raise InputError(_OTHER_START)
    _refuse_a_prepared_start(circuit, start)
    return True


def _has_this_start(circuit: Circuit, start: Determinants) -> bool:
    """Tell whether the circuit begins with the gates of this start, and of no longer one."""
    alone = start.before(Circuit(circuit.qubits))
    for gates in alone.gates, parse_qasm(write_qasm(alone)).gates:
        if circuit.gates[: len(gates)] == gates and len(start.states) > 1:
            rest = circuit.gates[len(gates) :]
            return not (_begins_with_superposition(rest) and _has_move_of_a_start(rest))
    return False


def _begins_with_superposition(gates: list[Gate]) -> bool:
    """Tell whether X gates, CX gates and a controlled RY by a fixed angle come first."""
    rest = dropwhile(lambda x: x.name in ("x", "gphase") and not x.controls, gates)
    for place, gate in enumerate(rest):
        if gate.name not in ("x", "cx"):
            is_turn = gate.name == "cry" or (gate.name == "ry" and bool(gate.controls))
            return place > 0 and is_turn and isinstance(gate.angles[0], float)
    return False


def _has_move_of_a_start(gates: list[Gate]) -> bool:
    """Tell whether the first fixed gates hold a rotation like those of `superposition_gates`."""
    gates = list(takewhile(lambda x: x.name in _GATES_OF_STARTS and x.is_constant, gates))
    wires = [(*dict(gate.controls), *gate.qubits) for gate in gates]
    flips = [each if g.name in ("x", "cx") else () for g, each in zip(gates, wires, strict=True)]
    for place, gate in enumerate(gates):
        if gate.name in ("ry", "cry") and gate.angles[0]:
            *controls, target = wires[place]
            frame = [(target, control) for control in controls]
            if any(flips[place - k : place] == frame[:k] for k in range(1, len(frame) + 1)):
                return True
    return False


def _flipped_qubits(circuit: Circuit) -> int:
    """How many are turned to 1 by the fixed one-qubit gates with which they begin."""
    states = dict.fromkeys(range(circuit.qubits), np.array([1, 0], complex))
    flipped = 0
    for gate in circuit.gates:
        if not states:
            break
        is_single = len(gate.qubits) == 1 and not gate.controls
        if is_single and gate.qubits[0] in states and gate.is_constant:
            matrix = GATES[gate.name].matrix(gate, cast(tuple[float, ...], gate.angles))
            state = (matrix.conj().T if gate.inverse else matrix) @ states.pop(gate.qubits[0])
            if abs(state[0]) < _ROUNDED_ANGLE:
                flipped += 1
            else:
                states[gate.qubits[0]] = state
        else:
            for qubit in *gate.qubits, *dict(gate.controls):
                states.pop(qubit, None)
    return flipped


def _refuse_a_hidden_reference(circuit: Circuit, electrons: int) -> None:
    """Its gates would act on the determinants, instead of giving way to them."""
    lowered = lower(circuit)
    made = (lowered.initial & sum(lowered.conserved)).bit_count()
    if lowered.counted_qubits < circuit.qubits and made != electrons:
        made = electrons if _flipped_qubits(circuit) == electrons else 0
    if made:
        raise InputError(
            f"the circuit fills {made} of its qubits itself, but not by X gates at its very "
            "start, so the determinants cannot take their place. Begin it with one X gate for "
            "each electron, or leave its reference out"
        )


def _refuse_a_prepared_start(circuit: Circuit, start: Determinants) -> None:
    if not may_prepare_determinants(circuit):
        return
    state = SparseState(np.array(start.states), np.array(start.amplitudes, complex))
    if not is_bound_ansatz(circuit, without_reference(circuit), state):
        raise InputError(_OTHER_START)
