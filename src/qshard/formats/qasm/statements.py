"""Reads an OpenQASM program, statement by statement, into a circuit."""

import math
from collections.abc import Callable
from functools import partial

from qshard.errors import InputError
from qshard.formats.qasm.calls import CallReader
from qshard.formats.qasm.expressions import ExpressionReader, Value
from qshard.formats.qasm.inlining import Inliner
from qshard.formats.qasm.registers import Registers, broadcast
from qshard.formats.qasm.tokens import END, Tokens
from qshard.formats.text import FilePath, located, read_text
from qshard.model.circuit import Circuit
from qshard.model.expression import Expression, parameter

MAX_FILE_BYTES = 64 << 20
MAX_SIZE = 1_000_000
"""For the inputs in all, a bit register, and the turns of a nest of loops."""
MAX_LOOP_DEPTH = 16

_REFUSED = {
    **dict.fromkeys(
        ("if", "else", "while", "switch"),
        "is classical control flow, and only unitary circuits are simulated",
    ),
    **dict.fromkeys(
        ("int", "uint", "float", "angle", "bool", "complex", "array", "duration", "stretch"),
        "declares a classical variable; only 'const' and 'input' values are supported",
    ),
    **dict.fromkeys(
        ("def", "extern", "return", "let", "box", "cal", "defcal", "defcalgrammar", "output"),
        "is not supported; write the circuit with gates and gate definitions",
    ),
}


def read_circuit(path: FilePath) -> Circuit:
    return parse_qasm(read_text(path, MAX_FILE_BYTES), str(path))


def parse_qasm(text: str, source: str = "<text>") -> Circuit:
    """OpenQASM 2 or 3. Parameters are the inputs, in the order of their declaration."""
    tokens = Tokens(text.removeprefix("\N{BYTE ORDER MARK}"))
    try:
        return _Program(tokens).read()
    except InputError as error:
        raise located(source, tokens.line(), error) from None


class _Program:
    def __init__(self, tokens: Tokens) -> None:
        self.tokens = tokens
        self.parameters: list[str] = []
        self.expressions = ExpressionReader(tokens)
        self.registers, self.gates = Registers(self.expressions), CallReader(self.expressions)
        self.inliner = Inliner(self.parameters)
        self.loop_lengths: list[int] = []
        self.keywords: dict[str, Callable[[], object]] = {
            "openqasm": self._version,
            "include": self._include,
            "qubit": partial(self._register, quantum=True),
            "qreg": partial(self._register, quantum=True),
            "bit": partial(self._register, quantum=False),
            "creg": partial(self._register, quantum=False),
            "input": self._input,
            "const": self._const,
            "gate": partial(self.gates.read_definition, opaque=False),
            "opaque": partial(self.gates.read_definition, opaque=True),
            "barrier": self.registers.qubit_operands,
            "measure": self._measure,
            "reset": self._reset,
            "for": self._for,
            ";": lambda: None,
        }

    def read(self) -> Circuit:
        while self.tokens.peek() is not END:
            self._statement()
        if not self.registers.qubit_count:
            raise InputError("no qubits are declared; expected an OpenQASM 2 or 3 program")
        return Circuit(self.registers.qubit_count, self.parameters, self.inliner.gates)

    def _statement(self) -> None:
        tokens, word = self.tokens, self.tokens.peek()
        keyword = None if word in self.gates.definitions else word.lower()
        if word in self.registers.bits and tokens.items[tokens.place + 1] in ("=", "["):
            self.registers.bit_operand()
            self._assigned_measurement()
        elif keyword in self.keywords:
            tokens.take()
            self.keywords[keyword]()
        elif keyword in _REFUSED:
            raise InputError(f"{tokens.take()!r} {_REFUSED[keyword]}")
        elif word.isidentifier():
            self._apply()
        elif tokens.take() == "/*":
            raise InputError("a comment is opened with '/*' and never closed")
        else:
            raise InputError(f"expected a statement, but found {word[:40]!r}")

    def _apply(self) -> None:
        registers = self.registers
        for call in self.gates.calls(registers.qubit_operands):
            qubits = [*call.qubits, *dict(call.controls)] if call.controls else call.qubits
            if not registers.measured.isdisjoint(qubits):
                raise InputError(
                    "a gate follows a measurement of its qubit; only final measurements are allowed"
                )
            registers.touched.update(qubits)
            self.inliner.add(call)

    def _version(self) -> None:
        version = self.tokens.take()
        if version.partition(".")[0] not in ("2", "3"):
            raise InputError(f"OpenQASM {version[:40]} is not supported; use version 2 or 3")
        self.expressions.version = int(version[0])
        self.tokens.expect(";")

    def _include(self) -> None:
        name = self.tokens.take().strip("\"'")
        if name.lower() not in ("qelib1.inc", "stdgates.inc"):
            raise InputError(
                f"cannot include {name[:80]!r}: only qelib1.inc and stdgates.inc are built in; "
                "paste its definitions into the file"
            )
        self.tokens.expect(";")

    def _size(self) -> int | None:
        if not self.tokens.accept("["):
            return None
        size = self._count()
        self.tokens.expect("]")
        return size

    def _count(self) -> int:
        count = self.expressions.integer()
        if not 1 <= count <= MAX_SIZE:
            raise InputError(f"a size is from 1 to {MAX_SIZE:,}, not {count}")
        return count

    def _new_name(self) -> str:
        name, registers = self.tokens.name(), self.registers
        if name in self.expressions.scope or name in registers.qubits or name in registers.bits:
            raise InputError(f"{name!r} is declared twice")
        return name

    def _register(self, quantum: bool) -> None:
        size = self._size()
        name, size = self._new_name(), size or self._size()
        if quantum:
            self.registers.declare_qubits(name, size)
        else:
            self.registers.bits[name] = 0 if size is None else range(size)
            if self.tokens.peek() == "=":
                return self._assigned_measurement()
        return self.tokens.expect(";")

    def _type(self, allowed: tuple[str, ...]) -> str:
        kind = self.tokens.take().lower()
        if kind not in allowed:
            raise InputError(f"the type here is {' or '.join(allowed)}, not {kind[:40]!r}")
        self._size()
        return kind

    def _input(self) -> None:
        tokens, length, first = self.tokens, 0, len(self.parameters)
        is_array = tokens.accept("array")
        if is_array:
            tokens.expect("[")
        self._type(("float", "angle"))
        if is_array:
            tokens.expect(",")
            length = self._count()
            tokens.expect("]")
        name = self._new_name()
        tokens.expect(";")
        self.parameters += [f"{name}[{index}]" for index in range(length)] or [name]
        if len(self.parameters) > MAX_SIZE:
            raise InputError(f"there are more than {MAX_SIZE:,} inputs")
        elements = tuple(map(parameter, range(first, len(self.parameters))))
        self.expressions.scope[name] = elements if is_array else elements[0]

    def _const(self) -> None:
        kind, name = self._type(("int", "uint", "float")), self._new_name()
        self.tokens.expect("=")
        value = self.expressions.read() if kind == "float" else self.expressions.integer()
        if isinstance(value, Expression):
            raise InputError(f"the constant {name!r} cannot depend on an input")
        self.tokens.expect(";")
        constant: Value = float(value) if kind == "float" else value
        self.expressions.scope[name] = self.expressions.constants[name] = constant

    def _assigned_measurement(self) -> None:
        self.tokens.expect("=")
        if self.tokens.take().lower() != "measure":
            raise InputError("a bit can only be assigned a measurement")
        self._measure()

    def _measure(self) -> None:
        qubits = self.registers.qubit_operand()
        if self.tokens.accept("->"):
            self.registers.bit_operand()
        self.tokens.expect(";")
        self.registers.measured.update(qubit for (qubit,) in broadcast([qubits]))

    def _reset(self) -> None:
        for operand in self.registers.qubit_operands():
            if any(qubit in self.registers.touched for (qubit,) in broadcast([operand])):
                raise InputError(
                    "a reset after a gate is not unitary; only fresh qubits can be reset"
                )

    def _for(self) -> None:
        """Unrolled, by reading the body once for each value."""
        tokens = self.tokens
        self._type(("int", "uint"))
        name = self._new_name()
        tokens.expect("in")
        bracketed = tokens.accept("[")
        values = self.registers.integers()
        if isinstance(values, int):
            raise InputError("a loop runs over a range such as [0:3] or a set such as {0, 2}")
        if bracketed:
            tokens.expect("]")
        self.loop_lengths.append(len(values))
        if len(self.loop_lengths) > MAX_LOOP_DEPTH or math.prod(self.loop_lengths) > MAX_SIZE:
            raise InputError(
                f"loops are nested more than {MAX_LOOP_DEPTH} deep, or run over {MAX_SIZE:,} times"
            )
        start = tokens.place
        tokens.skip_block()
        end = tokens.place
        self.inliner.spend(max(len(values), 1) * (1 + (end - start) // 16))
        for value in values:
            tokens.place, self.expressions.scope[name] = start, value
            braced = tokens.accept("{")
            while tokens.place < end - braced:
                self._statement()
        tokens.place = end
        self.loop_lengths.pop()
        self.expressions.scope.pop(name, None)
