import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard.errors import InputError
from qshard.model import reference
from qshard.model.pauli import PauliSum
from tests.support.random_problems import random_pauli_sum, random_state


def test_masks_are_sorted_and_the_identity_is_the_constant():
    total = PauliSum.from_terms([(1, "Y61 X0"), (2, "z3"), (3, ""), (4, "I2")])
    assert (total.x.tolist(), total.z.tolist()) == ([0, 1 << 61 | 1], [8, 1 << 61])
    assert (total.constant, total.coefficients.tolist(), total.qubits) == (7, [2, 1], 62)
    assert list(total.terms()) == [(7, ""), (2, "Z3"), (1, "X0 Y61")]


def test_duplicates_are_summed_exactly_and_nothing_is_cut():
    terms = [(5e-9, "X0")] * 1000 + [(1e16, "Z0"), (1e-30, "Z0"), (-1e16, "Z0")]
    total = PauliSum.from_terms([*terms, (0.1, "Y0"), (-0.1, "Y0")])
    assert list(total.terms()) == [(1e-30, "Z0"), (5e-6, "X0")]


def test_square_equals_applying_twice():
    rng = np.random.default_rng(1)
    operator, vector = random_pauli_sum(rng, 5, 30), random_state(rng, 5)

    def apply(each, to):
        return reference.apply_terms(each, to) + each.constant * to

    expected = apply(operator, apply(operator, vector))
    assert_allclose(apply(operator.squared(), vector), expected, atol=1e-12, rtol=0)


@pytest.mark.parametrize(
    ("term", "cause"),
    [
        ((1, "X0 Z0"), "twice"),
        ((1, "X62"), "below 62"),
        ((1, "A1"), "not X, Y or Z"),
        ((1j, "X0"), "not Hermitian"),
        ((np.nan, "X0"), "finite"),
    ],
)
def test_bad_terms(term, cause):
    with pytest.raises(InputError, match=cause):
        PauliSum.from_terms([term])
