"""What a run owes its audits ends only by a repetition or a notice, and a doubt stops readers."""

from contextlib import nullcontext, suppress
from functools import partial
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.protocol.options import Options
from qshard.model.problem import Problem
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Prepare
from qshard.storage.directory import RunFolder
from qshard.storage.run import Run
from tests.cluster import test_audits
from tests.cluster.test_audit_table import RUNS, inputs
from tests.cluster.test_audits import LASTING, PATIENT, at, audit_of, on
from tests.cluster.test_replacing import Spot
from tests.support.clusters import assert_matches_reference_run, said, small_problem, train
from tests.support.etcd import eventually

machines = test_audits.machines


def stopped_after_two_steps(cluster, arm, **options):
    held = arm("rank.request", "pause", step=3, rank=0)
    train(cluster.client, "a", 9, **options).close()
    eventually(lambda: held.firings and cluster.client.status("a").step == 2)
    cluster.client.stop("a")


@pytest.mark.parametrize("is_faulty", [False, True])
@pytest.mark.parametrize(("ranks", "steps"), [(2, 2), (3, 4)])
def test_a_replaced_plan_pays_its_audit_first(ranks, steps, is_faulty, machines, arm):
    """The first case gets the same plan again, and takes no further step."""
    cluster = machines(2)
    defect = arm("defect.derivative", "damage", times=LASTING, node="n1" if is_faulty else "none")
    stopped_after_two_steps(cluster, arm, **on(2))
    assert bool(defect.firings) == is_faulty
    cluster.start(2)  # Only now, since it might have taken the faulty machine's seat.
    client, plan = cluster.client, cluster.client.look_up("a")[1].spec.plan
    if ranks == 3:
        defect.disarm()  # As if it had been mended, so that no later audit shows it.
    failure = pytest.raises(qshard.QshardError, match="Steps 1 to 2 are in doubt")
    with failure if is_faulty else nullcontext():
        list(client.resume("a", steps, options=Options(ranks=ranks, min_ranks=1), replan=True))
    assert (client.look_up("a")[1].spec.plan == plan) == (ranks == 2)
    assert client.status("a").step == (2 if is_faulty else steps)
    assert is_faulty or (
        audit_of(client).step == steps and not said(client.history("a"), "unaudited")
    )


def test_a_replaced_plan_that_is_lost_leaves_a_notice(machines, arm):
    cluster = machines(3)
    stopped_after_two_steps(cluster, arm, **on(2))
    for copy in (cluster.folder / "ledger").rglob(f"{cluster.client.look_up('a')[1].spec.plan}*"):
        copy.unlink()
    events = list(cluster.client.resume("a", 4, options=Options(**on(3)), replan=True))
    assert said(events, "unaudited")[0].startswith("steps 1 to 2 are not audited")
    assert audit_of(cluster.client).step == 4


@pytest.mark.parametrize(
    ("faulty", "others", "refusal"),
    [
        ("n0", 2, "two groups of machines contradict the run.* Steps 1 to 2 are in doubt"),
        ("n1", 2, ""),
        ("n0", 1, "n1 did not reproduce what n0 has computed"),
    ],
)
def test_a_lone_machine_s_steps_stand_or_fall_by_the_word_of_two_others(
    faulty, others, refusal, machines, arm
):
    cluster = machines(1)
    arm("defect.derivative", "damage", times=LASTING, node=faulty)
    list(train(cluster.client, "a", 2, ranks=3, min_ranks=1))
    cluster.start(*range(1, 1 + others))
    qshard.cluster_status(cluster.path, wait_for=1 + others)
    with pytest.raises(qshard.QshardError, match=refusal) if refusal else nullcontext():
        events = list(cluster.client.resume("a", 40))
    if not refusal:
        assert_matches_reference_run(cluster.client, "a", events, planned_ranks=3)
    aside = {node.name for node in cluster.client.cluster_status().nodes if node.set_aside}
    assert aside <= {faulty} and cluster.client.status("a").step == (2 if refusal else 40)


def test_the_one_successor_of_a_faulty_lone_machine_is_not_set_aside(machines, arm):
    cluster = machines(1)
    arm("defect.derivative", "damage", times=LASTING, node="n0")
    list(train(cluster.client, "a", 2, ranks=1))
    cluster.start(1)
    cluster.client.drain("n0")
    with pytest.raises(qshard.QshardError, match="n1 did not reproduce what n0 has computed"):
        list(cluster.client.resume("a", 4))
    assert not said(cluster.client.history("a"), "set_aside")


@pytest.mark.parametrize("kind", ["train", "client", "evolve", "spectrum"])
def test_no_reader_gets_doubted_values(kind, machines, arm, tmp_path):
    cluster, (compute, defects) = machines(2), RUNS[kind]
    here, defect = {"cluster": cluster.path}, arm(defects[-1], "damage", LASTING**2, node="n1")
    with pytest.raises(qshard.QshardError, match="in doubt"):
        compute(run="a", **here, **on(2))
    defect.disarm()

    def replay():
        with qshard.open_run(*inputs()[:2], run="a", **here) as objective:
            pytest.fail(f"it was given {objective.value_and_gradient(inputs()[2])[0]}")

    reader = {
        "train": lambda: qshard.train(*inputs()[:2], warm_start="a", run="b", steps=1, **here),
        "client": replay,
        "evolve": lambda: qshard.read_evolution("a", **here),
        "spectrum": lambda: qshard.read_spectrum("a", **here),
    }[kind]
    for read in lambda: qshard.resume("a", replan=True, **here), reader:
        with pytest.raises(qshard.QshardError, match="in doubt"):
            read()
    assert qshard.status("a", **here).state == "failed" and not cluster.client.verify("a").problems
    assert qshard.write_report("a", tmp_path / "a.html", **here).exists()


def test_a_repetition_overrules_a_commit_only_after_other_seats_have_got_it_too(machines, arm, run):
    """One step has damage that no check sees. The machines that repeat it are the same two."""
    cluster = machines(2)
    arm("search.applied", "damage", step=2, rank=0)
    arm("rank.request", "kill", step=4, rank=1)
    found = qshard.exact(qshard.hubbard(6), run="a", cluster=cluster.path, **on(2))
    history = cluster.client.history("a")
    assert (
        "came out otherwise" in said(history, "failed")[1] and len(said(history, "repaired")) == 1
    )
    assert abs(found.energies[0] - qshard.exact(qshard.hubbard(6), run=run).energies[0]) < 1e-9


def test_those_that_audit_a_leaver_s_start_are_not_the_only_suspects(standing, arm):
    """Only the first ranks run the start's circuit, and the faulty machine hands its own over."""
    spot = Spot(standing)
    defect = arm("defect.angle", "damage", run="a", rank=0)
    evolve = partial(RUNS["evolve"][0], run="a", cluster=spot.cluster.path, **on(2))
    with pytest.raises(qshard.QshardError, match="the evolution's start") as failure:
        spot.moving_at(arm("rank.pause_point", "pause", rank=0, step=2), evolve)
    (faulty,) = {firing.where["node"] for firing in defect.firings}
    assert faulty not in str(failure.value) and "a machine that has left" in str(failure.value)


def test_an_evolution_s_observables_are_audited(machines, arm):
    """The defect strikes only the second request, in which the first machines measure them."""
    cluster, breaking = machines(2), partial(arm, "search.applied", "damage", node="n1")
    with (
        at(arm("rank.report", "pause", node="n1"), breaking),
        pytest.raises(qshard.QshardError, match=r"the observables' test has .* in doubt"),
    ):
        RUNS["evolve"][0](run="a", cluster=cluster.path, **on(2))


@pytest.mark.parametrize("is_faulty", [False, True])
def test_a_green_s_function_is_audited_in_the_plan_that_makes_its_images(is_faulty, machines, arm):
    cluster = machines(2)
    qshard.solve(
        qshard.hubbard(6), run="state", steps=2, exact=False, cluster=cluster.path, ranks=1
    )
    arm("defect.angle", "damage", LASTING, node="n1" if is_faulty else "none", run="a")
    failure = pytest.raises(qshard.QshardError, match=r"the spectrum's image \d has .* in doubt")
    with failure if is_faulty else nullcontext():
        qshard.greens_function("state", [0], steps=4, run="a", cluster=cluster.path, **on(2))
    assert is_faulty or not (
        cluster.client.status("a").failures or audit_of(cluster.client).is_owed
    )


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_repair_makes_the_audit_that_its_change_of_plan_needs(is_stopped, machines, arm):
    """The stopped run has saved its first recurrence, which no audit has seen yet."""
    cluster = machines(2)
    client, here = cluster.client, {"cluster": cluster.path}
    qshard.solve(qshard.hubbard(6), run="state", steps=2, exact=False, ranks=1, **here)
    compute = partial(qshard.greens_function, "state", [0, 2], steps=4, run="a", **here, **on(2))
    if is_stopped:
        with (
            at(arm("rank.request", "pause", step=2, rank=0), partial(qshard.stop, "a", **here)),
            suppress(qshard.QshardError),
        ):
            compute()
    else:
        compute()
    assert audit_of(client).is_owed == is_stopped
    for path in cluster.folder.glob("nodes/*/shards/a/*/*.shard"):
        path.unlink()
    assert client.verify("a", repair=True).repaired
    assert not said(client.history("a"), "unaudited")
    assert audit_of(client).step == client.status("a").step


def test_a_replanned_spectrum_reports_no_damage(tmp_path):
    circuit, hamiltonian, params = inputs()
    operator, run = qshard.PauliSum.from_terms([(1, "X0"), (0.5, "Z3")]), tmp_path / "run"
    compute = partial(qshard.spectrum, (circuit, params), operator, hamiltonian=hamiltonian)
    compute(steps=8, run=run, ranks=1)
    qshard.resume(run, steps=24, ranks=3, replan=True)
    assert not said(qshard.history(run), "repaired")
    found, wanted = qshard.read_spectrum(run).at(2j), compute(steps=24, ranks=1).at(2j)
    np.testing.assert_allclose(found, wanted, atol=1e-10, rtol=0)


def simulate(client, run, qubits, ranks):
    problem, params = small_problem(qubits, 150)
    request, heard = Prepare(params, queries=(Amplitudes(np.array([0, 5])),)), []
    options = Options(ranks=ranks, min_ranks=ranks)
    result = client.simulate(str(run), Problem(problem.circuit), request, options, heard.append)
    return result.outcome.answers[0].amplitudes.tobytes(), heard


@pytest.mark.parametrize("is_faulty", [False, True])
def test_a_simulation_s_rehearsals_are_compared_on_machines_with_unequal_cores(
    is_faulty, standing, arm
):
    cluster = standing(timeouts=PATIENT)
    cluster.start(0, cores=3)
    cluster.start(1, cores=1)
    arm("handover.rehearsed", "damage", LASTING, node="n1" if is_faulty else "none")
    failure = pytest.raises(qshard.QshardError, match=r"rehearsals differed twice\. The stored")
    with failure if is_faulty else nullcontext():
        simulate(cluster.client, "a", 24, 2)
    history = cluster.client.history("a")
    assert "Machines hold" in said(history, "started")[0] and not said(history, "unaudited")


def test_a_simulation_that_release_0_5_0_doubted_without_ground_is_computed_again(client, run, arm):
    wanted, _ = simulate(client, run, 10, 2)
    doubt = "work that was repeated came out otherwise: their rehearsals differ. The stored state"
    stored = Run(RunFolder(Path(run)))
    stored.begin_epoch(replace(stored.activity, state="failed", message=doubt))
    stored.note_audit(replace(stored.entry.audit, is_owed=True, doubt=doubt))
    found, heard = simulate(client, run, 10, 2)
    assert found == wanted and "no fair test" in said(heard, "repaired")[0]
    assert not audit_of(client, str(run)).doubt


def test_verify_names_and_repairs_a_damaged_snapshot(machines):
    cluster = machines(2)
    list(train(cluster.client, "a", 2, **on(2)))
    path = next((cluster.folder / "ledger").rglob(audit_of(cluster.client).snapshot))
    path.write_bytes(path.read_bytes()[:-1] + b"?")
    verdict = cluster.client.verify("a", repair=True)
    assert path.name in verdict.problems[0] and verdict.repaired
