"""What a client is told about a whole cluster."""

from typing import Literal

from msgspec import Struct

from qshard.cluster.protocol.events import JobState, Process
from qshard.progress import Progress


class NodeStatus(Struct, frozen=True):
    """A machine that is connected to the leader."""

    name: str
    pid: int
    address: str
    slots: int
    cores: int
    memory_bytes: int
    """What all jobs together could have."""
    rank_pids: tuple[int, ...]
    set_aside: str = ""
    """The reason, if it is in quarantine."""
    reserved_bytes: int = 0
    """By the jobs that have ranks on it, or are starting some."""
    speed: float | None = None
    """Of its arithmetic, where the other machines of a job have 1. None before such a job."""
    link_speed: float | None = None
    """The same for its link. It is 1 where there is too little traffic to tell."""
    slow: str = ""
    """The reason, while it holds a job up."""
    memory_size_bytes: int = 0
    """What jobs could have if nothing else ran on it. Plans go by this."""
    drained: bool = False
    leaving: bool = False
    """Whether it has had SIGTERM, and waits for its jobs to leave."""
    zone: str = ""
    copying: bool = False
    """Whether it is drained or leaving, and its saved files are still being copied to others."""
    only_copies: tuple[str, ...] = ()
    """The runs with a saved file on it that no machine which stays has been able to take."""


class JobStatus(Struct, frozen=True):
    """A run, or a request that is in the queue."""

    run: str
    """Empty for a request."""
    state: JobState
    step: int = 0
    steps: int = 0
    priority: int = 0
    machines: dict[str, int] = {}
    """Its ranks on each."""
    progress: Progress | None = None
    committed_at: float | None = None
    """The Unix time of the last commit, for a run that is not in the queue."""


class LedgerStatus(Struct, frozen=True):
    """The ledger's health, as the leader finds it."""

    kind: Literal["directory", "bucket", "etcd", "none"]
    read_s: float | None = None
    """How long it took to list the runs. None if that failed."""
    members: dict[str, str] = {}
    """For an etcd that the nodes run, by address: "running", "not serving", "stopped",
    "in an unknown state" or "unreachable"."""
    free_bytes: int | None = None
    """On a directory's disk."""
    trouble: str = ""


class ClusterStatus(Struct, frozen=True, tag=True):
    """The leader's view of its machines, jobs and ledger."""

    coordinator: Process
    term: int
    """Grows with each change of leader."""
    nodes: tuple[NodeStatus, ...]
    queue: tuple[str, ...]
    """The jobs that run or wait, by priority and then in the order of submission."""
    runs: tuple[str, ...]
    jobs: tuple[JobStatus, ...]
    """Those of the queue in its order, and then the other runs, the latest commit first."""
    ledger: LedgerStatus
    drained: tuple[str, ...]
    """Also those that are not connected."""
    unread_runs: int = 0
    """At most so many are missing from `runs` and `jobs`, since a new leader still reads them."""
