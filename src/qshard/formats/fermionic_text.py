"""Reads fermionic operators as PennyLane and Qiskit Nature print them, and InteractionOperator."""

import re

from qshard.chemistry.mapping import from_ladder_terms
from qshard.errors import InputError
from qshard.formats.text import located, parse_complex
from qshard.model.pauli import PauliSum

_PENNYLANE_WORD = r"(?>(?:\s*a⁺?\(\d{1,9}\))+)|I"
_FORMS = [
    (rf"\+?\s*+(?:(?P<value>[^*]+)\*\s*)?(?P<factors>{_PENNYLANE_WORD})", "0.5 * a⁺(1) a(0)"),
    (r"(?P<factors>\((?>(?:\(\d{1,9}, [01]\),? ?)*)\))\s(?P<value>.+)", "((1, 1), (0, 0)) 0.5"),
    (r"\+?(?P<value>[^*]+)\*\s*\((?P<factors>(?>(?:\s*[+-]_\d{1,9})*))\s*\)", "0.5 * ( +_1 -_0 )"),
]
"""Each line is one term."""
_FACTOR = re.compile(r"a(⁺?)\((\d+)|(?:(\+)|-)_(\d+)|\((\d+), (?:(1)|0)")
_SIGN = re.compile(
    r"a⁺\(\d|\(\(\d+, [01]\).*\)\s+[^\s:]+$|\A\(\) |[+-]_\d|FermiWord\(", re.MULTILINE
)
_NATURE_TITLE = re.compile(
    r"Fermionic Operator\s*|number spin orbitals=\w+, number terms=(\d{1,18})"
)
_NATURE_CONSTANT = r"\+?(?P<value>[^*]+)(?P<factors>)"
_TENSOR = re.compile(r"(?:tensor|array|Array)\(([^(),]*)(?:,[^()]*)?\)")
_WORD_REPR = re.compile(r"FermiWord\(\{([^{}]*)\}\)(?::([^,}]+))?")


def is_printed_fermionic(start: str) -> bool:
    return _SIGN.search(start) is not None


def parse_printed_fermionic(text: str, source: str) -> PauliSum:
    """Mapped by Jordan-Wigner, mode k to qubit k."""
    if "FermiWord(" in text:
        text = _as_printed(text, source)
    terms, count, forms = [], None, [form for form, _ in _FORMS]
    lines = list(map(str.strip, text.split("\n")))
    for number, line in enumerate(lines, 1):
        if not line:
            continue
        if title := _NATURE_TITLE.fullmatch(line):
            count = (count or 0) + int(title[1]) if title[1] else count
            continue
        # Nature prints a constant bare, and so does a cut leave the last term.
        allowed = [*forms, _NATURE_CONSTANT] if count and number < len(lines) else forms
        try:
            if not (term := next(filter(None, (re.fullmatch(x, line) for x in allowed)), None)):
                if count and re.fullmatch(_NATURE_CONSTANT, line):
                    raise InputError(
                        "the file ends in a bare number, so it seems to be cut short; if that is "
                        "a constant, end it with a line break"
                    )
                examples = " or ".join(example for _, example in _FORMS)
                raise InputError(f"expected a fermionic term such as {examples}, not {line[:40]!r}")
            factors = [
                (int(a + b + c), int(bool(dagger or plus or one)))
                for dagger, a, plus, b, c, one in _FACTOR.findall(term["factors"])
            ]
            terms.append((parse_complex(term["value"] or "1"), factors))
        except InputError as error:
            raise located(source, number, error) from None
    if count not in (None, len(terms)):
        raise InputError(
            f"{source} says that it has {count} terms, but has {len(terms)}; is it cut short?"
        )
    try:
        return from_ladder_terms(terms)
    except InputError as error:
        raise InputError(f"{source}: {error}") from None


def _as_printed(text: str, source: str) -> str:
    """From the `repr` of a FermiSentence or FermiWord to its `str`."""
    text = _TENSOR.sub(r"\1", text)
    if not re.fullmatch(r"\s*(?:FermiSentence\(\{[,\s]*\}\))?\s*", _WORD_REPR.sub("", text)):
        raise InputError(f"{source} is no whole FermiSentence of PennyLane; is it cut short?")
    lines = []
    for word, value in _WORD_REPR.findall(text):
        factors = sorted(re.findall(r"\((\d+), (\d+)\): '([+-])'", word), key=lambda x: int(x[0]))
        if len(factors) != word.count(":"):
            raise InputError(f"{source}: {word[:40]!r} is no FermiWord of PennyLane")
        lines.append(f"{value or 1} * ({' '.join(f'{sign}_{mode}' for _, mode, sign in factors)})")
    return "\n".join(lines)
