"""A leader sleeps between reading a run and writing to it, while the run's name is used again."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import pytest
from msgspec.structs import replace

import qshard
from qshard.cluster.client import Client
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.options import Options
from qshard.optimizers.settings import OptimizerSettings
from qshard.storage.backends import open_ledger
from qshard.storage.directory import DirectoryLog
from qshard.storage.run import Run
from tests.api.test_adapt import ising_chain
from tests.compat.runs import stored_runs
from tests.support.clusters import (
    ENDLESS,
    QUICK,
    are_gone,
    descendant,
    fingerprint,
    sleeping_leader,
    train,
    until_step,
)
from tests.support.etcd import eventually

SLEEPY = replace(QUICK, pause_s=600)
OTHER = OptimizerSettings(name="sgd")


def newest_number(log):
    return Run(log)._register.number


def train_until_as_long(client, run, log, number):
    list(train(client, run, 2, OTHER, ranks=2))
    while newest_number(log) < number:
        Run(log).begin_epoch()
    assert newest_number(log) == number
    return fingerprint(client, run)


def reuse_and_wake(cluster, fault):
    old = descendant(eventually(lambda: fault.firings)[0].pid)
    with closing(open_ledger(cluster.file)) as ledger, ExitStack() as stack:
        old.parent().suspend()  # Or the node ends its paused coordinator, if this takes long.
        stack.callback(old.parent().resume)
        number = newest_number(ledger.run_log("a"))
        cluster.client.stop("a")
        cluster.client.delete("a")
        finished = train_until_as_long(cluster.client, "a", ledger.run_log("a"), number)
        old.resume()
    eventually(lambda: are_gone([old]))
    assert fingerprint(cluster.client, "a") == finished
    assert not cluster.client.verify("a").problems


@pytest.mark.parametrize("ledger", ["directory", "etcd"])
def test_a_late_retry_spares_the_next_run(standing, arm, ledger):
    arm("rank.request", "kill", rank=0, step=20)
    fault = arm("epoch.before", "pause", epoch=2)
    cluster = standing(3, ledger, timeouts=SLEEPY)
    cluster.start(0, 1, 2, slots=2)
    train(cluster.client, "a", 30, ranks=2)
    reuse_and_wake(cluster, fault)


def test_a_late_growth_spares_the_next_run(standing, arm):
    fault = arm("grow.before", "pause", round=3)
    cluster = standing(3, timeouts=SLEEPY)
    cluster.start(0, 1, 2, slots=2)
    start, hamiltonian, pool = ising_chain()
    options = {"pool": pool, "limits": {"batch": 1}, "ranks": 1, "cluster": cluster.path}
    with ThreadPoolExecutor() as threads:
        threads.submit(qshard.train, start, hamiltonian, run="a", steps=40, **options)
        reuse_and_wake(cluster, fault)


def test_a_late_retry_spares_the_next_run_in_its_folder(arm, run):
    arm("rank.request", "kill", rank=0, step=20)
    fault = arm("epoch.before", "pause", epoch=2)
    with Client(timeouts=replace(SLEEPY, silence_s=600)) as asleep, Client() as other:
        events = train(asleep, run, 30, ranks=2)
        eventually(lambda: fault.firings)
        number = newest_number(DirectoryLog(Path(run)))
        shutil.rmtree(run)
        finished = train_until_as_long(other, run, DirectoryLog(Path(run)), number)
        descendant(fault.firings[0].pid).resume()
        eventually(lambda: not asleep.cluster_status().queue)
        assert fingerprint(other, run) == finished and not other.verify(run).problems
        with pytest.raises(qshard.InputError, match="has been deleted"):
            list(events)


def test_a_late_removal_of_files_spares_the_next_run_in_its_folder(arm, run):
    """The agent sleeps, so the order waits for it."""
    with Client(timeouts=replace(SLEEPY, silence_s=600, ledger_s=1)) as asleep, Client() as other:
        for steps in 1, 2:
            list(train(asleep, run, steps, ranks=2))
        events = train(asleep, run, ENDLESS, ranks=2)
        until_step(events)
        agent = descendant(asleep.cluster_status().nodes[0].pid)
        agent.suspend()
        asleep.stop(run)
        shutil.rmtree(run)
        list(train(other, run, 2, OTHER, ranks=2))
        agent.resume()
        list(train(asleep, run + "2", 1, ranks=2))
        assert not other.verify(run).problems


def test_a_late_deletion_spares_a_run_that_was_resumed(standing, arm):
    fault = arm("run.deleting", "pause")
    cluster = standing(3, timeouts=SLEEPY)
    cluster.start(0, 1, 2, slots=2)
    list(train(cluster.client, "a", 1, ranks=2))
    with sleeping_leader(fault):
        with pytest.raises(OSError):  # The client gives up.
            cluster.client._backend.leader().ask_once(
                calls.Delete(cluster.client.find("a")), calls.Done
            )
        list(cluster.client.resume("a", 3))
    assert cluster.client.status("a").step == 3 and not cluster.client.verify("a").problems


def test_a_late_removal_of_files_spares_another_run_of_an_earlier_release(arm, run):
    """Their files' names hold no identity."""
    shutil.copytree(stored_runs()["real-adam"], run)
    with Client(timeouts=replace(SLEEPY, silence_s=600, ledger_s=1)) as asleep:
        for _ in range(3):
            until_step(asleep.resume(run, ENDLESS, options=Options(ranks=1)))
            asleep.stop(run)
        until_step(asleep.resume(run))
        agent = descendant(asleep.cluster_status().nodes[0].pid)
        agent.suspend()
        asleep.stop(run)
        shutil.rmtree(run)
        shutil.copytree(stored_runs()["python"], run)
        agent.resume()
        list(train(asleep, run + "2", 1, ranks=2))
        verdict = asleep.verify(run)
        assert verdict.files and not verdict.problems
