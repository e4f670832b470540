"""Reads declarations of qubits, aliases, inputs and classical variables, and assignments."""

import math

from qshard.errors import InputError
from qshard.formats.qasm.expressions import MAX_SIZE, ExpressionReader, checked_index, element
from qshard.formats.qasm.inlining import Inliner
from qshard.formats.qasm.measurements import MeasuredBits
from qshard.formats.qasm.registers import MEASURED, Registers, members
from qshard.formats.qasm.values import (
    SCALAR_TYPES,
    ClassicalType,
    QubitName,
    Unknown,
    Value,
    Variable,
)
from qshard.model.expression import Angle, Expression, parameter
from qshard.model.pauli import MAX_QUBITS

ASSIGNMENTS = ("=", "+=", "-=", "*=", "/=", "%=")
TIME_TYPES = ("duration", "stretch")

_UNSET = Unknown("has no value yet; control flow and angles need one")
_ALIAS = Unknown("is a classical alias, or was assigned through one; use the register itself")
_TIME = Unknown("is a duration, and timing has no effect on a simulation")


class DeclarationReader:
    """Keeps the value of each classical name. Each method starts after the statement's keyword."""

    def __init__(
        self, expressions: ExpressionReader, registers: Registers, inliner: Inliner
    ) -> None:
        self._expressions, self._registers, self._inliner = expressions, registers, inliner
        self._tokens, self._scopes = expressions.tokens, expressions.scopes
        self.parameters: list[str] = []

    def qubits(self) -> None:
        name, size = self._register()
        self._tokens.expect(";")
        self._registers.declare_qubits(name, size)

    def creg(self) -> None:
        name, size = self._register()
        self._tokens.expect(";")
        self._scopes.declare(name, Variable(ClassicalType("bit", size), 0))

    def alias(self) -> None:
        """`let name = a[0:1] ++ b;`"""
        tokens, name = self._tokens, self._tokens.name()
        tokens.expect("=")
        if isinstance(self._scopes.find(tokens.peek()), Variable):
            self._classical_alias(name)
            return
        qubits = self._registers.qubit_operand()
        while tokens.accept("+"):
            tokens.expect("+")
            qubits = [*members(qubits), *members(self._registers.qubit_operand())]
            if len(qubits) > MAX_QUBITS or len(set(qubits)) < len(qubits):
                raise InputError(f"the alias {name!r} holds the same qubit twice")
        tokens.expect(";")
        self._scopes.declare(name, QubitName(qubits))

    def _classical_alias(self, name: str) -> None:
        """Declare an alias of classical bits, which may be written to.

        Which bits that changes is not followed, so all become unknown.
        """
        tokens, aliased = self._tokens, list[Variable]()
        while True:
            if not isinstance(part := self._scopes.find(tokens.name()), Variable):
                raise InputError(f"the alias {name!r} may join only declared classical variables")
            aliased += part.aliased or [part]
            while tokens.peek() == "[":
                tokens.skip_brackets("[")
            if not tokens.accept("+"):
                break
            tokens.expect("+")
        tokens.expect(";")
        kind = ClassicalType("bit", MAX_SIZE)
        distinct = tuple({id(each): each for each in aliased}.values())
        self._scopes.declare(name, Variable(kind, _ALIAS, aliased=distinct))

    def input(self) -> None:
        kind, name = self.classical_type(), self._tokens.name()
        self._tokens.expect(";")
        if kind.name not in ("float", "angle"):
            raise InputError(
                f"the input {name!r} has the type {kind.name}, but parameters are real numbers; "
                "declare it as a float, or as a const with its value"
            )
        if len(self.parameters) + math.prod(kind.shape) > MAX_SIZE:
            raise InputError(f"there are more than {MAX_SIZE:,} inputs")
        self._scopes.declare(name, Variable(kind, self._inputs(name, kind.shape), read_only=True))

    def variable(self, read_only: bool = False) -> None:
        """A declaration, from its type on."""
        tokens, kind = self._tokens, self.classical_type()
        name = tokens.name()
        if kind.name == "bit" and kind.width is None:
            kind = ClassicalType("bit", self._expressions.optional_size(), kind.shape)
        self._inliner.spend(math.prod(kind.shape) - 1)
        if read_only:
            tokens.expect("=")
        variable = Variable(kind, _unset(kind.shape), read_only)
        if read_only or tokens.accept("="):
            variable.value = self.value_of(kind, MeasuredBits(variable, range(kind.width or 1), 0))
        tokens.expect(";")
        self._scopes.declare(name, variable)

    def assignment(self, variable: Variable) -> None:
        """A whole statement such as `a[i] += 1;` or `c[0:1] = measure q;`."""
        tokens, start = self._tokens, self._tokens.place
        name = tokens.take()
        if variable.read_only:
            raise InputError(f"{name!r} is a constant or an input, so it cannot be assigned")
        while tokens.peek() == "[":
            tokens.skip_brackets("[")
        is_measurement = tokens.peek() == "=" and tokens.peek(1).lower() == "measure"
        tokens.place = start
        if is_measurement:
            target = self._registers.read_measurement_target()
            tokens.expect("=")
            self.value_of(variable.type, target)
        else:
            self._registers.measurements.note_assignment(variable)
            self._assign(tokens.take(), variable, self._expressions.indices())
            if variable.aliased:
                variable.forget(_ALIAS)
        tokens.expect(";")

    def classical_type(self) -> ClassicalType:
        tokens, name = self._tokens, self._tokens.take().lower()
        if name == "array":
            tokens.expect("[")
            base = self.classical_type()
            tokens.expect(",")
            shape = tuple([self._expressions.size() for _ in tokens.listed("]")])
            if math.prod(shape) > MAX_SIZE or not 1 <= len(shape) <= 7 or base.shape:
                raise InputError(f"an array has 1 to 7 dimensions and up to {MAX_SIZE:,} elements")
            return ClassicalType(base.name, base.width, shape)
        if name == "complex":
            raise InputError("complex variables are not supported, since angles are real numbers")
        if name not in SCALAR_TYPES + TIME_TYPES:
            raise InputError(f"expected a type such as int or float, but found {name[:40]!r}")
        return ClassicalType(name, self._expressions.optional_size())

    def value_of(self, kind: ClassicalType, target: MeasuredBits | None = None) -> Value:
        """An expression, a measurement or an array in braces, as a value of this type.

        A measurement's bits are the `target`. Without one they cannot be followed.
        """
        tokens = self._tokens
        if kind.name in TIME_TYPES:
            tokens.skip_until((";", ",", ")", "}"))
            return _TIME
        if tokens.peek().lower() == "measure":
            tokens.take()
            self._registers.measurements.record(self._registers.read_measurement(), target)
            return MEASURED
        if not kind.shape:
            return self._converted(kind, self._expressions.read(_divides_integers(kind)))
        tokens.expect("{")
        inner = ClassicalType(kind.name, kind.width, kind.shape[1:])
        values = [self.value_of(inner) for _ in tokens.listed("}")]
        if len(values) != kind.shape[0]:
            raise InputError(f"the array needs {kind.shape[0]} values here, but got {len(values)}")
        return values

    def _assign(self, name: str, variable: Variable, indices: list[int]) -> None:
        kind, symbol = variable.type, self._tokens.peek()
        if symbol not in ASSIGNMENTS:
            raise self._tokens.unexpected("'='")
        self._tokens.take()
        is_one_bit = len(indices) == 1 and not kind.shape and kind.name in ("bit", "uint")
        if len(indices) > len(kind.shape) and not is_one_bit:
            raise InputError(f"{name!r} is given too many indices")
        target = (
            ClassicalType("bit")
            if is_one_bit
            else ClassicalType(kind.name, kind.width, kind.shape[len(indices) :])
        )
        if symbol == "=" or kind.name in TIME_TYPES:
            value = self.value_of(target)
        else:
            whole = _divides_integers(kind)
            before, operand = element(name, variable, indices), self._expressions.read(whole)
            value = self._converted(
                target, self._expressions.combine(symbol[0], before, operand, whole)
            )
        if is_one_bit:
            place = checked_index(name, indices[0], kind.width or 1)
            if not isinstance(value, int):
                variable.value = value
            elif isinstance(variable.value, int):
                variable.value = kind.convert((variable.value & ~(1 << place)) | (value << place))
        elif not indices:
            variable.value = value
        else:
            row = variable.value
            for index in indices[:-1]:
                row = row[checked_index(name, index, len(row))] if isinstance(row, list) else row
            if isinstance(row, list):
                row[checked_index(name, indices[-1], len(row))] = value

    def _converted(self, kind: ClassicalType, value: Angle) -> Angle:
        if isinstance(value, Expression):
            self._inliner.count_angles((value,))
        return kind.convert(value)

    def _register(self) -> tuple[str, int | None]:
        size = self._expressions.optional_size()
        return self._tokens.name(), size or self._expressions.optional_size()

    def _inputs(self, name: str, shape: tuple[int, ...]) -> Value:
        if shape:
            return [self._inputs(f"{name}[{index}]", shape[1:]) for index in range(shape[0])]
        self.parameters.append(name)
        return parameter(len(self.parameters) - 1)


def _divides_integers(kind: ClassicalType) -> bool:
    return kind.name not in ("float", "angle")


def _unset(shape: tuple[int, ...]) -> Value:
    return [_unset(shape[1:]) for _ in range(shape[0])] if shape else _UNSET
