"""Qiskit's parameter expressions as angles."""

import cmath
from contextlib import suppress
from functools import reduce
from operator import add, mul
from typing import Any

import numpy as np
from qiskit.circuit import Parameter, ParameterExpression

from qshard.adapters.qiskit.brackets import as_written, has_inner_sum, has_large_offset
from qshard.errors import InputError
from qshard.model.expression import (
    FUNCTIONS,
    Angle,
    call,
    check_angle,
    parameter,
    power,
    substitute,
)


class UnboundParameterError(InputError):
    """A gate or an angle can be converted only once its parameters are numbers."""


class AngleConversion:
    """Converts the angles of one circuit. Its parameter k is `parameters[k]`."""

    def __init__(self, parameters: Any) -> None:
        self._index_of = {each.name: k for k, each in enumerate(parameters)}
        self.names = list(self._index_of)
        self._test_point = tuple(
            np.random.default_rng(0).uniform(0.1, 0.9, len(self.names)).tolist()
        )
        self._converted: dict[tuple[str, frozenset[str], complex], Angle] = {}

    def convert(self, value: Any) -> Angle:
        if isinstance(value, Parameter):
            return parameter(self._index(value.name))
        if not (isinstance(value, ParameterExpression) and value.parameters):
            return float(value)
        bindings = {each: self._test_point[self._index(each.name)] for each in value.parameters}
        try:
            tested = value.bind_all(bindings)
        except ArithmeticError:
            tested = float("nan")  # A new one, which equals no other in a key.
        # The text alone does not tell `a / -b * c` from `a / -(b * c)`.
        key = str(value), frozenset(each.name for each in bindings), tested
        if key not in self._converted:
            self._converted[key] = self._expression(value, tested)
        return self._converted[key]

    def _expression(self, value: Any, expected: complex) -> Angle:
        """SymPy is Qiskit's one public view of an expression's structure, and it can be wrong.

        For `0*a + b` it names `a` or `b` at random. So each result is checked at a test point
        against Qiskit's own binding, which is what its simulators compute with.
        """
        if value.is_symbol():
            return parameter(self._index(str(value)))
        angle = self._from_sympy(value.sympify())
        # SymPy's form is kept where it is as exact, since stored runs know their circuit by it.
        written = as_written(value, lambda name: parameter(self._index(name)))
        if written is not None and self._is_allowed(written):
            angle = written if has_inner_sum(written) else angle
        elif written is not None and has_large_offset(value):
            raise UnboundParameterError(
                "an angle is too deep to keep its brackets, and multiplying them out would cost "
                "digits; bind it, or take its large constants out"
            )
        try:
            found = substitute(angle, self._test_point)
        except (InputError, ArithmeticError):  # The point lies outside the expression's domain.
            return angle
        assert isinstance(found, float)
        if cmath.isfinite(expected) and not cmath.isclose(
            found, expected, rel_tol=1e-11, abs_tol=1e-13
        ):
            raise UnboundParameterError(
                f"Qiskit misreports the structure of the angle {value}; simplify or bind it"
            )
        return angle

    def _is_allowed(self, angle: Angle) -> bool:
        """A recurrence may be nested too deep as it is written, and be a flat sum in SymPy."""
        with suppress(InputError):
            return bool(check_angle(angle, len(self.names)))
        return False

    def _index(self, name: str) -> int:
        if name not in self._index_of:
            raise InputError(f"a gate's definition reads {name!r}, which the circuit lacks")
        return self._index_of[name]

    def _from_sympy(self, node: Any) -> Angle:
        if node.is_Symbol:
            return parameter(self._index(node.name))
        if node.is_number and node.is_real:
            return float(node)
        operands = [self._from_sympy(operand) for operand in node.args]
        if node.is_Add or node.is_Mul:
            combined: Angle = reduce(add if node.is_Add else mul, operands)
            return combined
        if node.is_Pow:
            return power(*operands)
        function = type(node).__name__
        if function in FUNCTIONS:
            return call(function, *operands)
        if function in ("conjugate", "re"):
            return operands[0]
        if function == "Abs" and node.args[0].is_polynomial():  # Others may pass through complex.
            return call("sqrt", operands[0] * operands[0])
        raise UnboundParameterError(
            f"an angle holds {node}; unless its parameters are bound, only real arithmetic "
            f"and {', '.join(FUNCTIONS)} work"
        )
