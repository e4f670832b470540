"""Tells the text forms of an operator apart, and hands each to its reader."""

import re

from qshard.formats.fermionic_text import is_printed_fermionic, parse_printed_fermionic
from qshard.formats.openfermion import parse_openfermion
from qshard.formats.pauli_formulas import parse_formula
from qshard.formats.qiskit_operators import is_qiskit_operator, parse_qiskit_operator
from qshard.formats.signatures import JSON, OPERATOR, describe_text
from qshard.formats.term_literals import is_term_literal, parse_term_literal
from qshard.formats.text import located, without_comments
from qshard.model.pauli import PauliSum

_BRACKETED_TERM = re.compile(
    r"\A\s*\w+operator\s*:|(?<![(=])\[\s*(?:[IXYZ]\s*_?\d|\d|\])", re.IGNORECASE
)
_INDEXED_PAULI = re.compile(r"(?<![A-Za-z])(?:Pauli)?[IXYZ](?:_?\d|\(|\s\d+(?![\d.]))")
_LABEL = re.compile(r"(?<![\w])[IXYZ]{2,}(?![\w])")
_START = 10_000


def parse_operator(text: str, source: str = "<text>") -> PauliSum:
    """An operator as OpenFermion, Qiskit, PennyLane or Cirq prints it."""
    text = without_comments(text.removeprefix("\N{BYTE ORDER MARK}"), source)
    start = text.lstrip()[:_START]
    first_line = 1 + text.count("\n", 0, text.find(start))
    if is_term_literal(start):
        return parse_term_literal(text, source)
    if is_printed_fermionic(start):
        return parse_printed_fermionic(text, source)
    if is_qiskit_operator(start):
        return parse_qiskit_operator(text, source)
    if label := _LABEL.search(start):
        raise located(
            source,
            first_line + start.count("\n", 0, label.start()),
            f"{label[0][:40]!r} is a Pauli label, and tools disagree on which end of a label is "
            "qubit 0. Number the qubits, as in 0.5 [X0 Y1], or save what Qiskit's "
            "SparsePauliOp.to_list() prints",
        )
    if (content := describe_text(start)) not in (None, OPERATOR):
        hint = "; write terms such as 0.5 [X0 Y1]" if content == JSON else ""
        cause = f"the file holds {content}, but an operator or an FCIDUMP is needed{hint}"
        raise located(source, first_line, cause)
    if not _BRACKETED_TERM.search(start) and _INDEXED_PAULI.search(start):
        return parse_formula(text, source)
    return parse_openfermion(text, source)
