"""Training at the edges: tiny units, angles with a domain, and pools with nothing to give."""

import math

import numpy as np
import pytest
from numpy.testing import assert_allclose

import qshard
from qshard.chemistry import jordan_wigner
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.expression import call
from qshard.model.problem import Problem
from qshard.optimizers.method import alone, length_of
from qshard.optimizers.update import initial_state, update
from qshard.procedures.adapt import after_step
from qshard.rank.requests import Evaluate, Outcome
from qshard.storage.growth import Growth, Settling
from tests.support.operators import random_molecule
from tests.support.ranks import outcome_of

terms = qshard.PauliSum.from_terms
TILTED = terms([(1.0, "Z0"), (-0.8, "X0")])


def turned_by(angle, qubits=1):
    builder = qshard.CircuitBuilder(qubits)
    return builder.ry(angle(builder.parameter()), 0).build()


@pytest.fixture
def train(tmp_path, cluster):
    def trained(*arguments, **options):
        options = {"ranks": 1, "threads": 1, "cluster": cluster} | options
        return qshard.train(*arguments, run=tmp_path / "run", **options)

    return trained


@pytest.mark.parametrize("storage", ["full", "sector"])
@pytest.mark.parametrize("unit", [4.36e-18, 1e-13])
def test_a_molecule_in_a_large_unit_loses_no_term(storage, unit):
    rng = np.random.default_rng(0)
    operator, builder = jordan_wigner(random_molecule(rng, 7)), qshard.CircuitBuilder(14)
    for qubit in range(6):
        builder.x(qubit)
    for qubit in [*range(4, 12), *range(12)] * 2:
        builder.givens(builder.parameter(), qubit, qubit + 2)
    circuit, request = builder.build(), Evaluate(rng.normal(size=40), True)
    usual, scaled = (
        outcome_of(make_plan(Problem(circuit, each), 1, storage=storage), 1, request)
        for each in (operator, unit * operator)
    )
    found = np.array([scaled.energy, scaled.gradient_norm, *scaled.gradient]) / unit
    assert_allclose(found, [usual.energy, usual.gradient_norm, *usual.gradient], rtol=0, atol=1e-10)


@pytest.mark.parametrize("storage", ["full", "sector", "auto"])
def test_a_variance_in_a_large_unit_keeps_its_digits(storage):
    builder = qshard.CircuitBuilder(8).x(0).x(1)
    for qubit in range(7):
        builder.givens(0.3 + qubit, qubit, qubit + 1)
    operator = terms([(1.0, "Z2"), (0.7, "X1"), (0.4, "X2 X5"), (0.3, "X0 X1 X2 X3 X4 X5 X6")])
    state = reference.state(circuit := builder.build(), [])
    applied = reference.apply_terms(operator, state)
    wanted = np.vdot(applied, applied).real - np.vdot(state, applied).real ** 2
    plan = make_plan(Problem(circuit, 9e-24 * operator), 1, storage=storage)
    found = outcome_of(plan, 1, Evaluate(np.zeros(0), variance=True)).variance
    assert found / 9e-24**2 == pytest.approx(wanted, abs=1e-12)


def test_an_operator_in_a_large_unit_must_be_hermitian_too():
    with pytest.raises(qshard.InputError, match="not Hermitian"):
        terms([(1e-18, "Z0"), (1e-18j, "X0")])
    assert terms([(1e-18 + 1e-33j, "Z0")]).coefficients.tolist() == [1e-18]


@pytest.mark.parametrize("size", [0.0, 1e-300, 1e-100, 9e-24, 1e-15, 1.0, 1e12, 1e200])
def test_a_gradient_of_any_size_has_its_length(size):
    assert length_of(size * np.array([3.0, -4.0]), alone) == pytest.approx(5 * size, 1e-9, 0)


def test_a_tiny_gradient_is_not_taken_for_convergence(train):
    optimizer = {"name": "adam", "epsilon": 1e-31, "gradient_tolerance": 1e-29}
    status = train(turned_by(lambda a: a), 1e-23 * TILTED, [0.3], steps=5, optimizer=optimizer)
    assert (status.step, status.converged) == (5, False)


@pytest.mark.parametrize("settings", [{"schedule": "exponential"}, {"perturbation": 1e-200}])
def test_spsa_divides_by_nothing_that_has_underflowed(settings):
    settings = qshard.OptimizerSettings("spsa", decay_steps=1, **settings)
    state = initial_state(settings, np.array([0.3]))
    for step in range(1201, 1204):
        state = update(settings, state, step, math.cos(state.point[0]), None, 0, alone).state
    assert state.point.tolist() == [0.3]


@pytest.mark.parametrize(
    ("angle", "start", "optimizer", "ranks"),
    [
        (lambda a: 2 * call("asin", a), 0.5, {"name": "lbfgs"}, 1),
        (lambda a: 2 * call("asin", a), 0.1, {"name": "lbfgs", "history": 5}, 2),
        (lambda a: 3 - call("sqrt", a), 5.0, {"name": "lbfgs", "learning_rate": 5.0}, 2),
    ],
)
def test_a_trial_outside_an_angles_domain_ends_no_run(angle, start, optimizer, ranks, train):
    circuit = turned_by(angle, 8)
    status = train(circuit, TILTED, [start], steps=100, optimizer=optimizer, ranks=ranks)
    assert status.converged and status.energy == pytest.approx(-math.hypot(1, 0.8), abs=1e-10)
    assert reference.expectation(circuit, TILTED, status.params) == pytest.approx(status.energy)


def test_a_probe_outside_an_angles_domain_ends_no_run(train):
    circuit, optimizer = turned_by(lambda a: call("sqrt", a)), {"name": "spsa"}
    status = train(circuit, TILTED, [1e-4], steps=12, optimizer=optimizer)
    assert status.step == 12 and status.energy < reference.expectation(circuit, TILTED, [1e-4])


def test_a_step_that_was_begun_after_the_last_one_cannot_fail_the_run(train):
    """A lone rank runs ahead. Step 2 meets the tolerance, and step 3 lies beyond the domain."""
    optimizer = {"name": "sgd", "learning_rate": 0.15, "energy_tolerance": 9.0, "patience": 1}
    circuit = turned_by(lambda a: 2 * call("asin", a))
    status = train(circuit, terms([(1.0, "Z0")]), [0.5], steps=50, optimizer=optimizer)
    assert (status.state, status.step, status.converged) == ("done", 2, True)


def test_a_circuit_is_trained_to_the_end_though_its_pool_gives_nothing(train):
    builder = qshard.CircuitBuilder(3)
    for qubit in range(3):
        builder.ry(builder.parameter(), qubit)
    field = terms([(1.0, f"Z{qubit}") for qubit in range(3)])
    optimizer = {"name": "lbfgs", "gradient_tolerance": 1e-8}
    status = train(
        builder.build(), field, [2.0] * 3, steps=200, pool=["X0 X1"], optimizer=optimizer
    )
    assert status.converged and status.energy == pytest.approx(-3, abs=1e-12)


@pytest.mark.parametrize(
    ("gain", "slope", "ends"), [(1e-7, 1e-4, True), (1e-5, 1e-4, False), (1e-7, 0.1, False)]
)
def test_the_last_training_ends_once_it_is_level_and_gains_too_little(gain, slope, ends):
    growth, due = Growth(settling=Settling(least_gain=2e-5, steepest=1e-2, energy=0.0)), []
    for step in range(1, 26):
        outcome = Outcome(energy=-gain * step, gradient_norm=slope)
        growth = after_step(growth, -gain * (step - 1), outcome)
        due.append(growth.is_due)
    assert due == [False] * 24 + [ends] and growth.has_converged == ends


def test_a_circuit_goes_on_growing_after_a_replan(train, tmp_path, cluster):
    """Its start is complex alone, and real when it is lowered together with its generators."""
    builder = qshard.CircuitBuilder(8).single_excitation(-2.0, 5, 0).single_excitation(1.3, 2, 3)
    builder.single_excitation(0.7, 1, 3).s(1).single_excitation(0.9, 2, 4).swap(5, 3)
    fields = 1.66, 0.96, 0.51, 1.76, 1.02, 1.71, 1.23, 1.69
    ising = terms([(-1.0, f"Z{k} Z{k + 1}") for k in range(7)])
    ising += terms([(-field, f"X{k}") for k, field in enumerate(fields)])
    pool = [f"Z{p} Y{q}" for p in range(8) for q in range(8) if p != q]
    train(builder.build(), ising, steps=2, pool=pool, limits={"batch": 2})
    status = qshard.resume(tmp_path / "run", steps=14, replan=True, cluster=cluster)
    circuit, params = qshard.trained_circuit(tmp_path / "run", cluster=cluster)
    assert status.step == 14 and status.round > 2
    assert reference.expectation(circuit, ising, params) == pytest.approx(status.energy, abs=1e-10)


@pytest.mark.parametrize("opening", ["gphase", "id", "rz", "rx"])
def test_determinants_replace_a_reference_or_refuse_it(opening, cluster):
    builder = qshard.CircuitBuilder(4)
    {
        "gphase": lambda: builder.gphase(0.3).x(0).x(1),
        "id": lambda: builder.id(2).x(0).gphase(0.3).x(1),
        "rz": lambda: builder.rz(0.3, 0).x(0).x(1),
        "rx": lambda: builder.rx(math.pi, 0).rx(math.pi, 1),
    }[opening]()
    circuit = builder.double_excitation(builder.parameter(), 0, 1, 2, 3).build()
    asked = {"determinants": {"20": 0.8, "02": -0.6}, "cluster": cluster}
    if opening in ("rz", "rx"):
        with pytest.raises(qshard.InputError, match="one X gate for each electron"):
            qshard.evaluate(circuit, terms([(1.0, "Z0")]), **asked)
    else:
        found = qshard.evaluate(circuit, terms([(1.0, "Z0")]), **asked)
        assert found.energy == pytest.approx(0.36 - 0.64, abs=1e-12)
