"""What a fault is, and what it may lay hands on."""

import re
import signal
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from random import Random

import psutil
from msgspec.structs import replace

from faultlab.record import Fired, Json
from faultlab.rig.cluster import Cluster
from faultlab.rig.jobs import Job
from faultlab.rig.lab import Lab
from faultlab.rig.load import RUN_MAY_BE_NEW
from faultlab.rig.sandbox import send
from qshard import faults

_STEPS_TO_REACH_A_POINT = 30
_POINTS_OF_A_JOB = (
    *("memory.", "rank.", "reduce.", "remap.", "shard.writing", "stream."),
    *("ranks.targeted", "recovery"),
)
"""These points know their run."""
_PROGRESS = re.compile(r"step \d+: [\w ]+(, \d+% done, .* left)?\n")


class NotOnItsWay(Exception):
    """The job of the moment passes no such point: SPSA has no adjoint, for one."""


@dataclass(frozen=True)
class Fault:
    name: str
    inject: Callable[["Scene"], object]
    """Strikes, and undoes what would not heal by itself. False if it found nothing to strike."""
    aborts: bool = True
    """Whether the run's history must show a failed attempt."""
    hits_leader: bool = False
    """If so, a new leader's adoption of the ranks will do instead."""


@dataclass
class Scene:
    lab: Lab
    rng: Random
    job: Callable[[], Job]
    """The one that is running."""
    disk: Path
    """Small enough to fill."""
    standing: Cluster | None = None
    is_shared: bool = False
    """Other jobs and faults come and go, so nobody knows which attempt a fault hits."""
    _blows: list[faults.Fault] = field(default_factory=list)
    """The points that the present fault has tripped."""

    @property
    def cluster(self) -> Cluster:
        assert self.standing
        return self.standing

    def strike(self, fault: Fault) -> None:
        """Inject the fault, and return when steps are being committed again.

        A run may move to other ranks of its own accord, as for an audit. So before a blow that must
        abort a step, the leader is told to keep its ranks until they fail.
        """
        aborts = self.job().run if fault.aborts and not self.is_shared else ""

        def aim() -> None:
            if aborts:
                self.trip("ranks.targeted", "damage")
            self._blows.clear()

        def has_struck() -> bool:
            if has_missed := fault.inject(self) is False:
                aim()
            return not has_missed

        aim()
        began = time.time()
        self.lab.wait_until(f"{fault.name} strikes", has_struck)
        self.lab.await_steps()
        may_be_direct = bool(aborts and self._blows) and not fault.hits_leader
        if is_direct := may_be_direct and all(map(_is_direct, self._blows)):
            began = min(each.fired_at for each in self._blows)
        self.lab.recorder.add(Fired(fault.name, began, aborts, fault.hits_leader, is_direct))

    @contextmanager
    def armed(
        self, point: str, action: faults.FaultAction, times: int = 1, **conditions: int | str
    ) -> Iterator[faults.Fault]:
        """Leaving the block waits until it has fired that many times."""
        armed = self._arm(point, action, times, **conditions)
        try:
            yield armed
            self._await_firing(f"{point} {conditions}", [armed])
        finally:
            armed.disarm()

    def trip_either(
        self, points: Sequence[str], action: faults.FaultAction, **conditions: int | str
    ) -> None:
        armed = [self._arm(point, action, 1, **conditions) for point in points]
        try:
            self._await_firing(f"one of {points} {conditions}", armed)
        finally:
            for each in armed:
                each.disarm()

    def trip(
        self, point: str, action: faults.FaultAction, times: int = 1, **conditions: int | str
    ) -> psutil.Process | None:
        """Returns the process that reached it first, if that still lives."""
        with self.armed(point, action, times, **conditions) as armed:
            pass
        return self.lab.sandbox.process(armed.firings[0].pid)

    def trip_after(
        self,
        first: str,
        point: str,
        action: faults.FaultAction,
        times: int,
        **conditions: int | str,
    ) -> None:
        """Trip a point from the moment at which the `first` is next reached, with no pause."""
        mark = faults.prepared(self.lab.points, first, "damage")
        blow = faults.prepared(self.lab.points, point, action, times, **conditions)
        try:
            (blow := replace(blow, after=mark)).arm()
            mark.arm()
            self._await_firing(f"{point} {conditions} after {first}", [blow])
        finally:
            mark.disarm()
            blow.disarm()

    def wake(self, paused: psutil.Process | None) -> None:
        await_pause(self.lab, paused)
        send(signal.SIGCONT, [paused])

    def ranks(self) -> list[Json]:
        """As `qshard status` lists them."""
        statuses = self.job().status(self.lab, RUN_MAY_BE_NEW).lines
        return list(statuses[0]["ranks"]) if statuses else []

    def any_rank(self) -> psutil.Process | None:
        ranks = self.ranks()
        return self.lab.sandbox.process(self.rng.choice(ranks)["pid"]) if ranks else None

    def complaints(self) -> int:
        """Count the lines in which training clients were told of trouble.

        Where a fault must abort a known run, neither its progress nor another run's news counts.
        """
        trainers = [each for each in self.lab.commands if each.started.role == "train"]
        if self.is_shared:
            return sum(len(each.errors) for each in trainers)
        own = (each for each in trainers if each.started.subject == self.job().subject)
        return sum(not _PROGRESS.fullmatch(line) for each in own for line in each.errors)

    @contextmanager
    def until_a_failure(self) -> Iterator[Callable[[], bool]]:
        """Yield a function that tells whether an attempt has failed since, and a client knows."""
        complaints = self.complaints()
        if self.is_shared:
            yield lambda: self.complaints() > complaints
            return
        with self._mark("recovery") as recovery:
            yield lambda: bool(recovery.firings) and self.complaints() > complaints

    def _arm(
        self, point: str, action: faults.FaultAction, times: int, **conditions: int | str
    ) -> faults.Fault:
        """Aim at this scene's run, since a queued job gets the machines that are set aside."""
        run = self.job().run if self.standing and not self.is_shared else ""
        if run and point.startswith(_POINTS_OF_A_JOB):
            conditions["run"] = run
        return faults.arm(self.lab.points, point, action, times, **conditions)

    @contextmanager
    def _mark(self, point: str) -> Iterator[faults.Fault]:
        """Note the first arrival at a point that has nothing to damage, and so goes on."""
        mark = self._arm(point, "damage", 1)
        try:
            yield mark
        finally:
            mark.disarm()

    def _await_firing(self, what: str, armed: list[faults.Fault]) -> None:
        limit = len(self.lab.commits) + _STEPS_TO_REACH_A_POINT

        def has_fired() -> bool:
            if any(len(each.firings) == each.times for each in armed):
                return True
            if self.is_shared and len(self.lab.commits) > limit:
                raise NotOnItsWay
            return False

        self.lab.wait_until(f"{what} is reached", has_fired)
        self._blows += (each for each in armed if each.firings)


def _is_direct(blow: faults.Fault) -> bool:
    """Tell whether it makes an attempt fail at once, and leaves the leader to say why."""
    is_in_ranks = all("rank" in each.where for each in blow.firings)
    return blow.action in ("disk_full", "io_error") or (
        is_in_ranks and blow.action in ("kill", "damage")
    )


def await_pause(lab: Lab, process: psutil.Process | None) -> None:
    """A point leaves its mark just before it pauses, and a SIGCONT in between would be lost."""
    if process:
        with suppress(psutil.NoSuchProcess):
            resting = psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE
            lab.wait_until("it pauses", lambda: process.status() in resting)
