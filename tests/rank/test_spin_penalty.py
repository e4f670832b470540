"""A penalty on the spin keeps rotated bases, and even storage if the singles treat spins alike."""

from functools import cache
from itertools import pairwise

import numpy as np
import pytest

import qshard
from qshard.arithmetic.sector_paulis import SectorPauliPass
from qshard.chemistry import Molecule, jordan_wigner, penalty_operator
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError, InputError
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.model import reference
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.rank import last_singles
from qshard.rank.requests import Evaluate
from tests.rank.test_even_tour import assert_close, fingerprint
from tests.rank.test_overlap import sliced, tiny_pieces  # noqa: F401
from tests.support.molecules import random_molecule
from tests.support.ranks import outcome_of, run_ranks
from tests.support.rotating import even_plan, is_rotated, with_narrow_gates
from tests.support.sectors import spin_qubits


def penalised(molecule: Molecule, order="interleaved"):
    return 0.1 * jordan_wigner(molecule, order) + penalty_operator(
        molecule, order, spin_squared=0.3
    )


@cache
def problem_of(orbitals, electrons, order="interleaved", is_paired=True):
    rng, spins = np.random.default_rng(orbitals), spin_qubits(orbitals, order)
    builder = qshard.CircuitBuilder(2 * orbitals)
    filled = [qubits[:count] for qubits, count in zip(spins, electrons, strict=True)]
    empty = [qubits[count:] for qubits, count in zip(spins, electrons, strict=True)]
    for qubit in (*filled[0], *filled[1]):
        builder.x(int(qubit))
    for _ in range(8 * orbitals):
        modes = (int(rng.choice(own)) for own in (*empty, *filled))
        builder.fermionic_double(builder.parameter(), *modes)
    for p, q in *pairwise(range(orbitals)), (0, orbitals - 1), (4, 1):
        angle = builder.parameter()
        builder.fermionic_single(angle, int(spins[0][p]), int(spins[0][q]))
        angle = -angle if is_paired else angle
        builder.fermionic_single(angle, int(spins[1][q]), int(spins[1][p]))
    circuit, molecule = builder.build(), random_molecule(rng, orbitals, electrons)
    return Problem(circuit, penalised(molecule, order)), rng.normal(size=len(circuit.parameters))


@cache
def planned_evenly():
    problem, params = problem_of(7, (3, 3))
    return problem, even_plan(problem, 2, 3), params


def has_exchange(plan):
    return any(isinstance(own, SectorPauliPass) for own in plan.phases["hamiltonian"].passes)


@pytest.mark.parametrize("row_bits", [0, 2])
@pytest.mark.parametrize(
    ("planner", "electrons", "order", "is_paired"),
    [
        (with_narrow_gates, (4, 3), "interleaved", False),
        (even_plan, (3, 3), "interleaved", True),
        (even_plan, (2, 4), "blocked", True),
    ],
)
def test_answers_are_right_and_the_same_on_any_ranks(
    planner, electrons, order, is_paired, row_bits
):
    problem, params = problem_of(7, electrons, order, is_paired)
    plan, ranks = planner(problem, row_bits, 3), 1 << row_bits
    assert is_rotated(plan) and has_exchange(plan)
    requests = Evaluate(params, True), Evaluate(params)
    found, alone = (own[0].outcome for own in run_ranks(plan, ranks, requests))
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    assert_close([found.energy, alone.energy, *found.gradient], [energy, energy, *gradient])
    assert fingerprint(plan, 7, params, threads=2) == fingerprint(plan, ranks, params)


def test_the_planner_takes_both_and_sends_no_more_than_without_the_penalty(sliced):  # noqa: F811
    problem, params = problem_of(12, (6, 6))
    bare = Problem(
        problem.circuit, 0.1 * jordan_wigner(random_molecule(np.random.default_rng(0), 12, (6, 6)))
    )
    for storage in "sector", "even":
        plans = [make_plan(own, 4, storage=storage) for own in (bare, problem)]
        assert all(map(is_rotated, plans)) and list(map(has_exchange, plans)) == [False, True]
        usual, found = (forecast(plan, place(plan, 4), Hardware()).bytes_sent for plan in plans)
        assert found <= 1.01 * usual
    (reports,) = run_ranks(plans[1], 4, [Evaluate(params, True)], transport="tcp")
    assert 0.85 * found < sum(report.bytes_sent for report in reports) < 1.05 * found
    assert "SectorPauliPass" in sliced()
    alone = outcome_of(plans[1], 1, Evaluate(params, True))
    assert reports[0].outcome.gradient.tobytes() == alone.gradient.tobytes()


def test_singles_that_turn_the_spins_differently_rule_out_even_storage():
    problem, _ = problem_of(12, (6, 6), is_paired=False)
    with pytest.raises(InputError, match="even storage: it has a penalty on the spin"):
        make_plan(problem, 2, storage="even")


def test_a_damaged_energy_of_the_exchange_is_detected(monkeypatch):
    def spoiled(sums, to_floats=last_singles.to_floats):
        (values := to_floats(sums))[-1] += 1e-6
        return values

    _, plan, params = planned_evenly()
    monkeypatch.setattr(last_singles, "to_floats", spoiled)
    with pytest.raises(CorruptionError, match="density matrices"):
        outcome_of(plan, 1, Evaluate(params, True))
