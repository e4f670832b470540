"""Circuits as OpenQASM 3 that needs nothing beyond stdgates.inc."""

import math
from collections.abc import Iterator

from qshard.formats.qasm.calls import MODIFIERS
from qshard.formats.qasm.expressions import CONSTANTS, FUNCTION_NAMES
from qshard.formats.spin_order import meaning_comments
from qshard.model.circuit import Circuit, Gate, checked_circuit
from qshard.model.expression import Angle, Expression
from qshard.model.gates import GATES, primitives
from qshard.model.readout import changes_samples
from qshard.model.two_level import two_level_factors

_STANDARD = {"U", "x", "y", "z", "h", "s", "sdg", "t", "tdg", "sx", "p", "rx", "ry", "rz", "swap"}
_STANDARD |= {"cx", "cy", "cz", "ch", "cp", "crx", "cry", "crz", "ccx", "cswap"}
_KEYWORDS = (
    "q OPENQASM include defcalgrammar def cal defcal gate extern box let break continue if else "
    "end return for while in switch case default pragma input output const readonly mutable qreg "
    "qubit creg bool bit int uint float angle complex array void duration stretch dim durationof "
    "delay reset measure barrier true false im nop"
)
_RESERVED = {*_KEYWORDS.split(), *GATES, *CONSTANTS, *FUNCTION_NAMES, *MODIFIERS}
_INFIX = {"add": " + ", "multiply": " * ", "divide": " / ", "power": " ** "}
_FUNCTION_SPELLING = {"asin": "arcsin", "acos": "arccos", "atan": "arctan"}


def write_qasm(circuit: Circuit) -> str:
    """The same state, global phase included, the same order of parameters, and any spin order."""
    circuit = checked_circuit(circuit)
    names = _identifiers(circuit.parameters)
    lines = ["OPENQASM 3.0;", 'include "stdgates.inc";', *meaning_comments(circuit.meaning)]
    lines += [f"input float[64] {name};" for name in names]
    lines.append(f"qubit[{circuit.qubits}] q;")
    lines += [_statement(part, names) for gate in circuit.gates for part in standard_gates(gate)]
    if (readout := circuit.readout) and changes_samples(readout, circuit.qubits):
        bits = _identifiers([*names, "c"])[-1]
        lines.append(f"bit[{len(readout)}] {bits};")
        lines += [f"{bits}[{k}] = measure q[{x}];" for k, x in enumerate(readout) if x >= 0]
    return "\n".join(lines) + "\n"


def _identifiers(parameters: list[str]) -> list[str]:
    names: list[str] = []
    taken = set(_RESERVED)
    for original in parameters:
        name = "".join(each if each.isalpha() or each in "0123456789" else "_" for each in original)
        name = name if name.isidentifier() else f"_{name}"
        while name in taken:
            name += f"_{len(names)}"
        taken.add(name)
        names.append(name)
    return names


def _statement(gate: Gate, names: list[str]) -> str:
    name, values = gate.name, [value for _, value in gate.controls]
    if values == [1] and f"c{name}" in _STANDARD:
        name, values = f"c{name}", []
    modifiers = "".join("ctrl @ " if value else "negctrl @ " for value in values)
    angles = ", ".join(_text(angle, names, bare=True) for angle in gate.angles)
    qubits = ",".join(f" q[{qubit}]" for qubit in (*dict(gate.controls), *gate.qubits))
    return f"{modifiers}{'inv @ ' * gate.inverse}{name}{angles and f'({angles})'}{qubits};"


def _text(angle: Angle, names: list[str], bare: bool = False) -> str:
    if not isinstance(angle, Expression):
        return repr(angle) if bare or math.copysign(1, angle) > 0 else f"({angle!r})"
    if angle.operator == "parameter":
        return names[angle.index]
    if angle.operator not in _INFIX:
        function = _FUNCTION_SPELLING.get(angle.operator, angle.operator)
        return f"{function}({_text(angle.operands[0], names, bare=True)})"
    text = _INFIX[angle.operator].join(_text(operand, names) for operand in angle.operands)
    return text if bare else f"({text})"


def standard_gates(gate: Gate) -> Iterator[Gate]:
    """Write a gate as those of stdgates.inc, but no controlled `U`: tools disagree on its phase."""
    if gate.name in _STANDARD and not (gate.name == "U" and gate.controls):
        yield gate
        return
    for part in primitives(gate):
        if part.name == "gphase":
            yield from _phase(part.angles[0], part.controls)
        elif part.name == "pauli_rotation":
            yield from _pauli_rotation(part)
        elif part.name != "unitary":
            yield part
        elif len(part.qubits) == 1:
            yield from _one_qubit_unitary(part)
        else:
            for factor in two_level_factors(part):
                yield from standard_gates(factor)


def _phase(angle: Angle, controls: tuple[tuple[int, int], ...]) -> list[Gate]:
    if not controls:
        return [Gate("gphase", (), (angle,))]
    qubit, value = controls[-1]
    frame = [] if value else [Gate("x", (qubit,))]
    return [*frame, Gate("p", (qubit,), (angle,), controls[:-1]), *frame]


def _pauli_rotation(gate: Gate) -> list[Gate]:
    """A rotation of one pivot qubit, between two-qubit gates that attach the other letters."""
    letters = zip(gate.paulis.lower(), gate.qubits, strict=True)
    factors = sorted((pair for pair in letters if pair[0] != "i"), key=lambda pair: pair[0] == "z")
    if not factors:
        return _phase(-gate.angles[0] / 2, gate.controls)
    (axis, pivot), *others = factors
    frame = [
        Gate("cx", (qubit, pivot)) if axis == "z" else Gate(f"c{letter}", (pivot, qubit))
        for letter, qubit in others
    ]
    return [*frame, Gate(f"r{axis}", (pivot,), gate.angles, gate.controls), *reversed(frame)]


def _one_qubit_unitary(gate: Gate) -> list[Gate]:
    from qshard.numerics.softmath import atan2

    assert gate.matrix is not None
    entries: list[complex] = gate.matrix.astype(complex).ravel().tolist()
    a, b, c, d = (atan2(entry.imag, entry.real) for entry in entries)
    cos, _, sin, _ = (math.sqrt(z.real * z.real + z.imag * z.imag) for z in entries)
    last = d - c if cos >= sin else b + math.pi - a
    turn = Gate("U", gate.qubits, (2 * atan2(sin, cos), c - a, last), gate.controls)
    return [*standard_gates(turn), *_phase(a, gate.controls)]
