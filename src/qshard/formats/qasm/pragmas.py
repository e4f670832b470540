"""Reads the gate that Braket writes as `#pragma braket unitary([[0, 1], [1, 0]]) q[0]`."""

import numpy as np

from qshard.errors import InputError
from qshard.formats.qasm.inlining import GateCall
from qshard.formats.qasm.registers import Registers, members
from qshard.formats.qasm.tokens import Tokens
from qshard.model.circuit import Gate
from qshard.model.gate_checks import check_gate
from qshard.model.pauli import MAX_QUBITS


def read_unitary(tokens: Tokens, registers: Registers) -> GateCall:
    """Braket's first qubit is the highest bit of a row number, so the qubits are reversed."""
    tokens.expect("(")
    tokens.expect("[")
    rows = []
    for _ in tokens.listed("]"):
        tokens.expect("[")
        rows.append([_entry(tokens) for _ in tokens.listed("]")])
    tokens.expect(")")
    qubits = [qubit for operand in registers.qubit_operands() for qubit in members(operand)]
    if any(len(row) != len(rows) for row in rows):
        raise InputError("the matrix of this pragma is not square")
    gate = Gate("unitary", tuple(reversed(qubits)), matrix=np.array(rows, complex))
    try:
        check_gate(gate, MAX_QUBITS, 0)
    except InputError as error:
        raise InputError(f"in this pragma, {error}") from None
    return GateCall(gate, (), gate.qubits)


def _entry(tokens: Tokens) -> complex:
    words = []
    while tokens.peek() not in (",", "]", ";"):
        words.append(tokens.take())
    text = "".join(words)
    try:
        return complex(text.replace("im", "j").replace("+-", "-"))
    except ValueError:
        raise InputError(
            f"{text[:40]!r} in this pragma is not a number such as 0.6 + 0.8im"
        ) from None
