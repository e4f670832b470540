"""The true error of a plan with a grid never exceeds the bound that it states.

Each problem runs with the real budget, and with one so large that ordinary rounding cannot hide a
wrong bound. No check for damage may object to either.
"""

from itertools import combinations
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic import grid_steps
from qshard.arithmetic.grid_steps import BUDGET, StepRule
from qshard.compiler.rounding import with_grid
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.rank import worker
from qshard.rank.averaging import mean_evaluation
from qshard.rank.evaluation import CheckedEvaluation
from qshard.rank.program import Program
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Evaluate, Prepare
from qshard.sweeps.rounding import RoundedSweep
from tests.support import random_problems as random
from tests.support.grids import PLANS, as_if_large, case, coarsen, rounded
from tests.support.meshes import run_on_mesh
from tests.support.ranks import run_ranks

QUBITS = 11
_ORDINARY = 2e-15
"""The plan and the reference differ by less without a grid, for each unit of weight and slope."""


def alike(rng, factor):
    """Return a circuit that treats all qubits alike, so that equal amplitudes round alike."""
    builder = CircuitBuilder(QUBITS)
    for _ in range(3):
        angle = factor * builder.parameter()
        for qubit in range(QUBITS):
            builder.ry(angle, qubit)
        for one, other in zip(*np.tril_indices(QUBITS, -1), strict=True):
            builder.cz(int(one), int(other))
    params = rng.uniform([1.4, 0, 0], [1.7, 0.2, 0.2]) / factor
    terms = [(1.0, f"{letter}{qubit}") for qubit in range(QUBITS) for letter in "XZ"]
    return builder.build(), PauliSum.from_terms(terms), params, "full"


def shared(rng, factor):
    """Return a circuit whose three parameters turn many gates, with slopes of up to `factor`."""
    builder = CircuitBuilder(QUBITS)
    parameters = [builder.parameter() for _ in range(3)]
    for _ in range(80):
        one, other = rng.choice(QUBITS, 2, replace=False).tolist()
        angle = rng.uniform(-factor, factor) * parameters[rng.integers(3)] + rng.normal()
        builder.add(rng.choice(["rx", "ry", "rz"]), [one], [angle]).cx(one, other)
    operator = random.random_pauli_sum(rng, QUBITS, 30, max_weight=3)
    return builder.build(), operator, rng.normal(size=3) / factor, "full"


def excited(rng, factor):
    """Return excitations of a sector, most of them direct passes, that share four parameters."""
    builder = CircuitBuilder(12)
    parameters = [builder.parameter() for _ in range(4)]
    for qubit in range(6):
        builder.x(qubit)
    for _ in range(40):
        (p, q), (r, s) = (2 * rng.choice(6, 2, replace=False) + spin for spin in (0, 1))
        angle = rng.uniform(-factor, factor) * parameters[rng.integers(4)]
        builder.fermionic_double(angle, *map(int, (p, r, q, s)))
    operator = random.random_pauli_sum(rng, 12, 60, real=True, max_weight=4)
    return builder.build(), operator, rng.normal(size=4) * rng.choice([0.05, 2]) / factor, "sector"


def errors_of(problem, plan, params, monkeypatch):
    """Return the errors of the amplitudes and of the other numbers, and the stated bound."""

    def once(measure, _):
        found = measure()
        assert not found.discrepancies, "a step would be computed twice"
        return found

    monkeypatch.setattr(worker, "confirmed", once)
    psi = reference.state(problem.circuit, params)
    requests = [Evaluate(params, True), Prepare(params, queries=(Amplitudes(np.arange(len(psi))),))]
    found, read = (reports[0].outcome for reports in run_ranks(plan, 2, requests))
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    numbers = np.abs([found.energy - energy, *(found.gradient - gradient)])
    return abs(read.answers[0].amplitudes - psi).max(), numbers.max(), found.rounding_bound


@pytest.mark.parametrize("is_coarse", [False, True])
@pytest.mark.parametrize("family", [alike, shared, excited])
@pytest.mark.parametrize("seed", range(5))
def test_the_error_is_within_the_bound(seed, family, is_coarse, monkeypatch):
    rng, scale = np.random.default_rng(seed), 2.0 ** (10 * seed - 20)
    if is_coarse:
        coarsen(monkeypatch)
    for factor in 1, 30, 1000:
        circuit, operator, params, storage = family(rng, factor)
        problem = Problem(circuit, scale * replace(operator, constant=0.0))
        plain = as_if_large(problem, storage)
        plan = with_grid(plain, problem.hamiltonian)
        of_amplitudes, of_numbers, bound = errors_of(problem, plan, params, monkeypatch)
        weight = np.abs(problem.hamiltonian.coefficients).sum()
        assert bound <= grid_steps.BUDGET and (bound > 0 or max(weight, 16) * factor > 1e3)
        assert of_amplitudes <= bound + _ORDINARY
        assert of_numbers <= min(bound, grid_steps.BUDGET * weight) + _ORDINARY * weight * factor


@pytest.mark.parametrize("kind", PLANS)
def test_every_kind_of_plan_is_within_a_coarse_bound(kind, monkeypatch):
    problem, params, _, plan = case(kind)
    coarsen(monkeypatch)
    of_amplitudes, of_numbers, bound = errors_of(problem, plan, params, monkeypatch)
    assert of_amplitudes <= bound and 1e-12 < of_numbers <= bound


@pytest.mark.parametrize("kind", ["visits", "even", "doubled"])
def test_a_tour_only_rounds_psi_back_to_where_it_was(kind, monkeypatch):
    """The bound counts nothing for that. A coarse step is far above the turns' rounding."""
    (_, params, _, plan), moves = case(kind), []
    coarsen(monkeypatch)

    def measured(sweep, work, part, run=RoundedSweep._round):
        before = work.psi.copy()
        run(sweep, work, part)
        if sweep._kind == "operator" and 0 in sweep._rounding.vectors:
            moves.append(np.linalg.norm(work.psi - before))

    def serve(mesh):
        worker.Worker(Program(plan, place(plan, 1)), mesh, 1, Path()).handle(Evaluate(params, True))
        return moves

    monkeypatch.setattr(RoundedSweep, "_round", measured)
    assert 0 < max(run_on_mesh(serve, [1])[0]) < 1e-14


def test_equal_amplitudes_come_near_the_bound(monkeypatch):
    """So the test above would notice a bound that is much too low."""
    coarsen(monkeypatch)
    shares = []
    for seed in range(4):
        circuit, operator, params, storage = alike(np.random.default_rng(seed), 1)
        problem = Problem(circuit, operator)
        plan = rounded(problem, as_if_large(problem, storage))
        _, error, bound = errors_of(problem, plan, params, monkeypatch)
        shares.append(error / bound)
    assert 0.01 < max(shares) <= 1


def test_nothing_is_rounded_where_weights_or_slopes_leave_no_gain():
    circuit, operator, _, storage = shared(np.random.default_rng(0), 1)
    heavy = Problem(circuit, 2.0**20 * operator)
    assert not with_grid(as_if_large(heavy, storage), heavy.hamiltonian).grid

    builder = CircuitBuilder(QUBITS)
    steep = builder.parameter() ** 9
    for qubit in list(range(QUBITS)) * 3:
        builder.ry(steep, qubit).cz(qubit, (qubit + 5) % QUBITS)
    problem = Problem(builder.build(), operator)
    plain = as_if_large(problem, storage)
    requests = [Evaluate(np.array([value]), True) for value in (0.9, 9.0)]
    gentle, far = (own[0].outcome for own in run_ranks(rounded(problem, plain), 2, requests))
    assert 0 == far.rounding_bound < gentle.rounding_bound <= BUDGET
    assert far.gradient == run_ranks(plain, 2, requests)[1][0].outcome.gradient


def test_a_hamiltonian_near_the_smallest_doubles_is_not_taken_for_damage(monkeypatch):
    """The reciprocal of lam's step would overflow."""
    circuit, operator, params, storage = shared(np.random.default_rng(0), 1)
    problem = Problem(circuit, 1e-300 * replace(operator, constant=0.0))
    plan = rounded(problem, as_if_large(problem, storage))
    of_amplitudes, of_numbers, bound = errors_of(problem, plan, params, monkeypatch)
    assert max(of_amplitudes, of_numbers) <= bound <= BUDGET


def test_the_bound_of_several_starts_stays_within_the_budget():
    """Starts of different variances spend it on different vectors."""
    plan, state = case("layers")[3], SimpleNamespace(keep=lambda _, value: value)
    rule, weight, angles = StepRule(plan), plan.grid.weight, np.ones(len(plan.angles))
    for slope in np.linspace(1, 2, 9):
        first = rule.first(angles, np.full((2, 1), slope))
        starts = [rule.adjoint(first, angles, weight, own) for own in np.linspace(0, weight, 9)]
        for pair in combinations(starts, 2):
            mean = mean_evaluation(state, [CheckedEvaluation(0.0, steps=own) for own in pair])
            assert 0.999 * (pair[0].bound + pair[1].bound) / 2 <= mean.steps.bound <= BUDGET
