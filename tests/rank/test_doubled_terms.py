"""If both spins provably share their gates, a step takes one spin's own terms twice."""

from functools import cache
from itertools import pairwise

import numpy as np
import pytest

from qshard.arithmetic.rotated import RotatedRowsPass
from qshard.chemistry import build_ansatz, jordan_wigner
from qshard.compiler.planner import make_plan
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.rank.program import Program
from qshard.rank.requests import Evaluate
from tests.rank.test_spin_swaps import answers, plan_with_global_rows
from tests.support import damage
from tests.support.molecules import random_molecule
from tests.support.ranks import outcome_of
from tests.support.rotating import rotated_plan

ORBITALS = 6


@cache
def problem_of(order="interleaved"):
    rng = np.random.default_rng(0)
    molecule = random_molecule(rng, ORBITALS, (3, 3))
    circuit = build_ansatz("lucj", molecule, spin_order=order).circuit
    problem = Problem(circuit, 0.1 * jordan_wigner(molecule, order))
    return problem, rng.uniform(-2, 2, len(circuit.parameters))


@cache
def planned(order, is_rotated, bits):
    return (rotated_plan if is_rotated else plan_with_global_rows)(problem_of(order)[0], bits)


def check(plan, problem, params, ranks):
    found = answers(plan, ranks, params)
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    variance = answers(make_plan(problem, 1), 1, params)[0]
    np.testing.assert_allclose(found, [variance, energy, *gradient], rtol=0, atol=1e-11)
    return found


@pytest.mark.parametrize(
    ("order", "is_rotated", "bits"),
    [
        ("interleaved", True, 2),
        ("interleaved", True, 0),
        ("interleaved", False, 2),
        ("blocked", True, 1),
        ("blocked", False, 0),
    ],
)
def test_answers_are_right_and_have_the_same_bits_on_any_ranks(order, is_rotated, bits):
    (problem, params), plan = problem_of(order), planned(order, is_rotated, bits)
    assert plan.doubles_own_terms and not plan.has_late_terms
    found = check(plan, problem, params, 1 << bits)
    for ranks, threads in (1, 3), (3, 1):
        other = answers(plan, ranks, params, threads=threads, transport="tcp")
        assert other.tobytes() == found.tobytes()
    without_variance = outcome_of(plan, 2, Evaluate(params, True))
    assert [without_variance.energy, *without_variance.gradient] == found[1:].tolist()
    assert outcome_of(plan, 2, Evaluate(params)).energy == pytest.approx(found[1], abs=1e-13)


def test_a_step_applies_no_terms_of_the_rows():
    plan = planned("interleaved", True, 2)
    operator, placed = plan.phases["hamiltonian"], place(plan, 4).in_a_step(plan)["hamiltonian"]
    applied = operator.passes[: placed.actions[-1].stop]
    assert [type(own) for own in operator.passes].count(RotatedRowsPass) == 1
    assert RotatedRowsPass not in map(type, applied)


def layers(change=None):
    """Return a circuit that treats both spins alike, but for one `change`."""
    builder = CircuitBuilder(2 * ORBITALS)
    for qubit in (0, 1, 2, 5) if change == "start" else range(4):
        builder.x(qubit)
    for layer in range(2):
        hops = [(2 * p, 2 * q, builder.parameter()) for p, q in pairwise([1, 2, 3, 0, 4, 5, 1])]
        for spin in 0, 1:
            is_changed = spin and layer
            own = hops[::-1] if is_changed and change == "order" else hops
            for p, q, angle in own:
                if is_changed and p == 4:
                    angle = {
                        "offset": lambda a: a + 1e-9,
                        "factor": lambda a: a * (1 + 2**-30),
                        "sign": lambda a: -a,
                        "parameter": lambda _: builder.parameter(),
                    }.get(change, lambda a: a)(angle)
                name = "single_excitation" if change == "no strings" else "fermionic_single"
                builder.add(name, [p + spin, q + spin], [angle]).p(0.5 * angle, q + spin)
            if is_changed and change == "phase":
                builder.p(1e-6, 3)
        builder.fermionic_double(builder.parameter(), 0, 1, 6, 7).cp(builder.parameter(), 2, 3)
        shared = builder.parameter()
        builder.cp(shared, 0, 5).cp(shared, 1, 6 if change == "coupling" else 4)
        if change == "doubles that do not commute":
            builder.fermionic_double(shared, 0, 3, 4, 5).fermionic_double(shared, 2, 1, 4, 5)
    return builder.build()


CHANGES = "start", "order", "offset", "factor", "sign", "parameter", "phase", "coupling"


@pytest.mark.parametrize("change", [None, *CHANGES, "no strings", "doubles that do not commute"])
def test_a_circuit_that_is_only_nearly_symmetric_keeps_all_terms(change):
    problem = Problem(layers(change), problem_of()[0].hamiltonian)
    plan = plan_with_global_rows(problem, 1)
    assert bool(plan.doubles_own_terms) == (change is None)
    check(plan, problem, np.linspace(0.3, 2, plan.parameter_count), 2)


@pytest.mark.parametrize("term", ["Z2", "Z1 Z5", "X0 Z1 X2"])
def test_a_hamiltonian_that_is_only_nearly_symmetric_keeps_all_terms(term):
    field = PauliSum.from_terms([(1e-9, term), (1e-9 * ("X" in term), "Y0 Z1 Y2")])
    problem = Problem(layers(), problem_of()[0].hamiltonian + field)
    assert not plan_with_global_rows(problem, 1).doubles_own_terms


def test_terms_between_the_spins_need_no_symmetry():
    problem = Problem(layers(), problem_of()[0].hamiltonian + between_spins())
    plan = plan_with_global_rows(problem, 1)
    assert plan.doubles_own_terms
    check(plan, problem, np.linspace(0.3, 2, plan.parameter_count), 2)


def between_spins():
    """Return n_0 n_5, which has no term within a spin."""
    return PauliSum.from_terms([(0.25, ""), (-0.25, "Z0"), (-0.25, "Z5"), (0.25, "Z0 Z5")])


@pytest.mark.parametrize("struck", [damage.lam_by(1e-7), damage.psi_by(1e-8)], ids=["lam", "psi"])
def test_damage_between_any_two_passes_is_detected(struck, tmp_path):
    plan = rotated_plan(Problem(layers(), problem_of()[0].hamiltonian), 1)
    request = Evaluate(np.linspace(0.3, 2, plan.parameter_count), True, True)
    assert plan.doubles_own_terms
    found = damage.strike_at_each_moment(Program(plan, place(plan, 1)), [request], struck, tmp_path)
    assert not damage.missed(found)
