"""Reads sums of products of numbered Pauli operators, as PennyLane, Cirq and people write them.

`0.5 * X(0) @ Y(1)`, `0.5*X(q(0))*Y(q(1))`, `(0.5+0j)(X_0 Y_1)` and `0.5 X0 Y1` are one term.
"""

import re
from collections import defaultdict
from functools import reduce
from itertools import pairwise
from typing import TypeAlias

import numpy as np

from qshard.errors import InputError
from qshard.formats.text import NUMPY_TYPE, located, log, parse_complex
from qshard.model.expression import MAX_DEPTH
from qshard.model.pauli import PauliSum, string_masks

_Terms: TypeAlias = list[tuple[complex, int, int]]
"""Each term's coefficient and its masks x and z."""

_REAL = r"(?:\d++\.?\d*+|\.\d+)(?:[eEdD][+-]?\d+)?"
_QUBIT = r"(?:[_ ]?+[0-9]++(?![\d.])|\((?:[0-9]++|q\([0-9]++\)|(?>(?:wires=)?)\[?+[0-9]++\]?+)\))"
_NUMBER = rf"{_REAL}(?:j| *[+-] *{_REAL}j)?"
_BARE_NUMBER = rf"{_REAL}(?:j|[+-]{_REAL}j| *[+-] *{_REAL}j(?! *\*))?"
"""With spaces and a `*` after it, `a + bj` is a sum as in Python."""
_REAL_OR_CONSTANT = re.compile(rf" *[+-] *({_REAL})j *\*")
_MORE_PAULIS = rf"{_QUBIT}(?>(?: *+[*@]?+ *+(?:[XYZ]|Pauli[XYZ]){_QUBIT})*)"
_TOKEN = re.compile(
    rf"(\s*+)(?:(?P<number>{_BARE_NUMBER})|(?P<enclosed_number>\(-?{_NUMBER}\))"
    r"|(?P<identity>I(?:dentity)?(?:\((?:wires=)?\[?[\d, ]*\]?\)|(?![\w(])(?! \d+(?![\d.]))))"
    rf"|(?P<paulis>(?:Pauli)?[IXYZ]{_MORE_PAULIS})|(?P<enclosed_paulis>\([XYZ]{_MORE_PAULIS}\))"
    rf"|(?P<other>{NUMPY_TYPE}\(|[A-Za-z]\w*|\S|\Z))"
)
"""A product of Pauli operators on one line is one token, since those are most of a large file."""
_PUNCTUATION = str.maketrans("", "", " _*@()[]q" + "Pauli" + "wires=")
_OPERATORS = "paulis", "identity"
_OBSERVABLE = re.compile(r"\s*<SparseObservable with (\d{1,18})[^:]*:(.*)>\s*", re.DOTALL)
_NOT_AS_PRINTED = re.compile(r"[IXYZ][_ ]?\d|[\d)] +[IXYZ]| - ")
"""PennyLane and Cirq put qubits in brackets, join factors with a sign, and space no minus."""
_WITH_COEFFICIENT = re.compile(r"\(+\s*-?\.?\d")
_WITHOUT_COEFFICIENT = re.compile(r"[( ]*[PIXYZ]")
_MOST_LISTED_FACTORS = 4
"""A longer string may have been wrapped, so the next line needs a sign or one of its qubits."""
_ROUNDING = 1e-10
_MAX_EXPANDED_TERMS = 2_000_000


def parse_formula(text: str, source: str) -> PauliSum:
    """A new line that starts with no operator starts a new term."""
    if observable := _OBSERVABLE.fullmatch(text):
        text = observable[2].replace("()", "(I)")
    reader = _FormulaReader(text.replace("\N{MINUS SIGN}", "-"))
    try:
        terms = reader.read()
    except InputError as error:
        raise located(source, reader.line(), error) from None
    if observable and len(terms) != max(1, int(observable[1])):
        raise InputError(f"{source} says that it has {observable[1]} terms, but has {len(terms)}")
    if "(q(" in text and re.search(r"\.\d\d[1-9](?!\d)", text):
        log.warning(
            "%s: Cirq prints coefficients rounded to 3 decimals, and they are read as printed. "
            "format(operator, '.17g') keeps every digit.",
            source,
        )
    values, x, z = ([term[column] for term in terms] for column in range(3))
    try:
        return PauliSum.from_masks(np.array(x), np.array(z), np.array(values))
    except InputError as error:
        raise InputError(f"{source}: {error}") from None


def _is_hermitian(terms: _Terms) -> bool:
    parts = defaultdict[tuple[int, int], float](float)
    for value, x, z in terms:
        parts[x, z] += value.imag
    return all(abs(part) <= _ROUNDING for part in parts.values())


class _FormulaReader:
    """A recursive-descent parser that multiplies out parentheses as it goes."""

    def __init__(self, text: str) -> None:
        self._text, self._matches = text, _TOKEN.finditer(text)
        self._word, self._kind, self._starts_line, self._place = "", "", False, 0
        self._expanded = 0
        self._last_identity = -1
        """Its place."""
        self._added_brackets = list[int]()
        """Where sums start a line, whose product with the term above is not Hermitian."""
        self._has_signs = False
        """Whether a sign stands between outer terms. Otherwise the text lists one term a line."""
        self._listed_terms = list[int]()
        """Where lines start that could go on with the product above, were the text no such list."""
        self._advance()

    def read(self) -> _Terms:
        terms = self._sum(0)
        if self._word:
            raise InputError("a ')' has no '('")
        if self._listed_terms and self._has_signs:
            raise self._factor_or_term(self._listed_terms[0])
        if self._added_brackets and self._may_multiply(self._added_brackets):
            raise self._factor_or_term(self._added_brackets[0])
        is_printed = self._last_identity >= 0 and not _NOT_AS_PRINTED.search(self._text)
        if is_printed and re.search(rf"[+-] *\(?-?{_REAL} *\Z", self._text[-80:]):
            raise InputError(
                "the file ends in a bare number, though it writes constants with I, so it seems to "
                "be cut short; if it is whole, end it with a line break"
            )
        return terms

    def line(self) -> int:
        return 1 + self._text.count("\n", 0, self._place)

    def _may_multiply(self, places: list[int]) -> bool:
        """Whether the whole is Hermitian with a `*` at each place, as an anticommutator is."""
        parts = (self._text[start:end] for start, end in pairwise([0, *places, len(self._text)]))
        other = _FormulaReader("*".join(parts))
        try:
            return _is_hermitian(other._sum(0))
        except InputError:
            return other._expanded <= _MAX_EXPANDED_TERMS

    def _advance(self) -> None:
        """The word is empty at the end of the text."""
        token = next(self._matches)
        self._kind = kind = token.lastgroup or ""
        self._word, self._starts_line = token[kind], "\n" in token[1]
        if self._word:
            self._place = token.end(1)

    def _sum(self, depth: int) -> _Terms:
        if depth > MAX_DEPTH:
            raise InputError(f"parentheses are nested more than {MAX_DEPTH} deep")
        start = self._place
        terms = self._product(depth)
        count = len(terms)
        while self._word not in ("", ")"):
            place, word, kind = self._place, self._word, self._kind
            is_after_term = any(terms[-1][1:]) or self._last_identity >= start
            self._has_signs |= not depth and (word == "+" or not self._starts_line)
            more = self._product(depth)
            is_bracket = word == "(" or kind == "enclosed_paulis"
            if is_bracket and not (len(more) == 1 and is_after_term):
                above = terms[-count:]
                are_sound = _is_hermitian(above) and _is_hermitian(more)
                if not are_sound or _is_hermitian(self._multiplied(above, more)):
                    raise self._factor_or_term(place)
                self._added_brackets.append(place)
            elif is_bracket or kind in _OPERATORS:
                self._note_unsigned_line(start, terms[-count:], place, more)
                if depth and place in self._listed_terms[-1:]:
                    raise self._factor_or_term(place)
            start, count = place, len(more)
            terms += more
        return terms

    def _note_unsigned_line(self, start: int, above: _Terms, place: int, below: _Terms) -> None:
        """Refuse the line at `place` unless it is a new term, or is one in a list of terms."""
        if _WITH_COEFFICIENT.match(self._text, place):
            self._listed_terms.append(place)
            return
        if len(above) > 1 or not _WITHOUT_COEFFICIENT.match(self._text, start):
            raise self._factor_or_term(place)
        [(_, flips, phases)] = above
        if any((x | z) & (flips | phases) for _, x, z in below):
            return  # A Pauli string names each qubit once.
        if (flips | phases).bit_count() > _MOST_LISTED_FACTORS:
            raise self._factor_or_term(place)
        self._listed_terms.append(place)

    def _factor_or_term(self, place: int) -> InputError:
        self._place, word = place, self._text[place : place + 40].split()[0]
        return InputError(
            f"nothing stands before {word!r}, so it may be a factor or a new term; write '*' or '+'"
        )

    def _product(self, depth: int) -> _Terms:
        starts_with_pauli = self._kind in _OPERATORS
        terms = self._factor(depth)
        while self._word not in ("", ")", "+", "-"):
            if self._word in ("*", "@"):
                self._advance()
            elif self._starts_line:
                if self._kind in _OPERATORS and not starts_with_pauli:
                    raise self._factor_or_term(self._place)
                break
            elif self._kind == "number":
                raise InputError(f"'+' or '*' is missing before {self._word[:40]!r}")
            terms = self._multiplied(terms, self._factor(depth))
        return terms

    def _factor(self, depth: int) -> _Terms:
        sign = 1.0
        while self._word in ("+", "-"):
            sign = -sign if self._word == "-" else sign
            self._advance()
        kind, word = self._kind, self._word
        if not word:
            raise InputError("the file ends in the middle of a term, so it seems to be cut short")
        if kind == "number":
            imaginary = _REAL_OR_CONSTANT.match(self._text, self._place + len(word))
            if imaginary and "j" not in word and abs(parse_complex(imaginary[1])) <= _ROUNDING:
                raise InputError(
                    f"{word + imaginary[0]!r} may be one coefficient or a sum; write brackets"
                )
            self._advance()
            return [(parse_complex(word if sign > 0 else f"-{word}"), 0, 0)]
        if kind in ("paulis", "enclosed_paulis"):
            terms = self._paulis(word)
        elif kind == "enclosed_number":
            terms = [(parse_complex(word), 0, 0)]
        elif kind == "identity":
            terms, self._last_identity = [(1.0, 0, 0)], self._place
        elif word.endswith("("):
            self._advance()
            terms = self._sum(depth + 1)
            if self._word != ")":
                raise InputError("a '(' is never closed, so the file seems to be cut short")
            if len(terms) > 1 and not any(x or z for _, x, z in terms):
                terms = [(sum(value for value, _, _ in terms), 0, 0)]
        else:
            raise InputError(
                f"expected a number, or a Pauli operator on a numbered qubit such as X(0) or X0, "
                f"but found {self._text[self._place : self._place + 20].splitlines()[0]!r}"
            )
        self._advance()
        return terms if sign > 0 else [(-value, x, z) for value, x, z in terms]

    def _paulis(self, word: str) -> _Terms:
        string = word.translate(_PUNCTUATION)
        string = string.replace("X", " X").replace("Y", " Y").replace("Z", " Z")
        try:
            return [(1.0, *string_masks(string))]
        except InputError:  # A formula may name a qubit twice. Any other error is raised again.
            factors: list[_Terms] = [[(1.0, *string_masks(each))] for each in string.split()]
            return reduce(self._multiplied, factors)

    def _multiplied(self, left: _Terms, right: _Terms) -> _Terms:
        self._expanded += len(left) * len(right) - 1
        if self._expanded > _MAX_EXPANDED_TERMS:
            raise InputError(f"the products of sums have more than {_MAX_EXPANDED_TERMS:,} terms")
        if len(left) == 1 and left[0][1:] == (0, 0):
            return [(left[0][0] * value, x, z) for value, x, z in right]
        product: _Terms = []
        for a, ax, az in left:
            for b, bx, bz in right:
                # A string is i^(number of Y) X^x Z^z, and moving Z past X gives -1.
                x, z = ax ^ bx, az ^ bz
                y_change = (ax & az).bit_count() + (bx & bz).bit_count() - (x & z).bit_count()
                turns = (y_change + 2 * (az & bx).bit_count()) % 4
                product.append((a * b * (1, 1j, -1, -1j)[turns], x, z))
        return product
