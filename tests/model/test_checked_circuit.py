"""A circuit is checked once, and again after any change."""

import numpy as np
import pytest

from qshard.errors import InputError
from qshard.model.circuit import Circuit, Gate, checked_circuit
from qshard.model.expression import parameter

EDITS = {
    "another gate": lambda circuit: circuit.gates.append(Gate("x", (5,))),
    "a replaced gate": lambda circuit: circuit.gates.__setitem__(0, Gate("x", (5,))),
    "fewer qubits": lambda circuit: setattr(circuit, "qubits", 1),
    "fewer parameters": lambda circuit: circuit.parameters.clear(),
}


@pytest.mark.parametrize("edit", EDITS)
def test_an_edit_is_noticed(edit):
    circuit = Circuit(2, ["a"], [Gate("x", (0,)), Gate("ry", (1,), (parameter(0),))])
    checked_circuit(circuit).gates.clear()
    assert checked_circuit(circuit) == circuit
    EDITS[edit](circuit)
    with pytest.raises(InputError):
        checked_circuit(circuit)


def test_a_gate_that_changes_in_place_is_noticed():
    qubits, matrix = [0], np.eye(2)
    circuits = [
        Circuit(2, [], [g]) for g in (Gate("x", qubits), Gate("unitary", (0,), matrix=matrix))
    ]
    for circuit in circuits:
        checked_circuit(circuit)
    qubits[0] = matrix[0, 0] = 5
    for circuit in circuits:
        with pytest.raises(InputError):
            checked_circuit(circuit)
