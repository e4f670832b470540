"""Whether a formula's line that starts with no sign may go on with the product above it."""

import re

_WITH_COEFFICIENT = re.compile(r"\(+\s*-?\.?\d")
_WITHOUT_COEFFICIENT = re.compile(r"[( ]*[PIXYZ]")
_PENNYLANE_PRODUCT = re.compile(r"[^\n*]*\* [^\n+]*\) @ ")
"""As it prints one term: (0.5 * X(0)) @ Y(1)."""
_QUBITS = re.compile(r"[IXYZ]\D{0,9}(\d+)")
_JOINED_FACTOR = re.compile(r"[*@] *\(*[PIXYZ]")
_SIGN_AT_BREAK = re.compile(r"[-+*@][ \t\r]*\n|\n[ \t]*[+*@]")
_SHORT_LINE, _LONG_LINE = 20, 60
"""People break no line that is shorter than the first, and editors none shorter than the second."""


class LineBreaks:
    """A product has one coefficient, names a qubit once, and joins all its factors in one way."""

    def __init__(self, text: str) -> None:
        self._text = text
        self.has_signs = False
        """Whether a sign stands between any two terms."""
        self.adds_lines = False
        """Whether any line break can only stand for a plus."""
        self._factors, self._brackets = list[int](), list[int]()
        self._qubits = set[str]()
        """Of the lines that may so far be one product."""
        self._lengths: dict[int, int] = {}
        """By each line's place, how long the one above would be with its first word."""

    def note(self, place: int, end: int, above: int | None, is_enclosed: bool) -> None:
        """A line's first term has no sign, and is below a single term that starts at `above`."""
        text = self._text
        if _WITH_COEFFICIENT.match(text, place):
            self._brackets += [place] * (not _PENNYLANE_PRODUCT.match(text, place))
            return
        if above is None or not _WITHOUT_COEFFICIENT.match(text, above):
            self._factors.append(place)
            return
        term, word = text[above:place].rstrip(), text[place : place + _LONG_LINE].split()[0]
        if above not in self._lengths:
            self._qubits.clear()
        self._qubits.update(_QUBITS.findall(term))
        if not self._qubits.isdisjoint(_QUBITS.findall(text, place, end)):
            self.adds_lines = True
        elif _JOINED_FACTOR.search(term):
            pass
        elif is_enclosed:
            self._factors.append(place)
        else:
            self._brackets += [place] * word.startswith("(")
            self._lengths[place] = (len(term) + 1 + len(word)) * (" " in term)

    def first_in_doubt(self) -> int | None:
        """The place of such a line, once the whole text has been read."""
        doubtful = self._factors + self._brackets * self.has_signs
        if self._lengths:
            width = self._least_width()
            doubtful += [place for place, length in self._lengths.items() if length > width]
        return min(doubtful, default=None)

    def _least_width(self) -> int:
        """At which its writer may have broken a product."""
        if _SIGN_AT_BREAK.search(self._text):
            return -1
        if self.adds_lines:
            return _LONG_LINE
        longest = max(len(line.rstrip()) for line in self._text.split("\n"))
        return min(longest, _SHORT_LINE) if self.has_signs else _SHORT_LINE
