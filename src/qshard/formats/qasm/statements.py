"""Reads an OpenQASM program, statement by statement, into a circuit."""

import math
from collections.abc import Callable
from contextlib import suppress
from functools import cache, partial
from pathlib import Path

from qshard.errors import InputError
from qshard.formats.qasm.calls import GateCallReader
from qshard.formats.qasm.cirq_numbers import as_numbered
from qshard.formats.qasm.control_flow import ControlFlowReader, Jump
from qshard.formats.qasm.declarations import ASSIGNMENTS, TIME_TYPES, DeclarationReader
from qshard.formats.qasm.expressions import ExpressionReader
from qshard.formats.qasm.inlining import FIRST_FORMAL_ANGLE, GateCall, GateDefinition, Inliner
from qshard.formats.qasm.library import LIBRARY, LIBRARY_FILES
from qshard.formats.qasm.phase_of_u import as_named, has_specified_phase
from qshard.formats.qasm.pragmas import read_unitary
from qshard.formats.qasm.registers import Registers
from qshard.formats.qasm.tokens import END, SourceFile, Tokens
from qshard.formats.qasm.values import (
    SCALAR_TYPES,
    ClassicalType,
    QubitName,
    Scopes,
    Subroutine,
    Symbol,
    Variable,
)
from qshard.formats.signatures import OPENQASM, describe_text
from qshard.formats.spin_order import recorded_meaning
from qshard.formats.text import located, log, read_text
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter
from qshard.paths import FilePath, local_path

MAX_FILE_BYTES = 64 << 20

_REFUSED = {
    **dict.fromkeys(
        ("cal", "defcal", "defcalgrammar"),
        "{} belongs to pulse-level calibration, which is not simulated",
    ),
    "extern": "{} calls a function outside the file, whose values are unknown",
    "else": "{} does not follow an 'if'",
    "#noise": "this pragma adds noise, and only unitary circuits are simulated",
    "/*": "a comment is opened with '/*' and never closed",
}
_GLOBAL_ONLY = ("openqasm", "include", "qubit", "qreg", "input", "gate", "opaque", "def")
_AFTER_A_VARIABLE = frozenset(("[", *ASSIGNMENTS))
_NOT_IN_GATES = ("measure", "reset", "creg", "bit", "end", "return")
_DECLARATIONS = (*SCALAR_TYPES, *TIME_TYPES, "array", "complex")


def read_circuit(path: FilePath, *, cirq_numbers: bool | None = None) -> Circuit:
    """Read an OpenQASM 2 or 3 file. What it includes is looked for in its folder.

    If Cirq renumbered its line qubits on export, `cirq_numbers` must say whether they get their
    numbers back, with idle qubits between them, or keep the file's.
    """
    text, folder = read_text(path, MAX_FILE_BYTES), Path(local_path(path)).parent
    return as_numbered(_parse(text, str(path), folder), text, str(path), cirq_numbers)


def parse_qasm(text: str, source: str = "<text>", *, cirq_numbers: bool | None = None) -> Circuit:
    """The circuit in a text.

    OpenQASM 2 or 3. Parameters are the inputs, in the order of their declaration.
    `cirq_numbers` is as in `read_circuit`.
    """
    text = text.removeprefix("\N{BYTE ORDER MARK}")
    return as_numbered(_parse(text, source, None), text, source, cirq_numbers)


def _parse(text: str, name: str, folder: Path | None) -> Circuit:
    source = SourceFile(text, name)
    program = ProgramReader(source, folder, specified_phases=True)
    try:
        circuit = program.read()
    except InputError:
        if (content := describe_text(text)) in (None, OPENQASM) or program.has_qubits:
            raise
        cause = f"the file holds {content}, but an OpenQASM circuit is needed"
        raise located(name, source.line(0), cause) from None
    if program.inliner.phase_matters:
        is_specified = has_specified_phase(program.gates.definitions)
        if is_specified is None and program.follows_specification():
            raise InputError(
                f"{name}: under ctrl or a fractional pow, the phase of U, u2 or u3 changes the "
                "result, and the OpenQASM 3 specification gives them another than Qiskit does. "
                "Write u(a, b, c), which has Qiskit's. For the specification's, add gphase(a / 2) "
                "for U, or gphase(-(b + c) / 2) for u2 and u3, under the same modifiers"
            )
        if not is_specified:
            circuit = ProgramReader(source, folder, specified_phases=False).read()
    if unknown := program.unknown_directives:
        log.warning(
            "%s: skipped %d unknown pragma(s) or annotation(s), such as %r",
            name,
            len(unknown),
            unknown[0][:60],
        )
    circuit = circuit.with_meaning(recorded_meaning(text, name, circuit.qubits))
    return circuit.with_lines(partial(_line_of, text, name, folder))


def _line_of(text: str, name: str, folder: Path | None, position: int, gate: Gate) -> str | None:
    """Find a gate's line by reading the text again, so lines cost nothing until asked for."""
    program = ProgramReader(SourceFile(text, name), folder, specified_phases=True, stop=position)
    with suppress(InputError):
        program.read()
    found = program.inliner.gates[position : position + 1]
    if [(each.name, each.qubits) for each in found] != [(gate.name, gate.qubits)]:
        return None
    source = program.tokens.source
    return f"{source.name}, line {source.line(program.tokens.place - 1)}"


@cache
def _library_gate(name: str) -> GateDefinition:
    source = SourceFile(f"qubit q; gate defined {LIBRARY[name]}", name)
    program = ProgramReader(source, None, specified_phases=False)
    program.read()
    definition = program.gates.definitions["defined"]
    assert definition is not None
    return definition


class ProgramReader:
    """An interpreter for one program. It hands each statement to the reader for its kind."""

    def __init__(
        self,
        source: SourceFile,
        folder: Path | None,
        specified_phases: bool,
        stop: float = math.inf,
    ) -> None:
        """Prepare to read a program.

        With `stop`, reading ends in an error once the gate at that position is known.
        """
        self._stop = stop
        self.tokens, self.scopes = Tokens(source), Scopes()
        self.inliner = Inliner(specified_phases)
        self.expressions = ExpressionReader(self.tokens, self.scopes)
        self.registers = Registers(self.expressions)
        self.gates = GateCallReader(self.expressions, self.registers, _library_gate)
        self.declarations = DeclarationReader(self.expressions, self.registers, self.inliner)
        self.flow = ControlFlowReader(
            self.expressions, self.registers, self.declarations, self.inliner, self._statement
        )
        self.expressions.call_subroutine = self.flow.call
        self.unknown_directives = list(source.unknown_directives)
        self._folder = folder
        self._has_version = self._file_has_version = False
        """Whether a version line is in force, and whether it is this file's own."""
        self._included: set[str] = set()
        self._gate_body: list[GateCall] = []
        self._keywords: dict[str, Callable[[], object]] = {
            "openqasm": self._version,
            "include": self._include,
            "qubit": self.declarations.qubits,
            "qreg": self.declarations.qubits,
            "creg": self.declarations.creg,
            "let": self.declarations.alias,
            "input": self.declarations.input,
            "output": self.declarations.variable,
            "const": partial(self.declarations.variable, read_only=True),
            "gate": self._gate_definition,
            "opaque": self._opaque,
            "def": self.flow.define_subroutine,
            "barrier": self.registers.qubit_operands,
            "nop": self.registers.qubit_operands,
            "delay": self._delay,
            "box": self._box,
            "measure": self._measure,
            "reset": self.registers.read_reset,
            "if": self.flow.branch,
            "switch": self.flow.switch,
            "for": self.flow.for_loop,
            "while": self.flow.while_loop,
            "#unitary": lambda: self._add(read_unitary(self.tokens, self.registers)),
            ";": lambda: None,
        }
        for keyword in ("break", "continue", "return", "end"):
            self._keywords[keyword] = partial(self.flow.jump, keyword)

    @property
    def has_qubits(self) -> bool:
        return self.registers.qubit_count > 0

    def read(self) -> Circuit:
        try:
            self._read_until_end()
            if not self.has_qubits:
                raise InputError("no qubits are declared; expected an OpenQASM 2 or 3 program")
        except (InputError, RecursionError, OverflowError) as error:
            cause = "the program is nested too deeply" if type(error) is RecursionError else error
            source = self.tokens.source
            raise located(source.name, source.line(self.tokens.place - 1), cause) from None
        qubits, parameters = self.registers.qubit_count, self.declarations.parameters
        readout = self.registers.measurements.readout()
        return Circuit(qubits, parameters, self.inliner.gates).with_readout(readout)

    def follows_specification(self) -> bool:
        """Whether this is version 3 with the standard library, or with no library at all."""
        needs_library = bool(self.gates.undefined_names - {"U", "gphase"})
        return self.expressions.version == 3 and (
            "stdgates.inc" in self._included or not needs_library
        )

    def _read_until_end(self) -> None:
        try:
            self._statements()
        except Jump as jump:
            if jump.keyword != "end":
                raise InputError(f"{jump.keyword!r} is outside any loop or subroutine") from None

    def _statements(self) -> None:
        while self.tokens.peek() is not END:
            self._statement()

    def _statement(self) -> None:
        tokens, word = self.tokens, self.tokens.peek()
        keyword = word.lower()
        if tokens.peek(1) in _AFTER_A_VARIABLE and isinstance(
            variable := self.scopes.find(word), Variable
        ):
            self.declarations.assignment(variable)
        elif word in self.gates.definitions:
            self._gate_calls()
        elif isinstance(subroutine := self.scopes.stack[0].get(word), Subroutine):
            tokens.take()
            self.flow.call(subroutine)
            tokens.expect(";")
        elif keyword in self._keywords:
            self._check_allowed_here(tokens.take().lower())
            self._keywords[keyword]()
        elif keyword in _DECLARATIONS:
            self._check_allowed_here(keyword)
            self.declarations.variable()
        elif keyword in _REFUSED:
            raise InputError(_REFUSED[keyword].format(repr(tokens.take())))
        elif word == "{":
            self.flow.block()
        elif tokens.peek(1) in ASSIGNMENTS:
            raise InputError(f"{tokens.take()[:40]!r} is not a declared variable")
        elif word.isidentifier():
            self._gate_calls()
        else:
            raise InputError(f"expected a statement, but found {tokens.take()[:40]!r}")

    def _check_allowed_here(self, keyword: str) -> None:
        if keyword in _GLOBAL_ONLY and len(self.scopes.stack) > 1:
            raise InputError(f"{keyword!r} is only allowed outside loops, branches and definitions")
        if keyword in _NOT_IN_GATES and self.scopes.in_gate:
            raise InputError(f"{keyword!r} is not allowed in a gate definition")

    def _gate_calls(self) -> None:
        for call in self.gates.calls():
            self._add(call)

    def _add(self, call: GateCall) -> None:
        if self.scopes.in_gate:
            self.inliner.count_angles(call.angles)
            self._gate_body.append(call)
            return
        self.registers.record_gate(
            [*call.qubits, *dict(call.controls)] if call.controls else call.qubits
        )
        self.inliner.add(call)
        if len(self.inliner.gates) > self._stop:
            raise InputError("reading has reached its stop")

    def _version(self) -> None:
        version = self.tokens.take()
        if version.partition(".")[0] not in ("2", "3"):
            raise InputError(f"OpenQASM {version[:40]} is not supported; use version 2 or 3")
        if self._file_has_version and int(version[0]) != self.expressions.version:
            raise InputError(f"this file has already said OPENQASM {self.expressions.version}")
        self.expressions.version = int(version[0])
        self._has_version = self._file_has_version = True
        self.tokens.expect(";")

    def _include(self) -> None:
        name = self.tokens.take().strip("\"'")
        self.tokens.expect(";")
        library = Path(name).name.lower()
        if library in LIBRARY_FILES:
            self._included.add(library)
            self._follow_libraries()
            return
        if self._folder is None:
            raise InputError(f"cannot include {name[:80]!r} in text that was not read from a file")
        path, outer_folder = self._folder / local_path(name), self._folder
        if str(path) in self._included:
            raise InputError(f"{name[:80]!r} is included twice")
        self._included.add(str(path))
        try:
            source = SourceFile(read_text(path, MAX_FILE_BYTES), str(path))
        except InputError as error:
            raise InputError(f"cannot include {name[:80]!r}: {error}") from None
        self.unknown_directives += source.unknown_directives
        outer = self.expressions.version, self._has_version, self._file_has_version
        self._folder, self._file_has_version = path.parent, False
        with self.tokens.visiting(source):
            self._statements()
        self._folder = outer_folder
        self.expressions.version, self._has_version, self._file_has_version = outer
        self._follow_libraries()

    def _follow_libraries(self) -> None:
        if not self._has_version and self._included & (set(LIBRARY_FILES) - {"stdgates.inc"}):
            self.expressions.version = 2

    def _gate_signature(self) -> tuple[str, list[str], list[str]]:
        tokens, name = self.tokens, self.tokens.name()
        if name in self.gates.definitions:
            raise InputError(f"the gate {name!r} is defined twice")
        angles = [tokens.name() for _ in tokens.listed(")")] if tokens.accept("(") else []
        qubits = [] if tokens.peek() in ("{", ";") else tokens.names()  # Qiskit's global phase.
        if len({*angles, *qubits}) < len(angles) + len(qubits):
            raise InputError(f"two arguments of the gate {name!r} have the same name")
        return name, angles, qubits

    def _opaque(self) -> None:
        """Qiskit writes a delay to OpenQASM 2 as an opaque gate."""
        name, _, _ = self._gate_signature()
        self.tokens.expect(";")
        if name != "delay":
            self.gates.definitions[name] = None

    def _gate_definition(self) -> None:
        name, angles, qubits = self._gate_signature()
        if self.tokens.peek() != "{":
            raise self.tokens.unexpected("'{'")
        formals: dict[str, Symbol] = {qubit: QubitName(k) for k, qubit in enumerate(qubits)}
        for k, angle in enumerate(angles):
            formals[angle] = Variable(
                ClassicalType("float"), parameter(FIRST_FORMAL_ANGLE + k), True
            )
        self.scopes.in_gate, self._gate_body = True, []
        self.flow.block(formals)
        self.scopes.in_gate = False
        body = as_named(name, self._gate_body)
        self.gates.definitions[name] = GateDefinition.of(len(angles), len(qubits), body)

    def _delay(self) -> None:
        """Skip a delay, since without noise waiting changes nothing."""
        self.tokens.skip_brackets("(" if self.tokens.peek() == "(" else "[")
        self.registers.qubit_operands()

    def _box(self) -> None:
        self.tokens.skip_brackets("[")
        self.flow.block()

    def _measure(self) -> None:
        qubits = self.registers.read_measurement()
        if self.tokens.accept("->"):
            self.registers.measurements.record(qubits, self.registers.read_measurement_target())
        self.tokens.expect(";")
