"""Kills, pauses or cuts off one party of a checkpoint, at each stage of its save and use."""

import shutil
import signal
import time
from functools import partial

from faultlab.faults.slowness import shape
from faultlab.record import Fired
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import STOPPED, Job, compile_kernels
from faultlab.rig.lab import Lab
from faultlab.rig.live_files import found_in
from faultlab.rig.sandbox import send
from faultlab.trials.handovers import RANKS, TIMEOUTS, Party, strike_at
from qshard.faults import Fault, arm

_SAVING = {
    "Hold": ("handover.order", {"order": "Hold"}),
    "PauseAt": ("handover.order", {"order": "PauseAt"}),
    "SavePosition": ("handover.order", {"order": "SavePosition"}),
    "writing": ("position.writing", {}),
    "copy": ("copy.sending", {}),
    "GoOn": ("handover.order", {"order": "GoOn"}),
    "naming": ("position.before", {}),
    "named": ("position.after", {}),
}
_RESTORING = {
    "RestorePosition": ("handover.order", {"order": "RestorePosition"}),
    "fetch": ("copy.writing", {"file": "000000.position.part"}),
    "load": ("handover.rank", {"stage": "load"}),
}
_MBIT_S = 1
_SETUP = Setup(
    nodes=3 + RANKS + 1,
    slots=1,
    timeouts=TIMEOUTS,
    small_disk=None,
    coordinators_work=False,
)


def strike_each_stage(lab: Lab, party: Party, blow: str) -> None:
    compile_kernels(lab)
    cluster = Cluster(lab, _SETUP)
    for name in filter(cluster.slots_of, cluster.names):
        shape(cluster, name, _MBIT_S)
    job = Job("run", ranks=RANKS, min_ranks=RANKS, save_state="final", cluster=cluster.file)
    trainer = job.train(lab, demand=STOPPED)
    for stage in *_SAVING, *_RESTORING:
        striking = partial(_strike, cluster, job, party, blow, stage)
        lab.wait_until(f"a position reaches {stage}", striking)
    lab.run("stop", *job.locator)
    trainer.wait()
    job.finish(lab)
    notices = [notice["message"] for notice in job.outcome(lab).notices]
    was_used = any("goes on from a saved position" in message for message in notices)
    lab.observe(7, "some step went on from a position", was_used)
    lab.wait_until("no position is left", lambda: not found_in(lab.folder, "nodes/**/position-*"))
    cluster.shut_down()


def _strike(cluster: Cluster, job: Job, party: Party, blow: str, stage: str) -> bool:
    """Have a checkpoint saved, and perhaps used. Return False if the step ended first."""
    lab, began = cluster.lab, time.time()
    cluster.await_health()
    for name in filter(cluster.slots_of, cluster.names):  # No earlier blow is to move the ranks.
        lab.run("cluster", "lift", name, "--cluster", cluster.file)
    lab.await_steps(1)
    hosts = [rank["host"] for rank in lab.ask("status", *job.locator)[0]["ranks"]]
    if len(hosts) < RANKS:
        return False
    owner, partner, bystander = hosts
    sender, receiver = (partner, owner) if stage in _RESTORING else (owner, partner)
    parties = {"sender": sender, "receiver": receiver, "bystander": bystander}
    victim = parties.get(party) or cluster.leader()
    name, where = (_SAVING | _RESTORING)[stage]
    if stage == "fetch":  # The save has copied that file too, to another machine.
        where = where | {"node": owner}
    point = arm(lab.points, name, "pause", 1, **where)
    if stage in _RESTORING:
        _save_and_lose(cluster, owner)
    else:
        arm(lab.points, "position.due", "damage")
    _await_firing(lab, point)
    for firing in point.firings:
        with strike_at(firing, cluster, victim, blow):
            if blow == "kill":
                _remove_checkpoints(cluster, victim)
            lab.await_steps(2)
        lab.recorder.add(Fired(f"{blow}-{party}-at-{stage}", began))
    return bool(point.firings)


def _save_and_lose(cluster: Cluster, name: str) -> None:
    """End a machine's rank once it has saved a checkpoint, and remove that machine's files."""
    lab = cluster.lab
    saved = arm(lab.points, "handover.rank", "hang", stage="GoOn", node=name)
    arm(lab.points, "position.due", "damage")
    _await_firing(lab, saved)
    for firing in saved.firings:
        _remove_checkpoints(cluster, name)
        send(signal.SIGKILL, [lab.sandbox.process(firing.pid)])


def _remove_checkpoints(cluster: Cluster, name: str) -> None:
    for folder in found_in(cluster.folder_of(name), "shards/*/position-*"):
        shutil.rmtree(folder, ignore_errors=True)


def _await_firing(lab: Lab, point: Fault) -> None:
    seen = len(lab.commits)
    lab.wait_until("the stage or a step ends", lambda: point.firings or len(lab.commits) > seen + 3)
    point.disarm()
