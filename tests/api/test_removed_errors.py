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
def test_a_long_evolution_keeps_a_term_that_a_short_one_may_drop(storage):
    water = qshard.load_molecule("O 0 0 0; H 0 0.757 0.587; H 0 -0.757 0.587")
    leak = qshard.PauliSum.from_terms([(3e-13, "X0 Z1 X2")])
    given = replace(paired([]), qubits=14), qshard.chemistry.jordan_wigner(water) + leak

    def removed(duration):
        problem = Problem(*given, evolution=EvolutionForm(duration=duration))
        return planner_for(problem, None, gradient=False, storage=storage).plan(1).cleanup

    assert removed(1.0) >= 3e-13 and 1e3 * removed(1e3) < 3e-11


def test_quarter_turns_to_14_digits_keep_their_sector_under_a_large_operator():
    quarter, builder = round(np.pi / 2, 13), qshard.CircuitBuilder(8).x(0).x(1).x(2).x(3)
    for first in [*range(7)] * 4:
        angle = builder.parameter()
        builder.rxx(angle, first, first + 1).rx(quarter, first).rx(quarter, first + 1)
        builder.rzz(angle, first, first + 1).rx(-quarter, first).rx(-quarter, first + 1)
    operator = qshard.chemistry.jordan_wigner(qshard.hubbard(4, u=16.0))
    assert Planner(Problem(builder.build(), operator)).circuit.counted_qubits == 8
