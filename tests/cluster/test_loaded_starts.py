"""A start that ranks write into their shards survives faults, to the bit."""

import numpy as np
import pytest

import qshard
from qshard.chemistry import jordan_wigner
from qshard.cluster.protocol.options import Options
from qshard.compiler.planner import make_plan
from qshard.model.problem import Problem
from tests.support.clusters import ADAM, fingerprint, steps_in
from tests.support.starts import excitations, random_determinants


@pytest.mark.parametrize("is_complex", [False, True])
def test_kills_damage_and_fewer_ranks_change_no_bit(is_complex, client, run, arm):
    rng = np.random.default_rng(5)
    start = random_determinants(rng, 7, (3, 3), 100, is_complex)
    circuit = qshard.start_from(start, excitations(14, rng, phases=is_complex))
    problem = Problem(circuit, jordan_wigner(qshard.hubbard(7, electrons=(3, 3)), "interleaved"))
    params = rng.uniform(-1, 1, len(circuit.parameters))
    assert len(make_plan(problem, 4, storage="sector").start.states) == 100

    def train(name, steps, ranks=4):
        options = Options(ranks=ranks, threads=1, storage="sector")
        return list(client.train(name, problem, params, ADAM, steps, None, options))

    train(f"{run}-calm", 9)
    faults = {
        2: arm("rank.request", "kill", rank=1, step=2),
        4: arm("memory.amplitude", "damage", rank=2, step=4),
    }
    events = train(run, 6)
    assert all(len(fault.firings) == 1 for fault in faults.values())
    assert {step.step for step in steps_in(events) if step.retries} >= set(faults)
    train(run, 9, ranks=3)
    assert fingerprint(client, run) == fingerprint(client, f"{run}-calm")
