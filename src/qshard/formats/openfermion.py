"""Reads OpenFermion's operators: its text, with terms such as `0.5 [X0 Y1]`, and binary files."""

import re
from collections.abc import Callable
from typing import Any, TypeVar

import numpy as np

from qshard.chemistry.mapping import check_ladder_factors, from_ladder_terms
from qshard.errors import InputError
from qshard.formats.marshalled import unmarshal
from qshard.formats.text import located, parse_complex
from qshard.model.pauli import PauliSum, string_masks

T = TypeVar("T")

_TITLE = re.compile(r"\s*(\w+)operator\s*:", re.IGNORECASE)
_DETACHED_QUBIT = re.compile(r"([IXYZ])[ _](?=\d)")
_LADDER = re.compile(r"\[\s*\d")


def parse_openfermion(text: str, source: str) -> PauliSum:
    """A QubitOperator, or a FermionOperator, which is mapped by Jordan-Wigner."""
    kind = "fermion" if _LADDER.search(text) and not re.search(r"\[\s*[A-Za-z]", text) else "qubit"
    if title := _TITLE.match(text):
        text, kind = "\n" * title[0].count("\n") + text[title.end() :], _kind(title[1], source)
    if text.strip() == "0":  # How OpenFermion prints an operator without terms.
        return PauliSum.from_terms([])
    if kind == "fermion":
        coefficients, products = _terms(text, source, _ladder_factors)
    else:
        coefficients, masks = _terms(_DETACHED_QUBIT.sub(r"\1", text), source, string_masks)
    try:
        if kind == "fermion":
            return from_ladder_terms(zip(coefficients, products, strict=True))
        x, z = np.array(masks, np.int64).T
        return PauliSum.from_masks(x, z, coefficients)
    except InputError as error:
        raise InputError(f"{source}: {error}") from None


def parse_binary_operator(data: bytes, source: str) -> PauliSum:
    """What `save_operator` writes without `plain_text`: a name and a dictionary of terms."""
    try:
        name, terms = unmarshal(data)
        _kind(name.removesuffix("Operator"), "it")
        return from_term_pairs([(value, factors) for factors, value in terms.items()])
    except InputError as error:
        raise InputError(f"{source}: {error}") from None
    except (ValueError, TypeError, AttributeError) as error:
        raise InputError(
            f"{source} is in OpenFermion's binary format, but is damaged or cut short: {error}"
        ) from None


def from_term_pairs(pairs: list[tuple[complex, Any]]) -> PauliSum:
    """Coefficients with keys of an operator's `terms`, of (qubit, letter) or (mode, 0 or 1)."""
    if not any(isinstance(action, str) for _, factors in pairs for _, action in factors):
        return from_ladder_terms(pairs)
    return PauliSum.from_terms(
        (value, " ".join(f"{letter}{qubit}" for qubit, letter in factors))
        for value, factors in pairs
    )


def write_operator(operator: PauliSum) -> str:
    """OpenFermion text whose coefficients read back exactly."""
    terms = " +\n".join(f"{value!r} [{string}]" for value, string in operator.checked().terms())
    return f"{terms or '0.0 []'}\n"


def _kind(name: str, source: str) -> str:
    if name.lower() not in ("qubit", "fermion", "ising"):
        raise InputError(f"{source} holds a {name}Operator; map it to qubits first")
    return name.lower()


def _terms(text: str, source: str, factors: Callable[[str], T]) -> tuple[list[complex], list[T]]:
    *terms, rest = text.split("]")
    coefficients: list[complex] = []
    products: list[T] = []
    try:
        previous_is_bare = True
        for term in terms:
            head, bracket, string = term.partition("[")
            if not bracket:
                raise InputError("a ']' has no '['")
            is_bare = not head.strip()
            if is_bare and products and not (previous_is_bare and "\n" in head):
                raise InputError(
                    f"nothing stands before [{string[:40]}], so it may be a factor or a new term; "
                    "join the brackets for a product, or write '+' for a sum"
                )
            previous_is_bare = is_bare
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
    if word in ("", "-"):
        return -1.0 if word else 1.0
    return parse_complex(word.removesuffix("*") or word)


def _ladder_factors(string: str) -> list[tuple[int, int]]:
    if not re.fullmatch(r"\s*+(?>(?:\d{1,9}\^?(?:\s++|$))*)", string):
        raise InputError(f"[{string[:40]}] is not a product of modes such as [1^ 0]")
    factors = [(int(word.rstrip("^")), int(word.endswith("^"))) for word in string.split()]
    check_ladder_factors(factors)
    return factors
