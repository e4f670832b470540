"""What a run's log holds. A change to these types is a change to docs/internals/formats.md."""

import time
from typing import Literal, NamedTuple, TypeAlias

from msgspec import UNSET, Struct, UnsetType, field
from msgspec.structs import force_setattr

from qshard import codec
from qshard.arrays import Floats
from qshard.model.meaning import Meaning
from qshard.model.relaxation import RelaxedOrbitals
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState
from qshard.state.layout import Shape
from qshard.storage.audit import Audit
from qshard.storage.checkpoint import Checkpoint
from qshard.storage.growth import Growth
from qshard.storage.history import Receipt, Series, StepRecord, StoredAnswer, StoredEvent
from qshard.storage.state import StoredState

Change: TypeAlias = Literal["create", "epoch", "commit", "save", "note", "replan", "grow"]

PSI = "psi"
"""The name of the stored vector that is the run's own state."""
TEMPORARY = "temporary"
"""The label of a run that is removed when its call ends."""
CIRCUIT_END = 1 << 31
"""The milestone of a simulation whose circuit is wholly applied."""


class RunSpec(Struct, frozen=True, eq=False, kw_only=True):
    """What a run computes. Only its plan ever changes, by `Run.replan` or by an `Advance`."""

    kind: str = field(name="kind", default="")
    """Names the procedure that advances the run."""
    problem: str = field(name="problem")
    plan: str = field(name="plan")
    """The hashes of two blobs."""
    arithmetic: int = field(name="arithmetic")
    """The version of the arithmetic that the plan was made for."""
    initial_params: Floats = field(name="initial_params")
    optimizer: OptimizerSettings | None = field(name="optimizer")
    curvatures: Floats | None = field(name="curvatures", default=None)
    """Estimates of the energy's second derivatives, which precondition the optimizer."""
    labels: dict[str, str | int | float] = field(name="labels", default_factory=dict)
    """For people, such as the input files' names. No part of the run's identity."""
    created_unix_time: float = field(name="created_unix_time", default_factory=time.time)
    grows: bool = field(name="grows", default=False)
    """Whether the problem has a pool."""
    identity: str = field(name="identity", default="")
    """Random, and chosen by the client that creates the run. Read it with `identity_of`."""
    origin: str = field(name="origin", default="")
    """The identity that the run had before an import gave it a new one."""
    settings: bytes = field(name="settings", default=b"")
    """MessagePack that only the run's own kind reads. It is part of the run's identity."""
    relaxes: bool = field(name="relaxes", default=False)
    """Whether the problem has an orbital space."""
    first_gradient: Floats | None = field(name="first_gradient", default=None)
    """That at `initial_params`, if it is known to more digits than ranks can measure."""
    meaning: Meaning | None = field(name="meaning", default=None)
    """What its circuit carried when it began. No part of its identity. Absent before format 8."""

    def __post_init__(self) -> None:
        """Work out the kind of a run of formats 1 to 4, which do not store it."""
        if not self.kind:
            kind = "adapt" if self.grows else "train"
            force_setattr(self, "kind", kind if self.optimizer else "simulate")


def identity_of(spec: RunSpec) -> str:
    """Tells a run from every other. One of format 1 or 2 is known by its inputs and its age."""
    if spec.identity:
        return spec.identity
    fixed = spec.created_unix_time, spec.problem, spec.initial_params, spec.optimizer
    return codec.content_hash(codec.shortest(codec.encode(fixed)))[:16]


class Point(Struct, frozen=True, eq=False, omit_defaults=True):
    """Parameters with their own energy, and the digest of their state."""

    step: int = field(name="step")
    params: Floats = field(name="params")
    energy: float = field(name="energy")
    digest: int = field(name="digest")
    rounding_bound: float = field(name="rounding_bound", default=0.0)
    """The most that the plan's grid has changed the energy or an amplitude."""


class Manifest(Struct, frozen=True, eq=False, kw_only=True):
    """One committed step. The first is step 1."""

    step: int = field(name="step")
    epoch: int = field(name="epoch")
    problem: str = field(name="problem")
    plan: str = field(name="plan")
    params: Floats = field(name="params")
    """The evaluated parameters."""
    energy: float = field(name="energy")
    state: StoredState = field(name="state")
    """Their state: the qubit permutation and every shard."""
    optimizer: OptimizerState = field(name="optimizer")
    """After the update. Its `point` is the next one to evaluate."""
    optimizer_owners: tuple[int, ...] = field(name="optimizer_owners")
    """Rank r owned the parameters from `optimizer_owners[r]` up to `optimizer_owners[r + 1]`."""
    converged: bool = field(name="converged")
    result: Point = field(name="result")
    """The last point that was not a rejected trial."""
    best: Point = field(name="best")
    """Of those, the one with the lowest energy."""
    orbitals: RelaxedOrbitals | None = field(name="orbitals", default=None)
    """Those of the `result`, if they relax."""
    gradient_sum: float | None = field(name="gradient_sum", default=None)
    """What a new machine must reproduce of the gradient. If orbitals relax, of the `result`'s."""
    keeps_start: bool = field(name="keeps_start", default=False)
    """Whether the `result` is still a stationary start, since no iterate beside it was lower."""
    optimizer_owner: Literal["client"] | UnsetType = field(name="optimizer_owner", default=UNSET)
    """Set if no rank has a part of the optimizer, since it is the program that asks for steps."""


class SavedState(Struct, frozen=True, eq=False):
    """A vector that has files, with the step and the parameters that it belongs to."""

    step: int = field(name="step")
    params: Floats = field(name="params")
    state: StoredState = field(name="state")
    passes_done: int | None = field(name="passes_done", default=None)
    """Set if the circuit was applied only this far."""


class KeptState(Struct, frozen=True):
    """A state whose files stay with a run for those that read it, whatever the run does next."""

    state: StoredState = field(name="state")
    readers: tuple[str, ...] = field(name="readers", default=())
    """The names of the other runs that read it."""
    step: int = field(name="step", default=0)
    """This run's, to which it belongs."""
    doubt: str = field(name="doubt", default="")
    """What an audit has found, if this run then gave that step up."""
    source: str = field(name="source", default="")
    """If it is instead this run's own copy of a state that it reads, the run that it is from."""


class FormerPlan(Struct, frozen=True, eq=False):
    """What a new plan has set aside of a run that goes on from its vectors."""

    plans: tuple[str, ...] = field(name="plans")
    arithmetic: int = field(name="arithmetic")
    vectors: dict[str, SavedState] = field(name="vectors")
    milestone: int = field(name="position")
    data: bytes = field(name="data")
    job: bytes = field(name="job")
    """As in `Activity`."""

    @classmethod
    def of(cls, entry: "RunEntry") -> "FormerPlan":
        progress = entry.vectors, entry.milestone, entry.data
        return cls(entry.plans, entry.spec.arithmetic, *progress, entry.activity.job)


class Process(Struct, frozen=True):
    host: str = field(name="host")
    pid: int = field(name="pid")


class Activity(Struct, frozen=True, kw_only=True):
    """What the coordinator last said it was doing. It may have died since."""

    state: str = field(name="state", default="created")
    message: str = field(name="message", default="")
    total_steps: int = field(name="total_steps", default=0)
    coordinator: Process | None = field(name="coordinator", default=None)
    ranks: tuple[Process, ...] = field(name="ranks", default=())
    job: bytes = field(name="job", default=b"")
    """The coordinator's own record of how to go on: ranks, threads and the like."""
    machines: tuple[str, ...] = field(name="machines", default=())
    """Those of a standing cluster that have the ranks, in rank order."""


class RunEntry(Struct, frozen=True, eq=False, kw_only=True):
    """One entry of the log: the whole run as it stood after one change.

    A job goes on from its kind, `spec.kind`; its progress, which is the number of `steps` and then
    `milestone`; its own data; and its `vectors`. A training's data are `manifest` and `growth`.
    """

    change: Change = field(name="change")
    spec: RunSpec = field(name="spec")
    epoch: int = field(name="epoch", default=0)
    term: int = field(name="term", default=0)
    """Of the cluster's leader that began the epoch."""
    activity: Activity = field(name="activity", default_factory=Activity)
    manifest: Manifest | None = field(name="manifest", default=None)
    saved: SavedState | None = field(name="saved", default=None)
    """The vector named `PSI`: the newest state that has files."""
    other_vectors: dict[str, SavedState] = field(name="other_vectors", default_factory=dict)
    milestone: int = field(name="position", default=-1)
    """How far the job has got since its last step, in a unit that its kind chooses."""
    data: bytes = field(name="data", default=b"")
    """MessagePack that only the run's own kind reads."""
    steps: Series[StepRecord] = field(name="steps", default_factory=Series)
    events: Series[StoredEvent] = field(name="events", default_factory=Series)
    growth: Growth | None = field(name="growth", default=None)
    receipts: Series[Receipt] = field(name="receipts", default_factory=Series)
    checkpoint: Checkpoint | None = field(name="saved_position", default=None)
    """How far the ranks have got inside a request since the last commit."""
    audit: Audit = field(name="audit", default=Audit())
    answers: Series[StoredAnswer] = field(name="answers", default_factory=Series)
    """One for each step of an evolution, or if a client owns the optimizer."""
    other_plans: tuple[str, ...] = field(name="other_plans", default=())
    """The hashes of further plans that the run may come back to."""
    kept: tuple[KeptState, ...] = field(name="kept", default=())
    """They are no `vectors`, so no step, new plan or return to an audit drops them."""
    former: FormerPlan | None = field(name="former", default=None)
    """Set from a new plan until that has a step or vectors, so that a refusal can undo it."""

    def __post_init__(self) -> None:
        """Work out the milestone of a run of formats 1 to 4, which do not store it."""
        if self.milestone < 0:
            milestone = int(self.growth is not None and not self.growth.is_due)
            if self.saved and self.spec.kind == "simulate":
                milestone = self.saved.passes_done or CIRCUIT_END
            force_setattr(self, "milestone", milestone)

    @property
    def plans(self) -> tuple[str, ...]:
        """The hashes of the plans that it needs, first the present one."""
        return (*dict.fromkeys((self.spec.plan, *self.other_plans)),)

    @property
    def vectors(self) -> dict[str, SavedState]:
        """Every vector that has files, by name."""
        return ({PSI: self.saved} if self.saved else {}) | self.other_vectors

    @property
    def saved_states(self) -> list[SavedState]:
        """Its vectors, and then those of a former plan."""
        return [*self.vectors.values(), *(self.former.vectors.values() if self.former else ())]

    @property
    def states(self) -> list[StoredState]:
        """Every state that has files, each once: the saved ones, and then those that it keeps."""
        states = [saved.state for saved in self.saved_states]
        own = {state.attempt for state in states}
        return states + [each.state for each in self.kept if each.state.attempt not in own]

    @property
    def attempts(self) -> set[str]:
        """Name the folders with the shard files of its states, and of a request under way."""
        pending = self.checkpoint.attempts if self.checkpoint else ()
        return {state.attempt or "" for state in self.states} | {*pending}


def first_entry(spec: RunSpec) -> RunEntry:
    growth = Growth(always_settles=True, layers=()) if spec.grows else None
    return RunEntry(change="create", spec=spec, milestone=0, growth=growth)


def params_of(entry: RunEntry) -> Floats:
    """Find the parameters of the run's result so far. One that `lacks_a_point` has none."""
    if entry.manifest:
        return entry.manifest.result.params
    return entry.spec.initial_params[: 0 if lacks_a_point(entry) else None]


def lacks_a_point(entry: RunEntry) -> bool:
    """Tell whether the program that owns a run's optimizer has had no point evaluated yet."""
    return entry.spec.kind == "client" and not entry.manifest


def shape_of(entry: RunEntry | None) -> Shape | None:
    """Find the storage and split of a training's last step, or of a simulation's saved state."""
    if entry is None:
        return None
    last = entry.manifest or next(iter(entry.vectors.values()), None)
    return last.state.shape if last else None


def progress_of(entry: RunEntry) -> tuple[int, int]:
    """Order the entries of one run, of any kind, by the work that they have committed."""
    return entry.steps.length, entry.milestone


class Name(NamedTuple):
    """An entry of a name's log. In a run's own log it says that the run is deleted."""

    identity: str = ""
    """Of the run that has the name, if one has."""
    vacancy: str = ""
    """Tells one time in which the name was free from any other: this one, or the run's."""
    deleted: tuple[str, ...] = ()
    """The identities of the runs that have had the name."""
