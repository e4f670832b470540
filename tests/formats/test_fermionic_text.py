"""Printed fermionic operators, against OpenFermion's Jordan-Wigner mapping."""

import numpy as np
import openfermion
import pennylane as qml
import pytest

from qshard.errors import InputError
from qshard.formats import parse_operator

OPERATOR = openfermion.random_interaction_operator(3, real=False, seed=1)
TERMS = openfermion.get_fermion_operator(OPERATOR).terms
SENTENCE = qml.FermiSentence({
    qml.FermiWord({(k, mode): "-+"[creates] for k, (mode, creates) in enumerate(term)}): complex(x)
    for term, x in TERMS.items()
})  # fmt: skip
NATURE = f"Fermionic Operator\nnumber spin orbitals=3, number terms={len(TERMS)}\n  " + "\n+ ".join(
    f"{x} * ( {' '.join('-+'[creates] + f'_{mode}' for mode, creates in term)} )"
    for term, x in TERMS.items()
)


@pytest.mark.parametrize(
    "text", [str(OPERATOR), str(SENTENCE), repr(SENTENCE), NATURE], ids=range(4)
)
def test_printed_forms(text):
    difference = parse_operator(text) - parse_operator(str(openfermion.jordan_wigner(OPERATOR)))
    assert np.abs(difference.coefficients).max(initial=abs(difference.constant)) < 1e-12


@pytest.mark.parametrize("printed", [str, repr])
def test_a_single_word(printed):
    found = parse_operator(printed(qml.FermiC(11) * qml.FermiA(11)))
    assert dict(map(reversed, found.terms())) == {"": 0.5, "Z11": -0.5}


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("0.5 * a⁺(0) a(0)\n+ 0.5 * a⁺(1) a(", "line 2: expected a fermionic term"),
        (repr(SENTENCE)[:200], "cut short"),
        ("1.0 * a⁺(0) a(1)", "Hermitian"),
        ("FermionOperator({\n    (cre_a(0), des_a(0)): 1\n})", "ffsim.*from_fermionic"),
    ],
)
def test_refusals(text, cause):
    with pytest.raises(InputError, match=cause):
        parse_operator(text)
