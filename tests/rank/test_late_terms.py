"""The adjoint sweep applies the rows' own terms after its spin swap, wherever that is exact."""

import itertools
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.chemistry import Molecule, build_ansatz, jordan_wigner
from qshard.compiler.planner import make_plan
from qshard.errors import CorruptionError
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from qshard.sweeps.sector.molecular.late_terms import LateTermsSweep
from tests.rank.test_overlap import sliced, tiny_pieces  # noqa: F401
from tests.rank.test_spin_swaps import answers, plan_with_global_rows
from tests.support import damage
from tests.support.molecules import random_molecule
from tests.support.ranks import outcome_of, run_ranks
from tests.support.rotating import rotated_plan

ORBITALS, FILLED = 7, 3


def coupled_cluster(single):
    """Return a few doubles, followed by all singles as gates of this name."""
    builder = CircuitBuilder(2 * ORBITALS)
    for qubit in range(2 * FILLED):
        builder.x(qubit)
    hops = [(2 * p, 2 * q) for p in range(FILLED) for q in range(FILLED, ORBITALS)]
    for (p, r), (q, s) in zip(hops, hops[::-1], strict=True):
        builder.fermionic_double(builder.parameter(), p, q + 1, r, s + 1)
    for p, q in hops:
        for spin in 0, 1:
            builder.add(single, [p + spin, q + spin], [builder.parameter()])
    return builder.build()


@cache
def problem_of(kind):
    rng = np.random.default_rng(len(kind))
    molecule = random_molecule(rng, ORBITALS, (FILLED, FILLED))
    if kind == "lucj":
        circuit = build_ansatz(kind, molecule).circuit
    else:
        circuit = coupled_cluster("fermionic_single" if kind == "uccsd" else "single_excitation")
    params = rng.uniform(-2, 2, len(circuit.parameters))
    field = PauliSum.from_terms([(0.125, "Z0")])  # Spins that are alike would need no late terms.
    problem = Problem(circuit, 0.1 * jordan_wigner(molecule, "interleaved") + field)
    return problem, params * (rng.random(len(params)) < 0.9)


@cache
def planned(kind, is_rotated):
    return (rotated_plan if is_rotated else plan_with_global_rows)(problem_of(kind)[0], 2)


@pytest.mark.parametrize("is_rotated", [False, True])
@pytest.mark.parametrize("kind", ["uccsd", "lucj", "singles without strings"])
def test_answers_are_right_and_have_the_same_bits_on_any_ranks(kind, is_rotated, sliced):  # noqa: F811
    (problem, params), plan = problem_of(kind), planned(kind, is_rotated)
    assert plan.has_late_terms == (kind != "singles without strings")
    found = answers(plan, 4, params)
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    variance = answers(make_plan(problem, 1), 1, params)[0]
    np.testing.assert_allclose(found, [variance, energy, *gradient], rtol=0, atol=1e-11)
    assert outcome_of(plan, 4, Evaluate(params)).energy == pytest.approx(energy, abs=1e-11)
    for ranks, threads in (1, 3), (2, 2), (3, 1), (7, 1):
        other = answers(plan, ranks, params, threads=threads, transport="tcp")
        assert other.tobytes() == found.tobytes()
    without_variance = outcome_of(plan, 2, Evaluate(params, True), transport="tcp")
    assert [without_variance.energy, *without_variance.gradient] == found[1:].tolist()
    assert "LateTermsPass" in sliced() or kind != "lucj"


def test_late_terms_may_cancel_all_others():
    """Closed shells have no spin density, also after both spins' orbitals are turned alike."""
    orbitals, filled = 10, 2
    builder = CircuitBuilder(2 * orbitals)
    for qubit in range(2 * filled):
        builder.x(qubit)
    hops = [(2 * p, 2 * q) for p in range(filled) for q in range(filled, orbitals)]
    for p, q in hops:
        builder.fermionic_double(builder.parameter(), q, q + 1, p, p + 1)
    rng, turn = np.random.default_rng(0), np.eye(orbitals)
    bricks = (p for layer in range(orbitals) for p in range(layer % 2, orbitals - 1, 2))
    singles = [(2 * p, 2 * p + 2, rng.normal()) for p in bricks]
    for spin, (p, q, angle) in itertools.product((0, 1), singles):
        builder.fermionic_single(angle, p + spin, q + spin)
    for p, q, angle in singles:
        cos, sin, pair = np.cos(angle / 2), np.sin(angle / 2), [p // 2, q // 2]
        turn[pair] = [[cos, sin], [-sin, cos]] @ turn[pair]
    field = turn * rng.normal(size=orbitals) @ turn.T
    integrals = np.multiply.outer([1, -1], field + field.T), np.zeros((3, *[orbitals] * 4))
    operator = jordan_wigner(Molecule.from_integrals(0.0, *integrals, (filled, filled)))
    plan = plan_with_global_rows(Problem(builder.build(), operator), 1)
    assert plan.has_late_terms
    requests = [Evaluate(params, True, True) for params in rng.normal(size=(20, len(hops)))]
    for first, _ in run_ranks(plan, 2, requests):
        found = first.outcome
        assert np.abs([found.energy, found.variance, *found.gradient]).max() < 1e-12


def test_a_gradient_borrows_no_panels():
    plan, params = planned("uccsd", True), problem_of("uccsd")[1]
    adjoint = plan.phases["backward"]
    (stop,) = adjoint.stops
    gates = replace(adjoint, passes=adjoint.passes[: stop - 1] + adjoint.passes[stop:], stops=())

    def sent(chosen):
        (reports,) = run_ranks(chosen, 4, [Evaluate(params, True)])
        return sum(report.bytes_sent for report in reports) / (8 * plan.shape.stored_doubles)

    assert sent(replace(plan, phases=plan.phases | {"backward": gates})) - sent(plan) > 1.4


@pytest.mark.parametrize("struck", [damage.lam_by(1e-7), damage.psi_by(1e-8)], ids=["lam", "psi"])
def test_damage_between_any_two_passes_is_detected(struck, tmp_path):
    plan, request = planned("uccsd", True), Evaluate(problem_of("uccsd")[1], True, True)
    found = damage.strike_at_each_moment(Program(plan, place(plan, 1)), [request], struck, tmp_path)
    assert not damage.missed(found)


def test_a_small_change_of_a_small_value_of_lam_beside_the_late_terms_is_detected(monkeypatch):
    create = LateTermsSweep.__init__

    def with_damage(self, late, binding):
        create(self, late, binding)
        run, changes = self._terms.run, iter([1e-8])

        def damaging(work, *others):
            run(work, *others)
            work.lam[np.argmin(abs(work.psi[:1000]))] += next(changes, 0.0)

        self._terms.run = damaging

    monkeypatch.setattr(LateTermsSweep, "__init__", with_damage)
    with pytest.raises(CorruptionError, match="the sum of H psi"):
        outcome_of(planned("uccsd", True), 1, Evaluate(problem_of("uccsd")[1], True))
