"""Reads `params` from a JSON object or an archive, whose other entries must not put it in doubt."""

import re
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from qshard.errors import InputError
from qshard.formats.parameter_comments import (
    NO_UNIT_OF_ANGLES,
    OF_VALUES,
    RADIANS,
    SCALE,
    has_other_unit,
    lower_words,
    stated_change,
)
from qshard.formats.parameter_mentions import InputMentions
from qshard.formats.parameter_names import ParameterNames, elements, without_repeats
from qshard.formats.parameter_tables import words_of

_OF_VALUES = f"(?i){OF_VALUES}"
_KEY_OF_NAMES = re.compile(r"(?:param(?:eter)?_?)?(?:names|labels|keys|columns|order)|parameters")
_KEY_OF_PLACES = re.compile(
    rf"{_OF_VALUES}(?:order|ind(?:ex|ices)|idx|perm(?:utation)?|(?:position|slot)s?)"
)
_KEY_OF_UNIT = re.compile(rf"{_OF_VALUES}units?")
_KEY_OF_SCALE = re.compile(rf"{_OF_VALUES}(?:{SCALE})")
_KEY_OF_DESCRIPTION = re.compile(rf"{_OF_VALUES}(?:|_?meta(?:data)?|info|header|attr\w*|format)")
"""Its object speaks of `params`. That of any other key, such as `scheduler`, has its own units."""
_KEY_OF_BOUNDS = re.compile(r"(?i)bound|limit|domain")
_KEY_OF_START = re.compile(r"(?i)start|begin|first|from|offset|lo|ind|idx|pos|slice|range")
_KEY_OF_INDEX = re.compile(rf"{_OF_VALUES}(?:start|offset|ind(?:ex|ices)|idx|slice)$")
_KEY_OF_CIRCUIT = re.compile(r"(?i)qubit|wire|gate|layer|site|orbital")
_KEY_OF_SIZE = re.compile(r"stop|end|size|shape|len|count|n(?:um(?!ber$)|_|$)|dim")
_KEY_OF_EXTENT = re.compile(f"{_KEY_OF_START.pattern}|{_KEY_OF_SIZE.pattern}")
_PLACES = re.compile(
    r"(?:slice|range|params|values|theta|x(?=\[))?(?:[][()\d\s,:-]|\.\.|None|to|end)+"
)
"""Such as `0:2`, `:2`, `0-1` or `slice(0, 2, None)`."""
_OF_STATUS = "manifest", "coordinator", "ranks", "message", "progress"
"""What `qshard status --json` says of a run's files and machines."""
_SET, _UNSET = ("true", "yes", "1", "1.0"), ("false", "no", "0", "0.0")


def is_a_record(keys: list[str], names: ParameterNames) -> bool:
    """Whether `params` holds all the values, beside other things. An input may be called so too."""
    return "params" in keys and any(names.first_place(key) is None for key in keys)


def values_of_object(content: dict[str, Any], names: ParameterNames) -> Any:
    """Read names and values, or a record such as `qshard status --json` prints."""
    if not is_a_record(list(content), names):
        return content
    own = _OF_STATUS if content.keys() >= {"state", "manifest"} else ()
    rest = {key: _plain(value) for key, value in content.items() if key not in own}
    values, entries = rest.pop("params"), [*_entries(rest)]
    _refuse_other_units(entries, [*_entries(rest, _KEY_OF_DESCRIPTION)], names)
    if not isinstance(values, list):
        return values
    for key, words in sorted(rest.items(), key=lambda each: each[0] != "names"):
        if not (isinstance(words, list) and words and all(isinstance(x, str) for x in words)):
            continue
        marks = len(words) == len(values), any(names.place(word) is not None for word in words)
        if any(marks) if key == "names" else all(marks) and _KEY_OF_NAMES.fullmatch(key):
            if len(words) != len(values):
                raise InputError(f"{key!r} has {len(words)} names, but 'params' has not as many")
            return without_repeats(zip(words, values, strict=True))
    for key, value in entries:
        orders = [] if _KEY_OF_BOUNDS.search(key) else _orders_in(value)
        is_moved = _moves_places(key, value, len(values)) or _is_elsewhere(
            key, value, values, names
        )
        if is_moved or any(_may_be_other_order(key, words, names) for words in orders):
            raise InputError(
                f"{key!r} lists the inputs in another order than the circuit does, so it may be "
                "that of 'params'; give their order as 'names', with an exact name for each value"
            )
    return values


def _may_be_other_order(key: str, words: list[str], names: ParameterNames) -> bool:
    """Tell whether words mention inputs out of order. A choice of some by exact name has none."""
    is_choice = len(words) < len(names) and None not in map(names.place, words)
    if not words or (is_choice and not _KEY_OF_NAMES.fullmatch(key)):
        return False
    return not InputMentions(names).fit_title(words)


def _plain(value: Any) -> Any:
    """Turn an archive's array into what JSON would hold."""
    if not isinstance(value, np.ndarray):
        return value
    return (value.astype(str) if value.dtype.kind == "S" else value).tolist()


def _entries(
    record: Mapping[str, Any], owners: re.Pattern[str] | None = None
) -> Iterator[tuple[str, Any]]:
    """Yield the keys and values within any `owners`, but for a run's name, which says nothing."""
    for key, value in record.items():
        if not (key in ("name", "run") and isinstance(value, str) and " " not in value):
            yield key, value
        for inner in value if isinstance(value, list) else [value]:
            if isinstance(inner, Mapping) and (owners is None or owners.fullmatch(key)):
                yield from _entries(inner, owners)


def _words_in(value: Any) -> list[str]:
    """List the words of text, of a list, or of an object that gives each of its keys a place."""
    if isinstance(value, Mapping):
        if all(map(_PLACES.fullmatch, value)):
            return _words_in([value[key] for key in sorted(value, key=_first_place)])
        return _laid_out(value)
    if isinstance(value, list):
        parts = ([*each.values()] if isinstance(each, Mapping) else each for each in value)
        return [word for part in parts for word in _words_in(part)]
    return words_of(value) if isinstance(value, str) else []


def _laid_out(layout: Mapping[str, Any]) -> list[str]:
    """Order an object's keys by their places or slices. Those with sizes keep their order."""
    if not all(map(_may_be_places, layout.values())):
        return []
    starts = {key: _first_place(each) for key, each in layout.items()}
    firsts = [*starts.values()]
    if firsts.count(0) > 1:  # Neither places nor sizes.
        return []
    if min(firsts, default=0) > 0 and not _are_places(firsts):
        return [*starts]
    return sorted(starts, key=lambda key: (starts[key] < 0, starts[key]))


def _orders_in(value: Any) -> list[list[str]]:
    """List a value's words in each order that it may state.

    Beside a table's own index, the order of its rows, qubits and gates says nothing.
    A table is an object of objects under their names, or a list of objects that hold them.
    """
    rows = [*value.values()] if isinstance(value, Mapping) else value
    if not (isinstance(rows, list) and rows and all(isinstance(row, Mapping) for row in rows)):
        return [_words_in(value)]
    words = [_words_in([row]) for row in rows] if rows is value else [[key] for key in value]
    cells = [dict(_cells(row)) for row in rows]
    orders = {
        path: [word for row in np.argsort(places, kind="stable") for word in words[row]]
        for path in cells[0]
        if not _KEY_OF_SIZE.match(path[-1])
        and (places := _places_in([row.get(path) for row in cells]))
    }
    if not any(len(path) == 1 and _KEY_OF_INDEX.match(path[0]) for path in orders):
        return [_words_in(value), *orders.values()]
    return [order for path, order in orders.items() if not _KEY_OF_CIRCUIT.match(path[0])]


def _cells(row: Mapping[str, Any], *path: str) -> Iterator[tuple[tuple[str, ...], Any]]:
    """Yield the values at any depth, each with the keys that lead to it."""
    for key, value in row.items():
        if isinstance(value, Mapping):
            yield from _cells(value, *path, key)
        else:
            yield (*path, key), value


def _places_in(column: list[Any]) -> list[int]:
    """Give each cell's first place, if the column may hold places."""
    column = [int(x) if isinstance(x, float) and x.is_integer() else x for x in column]
    firsts = [*map(_first_place, column)] if all(map(_may_be_places, column)) else []
    are_places = firsts.count(0) == 1 or _are_places(firsts)
    return firsts if are_places and min(firsts, default=0) >= 0 else []


def _may_be_places(value: Any) -> bool:
    """Tell whether a value is whole numbers or a slice, or an object that holds some."""
    if isinstance(value, Mapping):
        return any(_KEY_OF_EXTENT.match(key) and _may_be_places(x) for key, x in value.items())
    if isinstance(value, list):
        return bool(value) and all(each is None or _may_be_places(each) for each in value)
    return type(value) is int or bool(isinstance(value, str) and _PLACES.fullmatch(value))


def _first_place(value: Any) -> int:
    """Return the first number of such a value. A slice that is open at its start begins at 0."""
    if isinstance(value, Mapping):
        starts = [each for key, each in value.items() if _KEY_OF_START.match(key)]
        value = (starts or [*filter(_may_be_places, value.values())])[0]
    found = re.search(r"-?\d{1,9}|:|None|$", str(value))
    return int(found[0]) if found and found[0][-1:].isdigit() else 0


def _is_elsewhere(key: str, value: Any, values: list[Any], names: ParameterNames) -> bool:
    """Tell whether an entry gives an input values that `params` has at other places."""
    if names.first_place(key) is None:
        return False
    places = [(names.place(name), own) for name, own in elements(key, value)]
    is_moved = any(k is not None and own not in values[k : k + 1] for k, own in places)
    return is_moved and all(k is not None and own in values for k, own in places)


def _are_places(values: list[Any]) -> bool:
    if not all(type(each) is int for each in values):
        return False
    return sorted(values) in ([*range(len(values))], [*range(1, len(values) + 1)])


def _moves_places(key: str, value: Any, count: int) -> bool:
    is_listed = _KEY_OF_PLACES.fullmatch(key) and isinstance(value, list) and _are_places(value)
    return bool(is_listed) and len(value) == count and value != sorted(value)


def _refuse_other_units(
    entries: list[tuple[str, Any]], own: list[tuple[str, Any]], names: ParameterNames
) -> None:
    """Refuse text of another unit than radians, and such a unit or scale in `own` entries."""
    is_settled = any(
        _KEY_OF_UNIT.fullmatch(key) and RADIANS.fullmatch(str(value)) for key, value in own
    )
    for key, value in entries:
        words = [] if isinstance(value, Mapping) else _words_in(value)
        prose = " ".join(word for word in words if names.first_place(word) is None)
        has_word = has_other_unit(prose) and (not isinstance(value, str) or has_other_unit(value))
        has_word |= bool(isinstance(value, str) and prose and stated_change(f"{key} {value}"))
        is_own = has_other_unit(key) or re.match(r"(?i)angle|param|rad", key) or (key, value) in own
        is_stated = is_own and _states_other_unit(key, value)
        if is_stated or (has_word and not is_settled):
            raise InputError(
                f"{key!r} is {str(value)[:80]}, but values are never converted, and gates take "
                "radians. Give them as the circuit takes them, without that key"
                + ("" if is_stated else '. If it speaks of something else, add "unit": "radians"')
            )


def _states_other_unit(key: str, value: Any) -> bool:
    if _KEY_OF_UNIT.fullmatch(key):
        if isinstance(value, Mapping):
            value = [unit for what, unit in value.items() if re.fullmatch(_OF_VALUES, what)]
        units = map(str, value if isinstance(value, list) else [value])
        return not all(RADIANS.fullmatch(x) or NO_UNIT_OF_ANGLES.fullmatch(x) for x in units)
    if _KEY_OF_SCALE.fullmatch(key):
        return value not in (1, None)
    if has_other_unit(key):
        return str(value).lower() in _SET
    return any(map(RADIANS.fullmatch, lower_words(key))) and str(value).lower() in _UNSET
