"""Reads gate calls with their modifiers, and gate definitions."""

from collections import ChainMap
from collections.abc import Callable, Iterator, Sequence

from qshard.errors import InputError
from qshard.formats.qasm.expressions import ExpressionReader, Value
from qshard.formats.qasm.inlining import Call, Definition
from qshard.formats.qasm.registers import broadcast
from qshard.model.expression import Angle, as_angle, check_angle, parameter
from qshard.model.gates import GATES
from qshard.model.pauli import MAX_QUBITS

MODIFIERS = ("inv", "pow", "ctrl", "negctrl")

_BUILT_IN = {
    name: row for name, row in GATES.items() if row.qubits is not None and not row.fermionic
}


class CallReader:
    def __init__(self, expressions: ExpressionReader) -> None:
        self._expressions, self._tokens = expressions, expressions.tokens
        self.definitions: dict[str, Definition | None] = {}
        """None for an opaque gate."""

    def calls(self, operands: Callable[[], list[int | Sequence[int]]]) -> Iterator[Call]:
        """One statement, which makes several calls if it names whole registers."""
        name, values, exponents = self._modifiers()
        target, angle_count, qubit_count = self._target(name)
        angles = self._angles()
        if len(angles) != angle_count:
            raise InputError(f"{name} takes {angle_count} angle(s), but got {len(angles)}")
        given, wanted = operands(), qubit_count + len(values)
        if len(given) != wanted and (target != "gphase" or len(given) < wanted):
            raise InputError(f"{name} takes {wanted} qubit(s) here, but got {len(given)}")
        for qubits in broadcast(given[:wanted]):
            if len(set(qubits)) < len(qubits):
                raise InputError(f"{name} is given the same qubit twice")
            controls = tuple(zip(qubits, values, strict=False)) if values else ()
            yield Call(target, angles, qubits[len(values) :], controls, exponents)

    def read_definition(self, opaque: bool) -> None:
        tokens, angles = self._tokens, []
        name = tokens.name()
        if name in self.definitions:
            raise InputError(f"the gate {name!r} is defined twice")
        if tokens.accept("(") and not tokens.accept(")"):
            angles = tokens.names()
            tokens.expect(")")
        qubits = tokens.names()
        if len({*angles, *qubits}) < len(angles) + len(qubits):
            raise InputError(f"two arguments of the gate {name!r} have the same name")
        tokens.expect(";" if opaque else "{")
        body = (
            None if opaque else Definition.of(len(angles), len(qubits), self._body(angles, qubits))
        )
        self.definitions[name] = body

    def _body(self, angles: list[str], qubits: list[str]) -> list[Call]:
        tokens, expressions = self._tokens, self._expressions
        places = {name: place for place, name in enumerate(qubits)}

        def operands() -> list[int | Sequence[int]]:
            names = [] if tokens.peek() == ";" else tokens.names()
            if unknown := [name for name in names if name not in places]:
                raise InputError(f"{unknown[0][:40]!r} is not a qubit of this gate")
            tokens.expect(";")
            return [places[name] for name in names]

        outer = expressions.scope
        body: list[Call] = []
        formal: dict[str, Value] = {name: parameter(place) for place, name in enumerate(angles)}
        expressions.scope = ChainMap(formal, expressions.constants)
        while not tokens.accept("}"):
            if tokens.accept("barrier"):
                operands()
            elif not tokens.accept(";"):
                body += self.calls(operands)
                for angle in body[-1].angles + body[-1].exponents:
                    check_angle(angle, len(angles))
        expressions.scope = outer
        return body

    def _modifiers(self) -> tuple[str, list[int], tuple[Angle, ...]]:
        """The gate's name, the values that its controls must have, and its exponents."""
        tokens, name = self._tokens, self._tokens.name()
        values: list[int] = []
        exponents: list[Angle] = []
        while name.lower() in MODIFIERS and name not in self.definitions:
            match name.lower(), self._angles():
                case "inv", ():
                    exponents.append(-1.0)
                case "pow", (exponent,):
                    check_angle(exponent, 1 << 62)
                    exponents.append(exponent)
                case "ctrl" | "negctrl" as kind, ():
                    values.append(int(kind == "ctrl"))
                case "ctrl" | "negctrl" as kind, (float(count),) if count in range(1, MAX_QUBITS):
                    values += [int(kind == "ctrl")] * int(count)
                case _:
                    raise InputError("write a modifier as inv, pow(k), ctrl, ctrl(n) or negctrl(n)")
            if len(exponents) + len(values) > MAX_QUBITS:
                raise InputError(f"a gate has more than {MAX_QUBITS} modifiers")
            tokens.expect("@")
            name = tokens.name()
        return name, values, tuple(exponents)

    def _target(self, name: str) -> tuple[str | Definition, int, int]:
        if name in self.definitions:
            definition = self.definitions[name]
            if definition is None:
                raise InputError(f"the gate {name!r} is opaque; give it a definition")
            return definition, definition.angles, definition.qubits
        row = _BUILT_IN.get(name if name in _BUILT_IN else name.lower())
        if row is None or row.name in self.definitions:
            raise InputError(f"the gate {name[:40]!r} is not defined")
        return row.name, row.angles, row.qubits or 0

    def _angles(self) -> tuple[Angle, ...]:
        tokens = self._tokens
        if not tokens.accept("("):
            return ()
        angles = []
        while not tokens.accept(")"):
            angles.append(as_angle(self._expressions.read()))
            if not tokens.accept(",") and tokens.peek() != ")":
                raise tokens.unexpected("',' or ')'")
        return tuple(angles)
