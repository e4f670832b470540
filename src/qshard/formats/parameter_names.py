"""Matches the names in a file or mapping with a circuit's parameters."""

import re
import unicodedata
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import chain
from typing import Any, Self

from qshard.errors import InputError

_NAME = re.compile(r"[^\W\d][\w\[\].-]*")
_NOT_NAMES = ("nan", "inf", "infinity", "none", "null", "na", "pi", "π", "tau", "true", "false")
_ELEMENT = re.compile(r"(?:_?\d++)++$")
_UNIT = re.compile(r"(?:\([^\W\d]+\)|\[[^\W\d]+\]|/[^\W\d]+|_rad)\W*$")
_INDEX = re.compile(r"(?<=[^\W\d_])[_\[]?(\d{1,9})\]?$")
_TAGGED = re.compile(r"^(.+(?=_[a-z]{3,}$)|.{3,}(?=s:?$))")
_AFTER_TAG = re.compile(r"^[a-z]{3,}_(.+)$")
_REMARK = re.compile(
    r"(?i)fixed|frozen|constant|unchanged|held|best|optim(?:al|i[sz]ed)|trained|tuned|fitted"
    r"|converged|initial|final|random|small|large|scan(?:ned)?|sweep|swept|varied|point|values"
)
"""Beside a name, it is neither another name nor a word on their order."""
_GREEK = {code: unicodedata.name(chr(code)).split()[-1].lower() for code in range(0x3B1, 0x3CA)} | {
    0x3BB: "lambda"
}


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

    @cached_property
    def _folded(self) -> Self:
        return type(self)([name.casefold() for name in self.declared or ()])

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

    def meant_by(self, words: Sequence[str]) -> list[str] | None:
        """Each parameter's name, if the words give all once but for their case or a unit.

        They may count an array's elements from 1.
        """
        if len(words) != len(self):
            return None
        respelled = ([_recounted(word, first) for word in words] for first in (0, 1))
        for each in chain([words], respelled):
            if self.are_all(meant := [self._loosely(word, ParameterNames.place) for word in each]):
                return meant
        return None

    def mentioned_by(self, word: str) -> str:
        """The parameter that it names but for case, a unit, a plural or a tag like `_opt`, or "".

        An array is told by its first element.
        """
        spellings = word, *_TAGGED.findall(word)[:1], *_AFTER_TAG.findall(word)[:1]
        found = (self._loosely(each, ParameterNames.first_place) for each in spellings)
        return next(filter(None, found), "")

    def _loosely(self, word: str, find: Callable[[Self, str], int | None]) -> str:
        spellings = word, _UNIT.sub("", word)
        places = [find(self, x) for x in spellings]
        places += [find(self._folded, x.casefold()) for x in spellings]
        return next(((self.declared or [])[place] for place in places if place is not None), "")

    def contradict(self, words: Sequence[str]) -> bool:
        """Whether values under these words, if taken by position, could go to other parameters."""
        is_moved = (self.place(word) not in (None, at) for at, word in enumerate(words))
        return (len(words) == len(self) and any(is_moved)) or self.are_unsorted(words)

    def are_unsorted(self, words: Sequence[str]) -> bool:
        """Whether those that name parameters or arrays do so in another order than the circuit."""
        places = [place for word in words if (place := self.first_place(word)) is not None]
        return places != sorted(places)

    def fit_their_places(self, mentioned: Sequence[str]) -> bool:
        """Whether each of `mentioned_by` is the parameter at its place, or stands for its array."""
        return len(mentioned) == len(self) and all(
            self._places[word] in (place, self._arrays[_ELEMENT.sub("", _key(name))])
            for place, (word, name) in enumerate(zip(mentioned, self.declared or (), strict=True))
        )

    def contradict_as_header(self, words: Sequence[str]) -> bool:
        """The same for a line above the values, which may be a remark such as `gamma fixed`."""
        kept = [x for x in words if self.first_place(x) is not None or not _REMARK.fullmatch(x)]
        return self.contradict(words) and self.contradict(kept)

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


def _recounted(word: str, first: int) -> str:
    return _INDEX.sub(lambda index: f"[{int(index[1]) - first}]", word)


def _key(name: str) -> str:
    return re.sub(r"(?:[^\w-]|_|(?<=\w)-)+", "_", name.translate(_GREEK)).strip("_")
