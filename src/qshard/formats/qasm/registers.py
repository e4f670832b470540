"""Qubit and bit registers, and what has happened to each qubit so far."""

from collections.abc import Sequence

from qshard.errors import InputError
from qshard.formats.qasm.expressions import ExpressionReader
from qshard.model.pauli import MAX_QUBITS


class Registers:
    """Qubits are numbered in the order of their declaration."""

    def __init__(self, expressions: ExpressionReader) -> None:
        self._expressions, self._tokens = expressions, expressions.tokens
        self.qubits: dict[str, int | range] = {}
        self.bits: dict[str, int | range] = {}
        self.qubit_count = 0
        self.touched: set[int] = set()
        self.measured: set[int] = set()

    def declare_qubits(self, name: str, size: int | None) -> None:
        if self.qubit_count and not self.qubits:
            raise InputError("declared qubits cannot be mixed with physical ones such as $0")
        first = self.qubit_count
        self._grow(first + (size or 1))
        self.qubits[name] = first if size is None else range(first, first + size)

    def qubit_operands(self) -> list[int | Sequence[int]]:
        """Up to and including the semicolon."""
        operands = []
        while not self._tokens.accept(";"):
            operands.append(self.qubit_operand())
            if not self._tokens.accept(",") and self._tokens.peek() != ";":
                raise self._tokens.unexpected("',' or ';'")
        return operands

    def qubit_operand(self) -> int | Sequence[int]:
        token = self._tokens.peek()
        if token[0] == "$" and token[1:].isdigit() and not self.qubits:
            qubit = int(self._tokens.take()[1:10])
            self._grow(max(self.qubit_count, qubit + 1))
            return qubit
        return self._operand(self.qubits, "qubit")

    def bit_operand(self) -> int | Sequence[int]:
        return self._operand(self.bits, "bit")

    def integers(self, size: int = 0) -> Sequence[int] | int:
        """One integer, a set {a, b}, or a range a:b or a:step:b that includes b.

        The negative ends of a range count back from `size`.
        """
        tokens, integer = self._tokens, self._expressions.integer
        if tokens.accept("{"):
            members = [integer()]
            while tokens.accept(","):
                members.append(integer())
            tokens.expect("}")
            return members
        first = 0 if tokens.peek() == ":" else integer()
        if not tokens.accept(":"):
            return first
        step, last = 1, -1 if tokens.peek() == "]" else integer()
        if tokens.accept(":"):
            step, last = last, integer()
        if step == 0:
            raise InputError("the step of a range cannot be 0")
        first, last = (end + size if -size <= end < 0 else end for end in (first, last))
        return range(first, last + (1 if step > 0 else -1), step)

    def _operand(self, registers: dict[str, int | range], kind: str) -> int | Sequence[int]:
        name = self._tokens.name()
        register = registers.get(name)
        if register is None:
            raise InputError(f"{name[:40]!r} is not a declared {kind} register")
        if not self._tokens.accept("["):
            return register
        if isinstance(register, int):
            raise InputError(f"{name!r} is a single {kind}, so it takes no index")
        selection = self.integers(len(register))
        self._tokens.expect("]")
        try:
            if isinstance(selection, int):
                return register[selection]
            if not selection:
                raise InputError(f"a range of {name!r} is empty")
            return [register[index] for index in selection]
        except IndexError:
            raise InputError(
                f"an index of {name!r} is out of range: it has {len(register)} {kind}s, from 0"
            ) from None

    def _grow(self, count: int) -> None:
        if count > MAX_QUBITS:
            raise InputError(
                f"the circuit has {count} qubits, and at most {MAX_QUBITS} are allowed"
            )
        self.qubit_count = count


def broadcast(operands: list[int | Sequence[int]]) -> list[tuple[int, ...]]:
    """One tuple for each place in the whole registers among `operands`."""
    sizes = {len(operand) for operand in operands if not isinstance(operand, int)}
    if len(sizes) > 1:
        raise InputError(f"registers of different sizes, {sorted(sizes)}, are used together")
    return [
        tuple([operand if isinstance(operand, int) else operand[place] for operand in operands])
        for place in range(max(sizes, default=1))
    ]
