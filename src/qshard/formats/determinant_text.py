"""Reads a list of determinants with coefficients, one on each line, into rows of plain values."""

import re
from collections.abc import Iterator
from typing import NamedTuple

from qshard.errors import InputError
from qshard.formats.determinant_columns import (
    REAL_FIRST,
    Parts,
    has_down_spins_first,
    names_amplitudes,
    order_of_parts,
    stated_orders,
)
from qshard.formats.table_labels import counted, is_index, plain_cells
from qshard.formats.tables import Grammar, Table, parse_table
from qshard.formats.text import NUMPY_TYPE, located, parse_complex
from qshard.paths import FilePath

Spelling = tuple[str | list[int], ...]
"""One string for all orbitals or qubits, or a string or a list of filled orbitals for each spin."""

_SETTINGS = {
    "orbital 0 first": "is_reversed",
    "qubit 0 first": "is_reversed",
    "interleaved signs": "is_interleaved",
}
_NEARLY_A_SETTING = re.compile(r"interleav|(?:orbital|qubit)s? ?\d+ (?:first|last)")
_STRING = re.compile(r"[01]{2,}|[02udab]{2,}|0b[01]+", re.IGNORECASE)
_ORBITALS = re.compile(r"(?:(?:array|OIndexList)\()?\[([\d\s,]*)\](?:, dtype=\w+)?\)?")
_TUPLE_ENDS = re.compile(r"""(?:(?<=['"\]])|(?<=int\d\d))\)+\s*,\s*(?=\()|(?<=\)),\s*(?=\(['"])""")
_COMPLEX = re.compile(r"(?<=[\d.])\s*([+-])\s*([\d.]+(?:[eE][+-]?\d+)?)[ij]\b")
_WRAPPING = re.compile(NUMPY_TYPE + r"""|['"(){}\[\]|>\N{MATHEMATICAL RIGHT ANGLE BRACKET}]""")
_NEGATED = re.compile(rf"[-\N{{MINUS SIGN}}]\s*(?:{NUMPY_TYPE})?\(([^(),]*[\d.][ij])\s*\)")
_BRACKETED = re.compile(r"(?<!\w)\(\d*\.\d+\)")
_AT_MOST_ONE = re.compile(r"[+-]?(?:0?\.\d|1\.00|1(?:\.0?)?(?![\d.])|0[+-]|[\d.]+[eEdD]-)")
_PRINTED_WEIGHT = 0.015
"""How far a weight may be from its coefficient's square, if both have two decimals."""
_WEIGHTS = re.compile(
    r"(?i)weight|\bwg?t?\b|\bprob|popul|contrib|squar|(?<!\b[sl])(?:(?:\^|\*\*) ?2|²)|\bci?\|?2\b"
)
_MAGNITUDES = re.compile(
    r"(?i)\babs(?:olute)?(?![a-z])|magnitude|modul(?:us|i)|\|c\w*\|(?![\^*²2])"
)
_COLUMN = re.compile(r"(?i)det(?:erminant)?|coef(?:f(?:icient)?)?|amplitude")
_NAME = re.compile(r"[^\W\d][^\d.]*")


class GivenDeterminant(NamedTuple):
    """A determinant as it was given, and where."""

    place: str
    determinant: Spelling
    coefficient: complex


class DeterminantList(NamedTuple):
    rows: list[GivenDeterminant]
    is_reversed: bool = False
    """Whether strings of 0 and 1 begin with orbital or qubit 0."""
    is_interleaved: bool = False
    """Whether the signs are for operators in the order of the orbitals, and not up ones first."""


def parse_determinants(text: str, source: FilePath) -> DeterminantList:
    """Read a table of determinants. Titles and column names may stand above the first."""
    plain, settings = _without_settings(text, source)
    table = _without_numbering(parse_table(plain, source, Grammar(_is_mostly_data, _TUPLE_ENDS)))
    titles = [each for each in table.texts if not each.is_comment]
    rows = _determinants_in(table, source, REAL_FIRST)
    if not rows:
        raise InputError(f"{source} has no line with a coefficient and a determinant: 0.9 2ab0")
    for title in titles:
        if _may_be_determinant(title.words, rows[0].determinant):
            cause = "this may be a title or a determinant; put # before a title or a remark"
            raise located(source, title.line, cause)
    _refuse_settings_in_comments(table, settings, rows[0].determinant, source)
    comments = re.findall("#.*", text)
    doubled = _determinants_in(table, source, (2, 2j))  # Only rows with two numbers change.
    _refuse_missing_part(table, [row for row, x in zip(rows, doubled, strict=True) if row == x])
    if doubled != rows:
        rows = _determinants_in(table, source, order_of_parts(table, bool(comments), source))
        if table.first_column() == ["0"] and not table.texts and rows[0].coefficient.imag:
            cause = "the 0 may be an index or a real part; give one number, such as 0.9 or 0.9j"
            raise located(source, table.rows[0].line, cause)
    remarks = " ".join([*(each.words for each in table.texts), *comments])
    _refuse_weights([row.coefficient for row in rows], remarks, names_amplitudes(table), source)
    if len(rows[0].determinant) == 2 and has_down_spins_first(table, source):
        rows = [row._replace(determinant=row.determinant[::-1]) for row in rows]
    return DeterminantList(rows, **settings)


def _refuse_missing_part(table: Table, unpaired: list[GivenDeterminant]) -> None:
    """Refuse a lone real number where a header, or an empty cell, shows columns for two."""
    if not (lone := [row for row in unpaired if row.coefficient.real and not row.coefficient.imag]):
        return
    cells = (re.split("[,;]", row.text.rstrip(",; \t")) for row in table.rows)
    gaps = {tuple(k for k, cell in enumerate(row) if not cell.strip()) for row in cells}
    if len(gaps) > 1 or stated_orders(table):
        raise InputError(
            f"{lone[0].place}: a real or an imaginary part may be missing; write 0 in empty cells"
        )


def _without_settings(text: str, source: FilePath) -> tuple[str, dict[str, bool]]:
    """Empty the lines that state a setting, and return those too."""
    lines, settings = text.split("\n"), {}
    for place, line in enumerate(lines):
        words = _plain(line.partition("#")[0])
        if words in _SETTINGS:
            lines[place], settings[_SETTINGS[words]] = "", True
        elif _NEARLY_A_SETTING.search(words):
            known = " or ".join(map(repr, _SETTINGS))
            cause = f"write {known} on a line of its own, or # for a comment"
            raise located(source, place + 1, cause)
    return "\n".join(lines), settings


def _plain(line: str) -> str:
    return " ".join(line.lower().strip(" \t,;:.\"'").split())


def _refuse_settings_in_comments(
    table: Table, stated: dict[str, bool], usual: Spelling, source: FilePath
) -> None:
    """Refuse a comment that is a setting, which may be meant or switched off, if it would count."""
    has_bits = any(isinstance(x, str) and re.fullmatch("[01]+", x) for x in usual)
    for text in table.texts:
        setting = _SETTINGS.get(_plain(text.words))
        if setting and setting not in stated and (has_bits or setting != "is_reversed"):
            raise located(source, text.line, "take the # off this setting, or delete its line")


def _without_numbering(table: Table) -> Table:
    """Take off numbers of the columns, and a first column that counts the rows.

    Without a 2 it may be the coefficients' real parts, and stays unless a header leaves it out.
    Labels that are determinants, as those of a Series, go back into their rows.
    """
    if table.labels and all(map(_STRING.fullmatch, table.labels)):
        pairs = zip(table.labels, table.rows, strict=True)
        return table._replace(rows=[row._replace(text=f"{x} {row.text}") for x, row in pairs])
    has_two_numbers = bool(table.rows) and table.rows[0].cells == counted(2)
    table = table.numbered() or table
    names = [plain_cells(text.words) for text in table.texts if not text.is_comment][-1:]
    has_two_names = has_two_numbers or any(
        len(x) == 2 and all(map(_COLUMN.fullmatch, x)) for x in names
    )
    is_spare = has_two_names and len(plain_cells(table.rows[0].text)) == 3 if table.rows else False
    index = table.first_column()
    return table.labelled() if is_index(index) and (is_spare or "2" in index) else table


def _refuse_weights(values: list[complex], remarks: str, are_named: bool, source: FilePath) -> None:
    """Refuse numbers that may be squared coefficients, by their values and the file's words."""
    largest = sorted(values, key=abs, reverse=True)[:2]
    if all(z.imag and abs(z.imag - z.real * z.real) < _PRINTED_WEIGHT for z in largest):
        raise InputError(
            f"{source} seems to have weights beside its coefficients. A second number is an "
            "imaginary part, so leave that column out"
        )
    total = sum(z.real for z in values)
    are_positive = all(z.real >= 0 and not z.imag for z in values)
    if not are_positive or sum(map(bool, values)) < 2:
        return
    if not are_named and (word := _MAGNITUDES.search(remarks)):
        raise InputError(
            f"{source} says {word[0]!r}, so its numbers may have lost their signs. If they are the "
            "amplitudes, put the line 'coefficient' above them"
        )
    if total > 1 + _PRINTED_WEIGHT:
        return
    sums_to_one = abs(total - 1) < min(_PRINTED_WEIGHT, abs(sum(z.real**2 for z in values) - 1))
    if _WEIGHTS.search(remarks) or ((sums_to_one or total < 1) and not are_named):
        raise InputError(
            f"{source} may hold weights, which have lost their signs. Give amplitudes, not "
            "weights. If these are amplitudes, let their only title be 'coefficient'"
        )


def _determinants_in(table: Table, source: FilePath, parts: Parts) -> list[GivenDeterminant]:
    rows = list[GivenDeterminant]()
    for row in table.rows:
        try:
            rows += _determinant_in(row.text, f"{source}, line {row.line}", parts)
        except InputError as error:
            raise located(source, row.line, error) from None
    return rows


def _determinant_in(row: str, place: str, parts: Parts) -> Iterator[GivenDeterminant]:
    """Yield a row's determinant, unless the row has nothing but brackets."""
    if found := _BRACKETED.search(row):
        raise InputError(f"{found[0]} may be a negative number; write it without brackets")
    lists = [list(map(int, re.findall(r"\d+", each))) for each in _ORBITALS.findall(row)]
    rest = _ORBITALS.sub(" ", row) if len(lists) == 2 else row
    rest = _NEGATED.sub(lambda found: f" {-parse_complex(found[1].replace('i', 'j'))}", rest)
    has_outer_sign = re.search(r"-\s*[(\[{]", rest)
    rest = _COMPLEX.sub(r"\1\2j", _WRAPPING.sub(" ", rest))
    if not (words := _words(rest)):
        return
    strings = [word.lower() for word in words if _STRING.fullmatch(word)]
    numbers = [word for word in words if not _STRING.fullmatch(word)]
    determinant: Spelling = (*strings, *lists) if len(lists) == 2 else tuple(strings)
    if numbers[:1] in (["+"], ["-"]) and len(numbers) > 1:
        numbers[:2] = [numbers[0] + numbers[1]]
    is_product = sum(map(_has_number, rest.split("*"))) > 1
    if is_product or not (0 < len(determinant) <= 2 and 0 < len(numbers) <= 2):
        raise InputError(
            f"expected a coefficient and a determinant, such as 0.9 2ab0 or 0.9 0b11 0b101, "
            f"not {row.strip()[:60]!r}"
        )
    real, *imaginary = map(parse_complex, numbers)
    is_complex = real.imag or any(imaginary)
    if (has_outer_sign and is_complex) or (imaginary and (real.imag or imaginary[0].imag)):
        raise InputError("write a coefficient as (0.1-0.2j), or as two real numbers")
    value = parts[0] * real + parts[1] * imaginary[0] if imaginary else real
    yield GivenDeterminant(place, determinant, value + 0j)


def _words(line: str) -> list[str]:
    """Split a line. Beside semicolons or tabs, a comma may be a decimal one."""
    has_commas = not re.search(r"[;\t]", line.strip()) or re.search(r",\s", line)
    return re.findall(r"[^\s;:*,]+" if has_commas else r"[^\s;:*]+", line)


def _has_number(text: str) -> bool:
    words = re.split(r"[\s;:,]", text)
    return any(re.search(r"\d", word) and not _STRING.fullmatch(word) for word in words)


def _may_be_determinant(line: str, usual: Spelling) -> bool:
    """Whether it has a coefficient and a determinant like the others, or begins with nearly one."""
    line = line.replace("\N{MINUS SIGN}", "-")
    if _AT_MOST_ONE.match(line.strip()) and len(_ORBITALS.findall(line)) > 1:
        return True
    words = re.split(r"[\s;:,=]+", _WRAPPING.sub(" ", line.replace("*", " ")).strip())
    start = re.match(r"[+-]?\s*(?:0?\.\d|1\.0)\S* (?:[+-]?\d*\.\S* )?(\S+)", " ".join(words))
    if start and 2 * len(re.findall("[012udab]", start[1])) >= len(start[1]) > 1:
        return True
    if not isinstance(usual[0], str):
        return len(_ORBITALS.findall(line)) > (not start)
    width = None if usual[0].startswith("0b") else len(usual[0])
    alike = [x for x in words if _STRING.fullmatch(x) and (len(x) == width or x.startswith("0b"))]
    if re.search("[2uda]", usual[0]):  # Beside letters for orbitals, 10 is a count.
        alike = [x for x in alike if "1" not in x or x.startswith("0b") or x in words[:1]]
    return bool(alike) and any(_AT_MOST_ONE.match(x) for x in words if x not in alike)


def _is_mostly_data(line: str) -> bool:
    """Tell whether a line has so few names that it may be a mistyped determinant."""
    words = _words(_WRAPPING.sub(" ", line))
    names = [word for word in words if _NAME.fullmatch(word) and not _STRING.fullmatch(word)]
    return bool(words) and len(names) <= min(2, len(words) / 2)
