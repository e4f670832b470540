"""What was built by hand is checked before it is written, as it is before it is computed."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from qshard import CircuitBuilder, PauliSum
from qshard.errors import InputError
from qshard.formats import parse_qasm, write_operator, write_qasm
from qshard.model.circuit import Circuit, Gate


def test_parameters_are_written_by_name_and_numpy_s_numbers_plainly():
    gamma = CircuitBuilder(1).parameter("gamma")
    gates = [Gate("ry", (0,), (gamma,)), Gate("rx", (0,), (np.float64(0.5),))]
    text = write_qasm(Circuit(1, ["beta", "gamma"], gates))
    assert "ry(gamma)" in text and parse_qasm(text).gates[1].angles == (0.5,)


@pytest.mark.parametrize(
    "gate", [Gate("rx", (0,), (math.nan,)), Gate("x", (-1,)), Gate("x", (0,), controls=((1, 2),))]
)
def test_a_gate_that_cannot_be_computed_is_not_written(gate):
    with pytest.raises(InputError, match="gate 0"):
        write_qasm(Circuit(2, [], [gate]))


def test_a_constant_of_numpy_s_is_written_plainly():
    operator = replace(PauliSum.from_terms([(1.0, "Z0")]), constant=np.float64(0.5))
    assert write_operator(operator) == "0.5 [] +\n1.0 [Z0]\n"


def test_two_parameters_of_one_name_are_refused():
    with pytest.raises(InputError, match="two parameters are called 'a'"):
        write_qasm(Circuit(1, ["a", "a"], []))
