"""Reads the qubits and bits that a statement names, and records what happened to each qubit."""

from collections.abc import Iterable, Sequence
from typing import TypeAlias, cast

from qshard.errors import InputError
from qshard.formats.qasm.expressions import ExpressionReader, checked_index
from qshard.formats.qasm.measurements import MeasuredBits, Measurements
from qshard.formats.qasm.values import QubitName, Unknown, Variable
from qshard.model.pauli import check_width

QubitOperand: TypeAlias = int | Sequence[int]

MEASURED = Unknown(
    "holds the result of a measurement; control flow or gates that depend on one are not "
    "unitary, and only unitary circuits are simulated"
)


class Registers:
    """The circuit's qubits, numbered in the order of their declaration."""

    def __init__(self, expressions: ExpressionReader) -> None:
        self._expressions, self._tokens = expressions, expressions.tokens
        self._scopes = expressions.scopes
        self.qubit_count = 0
        self._has_physical_qubits = False
        self._touched: set[int] = set()
        self._measured: set[int] = set()
        self.measurements = Measurements(self._scopes)

    def declare_qubits(self, name: str, size: int | None) -> None:
        if self._has_physical_qubits:
            raise InputError("declared qubits cannot be mixed with physical ones such as $0")
        first = self.qubit_count
        self._grow(first + (size or 1))
        self._scopes.declare(name, QubitName(first if size is None else range(first, first + size)))

    def record_gate(self, qubits: Sequence[int]) -> None:
        if not self._measured.isdisjoint(qubits):
            raise InputError(
                "a gate follows a measurement of its qubit; only final measurements are allowed"
            )
        self._touched.update(qubits)

    def read_measurement(self) -> list[int]:
        """The operand of `measure`."""
        qubits = [*members(self.qubit_operand())]
        self._measured.update(qubits)
        return qubits

    def read_reset(self) -> None:
        for operand in self.qubit_operands():
            if not self._touched.isdisjoint(members(operand)):
                raise InputError(
                    "a reset after a gate is not unitary; only fresh qubits can be reset"
                )

    def qubit_operands(self) -> list[QubitOperand]:
        """Up to and including the semicolon."""
        return [self.qubit_operand() for _ in self._tokens.listed(";")]

    def qubit_operand(self) -> QubitOperand:
        tokens, scopes = self._tokens, self._scopes
        if tokens.peek()[0] == "$":
            return self._physical_qubit(tokens.take())
        name = tokens.name()
        if scopes.in_gate and not any(name in scope for scope in scopes.stack[1:]):
            raise InputError(f"{name[:40]!r} is not a qubit of this gate")
        symbol = scopes.find(name)
        if not isinstance(symbol, QubitName):
            raise InputError(f"{name[:40]!r} is not a declared qubit register")
        qubits = symbol.qubits
        while tokens.accept("["):
            if isinstance(qubits, int):
                raise InputError(f"{name!r} is a single qubit here, so it takes no index")
            chosen = self.subscript(name, len(qubits))
            qubits = qubits[chosen] if isinstance(chosen, int) else [qubits[k] for k in chosen]
        return qubits

    def read_measurement_target(self) -> MeasuredBits:
        name = self._tokens.name()
        symbol = self._scopes.find(name)
        if not isinstance(symbol, Variable) or symbol.read_only:
            raise InputError(f"{name[:40]!r} is not a declared bit register")
        size = symbol.type.shape[0] if symbol.type.shape else symbol.type.width or 1
        bits = self.subscript(name, size) if self._tokens.accept("[") else range(size)
        target = MeasuredBits(symbol, [bits] if isinstance(bits, int) else bits, symbol.value)
        symbol.forget(MEASURED)
        return target

    def subscript(self, name: str, size: int) -> int | Sequence[int]:
        """What follows '[': an index, a set or a range, as places from 0 to `size` - 1."""
        tokens, chosen = self._tokens, None
        if tokens.accept("{"):
            integer = self._expressions.integer
            chosen = [checked_index(name, integer(), size) for _ in tokens.listed("}")]
        selection = self.index_or_range(size) if chosen is None else chosen
        tokens.expect("]")
        if isinstance(selection, int):
            return checked_index(name, selection, size)
        if not selection:
            raise InputError(f"a range of {name!r} is empty")
        checked_index(name, selection[0], size)
        checked_index(name, selection[-1], size)
        return selection

    def index_or_range(self, size: int | None) -> int | range:
        """One integer, or a range a:b or a:step:b that includes b.

        With a `size`, negative ends count back from it, and a missing end is the first or last
        element in the direction of the step.
        """
        tokens, integer = self._tokens, self._expressions.integer
        first = None if tokens.peek() == ":" else integer()
        if first is not None and tokens.peek() != ":":
            return first
        tokens.expect(":")
        if tokens.peek() == ":":
            raise InputError("a range is start:step:end in OpenQASM, and its step is missing")
        step, last = 1, None if tokens.peek() == "]" else integer()
        if last is not None and tokens.accept(":"):
            step, last = last, None if tokens.peek() == "]" else integer()
        if step == 0:
            raise InputError("the step of a range cannot be 0")
        if size is None and (last is None or (first is None and step < 0)):
            raise InputError("the range of a loop needs both of its ends")
        first = (0 if step > 0 else -1) if first is None else first
        last = (-1 if step > 0 else 0) if last is None else last
        if size is not None:
            first, last = (end + size if -size <= end < 0 else end for end in (first, last))
        return range(first, last + (1 if step > 0 else -1), step)

    def _physical_qubit(self, token: str) -> int:
        if not token[1:].isdigit() or len(token) > 10:
            raise InputError(f"{token[:40]!r} is not a physical qubit such as $0")
        if self._scopes.in_gate:
            raise InputError(f"{token!r} is not a qubit of this gate")
        if self.qubit_count and not self._has_physical_qubits:
            raise InputError("declared qubits cannot be mixed with physical ones such as $0")
        self._has_physical_qubits = True
        self._grow(max(self.qubit_count, int(token[1:]) + 1))
        return int(token[1:])

    def _grow(self, count: int) -> None:
        check_width(count)
        self.qubit_count = count


def members(operand: QubitOperand) -> Iterable[int]:
    return (operand,) if isinstance(operand, int) else operand


def broadcast(operands: list[QubitOperand]) -> list[tuple[int, ...]]:
    """One tuple for each place in the whole registers among `operands`."""
    sizes = {len(operand) for operand in operands if not isinstance(operand, int)}
    if not sizes:
        return [tuple(cast(list[int], operands))]
    if len(sizes) > 1:
        raise InputError(f"registers of different sizes, {sorted(sizes)}, are used together")
    return [
        tuple([operand if isinstance(operand, int) else operand[place] for operand in operands])
        for place in range(max(sizes))
    ]
