"""Lists and other libraries' objects are read whole and in one way, or refused with a cause."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard import InputError
from qshard.cli.evolution import numbers_or_range
from qshard.formats.params import parameter_values
from tests.support.evolutions import neel


@pytest.mark.parametrize(
    ("text", "wanted"),
    [
        ("0:10:3", [0, 5, 10]),
        ("2:2:1", [2]),
        ("0.5, 1,2,", [0.5, 1, 2]),
        ("1 2", [1, 2]),
        ("0:10:1", "is no step"),
        ("0:10:0", "is no step"),
        ("0:6:1000001", "1,000,000"),
        ("0,5 1,25", "commas between"),
        ("1,,2", "commas between"),
    ],
)
def test_a_list_of_numbers_is_whole_or_refused(text, wanted):
    if isinstance(wanted, list):
        assert numbers_or_range(text, "--times") == wanted
    else:
        with pytest.raises(InputError, match=wanted):
            numbers_or_range(text, "--times")


def test_parameters_may_be_a_tensor_that_is_trained():
    torch = pytest.importorskip("torch")
    point = torch.tensor([0.25, 0.5], requires_grad=True)
    assert parameter_values(point, None).tolist() == [0.25, 0.5]


@pytest.mark.parametrize("block", [["a", "b"], [True, False], np.array([False, True]), [0.0]])
def test_a_block_lists_numbers(block):
    gates = qshard.CircuitBuilder(2)
    gates.ry(gates.parameter("a"), 0).ry(gates.parameter("b"), 1)
    with pytest.raises(InputError, match="block"):
        qshard.metric(gates.build(), [0.1, 0.2], block=block)


def test_a_fermionic_operator_is_no_dictionary_of_names(cluster):
    from pennylane.fermi import FermiA, FermiC

    hop = FermiC(0) * FermiA(2) + FermiC(2) * FermiA(0)
    given = {"hamiltonian": qshard.hubbard(2, u=4.0), "steps": 4, "cluster": cluster}
    bare, named = (qshard.spectrum(neel(2), each, **given) for each in (hop, {"hop": hop}))
    assert_allclose([bare.weights.sum(), bare.at(1j)], [1, named.at(1j)], rtol=0, atol=1e-12)


def test_an_operator_of_cirq_does_not_act_on_a_named_qubit(cluster, tmp_path):
    head = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n// Qubits: [q(0), flag]\nqreg q[2];\n'
    (circuit := tmp_path / "c.qasm").write_text(head + "x q[1];\n")
    for text, energy in ("0.500*Z(q(0))", 0.5), ("0.5 [Z0 Z1]", -0.5), ("0.500*Z(q(1))", None):
        (operator := tmp_path / "h.txt").write_text(text + "\n")
        if energy:
            assert qshard.evaluate(circuit, operator, cluster=cluster).energy == energy
        else:
            with pytest.raises(InputError, match="that number is flag"):
                qshard.evaluate(circuit, operator, cluster=cluster)


def test_an_operator_of_cirq_does_not_act_on_a_named_qubit_of_a_state(cluster, tmp_path):
    head = 'OPENQASM 2.0;\ninclude "qelib1.inc";\n// Qubits: [q(0), flag]\nqreg q[2];\n'
    (circuit := tmp_path / "c.qasm").write_text(head + "x q[1];\n")
    (operator := tmp_path / "h.txt").write_text("0.500*Z(q(1))\n")
    state, field = (circuit, None), qshard.PauliSum.from_terms([(1.0, "Z0")])
    for call in (
        lambda **x: qshard.evolve(state, operator, [0], **x),
        lambda **x: qshard.evolve(state, field, [0], {"z": operator}, **x),
        lambda **x: qshard.spectrum(state, operator, hamiltonian=field, steps=1, **x),
        lambda **x: qshard.transition(state, state, operators=iter([operator]), **x),
    ):
        with pytest.raises(InputError, match="that number is flag"):
            call(cluster=cluster)
