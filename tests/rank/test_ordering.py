"""Passes that put outgoing axes at high bits change no bit, and do put them there."""

import numpy as np
import pytest
from msgspec.structs import replace

from qshard.arithmetic.gate_passes import TilePass
from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from qshard.placement.moves import Remap
from qshard.placement.placement import place
from qshard.rank.requests import Evaluate
from tests.support import random_problems as random
from tests.support.ranks import run_ranks, state_digest


def unordered(plan):
    def plain(each):
        return replace(each, order_after=()) if isinstance(each, TilePass) else each

    phases = plan.phases.items()
    return replace(plan, phases={n: replace(p, passes=(*map(plain, p.passes),)) for n, p in phases})


def planned(qubits, gates, ranks, real):
    rng = np.random.default_rng([qubits, real])
    circuit = random.random_circuit(rng, qubits, gates, 9, real=real)
    hamiltonian = random.random_pauli_sum(rng, qubits, 10, real, max_weight=4)
    return make_plan(Problem(circuit, hamiltonian), ranks), random.random_params(rng, circuit)


@pytest.mark.parametrize("real", [True, False])
def test_the_bits_are_those_without_an_order(real):
    plan, params = planned(16, 150, 8, real)

    def fingerprint(plan, ranks):
        (reports,) = run_ranks(plan, ranks, [Evaluate(params, gradient=True)])
        outcome = reports[0].outcome
        return outcome.energy, outcome.gradient.tobytes(), state_digest(reports)

    assert place(plan, 8).phases != place(unordered(plan), 8).phases
    wanted = fingerprint(unordered(plan), 1)
    assert [fingerprint(plan, ranks) for ranks in (1, 3, 8)] == [wanted] * 3


def test_remaps_swap_higher_bits():
    plan, _ = planned(28, 400, 64, real=True)

    def lowest_bits(plan):
        actions = [each for phase in place(plan, 64).phases.values() for each in phase.actions]
        return [min(each.swaps)[0] for each in actions if isinstance(each, Remap)]

    before, after = lowest_bits(unordered(plan)), lowest_bits(plan)
    assert len(before) == len(after) > 4
    assert np.median(after) >= 14 > np.median(before) + 1
