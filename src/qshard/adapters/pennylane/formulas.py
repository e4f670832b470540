"""A node for autograd's tracer that records each traced number as a formula in the parameters."""

import inspect
import math
import sys
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from types import FrameType
from typing import Any

import numpy as np
from autograd.tracer import getval, isbox, notrace_primitives

from qshard.errors import InputError
from qshard.model.expression import FUNCTIONS, Angle, call, divide, parameter, power

_ARRAY_FUNCTIONS = {
    *("add", "subtract", "multiply", "divide", "true_divide", "power", "negative", "square"),
    *("sum", "mean", "prod", "cumsum", "dot", "matmul", "tensordot", "outer", "reshape", "ravel"),
    *("transpose", "swapaxes", "moveaxis", "squeeze", "expand_dims", "repeat", "tile", "roll"),
    *("__getitem__", "concatenate_args", "array_from_args", "atleast_1d", "atleast_2d"),
    *("conj", "conjugate"),
}


@dataclass(frozen=True)
class _Formula:
    """A complex number of two expressions. PennyLane multiplies an evolution's time by i."""

    real: Angle
    imag: Angle = 0.0

    @property
    def angle(self) -> Angle:
        if self.imag != 0:
            raise InputError("an angle of the QNode is complex, or a function of a complex number")
        return self.real

    def conjugate(self) -> "_Formula":
        return _Formula(self.real, -self.imag)

    def __add__(self, other: Any) -> "_Formula":
        term = _formula(other)
        return _Formula(self.real + term.real, self.imag + term.imag)

    def __mul__(self, other: Any) -> "_Formula":
        factor = _formula(other)
        return _Formula(
            _times(self.real, factor.real) - _times(self.imag, factor.imag),
            _times(self.real, factor.imag) + _times(self.imag, factor.real),
        )

    __radd__ = __add__
    __rmul__ = __mul__

    def __neg__(self) -> "_Formula":
        return self * -1.0

    def __sub__(self, other: Any) -> "_Formula":
        return self + -_formula(other)

    def __rsub__(self, other: Any) -> "_Formula":
        return _formula(other) + -self

    def __truediv__(self, other: Any) -> "_Formula":
        if not isinstance(other, _Formula):
            return self * _formula(1 / other)
        return self * _Formula(divide(1.0, other.angle))

    def __rtruediv__(self, other: Any) -> "_Formula":
        return _formula(other).__truediv__(self)

    def __pow__(self, other: Any) -> "_Formula":
        return _Formula(power(self.angle, _formula(other).angle))

    def __rpow__(self, other: Any) -> "_Formula":
        return _formula(other).__pow__(self)


def _formula(value: Any) -> _Formula:
    value = np.asarray(value).item()  # Stacking leaves arrays of no dimension as entries.
    return value if isinstance(value, _Formula) else _Formula(float(value.real), float(value.imag))


def _times(first: Angle, second: Angle) -> Angle:
    return 0.0 if 0 in (first, second) else first * second


def _entrywise(name: str) -> Callable[[_Formula], _Formula] | None:
    if (function := name.replace("arc", "a")) in FUNCTIONS:
        return lambda each: _Formula(call(function, each.angle))
    if name in ("real", "imag"):
        return lambda each: _Formula(getattr(each, name))
    return _formula if name in ("_astype", "_array_from_scalar_or_array", "asarray") else None


class FormulaNode:
    """What has no formula is refused only once it becomes an angle, since checks use it too."""

    def __init__(
        self,
        value: Any,
        function: Any,
        args: Sequence[Any],
        kwargs: Mapping[str, Any],
        traced: Sequence[int],
        parents: Sequence["FormulaNode"],
    ) -> None:
        name, self.parents = function.__name__, parents
        self._formulas: Any = None
        self._unknown: str = next((each._unknown for each in parents if each._unknown), "")
        entrywise = _entrywise(name)
        if not (self._unknown or entrywise or name in _ARRAY_FUNCTIONS):
            self._unknown = name
        if self._unknown:
            return
        operands = [np.asarray(each) if isinstance(each, np.ndarray) else each for each in args]
        for place, parent in zip(traced, parents, strict=True):
            operands[place] = parent._formulas
        found = parents[0]._formulas if entrywise else function.fun(*operands, **kwargs)
        entries = map(entrywise or _formula, np.asarray(found, object).flat)
        self._formulas = np.fromiter(entries, object).reshape(np.shape(value))

    @classmethod
    def of_parameters(cls, first: int, shape: tuple[int, ...]) -> "FormulaNode":
        """An argument, whose entries are the parameters from number `first` on."""
        node, numbers = cls.__new__(cls), range(first, first + math.prod(shape))
        node.parents = ()
        entries = (_Formula(parameter(number)) for number in numbers)
        node._formulas, node._unknown = np.fromiter(entries, object).reshape(shape), ""
        return node

    def angle(self) -> Angle:
        if self._unknown:
            raise InputError(
                f"an angle of the QNode uses {self._unknown}, and qshard's angles can have only "
                f"arithmetic and {', '.join(FUNCTIONS)}"
            )
        formula: _Formula = self._formulas.item()
        return formula.angle


_COMPARISONS = {
    *("greater", "greater_equal", "less", "less_equal", "equal", "not_equal"),
    *("isclose", "allclose", "all", "any"),
}
_STEPS = {"floor", "ceil", "trunc", "sign", "maximum", "minimum", "clip", "floor_divide"}
_DESCRIPTIONS = {
    *("isfinite", "isnan", "iscomplex", "iscomplexobj", "isreal", "isscalar"),
    *("shape", "ndim", "size", "result_type", "zeros_like", "ones_like"),
}
_ARRAY_LIBRARIES = ("autograd.", "autoray.", "numpy.", "pennylane.math.", "pennylane.numpy.")


class _Questions:
    """The functions whose answers are no numbers to trace. Autograd asks at every call."""

    def __contains__(self, function: Any) -> bool:
        name = function.__name__
        if name in _COMPARISONS | _STEPS and _is_called_by_the_user():
            raise InputError(
                f"the QNode applies {name} to a parameter, and a circuit cannot branch on a value. "
                "Give that argument as a keyword, which fixes it"
            )
        return name in _COMPARISONS or name in _DESCRIPTIONS


def _is_called_by_the_user() -> bool:
    """PennyLane compares numbers too, to check them."""
    modules = (
        f"{frame.f_globals.get('__name__')}."
        for frame, _ in traceback.walk_stack(inspect.currentframe())
    )
    caller = next(each for each in modules if not each.startswith((*_ARRAY_LIBRARIES, __name__)))
    return not caller.startswith(("pennylane.", "qshard."))


notrace_primitives[FormulaNode] = _Questions()

_EXITS = {"__bool__", "_to_numpy_autograd"}
"""Beside `getval`, the functions of autograd and PennyLane that take a number's plain value."""
_ON_THE_WAY_OUT = {*_EXITS, "detach", "unwrap", "convert", "wrapper", "<genexpr>", "<lambda>"}
_BRANCHING = (
    "pennylane.ops.op_math.condition.",
    "pennylane.ops.op_math.controlled.",
    "pennylane.control_flow.",
)
"""These ask for a truth value only to choose gates."""


@contextmanager
def refusing_plain_values() -> Iterator[None]:
    """Refuses if the user's code takes a parameter out of the trace, after which nothing shows.

    Autograd reports that to no node, so calls are watched, by the hook that no profiler has.
    """
    places: list[str] = []

    def watch(frame: FrameType, event: str, _: Any) -> None:
        if event == "call" and (frame.f_code.co_name in _EXITS or frame.f_code is getval.__code__):
            places.extend(_users_exit(frame))

    hook: Any
    hook, before = (sys.settrace, sys.gettrace()) if sys.getprofile() else (sys.setprofile, None)
    if not (before is None or callable(before)):
        raise InputError(
            "a QNode cannot be traced under two profilers; convert it before one starts"
        )
    hook(watch)
    try:
        yield
    finally:
        hook(before)
    if places:
        raise InputError(
            f"the QNode takes the plain value of a parameter at {places[0]}, and a branch or a "
            "number that follows from it cannot be traced. Give that argument as a keyword, which "
            "fixes it"
        )


def _users_exit(first: FrameType) -> Iterator[str]:
    """The file and line of the user's call, if that asked for nothing but the value."""
    if not any(isbox(each) and type(each._node) is FormulaNode for each in first.f_locals.values()):
        return
    caller = f"{first.f_back.f_globals.get('__name__')}." if first.f_back else ""
    is_branch = first.f_code.co_name == "__bool__" and caller.startswith(_BRANCHING)
    for frame, line in traceback.walk_stack(first):
        module = f"{frame.f_globals.get('__name__')}."
        if not module.startswith((*_ARRAY_LIBRARIES, "pennylane.", "qshard.")):
            if frame is not first:
                yield f"{frame.f_code.co_filename}:{line}"
            return
        if not (
            is_branch or module.startswith("autoray.") or frame.f_code.co_name in _ON_THE_WAY_OUT
        ):
            return
