"""What a client and the leader say to each other.

A call gets keep-alives and events while it lasts, and then one reply. Every call may be repeated.
One that could undo a later call has a `request`, by which the leader knows it again.
"""

import secrets
from typing import Literal, TypeAlias

from msgspec import Struct, field

from qshard.arrays import Floats
from qshard.cluster.etcd.witness import Testimony
from qshard.cluster.protocol.events import Event, JobState, Process, Result, Verdict
from qshard.cluster.protocol.options import JobOptions, Options, SaveState
from qshard.cluster.protocol.orders import KeepAlive, Shutdown
from qshard.cluster.protocol.status import ClusterStatus
from qshard.errors import InputError, QshardError, RefusedError
from qshard.progress import Progress
from qshard.rank.loss_terms import StoredVector
from qshard.rank.queries import Query
from qshard.rank.requests import Evaluate, Prepare, Probe, RequestSeries
from qshard.storage.history import StoredAnswer
from qshard.storage.ledger import DamagedError
from qshard.storage.manifest import RunEntry, RunSpec
from qshard.storage.view import Gap


def new_token() -> str:
    return secrets.token_hex(8)


class RunRef(Struct, frozen=True):
    """Which run a call is about. After a deletion another run may take the same name."""

    name: str
    identity: str | None = None
    """From `identity_of`. None means whichever run has the name when the call is answered."""
    vacancy: str = ""
    """Of a name that was found free. A run is created only if the name has stayed so."""


class Goal(Struct, frozen=True):
    """How a run is to go on. It is kept with the run, for the next leader and for `resume`."""

    steps: int = field(name="steps")
    save_state: SaveState = field(name="save_state")
    options: JobOptions = field(name="options")
    repair_only: bool = field(name="repair_only", default=False)
    reader: JobOptions | None = field(name="reader", default=None)
    """If a finished search makes its states for a reader, the options of that job alone."""


class GivenGoal(Struct, frozen=True):
    """The parts of a `Goal` that a user gave. None is not given."""

    steps: int | None = None
    save_state: SaveState | None = None
    options: Options = Options()
    repair_only: bool = False
    planned_with: JobOptions | None = None
    """The options that a new plan was made for."""
    reader: Options | None = None


class Creation(Struct, frozen=True, eq=False):
    """What a new run is made from."""

    spec: RunSpec
    problem: bytes = b""
    plan: bytes = b""
    """The plan is left out for a run that exists. Then `spec` must match that run."""
    sources: tuple[StoredVector, ...] = ()
    """The stored states that it reads, where this call has found them."""


class _ClientMessage(Struct, frozen=True, eq=False, tag=True):
    """A message between a client and the leader. Its class name is its tag on the wire."""


class Describe(_ClientMessage, frozen=True):
    """Asks for a `Description`."""

    run: RunRef
    with_figures: bool = False
    """Also work out `step_s`, `failures` and `spares`, which takes reading the history."""


class FetchObject(_ClientMessage, frozen=True):
    """Asks for one of a run's stored objects, as a `Blob`."""

    run: RunRef
    name: Literal["problem", "plan"]


class FetchHistory(_ClientMessage, frozen=True):
    """Asks for a `History`."""

    run: RunRef


class FetchAnswers(_ClientMessage, frozen=True):
    """Asks for some of a run's `Answers`, from a committed step on."""

    run: RunRef
    step: int
    allows_gap: bool = False
    """Whether a lost page is answered with its `gap`, and not with an error."""


class Submit(_ClientMessage, frozen=True):
    """Queues a run, which is first created if need be. The reply is `Accepted`."""

    run: RunRef
    goal: GivenGoal
    creation: Creation
    new_plan: tuple[int, bytes] | None = None
    """Its arithmetic version, and the plan."""
    request: str = field(default_factory=new_token)
    from_audit: bool = False
    """Whether the run first goes back to its last audited step."""


class Watch(_ClientMessage, frozen=True):
    """Asks for a run's events from `after_step` to its end, and its `Description` there."""

    run: RunRef
    after_step: int
    after_notice: int
    """So many of the run's recorded notices are left out."""
    inode: int | None = None
    """From `Accepted`."""


class Identify(_ClientMessage, frozen=True):
    """Asks which run has a name now, also if that run is damaged."""

    name: str


class Identified(_ClientMessage, frozen=True):
    """The reply to `Identify`."""

    run: RunRef
    """It has no identity if there is no run that can be read."""


class Stop(_ClientMessage, frozen=True):
    """Stops a run.

    Like `Delete`, it succeeds and changes nothing if another run has taken the name.
    """

    run: RunRef
    request: str = field(default_factory=new_token)


class Remark(_ClientMessage, frozen=True):
    """Adds a "yardstick" notice to a run's history, unless it is there. It changes nothing else."""

    run: RunRef
    message: str


class Delete(_ClientMessage, frozen=True):
    """Removes a run that is at rest, with its shard files."""

    run: RunRef
    """From `Identified`. Without an identity, only a run that cannot be read is deleted."""


class Verify(_ClientMessage, frozen=True):
    """Asks for a `Verdict` on a run's ledger records and shard files."""

    run: RunRef


class Compute(_ClientMessage, frozen=True):
    """One request that stores nothing. The reply is a `Result`, or `PlanWanted`."""

    plan_hash: str
    options: JobOptions
    request: Evaluate | Prepare | RequestSeries | Probe
    plan: bytes = b""
    """A large one is sent only after `PlanWanted`."""


class Simulate(_ClientMessage, frozen=True):
    """Runs a durable job for as long as its client waits. The reply is a `Result`."""

    run: RunRef
    creation: Creation
    options: JobOptions
    queries: tuple[Query, ...]
    new_plan: tuple[int, bytes] | None = None
    """As in `Submit`."""
    request: str = field(default_factory=new_token)


class Propose(_ClientMessage, frozen=True):
    """Asks for a step of a run whose optimizer the client owns. The reply is `Answers`.

    Step 0 has no point. It creates the run if need be, and lets its job end.
    """

    run: RunRef
    goal: GivenGoal
    creation: Creation
    step: int
    point: Floats
    wants_gradient: bool = True
    request: str = field(default_factory=new_token)
    """The same for all of one program's calls."""
    is_last: bool = False
    """With step 0, the program ends. So the run must end too, with any audit that it owes."""


class Answers(_ClientMessage, frozen=True):
    """The answers of a step and of some after it.

    The ledger may have had other points than proposed.
    """

    run: RunRef
    rows: tuple[StoredAnswer, ...]
    gap: str = ""


class Survey(_ClientMessage, frozen=True):
    """Asks for a `ClusterStatus`."""

    settled: bool = False
    """First wait for machines that are still joining."""
    with_runs: bool = False
    """Also describe the runs that are not in the queue, and answer even if the ledger fails."""
    every_run: bool = False
    """Wait until a new leader has read them all, however many they are."""


class ListQueue(_ClientMessage, frozen=True):
    """Asks for the `QueuedRuns`. Unlike `Survey`, no leader that was replaced answers it."""


class QueuedRuns(_ClientMessage, frozen=True):
    """Every run that is running or waiting, in the queue's order."""

    runs: tuple[RunRef, ...]


class CountDrains(_ClientMessage, frozen=True):
    """Asks for the `DrainCount`."""


class DrainCount(_ClientMessage, frozen=True):
    """How many drains and lifts the cluster has had."""

    count: int


class Drain(_ClientMessage, frozen=True):
    """Keep jobs off a machine."""

    node: str
    after: int
    """The `DrainCount` when the command began."""
    request: str = field(default_factory=new_token)


class Lift(_ClientMessage, frozen=True):
    """End a machine's drain and its quarantine."""

    node: str
    after: int
    request: str = field(default_factory=new_token)


class Greeting(_ClientMessage, frozen=True):
    """Opens each connection of a client. Without it, only a `Shutdown` is obeyed.

    Every later release must keep this message, `Error`, `Standby` and `Shutdown` as they are.
    """

    release: str


class PositionReport(Testimony, frozen=True, tag=True):
    """What a client was last told of a cluster's own etcd. It follows each `Greeting`."""

    etcd_members: str = ""
    """By the client's cluster file."""
    may_found: bool = False
    """The client has a permit for members that are all empty to begin a ledger."""


class Description(_ClientMessage, frozen=True):
    """A run's newest entry, or None if there is no such run, and what works on it."""

    entry: RunEntry | None
    state: JobState | None = None
    """Set if the run is in the queue."""
    coordinator: Process | None = None
    ranks: tuple[Process, ...] = ()
    progress: Progress | None = None
    audit: str = ""
    vacancy: str = ""
    """If there is no such run."""
    step_s: float | None = None
    """The mean of the last steps."""
    failures: int = 0
    spares: int | None = None
    is_kept: bool = False
    """Whether it has started or waited in the queue, so that a refusal no longer ends it."""
    release: str = ""
    """Of qshard on the `coordinator`. Releases before 0.3.0 do not say."""
    ledger_spares: int | None = None


class Blob(_ClientMessage, frozen=True):
    """A stored object, still encoded."""

    data: bytes


class History(_ClientMessage, frozen=True):
    """Every committed step and notice of a run, in order."""

    events: list[Event]
    gaps: tuple[Gap, ...] = ()


class Accepted(_ClientMessage, frozen=True):
    """The run was queued after so many steps and notices. A repeat gets the same reply."""

    run: RunRef
    """With its identity."""
    step: int
    notices: int
    steps: int
    """The run's length. A repeat gets the present one."""
    inode: int | None = None
    """Of the run's `log` folder, in a private cluster."""


class Done(_ClientMessage, frozen=True):
    """The reply to a call that only changes something."""

    spared: tuple[str, ...] = ()
    """After `Delete`: the folders of amplitudes that another cluster may still need."""
    ended: tuple[int, ...] = ()
    """After `Shutdown`: the coordinators whose nodes were told, by their places in the file."""


class PlanWanted(_ClientMessage, frozen=True):
    """The leader lacks the plan, so the call must be sent again with it."""


class Standby(_ClientMessage, frozen=True):
    """Ask another coordinator, or this one again later."""

    reason: str = "no coordinator leads"
    trouble: str = ""
    """What is wrong with the ledger, if this coordinator knows."""
    is_of_run: bool = False
    """Whether that is only with the files of the run that was asked about."""


class Error(_ClientMessage, frozen=True):
    """A call has failed."""

    message: str
    exit_code: int
    is_damage: bool = False

    @classmethod
    def of(cls, error: QshardError) -> "Error":
        return cls(str(error), error.exit_code, isinstance(error, DamagedError))

    def exception(self) -> QshardError:
        """Return an error of the leader's kind, as far as clients tell kinds apart."""
        kinds = {kind.exit_code: kind for kind in (InputError, RefusedError)}
        kind = DamagedError if self.is_damage else kinds.get(self.exit_code, QshardError)
        return kind(self.message)


Reading: TypeAlias = Describe | FetchObject | FetchHistory | FetchAnswers
_ChangingCall: TypeAlias = Submit | Stop | Remark | Delete | Drain | Lift | Shutdown
_Question: TypeAlias = Identify | Watch | Verify | Survey | ListQueue | CountDrains
Call: TypeAlias = Reading | _ChangingCall | _Question | Compute | Simulate | Propose
_Stored: TypeAlias = Description | Identified | Blob | History | QueuedRuns | DrainCount | Answers
Reply: TypeAlias = _Stored | Accepted | Done | PlanWanted | Verdict | Result | ClusterStatus
FromLeader: TypeAlias = Reply | Error | Standby | KeepAlive | Event | Progress
