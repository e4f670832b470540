"""Tells what the columns of a table of bonds are from their names."""

import re
from collections.abc import Iterator
from contextlib import suppress
from itertools import combinations
from typing import NamedTuple

from qshard.errors import InputError
from qshard.formats.tables import NOTES, VALUE, Text, cells_of

ADVICE = "Name the columns like 'i j strength', and begin any other text with #"

_UNIT = re.compile(r" *(\(.*?\)|\[.*?\])")
_SCALE = re.compile(
    r"(?i)[(\[] *(?:in )?(?:units of |times |[x\N{MULTIPLICATION SIGN}*/] ?)?"
    r"(?:%|\d(?!/[a-z]|d\b|\d*[ -]?(?:based|index|site|bond|spin)))"
)
"""A bracket that begins with a factor, unlike `(1/cm)` or `(S=1/2)`."""
_SPACED_NAME = re.compile(
    r"(?i)\b(site|node|spin|atom) (?=\w\b)"
    r"|\b(first|second|left|right) (?:site|node|spin|atom)\b|\b(bond|edge) (?:number|index|id)\b"
)
_SITE_NAMES = re.compile(
    "i j|p q|u v|a b|m n|col row|from to|source target|dst src|0 1|first second|left right"
    "|end start|neighbou?r (site|node)"
)
"""Pairs, each in alphabetical order."""
_STRENGTH_NAME = re.compile(
    r"(?i)2|[jtw]_?(ij|\d)?|(?!-).*(strength|weight|coupling|hopping|exchange|amplitude|value)s?"
    r"([ _/]*(constant|integral|parameter|energy|interaction|term|[jtw]|ij|\d"
    r"|in|m?ev|[mgt]?hz|k|cm-1|hartree|ha|au))*"
)
"""A symbol or a unit may follow the word. With anything else, as in coupling_type, it is none."""
_IDLE_NAME = re.compile(rf"(?i)|id|index|bond|edge|unnamed.*|{NOTES}|label|name")
_HEADER_LABEL = re.compile(r"(?i)\W*(columns?|fields|format|header)?\s*")


class Columns(NamedTuple):
    width: int
    used: list[int]
    """Those of the two sites, and of any strength."""

    @property
    def has_sites_first(self) -> bool:
        return self.used[:2] == [0, 1]


def stated_columns(text: Text, separator: str, width: int) -> Columns | None:
    """Read a line as the header of `width` columns, or return None for a title.

    A comment is one only if it has two known names of sites, as `numpy.savetxt` writes them. After
    another label than "columns:", as in "Hubbard model: t U V", its names do not move the sites.
    """
    if text.is_comment:
        label, _, words = text.words.rstrip(": \t").rpartition(":")
        for names in (_names(words, mark) for mark in (",", separator, "")):
            sites = _site_columns(names)
            has_sites = sites == [0, 1] or (sites and _HEADER_LABEL.fullmatch(label))
            if has_sites and len(names) == width and not any(map(VALUE.fullmatch, names)):
                return _unscaled_columns(names, words)
        return None
    names = _names(text.words, separator)
    names = names if len(names) > 1 else _names(text.words, "")
    has_cells = re.search(r"\S(?:[,;]|\t+)\S", text.words.strip(",; \t"))
    sites, fits = _site_columns(names), len(names) == width
    if has_cells:
        is_header = bool(sites) or len(names) >= width
    elif sites:
        rest = [name for k, name in enumerate(names) if k not in sites]
        is_header = fits or all(
            _IDLE_NAME.fullmatch(x) or _STRENGTH_NAME.fullmatch(x) for x in rest
        )
    else:  # Two columns are the sites, whatever two words say of them.
        is_header = fits and width > 2
    if not (is_header and re.search(r"\w", text.words)):
        return None
    columns = _unscaled_columns(names, text.words)
    if not (has_cells or sites or columns.used == [0, 1, 2]):
        raise InputError(f"this line may be a title, or give the columns' order. {ADVICE}")
    return columns


def mentioned_columns(text: Text, width: int) -> Iterator[Columns]:
    """Yield the columns of each run of words in a title that would pass for a header."""
    for line in text.words, _UNIT.sub("", text.words):
        words = re.findall(r"\w+", _SPACED_NAME.sub(r"\1\2\3", line))
        for names in (words[k : k + width] for k in range(len(words) - width + 1)):
            if not any(map(VALUE.fullmatch, names)) and _site_columns(names):
                with suppress(InputError):
                    yield _named_columns(names)


def begins_with_sites(text: Text) -> bool:
    """Tell whether a line begins as a header does, and goes on."""
    words = re.split(r"[\s,;]+", _SPACED_NAME.sub(r"\1\2\3", _UNIT.sub("", text.words)).strip())
    if len(words) < 3 or (text.is_comment and len(words) > 4):
        return False
    is_known = _SITE_NAMES.fullmatch(" ".join(sorted(words[:2])).lower()) or words[1][-1:] in "12jb"
    return bool(is_known and _site_columns(words[:2])) and not words[0].isdigit()


def _names(line: str, separator: str) -> list[str]:
    """Split a header. pandas' index has no name, and units are dropped."""
    line = _SPACED_NAME.sub(r"\1\2\3", _UNIT.sub("", line))
    return cells_of(line, separator or "\t" * ("\t" in line.strip()))


def _site_columns(names: list[str]) -> list[int]:
    """Find two names such as `i` and `j`, or `site1` and `site2`. In "i j J", J is no site."""
    coupling = ("j" if "I" in names else "J") if {"j", "J"} <= {*names} else None
    plain = ["" if name == coupling else name.lower() for name in names]
    for (p, one), (q, other) in combinations(enumerate(plain), 2):
        are_numbered = one != other and one[:-1] == other[:-1] != ""
        are_known = _SITE_NAMES.fullmatch(" ".join(sorted((one, other))))
        if are_known or (are_numbered and not _STRENGTH_NAME.fullmatch(one)):
            return [p, q]
    return []


def _unscaled_columns(names: list[str], line: str) -> Columns:
    columns = _named_columns(names)
    if columns.used[2:] and _SCALE.search(line):
        raise InputError("a number in brackets may be a scale; multiply it into the strengths")
    return columns


def _named_columns(names: list[str]) -> Columns:
    """Refuse a column that may be a strength, or may change one, unless its name says which."""
    named = [k for k, name in enumerate(names) if not _IDLE_NAME.fullmatch(name)]
    sites = _site_columns(names) or [k for k in named if not _STRENGTH_NAME.fullmatch(names[k])][:2]
    rest = [k for k in named if k not in sites]
    if len(sites) < 2:
        raise InputError(f"the header does not name two sites. {ADVICE}")
    if odd := [k for k in rest if not _STRENGTH_NAME.fullmatch(names[k])] or rest[1:]:
        raise InputError(f"it is not clear what the column {names[odd[0]][:40]!r} is. {ADVICE}")
    return Columns(len(names), sites + rest)
