"""The classical types of OpenQASM 3, and the names that a program declares."""

import math
from collections.abc import Sequence
from typing import TypeAlias

import numpy as np
from msgspec import Struct

from qshard.errors import InputError
from qshard.formats.qasm.tokens import SourceFile
from qshard.model.expression import Angle, Expression

SCALAR_TYPES = ("int", "uint", "float", "angle", "bool", "bit")


class Unknown(Struct, frozen=True):
    """A value that cannot be known while the file is read. To use it is an error."""

    reason: str


Value: TypeAlias = "Angle | Unknown | list[Value]"
"""Python's int stands for the integer, bit and bool types, and a list for an array."""


class WrappedAngle(float):
    """A value of the type `angle[width]`: a multiple of 2 pi / 2^width in [0, 2 pi)."""

    width: int | None
    """None for as many bits as a double has."""

    def __new__(cls, value: float, width: int | None = None) -> "WrappedAngle":
        width = width if width and width < 53 else None
        if width:
            step = math.tau / (1 << width)
            value = round(value % math.tau / step) * step
        angle = super().__new__(cls, value % math.tau)
        angle.width = width
        return angle

    def __neg__(self) -> float:
        return WrappedAngle(-float(self), self.width)

    def __mul__(self, other: float) -> float:
        product = float(self) * other
        return WrappedAngle(product, self.width) if isinstance(other, int) else product

    __rmul__ = __mul__

    def divided(self, divisor: "int | WrappedAngle") -> float:
        """As unsigned integers divide. The quotient of two angles is an integer."""
        if isinstance(divisor, int):
            if not self.width:
                return WrappedAngle(float(self) / divisor)
            step = math.tau / (1 << self.width)
            return WrappedAngle(round(float(self) / step) // divisor * step, self.width)
        quotient = float(self) / float(divisor)
        is_whole = math.isclose(quotient, round(quotient), rel_tol=1e-15)
        return round(quotient) if is_whole else math.floor(quotient)


class SizedInteger(int):
    """A value of the type `uint[width]` or `bit[width]`, whose shifts lose bits at the end."""

    width: int

    def __new__(cls, value: int, width: int) -> "SizedInteger":
        bits = super().__new__(cls, value & ((1 << width) - 1) if value >> width else value)
        bits.width = width
        return bits


class ClassicalType(Struct, frozen=True):
    """A type such as `uint[4]`, or the type of an array's elements with the array's `shape`."""

    name: str
    width: int | None = None
    shape: tuple[int, ...] = ()

    def convert(self, value: Angle) -> Angle:
        """`value` as this type holds it. Values that depend on inputs stay in double precision."""
        if self.name not in ("float", "angle"):
            return self._integer(value)
        if isinstance(value, Expression):
            return value
        if not math.isfinite(value):
            raise InputError(f"{value} is not a finite number")
        if self.name == "float":
            if self.width not in (16, 32):
                return float(value)
            with np.errstate(over="ignore"):
                return float(np.array(value, f"float{self.width}"))
        return WrappedAngle(value, self.width)

    def _integer(self, value: Angle) -> int:
        if isinstance(value, Expression):
            raise InputError(f"a value of type {self.name} cannot depend on an input")
        if self.name == "bool":
            return int(value != 0)
        if not isinstance(value, int):
            raise InputError(f"{value} is not an integer; write int(...) to cut off its fraction")
        width = self.width or (1 if self.name == "bit" else 64)
        signed = self.name == "int"
        if (value < 0 and not signed) or max(value, ~value).bit_length() > width - signed:
            raise InputError(f"{value} does not fit in the type {self.name}[{width}]")
        return SizedInteger(value, self.width) if self.width and not signed else int(value)


class Variable(Struct):
    """A classical name. Constants and inputs are read-only, and gate definitions can see them."""

    type: ClassicalType
    value: Value
    read_only: bool = False
    aliased: tuple["Variable", ...] = ()
    """For a `let`, the variables that it has parts of."""

    def forget(self, why: Unknown) -> None:
        """Some part of it has changed, so what it is an alias of has too."""
        for each in self, *self.aliased:
            if not each.read_only:
                each.value = why


class QubitName(Struct, frozen=True):
    """A qubit, a register or an alias, with the numbers of the qubits that it stands for."""

    qubits: int | Sequence[int]


class Subroutine(Struct, frozen=True):
    """A `def`. Its tokens, from the list of arguments on, are read again for each call."""

    source: SourceFile
    start: int
    end: int


Symbol: TypeAlias = Variable | QubitName | Subroutine


class Scopes:
    """The names in force: the global scope first, and the innermost one last."""

    def __init__(self) -> None:
        self.stack: list[dict[str, Symbol]] = [{}]
        self.in_gate = False
        self.used_constants: set[str] = set()
        """Names such as `tau` that were read as built-in constants."""

    def find(self, name: str) -> Symbol | None:
        for scope in reversed(self.stack):
            if name in scope:
                symbol = scope[name]
                if self.in_gate and scope is self.stack[0]:
                    _check_visible_in_gate(name, symbol)
                return symbol
        return None

    def declare(self, name: str, symbol: Symbol) -> None:
        if name in self.stack[-1]:
            raise InputError(f"{name!r} is declared twice")
        if name in self.used_constants and len(self.stack) == 1:
            raise InputError(f"{name!r} is used before it is declared; declare it first")
        self.stack[-1][name] = symbol


def _check_visible_in_gate(name: str, symbol: Symbol) -> None:
    if isinstance(symbol, Variable) and not symbol.read_only:
        raise InputError(
            f"a gate definition cannot see the variable {name!r}; make it a const or an argument"
        )
