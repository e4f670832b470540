"""Fractional powers of gates, on the principal branch, as OpenQASM 3 defines `pow`."""

from math import pi, remainder

from qshard.errors import InputError
from qshard.model.circuit import Gate
from qshard.model.definitions import cx, phase, rotation
from qshard.model.expression import Angle, Expression
from qshard.model.gates import GATES, modified


def fractional_power(gates: list[Gate], exponent: Angle) -> list[Gate]:
    gates = [gate for gate in gates if gate.name != "gphase" or gate.angles != (0.0,)]
    if len(gates) > 1:
        raise InputError(
            "pow with a fraction or an input works on Pauli, Hadamard, swap, phase and rotation "
            "gates and their controlled forms only; write this power as a gate of its own"
        )
    return [
        modified(part, gate.controls, False) for gate in gates for part in _power(gate, exponent)
    ]


def _power(gate: Gate, exponent: Angle) -> list[Gate]:
    name, qubits, turn = gate.name, gate.qubits, pi * exponent
    match name:
        case "z":
            return [phase(turn, *qubits)]
        case "x" | "y":
            return [rotation(name.upper(), turn, *qubits), phase(turn / 2)]
        case "sx" | "sxdg":
            sign = 1.0 if gate.inverse == (name == "sxdg") else -1.0
            return _power(Gate("x", qubits), sign * exponent / 2)
        case "h":
            tilt = rotation("Y", pi / 4, *qubits)
            return [modified(tilt, (), True), phase(turn, *qubits), tilt]
        case "swap":
            a, b = qubits
            return [cx(a, b), *fractional_power([cx(b, a)], exponent), cx(a, b)]
        case "gphase" | "pauli_rotation":
            (angle,) = gate.angles
            if isinstance(angle, Expression):
                raise InputError(
                    "a fractional power of a gate whose angle is an input jumps at the branch "
                    "cut; multiply the angle instead"
                )
            period = 2 * pi if name == "gphase" else 4 * pi
            angle = remainder(-angle if gate.inverse else angle, period)
            if abs(angle) == period / 2:  # The eigenvalue is -1.
                return [phase(turn)]
            return [Gate(name, qubits, (angle * exponent,), paulis=gate.paulis)]
    definition = GATES[name].definition
    assert definition is not None
    parts = [part for part in definition(*gate.angles, *qubits) if part.angles != (0.0,)]
    return fractional_power([modified(part, (), gate.inverse) for part in parts], exponent)
