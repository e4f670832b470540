"""A run of a qubit operator keeps the spin order that it was given."""

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard import chemistry
from qshard.api.starts import start_for
from qshard.chemistry.point_groups import Target
from qshard.compiler.circuit_fit import check_circuit_fits
from qshard.formats import parse_qasm, write_qasm

LIH = qshard.load_molecule("lih", active_space=(2, 3))
OPERATOR = chemistry.jordan_wigner(LIH, "blocked")


def uccsd(molecule, order="interleaved"):
    """Return the circuit as another library would give it, without carrying its order."""
    return qshard.build_ansatz("uccsd", molecule, order).circuit.with_spin_order(None)


CIRCUIT, START = uccsd(LIH, "blocked"), qshard.build_ansatz("uccsd", LIH, "blocked").params


@pytest.fixture
def train(cluster, tmp_path):
    def trained(name, steps, **given):
        run = tmp_path / name
        asked = {"run": run, "steps": steps, "cluster": cluster, **given}
        assert qshard.train(CIRCUIT, OPERATOR, START, **asked).step == steps
        return run

    return trained


def test_readers_use_the_stored_order(train, cluster):
    run = train("blocked", 1, spin_order="blocked")
    sector = qshard.analyze(run=run, cluster=cluster).sector
    assert sector.spin_order == "blocked" and abs(sector.sz) + sector.leak < 1e-10
    matrix = qshard.ci_matrix(run=run, electrons=(1, 1), cluster=cluster)
    assert abs(np.linalg.norm(matrix) - 1) < 1e-10
    with pytest.raises(qshard.InputError, match="has blocked spins"):
        qshard.analyze(run=run, spin_order="interleaved", cluster=cluster)
    with pytest.raises(qshard.InputError, match="different spin orbitals"):
        qshard.overlap(run, train("other", 1, spin_order="interleaved"), cluster=cluster)


def test_the_order_is_kept_unless_given_and_another_is_refused(train):
    start = {"200": 0.8, "020": -0.6}
    train("run", 1, spin_order="blocked", determinants=start)
    train("run", 2, determinants=start)
    train("run", 3, spin_order="blocked", determinants=start)
    with pytest.raises(qshard.InputError, match="has blocked spins"):
        train("run", 4, spin_order="interleaved", determinants=start)
    with pytest.raises(qshard.InputError, match="not 'blokked'"):
        train("mistyped", 1, spin_order="blokked")


def test_a_run_without_a_stored_order_goes_on_with_one_given(train, cluster, caplog):
    """Earlier releases stored this problem also when they were given the order."""
    train("run", 1)
    run = train("run", 2, spin_order="blocked")
    assert "did not store a spin order" in caplog.text
    assert qshard.analyze(run=run, spin_order="blocked", cluster=cluster).sector.leak < 1e-10


@pytest.mark.parametrize("operator", [OPERATOR, LIH])
def test_a_warm_start_of_the_same_circuit_inherits_the_order(operator, cluster, tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    asked = {"steps": 1, "cluster": cluster}
    qshard.train(CIRCUIT, operator, START, run=first, spin_order="blocked", **asked)
    for _ in range(2):
        status = qshard.train(CIRCUIT, operator, run=second, warm_start=first, **asked)
    assert status.energy == pytest.approx(chemistry.exact_energy(LIH), abs=0.01)
    assert qshard.analyze(run=second, cluster=cluster).sector.spin_order == "blocked"


def test_a_warm_start_of_a_circuit_in_the_other_order_does_not(train, cluster, tmp_path):
    first, circuit = (
        train("first", 1, spin_order="blocked"),
        uccsd(LIH),
    )
    qshard.train(circuit, LIH, run=tmp_path / "run", warm_start=first, steps=1, cluster=cluster)
    assert qshard.analyze(run=tmp_path / "run", cluster=cluster).sector.spin_order == "interleaved"


@pytest.mark.parametrize("order", ["blocked", "interleaved"])
@pytest.mark.parametrize("start", [None, {"200": 0.8, "020": -0.6}])
def test_equal_filled_qubits_do_not_hide_the_order_of_the_gates(order, start, cluster, tmp_path):
    molecule = LIH if start else replace(LIH, electrons=(1, 0), occupied=None, target=Target())
    first, second = tmp_path / "first", tmp_path / "second"
    asked = {"steps": 1, "cluster": cluster, "determinants": start}
    old = uccsd(molecule, "blocked")
    qshard.train(
        old, molecule, [0.1] * len(old.parameters), run=first, spin_order="blocked", **asked
    )
    new = parse_qasm(write_qasm(uccsd(molecule, order)))
    qshard.train(new, molecule, run=second, warm_start=first, **asked)
    sector = qshard.analyze(run=second, cluster=cluster).sector
    assert sector.spin_order == order and sector.leak < 1e-10


def pairs_of(order):
    """With three orbitals, they keep the spins in both orders."""
    circuit = uccsd(LIH, order)
    flips, (first, second) = circuit.gates[:2], circuit.gates[2:4]
    return [replace(circuit, gates=[*flips, *each]) for each in ([first], [second, first])]


@pytest.mark.parametrize("order", ["blocked", "interleaved"])
@pytest.mark.parametrize("start", [None, {"200": 0.6, "020": -0.8}])
def test_the_reference_tells_the_order_of_pair_excitations(order, start, cluster, tmp_path):
    first, second = tmp_path / "first", tmp_path / "second"
    asked = {"steps": 1, "cluster": cluster, "determinants": start}
    old, new = pairs_of("blocked")[0], pairs_of(order)[1]
    qshard.train(old, LIH, [0.1] * len(old.parameters), run=first, spin_order="blocked", **asked)
    qshard.train(new, LIH, run=second, warm_start=first, **asked)
    assert qshard.analyze(run=second, cluster=cluster).sector.spin_order == order


@pytest.mark.parametrize("order", ["blocked", "interleaved"])
def test_pair_excitations_in_the_other_order_get_a_warning(order, caplog):
    check_circuit_fits(pairs_of(order)[1], LIH, "interleaved")
    assert ("--spin-order blocked" in caplog.text) == (order == "blocked")


@pytest.mark.parametrize("read", ["blocked", "interleaved"])
@pytest.mark.parametrize("order", ["blocked", "interleaved"])
def test_determinants_do_not_hide_the_order_of_a_circuit(order, read, caplog):
    whole = uccsd(LIH, order)
    for circuit in whole, pairs_of(order)[1], replace(whole, gates=whole.gates[2:]):
        caplog.clear()
        start_for(LIH, {"200": 0.8, "020": -0.6}, circuit, read)
        assert (f"--spin-order {order}" in caplog.text) == (order != read)
