"""A machine whose mistakes pass every check of a request is found before it commits anything."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import qshard
from qshard.cluster.client import Client
from qshard.cluster.protocol.options import Options
from qshard.model.problem import Problem
from qshard.procedures.procedure import Ask, JointAnswer
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Outcome, Prepare
from tests.cluster.test_replacing import Spot
from tests.support.clusters import descendant, said, small_problem, until, until_step
from tests.support.etcd import eventually


def test_a_machine_with_a_wrong_adjoint_commits_no_step(standing, arm):
    spot = Spot(standing)
    spot.train()
    arm("defect.derivative", "damage", node=spot.workers[2], phase="reduction")
    spot.cluster.kill(int(spot.hosts[0][1]))
    spot.seen += until(spot.events, lambda event: said([event], "started"))
    eventually(lambda: spot.workers[2] in spot.hosts)
    spot.seen += until_step(spot.events, step=spot.client.status("a").step + 2)
    spot.finish()
    assert "derivatives with the weighted sum" in str(spot.client.history("a"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no later work is done twice")
def test_a_defect_that_begins_after_a_machine_s_test_is_found(standing, arm):
    spot = Spot(standing)
    arm("defect.derivative", "damage", step=3)
    spot.train()
    spot.seen += until_step(spot.events, step=5)
    spot.finish()


def simulate(spot, run, gates=60):
    """Return all amplitudes of a simulation on two ranks, and what its client was told."""
    (problem, params), heard = small_problem(gates=gates), []
    request = Prepare(params, queries=(Amplitudes(np.arange(1024)),))
    options = Options(ranks=2, min_ranks=2, threads=1)
    result = spot.client.simulate(run, Problem(problem.circuit), request, options, heard.append)
    return result.outcome.answers[0].amplitudes.tobytes(), heard


@pytest.mark.parametrize(("requests", "gates"), [(1, 60), (2, 60), (3, 400), (4, 400)])
def test_a_simulation_tests_a_machine_that_joins_it(requests, gates, standing, arm):
    """The first request is the trial stage, so the first case loses its machine in stage 1."""
    spot = Spot(standing)
    whole, _ = simulate(spot, "twin", gates)
    held = arm("rank.report", "pause", rank=1)
    with ThreadPoolExecutor(1) as pool:
        simulating = pool.submit(simulate, spot, "hit", gates)
        for _ in range(requests):
            rank = descendant(eventually(lambda stage=held: stage.firings)[0].pid)
            held = arm("rank.report", "pause", rank=1)
            rank.resume()
        lost = eventually(lambda: held.firings)[0].where["node"]
        (spare,) = {*spot.workers} - {rank.host for rank in spot.client.status("hit").ranks}
        defect = arm("defect.angle", "damage", node=spare)
        spot.cluster.kill(int(lost[1]))
        found, heard = simulating.result()
    assert defect.firings and found == whole and "the trial stage's state" in str(heard)


@pytest.mark.parametrize("has_proof", [False, True])
def test_a_simulation_does_without_a_successor_whose_rehearsal_differs(has_proof, standing, arm):
    spot = Spot(standing, spares=2)
    whole, _ = simulate(spot, "twin")
    *_, defective, sound = spot.workers
    for name in defective, sound:
        spot.client.drain(name)
    defect = arm("handover.rehearsed", "damage", node=defective)  # No proof would show it.
    held = arm("rank.report" if has_proof else "rank.pause_point", "pause", rank=0)
    with ThreadPoolExecutor(1) as pool, Client(spot.cluster.path) as operator:
        simulating = pool.submit(simulate, spot, "hit")
        if has_proof:
            rank = descendant(eventually(lambda trial=held: trial.firings)[0].pid)
            held = arm("rank.pause_point", "pause", rank=0)
            rank.resume()
        (firing,) = eventually(lambda: held.firings)
        pausing = arm("handover.order", "damage", order="PauseAt")  # It only counts.
        operator.lift(defective)
        operator.drain(firing.where["node"])
        eventually(lambda: pausing.firings)
        operator.lift(sound)
        descendant(firing.pid).resume()
        found, heard = simulating.result()
    assert defect.firings and said(heard, "handed_over") and found == whole
    assert f"This job goes on without {defective}" in str(heard)


@pytest.mark.parametrize("states", [1, 2])
@pytest.mark.parametrize("ansatz", ["uccsd", "adapt"])
def test_sound_machines_repeat_each_step_of_a_run_whose_orbitals_relax(ansatz, states, tmp_path):
    molecule = qshard.load_molecule("Li 0 0 0; H 0 0 1.6", active_space=(2, 3))
    options = {"ansatz": ansatz, "states": states, "optimize_orbitals": True, "exact": False}
    for steps in range(1, 5):
        found = qshard.solve(molecule, run=tmp_path / "run", steps=steps, ranks=1, **options)
    assert not found.status.failures


@pytest.mark.parametrize(
    ("known", "error", "passes"),
    [(-75.0, 1e-12, True), (-75.0, 2e-10, False), (1e-20, 1e-28, False), (1e9, 1e-6, True)],
)
def test_only_the_last_digits_of_a_committed_energy_may_differ(known, error, passes):
    answer = JointAnswer(Outcome(energy=known + error), {})
    assert (not [*Ask(None, energy=known).mismatches(answer)]) == passes
