"""Arithmetic in OpenQASM, folded as it is read. Python's int stands for an integer type."""

import math
from collections.abc import MutableMapping
from typing import TypeAlias

from qshard.errors import InputError
from qshard.formats.qasm.tokens import Tokens
from qshard.model.expression import FUNCTIONS, MAX_DEPTH, MAX_NODES, Angle, call, divide, power

Value: TypeAlias = Angle | tuple[Angle, ...]

CONSTANTS = {"pi": math.pi, "π": math.pi, "tau": math.tau, "τ": math.tau}
CONSTANTS |= {"euler": math.e, "\N{SCRIPT SMALL E}": math.e}
FUNCTION_NAMES = {name: name for name in FUNCTIONS}
FUNCTION_NAMES |= {"ln": "log", "arcsin": "asin", "arccos": "acos", "arctan": "atan"}

_LARGEST_INTEGER = 1 << 53


class ExpressionReader:
    def __init__(self, tokens: Tokens) -> None:
        self.tokens = tokens
        self.version = 3
        self.constants: dict[str, Value] = {}
        """The names that a gate definition sees."""
        self.scope: MutableMapping[str, Value] = {}

    def integer(self) -> int:
        value = self.read()
        if not isinstance(value, int):
            raise InputError("a size, index or count must be a constant integer")
        return value

    def read(self, depth: int = 0) -> Angle:
        tokens = self.tokens
        total = self._product(depth)
        for _ in range(MAX_NODES):
            if tokens.peek() not in ("+", "-"):
                return _bounded(total)
            total = total + (
                self._product(depth) if tokens.take() == "+" else -self._product(depth)
            )
        raise InputError(f"an angle has more than {MAX_NODES:,} operations")

    def _product(self, depth: int) -> Angle:
        tokens = self.tokens
        left = self._signed(depth)
        while tokens.peek() in ("*", "/", "%"):
            operator, right = tokens.take(), self._signed(depth)
            left = (
                _bounded(left * right) if operator == "*" else self._divide(operator, left, right)
            )
        return left

    def _divide(self, operator: str, left: Angle, right: Angle) -> Angle:
        if operator == "%":
            if not (isinstance(left, int) and isinstance(right, int) and left >= 0 < right):
                raise InputError("'%' needs constant integers that are not negative")
            return left % right
        if self.version == 3 and isinstance(left, int) and isinstance(right, int) and right:
            if left % right:
                raise InputError(
                    f"{left}/{right} is an integer division in OpenQASM 3, and tools disagree "
                    f"on its value; write {left}.0/{right}"
                )
            return left // right
        return divide(left, right)

    def _signed(self, depth: int) -> Angle:
        tokens = self.tokens
        if depth > MAX_DEPTH:
            raise InputError(f"an expression is nested more than {MAX_DEPTH} deep")
        if tokens.peek() in ("-", "+"):
            return -self._signed(depth + 1) if tokens.take() == "-" else self._signed(depth + 1)
        base = self._atom(depth)
        if tokens.peek() not in ("**", "^"):
            return base
        if tokens.take() == "^" and self.version == 3:
            raise InputError("'^' is exclusive or in OpenQASM 3; write '**' for a power")
        exponent = self._signed(depth + 1)
        value = power(base, exponent)  # Refuses a power that is too large to compute.
        if isinstance(base, int) and isinstance(exponent, int) and exponent >= 0:
            return _bounded(base**exponent)
        return value

    def _atom(self, depth: int) -> Angle:
        tokens = self.tokens
        token = tokens.take()
        if token in self.scope:
            value = self.scope[token]
            if not isinstance(value, tuple):
                return value
            tokens.expect("[")
            index = self.read(depth + 1)
            tokens.expect("]")
            if not isinstance(index, int) or not -len(value) <= index < len(value):
                raise InputError(f"{token} needs a constant index below {len(value)}")
            return value[index]
        if token[0] in "0123456789.":
            return _number(token)
        if token == "(":
            value = self.read(depth + 1)
            tokens.expect(")")
            return value
        if token.lower() in CONSTANTS:
            return CONSTANTS[token.lower()]
        if token.lower() in FUNCTION_NAMES and tokens.peek() == "(":
            return call(FUNCTION_NAMES[token.lower()], self._atom(depth))
        if token.isidentifier():
            raise InputError(f"{token[:40]!r} is not a declared input, constant or known function")
        raise InputError(f"expected a number or a name, but found {token[:40]!r}")


def _number(token: str) -> float:
    try:
        return int(token) if token.isdigit() and len(token) < 16 else float(token)
    except ValueError:
        raise InputError(f"{token[:40]!r} is not a number") from None


def _bounded(value: Angle) -> Angle:
    return float(value) if type(value) is int and abs(value) > _LARGEST_INTEGER else value
