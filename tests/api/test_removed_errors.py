"""What lowering removes shows in no mean, however large the operator is."""

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.compiler.planner import Planner
from qshard.compiler.space_planner import planner_for
from qshard.model.evolution import EvolutionForm
from qshard.model.problem import Problem

PROMISED = 6e-11
# One rank would take so tiny a circuit as it is written, so the evaluations ask for two.


def paired(angles):
    """Qubit 4 is turned beside a superposition of two determinants, which has a sector."""
    builder = qshard.CircuitBuilder(8).x(0).x(1)
    for angle in angles:
        builder.ry(angle, 4)
    builder.ry(0.7, 2).cx(2, 3).cx(2, 0).cx(2, 1)
    return builder.fermionic_double(builder.parameter(), 0, 1, 6, 7).build()


def field(size):
    return qshard.PauliSum.from_terms([(size, "X4"), (1.0, "Z4")])


CASES = [([1.9e-11], 8), ([3e-12], 100), ([9e-14], 3000), ([9e-14] * 200, 8), ([9e-16] * 500, 1e3)]


@pytest.mark.parametrize(("angles", "size"), CASES)
def test_tiny_angles_show_in_the_energy(angles, size, cluster):
    found = qshard.evaluate(paired(angles), field(size), [0.3], ranks=2, cluster=cluster)
    assert found.energy == pytest.approx(1 + size * sum(angles), abs=PROMISED)


@pytest.mark.parametrize("storage", ["auto", "full"])
def test_a_run_keeps_them_and_so_does_a_larger_observable_later(storage, cluster, tmp_path):
    circuit, where = paired([1.9e-11]), {"cluster": cluster, "storage": storage}
    large = qshard.train(circuit, field(8), [0.3], run=tmp_path / "large", steps=1, **where)
    assert large.energy == pytest.approx(1 + 8 * 1.9e-11, abs=PROMISED)
    qshard.train(circuit, field(1e-3), [0.3], run=tmp_path / "small", steps=1, **where)
    found = qshard.analyze(run=tmp_path / "small", observables=[field(80)], cluster=cluster)
    assert found.observables[0] == pytest.approx(1 + 80 * 1.9e-11, abs=PROMISED)


def test_a_tiny_move_within_the_sector_shows_too(cluster):
    builder = qshard.CircuitBuilder(8).x(0).x(1).ry(1.9e-11, 4).cx(4, 5).cx(4, 0).cx(4, 1)
    circuit = builder.rz(builder.parameter(), 7).build()
    hop = qshard.PauliSum.from_terms([(20.0, "X0 X1 X4 X5")])
    found = qshard.evaluate(circuit, hop, [0.0], ranks=2, cluster=cluster)
    assert found.energy == pytest.approx(20 * 1.9e-11, abs=PROMISED)


@pytest.mark.parametrize("storage", ["auto", "full"])
@pytest.mark.parametrize("duration", [1.0, 1e3])
def test_an_evolution_keeps_a_term_that_an_energy_may_drop(duration, storage):
    """Its state meets operators later, of any size."""
    water = qshard.load_molecule("O 0 0 0; H 0 0.757 0.587; H 0 -0.757 0.587")
    leak = qshard.PauliSum.from_terms([(3e-13, "X0 Z1 X2")])
    given = replace(paired([]), qubits=14), qshard.chemistry.jordan_wigner(water) + leak

    def removed(**form):
        return planner_for(Problem(*given, **form), None, gradient=False, storage=storage).plan(1)

    assert removed().cleanup >= 3e-13
    assert removed(evolution=EvolutionForm(duration=duration)).cleanup < 1e-15


def test_a_loss_s_weights_count(cluster):
    def value(angle, loss):
        return qshard.evaluate(paired([angle]), loss, [0.0], ranks=2, cluster=cluster).energy

    flip = qshard.PauliSum.from_terms([(0.1, "X4")])
    assert value(5e-12, qshard.Loss(flip, energy=2e3)) == pytest.approx(1e-9, abs=PROMISED)
    target = qshard.CircuitBuilder(8).x(0).x(1).h(4).build(), []
    fidelity = 25 * np.cos(0.35) ** 2 * (1 + 1e-11)
    loss = qshard.Loss(fidelities=[(50.0, target)])
    assert value(1e-11, loss) == pytest.approx(fidelity, abs=PROMISED)


def test_a_step_s_repetitions_count(cluster):
    step = qshard.CircuitBuilder(8).ry(9e-14, 4).fermionic_double(0.3, 0, 1, 6, 7).build()
    found = qshard.evolve((paired([]), [0.0]), field(10), [200], step=step, cluster=cluster)
    assert found.energies == pytest.approx([1 + 10 * 200 * 9e-14], abs=PROMISED, rel=0)


def test_an_evolved_state_keeps_them_for_a_later_observable(cluster, tmp_path):
    given = (paired([1.9e-11]), [0.0]), qshard.PauliSum.from_terms([(0.1, "Z4")]), [0.0]
    qshard.evolve(*given, run=tmp_path / "r", cluster=cluster)
    found = qshard.analyze(run=tmp_path / "r", observables=[field(80)], cluster=cluster)
    assert found.observables[0] == pytest.approx(1 + 80 * 1.9e-11, abs=PROMISED)


def test_a_circuit_on_a_stored_start_keeps_them(cluster, tmp_path):
    given = (paired([]), [0.0]), field(0), [0.0]
    start = qshard.evolve(*given, run=tmp_path / "start", cluster=cluster).state
    circuit = qshard.CircuitBuilder(8).ry(9e-14, 4).build()
    found = qshard.evaluate(circuit, field(3000), start=start, cluster=cluster)
    assert found.energy == pytest.approx(1 + 3000 * 9e-14, abs=PROMISED)


@pytest.mark.parametrize("leak", [2e-12, 3e-9])
def test_an_evolution_follows_a_term_that_leaves_the_sector(leak, cluster):
    terms = [(1.0, f"Z{k} Z{k + 1}") for k in range(3, 7)]
    operator = qshard.PauliSum.from_terms([*terms, (1, "X4 Z5 X6"), (1, "Y4 Z5 Y6"), (leak, "X0")])
    start = qshard.CircuitBuilder(8).x(0).x(3).x(4).x(7).build()
    observed = {"y": qshard.PauliSum.from_terms([(10.0, "Y0")])}
    found = qshard.evolve(start, operator, [9.0], observed, cluster=cluster)
    assert found.values["y"] == pytest.approx([10 * 2 * leak * 9], abs=PROMISED)


def test_a_spectrum_s_weights_keep_them(cluster):
    probe = qshard.PauliSum.from_terms([(3.0, "X4"), (3.0, "Z5")])
    state, operator = (paired([1.9e-11]), [0.3]), qshard.PauliSum.from_terms([(0.1, "Z4")])
    found = qshard.spectrum(state, probe, hamiltonian=operator, steps=4, cluster=cluster)
    assert found.weights.sum() == pytest.approx(18 * (1 + 1.9e-11), abs=PROMISED)


def test_a_parameter_s_uses_add_up(cluster):
    builder = qshard.CircuitBuilder(8).x(0).x(1).ry(7e-12, 4)
    builder, angle = builder.ry(0.7, 2).cx(2, 3).cx(2, 0).cx(2, 1), builder.parameter()
    for _ in range(40):
        builder.rz(angle, 4).fermionic_double(0.3, 0, 1, 6, 7).cz(4, 5)
    given = builder.build(), qshard.PauliSum.from_terms([(1.0, "Y4")]), [0.0]
    found = qshard.evaluate(*given, gradient=True, ranks=2, cluster=cluster)
    assert found.gradient == pytest.approx([40 * 7e-12], abs=PROMISED)


def pushed(angle, count):
    """Qubit 4 is turned about Y by 1, and back by tiny angles that Clifford gates keep apart."""
    builder = qshard.CircuitBuilder(8).x(0).x(1).ry(1.0, 4)
    for _ in range(count):
        builder.cz(4, 5).rx(np.pi / 2, 4).rz(-angle, 4).rx(-np.pi / 2, 4)
    return builder.build()


@pytest.mark.parametrize("ranks", [1, 2])
@pytest.mark.parametrize(("angle", "count", "size"), [(1.9e-14, 50, 200), (9e-16, 500, 500)])
def test_last_digits_that_push_one_way_show_in_a_diagonal_term(angle, count, size, ranks, cluster):
    given = pushed(angle, count), qshard.PauliSum.from_terms([(size, "Z4")])
    found = qshard.evaluate(*given, ranks=ranks, cluster=cluster)
    assert found.energy == pytest.approx(size * np.cos(1 - angle * count), abs=PROMISED, rel=0)


def test_they_show_in_a_loss_and_on_a_stored_start(cluster, tmp_path):
    circuit, unit = pushed(1.9e-14, 50), qshard.PauliSum.from_terms([(2.0, "Z4")])
    wanted = pytest.approx(200 * np.cos(1 - 1.9e-14 * 50), abs=PROMISED, rel=0)
    in_a_loss = qshard.evaluate(circuit, qshard.Loss(unit, energy=100.0), cluster=cluster)
    zeros = qshard.CircuitBuilder(8).build()
    start = qshard.evolve(zeros, unit, [0.0], run=tmp_path / "start", cluster=cluster).state
    on_a_start = qshard.evaluate(circuit, 100.0 * unit, start=start, cluster=cluster)
    assert (in_a_loss.energy, on_a_start.energy) == (wanted, wanted)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the bound knows no directions")
def test_quarter_turns_to_14_digits_keep_their_sector_under_a_large_operator():
    quarter, builder = round(np.pi / 2, 13), qshard.CircuitBuilder(8).x(0).x(1).x(2).x(3)
    for first in [*range(7)] * 4:
        angle = builder.parameter()
        builder.rxx(angle, first, first + 1).rx(quarter, first).rx(quarter, first + 1)
        builder.rzz(angle, first, first + 1).rx(-quarter, first).rx(-quarter, first + 1)
    core = qshard.PauliSum.from_terms([(100.0, "Z0"), (100.0, "Z1")])
    operator = qshard.chemistry.jordan_wigner(qshard.hubbard(4, u=16.0)) + core
    assert Planner(Problem(builder.build(), operator)).circuit.counted_qubits == 8
