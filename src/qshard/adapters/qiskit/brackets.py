"""A parameter expression with its brackets as Qiskit evaluates them.

SymPy multiplies brackets out and sorts summands, which loses the digits of `w * (f - f0)`.
"""

from collections.abc import Callable
from typing import Any, cast

from qiskit.circuit import Parameter
from qiskit.circuit.parameterexpression import op_code_to_method

from qshard.model.expression import FUNCTIONS, Angle, Expression, add, call, divide, power

_LARGE_OFFSET = 1e3


def _sum(first: Angle, second: Angle) -> Angle:
    """A longer sum comes first, where it stays flat. The rounding is the same."""
    is_longer = isinstance(second, Expression) and second.operator == "add"
    is_sum = isinstance(first, Expression) and first.operator == "add"
    return second + first if is_longer and not is_sum else first + second


def _negated(angle: Angle) -> Angle:
    """A sum stays one, which is exact."""
    is_sum = isinstance(angle, Expression) and angle.operator == "add"
    return add(-term for term in cast(Expression, angle).operands) if is_sum else -angle


_BINARY: dict[str, Callable[[Angle, Angle], Angle]] = {
    "__add__": _sum,
    "__sub__": lambda a, b: _sum(a, _negated(b)),
    "__rsub__": lambda a, b: _sum(b, _negated(a)),
    "__mul__": lambda a, b: 0.0 if 0 in (a, b) else a * b,
    "__truediv__": divide,
    "__rtruediv__": lambda a, b: divide(b, a),
    "__pow__": power,
    "__rpow__": lambda a, b: power(b, a),
}


def as_written(value: Any, named: Callable[[str], Angle]) -> Angle | None:
    """From the steps that Qiskit serialises. None if one of them is complex or has no equal."""
    stack: list[Angle] = []
    for step in value._qpy_replay:
        for operand in step.lhs, step.rhs:
            if isinstance(operand, Parameter):
                stack.append(named(operand.name))
            elif isinstance(operand, int | float | complex) and not operand.imag:
                stack.append(float(operand.real))
            elif operand is not None:
                return None
        name, last = op_code_to_method(step.op).replace("arc", "a"), stack.pop()
        if name in _BINARY:
            stack.append(_BINARY[name](stack.pop(), last))
        elif name in FUNCTIONS:
            stack.append(call(name, last))
        elif name in ("abs", "conjugate"):
            stack.append(call("sqrt", last * last) if name == "abs" else last)
        else:
            return None
    return stack.pop() if stack else None


def has_inner_sum(angle: Angle, is_inner: bool = False) -> bool:
    """Whether a sum's result is used further. Only then can rearranging it cost digits."""
    if not isinstance(angle, Expression):
        return False
    if angle.operator == "add" and (is_inner or len(angle.operands) > 2):
        return True
    return any(has_inner_sum(operand, True) for operand in angle.operands)


def has_large_offset(value: Any) -> bool:
    sums = (x for x in value._qpy_replay if op_code_to_method(x.op).endswith(("add__", "sub__")))
    constants = (each for x in sums for each in (x.lhs, x.rhs) if isinstance(each, int | float))
    return any(abs(each) > _LARGE_OFFSET for each in constants)
