"""Reads parameter values from text, JSON or NumPy files, and writes them one a line."""

import ast
import io
import json
import re
from collections.abc import Mapping, Sequence
from contextlib import nullcontext, suppress
from typing import Any

import numpy as np

from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.formats.parameter_comments import (
    refuse_other_units,
    refuse_prose_above_large_values,
    with_names_uncommented,
    with_titles_commented,
)
from qshard.formats.parameter_names import ParameterNames, elements, without_repeats
from qshard.formats.parameter_records import is_a_record, values_of_object
from qshard.formats.parameter_tables import numbers, table_values
from qshard.formats.signatures import JSON, NUMPY_ARRAY, ZIP_ARCHIVE, describe_bytes, describe_text
from qshard.formats.spin_order import order_comment, recorded_order, without_order
from qshard.formats.table_labels import counted
from qshard.formats.table_literals import literal_lines
from qshard.formats.text import MAX_TEXT_BYTES, NUMPY_TYPE, decode_text, read_bytes
from qshard.model.numbers import named_or_ordered, number_array
from qshard.model.spin_order import checked_order, in_spin_order, order_of_params
from qshard.paths import FilePath

_ARRAY = r"(?:(?:np\.)?array\(|[Tt]ensor\(|Array\()?"
_KEYWORDS = r"(?:,\s*\w+=[\w.]+)*\)?"
_PRINTED_LIST = re.compile(rf"\s*+{_ARRAY}(?P<list>\[.*\]|\(.*\)){_KEYWORDS}\s*", re.DOTALL)
_NAMED_LIST = re.compile(
    rf"""["']([^"']+)["']\s*:\s*{_ARRAY}(\[[^:"']*\]|\([^:"']*\)){_KEYWORDS}"""
)
_NUMPY_SCALAR = re.compile(rf"{NUMPY_TYPE}\(([^()]*)\)")
_PRINTED_DICTIONARY = re.compile(r"\s*+\{(.*)\}\s*", re.DOTALL)
_PAIRS = re.compile(r"""\s*+\[\s*[\[(]\s*['"]""")
_NAMES_BYTES = 16 << 20
"""Beside `params`, a larger array of an archive is no list of names, and is not unpacked."""
_ORDER_IN_JSON = re.compile(r'"spin_order"\s*:\s*"(interleaved|blocked)"')
_QISKIT_PARAMETER = re.compile(r"Parameter(?:VectorElement)?\(([^()]*)\)")


def read_params(path: FilePath, names: Sequence[str] | None = None) -> Floats:
    """Read parameter values: a column or row of numbers, a list, JSON, or a NumPy file.

    A file that gives its values by name needs `names`, the circuit's parameters in order.
    The values carry the spin order that the file records.
    """
    data, known, text = read_bytes(path), ParameterNames(names), ""
    if describe_bytes(data) in (NUMPY_ARRAY, ZIP_ARCHIVE):
        values, order = _numpy_values(data, path, known), None
    else:
        order = recorded_order(text := decode_text(data, path), path)
        values = _text_values(without_order(text), path, known)
        if describe_text(text) == JSON and (entry := _ORDER_IN_JSON.search(text)):
            order = checked_order(entry[1])
    try:
        checked = parameter_values(values, names)
    except InputError as error:
        raise InputError(f"{path}: {error}") from None
    if describe_text(text) != JSON:
        refuse_prose_above_large_values(text, path, known, checked)
    return in_spin_order(checked, order)


def write_params(params: Floats) -> str:
    """One number a line, each of which reads back exactly, below any spin order that they carry."""
    if isinstance(ordered := named_or_ordered(params, ()), Mapping):
        raise InputError("values that are given by name have no order to be written in")
    values = map(repr, parameter_values(list(ordered), None).tolist())
    return "".join(f"{line}\n" for line in (*order_comment("#", order_of_params(params)), *values))


def parameter_values(source: Any, names: Sequence[str] | None) -> Floats:
    """Finite real numbers, from a flat list or from a mapping by name."""
    if isinstance(source, tuple) and (fields := getattr(source, "_fields", ())):
        is_named = any(ParameterNames(names).place(field) is not None for field in fields)
        source = dict(zip(fields, source, strict=True)) if is_named else source
    if isinstance(source := named_or_ordered(source, names or ()), Mapping):
        source = ParameterNames(names).in_order(source)
    values = number_array(source, "the parameters")
    if np.iscomplexobj(values):
        raise InputError(
            f"parameters must be real numbers, but one is {values[values.imag != 0][0]}"
        )
    if values.ndim != 1:
        raise InputError(f"parameters must be a flat list, not of shape {values.shape}")
    if not np.isfinite(values).all():
        raise InputError(f"parameter {np.argmin(np.isfinite(values))} is not a finite number")
    return np.array(values.real, np.float64)


def _numpy_values(data: bytes, path: FilePath, names: ParameterNames) -> Any:
    try:
        content = np.load(io.BytesIO(data), allow_pickle=False)
        if isinstance(content, np.ndarray):
            return _flat(content)
        sizes = {each.filename: each.file_size for each in content.zip.infolist()}
        if not all(name.endswith(".npy") for name in sizes):
            raise ValueError(f"it is {ZIP_ARCHIVE}, with other things than arrays in it")
        keys = [name.removesuffix(".npy") for name in sizes]
        if is_record := is_a_record(keys, names):
            keys = [key for key in keys if key == "params" or sizes[f"{key}.npy"] < _NAMES_BYTES]
        if sum(sizes[f"{key}.npy"] for key in keys) > MAX_TEXT_BYTES:
            raise ValueError(f"it holds more than {MAX_TEXT_BYTES >> 20} MiB")
        arrays = {}
        for key in keys:
            with suppress(ValueError) if key != "params" and is_record else nullcontext():
                arrays[key] = content[key]  # A record may hold Python objects too.
        return _flat(*arrays.values()) if len(arrays) == 1 else values_of_object(arrays, names)
    except Exception as error:  # Damage makes NumPy and zipfile raise errors of any type.
        raise InputError(f"cannot read {path} as a NumPy file: {error}") from None


def _flat(values: Any) -> Any:
    """One row or one column of a table has only one order."""
    return values.ravel() if values.size == max(values.shape, default=1) else values


def _text_values(text: str, path: FilePath, names: ParameterNames) -> Any:
    if (content := describe_text(text)) == JSON:
        return _json_values(text, path, names)
    if content is not None:
        raise InputError(f"{path} holds {content}, but parameter values are needed")
    refuse_other_units(text, path, names)
    text = with_titles_commented(text, names)
    text = _NUMPY_SCALAR.sub(r"\1", with_names_uncommented(text, path, names))
    if _PAIRS.match(text) and (lines := literal_lines(text)):
        text = "\n".join(lines)
    if printed := _PRINTED_LIST.fullmatch(text):
        return _listed_values(printed["list"], 1 + text.count("\n", 0, printed.start("list")), path)
    if printed := _PRINTED_DICTIONARY.fullmatch(text):
        text = _NAMED_LIST.sub(lambda named: _by_element(named[1], named[2], path), printed[1])
        text = _QISKIT_PARAMETER.sub(r"\1", text).replace(",", "\n")
    if text.lstrip().startswith("["):
        raise InputError(f"{path}: the list has no closing ']', so it seems to be cut short")
    return table_values(text, path, names)


def _by_element(name: str, printed: str, path: FilePath) -> str:
    try:
        return ",".join(f"{key}: {x!r}" for key, x in elements(name, ast.literal_eval(printed)))
    except (SyntaxError, ValueError, TypeError, RecursionError, MemoryError):
        raise InputError(f"{path}: the value of {name!r} is no list of numbers") from None


def _json_values(text: str, path: FilePath, names: ParameterNames) -> Any:
    try:
        content = json.loads(text, object_pairs_hook=without_repeats)
        if _is_a_frame(content, names) and (lines := literal_lines(text)):
            return _text_values("\n".join(lines), path, names)
        if not isinstance(content, dict):
            return content
        if list(content) == counted(len(content)):
            return list(content.values())  # A Series of pandas.
        return values_of_object(content, names)
    except (ValueError, RecursionError) as error:
        raise InputError(f"cannot read {path} as JSON: {error}") from None


def _is_a_frame(content: Any, names: ParameterNames) -> bool:
    """Tell whether JSON has one of the layouts in which pandas saves a table."""
    if isinstance(content, list):
        return all(isinstance(row, dict) for row in content)
    if content.keys() in ({"name", "index", "data"}, {"columns", "index", "data"}):
        return names.first_place("data") is None
    return "params" not in content and all(isinstance(x, dict) for x in content.values())


def _listed_values(text: str, first_line: int, path: FilePath) -> Floats:
    """A list as Python, NumPy or JSON prints it, on any number of lines."""
    if "..." in text:
        raise InputError(f"{path}: '...' stands for values that were left out in printing")
    if text.count("[") != text.count("]"):
        raise InputError(f"{path}: a '[' or ']' is missing, so the list seems to be cut short")
    values = []
    for number, line in enumerate(re.sub(r"[][()]", " ", text).split("\n"), first_line):
        if line := line.strip(" \t,"):
            values += numbers(line, number, path)
    rows = len(re.findall(r"[\[(][^][()]*[\])]", text))
    if rows not in (1, len(values)):
        raise InputError(f"{path} holds a table, which has no one order; give a flat list")
    return np.array(values, np.float64)
