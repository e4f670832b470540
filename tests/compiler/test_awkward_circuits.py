"""Circuits whose form invites a rewrite that would cost their accuracy."""

import math
from fractions import Fraction
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_allclose

import qshard
from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.chemistry import jordan_wigner
from qshard.cluster.client.submission import plan_at
from qshard.compiler import miscompiled
from qshard.compiler.lowering.angles import AngleTable
from qshard.compiler.lowering.lower import lower
from qshard.compiler.planner import Planner, make_plan
from qshard.model import reference
from qshard.model.expression import call
from qshard.model.problem import Problem
from qshard.model.tape import AngleTape
from qshard.rank.requests import Evaluate
from tests.support.lowered import run_lowered
from tests.support.operators import random_molecule
from tests.support.ranks import outcome_of

Z = qshard.PauliSum.from_terms([(1.0, "Z0")])


@pytest.fixture(scope="module")
def cluster():
    with qshard.Connection() as connection:
        yield connection


def with_controlled_constant(value=1):
    builder = qshard.CircuitBuilder(2).h(1).rx(0.6, 0)
    builder.pauli_rotation(0.9, paulis="", controls={0: value})
    return builder.cx(0, 1).ry(0.4, 0).cx(1, 0).h(0).build()


@pytest.mark.parametrize("value", [0, 1])
def test_a_controlled_constant_term_is_a_phase(value):
    circuit = with_controlled_constant(value)
    found = run_lowered(lower(circuit))
    assert_allclose(found, reference.state(circuit, []), rtol=0, atol=1e-14)


def test_no_old_plan_of_such_a_term_is_trusted_whatever_its_angles():
    problem, plain = (
        Problem(with_controlled_constant(), Z),
        Problem(qshard.CircuitBuilder(2).h(0).build(), Z),
    )

    def is_refused(problem, version):
        plan = replace(make_plan(problem, 1), planner_version=version)
        return miscompiled.is_miscompiled(problem, codec.encode(plan))

    assert [is_refused(problem, version) for version in (1, 2, 3)] == [True, True, False]
    assert not is_refused(plain, 2)


def test_a_run_with_a_miscompiled_plan_goes_on_only_after_a_replan(tmp_path, monkeypatch):
    builder = qshard.CircuitBuilder.from_circuit(with_controlled_constant())
    circuit, run = builder.ry(builder.parameter(), 0).build(), tmp_path / "run"
    plan = make_plan(Problem(circuit, Z), 1)
    wrong = replace(plan, planner_version=2, angles=(1.5, *plan.angles[1:]))
    with monkeypatch.context() as patch, pytest.raises(qshard.InputError, match="--replan"):
        patch.setattr("qshard.forecast.sizing.plan_for_job", lambda *_, **__: wrong)
        qshard.train(circuit, Z, [0.3], run=run, steps=2, ranks=1)
    status = qshard.resume(run, replan=True)
    wanted = reference.expectation(circuit, Z, status.params)
    assert status.step == 2 and status.energy == pytest.approx(wanted, abs=1e-12)


@pytest.mark.parametrize("options", [{}, {"storage": "full"}], ids=["hasty", "searched"])
@pytest.mark.parametrize("form", ["constant", "difference", "quarter turns", "flat"])
def test_a_small_angle_between_large_numbers_keeps_its_digits(form, options, cluster):
    rate, centre, detuning = 0.0628, 12_642_812_118.0, 27.25
    builder = qshard.CircuitBuilder(2)
    phi, f, f0 = (builder.parameter() for _ in range(3))
    angle = {
        "constant": phi + rate * (f - centre),
        "difference": phi + rate * (f - f0),
        "quarter turns": 2 * math.pi + rate * (f - f0) + phi,
        "flat": f - centre + phi,
    }[form]
    rate = 1.0 if form == "flat" else rate
    circuit = builder.h(0).p(angle, 0).h(0).cx(0, 1).build()
    exact = float(Fraction(0.3) + Fraction(rate) * Fraction(detuning))
    params = [0.3, centre + detuning, centre]
    found = qshard.evaluate(circuit, Z, params, gradient=True, cluster=cluster, **options)
    wanted = math.cos(exact), -math.sin(exact), -rate * math.sin(exact)
    assert_allclose([found.energy, *found.gradient[:2]], wanted, rtol=0, atol=1e-13)
    state = qshard.simulate(circuit, params, amplitudes=[0], cluster=cluster, **options)
    assert abs(state.amplitudes[0] - (1 + np.exp(1j * exact)) / 2) < 1e-13


@pytest.mark.parametrize("options", [{}, {"storage": "full"}], ids=["hasty", "searched"])
@pytest.mark.parametrize("harmonic", [2, 3, 7])
def test_a_sum_that_is_exact_as_written_stays_exact(harmonic, options, cluster):
    builder, frequency = qshard.CircuitBuilder(1), 12_642_812_118.0
    circuit = builder.ry(harmonic * builder.parameter() - builder.parameter(), 0).build()
    params = [frequency, harmonic * frequency - 1]
    found = qshard.evaluate(circuit, Z, params, cluster=cluster, **options)
    assert found.energy == pytest.approx(math.cos(1), abs=1e-13)


def test_a_long_global_phase_uses_none_of_the_budget():
    """A transpiler sums one of any size, and strict lowering could cost its circuit the sector."""
    builder = qshard.CircuitBuilder(2).x(0)
    a, b = builder.parameter(), builder.parameter()
    circuit = builder.gphase(0.35 * a - b + 2e5).givens(a, 0, 1).build()
    lowered = lower(circuit)
    assert lowered.drift == ()
    wanted = reference.state(circuit, [0.3, 0.4])
    assert_allclose(run_lowered(lowered, [0.3, 0.4]), wanted, rtol=0, atol=1e-13)


@pytest.mark.parametrize("weight", [1e-310, 1e-305, 5e-324])
def test_a_tiny_first_weight_overflows_nothing(weight):
    builder = qshard.CircuitBuilder(1)
    a, b = builder.parameter(), builder.parameter()
    circuit = builder.ry(weight * a + b, 0).rz(weight * a + 0.5, 0).build()
    found = run_lowered(lower(circuit), [0.2, 4000.0])
    assert_allclose(found, reference.state(circuit, [0.2, 4000.0]), rtol=0, atol=1e-13)


@pytest.mark.parametrize("value", [math.pi, 6.1, 1000.1])
def test_the_global_phase_of_many_equal_angles_does_not_drift(value):
    builder = qshard.CircuitBuilder(1)
    for _ in range(4096):
        builder.p(builder.parameter(), 0)
    (phase,) = AngleTape([lower(builder.build()).phase], 4096).values(np.full(4096, value))
    assert abs(np.exp(1j * phase) - np.exp(2048j * value)) < 1e-11


def test_a_long_run_of_constant_matrices_stays_unitary():
    c, s = (round(each(0.105), 15) for each in (math.cos, math.sin))
    step = [[c, 0, 0, -s], [0, c, -s, 0], [0, s, c, 0], [s, 0, 0, c]]
    circuit = qshard.CircuitBuilder(2).unitary(0, 1, matrix=step).build()
    circuit.gates *= 3000
    assert abs(np.linalg.norm(run_lowered(lower(circuit))) - 1) < 1e-14


def nearly_conserving():
    builder = qshard.CircuitBuilder(8).x(2)
    time = builder.parameter()
    return builder.rxx(time, 0, 1).ryy((1 - 2e-13) * time, 0, 1).givens(0.3, 1, 2).build()


@pytest.mark.parametrize("options", [{"storage": "full"}, {"ranks": 2}])
def test_a_tiny_leak_is_kept_where_a_large_angle_makes_it_matter(options, cluster, tmp_path):
    circuit = nearly_conserving()
    assert lower(circuit).counted_qubits == 8
    for time, run in (1.0, None), (1e5, None), (2.0, None), (1e5, tmp_path / "run"):
        asked = {"amplitudes": range(8), "cluster": cluster, "run": run}
        found = qshard.simulate(circuit, [time], **asked, **options).amplitudes
        wanted = reference.state(circuit, [time])[:8]
        assert_allclose([found[k] for k in range(8)], wanted, rtol=0, atol=2.1e-11)


@pytest.mark.parametrize(("value", "is_strict"), [(4.0, False), (1e10, True), (-1.0, True)])
def test_a_run_gets_a_strict_plan_unless_its_next_point_is_known_to_need_none(value, is_strict):
    builder = qshard.CircuitBuilder(2)
    time = call("sqrt", builder.parameter())
    problem = Problem(builder.rxx(time, 0, 1).ryy((1 - 2e-13) * time, 0, 1).build())

    def plan(gradient, strict):
        return codec.encode(Planner(problem, gradient=gradient, strict=strict).plan(1))

    assert (
        codec.decode(plan_at("simulate", np.array([value]), plan, None), Plan).strict == is_strict
    )


def gradient_error(circuit, operator, params):
    plan = make_plan(Problem(circuit, operator), 1)
    found = outcome_of(plan, 1, Evaluate(np.array(params), True)).gradient
    return abs(found - reference.gradient(circuit, operator, params)).max()


@pytest.mark.parametrize(("factor", "leak"), [(30, 3e-12), (1000, 3e-12), (1000, 9e-14)])
def test_removed_rounding_does_not_show_in_the_derivative_by_a_large_factor(factor, leak):
    builder = qshard.CircuitBuilder(2)
    circuit = builder.x(0).givens(factor * builder.parameter(), 0, 1).rx(leak, 0).build()
    operator = qshard.PauliSum.from_terms([(1.0, each) for each in ("Y0", "Y0 Z1", "Z0 Y1", "Y1")])
    assert gradient_error(circuit, operator, [0.3 / factor]) < 1e-10


def excited_by(function, leak):
    builder = qshard.CircuitBuilder(2)
    return builder.x(0).givens(function(builder.parameter()), 0, 1).rx(leak, 0).build()


ACROSS_SECTORS = qshard.PauliSum.from_terms([(1.0, p) for p in ("Y0", "Y0 Z1", "Z0 Y1", "Y1")])
STEEP = {
    "root": (partial(call, "sqrt"), 1e-6),
    "logarithm": (partial(call, "log"), 1e-3),
    "square": (lambda t: t * t, 400.5),
}


@pytest.mark.parametrize("name", STEEP)
def test_removed_rounding_does_not_show_in_the_derivative_of_a_steep_function(name, cluster):
    function, value = STEEP[name]
    circuit = excited_by(function, 3e-12)
    assert lower(circuit).rounding > 0
    asked = {"gradient": True, "ranks": 2, "cluster": cluster}
    found = qshard.evaluate(circuit, ACROSS_SECTORS, [value], **asked).gradient
    assert_allclose(found, reference.gradient(circuit, ACROSS_SECTORS, [value]), rtol=0, atol=1e-10)


def test_a_plan_is_kept_at_gentle_slopes_and_kinks_and_refuses_steep_ones():
    plan = make_plan(Problem(excited_by(partial(call, "sqrt"), 3e-12), Z), 1, storage="sector")
    assert outcome_of(plan, 1, Evaluate(np.array([0.04]), True)).gradient[0] != 0
    assert outcome_of(plan, 1, Evaluate(np.array([0.0]))).energy == pytest.approx(-1)
    with pytest.raises(qshard.InputError, match="--replan"):
        outcome_of(plan, 1, Evaluate(np.array([1e-6]), True))


@pytest.mark.parametrize("function", [lambda t: 3000 * t, lambda t: call("atan", 3000 * t)])
def test_a_hamiltonians_residue_does_not_show_in_a_steep_derivative(function, cluster):
    molecule = random_molecule(np.random.default_rng(0), 7)
    operator = jordan_wigner(molecule) + qshard.PauliSum.from_terms([(2e-13, "X0 X1 X2 X3")])

    def ladder(function):
        builder = qshard.CircuitBuilder(14)
        return builder.ry(function(builder.parameter()), 0).cx(0, 1).cx(1, 2).cx(2, 3).build()

    assert make_plan(Problem(ladder(lambda t: t), operator), 2).cleanup > 1e-13
    asked = {"gradient": True, "ranks": 2, "storage": "full", "cluster": cluster}
    found = qshard.evaluate(ladder(function), operator, [0.0], **asked).gradient
    assert found[0] == pytest.approx(3000 * 2e-13, abs=1e-10)


def test_an_error_that_is_no_number_is_not_rounded_away():
    table = AngleTable()
    assert not table.may_round(np.nan) and not table.may_round(1.0)


def test_a_plan_refuses_angles_at_which_its_removed_rounding_would_show():
    plan = make_plan(Problem(nearly_conserving(), Z), 1, storage="sector")
    assert outcome_of(plan, 1, Evaluate(np.array([6.0]))).energy == pytest.approx(1, abs=1e-12)
    with pytest.raises(qshard.InputError, match="--replan"):
        outcome_of(plan, 1, Evaluate(np.array([1e5])))


@pytest.mark.parametrize("spins", [(range(12), range(12, 24)), (range(0, 24, 2), range(1, 24, 2))])
def test_a_frozen_core_does_not_enlarge_the_sector(spins):
    builder = qshard.CircuitBuilder(24)
    for qubit in (*spins[0][:11], *spins[1][:11]):
        builder.x(qubit)
    for spin in spins:
        for qubit in spin[5:11]:
            builder.givens(builder.parameter(), qubit, spin[11])
    circuit = builder.build()
    plain, measured = (make_plan(Problem(circuit, h), 1, storage="sector") for h in (None, Z))
    assert plain.shape.sector.size <= measured.shape.sector.size
