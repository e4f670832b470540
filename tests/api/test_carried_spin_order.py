"""Circuits and parameters that qshard makes carry their spin order, and are read in no other."""

import copy
import pickle

import autograd
import numpy as np
import pytest

import qshard
from qshard.chemistry import jordan_wigner
from qshard.formats import read_params, write_params

H4 = qshard.load_molecule("H 0 0 0; H 0 0 1; H 0 0 2; H 0 0 3.1")
LAYERED = qshard.parse_qasm(
    'include "stdgates.inc"; input array[float, 8] t; qubit[8] q;'
    "for int k in [0:7] { ry(t[k]) q[k]; } cz q[0:3], q[4:7];"
)
START = np.linspace(0.9, 2.1, 8)
OTHER = {"blocked": "interleaved", "interleaved": "blocked"}
TWO_ORDERS = "the spin order is .* for .*, but .* for"


@pytest.fixture(params=OTHER)
def order(request):
    return request.param


@pytest.fixture
def trained(order, cluster, tmp_path):
    """Neither its gates nor its state show an order."""
    settings = {"steps": 1, "spin_order": order, "cluster": cluster}
    return qshard.train(LAYERED, H4, START, run=tmp_path / "run", **settings)


def test_a_run_s_results_are_read_in_its_order(trained, order, cluster, tmp_path):
    circuit, values = qshard.trained_circuit(tmp_path / "run", cluster=cluster)
    (file := tmp_path / "params.txt").write_text(write_params(values))
    status = qshard.status(tmp_path / "run", cluster=cluster)
    plain = values.copy()
    points = [(LAYERED, each) for each in (trained.params, status.params, values, file)]
    circuits = circuit, qshard.parse_qasm(qshard.write_qasm(circuit))
    for point in [*points, *((each, plain) for each in circuits), (LAYERED.bind(values), None)]:
        found = qshard.evaluate(point[0], H4, point[1], cluster=cluster)
        assert found.energy == pytest.approx(trained.energy, abs=1e-10)
        with pytest.raises(qshard.InputError, match=TWO_ORDERS):
            qshard.evaluate(point[0], H4, point[1], spin_order=OTHER[order], cluster=cluster)
    other = qshard.evaluate(LAYERED, H4, plain, spin_order=OTHER[order], cluster=cluster)
    assert abs(other.energy - trained.energy) > 1e-3


def test_every_call_refuses_the_other_order(trained, order, cluster, tmp_path):
    values, other = trained.params, {"spin_order": OTHER[order], "cluster": cluster}
    new, marked = {"run": tmp_path / "new", "steps": 1}, LAYERED.with_spin_order(OTHER[order])
    pool = qshard.build_pool("fermionic", H4, OTHER[order])
    for call in (
        lambda: qshard.train(LAYERED, H4, values, **new, **other),
        lambda: qshard.train(LAYERED, H4, values, pool=pool, cluster=cluster, **new),
        lambda: qshard.analyze(LAYERED, None, values, **other),
        lambda: qshard.ci_matrix(LAYERED, H4, values, **other),
        lambda: qshard.transition((LAYERED, values), (LAYERED, START), **other),
        lambda: qshard.simulate(marked, values, cluster=cluster),
        lambda: qshard.plan(marked, H4, spin_order=order),
        lambda: qshard.start_from({"2200": 1}, marked, order),
        lambda: marked.compose(LAYERED.bind(values).inverse()),
    ):
        with pytest.raises(qshard.InputError, match=TWO_ORDERS):
            call()
    with pytest.raises(qshard.InputError, match=f"has {order} spins and the other"):
        qshard.overlap((LAYERED, values), (marked, START), cluster=cluster)
    with pytest.raises(qshard.InputError, match=f"are for {order} spin order"):
        qshard.train(LAYERED, H4, warm_start=tmp_path / "run", **new, **other)


def test_a_new_run_takes_the_order_of_its_parameters(trained, order, cluster, tmp_path):
    for name, operator in ("molecule", H4), ("terms", jordan_wigner(H4, order)):
        run = tmp_path / name
        again = qshard.train(LAYERED, operator, trained.params, run=run, steps=1, cluster=cluster)
        assert again.spin_order == order
        assert again.energy == pytest.approx(trained.energy, abs=1e-10)


def test_the_values_are_a_plain_array(trained, order):
    values = trained.params
    assert type(values) is np.ndarray and b"qshard" not in pickle.dumps(values)
    np.testing.assert_array_equal(autograd.grad(lambda x: x @ x)(values), 2 * values)
    statuses = copy.deepcopy(trained), pickle.loads(pickle.dumps(trained))
    kept = np.asarray(values), values[:4], *(each.params for each in statuses)
    assert all(write_params(each).startswith(f"# spin_order={order}\n") for each in kept)


@pytest.mark.parametrize("name", ["uccsd", "hardware-efficient", "adapt"])
def test_an_ansatz_and_its_copies_carry_their_order(name, order):
    circuit = qshard.build_ansatz(name, H4, order).circuit
    copies = copy.copy(circuit), copy.deepcopy(circuit), pickle.loads(pickle.dumps(circuit))
    copies += (qshard.CircuitBuilder.from_circuit(circuit).x(0).build(),)
    assert {each.spin_order for each in (circuit, circuit.inverse(), *copies)} == {order}
    assert circuit.compose(circuit, range(8, 16)).spin_order is None


def test_a_start_carries_an_order_only_if_it_names_orbitals():
    assert qshard.start_from({"2200": 0.8, "2020": 0.6}, LAYERED).spin_order == "interleaved"
    assert qshard.start_from({"00001111": 0.8, "00110011": 0.6}, LAYERED).spin_order is None


def test_parameters_do_not_overrule_what_the_gates_show(trained, order, cluster):
    reference = qshard.build_ansatz("adapt", H4, OTHER[order]).circuit.with_spin_order(None)
    with pytest.raises(qshard.InputError, match=f"seems to be in {OTHER[order]}"):
        qshard.evaluate(reference.compose(LAYERED), H4, trained.params, cluster=cluster)


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("# spin_order=qiskit", "not 'qiskit'"),
        ("# spin_order=blocked\n# spin_order=interleaved", "but"),
    ],
)
def test_a_recorded_order_must_be_one_order(text, cause, tmp_path):
    (file := tmp_path / "params.txt").write_text(f"{text}\n0.5\n")
    with pytest.raises(qshard.InputError, match=f"params.txt: .*{cause}"):
        read_params(file)
