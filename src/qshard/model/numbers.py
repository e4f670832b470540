"""Converts the numbers that users pass from Python, and refuses what a conversion would change."""

import operator
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, TypeVar

import numpy as np

from qshard.arrays import Complexes, Floats
from qshard.errors import InputError

_Item = TypeVar("_Item")


def whole_number(value: Any, what: str) -> int:
    """An integer of Python or NumPy. `what` names the value in the error."""
    try:
        return operator.index(value)
    except TypeError:
        raise InputError(f"{what} must be a whole number, not {value!r:.60}") from None


def flag(value: Any, what: str) -> bool:
    """Take True or False, also as 1, 0 or NumPy's."""
    if not (isinstance(value, int | np.integer | np.bool_) and value in (0, 1)):
        raise InputError(f"{what} must be True or False, not {value!r:.60}")
    return bool(value)


def whole_numbers(values: Any, what: str) -> tuple[int, ...]:
    """A sequence or an array of them. `what` names it in the plural."""
    if not np.iterable(values):
        raise InputError(f"{what} must be a list of whole numbers, not {values!r:.60}")
    return tuple(whole_number(each, f"each of {what}") for each in values)


def listed(values: Iterable[_Item], what: str) -> list[_Item]:
    """Make a list of an argument that must be one, or any other iterable."""
    if not np.iterable(values):
        raise InputError(f"{what} must be a list, not {values!r:.60}")
    return list(values)


def whole_pair(values: Any, what: str) -> tuple[int, int]:
    """Exactly two. `what` says what they stand for."""
    if not np.iterable(values) or len(numbers := whole_numbers(values, what)) != 2:
        raise InputError(f"{what} must be two whole numbers, not {values!r:.60}")
    return numbers[0], numbers[1]


def complex_number(value: Any, what: str) -> complex:
    """One number of any numeric type. Text and arrays are refused."""
    if not isinstance(value, str | bytes) and not getattr(value, "ndim", 0):
        try:
            if not np.ma.is_masked(value):
                return complex(value)
        except OverflowError:
            raise InputError(f"{what} is too large to be a finite number") from None
        except (TypeError, ValueError):
            pass
    raise InputError(f"{what} must be a number, not the {type(value).__name__} {value!r:.60}")


def real_number(value: Any, what: str) -> float:
    """One number whose imaginary part, if it has one, is exactly 0."""
    if type(value) is float:
        return value
    number = complex_number(value, what)
    if number.imag != 0:
        raise InputError(f"{what} must be real, not {number}")
    return number.real


def named_or_ordered(values: Any, names: Sequence[str]) -> Any:
    """A mapping if the values carry names, as a pandas Series may. Otherwise the values."""
    if isinstance(values, set | frozenset):
        raise InputError("a set of values has no order; give a list, or a mapping by name")
    if isinstance(values, tuple) and set(fields := getattr(values, "_fields", ())) & set(names):
        return values if list(fields) == list(names) else dict(zip(fields, values, strict=True))
    if isinstance(values, Mapping):
        return _with_names_as_keys(values)
    if not hasattr(values, "keys"):
        return values
    if getattr(values, "ndim", 1) != 1:
        raise InputError("a table of values has no one order; give one of its rows")
    keys = list(values.keys())
    if len(set(keys)) < len(keys):
        raise InputError("the index of the values holds a label twice")
    is_ordered = not any(map(_is_name, keys)) and keys == sorted(keys)
    return values if is_ordered else _with_names_as_keys(values)


def _is_name(key: Any) -> bool:
    """Tell whether it is text, or one of Qiskit's parameters."""
    return isinstance(key, str) or hasattr(key, "name")


def _with_names_as_keys(values: Mapping[Any, Any]) -> dict[str, Any]:
    """Replace Qiskit's parameters by their names, and a ParameterVector by its elements' names."""
    by_name = {}
    for key, value in values.items():
        pairs = [(key, value)]
        if hasattr(key, "params"):
            if hasattr(value, "keys"):
                value = named_or_ordered(value, ())
            if isinstance(value, Mapping) and set(value) == set(map(str, key)):
                value = [value[str(element)] for element in key]
            numbers = list(value) if np.iterable(value) else [value]
            if len(numbers) != len(key) or isinstance(value, set | frozenset | Mapping):
                raise InputError(
                    f"the ParameterVector {key.name!r} needs a list of {len(key)} values"
                )
            pairs = list(zip(key, numbers, strict=True))
        for parameter, number in pairs:
            if str(parameter) in by_name:
                raise InputError(f"the parameter {str(parameter)!r} is given twice")
            by_name[str(parameter)] = number
    return by_name


def number_array(values: Any, what: str) -> Floats | Complexes:
    """An array in double precision, complex only if an entry has an imaginary part."""
    try:
        array = np.asarray(values.detach() if hasattr(values, "detach") else values)  # As torch's.
    except (TypeError, ValueError, RuntimeError) as error:
        raise InputError(f"{what} must be an array of numbers: {error}") from None
    if np.ma.is_masked(values):
        raise InputError(f"some of {what} are masked, so they have no value")
    if array.dtype.kind not in "biufc":
        entries = [complex_number(entry, f"each of {what}") for entry in array.ravel().tolist()]
        array = np.array(entries, complex).reshape(array.shape)
    if array.dtype.kind == "c" and array.imag.any():
        return np.asarray(array, np.complex128)
    return np.asarray(array.real, np.float64)
