"""Operators as OpenFermion prints them: `0.5 [X0 Y1] +` or `0.5 [1^ 0] +`, one term a line."""

import cmath
import re
from collections.abc import Callable
from typing import TypeVar

import numpy as np

from qshard.chemistry.mapping import check_ladder_factors, from_ladder_terms
from qshard.errors import InputError
from qshard.formats.text import located, respelled, without_comments
from qshard.model.pauli import PauliSum, string_masks

T = TypeVar("T")

_TITLE = re.compile(r"\s*(\w+)operator\s*:", re.IGNORECASE)
_LADDER = re.compile(r"\[\s*\d+\^")
_COEFFICIENT = re.compile(r"(-\s++)?(?:np\.\w+(?=\())?([^*]*)\*?")
_SPACED_SIGN = re.compile(r" ?([+-]) ?")


def parse_operator(text: str, source: str = "<text>") -> PauliSum:
    """A QubitOperator, or a FermionOperator, which is mapped by Jordan-Wigner."""
    text, kind = without_comments(text), "fermion" if _LADDER.search(text[:10_000]) else "qubit"
    if title := _TITLE.match(text):
        text, kind = "\n" * title[0].count("\n") + text[title.end() :], title[1].lower()
        if kind not in ("qubit", "fermion", "ising"):
            raise InputError(f"{source} holds a {title[1]}Operator; map it to qubits first")
    if kind == "fermion":
        coefficients, products = _terms(text, source, _ladder_factors)
    else:
        coefficients, masks = _terms(text, source, string_masks)
    try:
        if kind == "fermion":
            return from_ladder_terms(zip(coefficients, products, strict=True))
        x, z = np.array(masks, np.int64).T
        return PauliSum.from_masks(x, z, coefficients)
    except InputError as error:
        raise InputError(f"{source}: {error}") from None


def write_operator(operator: PauliSum) -> str:
    terms = " +\n".join(f"{value!r} [{string}]" for value, string in operator.terms())
    return f"{terms or '0.0 []'}\n"


def _terms(text: str, source: str, factors: Callable[[str], T]) -> tuple[list[complex], list[T]]:
    *terms, rest = text.split("]")
    coefficients: list[complex] = []
    products: list[T] = []
    try:
        for term in terms:
            head, bracket, string = term.partition("[")
            if not bracket:
                raise InputError("a ']' has no '['")
            coefficients.append(_coefficient(head))
            products.append(factors(string))
        if rest.strip() == "+":
            raise InputError("the file ends with '+', so it seems to be cut short")
        if not terms:
            cause = "has neither an FCIDUMP header ('&FCI NORB=...') nor terms such as 0.5 [X0 Y1]"
            raise InputError(f"the file {cause if rest.strip() else 'is empty'}")
        if rest.strip():
            raise InputError(
                f"expected a term such as 0.5 [X0 Y1], but found {rest.strip()[:40]!r}"
            )
    except InputError as error:
        term = [*terms, rest][len(products)]
        skipped = term[: len(term) - len(term.lstrip("+ \t\n"))] if term.strip("+ \t\n") else ""
        line = 1 + skipped.count("\n") + sum(each.count("\n") for each in terms[: len(products)])
        raise located(source, line, error) from None
    return coefficients, products


def _coefficient(head: str) -> complex:
    """The text between two terms: an optional '+', then a real or complex number, or nothing."""
    word = head.strip().removeprefix("+").lstrip()
    try:
        value = complex(word)
    except ValueError:
        value = _unusual_coefficient(word)
    if not cmath.isfinite(value):
        raise InputError(f"the coefficient {word[:40]!r} is not a finite number")
    return value


def _unusual_coefficient(word: str) -> complex:
    if word in ("", "-"):
        return -1.0 if word else 1.0
    parts = _COEFFICIENT.fullmatch(word) if "\n" not in word else None
    try:
        value = complex(_SPACED_SIGN.sub(r"\1", respelled(parts[2] if parts else word)))
    except ValueError:
        raise InputError(f"{word[:40]!r} is not a coefficient such as 0.5 or (0.5+0j)") from None
    return -value if parts and parts[1] else value


def _ladder_factors(string: str) -> list[tuple[int, int]]:
    if not re.fullmatch(r"\s*(\d{1,9}\^?(\s+|$))*", string):
        raise InputError(f"[{string[:40]}] is not a product of modes such as [1^ 0]")
    factors = [(int(word.rstrip("^")), int(word.endswith("^"))) for word in string.split()]
    check_ladder_factors(factors)
    return factors
