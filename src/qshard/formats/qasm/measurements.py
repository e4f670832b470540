"""Follows which qubit is measured into which classical bit."""

from collections.abc import Sequence
from typing import NamedTuple

from qshard.formats.qasm.values import Scopes, Value, Variable
from qshard.model.readout import UNCLEAR, Readout, joined_registers


class MeasuredBits(NamedTuple):
    """Some bits of a variable, and its value before they are measured into."""

    variable: Variable
    bits: Sequence[int]
    earlier: Value


class Measurements:
    """The final measurements of one program."""

    def __init__(self, scopes: Scopes) -> None:
        self._globals = scopes.stack[0]
        self._qubits: dict[int, tuple[Variable, dict[int, int]]] = {}
        """By a variable's id: the variable, which keeps that id taken, and its bits' qubits."""
        self._preset: set[int] = set()
        self._is_clear = True

    def record(self, qubits: Sequence[int], target: MeasuredBits | None) -> None:
        if target is None:
            self._is_clear = False
            return
        variable, bits, earlier = target
        is_register = variable.type.name == "bit" and not (variable.type.shape or variable.aliased)
        if not is_register or len(bits) != len(qubits):
            self._is_clear = False
            return
        if isinstance(earlier, int) and earlier:
            self._preset.add(id(variable))
        _, measured = self._qubits.setdefault(id(variable), (variable, {}))
        measured.update(zip(bits, qubits, strict=True))

    def note_assignment(self, variable: Variable) -> None:
        """A classical value may replace a measured one, or fill a bit that is never measured."""
        if any(id(each) in self._qubits for each in (variable, *variable.aliased)):
            self._is_clear = False
        self._preset.update(map(id, variable.aliased))

    def readout(self) -> Readout | None:
        """Work out which qubit each bit reads, if anything is measured into a variable."""
        if self._is_clear and not self._qubits:
            return None
        declared = [key for key in map(id, self._globals.values()) if key in self._qubits]
        registers = [
            (each.type.width or 1, bits) for each, bits in map(self._qubits.__getitem__, declared)
        ]
        has_other_values = any(
            key in self._preset and len(bits) < size
            for key, (size, bits) in zip(declared, registers, strict=True)
        )
        if has_other_values or not self._is_clear or len(declared) < len(self._qubits):
            return UNCLEAR
        return joined_registers(registers)
