"""Finds words that may mean a circuit's inputs, to refuse a file that has them in another order.

A mention never moves a value, so a false one costs only a refusal.
"""

import re
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import TypeAlias

from qshard.formats.parameter_names import GREEK_LETTERS, ParameterNames

OTHER_ORDER = (
    "may put the circuit's inputs in another order than the circuit does. Give each parameter its "
    "exact name, as in 'theta = 0.5', or remove those words"
)
_REMARK = re.compile(
    r"(?i)fixed|frozen|constant|unchanged|held|best|optim(?:al|i[sz]ed)|trained|tuned|fitted"
    r"|converged|initial|final|random|small|large|scan(?:ned)?|sweep|swept|varied|point|values"
)
"""Such a word heads no column, so `gamma fixed` is no header of two."""
_HASH = re.compile(r"(?<![^\W_])(?=[a-f]*\d)[\da-f]{7,}(?:-[\da-f]{4,})*(?![^\W_])")
_CAPITAL_WITHIN = re.compile("(?<=[a-z])(?=[A-Z])")
_Letters: TypeAlias = tuple[str, ...]
"""A word's runs of letters, in lower case."""
_Digits: TypeAlias = tuple[int, ...]


class InputMentions:
    """Follows a file's words that hold the letters of an input's name, in any case."""

    def __init__(self, names: ParameterNames) -> None:
        self._names = names
        self._arrays = defaultdict[_Letters, list[int]](list)
        self._elements = defaultdict[tuple[_Letters, _Digits], list[int]](list)
        for place, name in enumerate(names.declared or ()):
            self._arrays[_letters(name)].append(place)
            self._elements[_letters(name), _indices(name)].append(place)
        self._longest = max(map(len, self._arrays), default=0)
        self._seen, self._reached = set[tuple[int, int]](), 0

    def fit_title(self, words: Sequence[str]) -> bool:
        """Tell whether this title, after the earlier ones, first mentions the inputs in order.

        With a word for each input it may be a header, so each mention must be at its own place.
        """
        words = [x for x in words if not _REMARK.fullmatch(x) or _letters(x) in self._arrays]
        found = self._places(words)
        if len(words) == len(self._names) and not _are_at_their_places(found):
            return False
        mentioned = [places for _, places in found]
        if len(mentioned) == len(self._names) and not _are_at_their_places([*enumerate(mentioned)]):
            return False
        for places in mentioned:
            if (span := (places[0], places[-1])) not in self._seen:
                if places[-1] < self._reached:
                    return False
                self._seen.add(span)
                self._reached = places[bisect_left(places, self._reached)]
        return True

    def fit_label(self, words: Sequence[str], position: int, count: int) -> bool:
        """Tell whether a comment beside `count` values, or above, begins with their own input."""
        readings = [self._counted_from(first, words) for first in (0, 1)]
        fits = any(
            not found or (found[0][1] and _are_at_their_places([(position, found[0][1])]))
            for found in readings
        )
        return fits and (count < 2 or self.fit_title(words))

    def _places(self, words: Sequence[str]) -> list[tuple[int, list[int]]]:
        """List each mention's word and inputs. Elements count from 1 if more of them exist then."""
        readings = (self._counted_from(first, words) for first in (0, 1))
        return max(
            ([(at, places) for at, places in found if places] for found in readings), key=len
        )

    def _counted_from(self, first: int, words: Sequence[str]) -> list[tuple[int, list[int]]]:
        found = []
        for at, word in enumerate(words):
            if not first and (place := self._names.place(word)) is not None:
                found.append((at, [place]))
                continue
            text = _HASH.sub("", word)
            indices = tuple(index - first for index in _indices(text))
            whole, split = _letters(text), _letters(_CAPITAL_WITHIN.sub(" ", text))
            for letters in [*self._arrays_in(whole)] or self._arrays_in(split):
                places = self._arrays[letters]
                if indices and len(places) > 1:
                    places = self._elements.get((letters, indices), [])
                found.append((at, places))
        return found

    def _arrays_in(self, letters: _Letters) -> Iterator[_Letters]:
        start = 0
        while start < len(letters):
            parts = (letters[start : start + size] for size in range(self._longest, 0, -1))
            spellings = (spelling for part in parts for spelling in (part, _singular(part)))
            if found := next(filter(self._arrays.__contains__, spellings), ()):
                yield found
            start += len(found) or 1


def _are_at_their_places(found: list[tuple[int, list[int]]]) -> bool:
    return all(at <= places[-1] and places[bisect_left(places, at)] == at for at, places in found)


def _letters(word: str) -> _Letters:
    return tuple(re.findall(r"[^\W\d_]+", word.casefold().translate(GREEK_LETTERS)))


def _indices(word: str) -> _Digits:
    return tuple(map(int, re.findall(r"\d{1,9}", word.partition("=")[0])))


def _singular(letters: _Letters) -> _Letters:
    *others, last = letters
    return (*others, last.removesuffix("s") if len(last) > 3 else last)
