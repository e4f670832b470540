"""Kills, pauses or cuts off one party of a handover, at each of its stages in turn."""

import signal
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from typing import Literal, TypeAlias

from msgspec.structs import replace

from faultlab.faults.scene import await_pause
from faultlab.faults.slowness import shape, unplugged
from faultlab.record import Fired
from faultlab.rig.cluster import QUICK, Cluster, Setup
from faultlab.rig.jobs import STOPPED, Job, compile_kernels
from faultlab.rig.lab import Lab
from faultlab.rig.sandbox import send
from qshard.faults import Fault, Firing, arm

Party: TypeAlias = Literal["sender", "receiver", "bystander", "leader"]

STAGES = (
    *("Open", "Launch", "Rehearse", "StandBy", "Hold", "PauseAt"),
    *("TakeState", "transfer", "Relink", "GoOn", "vouching"),
)
RANKS = 3
TIMEOUTS = replace(QUICK, heartbeat_s=0.5, settle_s=0.05, set_aside_s=0.01)
"""Even short steps are handed over, and a machine that is struck often can still be the spare."""
_SETUP = Setup(nodes=3 + RANKS + 1, slots=1, timeouts=TIMEOUTS, coordinators_work=False)
MBIT_S = 3


@contextmanager
def _killed(cluster: Cluster, name: str) -> Iterator[None]:
    cluster.kill(name)
    yield
    cluster.start(name)


@contextmanager
def _paused(cluster: Cluster, name: str) -> Iterator[None]:
    send(signal.SIGSTOP, processes := cluster.lab.sandbox.processes(name))
    yield
    send(signal.SIGCONT, processes)


BLOWS: dict[str, Callable[[Cluster, str], AbstractContextManager[None]]] = {
    "kill": _killed,
    "pause": _paused,
    "cut": unplugged,
}
"""Each lasts until the run has gone on."""


@contextmanager
def strike_at(firing: Firing, cluster: Cluster, victim: str, blow: str) -> Iterator[None]:
    """Strike a machine while a process has stopped itself at a stage, and then let that go on."""
    waiting = cluster.lab.sandbox.process(firing.pid)
    await_pause(cluster.lab, waiting)
    with BLOWS[blow](cluster, victim):
        if blow == "cut" or firing.where["node"] != victim:
            send(signal.SIGCONT, [waiting])
        yield


def strike_each_stage(lab: Lab, party: Party, blow: str) -> None:
    compile_kernels(lab)
    cluster = Cluster(lab, _SETUP)
    for name in filter(cluster.slots_of, cluster.names):
        shape(cluster, name, MBIT_S)
    job = Job("run", ranks=RANKS, save_state="final", cluster=cluster.file)
    trainer = job.train(lab, demand=STOPPED)
    for stage in STAGES:
        lab.wait_until(f"a handover reaches {stage}", partial(_strike, cluster, party, blow, stage))
    lab.run("stop", *job.locator)
    trainer.wait()
    job.finish(lab)
    cluster.shut_down()


def _strike(cluster: Cluster, party: Party, blow: str, stage: str) -> bool:
    """Drain a machine. Return False if no handover began, since the spare was not ready yet."""
    lab, began = cluster.lab, time.time()
    parties = lab.wait_until("the run has all its ranks", lambda: _parties(cluster))
    point = _arm(lab, stage, parties["sender"])
    draining = lab.start(["cluster", "drain", parties["sender"], "--cluster", cluster.file])
    lab.wait_until("the sender leaves", lambda: point.firings or draining.ended.is_set())
    if stage == "vouching" and not point.firings:  # It comes after the ranks have left.
        seen = len(lab.commits)
        lab.wait_until("a step ends", lambda: point.firings or len(lab.commits) > seen)
    point.disarm()
    for firing in point.firings:
        with strike_at(firing, cluster, parties[party], blow):
            draining.wait()
            lab.await_steps(2)
        lab.recorder.add(Fired(f"{blow}-{party}-at-{stage}", began))
    lab.run("cluster", "lift", parties["sender"], "--cluster", cluster.file)
    return bool(point.firings)


def _parties(cluster: Cluster) -> dict[Party, str] | None:
    cluster.lab.await_steps(1)
    if not (survey := cluster.survey()) or len(survey["nodes"]) < len(cluster.names):
        return None
    working = [node["name"] for node in survey["nodes"] if node["rank_pids"]]
    idle = [node["name"] for node in survey["nodes"] if node["slots"] and not node["rank_pids"]]
    if len(working) < RANKS:
        return None
    turn = len(cluster.lab.commits)
    return {
        "sender": working[turn % RANKS],
        "receiver": idle[0],
        "bystander": working[(turn + 1) % RANKS],
        "leader": survey["coordinator"]["host"],
    }


def _arm(lab: Lab, stage: str, sender: str) -> Fault:
    """Make the process that begins this stage stop itself there."""
    if stage == "transfer":
        return arm(lab.points, "handover.rank", "pause", stage="transfer", node=sender)
    if stage == "vouching":
        return arm(lab.points, "handover.rank", "pause", stage="Rehearse", node=sender)
    return arm(lab.points, "handover.order", "pause", order=stage)
