"""What a client is told."""

from typing import Literal, TypeAlias

from msgspec import Struct
from msgspec.structs import force_setattr

from qshard.arrays import Floats
from qshard.displays import show_briefly
from qshard.model.spin_order import SpinOrder, in_spin_order
from qshard.optimizers.settings import OptimizerSettings
from qshard.progress import Progress
from qshard.rank.requests import Outcome
from qshard.storage.manifest import Process as Process

NoticeKind: TypeAlias = Literal[
    "queued",  # other jobs have the slots or memory
    "compiling",  # a machine has no cached kernels yet; this is not kept in a run's history
    "measured",  # the speeds of the cores and the network; this is not kept either
    "paused",  # a request runs between two steps
    "displaced",  # a job that is ahead in the queue takes the slots
    "started",  # an epoch began
    "failed",  # an attempt failed, and will be retried
    "degraded",  # fewer ranks than were asked for are healthy
    "spares",  # the state is too small for all the ranks, or more would not help
    "refused",  # too few ranks or too little memory; the run waits for more
    "adopted",  # a new leader goes on with the last one's ranks
    "leaving",  # a machine is drained, or its node has had SIGTERM
    "handed_over",  # spares took some machines' ranks in the middle of a step
    "position",  # a checkpoint inside a step is used, or cannot be saved or used
    "slow",  # a machine holds the others up
    "set_aside",  # a machine that keeps failing, or is slow, is no longer used
    "ledger",  # the cluster's own etcd would not survive one more loss
    "damaged",  # a stored file is missing or wrong
    "repaired",
    "replanned",
    "audit",  # machines are repeating each other's long steps; this is not kept in a run's history
    "unaudited",  # an audit could not repeat some steps
    "rewound",  # the steps since the last audit were given up, on request
    "imported",  # the run, or its later steps, came from another ledger's files
    "grown",  # ADAPT-VQE has added generators to the circuit, or found none worth adding
    "stationary",  # the start was stationary, so the parameters were moved off it
    "yardstick",  # a classical energy that `solve` has computed meanwhile
    "ended",
]

JobState: TypeAlias = Literal["queued", "running", "refused", "stopped", "failed", "done"]
"""A run that was interrupted, and that no live coordinator has, is "stopped"."""


class Committed(Struct, frozen=True, tag=True):
    """A step whose manifest is in the ledger. Steps count from 1."""

    step: int
    energy: float
    seconds: float
    """From the previous commit, or from the job's first ranks being ready, to this commit.

    After a change of leader that no rank outlived, it counts from the new leader's start.
    """
    retries: int
    active_ranks: int
    bytes_sent: int
    """By all ranks together."""
    gradient_norm: float | None
    accepted: bool
    time: float
    """Of the commit, in seconds since 1970."""
    phase_seconds: dict[str, float]
    rounding_bound: float = 0.0
    """The most that the plan's grid has changed an amplitude, the energy or a derivative."""
    wire_bytes: int | None = None
    """What TCP carried of `bytes_sent`, after packing. Releases before 0.5.0 did not count it."""


class Notice(Struct, frozen=True, tag=True):
    """An announcement. Those about a run are also in its history."""

    kind: NoticeKind
    message: str
    step: int
    """The last committed step at the time."""
    time: float


Event: TypeAlias = Committed | Notice


class RunStatus(Struct, frozen=True, eq=False, dict=True):
    """Where a run stands, and its result so far."""

    state: JobState
    step: int
    """The last committed step. 0 before the first."""
    steps: int
    energy: float | None
    params: Floats
    """The run's result so far, which is never a rejected trial. `energy` belongs to it."""
    converged: bool
    optimizer: OptimizerSettings | None
    manifest: dict[str, object] | None
    """The last manifest, in JSON's types."""
    coordinator: Process | None = None
    ranks: tuple[Process, ...] = ()
    message: str = ""
    """Why it is refused or failed."""
    round: int | None = None
    """How often the circuit has grown, if it has a pool."""
    pool_gradient: float | None = None
    """Its 2-norm, when it was last measured exactly."""
    progress: Progress | None = None
    """Of the step that is being computed, once that has taken a second."""
    stalled: bool = False
    """Whether it ended because the optimizer found nothing lower, with no sign of a minimum."""
    committed_at: float | None = None
    """The time of the last commit, in seconds since 1970."""
    steps_per_hour: float | None = None
    """Over the last 64 steps, with their failed attempts but without time spent stopped."""
    expected_end: float | None = None
    """When a running run reaches `steps` at that pace, in seconds since 1970."""
    failures: int = 0
    """Failed attempts since the run began."""
    spares: int | None = None
    """Idle slots that could replace one of its ranks. None unless it runs on a standing cluster."""
    pool_gradient_estimate: float | None = None
    """The newest estimate of `pool_gradient`, or None if the exact value is newer."""
    energies: list[float] | None = None
    residuals: list[float] | None = None
    """Of the states that a run of `exact` has found, and of the one that it is seeking."""
    spin_order: SpinOrder | None = None
    """That of a trained run with electrons, which `params` carry too."""
    ledger_spares: int | None = None
    """How many more members the cluster's own etcd could lose. None with any other ledger."""
    rounding_bound: float = 0.0
    """The most that the plan's grid has changed `energy`, or an amplitude of the run's state."""
    audit: str = ""
    """Describes an audit that is under way, with the share of the time that audits have taken."""

    _repr_pretty_ = show_briefly

    def __post_init__(self) -> None:
        force_setattr(self, "params", in_spin_order(self.params, self.spin_order))


class Verdict(Struct, frozen=True, tag=True):
    """What `verify` found."""

    step: int | None
    """The step whose stored state was checked. None if the run has stored none."""
    files: int
    problems: tuple[str, ...]
    """One line for each missing, short, altered or swapped file, or damaged ledger record."""
    repaired: bool = False


class Result(Struct, frozen=True, eq=False, tag=True):
    """The result of one `Evaluate` or `Prepare`."""

    outcome: Outcome
    seconds: float
    """Of the attempt that succeeded."""
    setup_seconds: float
    """Everything else: planning, starting ranks, waiting and failed attempts."""
    active_ranks: int
    bytes_sent: int
    bytes_sent_by_rank: tuple[int, ...]
    wire_bytes: int
    retries: int
    phase_seconds: dict[str, float]
