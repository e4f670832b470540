import pytest

from qshard.errors import InputError
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.numerics.exact import accumulate_all, to_float, zero_sums

CIRCUIT = CircuitBuilder(2).build()


def test_an_operator_too_large_for_exact_sums_is_refused():
    operator = PauliSum.from_terms([(6e9, "Z0"), (-6e9, "X1")])
    for fields in {"hamiltonian": operator}, {"observables": (operator,)}:
        with pytest.raises(InputError, match=r"add up to 1\.2e\+10"):
            Problem(CIRCUIT, **fields)


def test_the_largest_operator_has_a_square_that_fits_and_any_constant():
    problem = Problem(CIRCUIT, PauliSum.from_terms([(1e10, "Z0"), (1e30, "")]))
    total = zero_sums()
    accumulate_all(total, problem.hamiltonian.coefficients**2)
    assert to_float(total) == 1e20
