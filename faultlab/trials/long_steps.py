"""With the default timeouts: what a fault costs when it comes late in a long step."""

import math
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from dataclasses import replace
from typing import Literal, NamedTuple

from faultlab.faults.slowness import shape, unplugged
from faultlab.record import Fired, Json
from faultlab.rig.cluster import Cluster, Setup
from faultlab.rig.jobs import STOPPED, Job, compile_kernels
from faultlab.rig.lab import Lab
from faultlab.rig.sandbox import send
from qshard.wire.cluster_file import Timeouts

RANKS = 4

_GIVEN_UP_S, _LEADER_S = 15, 10
_OUTAGE_S = 8
_CONGESTED_QUEUE_MS = 1500
_STEP_DEADLINE_S = 1800


class Stage(NamedTuple):
    """What a blow may lay hands on."""

    cluster: Cluster
    leader: str
    rank: Json
    mbit_s: float


class Cost(NamedTuple):
    """Of one blow. Times are in seconds."""

    blow: str
    step_s: float
    """Of the step before it."""
    struck_at_s: float
    given_up_s: float | None
    """From the blow until the attempt ended, if it did."""
    restarted_s: float | None
    """From the blow until new ranks had started, if any did."""
    adopted_s: float | None
    """From the blow until a new leader had adopted the ranks, if one did."""
    extra_s: float
    """How much later than usual the step was committed."""

    def __str__(self) -> str:
        ending = "no attempt ended, and the ranks stayed"
        if self.given_up_s is not None or self.restarted_s is not None:
            ending = f"given up after {self.given_up_s} s, new ranks after {self.restarted_s} s"
        elif self.adopted_s is not None:
            ending = f"adopted after {self.adopted_s} s"
        return (
            f"{self.blow}, {self.struck_at_s:.0f} s into a step of {self.step_s:.1f} s: {ending}. "
            f"It cost {self.extra_s:.1f} s"
        )

    @property
    def is_within_limits(self) -> bool:
        if self.blow in ("silent-machine", "killed-rank"):
            return self.given_up_s is not None and self.given_up_s < _GIVEN_UP_S
        is_quick = (
            "leader" not in self.blow or max(self.extra_s, self.adopted_s or math.inf) < _LEADER_S
        )
        return self.given_up_s is None and self.restarted_s is None and is_quick


@contextmanager
def _kill_rank(stage: Stage) -> Iterator[None]:
    send(signal.SIGKILL, [stage.cluster.lab.sandbox.process(stage.rank["pid"])])
    yield


@contextmanager
def _kill_leader(stage: Stage) -> Iterator[None]:
    stage.cluster.kill(stage.leader)
    yield
    stage.cluster.start(stage.leader)


@contextmanager
def _interrupt(stage: Stage) -> Iterator[None]:
    with unplugged(stage.cluster, stage.rank["host"]):
        stage.cluster.lab.sleep(_OUTAGE_S)
    yield


@contextmanager
def _congest(stage: Stage) -> Iterator[None]:
    """Half the rate, and queues of over a second."""
    for name in stage.cluster.names:
        shape(stage.cluster, name, stage.mbit_s / 2, _CONGESTED_QUEUE_MS)
    yield
    for name in stage.cluster.names:
        shape(stage.cluster, name, stage.mbit_s)


BLOWS: dict[str, Callable[[Stage], AbstractContextManager[None]]] = {
    "killed-leader": _kill_leader,
    "silent-leader": lambda stage: unplugged(stage.cluster, stage.leader),
    "outage": _interrupt,
    "congestion": _congest,
    "killed-rank": _kill_rank,
    "silent-machine": lambda stage: unplugged(stage.cluster, stage.rank["host"]),
}
"""Each lasts until the step is committed."""


def setup_with(ledger: Literal["directory", "etcd"]) -> Setup:
    """Three coordinators with no ranks, and a spare beside the workers."""
    return Setup(ledger, 3 + RANKS + 1, 1, Timeouts(), small_disk=None, coordinators_work=False)


def strike_late(
    cluster: Cluster, job: Job, blows: Sequence[str], mbit_s: float, share: float = 0.7
) -> Iterator[Cost]:
    """Each blow comes when that `share` of a step is done. Links have `mbit_s`, if not 0."""
    lab = cluster.lab
    for name in cluster.names if mbit_s else ():
        shape(cluster, name, mbit_s)
    trainer = job.train(lab, demand=STOPPED)
    _next_step(lab)
    for blow in blows:
        usual = _next_step(lab)
        stage = Stage(cluster, cluster.leader(), job.status(lab).lines[0]["ranks"][-1], mbit_s)
        lab.sleep(max(0.0, usual["time"] + share * usual["seconds"] - time.time()))
        began = time.time()
        with BLOWS[blow](stage):
            struck = _next_step(lab, after=began)
        lab.recorder.add(Fired(blow, began))
        notices = [n for n in job.outcome(lab).notices if began < n["time"] < struck["time"]]
        delays = {n["kind"]: round(n["time"] - began, 2) for n in reversed(notices)}
        extra_s = struck["time"] - usual["time"] - usual["seconds"]
        struck_at_s = began - usual["time"]
        yield Cost(
            blow,
            usual["seconds"],
            struck_at_s,
            delays.get("failed"),
            delays.get("started"),
            delays.get("adopted"),
            extra_s,
        )
        cluster.await_health()
    lab.run("stop", *job.locator)
    trainer.wait()


def late_blows(lab: Lab, ledger: Literal["directory", "etcd"], mbit_s: float = 3) -> None:
    """Slow links make the steps long."""
    compile_kernels(lab)
    cluster = Cluster(lab, setup_with(ledger))
    # A sector's steps of `wide` take 3 s, which is too little work to wait out an outage for.
    name = "wider" if lab.storage == "sector" else "wide"
    job = Job("run", name, ranks=RANKS, min_ranks=RANKS, save_state="final", cluster=cluster.file)
    for cost in strike_late(cluster, job, list(BLOWS), mbit_s):
        lab.observe(7, str(cost), cost.is_within_limits)
    _finish(cluster, job)


def blows_to_short_steps(
    lab: Lab, ledger: Literal["directory", "etcd"], raised: Sequence[str] = ()
) -> None:
    """For a sector. An outage ends such a step only if it lasts about `silence_s`."""
    compile_kernels(lab)
    timeouts = Timeouts(**dict.fromkeys(raised, 2.5 * _OUTAGE_S))
    cluster = Cluster(lab, replace(setup_with(ledger), timeouts=timeouts))
    job = Job("run", "wide", ranks=RANKS, min_ranks=RANKS, save_state="final", cluster=cluster.file)
    for cost in strike_late(cluster, job, ["outage"] if raised else list(BLOWS), 3):
        holds = cost.is_within_limits
        if cost.blow == "outage" and cost.given_up_s is not None and not raised:
            # The last heartbeat came before the outage, and perhaps the next was lost in a queue.
            holds = timeouts.silence_s - 2 * timeouts.heartbeat_s <= cost.given_up_s < _GIVEN_UP_S
        lab.observe(7, str(cost), holds)
    _finish(cluster, job)


def _finish(cluster: Cluster, job: Job) -> None:
    for name in cluster.names:
        shape(cluster, name, 1000)
    job.finish(cluster.lab)


def _next_step(lab: Lab, after: float | None = None) -> Json:
    since = after or time.time()
    return lab.wait_until(
        "steps go on",
        lambda: next((row for row in lab.commits if row["time"] > since), None),
        _STEP_DEADLINE_S,
    )
