"""What a run's log holds. A change to these types is a change to docs/formats.md."""

import time
from typing import Literal

from msgspec import Struct, field

from qshard.arrays import Floats
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState
from qshard.storage.history import Event, Series, StepRecord
from qshard.storage.state import StoredState


class RunSpec(Struct, frozen=True, eq=False, kw_only=True):
    """What a run computes. Only `Run.replan` changes any of it."""

    problem: str
    plan: str
    """The hashes of two blobs."""
    arithmetic: int
    """The version of the arithmetic that the plan was made for."""
    initial_params: Floats
    optimizer: OptimizerSettings | None
    """None for a run that only simulates."""
    labels: dict[str, str | int | float] = field(default_factory=dict)
    """For people, such as the input files' names. No part of the run's identity."""
    created_unix_time: float = field(default_factory=time.time)


class Point(Struct, frozen=True, eq=False):
    """Parameters with their own energy, and the digest of their state."""

    step: int
    params: Floats
    energy: float
    digest: int


class Manifest(Struct, frozen=True, eq=False, kw_only=True):
    """One committed step. The first is step 1."""

    step: int
    epoch: int
    problem: str
    plan: str
    params: Floats
    """The evaluated parameters."""
    energy: float
    state: StoredState
    """Their state: the qubit permutation and every shard."""
    optimizer: OptimizerState
    """After the update. Its `point` is the next one to evaluate."""
    optimizer_owners: tuple[int, ...]
    """Rank r owned the parameters from `optimizer_owners[r]` up to `optimizer_owners[r + 1]`."""
    converged: bool
    result: Point
    """The last point that was not a rejected trial."""
    best: Point
    """Of those, the one with the lowest energy."""


class SavedState(Struct, frozen=True, eq=False):
    """A state that has files."""

    step: int
    params: Floats
    state: StoredState
    passes_done: int | None = None
    """Set if the circuit was applied only this far."""


class Process(Struct, frozen=True):
    host: str
    pid: int


class Activity(Struct, frozen=True, kw_only=True):
    """What the coordinator last said it was doing. It may have died since."""

    state: str = "created"
    message: str = ""
    total_steps: int = 0
    coordinator: Process | None = None
    ranks: tuple[Process, ...] = ()
    job: bytes = b""
    """The coordinator's own record of how to go on: ranks, threads and the like."""


class RunEntry(Struct, frozen=True, eq=False, kw_only=True):
    """One entry of the log: the whole run as it stood after one change."""

    change: Literal["create", "epoch", "commit", "save", "note", "replan"]
    spec: RunSpec
    epoch: int = 0
    term: int = 0
    """Of the cluster's leader that began the epoch."""
    activity: Activity = field(default_factory=Activity)
    manifest: Manifest | None = None
    saved: SavedState | None = None
    """The newest state that has files."""
    steps: Series[StepRecord] = field(default_factory=Series)
    events: Series[Event] = field(default_factory=Series)
