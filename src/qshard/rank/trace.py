"""Records what a rank does in each request, by looking at it twenty times a second.

Tracing is off unless `QSHARD_TRACE` names a folder, since it takes a thread and a write for each
step. Turn it on to see where a step's time goes, with `benchmarks.step_table`
(journal/where-the-time-goes.md).
"""

import logging
import os
import sys
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from traceback import walk_stack
from typing import Literal, TypeAlias

import msgspec
import psutil
from msgspec import Struct

from qshard.exchange import collectives
from qshard.exchange.mesh import Mesh
from qshard.permissions import make_private_folder, private_opener
from qshard.rank.progress import Timeline
from qshard.rank.stopwatch import Stopwatch
from qshard.rank.trace_folder import trace_folder
from qshard.storage import checkpoint_files, shard_files

_LOOK_S = 0.05
_FROZEN_S, _FROZEN_CPU_SHARE = 0.5, 0.25
"""A look that comes so late, with so little of a core used meanwhile, shows a frozen process."""
_FILE_BYTES = 4 << 20
"""A rank's file is then set aside, in place of the one before."""

log = logging.getLogger(__name__)

RankActivity: TypeAlias = Literal[
    "computing", "sending", "disk", "awaiting data", "awaiting a sum", "frozen"
]
"""A rank is sending while it is blocked in an exchange whose bytes move, in either direction."""


class Interval(Struct, array_like=True):
    """A stretch of one activity. It begins where the one before it ends."""

    activity: RankActivity
    end: float
    """As Unix time."""
    rank_cpu_s: float
    """Used by all threads of the rank."""
    idle_s: float
    """Of the machine's mean core."""


class RequestTrace(Struct):
    """One line of a trace file."""

    run: str
    step: int
    rank: int
    node: str
    began: float
    phases: list[tuple[str, float]]
    """Each with the Unix time at which it was entered."""
    intervals: list[Interval]
    bytes_sent: int
    awaited_s: dict[int, float]
    """By peer: for how long it kept one of this rank's threads waiting."""
    ranks: int = 0
    epoch: int = 0
    ticket: int = 0
    """The same on all ranks, and another for each attempt."""
    kind: str = "Step"
    plan_hash: str = ""


@contextmanager
def tracing(
    mesh: Mesh,
    stopwatch: Stopwatch,
    timeline: Timeline,
    node: str,
    run: str,
    epoch: int,
    ticket: int,
    kind: str,
    plan_hash: str,
) -> Iterator[None]:
    """Trace the request that this thread answers inside, if tracing is on."""
    if not (folder := trace_folder()):
        yield
        return
    path = folder / f"rank-{mesh.rank}.jsonl"
    began, sent_before, sampler = time.time(), mesh.bytes_sent, _Sampler(mesh, stopwatch)
    sampler.start()
    try:
        yield
    finally:
        sampler.finish()
    to_unix = time.time() - time.monotonic()
    phases = [(name, at.compute_s + at.exchange_s + to_unix) for name, at in timeline.entered]
    found = phases, sampler.intervals, mesh.bytes_sent - sent_before, sampler.awaited_s
    trace = RequestTrace(
        run, mesh.step, mesh.rank, node, began, *found, mesh.ranks, epoch, ticket, kind, plan_hash
    )
    try:
        _append(path, trace)
    except OSError as error:
        _warn_once(f"no trace is written to {path.parent}: {error.strerror}")


def _append(path: Path, trace: RequestTrace) -> None:
    """Begin a new line first, since a full disk or a kill may have cut the last one short."""
    make_private_folder(path.parent)
    with open(path, "ab", opener=private_opener) as file:
        file.write(b"\n" + msgspec.json.encode(trace))
        is_full = file.tell() >= _FILE_BYTES
    if is_full:
        path.replace(path.with_suffix(".earlier.jsonl"))


@cache
def _warn_once(message: str) -> None:
    log.warning("%s", message)


class _Sampler(threading.Thread):
    """Looks at the thread that has made it."""

    def __init__(self, mesh: Mesh, stopwatch: Stopwatch) -> None:
        super().__init__(daemon=True)
        self._mesh, self._stopwatch, self._subject = mesh, stopwatch, threading.get_ident()
        self._is_finished, self._began = threading.Event(), _clocks()
        self.intervals: list[Interval] = []
        self.awaited_s = defaultdict[int, float](float)

    def finish(self) -> None:
        self._is_finished.set()
        self.join()

    def run(self) -> None:
        before, progress, is_last = self._began, self._mesh.progress, False
        while not is_last:
            is_last = self._is_finished.wait(_LOOK_S)
            now, progress, earlier = _clocks(), self._mesh.progress, progress
            wall_s, cpu_s, idle_s = (new - old for new, old in zip(now, before, strict=True))
            is_frozen = wall_s > _FROZEN_S and cpu_s < _FROZEN_CPU_SHARE * wall_s
            activity = "frozen" if is_frozen else self._activity(has_moved=progress != earlier)
            if self.intervals and self.intervals[-1].activity == activity:
                last = self.intervals.pop()
                cpu_s, idle_s = cpu_s + last.rank_cpu_s, idle_s + last.idle_s
            self.intervals.append(Interval(activity, now[0], round(cpu_s, 4), round(idle_s, 4)))
            for peer in () if is_frozen else self._mesh.waiting_on:
                self.awaited_s[peer] += wall_s
            before = now

    def _activity(self, has_moved: bool) -> RankActivity:
        stack = walk_stack(sys._current_frames()[self._subject])
        modules = {frame.f_globals.get("__name__") for frame, _ in stack}
        if collectives.__name__ in modules:
            return "awaiting a sum"
        if modules & {checkpoint_files.__name__, shard_files.__name__}:
            return "disk"
        if (label := self._stopwatch.label) == "exchange":
            return "sending" if has_moved else "awaiting data"
        return "disk" if label == "save" else "computing"


def _clocks() -> tuple[float, float, float]:
    return time.time(), time.process_time(), psutil.cpu_times().idle / (os.cpu_count() or 1)
