"""Faults while psi is lent to the Hamiltonian's stops."""

import signal
from dataclasses import replace
from functools import partial
from random import Random

from faultlab.faults import machines
from faultlab.faults.scene import Fault, Scene
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import STOPPED, Job, compile_kernels
from faultlab.rig.lab import Lab
from faultlab.rig.load import Load
from faultlab.rig.sandbox import send
from faultlab.trials import handovers, scripts
from qshard import faults

_RANKS = 4
_SETUP = Setup(nodes=_RANKS + 1, slots=1, timeouts=handovers.TIMEOUTS, small_disk=None)
_STEPS_TO_MEET_A_ROUND = 2
_SHORT_OF_BYTES = 32 << 20
"""Of the spare memory that the run takes, which is 41 MiB on each machine."""


def _in_a_round(point: str, action: faults.FaultAction, scene: Scene, **where: str) -> None:
    scene.trip(point, action, 1, rank=scene.rng.randrange(_RANKS), phase="hamiltonian", **where)


def _hand_over(scene: Scene) -> bool:
    """Drain a machine. Return whether its rank moved while psi was lent."""
    lab, cluster, name = scene.lab, scene.cluster, machines.working_machine(scene)
    moved = faults.arm(lab.points, "handover.rank", "damage", stage="GoOn", phase="hamiltonian")
    lab.run("cluster", "drain", name, "--cluster", cluster.file)
    moved.disarm()
    lab.run("cluster", "lift", name, "--cluster", cluster.file)
    lab.await_steps(1)
    return bool(moved.firings)


def _save_and_die(scene: Scene) -> bool:
    """Kill a rank that has saved a checkpoint while psi was lent. Return whether that was used."""
    lab, limit = scene.lab, len(scene.lab.commits) + _STEPS_TO_MEET_A_ROUND
    saved = faults.arm(lab.points, "handover.rank", "hang", stage="GoOn", phase="hamiltonian")
    due = faults.arm(lab.points, "position.due", "damage", 1000)
    lab.wait_until("a save or a step ends", lambda: saved.firings or len(lab.commits) > limit)
    for point in due, saved:
        point.disarm()
    for firing in saved.firings:
        send(signal.SIGKILL, [lab.sandbox.process(firing.pid)])
    lab.await_steps(1)
    notices = lab.ask("history", *scene.job().locator, "--notices")
    return any("goes on from a saved position" in notice["message"] for notice in notices)


def _lose_two_machines(scene: Scene) -> None:
    """Leave three for the four ranks."""
    lab, cluster = scene.lab, scene.cluster
    cluster.kill(*(lost := cluster.names[-2:]))
    lab.wait_until("three ranks go on", lambda: lab.commits[-1]["active_ranks"] == _RANKS - 1)
    cluster.start(*lost)
    cluster.await_health()
    lab.wait_until("four ranks go on", lambda: lab.commits[-1]["active_ranks"] == _RANKS)


def _reserved_bytes(cluster: Cluster) -> int:
    survey = cluster.lab.wait_until("a coordinator leads", cluster.survey)
    return max(int(node["reserved_bytes"]) for node in survey["nodes"])


def _shrink_memory(scene: Scene) -> None:
    """Restart all machines with too little memory for the rounds that the run had."""
    cluster, left = scene.cluster, _reserved_bytes(scene.cluster) - _SHORT_OF_BYTES
    cluster.setup = replace(cluster.setup, memory_gib=left / (1 << 30))
    cluster.kill(*cluster.names)
    cluster.start(*cluster.names)
    cluster.await_health()
    scene.lab.await_steps(1)
    scene.lab.observe(12, "the run takes less memory", 0 < _reserved_bytes(cluster) <= left)


FAULTS = (
    Fault("kill-in-a-round", partial(_in_a_round, "stream.halfway", "kill")),
    Fault("damage-a-copy", partial(_in_a_round, "memory.lent", "damage", vector="psi")),
    Fault("damage-a-result", partial(_in_a_round, "memory.lent", "damage", vector="lam")),
    Fault("hand-over-in-a-round", _hand_over, aborts=False),
    Fault("position-in-a-round", _save_and_die),
    Fault("fewer-machines", _lose_two_machines),
    Fault("smaller-memory", _shrink_memory, aborts=False),
)


def while_psi_is_lent(lab: Lab) -> None:
    """Strike a run of 24 qubits."""
    lab.storage = "full"
    compile_kernels(lab)
    cluster = Cluster(lab, _SETUP)
    job = Job("run", "rotated", ranks=_RANKS, save_state="final", cluster=cluster.file)
    job = replace(job, spare_memory_gib=1)  # Without it, so small a state goes on a tour.
    with Load(lab) as load:
        trainer = job.train(lab, demand=STOPPED)
        lab.await_steps(1)
        load.onlookers(lambda: job)
        scripts.play(
            Scene(lab, Random(0), lambda: job, cluster.disk, cluster), FAULTS, trainer, load
        )
    job.finish(lab)
    cluster.shut_down()
