"""Each kind of residue meets each multiplier, so that removing it would show by 2e-10 or more."""

import math

import numpy as np
import pytest

import qshard
from qshard.compiler.planner import Planner
from qshard.model.expression import call
from qshard.model.problem import Problem
from tests.support.operators import random_molecule

PROMISED = 6e-11
TILT = 9e-14
"""By which qubit 4 ends up turned about Y."""


def one_turn(builder):
    """Without it the qubit never flips, which conserves a count."""
    builder.ry(TILT, 4)


def many_turns(builder):
    """Each looks like the rounding of a quarter turn. Without them, the circuit is real."""
    for _ in range(100):
        builder.cz(4, 5).rx(math.pi / 2, 4).rz(TILT / 100, 4).rx(-math.pi / 2, 4)
    builder.rx(1e-15, 6)


def in_an_opening(builder):
    builder.ry(TILT, 4).ry(0.7, 2).cx(2, 3).cx(2, 0).cx(2, 1)


RESIDUES = [one_turn, many_turns, in_an_opening]


def tilted(residue, uses=1, angle=lambda t: t):
    builder = qshard.CircuitBuilder(8).x(0).x(1)
    residue(builder)
    shared = angle(builder.parameter())
    for _ in range(uses):
        builder.rz(shared, 4).fermionic_double(0.3, 0, 1, 6, 7).cz(4, 5)
    return builder.build()


def on_4(**sizes):
    return qshard.PauliSum.from_terms([(size, f"{letter}4") for letter, size in sizes.items()])


def slope(circuit, operator, at, **where):
    return qshard.evaluate(circuit, operator, [at], gradient=True, **where).gradient[0]


def value(circuit, loss, **where):
    return qshard.evaluate(circuit, loss, [0.0], **where).energy


def by_size(residue, **where):
    return value(tilted(residue), on_4(X=3000), **where)


def by_uses(residue, **where):
    return slope(tilted(residue, 600), on_4(Y=5), 0.0, **where)


def by_steep_uses(residue, **where):
    circuit, at = tilted(residue, 10, lambda t: call("sqrt", t)), 120.0**-2
    return slope(circuit, on_4(Y=5), at, **where) / math.cos(10 / 120)


def by_energy_weight(residue, **where):
    return value(tilted(residue), qshard.Loss(on_4(X=1), energy=3000), **where)


def by_weight_and_uses(residue, **where):
    return slope(tilted(residue, 30), qshard.Loss(on_4(Y=1), energy=100), 0.0, **where)


def by_variance_weight(residue, **where):
    """The variance of X + Z is 1 less twice the tilt."""
    loss = qshard.Loss(on_4(X=1, Z=1), energy=0, variance=1500)
    return 1500 - value(tilted(residue), loss, **where)


def by_variance(residue, **where):
    size = math.sqrt(1500)
    found = qshard.analyze(tilted(residue), on_4(X=size, Z=size), [0.0], variance=True, **where)
    return 1500 - found.variance


def by_fidelity_weight(residue, **where):
    plain = tilted(residue).bind([0.0]).compose(qshard.CircuitBuilder(8).ry(-TILT, 4).h(4).build())
    return value(tilted(residue), qshard.Loss(fidelities=[(6000.0, (plain, []))]), **where) - 3000


MULTIPLIERS = [
    *(by_size, by_uses, by_steep_uses, by_energy_weight, by_weight_and_uses),
    *(by_variance_weight, by_variance, by_fidelity_weight),
]


@pytest.mark.parametrize("storage", ["auto", "full"])
@pytest.mark.parametrize("multiplied", MULTIPLIERS)
@pytest.mark.parametrize("residue", RESIDUES)
def test_a_circuit_s_residue_shows(residue, multiplied, storage, cluster):
    # One rank would take so tiny a circuit as it is written.
    found = multiplied(residue, ranks=2, storage=storage, cluster=cluster)
    assert abs(found) == pytest.approx(3000 * TILT, abs=PROMISED, rel=0)


@pytest.mark.parametrize("residue", RESIDUES)
def test_without_a_multiplier_it_is_removed(residue):
    lowered = Planner(Problem(tilted(residue), on_4(X=1))).circuit
    assert lowered.rounding > 0 and lowered.counted_qubits == 8


def test_the_weights_of_stored_runs_count(cluster, tmp_path):
    given = tilted(one_turn), qshard.Loss(on_4(X=1), energy=3000)
    trained = qshard.train(*given, [0.0], run=tmp_path / "trained", steps=1, cluster=cluster)
    with qshard.open_run(*given, run=tmp_path / "own", cluster=cluster) as objective:
        found = trained.energy, objective.value([0.0])
    assert found == pytest.approx([3000 * TILT] * 2, abs=PROMISED, rel=0)


LEAK = 2e-13


def leaking_molecule():
    """Only the leak joins the vacuum to four electrons."""
    molecule = qshard.chemistry.jordan_wigner(random_molecule(np.random.default_rng(0), 7))
    light = 1 / np.abs(molecule.coefficients).sum() * molecule
    return light + qshard.PauliSum.from_terms([(LEAK, "X0 X1 X2 X3")])


def filling(uses):
    builder = qshard.CircuitBuilder(14)
    shared, apart = builder.parameter(), builder.parameter()
    for _ in range(uses):
        builder.pauli_rotation(shared, 0, 1, 2, 3, paulis="YXXX").rz(apart, 0)
    return builder.build()


@pytest.mark.parametrize(("uses", "weight"), [(1200, 1), (1, 1200), (40, 30)])
def test_an_operator_s_residue_shows(uses, weight, cluster):
    operator = leaking_molecule()
    assert Planner(Problem(filling(1), operator)).plan(2).cleanup >= LEAK / 2
    given = filling(uses), qshard.Loss(operator, energy=weight), [0.0, 0.0]
    found = qshard.evaluate(*given, gradient=True, ranks=2, storage="full", cluster=cluster)
    assert found.gradient[0] == pytest.approx(1200 * LEAK, abs=PROMISED, rel=0)


@pytest.mark.parametrize("angle", [lambda t: 100 * t, lambda t: call("atan", 100 * t)])
def test_the_metric_multiplies_a_residue_by_two_slopes(angle, cluster):
    builder = qshard.CircuitBuilder(8).x(0).x(1).ry(TILT, 4)
    builder.rz(angle(builder.parameter()), 4).fermionic_double(0.3, 0, 1, 6, 7).cz(4, 5)
    circuit = builder.rx(angle(builder.parameter()), 4).build()
    found = qshard.metric(circuit, [0.0, 0.0], ranks=2, cluster=cluster)
    assert found[0, 1] == pytest.approx(-2500 * TILT, abs=PROMISED, rel=0)
