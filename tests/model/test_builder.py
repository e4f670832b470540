import doctest

import numpy as np
import pytest

from qshard import codec
from qshard.errors import InputError
from qshard.model import builder
from qshard.model.builder import CircuitBuilder
from qshard.model.circuit import Circuit, Gate, checked_circuit, validate
from qshard.model.expression import parameter
from tests.support.random_problems import random_circuit


def test_example():
    assert doctest.testmod(builder) == (0, 3)


def test_numpy_numbers_become_plain_ones():
    circuit = CircuitBuilder(3).rx(np.float32(0.5), np.int64(2), controls={0: False}).build()
    assert codec.decode(codec.encode(circuit), Circuit).gates == [
        Gate("rx", (2,), (0.5,), ((0, 0),))
    ]


def test_circuits_survive_storage():
    stored = codec.encode(random_circuit(np.random.default_rng(1), 6, 300, 4))
    circuit = codec.decode(stored, Circuit)
    validate(circuit)
    assert codec.encode(circuit) == stored


@pytest.mark.parametrize(
    ("add", "cause"),
    [
        (lambda b: b.add("nothing", [0]), "no gate"),
        (lambda b: b.cx(0), "2 qubit"),
        (lambda b: b.cx(1, 1), "same qubit twice"),
        (lambda b: b.x(4), "only 0 to 3"),
        (lambda b: b.x(0.5), "whole qubits"),
        (lambda b: b.x(0, controls={1: 2}), "0 or 1"),
        (lambda b: b.rx(np.inf, 0), "finite"),
        (lambda b: b.rx(parameter(0), 0), "parameter 0 of 0"),
        (lambda b: b.pauli_rotation(1.0, 0, 1, 2, paulis="XAZ"), "letters"),
        (lambda b: b.unitary(0, matrix=[[1, 0], [0, 1 + 1e-8]]), "from unitary"),
        (lambda b: b.unitary(0, 1, matrix=np.eye(2)), "4 x 4"),
        (lambda b: b.fermionic_single(1.0, 0, 3, controls={1: 1}), "string"),
        (lambda b: [b.parameter("a"), b.parameter("a")], "declared twice"),
    ],
)
def test_bad_gates(add, cause):
    with pytest.raises(InputError, match=cause):
        add(CircuitBuilder(4))


def test_a_parameter_of_another_builder_is_found_by_its_name():
    first, second = CircuitBuilder(1), CircuitBuilder(1)
    a, b = first.parameter("a"), first.parameter("b")
    second.parameter("b")
    second.parameter("a")
    expected = Circuit(1, ["b", "a"], [Gate("ry", (0,), (2 * parameter(1) + parameter(0),))])
    by_hand = Circuit(1, ["b", "a"], [Gate("ry", (0,), (2 * a + b,))])
    for circuit in second.ry(2 * a + b, 0).build(), checked_circuit(by_hand):
        assert codec.encode(circuit) == codec.encode(expected)


def test_a_parameter_that_only_another_builder_has_is_refused():
    foreign, second = CircuitBuilder(1).parameter("a"), CircuitBuilder(1)
    own = second.parameter("b")
    with pytest.raises(InputError, match="'a' belongs to another circuit"):
        second.ry(own * foreign, 0)
    assert not second.build().gates
    with pytest.raises(InputError, match="gate 0: the parameter 'a' belongs"):
        checked_circuit(Circuit(1, ["b"], [Gate("ry", (0,), (foreign,))]))
