"""Faults of single processes, their memory and their disk. They need no standing cluster."""

import os
import signal
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import psutil

from faultlab.faults.scene import Fault, Scene
from faultlab.rig.sandbox import send
from qshard.faults import FaultAction

_PHASES = ("forward", "hamiltonian", "backward")
_ENDINGS: tuple[FaultAction, ...] = ("kill", "damage")
_FILLING = bytes(1 << 16)


def kill_rank(scene: Scene) -> bool:
    return bool(send(signal.SIGKILL, [scene.any_rank()]))


def _in_a_rank(point: str, action: FaultAction, scene: Scene, **conditions: int | str) -> None:
    scene.trip(point, action, 1, rank=scene.rng.randrange(scene.job().min_ranks), **conditions)


def _in_a_swap(phase: str, action: FaultAction, scene: Scene) -> None:
    """A script's plan must remap in every phase, but for the Hamiltonian of a small sector.

    That streams instead, as some of a soak's plans do.
    """
    may_stream = scene.is_shared or (scene.lab.storage != "full" and phase == "hamiltonian")
    points = ["remap.halfway", *["stream.halfway"] * may_stream]
    scene.trip_either(points, action, rank=scene.rng.randrange(scene.job().min_ranks), phase=phase)


def _anywhere(point: str, action: FaultAction, times: int, scene: Scene) -> None:
    scene.trip(point, action, times)


def _damage_what_is_dropped(vector: str, scene: Scene) -> None:
    """It cannot change the gradient there, but it may be all that is left of earlier damage."""
    with scene.until_a_failure() as has_failed:
        scene.trip("memory.dropped", "damage", vector=vector)
        scene.lab.wait_until("the damage is reported", has_failed)


def _kill_during_recovery(point: str, scene: Scene) -> None:
    with scene.armed(point, "kill"):
        scene.trip("rank.request", "kill")


def _kill_while_reproducing(scene: Scene) -> None:
    """A new leader that finds no ranks to adopt first computes the last state again."""
    with scene.armed("remap.halfway", "kill", request="prepare"):
        _kill_during_recovery("recovery", scene)


def _kill_helper(module: str, scene: Scene) -> bool:
    """The nearest process above a rank that runs this module."""
    with suppress(psutil.NoSuchProcess):
        rank = scene.any_rank()
        for parent in rank.parents() if rank else ():
            if (process := scene.lab.sandbox.process(parent.pid)) and module in process.cmdline():
                return bool(send(signal.SIGKILL, [process]))
    return False


def _wake_once_replaced(point: str, scene: Scene, **conditions: int | str) -> None:
    sleeper = scene.trip(point, "pause", 1, **conditions)
    scene.lab.await_steps()
    send(signal.SIGCONT, [sleeper])


def _wake_rank_in_time(scene: Scene) -> bool:
    if not send(signal.SIGSTOP, [rank := scene.any_rank()]):
        return False
    scene.lab.sleep(scene.rng.uniform(0, 2))
    send(signal.SIGCONT, [rank])
    return True


def _fail_a_commit(point: str, action: FaultAction, scene: Scene) -> None:
    """Fail two of the run's own writes, beginning with a commit."""
    scene.trip_after("commit.before", point, action, 2, of_run=1)


def fill_disk(scene: Scene, claim: str, condition: Callable[[], bool]) -> None:
    """Keeps it full, although old files are removed, until the condition is met."""
    path = scene.lab.sandbox.inside(scene.disk) / "filling"
    with path.open("wb", buffering=0) as filling:

        def is_over() -> bool:
            with suppress(OSError):
                while True:
                    os.write(filling.fileno(), _FILLING)
            return condition()

        scene.lab.wait_until(claim, is_over)
    path.unlink()


def _fill_disk_briefly(scene: Scene) -> None:
    with scene.until_a_failure() as has_failed:
        fill_disk(scene, "the full disk is reported", has_failed)


def _pause_client(scene: Scene) -> bool:
    """The run must not wait for it, and it must miss no step."""
    watchers = [c for c in scene.lab.commands if c.started.role == "watch" and not c.ended.is_set()]
    if not send(signal.SIGSTOP, sleepers := [each.process for each in watchers]):
        return False
    scene.lab.await_steps(20)
    send(signal.SIGCONT, sleepers)
    return True


DEATHS = (
    Fault("kill-rank", kill_rank),
    *(Fault(f"kill-in-{phase}-swap", partial(_in_a_swap, phase, "kill")) for phase in _PHASES),
    Fault("kill-in-reduction", partial(_in_a_rank, "reduce.halfway", "kill", phase="reduction")),
    Fault("kill-writing-shards", partial(_in_a_rank, "shard.writing", "kill")),
    Fault("kill-before-report", partial(_in_a_rank, "rank.report", "kill")),
    Fault("kill-rank-in-recovery", partial(_kill_during_recovery, "rank.start")),
)

DAMAGE = (
    *(Fault(f"damage-{phase}-chunk", partial(_in_a_swap, phase, "damage")) for phase in _PHASES),
    Fault("damage-reduction", partial(_in_a_rank, "reduce.halfway", "damage", phase="reduction")),
    *(
        Fault(
            f"damage-{vector}-in-{phase}",
            partial(_in_a_rank, "memory.amplitude", "damage", phase=phase, vector=vector),
        )
        for vector, phases in (("psi", _PHASES), ("lam", _PHASES[1:]))
        for phase in phases
    ),
    Fault("no-room-for-shards", partial(_anywhere, "shard.writing", "disk_full", 3)),
)

IN_STREAMS = (
    Fault("kill-in-stream", partial(_in_a_rank, "stream.halfway", "kill")),
    Fault("damage-stream", partial(_in_a_rank, "stream.halfway", "damage")),
)
"""For plans with terms that are too wide for any layout."""

IN_DROPS = (
    Fault("kill-in-drop", partial(_anywhere, "memory.dropped", "kill", 1)),
    *(Fault(f"damage-dropped-{v}", partial(_damage_what_is_dropped, v)) for v in ("psi", "lam")),
)
"""For plans whose adjoint sweep drops what the remaining gates cannot reach."""

_in_an_overlap = partial(_in_a_rank, overlapped=1)
IN_OVERLAPS = (
    *(
        Fault(
            f"{action}-in-{phase}-overlap",
            partial(_in_an_overlap, "remap.halfway", action, phase=phase),
        )
        for action in _ENDINGS
        for phase in _PHASES
    ),
    Fault("damage-psi-in-overlap", partial(_in_an_overlap, "memory.amplitude", "damage")),
    Fault("hang-in-overlap", partial(_in_an_overlap, "remap.halfway", "hang")),
    Fault("pause-in-overlap", partial(_wake_once_replaced, "remap.halfway", overlapped=1)),
)
"""Each strikes while a remap goes in pieces."""

FAILED_COMMITS = (
    Fault("no-room-for-commit", partial(_fail_a_commit, "ledger.writing", "disk_full")),
    Fault("commit-outcome-unknown", partial(_fail_a_commit, "ledger.written", "io_error")),
)

FULL_DISK = Fault("full-disk", _fill_disk_briefly)

STALLS = (
    Fault("pause-rank", partial(_wake_once_replaced, "remap.halfway")),
    Fault("pause-rank-briefly", _wake_rank_in_time, aborts=False),
    Fault("pause-watcher", _pause_client, aborts=False),
    Fault("hang-rank", partial(_in_a_rank, "remap.halfway", "hang")),
    Fault("pause-before-commit", partial(_wake_once_replaced, "commit.before"), hits_leader=True),
)

OVERSEERS = (
    Fault("kill-before-commit", partial(_anywhere, "commit.before", "kill", 1), hits_leader=True),
    Fault("kill-after-commit", partial(_anywhere, "commit.after", "kill", 1), hits_leader=True),
    Fault(
        "kill-inside-ledger-write",
        partial(_anywhere, "ledger.placing", "kill", 1),
        hits_leader=True,
    ),
    Fault("kill-coordinator-in-recovery", partial(_kill_during_recovery, "recovery")),
    Fault("kill-after-new-epoch", partial(_kill_during_recovery, "epoch.after")),
    Fault("kill-job-server-in-recovery", partial(_kill_during_recovery, "job_server.open")),
    Fault("kill-job-server", partial(_kill_helper, "node.fork_server")),
    Fault("kill-agent", partial(_kill_helper, "node.agent")),
)

WITH_STANDBYS = (
    Fault(
        "pause-inside-ledger-write",
        partial(_wake_once_replaced, "ledger.placing"),
        hits_leader=True,
    ),
    Fault("pause-after-commit", partial(_wake_once_replaced, "commit.after"), hits_leader=True),
    Fault("kill-while-reproducing", _kill_while_reproducing),
)
