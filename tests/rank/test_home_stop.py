"""The circuit's last layout as a stop of H's tour: when it is planned, its bytes and its values."""

from functools import cache
from itertools import product

import numpy as np
import pytest
from numpy.testing import assert_allclose

from qshard.chemistry import jordan_wigner
from qshard.compiler import full_planner
from qshard.compiler.operators.planner import HomeGain
from qshard.compiler.planner import Planner, make_plan
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.model import reference
from qshard.model.builder import CircuitBuilder
from qshard.model.problem import Problem
from qshard.placement.placement import place
from qshard.rank.requests import Evaluate
from tests.compiler.pinned import ladder, molecule
from tests.support.operators import force_rotated_bases, random_molecule
from tests.support.ranks import outcome_of

QUBITS, RANKS = 16, 16


def sent(plan, ranks):
    return forecast(plan, place(plan, ranks), Hardware()).exchanged_shards


def toured(problem, ranks):
    """Plan a tour in place, though lending psi may be quicker."""
    planner = Planner(problem)
    return planner.plan_like(planner.full_shape(ranks))


def ends_with_a_visit(plan):
    passes = plan.phases["hamiltonian"].passes
    home = passes[-1].global_axes
    return any(own.turns_psi and own.global_axes & home == home for own in passes)


@cache
def small(spin_order, rotations):
    integrals = random_molecule(np.random.default_rng(1), QUBITS // 2)
    problem = Problem(ladder(QUBITS, 2, rotations).build(), jordan_wigner(integrals, spin_order))
    with pytest.MonkeyPatch.context() as patch:
        force_rotated_bases(patch)
        patch.setattr(full_planner, "SWEPT_VECTOR_NANOSECONDS", 0)
        return problem, toured(problem, RANKS)


@pytest.mark.parametrize(
    ("spin_order", "rotations"), [("interleaved", ("ry",)), ("blocked", ("ry", "rz"))]
)
def test_values_are_right_and_keep_their_bits_on_other_ranks(spin_order, rotations):
    problem, plan = small(spin_order, rotations)
    assert ends_with_a_visit(plan)
    params = np.random.default_rng(2).normal(size=plan.parameter_count)
    found, *others = (outcome_of(plan, n, Evaluate(params, True)) for n in (RANKS, 1, 5))
    energy, gradient = reference.energy_and_gradient(problem.circuit, problem.hamiltonian, params)
    assert_allclose([found.energy, *found.gradient], [energy, *gradient], rtol=0, atol=1e-10)
    for other in others:
        assert (other.energy, other.gradient.tobytes()) == (found.energy, found.gradient.tobytes())


def test_a_shallow_circuit_saves_a_stop_at_full_size():
    plan = toured(Problem(ladder(38, 2, ("ry", "rz")).build(), molecule(19)), 512)
    assert ends_with_a_visit(plan)
    assert sent(plan, 512)["hamiltonian"] < 7 and sum(sent(plan, 512).values()) < 7.5


@pytest.mark.parametrize(("nanoseconds", "is_taken"), [(10.0, False), (1e3, True)])
def test_the_last_stage_is_shortened_only_if_h_gains_more(nanoseconds, is_taken, monkeypatch):
    spins = 0x555555, 0xAAAAAA
    monkeypatch.setattr(full_planner, "home_gain", lambda *_: HomeGain(spins, nanoseconds))
    builder = CircuitBuilder(24)  # Four qubits of one spin cost a remap more than the first four.
    for _, qubit in product(range(20), range(24)):
        builder.add("ry", [qubit], [builder.parameter()])
        for control in range(23) if qubit == 23 else ():
            builder.cx(control, control + 1)
    plan = make_plan(Problem(builder.build(), molecule(3)), 16)
    home = sum(1 << axis for axis in place(plan, 16).phases["forward"].layout_after[-4:])
    assert any(not home & spin for spin in spins) == is_taken


def test_a_short_last_stage_ends_where_lent_psi_expects_it():
    """Many qubits are idle in it. With others of them global, H sent 7.5 vectors."""
    problem = Problem(ladder(28, 5, ("ry", "rz")).build(), molecule(14))
    plan = Planner(problem).with_spare(1 << 40).plan(64)
    assert plan.lends_psi and sent(plan, 64)["hamiltonian"] < 6
