"""Healthy states pass the checks for damage, and damage of the promised size does not."""

from pathlib import Path

import numpy as np
import pytest

import qshard
from qshard import codec
from qshard.api.pools import with_pool
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError, InputError
from qshard.model.circuit import Circuit, Gate
from qshard.model.expression import parameter
from qshard.model.problem import Problem
from qshard.optimizers.update import initial_state
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate, Grow
from qshard.rank.worker import Worker
from tests.support.meshes import run_on_mesh
from tests.support.ranks import outcome_of

FIELD = 0.25


def ring(qubits, coupling):
    """Its couplings cancel on every state that is symmetric in the spins."""
    bonds = [
        (j, i, (i + d) % qubits) for j, d in ((-coupling, 1), (coupling, 3)) for i in range(qubits)
    ]
    terms = [(j, f"{p}{a} {p}{b}") for j, a, b in bonds for p in "XYZ"]
    return qshard.PauliSum.from_terms([*terms, (FIELD, "Z0")])


def aligned(qubits):
    builder = qshard.CircuitBuilder(qubits)
    for qubit in range(qubits):
        builder.ry(builder.parameter(), qubit)
    return builder.build()


def spread(qubits):
    """One spin is flipped, with the same amplitude at every site."""
    builder = qshard.CircuitBuilder(qubits).x(0)
    for qubit in range(qubits - 1):
        builder.single_excitation(builder.parameter(), qubit, qubit + 1)
    return builder.build(), -2 * np.arccos(np.arange(qubits, 1, -1) ** -0.5)


@pytest.mark.parametrize("ranks", [1, 3])
@pytest.mark.parametrize(("qubits", "coupling"), [(10, 3.3e7), (16, 7.7e3), (20, 41.3)])
@pytest.mark.parametrize("angle", [np.pi / 2, 1.1])
def test_terms_that_cancel_are_no_damage(qubits, coupling, angle, ranks):
    plan = make_plan(Problem(aligned(qubits), ring(qubits, coupling)), ranks)
    found = outcome_of(plan, ranks, Evaluate(np.full(qubits, angle), True, True))
    wanted = FIELD * np.array([np.cos(angle), -np.sin(angle), FIELD * np.sin(angle) ** 2])
    results = found.energy, found.gradient[0], found.variance
    np.testing.assert_allclose(results, wanted, atol=1e-12 * coupling, rtol=0)


@pytest.mark.parametrize("storage", ["sector", "full"])
def test_terms_that_cancel_in_a_sector_and_before_a_pool(storage):
    (circuit, params), settings = spread(14), qshard.OptimizerSettings("lbfgs")
    pool = qshard.build_pool("qubit-excitation", qshard.heisenberg(14))
    problem = with_pool(Problem(circuit, ring(14, 9.1e7)), pool, None, settings)
    plan, none = make_plan(problem, 2, storage=storage), np.zeros(0, np.int64)
    grow = Grow(params, codec.encode(problem), none, settings, initial_state(settings, params))
    for request in Evaluate(params, True, True), grow:
        assert outcome_of(plan, 2, request).energy == pytest.approx(FIELD * 12 / 14, abs=1e-5)


@pytest.mark.parametrize(
    ("coupling", "unit", "damage", "times"),
    [(1.0, 1.0, 5e-11, 1), (1.0, 1e-6, 5e-17, 1), (7.7e3, 1.0, 5e-11, 1), (7.7e3, 1.0, 1e-2, 2)],
)
def test_damage_to_h_psi_is_detected_beside_terms_that_cancel(coupling, unit, damage, times):
    """H psi has the length 0.25 units. Damage that comes again must exceed all rounding."""
    plan = make_plan(Problem(aligned(12), unit * ring(12, coupling)), 1)
    program = Program(plan, place(plan, 1))

    def serve(mesh):
        worker, left = Worker(program, mesh, 1, Path()), [damage] * times
        state, run = worker._state, worker._state.run

        def run_and_damage(phase, *label, **options):
            run(phase, *label, **options)
            if phase == "hamiltonian" and left:
                state.work.lam[77] += left.pop()

        request = Evaluate(np.full(12, np.pi / 2), True)
        worker.handle(request)
        state.run = run_and_damage
        with pytest.raises(CorruptionError, match="H psi"):
            worker.handle(request)

    run_on_mesh(serve, [1], threads=1, deadline_s=600)


def test_a_variance_needs_no_derivative_of_an_angle():
    circuit = Circuit(2, ["p"], [Gate("ry", (0,), (parameter(0) ** 0.5,))])
    plan = make_plan(Problem(circuit, qshard.PauliSum.from_terms([(2.0, "X0"), (1.0, "Z1")])), 1)
    assert outcome_of(plan, 1, Evaluate(np.zeros(1), variance=True)).variance == pytest.approx(4)
    with pytest.raises(InputError, match="a derivative of an angle is not finite"):
        outcome_of(plan, 1, Evaluate(np.zeros(1), gradient=True))
