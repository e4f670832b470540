"""Reads the line `// Qubits: [q(1), q(3)]`, in which Cirq lists the qubits that it renumbered."""

import re

from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.pauli import MAX_QUBITS

_LIST = re.compile(r"^// Qubits: \[(.*)\]\s*$", re.MULTILINE)
_NAME = re.compile(r"(?:\([^()]*\)|[^,])+")
_NUMBERED = re.compile(r"q\((-?\d{1,9})\)(?: \(d=2\))?|(?:q_?)?(-?\d{1,9})")
"""A line qubit, also as earlier releases of Cirq print it, or a name that is a number."""


class TwoNumberingsError(InputError):
    """A file numbers its qubits otherwise than Cirq did, and nothing says which numbers count."""


def has_line_qubits(operator: bytes) -> bool:
    """Tell whether an operator's file names its qubits as Cirq does, as in `Z(q(1))`."""
    return bool(re.search(rb"(?m)^[^#\n]*[XYZ]\(q\(\d", operator))


def named_qubits(program: bytes) -> dict[int, str]:
    """Find the places that an export has given to qubits without a number."""
    listed = _LIST.search(program.decode(errors="replace"))
    names = map(str.strip, _NAME.findall(listed[1] if listed else ""))
    return {place: name for place, name in enumerate(names) if not _NUMBERED.fullmatch(name)}


def require_unnamed(names: dict[int, str], operator: bytes, source: str) -> None:
    """Refuse an operator in Cirq's form that has the number of one of those places."""
    numbers = {*map(int, re.findall(rb"[XYZ]\(q\((\d{1,9})\)", operator))}
    if has_line_qubits(operator) and (shared := numbers & names.keys()):
        raise InputError(
            f"{source}: the operator acts on Cirq's q({min(shared)}), but the file's qubit of that "
            f"number is {names[min(shared)]}. Use only LineQubits, or write the operator's terms "
            "with the file's numbers, as in Z0 Z1"
        )


def as_numbered(circuit: Circuit, text: str, source: str, cirq_numbers: bool | None) -> Circuit:
    """Give the qubits Cirq's numbers, or keep the file's. If those differ, the caller must say."""
    if cirq_numbers is False or not (listed := _LIST.search(text)):
        return circuit
    found = [_NUMBERED.fullmatch(name.strip()) for name in _NAME.findall(listed[1])]
    numbers = {place: int(each[1] or each[2]) for place, each in enumerate(found) if each}
    if not (moved := [place for place, number in numbers.items() if number != place]):
        return circuit
    places = [*numbers.values()]
    can_move = len(set(places) & set(range(MAX_QUBITS))) == len(places) == circuit.qubits
    if cirq_numbers and can_move:
        return Circuit(max(places) + 1).compose(circuit, places)
    raise TwoNumberingsError(
        f"{source}: Cirq renumbered its qubits on export, so that its qubit {numbers[moved[0]]} is "
        f"qubit {moved[0]} of the file, and a qubit's number may mean either. For Cirq's numbers, "
        "export with qubit_order=cirq.LineQubit.range(n). For the file's, delete its line "
        "'// Qubits: [...]'. In Python, read_circuit takes cirq_numbers=True or False"
    )
