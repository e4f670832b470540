"""Training leaves a start without a slope, in a fixed way, and says so."""

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.api.in_process.sector import SmallSector
from qshard.api.in_process.training import trained
from qshard.model.problem import Problem
from qshard.optimizers.method import alone
from qshard.optimizers.update import initial_state, update

Z = qshard.PauliSum.from_terms([(1.0, "Z0")])
OPTIMIZERS = [
    {"name": "lbfgs"},
    {"name": "lbfgs", "history": 5},
    {"name": "adam", "learning_rate": 0.2, "momentum": 0.5, "gradient_tolerance": 1e-3},
    {"name": "sgd", "learning_rate": 0.5, "energy_tolerance": 1e-9},
    {"name": "spsa", "learning_rate": 1.0},
]


@pytest.fixture
def where(tmp_path, cluster):
    return {"run": tmp_path / "run", "cluster": cluster, "threads": 1}


def circuit_of(gates, parameters="a", qubits=1):
    inputs = "".join(f"input float {name}; " for name in parameters)
    return qshard.formats.parse_qasm(f'include "stdgates.inc"; {inputs} qubit[{qubits}] q; {gates}')


def notices(where):
    events = qshard.history(where["run"], cluster=where["cluster"])
    return [each for each in events if getattr(each, "kind", "") == "stationary"]


def energies(where):
    events = qshard.history(where["run"], cluster=where["cluster"])
    return [each.energy for each in events if hasattr(each, "accepted")]


def layered_hydrogen():
    """Hartree-Fock under `ry` and `cz`, where every derivative is 0."""
    names = [f"t{k}" for k in range(12)]
    turns = ["".join(f"ry(t{4 * n + k}) q[{k}]; " for k in range(4)) for n in range(3)]
    gates = "x q[0]; x q[1]; " + "cz q[0], q[1]; cz q[1], q[2]; cz q[2], q[3]; ".join(turns)
    return circuit_of(gates, names, 4), qshard.load_molecule("H 0 0 0; H 0 0 2.5")


@pytest.mark.parametrize("optimizer", OPTIMIZERS)
def test_a_training_from_a_maximum_does_not_stop_there(optimizer, where, caplog):
    found = qshard.train(circuit_of("ry(a) q;"), Z, optimizer=optimizer, steps=45, **where)
    assert found.energy == pytest.approx(-1, abs=1e-4)
    assert len(notices(where)) == caplog.text.count("The start is stationary") == 1


@pytest.mark.parametrize(("gates", "start"), [("ry(a - 0.3) q;", 0.3), ("ry(a + 1e-8) q;", 0.0)])
def test_a_maximum_is_left_wherever_it_lies_and_also_if_it_is_rounded(gates, start, where):
    optimizer = {"name": "lbfgs", "gradient_tolerance": 1e-6}
    found = qshard.train(circuit_of(gates), Z, [start], optimizer=optimizer, steps=40, **where)
    assert found.converged and found.energy == pytest.approx(-1, abs=1e-10)


def test_stretched_hydrogen_leaves_hartree_fock(where):
    found = qshard.train(*layered_hydrogen(), optimizer="lbfgs", steps=60, **where)
    assert found.energy < -0.93


@pytest.mark.parametrize("optimizer", ["lbfgs", "adam", "spsa"])
@pytest.mark.parametrize("is_maximum", [False, True])
def test_the_move_has_the_same_bits_after_a_resume_on_other_ranks(optimizer, is_maximum, where):
    problem, options = layered_hydrogen(), {"optimizer": optimizer, "ranks": 2}
    if is_maximum:  # Only there do five steps get below the start, and so change the result.
        problem = problem[0], qshard.PauliSum.from_terms([(-1.0, "Z0"), (1.0, "Z3")])
    other = where | {"run": where["run"].with_name("whole")}
    whole = qshard.train(*problem, steps=5, **options, **other)
    qshard.train(*problem, steps=1, **options, **where)
    for steps in 2, 3, 5:
        parts = qshard.resume(steps=steps, ranks=1, **where)
    assert whole.params.any() == is_maximum and parts.params.tobytes() == whole.params.tobytes()
    assert energies(where) == energies(other) and energies(where)[-1] != energies(where)[0]
    assert len(notices(where)) == 1


def test_a_start_at_a_minimum_is_found_again(where):
    found = qshard.train(circuit_of("ry(a) q;"), Z, [np.pi], optimizer="lbfgs", steps=40, **where)
    assert found.converged and found.energy == pytest.approx(-1, abs=1e-12)


@pytest.mark.parametrize("optimizer", ["adam", "sgd", "spsa", "lbfgs"])
def test_a_run_from_a_minimum_never_ends_above_it(optimizer, where):
    found = qshard.train(circuit_of("ry(a) q;"), Z, [np.pi], optimizer=optimizer, steps=4, **where)
    for each in found, qshard.resume(steps=10, **where):
        assert each.energy == -1 and each.params.tolist() == [np.pi] and notices(where)
    assert qshard.analyze(**where).energy == -1


def test_an_iterate_below_the_start_replaces_it_for_good(where):
    optimizer = {"name": "adam", "learning_rate": 0.5}
    found = qshard.train(circuit_of("ry(a) q;"), Z, optimizer=optimizer, steps=12, **where)
    assert found.energy == energies(where)[-1] > min(energies(where))


def test_a_trained_minimum_is_not_left(where):
    optimizer = {"name": "lbfgs", "gradient_tolerance": 1e-6}
    circuit = circuit_of("ry(a + 1) q;")
    found = qshard.train(circuit, Z, [np.pi - 1 + 1e-9], optimizer=optimizer, steps=9, **where)
    assert found.converged and found.step == 1 and not notices(where)


@pytest.mark.parametrize(
    ("start", "parameters", "terms"),
    [
        ("", "", [(1.0, "Z0"), (1.0, "Z1")]),
        ("rz(a) q[0];", "a", [(1.0, "Z0"), (1.0, "Z1")]),
        ("x q[1]; h q;", "", [(-1.0, "X0"), (-1.0, "X1")]),
    ],
)
def test_adapt_leaves_an_excited_eigenstate(start, parameters, terms, where):
    pool = circuit_of("ry(a) q[0]; ry(b) q[1];", "ab", 2)
    operator = qshard.PauliSum.from_terms(terms)
    found = qshard.train(circuit_of(start, parameters, 2), operator, pool=pool, steps=80, **where)
    assert found.converged and found.energy == pytest.approx(-2, abs=1e-6)
    assert notices(where)


def test_adapt_takes_first_the_generators_that_lead_down(where):
    operator = qshard.PauliSum.from_terms([(-0.1, "Z0"), (-1.0, "Z1"), (0.5, "Z2")])
    pool = circuit_of("rz(a) q[0]; ry(b) q[0]; ry(c) q[1]; ry(d) q[2];", "abcd", 3)
    options = {"pool": pool, "limits": {"batch": 1}, "steps": 60}
    found = qshard.train(circuit_of("", "", 3), operator, **options, **where)
    assert found.energy == pytest.approx(-1.6, abs=1e-6)


def test_a_training_in_this_process_leaves_its_start_too():
    circuit = qshard.chemistry.build_ansatz("uccsd", layered_hydrogen()[1], amplitudes="zero")
    numbers = qshard.PauliSum.from_terms([(-1.0, "Z0"), (-1.0, "Z1")])
    sector = SmallSector.of(circuit.circuit, [numbers], None, "interleaved")
    settings = qshard.OptimizerSettings("lbfgs")
    found = trained(sector, Problem(circuit.circuit, numbers), circuit.params, settings, 50)
    psi = sector.state(sector.circuit, found.params)
    assert psi.ravel() @ sector.matrix(numbers).times(psi).ravel() == pytest.approx(-2, abs=1e-9)


def test_the_parameters_that_choose_one_of_several_starts_stay(where):
    """Three singlets span their space, so no gate changes their mean."""
    found = qshard.solve("H 0 0 0; H 0 0 0.74", states=3, ansatz="uccsd", steps=3, **where)
    assert notices(where) and found.energies == pytest.approx(found.exact_energies, abs=1e-2)
    (first, *_) = where["cluster"].client.problem(found.snapshot).starts
    assert found.status.params[: len(first)].tolist() == list(first)


def test_probes_that_an_earlier_release_began_keep_their_bits():
    state = initial_state(settings := qshard.OptimizerSettings("spsa"), np.zeros(4))
    state = replace(update(settings, state, 1, 1.0, None, 0, alone).state, start=None)
    for step in 2, 3:
        state = update(settings, state, step, 0.9, None, 0, alone).state
    assert not state.point.any()
