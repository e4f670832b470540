"""Tells where, in the middle of a circuit, each qubit of its final state lies.

Each final Z and X is pulled back through the Clifford gates alone. Before CX(0,1) RZ(t,1) CX(0,1)
each Z lies on one wire. After the first CX, two of them share wire 0: that wire is *open*, since
a block of gates has begun on it and not yet ended. Signs are not tracked, and nothing here can make
a result wrong. A bad guess only finds no start.
"""

import copy
from collections.abc import Iterable, Iterator

from qshard.compiler.lowering.angles import QUARTER
from qshard.model.circuit import Gate
from qshard.model.definitions import rotation
from qshard.model.expression import linear_form

_NEAR = 1e-9


def clifford_part(gate: Gate) -> Gate | None:
    """A primitive gate itself if it is a Clifford gate, or else the quarter turns in its angle."""
    if not gate.angles:
        most_controls = {"x": 1, "z": 1, "h": 0, "swap": 0}.get(gate.name, -1)
        return gate if len(gate.controls) <= most_controls else None
    width = len(gate.qubits) + len(gate.controls)
    if width > 1 + (gate.name == "gphase"):
        return None
    constant, _ = linear_form(gate.angles[0])
    quarters = round(constant / QUARTER)
    if width and (abs(constant - quarters * QUARTER) > _NEAR or (width == 2 and quarters % 2)):
        return None
    if not isinstance(gate.angles[0], float):
        angles = (quarters * QUARTER,)
        return Gate(gate.name, gate.qubits, angles, gate.controls, paulis=gate.paulis)
    return gate


class FinalBasis:
    """The final Z and X of every qubit, as Pauli strings at one point of a circuit.

    Bit k of a wire's two masks is the string of qubit k's Z, and bit n + k that of its X.
    """

    def __init__(self, qubits: int, cliffords: Iterable[Gate]) -> None:
        """At the start of these gates, which are given last first."""
        self._qubits = qubits
        self._x = [1 << (qubits + wire) for wire in range(qubits)]
        self._z = [1 << wire for wire in range(qubits)]
        for gate in cliffords:
            self.pass_over(gate)

    def copy(self) -> "FinalBasis":
        other = copy.copy(self)
        other._x, other._z = list(self._x), list(self._z)
        return other

    def pass_over(self, gate: Gate) -> None:
        """In either direction, since but for signs each of these gates is its own inverse."""
        x, z, wires = self._x, self._z, [*(wire for wire, _ in gate.controls), *gate.qubits]
        if not wires:
            return
        a, b = wires[0], wires[-1]
        angle = gate.angles[0] if gate.angles else 2 * QUARTER
        assert isinstance(angle, float)
        quarters = round(angle / QUARTER) % 4
        if gate.name == "swap":
            x[a], z[a], x[b], z[b] = x[b], z[b], x[a], z[a]
        elif a != b and gate.name == "x":
            x[b], z[a] = x[b] ^ x[a], z[a] ^ z[b]
        elif a != b and quarters:
            z[a], z[b] = z[a] ^ x[b], z[b] ^ x[a]
        elif gate.name == "h" or (quarters % 2 and gate.paulis == "Y"):
            x[a], z[a] = z[a], x[a]
        elif quarters % 2 and gate.paulis == "X":
            x[a] ^= z[a]
        elif quarters % 2 and gate.paulis != "I":
            z[a] ^= x[a]

    def is_open(self, wire: int) -> bool:
        return self._strings_on(wire).bit_count() > 1

    def turns(self) -> Iterator[Gate]:
        """One-qubit gates after which each wire is in its final basis. None may be open."""
        basis = self.copy()
        for wire in range(self._qubits):
            own = self._strings_on(wire)
            for gate in basis._turns_of(wire, own, own << self._qubits):
                basis.pass_over(gate)
                yield gate

    def _turns_of(self, wire: int, z_string: int, x_string: int) -> Iterator[Gate]:
        if self._x[wire] & z_string:
            is_y = self._z[wire] & z_string
            yield rotation("X", QUARTER, wire) if is_y else Gate("h", (wire,))
        if self._z[wire] & x_string:
            yield rotation("Z", QUARTER, wire)

    def _strings_on(self, wire: int) -> int:
        return (self._x[wire] | self._z[wire]) & ((1 << self._qubits) - 1)
