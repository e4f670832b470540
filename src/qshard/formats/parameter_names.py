"""Matches the names in a file or mapping with a circuit's parameters."""

import re
import unicodedata
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from typing import Any

from qshard.errors import InputError

_NAME = re.compile(r"[^\W\d][\w\[\].-]*")
_NOT_NAMES = ("nan", "inf", "infinity", "none", "null", "na", "pi", "π", "tau", "true", "false")
_ELEMENT = re.compile(r"(?>(?:_?\d++)+)$")
GREEK_LETTERS = {
    code: unicodedata.name(chr(code)).split()[-1].lower() for code in range(0x3B1, 0x3CA)
} | {0x3BB: "lambda"}


class ParameterNames:
    """Exporters respell a name: `θ[0]` becomes `_θ_0_` in Qiskit's OpenQASM, and `θ.0.` in R."""

    def __init__(self, names: Sequence[str] | None) -> None:
        self.declared = None if names is None else list(names)
        self._places = {name: place for place, name in enumerate(names or ())}

    @cached_property
    def _respelled(self) -> dict[str, int]:
        counts = Counter(keys := [_key(name) for name in self.declared or ()])
        return {key: place for place, key in enumerate(keys) if counts[key] == 1}

    @cached_property
    def _arrays(self) -> dict[str, int]:
        places = reversed(self._places.items())
        return {_ELEMENT.sub("", _key(name)): place for name, place in places}

    def __len__(self) -> int:
        return len(self.declared or ())

    def place(self, word: str) -> int | None:
        """Of the parameter that the word names."""
        exact = self._places.get(word)
        return self._respelled.get(_key(word)) if exact is None else exact

    def first_place(self, word: str) -> int | None:
        """The same, or that of the first element of the array that it names."""
        place = self.place(word)
        return self._arrays.get(_key(word)) if place is None else place

    def is_name(self, word: str) -> bool:
        """A word that stands for a number is no name, unless the circuit has such an input."""
        if not _NAME.fullmatch(word):
            return False
        return word.lower() not in _NOT_NAMES or word in self._places

    def are_all(self, words: Sequence[str]) -> bool:
        """Whether the words name each parameter once, in any order."""
        places = set(map(self.place, words))
        return None not in places and len(places) == len(words) == len(self)

    def contradict(self, words: Sequence[str]) -> bool:
        """Whether these names of all parameters have another order than the circuit's."""
        return any(self.place(word) != place for place, word in enumerate(words))

    def in_order(self, values: Mapping[Any, Any]) -> list[Any]:
        if self.declared is None:
            raise InputError("the values are given by name, so the circuit's parameters are needed")
        pairs = [pair for key in values for pair in elements(str(key), values[key])]
        if unknown := [name for name, _ in pairs if self.place(name) is None]:
            raise InputError(f"there is no such input for the parameter {min(unknown)!r}")
        by_name = without_repeats((self.declared[self.place(n) or 0], x) for n, x in pairs)
        if missing := set(self.declared) - set(by_name):
            raise InputError(f"there is no value for the parameter {min(missing)!r}")
        return [by_name[name] for name in self.declared]


def elements(name: str, value: Any) -> Iterator[tuple[str, Any]]:
    """The values of an array `t` belong to the parameters `t[0]`, `t[1]` and so on."""
    if isinstance(value, list | tuple) or getattr(value, "shape", ()) != ():
        for index, element in enumerate(value):
            yield from elements(f"{name}[{index}]", element)
    else:
        yield name, value


def without_repeats(pairs: Iterable[tuple[str, Any]]) -> dict[str, Any]:
    values: dict[str, Any] = {}
    for name, value in pairs:
        if name in values:
            raise InputError(f"the parameter {name!r} is given twice")
        values[name] = value
    return values


def _key(name: str) -> str:
    return re.sub(r"(?:[^\w-]|_|(?<=\w)-)+", "_", name.translate(GREEK_LETTERS)).strip("_")
