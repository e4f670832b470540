"""A sector's plans through rotated bases are right, and have the same bits wherever they run."""

from functools import cache

import numpy as np
import pytest

from qshard import codec
from qshard.chemistry import jordan_wigner
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.placement import lent_columns
from qshard.placement.placement import place
from qshard.placement.traffic import Traffic
from qshard.rank.queries import Amplitudes, DensityMatrices, Expectations
from qshard.rank.requests import Evaluate, Prepare
from tests.support.instruction_sets import output_with_avx2
from tests.support.operators import random_molecule, random_paulis
from tests.support.ranks import outcome_of, run_ranks, state_digest
from tests.support.rotating import is_rotated, rotated_plan, with_narrow_gates
from tests.support.sectors import conserving_circuit, spin_qubits

PARAMS = np.linspace(0.3, 1.9, 9)
KINDS = ["real", "complex", "several sectors", "unequal sides", "other terms", "in pieces"]


@cache
def problem_of(kind):
    rng, order = np.random.default_rng(len(kind)), "blocked" if kind == "real" else "interleaved"
    operator = 0.1 * jordan_wigner(random_molecule(rng, 7, restricted=False), order)
    groups, ones = spin_qubits(7, order), [4, 3]
    if kind == "several sectors":
        groups, ones = [list(range(14))], [6]
    if kind == "unequal sides":
        groups, kept = [groups[0], groups[1][:-1]], (operator.x | operator.z) < 1 << 13
        operator = PauliSum.from_masks(
            operator.x[kept], operator.z[kept], operator.coefficients[kept]
        )
    if kind == "other terms":
        operator = operator + PauliSum.from_masks([63, 21], [0, 0], [0.3, 0.2])
    circuit = conserving_circuit(rng, groups, ones, 70, len(PARAMS), real=kind != "complex")
    return Problem(circuit, operator, (operator, random_paulis(rng, 13, 9, 2, True), operator))


def outcomes(plan, ranks, requests, threads=1):
    results = run_ranks(plan, ranks, requests, threads=threads)
    assert len(results[0]) == ranks
    return [reports[0].outcome for reports in results], list(map(state_digest, results))


def fingerprint(plan, ranks, requests, threads=1):
    found, digests = outcomes(plan, ranks, requests, threads)
    values = [(own.energy, own.gradient, own.variance, own.answers) for own in found]
    return codec.content_hash(codec.encode((values, digests)))


REQUESTS = Evaluate(PARAMS, True, True), Evaluate(PARAMS), Prepare(PARAMS, None, (Expectations(),))


@pytest.mark.parametrize("row_bits", [0, 1, 2])
@pytest.mark.parametrize("kind", KINDS)
def test_answers_are_right_and_the_same_on_fewer_ranks_and_on_more(kind, row_bits):
    problem, ranks = problem_of(kind), 1 << row_bits
    plan = with_narrow_gates(problem, row_bits, 3, in_pieces=kind == "in pieces")
    assert is_rotated(plan) and is_rotated(plan, "observable 2")
    (trained, measured, analysed), _ = outcomes(plan, ranks, REQUESTS)
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, PARAMS)
    found = trained.energy, measured.energy, *analysed.answers[0].values[::2], *trained.gradient
    np.testing.assert_allclose(found, [*[energy] * 4, *gradient], rtol=0, atol=1e-12)
    expected = fingerprint(plan, ranks, REQUESTS)
    for others, threads in (1, 3), (3, 2), (2 * ranks, 1), (7, 1):
        assert fingerprint(plan, others, REQUESTS, threads) == expected


@pytest.mark.parametrize("machines", [(4,), (1, 1, 2)])
def test_a_plan_for_one_rank_borrows_in_rounds_and_sends_what_was_forecast(machines, monkeypatch):
    monkeypatch.setattr(lent_columns, "ROUND_DOUBLES", 1)
    rng = np.random.default_rng(0)
    circuit = conserving_circuit(rng, spin_qubits(10), [5, 4], 300, len(PARAMS))
    plan = with_narrow_gates(Problem(circuit, 0.1 * jordan_wigner(random_molecule(rng, 10))), 0, 2)
    assert is_rotated(plan)
    (reports,) = run_ranks(plan, 4, REQUESTS[:1], machines=machines)
    alone, found = outcome_of(plan, 1, REQUESTS[0]), reports[0].outcome
    assert (found.energy, *found.gradient) == (alone.energy, *alone.gradient)
    placement = place(plan, 4)
    traffic, phases = Traffic(placement.ownership), placement.phases.items()
    sent = [traffic.sent(k, plan.phases[name]) for name, placed in phases for k in placed.actions]
    forecast = 8 * placement.ownership.most_doubles * np.sum(sent)
    assert sum(report.bytes_sent for report in reports) == pytest.approx(forecast, rel=0.15)


def test_a_plan_for_the_energy_alone_starts_at_home():
    problem = problem_of("real")
    plan = rotated_plan(problem, 2, gradient=False)
    home = plan.phases["forward"].passes[-1].global_axes
    assert plan.phases["hamiltonian"].passes[0].global_axes & home == home
    (measured,), _ = outcomes(plan, 4, [Evaluate(PARAMS)])
    wanted = reference.expectation(problem.circuit, problem.hamiltonian, PARAMS)
    assert measured.energy == pytest.approx(wanted, rel=0, abs=1e-12)


def test_amplitudes_are_read_before_psi_is_turned_and_no_later_pass_counts_on_its_zeros():
    builder = CircuitBuilder(14)
    for qubit in range(6):
        builder.x(qubit)
    for qubit in range(len(PARAMS))[::-1]:
        builder.givens(builder.parameter(), qubit, qubit + 2)
    builder.givens(0.4, 11, 13)
    observables = problem_of("complex").hamiltonian, PauliSum.from_terms([(1.0, "X0 X2")])
    plan = rotated_plan(Problem(builder.build(), None, observables[::-1] * 2, "interleaved"), 1)
    first, turning, later = (plan.phases[f"observable {k}"].passes[0] for k in range(3))
    assert first.reached and turning.turns_psi and not later.reached
    amplitudes = Amplitudes(np.arange(1 << 14))
    queries = Expectations(), DensityMatrices(), amplitudes
    requests = [Prepare(PARAMS, None, queries), Prepare(PARAMS, None, (amplitudes,))]
    (beside, alone), digests = outcomes(plan, 2, requests)
    assert codec.encode(beside.answers[2]) == codec.encode(alone.answers[0])
    assert digests[0] == digests[1]
    assert fingerprint(plan, 1, requests) == fingerprint(plan, 2, requests)


def planned_and_run():
    plan = rotated_plan(problem_of("complex"), 1)
    return [codec.content_hash(codec.encode(plan)), fingerprint(plan, 1, REQUESTS)]


def test_avx2_makes_the_same_plan_and_gets_the_same_bits():
    assert output_with_avx2("tests.rank.test_rotated_sectors") == planned_and_run()


if __name__ == "__main__":
    print(*planned_and_run())
