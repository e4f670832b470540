"""Damage in the memory of a running cluster costs a retry, and changes no result."""

import shutil
from pathlib import Path

import numpy as np
import pytest
import xxhash
from msgspec.structs import replace

import qshard
from qshard import codec
from qshard.arithmetic.plan import Plan
from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.rank_group import RankGroup, Reports
from qshard.cluster.node import job_server
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.options import Options
from qshard.compiler.planner import make_plan
from qshard.errors import QshardError
from qshard.numerics import checksums
from qshard.numerics.checksums import arrays_in
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.update import initial_state
from qshard.placement.placement import most_ranks, place
from qshard.rank.queries import Amplitudes
from qshard.rank.requests import Evaluate, Prepare, Step
from qshard.storage.directory import DirectoryLog
from qshard.storage.run import Run
from tests.support.clusters import (
    ENDLESS,
    QUICK,
    descendant,
    said,
    small_problem,
    steps_in,
    train,
    until_step,
)
from tests.support.etcd import eventually
from tests.support.ranks import run_ranks


def test_the_leader_refuses_a_step_from_other_parameters_or_with_changed_moments():
    (problem, params), settings = small_problem(), OptimizerSettings("lbfgs")
    step = Step(1, settings, initial_state(settings, params))
    (reports,) = run_ranks(make_plan(problem, 2), 2, [step])
    reports = Reports(list(reports))
    group = RankGroup.__new__(RankGroup)
    group.name_of = lambda rank: f"machine {rank}"
    group.check(reports, [params])
    with pytest.raises(Failure, match="rank 0 computed from other parameters"):
        group.check(reports, [np.nextafter(params, 9)])
    reports.by_rank[1].optimizer.vectors[2, 0] *= -1
    with pytest.raises(Failure, match="rank 1 reported an optimizer state") as raised:
        group.check(reports, [params])
    assert (raised.value.cause, raised.value.culprits) == ("corruption", ("machine 1",))


@pytest.mark.parametrize("part", ["plan", "tables", "cached tables"])
def test_a_job_server_whose_plan_or_tables_are_damaged_starts_no_ranks(part, monkeypatch):
    monkeypatch.setattr(job_server, "_programs", {})
    plan = make_plan(small_problem()[0], 1)
    encoded, server = codec.encode(plan), job_server.JobServer.__new__(job_server.JobServer)
    server._obey(orders.Load(codec.content_hash(encoded), encoded))
    program = job_server._build_program(encoded, codec.encode(place(plan, 1)))
    server._end_if_damaged()
    if part == "plan":
        server._plan = encoded[:-1] + bytes([encoded[-1] ^ 1])
    elif part == "cached tables":
        monkeypatch.setattr(checksums, "_used", {})
        checksums.checked_cache()(np.arange)(5)[2] += 1
    else:
        max(arrays_in(program.sweeps), key=np.size).flat[0] += 1
    with pytest.raises(SystemExit):
        server._obey(orders.Open(1, b"", 1, 1, True))


def damage_under_a_matching_hash(run):
    """As earlier releases could save an amplitude."""
    stored = Run(DirectoryLog(Path(run)))
    state = stored.saved.state
    path = Path(run, "shards", state.record(0).file)
    path.write_bytes(data := np.float64(0.25).tobytes() + path.read_bytes()[8:])
    hashes = xxhash.xxh3_128_digest(data) + state.file_hashes[16:]
    stored.begin_epoch()
    stored._write(
        "save", None, (), saved=replace(stored.saved, state=replace(state, file_hashes=hashes))
    )


def test_verify_names_a_state_that_was_damaged_while_it_was_saved(client, run):
    list(train(client, run, 2))
    client.close()
    assert not client.verify(run).problems
    damage_under_a_matching_hash(run)
    verdict = client.verify(run, repair=True)
    (problem,) = verdict.problems
    assert "000000.shard is altered: its values" in problem and verdict.repaired


def test_a_saved_state_that_fails_its_digest_is_computed_again(client, run):
    problem, params = small_problem()
    request, options = Prepare(params, queries=(Amplitudes(np.arange(8)),)), Options(ranks=2)
    first = client.simulate(run, problem, request, options)
    client.close()
    damage_under_a_matching_hash(run)
    heard = []
    again = client.simulate(run, problem, request, options, heard.append)
    assert "does not have its manifest's digest" in said(heard, "damaged")[0]
    found, wanted = (each.outcome.answers[0].amplitudes.tobytes() for each in (again, first))
    assert found == wanted


def test_the_leader_keeps_no_plan_under_the_hash_of_another(client):
    problem, params = small_problem()
    session = client.session(problem, Options(ranks=1))
    plan, other = session._make_plan(False, False), session._make_plan(True, False)
    call = calls.Compute(codec.content_hash(other), session._options, Evaluate(params), plan)
    with pytest.raises(QshardError, match="hash"):
        client._backend.leader().ask(call, object)
    assert session.request(Evaluate(params, True)).outcome.gradient is not None


GROWING = {"name": "adapt", "batch": 1, "pool_gain": 0, "pool_gradient": 0}


def stopped_as_a_round_begins(client, run, arm):
    qshard.solve("h2o", run=run, ansatz=GROWING, steps=1, ranks=1, exact=False)
    growing = arm("grow.after", "pause", round=2)
    client.resume(run, ENDLESS)
    descendant(eventually(lambda: growing.firings)[0].pid).kill()
    client.close()
    stored = Run(DirectoryLog(Path(run)))
    assert stored.manifest.step == stored.entry.growth.step
    return stored


def test_a_machine_that_comes_as_a_round_begins_must_reproduce_the_last_round(client, run, arm):
    forged = stopped_as_a_round_begins(client, run, arm)
    step, sound = forged.step, run + "-sound"
    shutil.copytree(run, sound)
    forged.begin_epoch()
    state = replace(forged.manifest.state, digests=bytes(len(forged.manifest.state.digests)))
    forged._write("note", None, (), manifest=replace(forged.manifest, state=state))
    with pytest.raises(QshardError, match=f"step {step}'s state has digest"):
        list(client.resume(run, step + 2))
    assert client.status(run).step == step
    assert len(steps_in(client.resume(run, step + 2, replan=True))) == 2

    found = [each.energy for each in steps_in(client.resume(sound, step + 2))]
    qshard.solve("h2o", run=run + "-plain", ansatz=GROWING, steps=step + 2, ranks=1, exact=False)
    plain = Run(DirectoryLog(Path(run + "-plain"))).history(step)
    assert found == [each.energy for each in plain]


def test_a_machine_that_joins_as_a_round_begins_computes_with_the_last_plan_first(standing, arm):
    """It adds one rank to three. For twice the ranks, the leader would start the request again."""
    cluster = standing(timeouts=replace(QUICK, silence_s=600, pause_s=600, stall_s=600))
    cluster.start(0, slots=3)
    cluster.start(1, slots=1)
    client, options = cluster.client, {"ranks": 4, "threads": 1, "storage": "full", "exact": False}
    qshard.solve("h2o", run="a", ansatz=GROWING, steps=1, cluster=cluster.path, **options)
    client.drain("n1")
    growing = arm("rank.report", "pause", request="grow", rank=0)
    events = client.resume("a", ENDLESS)
    measuring = descendant(eventually(lambda: growing.firings)[0].pid)
    preparing = arm("rank.report", "pause", request="prepare", rank=3)
    client.lift("n1")
    measuring.resume()
    proving = descendant(eventually(lambda: preparing.firings)[0].pid)
    assert client.status("a").step == 1
    proving.resume()
    assert steps_in(until_step(events, step=2))[-1].active_ranks == 4


def test_a_round_begins_although_the_last_plan_is_lost(client, run, arm):
    stored = stopped_as_a_round_begins(client, run, arm)
    for copy in Path(run).rglob(f"*{stored.manifest.plan}*"):
        copy.write_bytes(b"damaged")
    events = list(client.resume(run, stored.step + 1))
    assert len(steps_in(events)) == 1 and "No step needs it" in said(events, "damaged")[0]


def test_a_round_begins_although_the_plan_uses_fewer_ranks_than_the_least(client, run, arm):
    stored = stopped_as_a_round_begins(client, run, arm)
    least = most_ranks(codec.decode(stored.blob(stored.spec.plan), Plan)) + 1
    events = client.resume(
        run, stored.step + 1, None, Options(ranks=least, min_ranks=least, threads=1)
    )
    assert len(steps_in(events)) == 1
