"""Tells what the numbers of a table of determinants are, from a line that has only column names.

No other text is understood, since no list of phrases is whole.
"""

import re

from qshard.formats.tables import Table, cells_of
from qshard.formats.text import located
from qshard.paths import FilePath

Parts = tuple[complex, complex]
"""The factors of a coefficient's two numbers."""

REAL_FIRST: Parts = (1, 1j)

_KINDS = {
    "real": r"re(al)?(part)?",
    "imaginary": r"im(ag(inary)?)?(part)?",
    "amplitude": r"c|ci|coef(f(icient)?)?s?|amp(litude)?s?",
    "number": r"values?",
    "up": r"up|alpha|a|\N{GREEK SMALL LETTER ALPHA}",
    "down": r"down|dn|beta|b|β",
    "other": r"det(erminant)?s?|conf(ig(uration)?)?|occ(upation)?|(bit)?string|bits|state|ket"
    r"|index|part",
}
_BETWEEN_NAMES = re.compile(r"""(?:\s\|\s|[\s,;()_"'])+|(?<=[a-z])(?=[A-Z])""")


def order_of_parts(table: Table, has_remarks: bool, source: FilePath) -> Parts:
    """Find which of two numbers is the real part. Only a file without any text need not say."""
    orders = stated_orders(table)
    if not (table.texts or has_remarks):
        return REAL_FIRST
    if len(orders) == 1 and (order := orders.pop()):
        return order
    cause = (
        "two numbers are a real and an imaginary part, and beside other text a header must give "
        "their order. Put a line like 'determinant real imag' above them, with 'real' and 'imag' "
        "in the file's order, or leave out a column that is neither"
    )
    raise located(source, table.rows[0].line, cause)


def stated_orders(table: Table) -> set[Parts]:
    """Collect the orders that lines of column names give the real and the imaginary part."""
    return {*filter(None, (_stated_order(text.words, table.separator) for text in table.texts))}


def has_down_spins_first(table: Table, source: FilePath) -> bool:
    """Tell whether a header puts the down strings first. Other text that names both must not."""
    stated, mentioned = set[bool](), set[bool]()
    for text in table.texts:
        header = _kinds_in(text.words, table.separator)
        kinds = header or [_kind(word) for word in _words(text.words) if word not in ("a", "b")]
        if len({*(spins := [kind for kind in kinds if kind in ("up", "down")])}) == 2:
            (stated if header else mentioned).add(spins[0] == "down")
    if len(stated) > 1 or (True in mentioned and not stated):
        cause = (
            "the text above leaves the order of the spins in doubt. Name the columns in one line "
            "like 'up down coefficient', in the file's order"
        )
        raise located(source, table.rows[0].line, cause)
    return True in stated


def names_amplitudes(table: Table) -> bool:
    """Tell whether a header calls the numbers coefficients or amplitudes."""
    headers = (_kinds_in(text.words, table.separator) for text in table.texts)
    return any("amplitude" in kinds or "real" in kinds for kinds in headers)


def _stated_order(line: str, separator: str) -> Parts | None:
    kinds = _kinds_in(line, separator)
    match [kind for kind in kinds if kind in ("real", "imaginary")]:
        case ["real", "imaginary"]:
            return REAL_FIRST
        case ["imaginary", "real"]:
            return 1j, 1
        case ["imaginary"] if len(kinds) == 3 and kinds.count("other") == 1:
            kinds.remove("other")  # The other number's name is like "coefficient".
            return (1j, 1) if kinds[0] == "imaginary" else REAL_FIRST
    return None


def _kinds_in(line: str, separator: str) -> list[str]:
    """List what each word names, or nothing if one is no column's name.

    In a CSV file, the first cell may have any single word for the determinants.
    """
    kinds = [*map(_kind, _words(line))]
    first, *others = cells_of(line, separator) or [""]
    if separator and others[1:] and first.isalpha() and ", " not in line:
        kinds[0] = kinds[0] or "other"
    return kinds if all(kinds) else []


def _words(line: str) -> list[str]:
    return [word.strip("[]").lower() for word in _BETWEEN_NAMES.split(line) if word]


def _kind(word: str) -> str:
    return next((kind for kind, names in _KINDS.items() if re.fullmatch(names, word)), "")
