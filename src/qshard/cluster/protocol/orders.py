"""What a coordinator and a node say to each other.

An answer repeats its order's random `ticket`, so a late one is never taken for a new one.
Plans, placements and addresses are opaque here: only job servers decode them.
"""

import math
from itertools import islice
from typing import Literal, TypeAlias

from msgspec import Struct
from msgspec.structs import replace

from qshard.arrays import Floats
from qshard.cluster.etcd.witness import Testimony
from qshard.cluster.protocol.events import NoticeKind
from qshard.cluster.protocol.gauge import Gauge
from qshard.cluster.protocol.notice import DEFAULT_NOTICE_S
from qshard.cluster.protocol.options import Transport
from qshard.forecast.machines import Host, Share
from qshard.forecast.measured import Speeds
from qshard.progress import Progress
from qshard.rank.requests import Report, Request
from qshard.state.layout import Shape
from qshard.state.ownership import Ownership
from qshard.storage.checkpoint import Checkpoint
from qshard.storage.retention import Retention
from qshard.storage.saved_files import SavedFile
from qshard.storage.shard_owner import UNSHARED, ShardOwner
from qshard.storage.state import StoredState

LABEL = "control"
_ROSTER_TELLERS = 16

Endpoint: TypeAlias = tuple[str, int]
"""A host and a port."""
Readiness: TypeAlias = Literal["loading", "ready", "broken", "stuck"]
STUCK = "ranks that were killed do not end, so a disk probably hangs"
Cause: TypeAlias = Literal[
    "crash", "link", "stall", "corruption", "resource", "limit", "stored", "input", "defect"
]
"""Why an attempt failed. "stored" is a saved state that cannot be read, and "defect" a bug.

A "resource" such as disk space may come back. A "limit" or permission stays as it is.
"""
FileTrouble: TypeAlias = Literal["", "full", "unsaved", "unreachable"]
"""What was wrong with the place of saved amplitudes: no room, or a write or a read has failed."""


class LeaseMark(Struct, frozen=True):
    """The newest entry of a store's lease that somebody has read or written.

    It tells a store from its copies, which paths and labels cannot: a copy's lease stands still,
    or has another holder.
    """

    holder: str = ""
    number: int = -1

    def bears_out(self, earlier: "LeaseMark") -> bool:
        """Whether this reading is of the same store and holder as an earlier one."""
        return earlier.number < 0 or (
            self.holder == earlier.holder and self.number >= earlier.number
        )


class _NodeMessage(Struct, frozen=True, eq=False, tag=True):
    """A message between the processes of a cluster. Its class name is its tag on the wire."""


class _JobMessage(_NodeMessage, frozen=True, kw_only=True):
    """An order about one job. A machine runs a job server for each job that it is told of."""

    job: str = ""


class KeepAlive(_NodeMessage, frozen=True):
    """The sender is alive."""

    work_s: float = 0.0
    """From an agent to a standby: the work that a change of leader would throw away."""
    dead_term: int = 0
    """From an agent to a standby: this term's leader hung up, and its port is closed."""
    seen: Testimony | None = None
    """How far the ledger has got: from the leader, or from an agent to a standby."""
    trouble: str = ""
    """From a coordinator: what is wrong with the ledger."""
    name: str = ""
    """From an agent: its machine."""
    misses_leader: bool = False
    """From an agent to a standby: it would sooner have a new leader than wait for this one."""
    silences: dict[str, float] = {}
    """From a standby to its own machine's agent: the seconds since it heard each machine."""
    silent_term: int = 0
    """From an agent to a standby: it still follows this term's leader, and misses it."""
    seats: tuple[Endpoint, ...] = ()
    """From a coordinator of a store: those that agents should call, as far as it knows."""
    is_on_duty: bool = False
    """From a coordinator of a store: it leads or stands by, and reaches the store."""
    wants_lease: bool = False
    """From an agent to its own node's coordinator: read the store's lease."""
    coordinator: int | None = None
    """From an agent: the coordinator that its node runs."""
    has_waiting_job: bool = False
    """From the leader: a machine that is compiling should be ready as soon as it can."""
    lease: LeaseMark | None = None
    """From a coordinator of a store, or from a client right after its greeting."""


class Cadence(_NodeMessage, frozen=True):
    """A leader's order to send all heartbeats, or with very many machines every second one."""

    is_halved: bool


class StillAlive(_NodeMessage, frozen=True):
    """All that an agent says on a fresh connection to a leader that it has stopped hearing."""

    name: str


class Welcome(_NodeMessage, frozen=True):
    """The sender leads. From an agent: it leaves this leader for the one of that term."""

    term: int
    name: str = ""
    """The leader's machine."""
    etcd_members: str = ""
    """By the leader's cluster file."""
    lease: LeaseMark | None = None
    shares_shards: bool | None = None
    """By the leader's cluster file."""


class Load(_JobMessage, frozen=True):
    """The plan that the job's later orders are about."""

    plan_hash: str
    plan: bytes


class Place(_JobMessage, frozen=True):
    """Place the plan on so many ranks, and answer with `Placed`."""

    ticket: int
    ranks: int
    threads: int
    hosts: tuple[Host, ...]
    """The machines in rank order, if they differ or are short of memory."""
    ranks_per_machine: int = 1
    forecast: bool = False
    speeds: Speeds | None = None
    """None if the cluster was never measured."""
    ownership: Ownership | None = None
    """To be kept, since each rank has the files of these shards."""
    ranks_per_zone: int = 0
    """If they are in several. It is then the bytes between zones that count."""


class Open(_JobMessage, frozen=True):
    """End any ranks, build the tables, and listen for `count` new ones."""

    ticket: int
    placement: bytes
    count: int
    threads: int
    shares_cores: bool = False
    """Whether they use fewer threads while other jobs work on the machine."""
    memory_bytes: int = 0
    """What the leader has reserved for the job on this machine."""
    address: str = ""
    """How other machines reach this one. The agent fills it in."""
    most_threads: int = 1
    """Of a rank on any machine. The reserved memory allows for so many."""
    spare_bytes: int = 0
    """What each rank may hold beyond its need. It is a part of the reserved memory."""


class Roster(Struct, frozen=True):
    """What the leader decided for one launch. Agents keep it for the next leader."""

    counts: dict[str, int]
    """Each machine's ranks, in rank order."""
    placed: "Placed"
    """Without the placement itself."""
    most_ranks: int
    may_grow: bool
    """Whether more slots or memory would have made the group larger."""
    notice: tuple[NoticeKind, str] | None
    """About the rank count. Only the epoch's first commit records it."""
    speeds: Speeds | None = None
    """Those that steered the placement. A checkpoint is of use only with the same."""
    is_watched: bool = False
    """Whether the ranks take the time to find where any damage arises."""


class Launch(_JobMessage, frozen=True):
    """Fork the ranks."""

    ticket: int
    run: str
    epoch: int
    first_rank: int
    addresses: tuple[bytes, ...]
    """One entry for each machine, in rank order."""
    transport: Transport
    roster: Roster
    probes: tuple[int, ...] = ()
    """Ranks to be dialled first, because links from this machine to theirs have failed."""
    inode: int | None = None
    """Of the run's `log` folder, in a private cluster."""


class Work(_JobMessage, frozen=True):
    """A step's ticket may come again from a new leader. It is then answered, and not run, again."""

    ticket: int
    request: Request
    is_recorded: bool = True
    """Whether it has pause points, at which spares can take it over."""
    checksum: int = 0
    """The leader's hash of the request. Each rank compares it after its last use."""


class _HandoverMessage(_JobMessage, frozen=True):
    """A stage of a handover. The answer is `Complied`, unless the order names another."""

    ticket: int


class DescribeLaunch(_HandoverMessage, frozen=True):
    """Answer with `LaunchOrders`."""


class Rehearse(_HandoverMessage, frozen=True):
    """Have ranks that hold no state of use compute on made-up amplitudes, and give their hashes."""

    params: Floats


class StandBy(_HandoverMessage, frozen=True):
    """Have new ranks listen for their predecessors, and give their addresses."""


class Hold(_HandoverMessage, frozen=True):
    """Let no rank pass another pause point, and answer at once with `Holding`."""


class PauseAt(_HandoverMessage, frozen=True):
    """Let the ranks go on to this pause point, and answer when all stand there."""

    point: int


class GiveState(_HandoverMessage, frozen=True):
    """Have each paused rank send its state to its successor. It never goes on."""

    successors: tuple[bytes, ...]


class TakeState(_HandoverMessage, frozen=True):
    """Have the ranks that stand by take the state of this work, and pause at its point."""

    work: Work
    point: int
    is_adoptable: bool
    """False if an untested machine has come and gone in this work. No new leader would know."""


class Relink(_HandoverMessage, frozen=True):
    """Tell the paused ranks where all are now. This ticket takes the place of the launch's."""

    addresses: tuple[bytes, ...]
    roster: Roster


class SavePosition(_HandoverMessage, frozen=True):
    """Have each paused rank write its state to a file."""

    folder: str


class RestorePosition(_HandoverMessage, frozen=True):
    """Have idle ranks check their files. If all are intact, the next `Work` uses them."""

    saved: Checkpoint


class GoOn(_HandoverMessage, frozen=True):
    """End the pause. The ticket is that of the `Work`, and so is the answer."""


class Vouch(_HandoverMessage, frozen=True):
    """The ranks that took a step over have passed their test. The next leader must know that."""


class Halt(_JobMessage, frozen=True):
    """Kill and reap the job's ranks. Its plan and tables stay."""

    keeps_memory: bool = False
    """The leader still reserves it for the job, so the pages of the vectors stay too."""
    is_between_plans: bool = False
    """Nothing has failed, and another plan may follow. So `reusable` ranks wait for that."""


class NextPlan(_NodeMessage, frozen=True):
    """A job server's order that the ranks which it has kept build these tables.

    A `Launch` may follow.
    """

    plan: bytes
    placement: bytes
    plan_hash: str


class Release(_JobMessage, frozen=True):
    """End the job's server with its ranks, unless they wait for a plan, and forget its plan."""


class LimitThreads(_JobMessage, frozen=True):
    """An agent's word to a job server on each rank's share of the cores, beside the other jobs."""

    threads: int


class Relayed(_JobMessage, frozen=True):
    """Fetch the order with this hash, and obey it in this one's place. It is also the request."""

    kind: str
    digest: str
    source: Endpoint | None = None
    """The machine that is to have it first. None is the leader."""
    own: dict[str, int | tuple[int, ...]] = {}
    """The fields in which this machine's order differs."""


class Content(_NodeMessage, frozen=True):
    """Answers `Relayed`, on the connection that was opened for it."""

    encoded: bytes


class Forked(_NodeMessage, frozen=True):
    """The fork server's word to its agent that a job server is running."""

    pid: int


class Check(_NodeMessage, frozen=True):
    """Read these shards' files."""

    ticket: int
    run: str
    state: StoredState
    shards: tuple[int, ...]
    digests: bool = False


class FindShards(_NodeMessage, frozen=True):
    """Fail unless the machine finds the place that all share for amplitudes."""

    ticket: int


class CollectGarbage(_NodeMessage, frozen=True):
    """Remove the shard files that nothing needs."""

    ticket: int
    run: str
    retention: Retention
    inode: int | None = None
    """Of the run's `log` folder, in a private cluster."""
    owner: ShardOwner = UNSHARED


class TakeStock(_NodeMessage, frozen=True):
    """Answer with the `Stock` of a run's files."""

    ticket: int
    run: str


class FetchFiles(_NodeMessage, frozen=True):
    """Get those of these files that the machine lacks from another, and answer with `Fetched`."""

    ticket: int
    run: str
    files: tuple[SavedFile, ...]
    source: Endpoint | None
    """Without one, the answer only tells which are lacking."""
    spare_bytes: int = 0
    """The disk must keep so many free."""
    checks: bool = False
    """Whether the files that it has are read, and count as lacking if they are damaged."""


class Discard(_NodeMessage, frozen=True):
    """Remove these copies to make room, and answer with the `Stock` that is left."""

    ticket: int
    run: str
    files: tuple[SavedFile, ...]


class NoteLease(_NodeMessage, frozen=True):
    """Note in the shared shard folder how far the lease has got. A later note is a problem."""

    ticket: int
    owner: ShardOwner
    number: int


class ListRuns(_NodeMessage, frozen=True):
    """Answer with `Listed`."""

    ticket: int


class Record(_NodeMessage, frozen=True):
    """Keep the ledger's high-water mark through a power cut."""

    seen: Testimony
    ticket: int = 0
    """If there is one, answer with `Checked` once it is on the disk."""


class Shutdown(_NodeMessage, frozen=True):
    """End the node."""

    is_under_way: bool = False
    """Another coordinator has begun to end the nodes, so there is no time for a roll call."""
    lease: LeaseMark | None = None
    """From a client of a store, as it was read once the connection stood."""


class Stay(_NodeMessage, frozen=True):
    """Asks a node that has notice to stay a moment longer, for its ledger or its files."""


class NoteDrain(_NodeMessage, frozen=True):
    """Remember since when the machine is drained, for the next leader."""

    is_drained: bool


class Leaving(_NodeMessage, frozen=True):
    """An agent's word that its node ends, so nobody need wait for it to come back."""


class JobActivity(_NodeMessage, frozen=True):
    """What one job's ranks on one machine did since the last heartbeat."""

    advanced: bool = False
    busy: bool = False
    """A rank that is not advancing computes or waits for its disk."""
    waits: tuple[tuple[int, tuple[int, ...]], ...] = ()
    """While nothing advances: each rank that has not reported, and the ranks that it waits for."""
    progress: Progress | None = None
    """From the machine of rank 0."""
    peer_silences: bytes = b""
    """Peer figures of the machines that data came from last: the heartbeats since then."""
    gauge: Gauge | None = None
    is_setting_up: bool = False
    """The job's server has computed, or a stored file was read."""


class Compiling(_NodeMessage, frozen=True):
    """A fork server's or job server's word to its agent that it is compiling.

    It holds until the next message.
    """


class Heartbeat(_NodeMessage, frozen=True):
    """A machine's sign of life, with the activity of each job that it has."""

    readiness: Readiness = "loading"
    memory_bytes: int = 0
    """What all jobs together could have."""
    jobs: dict[str, JobActivity] = {}
    standby_silences: dict[str, float] = {}
    """What this machine's standby has said since the last heartbeat. See `KeepAlive`."""
    is_compiling: bool = False
    leaves_in_s: float = math.inf
    """What is left of its notice, once its node has had SIGTERM."""
    kernels: str = ""
    """The fingerprint of the compiled kernels that it can give to others."""


class BegunStep(Struct, frozen=True):
    """A training step that a machine's ranks were given."""

    step: int
    ticket: int
    save_as: str | None
    work_s: float
    age_s: float = 0.0
    """Since it was ordered."""
    is_recorded: bool = True


class KeptRanks(Struct, frozen=True):
    """One job's ranks on one machine, which have outlived their leader."""

    launch: int
    """Its ticket."""
    epoch: int
    roster: Roster | None
    pids: tuple[int, ...]
    steps: tuple[BegunStep, ...]
    """The last few, in order."""
    awaited_s: float = 0.0
    """How long the newest had run when its leader was last heard, here or on other machines."""
    is_newcomer: bool = False
    """Whether they took the newest over from another machine, and so may be untested."""

    def as_told_by(self, machine: str) -> "KeptRanks":
        """Leave the roster out, except on its first few machines. All of them have the same."""
        tellers = islice(self.roster.counts, _ROSTER_TELLERS) if self.roster else ()
        return self if machine in tellers else replace(self, roster=None)


class Hello(_NodeMessage, frozen=True):
    """A machine's first message to a leader."""

    name: str
    instance: str
    pid: int
    slots: int
    cores: int
    plans: dict[str, str]
    """The hash of the plan of each job that it still has."""
    heartbeat: Heartbeat
    is_coordinator: bool = False
    seat: Endpoint | None = None
    """In a store, where its node's coordinator listens, if that may stand by."""
    kept_ranks: dict[str, KeptRanks] = {}
    """By job. The leader adopts them or halts them."""
    relay: Endpoint | None = None
    """Where it passes large orders and files on. A machine without one is sent its orders whole."""
    release: str = ""
    """Of qshard. Releases before 0.3.0 do not say."""
    failures: dict[str, tuple[int, "Failed"]] = {}
    """By job, the last epoch whose ranks failed here, and why. No leader may have recorded it."""
    memory_size_bytes: int = 0
    """What jobs could have if nothing else ran on it."""
    seen: Testimony = Testimony()
    notice_s: float = DEFAULT_NOTICE_S
    """How long jobs may stay once it is drained."""
    drained_s: float = 0.0
    """How much of that has passed, if a leader has drained it."""
    zone: str = ""


class Placed(_NodeMessage, frozen=True):
    """A placement, with the memory and time that it needs."""

    ticket: int
    placement: bytes
    ranks: int
    """Fewer than were offered if the state is too small for more."""
    rank_bytes: int
    machine_bytes: int
    """The tables, which a machine's ranks share."""
    state_bytes: int
    shape: Shape
    ownership: Ownership
    stops: tuple[int, ...]
    """The forward passes before which a state can be saved, and last the number of passes."""
    cost: float = 0.0
    """In proportion to a step's time."""
    seconds: float = 0.0
    """The forecast for a step, if it was asked for."""
    shares: tuple[Share, ...] = ()
    """For each of the order's `hosts`. They take the place of the two sizes above."""
    useful_spare_bytes: int = 0
    """The most that a rank would take beyond its need."""
    spare_bytes: int = 0
    """How much of that the leader has granted."""


class Opened(_NodeMessage, frozen=True):
    """The addresses at which the new ranks will listen."""

    ticket: int
    addresses: bytes


class Launched(_NodeMessage, frozen=True):
    """The ranks are running."""

    ticket: int
    pids: tuple[int, ...]
    reusable: bool = False
    """Their plan is small, and they are all on this machine. Such ranks can take another plan."""


class Worked(_NodeMessage, frozen=True):
    """Every rank of the machine completed the request."""

    ticket: int
    reports: tuple[Report, ...]
    gauge: Gauge | None = None


class LaunchOrders(_NodeMessage, frozen=True):
    """The orders that would start a machine's ranks now. A leader that adopted them lacks those."""

    ticket: int
    opened: Open
    launch: Launch


class Holding(_NodeMessage, frozen=True):
    """No rank of the machine has passed a pause point after this one."""

    ticket: int
    point: int


class Complied(_NodeMessage, frozen=True):
    """Every rank of the machine has done its part in a stage of a handover."""

    ticket: int
    by_rank: tuple[bytes, ...]


class Checked(_NodeMessage, frozen=True):
    """Answers `Check`, `FindShards`, `CollectGarbage`, `NoteLease` and `Record`."""

    ticket: int
    problems: tuple[str, ...] = ()
    spared: tuple[str, ...] = ()
    """The attempts that were not removed, because another cluster may need them."""
    unread: dict[int, str] = {}
    """By shard, why a file could not be read. That is no verdict on it."""


class Listed(_NodeMessage, frozen=True):
    """The names of runs under which the machine has shard files."""

    ticket: int
    names: tuple[str, ...]


class Stock(_NodeMessage, frozen=True):
    """The bytes of each file that the machine has of a run, by its name."""

    ticket: int
    sizes: dict[str, int]


class Fetched(_NodeMessage, frozen=True):
    """Why the machine lacks each file that it still lacks, by its name."""

    ticket: int
    problems: dict[str, str]


class Failed(_NodeMessage, frozen=True):
    """Whatever the machine was doing has failed."""

    ticket: int
    """Of the oldest order that it has not answered."""
    cause: Cause
    message: str
    suspects: tuple[int, ...] = ()
    """Other ranks that may be at fault."""
    files: FileTrouble = ""
    is_located: bool = False
    """Whether all ranks agree that the damage arose on the suspect's machine."""


IdleStage: TypeAlias = Rehearse | RestorePosition
RankStage: TypeAlias = IdleStage | StandBy | GiveState | TakeState | Relink | SavePosition | GoOn
HandoverOrder: TypeAlias = DescribeLaunch | Vouch | Hold | PauseAt | RankStage
JobOrder: TypeAlias = Load | Place | Open | Launch | Work | Halt | LimitThreads | HandoverOrder
CopyOrder: TypeAlias = TakeStock | FetchFiles | Discard
_FileOrder: TypeAlias = (
    Check | FindShards | CollectGarbage | CopyOrder | NoteLease | ListRuns | Record
)
_Departure: TypeAlias = Stay | NoteDrain
Order: TypeAlias = (
    JobOrder
    | Relayed
    | Release
    | _FileOrder
    | _Departure
    | KeepAlive
    | Cadence
    | Welcome
    | Shutdown
)
_HandoverAnswer: TypeAlias = LaunchOrders | Holding | Complied
_FileAnswer: TypeAlias = Checked | Listed | Stock | Fetched
NodeAnswer: TypeAlias = Placed | Opened | Launched | Worked | Failed | _FileAnswer | _HandoverAnswer
