"""Reads OpenQASM expressions, and folds their constant parts as it goes."""

import math
import operator
from collections.abc import Callable, Sequence
from typing import Any

from qshard.errors import InputError
from qshard.formats.qasm.tokens import Tokens
from qshard.formats.qasm.values import (
    SCALAR_TYPES,
    ClassicalType,
    Scopes,
    SizedInteger,
    Subroutine,
    Unknown,
    Value,
    Variable,
    WrappedAngle,
)
from qshard.model.expression import (
    FUNCTIONS,
    MAX_DEPTH,
    MAX_NODES,
    Angle,
    Expression,
    add,
    call,
    divide,
    power,
)

MAX_SIZE = 1_000_000
"""For the inputs in all, an array, a bit register, and the iterations of a nest of loops."""

CONSTANTS = {"pi": math.pi, "Pi": math.pi, "PI": math.pi, "π": math.pi, "tau": math.tau}
CONSTANTS |= {"τ": math.tau, "euler": math.e, "\N{SCRIPT SMALL E}": math.e}
FUNCTION_NAMES = {name: name for name in FUNCTIONS}
FUNCTION_NAMES |= {"ln": "log", "arcsin": "asin", "arccos": "acos", "arctan": "atan"}

_LARGEST_INTEGER = 1 << 53
_SMALL_INTEGERS = {str(number): number for number in range(10_000)}
_LEVELS = ("||", "&&", "|", "&", "== !=", "< <= > >=", "<< >>", "+ -", "* / %")
_PRECEDENCE = {symbol: level for level, row in enumerate(_LEVELS, 1) for symbol in row.split()}
_SUM, _AND = _PRECEDENCE["+"], _PRECEDENCE["&&"]
_COMPARISONS: dict[str, Callable[[Any, Any], Any]] = {
    "==": operator.eq, "!=": operator.ne, "<": operator.lt, "<=": operator.le,
    ">": operator.gt, ">=": operator.ge,
    "&&": lambda a, b: bool(a and b), "||": lambda a, b: bool(a or b),
}  # fmt: skip
_ON_NATURAL_NUMBERS: dict[str, Callable[[int, int], int]] = {
    "%": operator.mod, "&": operator.and_, "|": operator.or_,
    "<<": lambda a, b: a << min(b, 64), ">>": operator.rshift,
}  # fmt: skip


class ExpressionReader:
    """A precedence-climbing parser that gives a number, or an expression over the inputs."""

    def __init__(self, tokens: Tokens, scopes: Scopes) -> None:
        self.tokens, self.scopes = tokens, scopes
        self.version = 3
        self.call_subroutine: Callable[[Subroutine], Value]
        self._integer_division = False

    def read(self, integer_division: bool = False, depth: int = 0) -> Angle:
        """Without `integer_division`, a quotient of integers that has a remainder is refused."""
        outer, self._integer_division = self._integer_division, integer_division
        value = self._binary(0, depth)
        self._integer_division = outer
        return value

    def integer(self, depth: int = 0) -> int:
        tokens = self.tokens
        if tokens.peek(1) == "]" and tokens.peek() in _SMALL_INTEGERS:  # Most are plain indices.
            return _SMALL_INTEGERS[tokens.take()]
        value = self.read(integer_division=True, depth=depth)
        if isinstance(value, int):
            return value
        if self.version == 2 and isinstance(value, float) and value.is_integer():
            return int(value)
        raise InputError("a size, index or count must be a constant integer")

    def size(self) -> int:
        count = self.integer()
        if not 1 <= count <= MAX_SIZE:
            raise InputError(f"a size is from 1 to {MAX_SIZE:,}, not {count}")
        return count

    def optional_size(self) -> int | None:
        """The size in brackets that may follow a type or a name."""
        if not self.tokens.accept("["):
            return None
        size = self.size()
        self.tokens.expect("]")
        return size

    def indices(self, depth: int = 0) -> list[int]:
        """Any number of subscripts, written as [i][j] or [i, j]."""
        found = []
        while self.tokens.accept("["):
            found += [self.integer(depth + 1) for _ in self.tokens.listed("]")]
        return found

    def combine(self, symbol: str, left: Angle, right: Angle, integer_division: bool) -> Angle:
        """The result of a binary operator other than the power."""
        if symbol == "*":
            return _bounded(left * right)
        if symbol == "/":
            return self._quotient(left, right, integer_division)
        if symbol in ("+", "-"):
            return _signed_sum([left, right], ["+", symbol])
        if isinstance(left, Expression) or isinstance(right, Expression):
            raise InputError(f"{symbol!r} cannot be applied to a value that depends on an input")
        if symbol in _COMPARISONS:
            return int(_COMPARISONS[symbol](left, right))
        if not (isinstance(left, int) and isinstance(right, int) and min(left, right) >= 0):
            raise InputError(f"{symbol!r} needs constant integers that are not negative")
        if symbol == "%" and right == 0:
            raise InputError("an integer is divided by zero")
        if isinstance(left, SizedInteger) and symbol == "<<":
            return SizedInteger(left << min(right, left.width), left.width)
        widths = [each.width for each in (left, right) if isinstance(each, SizedInteger)]
        if isinstance(left, SizedInteger) and symbol == ">>":
            return SizedInteger(left >> right, left.width)
        if widths and symbol in ("&", "|"):
            value = _ON_NATURAL_NUMBERS[symbol](left, right)
            is_wider = max(left, right).bit_length() > max(widths)
            return value if is_wider else SizedInteger(value, max(widths))
        return _bounded(_ON_NATURAL_NUMBERS[symbol](left, right))

    def _binary(self, above: int, depth: int) -> Angle:
        """Operands joined by operators whose precedence is higher than `above`."""
        tokens = self.tokens
        left = self._unary(depth)
        while (level := _PRECEDENCE.get(tokens.peek(), 0)) > above:
            if level == _SUM:
                left = self._sum(left, depth)
            elif (
                level <= _AND and not isinstance(left, Expression) and bool(left) == (level < _AND)
            ):
                left = int(bool(left))  # The right side of && or || does not count.
                tokens.take()
                tokens.skip_until((")", "]", "}", ",", ";", ":", "||"))
            else:
                symbol = tokens.take()
                left = self.combine(
                    symbol, left, self._binary(level, depth), self._integer_division
                )
        return left

    def _sum(self, first: Angle, depth: int) -> Angle:
        tokens, terms, signs = self.tokens, [first], ["+"]
        while tokens.peek() in ("+", "-"):
            if len(terms) >= MAX_NODES:
                raise InputError(f"an angle has more than {MAX_NODES:,} operations")
            signs.append(tokens.take())
            terms.append(self._binary(_SUM, depth))
        return _signed_sum(terms, signs)

    def _quotient(self, left: Angle, right: Angle, integer_division: bool) -> Angle:
        if isinstance(left, WrappedAngle) and isinstance(right, int | WrappedAngle) and right > 0:
            return left.divided(right)
        if self.version == 2 or not (isinstance(left, int) and isinstance(right, int) and right):
            return divide(left, right)
        if left % right and not (integer_division and left * right > 0):
            raise InputError(
                f"{left}/{right} is an integer division in OpenQASM 3, and tools disagree "
                f"on its value; write {left}.0/{right}"
            )
        return left // right

    def _unary(self, depth: int) -> Angle:
        tokens = self.tokens
        if depth > MAX_DEPTH:
            raise InputError(f"an expression is nested more than {MAX_DEPTH} deep")
        if tokens.peek() in ("-", "+", "!"):
            symbol, value = tokens.take(), self._unary(depth + 1)
            if symbol == "!":
                return self.combine("==", value, 0, integer_division=False)
            return -value if symbol == "-" else value
        base = self._atom(depth)
        if tokens.peek() not in ("**", "^"):
            return base
        if tokens.take() == "^" and self.version == 3:
            raise InputError("'^' is exclusive or in OpenQASM 3; write '**' for a power")
        return _power(base, self._unary(depth + 1))

    def _atom(self, depth: int) -> Angle:
        tokens = self.tokens
        token = tokens.take()
        if token[0] in '0123456789."':
            return _literal(token)
        if token == "(":
            value = self._binary(0, depth + 1)
            tokens.expect(")")
            return value
        symbol = self.scopes.find(token)
        if isinstance(symbol, Variable):
            return element(token, symbol, self.indices(depth))
        if isinstance(symbol, Subroutine):
            return _scalar(token, self.call_subroutine(symbol))
        if token in CONSTANTS:
            self.scopes.used_constants.add(token)
            return CONSTANTS[token]
        if token in ("true", "false"):
            return int(token == "true")
        if token in SCALAR_TYPES:
            return self._cast(ClassicalType(token, self.optional_size()), depth)
        if token.isidentifier() and tokens.accept("("):
            return self._function(token, depth)
        if token.isidentifier():
            raise InputError(f"{token[:40]!r} is not a declared input, constant or variable")
        raise InputError(f"expected a number or a name, but found {token[:40]!r}")

    def _cast(self, kind: ClassicalType, depth: int) -> Angle:
        self.tokens.expect("(")
        value = self.read(kind.name not in ("float", "angle"), depth + 1)
        self.tokens.expect(")")
        if kind.name in ("int", "uint") and isinstance(value, float) and math.isfinite(value):
            value = int(value)
        return kind.convert(value)

    def _function(self, name: str, depth: int) -> Angle:
        if name == "sizeof":
            return self._sizeof(depth)
        arguments = [self._binary(0, depth + 1) for _ in self.tokens.listed(")")]
        match name.lower(), arguments:
            case known, [value] if known in FUNCTION_NAMES:
                return call(FUNCTION_NAMES[known], value)
            case "pow", [base, exponent]:
                return _power(base, exponent)
            case "mod", [left, right]:
                return self.combine("%", left, right, integer_division=True)
            case "abs", [value]:
                return call("sqrt", value * value) if isinstance(value, Expression) else abs(value)
            case "floor" | "ceiling" | "ceil" as rounding, [int(value) | float(value)] if (
                math.isfinite(value)
            ):
                return float(math.floor(value) if rounding == "floor" else math.ceil(value))
            case "popcount", [int(value)] if value >= 0:
                return value.bit_count()
        raise InputError(f"there is no function {name[:40]!r} that takes these arguments")

    def _sizeof(self, depth: int) -> int:
        name = self.tokens.name()
        symbol = self.scopes.find(name)
        dimension = self.integer(depth + 1) if self.tokens.accept(",") else 0
        self.tokens.expect(")")
        if not isinstance(symbol, Variable) or dimension not in range(len(symbol.type.shape)):
            raise InputError(f"{name[:40]!r} is not an array with a dimension {dimension}")
        return symbol.type.shape[dimension]


def element(name: str, variable: Variable, indices: Sequence[int]) -> Angle:
    """A variable's value, an element of its array, or one bit of an integer."""
    value = variable.value
    for index in indices:
        if isinstance(value, list):
            value = value[checked_index(name, index, len(value))]
        elif isinstance(value, int) and variable.type.width:
            value = (value >> checked_index(name, index, variable.type.width)) & 1
        elif not isinstance(value, Unknown):
            raise InputError(f"{name!r} is given too many indices")
    return _scalar(name, value)


def checked_index(name: str, index: int, size: int) -> int:
    """A negative index counts back from `size`."""
    if not -size <= index < size:
        raise InputError(f"an index of {name!r} is out of range: it has {size} elements, from 0")
    return index % size


def _scalar(name: str, value: Value) -> Angle:
    if isinstance(value, Unknown):
        raise InputError(f"{name!r} {value.reason}")
    if isinstance(value, list):
        raise InputError(f"{name!r} is an array, so it needs an index below {len(value)}")
    return value


def _signed_sum(terms: list[Angle], signs: list[str]) -> Angle:
    """A sum wraps only if all of its terms have the type `angle`."""
    plain = [float(term) if isinstance(term, WrappedAngle) else term for term in terms]
    total = add([term if sign == "+" else -term for term, sign in zip(plain, signs, strict=True)])
    widths = [term.width or 53 for term in terms if isinstance(term, WrappedAngle)]
    if isinstance(total, float) and len(widths) == len(terms):
        return WrappedAngle(total, max(widths))
    return _bounded(total)


def _power(base: Angle, exponent: Angle) -> Angle:
    value = power(base, exponent)  # Refuses a power that is too large to compute.
    if isinstance(base, int) and isinstance(exponent, int) and exponent >= 0:
        return _bounded(base**exponent)
    return value


def _literal(token: str) -> float:
    """A decimal, hexadecimal, octal or binary number, or a string of bits."""
    try:
        if token.isdigit():
            return int(token) if len(token) < 16 else float(token)
        if token[0] == '"':
            return _bounded_literal(int(token[1:-1], 2))
        if token[1:2] in ("x", "X", "b", "B", "o"):
            return _bounded_literal(int(token, 0))
        value = float(token)
        return int(value) if token.replace("_", "").isdigit() and value < 1e15 else value
    except ValueError:
        raise InputError(f"{token[:40]!r} is not a number") from None


def _bounded_literal(value: int) -> int:
    if value.bit_length() > 64:
        raise InputError("a literal has more than 64 bits")
    return value


def _bounded(value: Angle) -> Angle:
    return float(value) if type(value) is int and abs(value) > _LARGEST_INTEGER else value
