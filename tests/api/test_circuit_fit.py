import pytest
from msgspec.structs import replace

import qshard
from qshard.chemistry import reference_energy
from qshard.compiler.circuit_fit import check_circuit_fits
from qshard.model.circuit import Circuit, Gate

LIH, WATER = qshard.bundled_molecule("lih"), qshard.bundled_molecule("h2o")
ORDERS = ["interleaved", "blocked"]


def determinant(qubits, filled):
    return Circuit(qubits, [], [Gate("x", (qubit,)) for qubit in filled])


@pytest.mark.parametrize("name", ["uccsd", "lucj", "hardware-efficient"])
@pytest.mark.parametrize("written", ORDERS)
@pytest.mark.parametrize("read", ORDERS)
def test_the_wrong_spin_order_is_named(name, written, read, caplog):
    circuit = qshard.build_ansatz(name, LIH, written).circuit.with_spin_order(None)
    check_circuit_fits(qshard.parse_qasm(qshard.write_qasm(circuit)), LIH, read)
    assert f"--spin-order {written}" in caplog.text if read != written else not caplog.text


def test_the_spin_order_is_told_from_what_the_gates_conserve(caplog):
    excited = LIH.with_occupation([0, 3], [0, 4])
    circuit = qshard.build_ansatz("givens", excited, "blocked").circuit
    check_circuit_fits(circuit, LIH, "blocked")
    assert not caplog.text
    check_circuit_fits(circuit, LIH, "interleaved")
    assert "--spin-order blocked" in caplog.text


@pytest.mark.parametrize(
    "circuit", [qshard.build_ansatz("lucj", WATER).circuit, determinant(12, [0, 1, 2, 4])]
)
def test_other_electrons_are_named(circuit, caplog):
    check_circuit_fits(circuit, LIH, "interleaved")
    assert "outside the molecule's sector of 2+2" in caplog.text


def test_a_determinant_that_is_the_other_order_s_reference_by_chance(caplog):
    molecule = LIH.with_occupation([0, 3], [0, 3])
    circuit = qshard.build_ansatz("givens", LIH, "blocked").circuit
    check_circuit_fits(circuit, molecule, "blocked")
    assert not caplog.text


def test_another_width_is_told_with_both_sizes(cluster, caplog):
    qshard.evaluate(determinant(14, range(4)), LIH, cluster=cluster)
    assert "14 qubits, but the molecule's 6 orbitals need 12" in caplog.text
    with pytest.raises(qshard.InputError, match=r"10 qubits, but .* need 12"):
        qshard.evaluate(determinant(10, range(4)), LIH, cluster=cluster)


@pytest.mark.parametrize("kind", ["plain", "ancillas", "ion"])
@pytest.mark.parametrize("call", ["evaluate", "analyze", "train"])
def test_a_blocked_circuit_needs_its_order_stated(call, kind, cluster, tmp_path):
    molecule = replace(LIH, electrons=(2, 1), occupied=None) if kind == "ion" else LIH
    circuit = qshard.build_ansatz("givens", molecule, "blocked").circuit.with_spin_order(None)
    circuit = replace(circuit, qubits=13) if kind == "ancillas" else circuit
    options = {"run": tmp_path, "steps": 1} if call == "train" else {}
    with pytest.raises(qshard.InputError, match="seems to be in blocked spin order"):
        getattr(qshard, call)(circuit, LIH, cluster=cluster, **options)


def test_a_stated_order_is_obeyed(cluster):
    circuit = determinant(12, [0, 1, 6, 7])
    for order, filled in ("blocked", [0, 1]), ("interleaved", [0, 3]):
        wanted = reference_energy(LIH.with_occupation(filled, filled))
        found = qshard.evaluate(circuit, LIH, spin_order=order, cluster=cluster)
        assert found.energy == pytest.approx(wanted, abs=1e-10)
    with pytest.raises(qshard.InputError, match="seems to be in blocked spin order"):
        qshard.evaluate(circuit, LIH, determinants={"220000": 1}, cluster=cluster)


@pytest.mark.parametrize("command", [qshard.evaluate, qshard.analyze])
@pytest.mark.parametrize("filled", [[0, 1, 6, 7], [0, 2, 6, 8]])
def test_parameters_alone_may_show_a_blocked_state(command, filled, cluster):
    circuit = qshard.parse_qasm(
        'include "stdgates.inc"; input array[float, 12] t; qubit[12] q;'
        "for int k in [0:11] { ry(t[k]) q[k]; } cz q[0:5], q[6:11];"
    )
    blocked, interleaved = ([0.1 + 3 * (k in x) for k in range(12)] for x in (filled, range(4)))
    with pytest.raises(qshard.InputError, match="--spin-order blocked"):
        command(circuit, LIH, blocked, cluster=cluster)
    assert command(circuit, LIH, blocked, spin_order="interleaved", cluster=cluster).energy > -7.5
    assert command(circuit, LIH, interleaved, cluster=cluster).energy < -7.8


def test_a_circuit_without_any_sign_of_its_order_is_interleaved(cluster):
    circuit = qshard.parse_qasm('include "stdgates.inc"; qubit[12] q; h q[0:1]; h q[6:7];')
    meant = qshard.evaluate(circuit, LIH, spin_order="interleaved", cluster=cluster).energy
    assert abs(qshard.evaluate(circuit, LIH, cluster=cluster).energy - meant) < 1e-10
