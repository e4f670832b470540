"""What ranks are asked to do, and what they report. Every rank gets the same request."""

import math
from typing import TYPE_CHECKING, Literal, NamedTuple, TypeAlias

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from qshard.arrays import Floats, Ints
from qshard.model.adaptation import Layers
from qshard.model.relaxation import OrbitalStart, RelaxedOrbitals
from qshard.numerics.custody import hash_of_value, hash_on_arrival
from qshard.optimizers.settings import OptimizerSettings
from qshard.optimizers.state import OptimizerState
from qshard.rank.loss_terms import LossTerms, StoredVector
from qshard.rank.queries import Answer, Query
from qshard.state.layout import Layout, Shape
from qshard.state.ownership import Ownership
from qshard.storage.checkpoint import CheckpointFile
from qshard.storage.manifest import PSI
from qshard.storage.state import ShardRecord, StoredState

if TYPE_CHECKING:  # It loads Numba, which no leader or client needs.
    from qshard.optimizers.method import Move


class Step(Struct, frozen=True, tag=True):
    """Evaluate one point and update. Ranks keep the updated state for the next `Step`."""

    step: int
    optimizer: OptimizerSettings
    start: OptimizerState | None = None
    """The whole committed state. Required at the first step of an epoch."""
    save_as: str | None = None
    """If set, shard files are written and synced under this attempt name."""
    curvatures: Floats | None = None
    initial: Floats | None = None
    """At step 1, ranks make `start` from these parameters and the `curvatures`."""
    orbitals: OrbitalStart | None = None
    """Beside `start` or `initial`, if the orbitals relax."""
    first_gradient: Floats | UnsetType | None = UNSET
    """Beside `initial`, if it is known. It gives the measured gradient its last digits.
    Unset, it leaves the hash alone by which a stored checkpoint names its step."""
    loss: LossTerms | UnsetType = UNSET


class Evaluate(Struct, frozen=True, tag=True):
    """The gradient and the variance need a plan with two vectors."""

    params: Floats
    gradient: bool = False
    variance: bool = False
    loss: LossTerms | UnsetType = UNSET
    """For the plan of a loss. The outcome's energy is then its value."""
    directions: Floats | UnsetType = UNSET
    """For such a plan: the outcome has only the metric's `products` with these rows."""


class Prepare(Struct, frozen=True, tag=True):
    """The forward pass alone: digests the state, and may save it and answer queries on it."""

    params: Floats
    save_as: str | None = None
    queries: tuple[Query, ...] = ()
    start_pass: int = 0
    """0, one of the forward phase's `stops`, or its number of passes."""
    start: StoredState | None = None
    """The state before `start_pass`, if the last request did not leave it in memory."""
    stop_pass: int | None = None
    """One of the forward phase's `stops`. None runs to the end."""
    reads_on: bool = False
    """Whether the state may be read as it is, if the last request left it with these `params`."""
    bra: "Prepare | None" = None
    """For the plan of a transition. The one query is then answered between its state and this."""
    stored: StoredVector | None = None
    """It is loaded in place of the circuit's state."""
    applies_h: bool = False
    """For the plan of a search: whether the outcome has the state's energy and variance."""
    repeats: Literal["energy", "gradient", "stage"] | None = None
    """For the test of a new machine: what is measured afterwards, as a step measures it.
    With "stage" only a simulation's trial stage is run, on made-up amplitudes."""
    orbitals: RelaxedOrbitals | None = None
    """Those that the repeated step relaxed to."""
    loss: LossTerms | UnsetType = UNSET
    """That of the repeated step."""


class RequestSeries(Struct, frozen=True, tag=True):
    """Short requests in one round trip. The outcome has their outcomes as its `parts`."""

    requests: tuple[Evaluate | Prepare, ...]


class Probe(Struct, frozen=True, tag=True):
    """Time the cores and the network. The answer has a `RankProbe` for each rank."""

    plan: bytes
    """For one rank and the full vector. Each rank runs its steps alone, in two vectors that must
    be long enough. If it is empty, passes of the job's own plan are timed."""
    seconds: float
    """About how long all measurements take together."""


class Grow(Struct, frozen=True, tag=True, eq=False):
    """Measure the pool's gradient at `params`, and work out the next round of ADAPT-VQE."""

    params: Floats
    problem: bytes
    chosen: Ints
    """The generators of earlier rounds."""
    optimizer: OptimizerSettings
    state: OptimizerState
    layers: Layers | None = None
    """The order of the chosen generators. Without it, the new ones are appended."""
    last_gain: float = math.inf
    """By how much the round that has ended lowered the energy."""
    may_estimate: bool = False
    """Whether an estimate of the pool's gradient will do."""
    orbitals: RelaxedOrbitals | None = None
    """Those that belong to the `params`, if they relax."""


class Operate(Struct, frozen=True, tag=True):
    """Run the `operate` of a kind of job. Its vectors stay in memory for the next `Operate`."""

    kind: str
    step: int
    data: bytes
    vectors: tuple[str, ...]
    """The names under which psi, lam and any further vectors are loaded, digested and saved."""
    start: dict[str, StoredState] = {}
    """The vectors to load first. They must have been saved in one layout."""
    start_pass: int = 0
    """A sector is loaded in the layout that it has before this forward pass."""
    save_as: dict[str, str] = {}
    """The attempt name of each vector that is to be saved afterwards."""


Request: TypeAlias = Step | Evaluate | Prepare | RequestSeries | Probe | Grow | Operate


class Grown(Struct, frozen=True, eq=False):
    """The answer to `Grow`. With no `generators` the run has converged, and the rest is absent."""

    generators: Ints
    pool_gradient: float
    pool_gain: float
    is_last: bool = True
    plan: bytes = b""
    optimizer: OptimizerState | None = None
    weight: float = 0.0
    """The sizes of the Hamiltonian's terms together."""
    least_gain: float = 0.0
    """What the pool had to promise."""
    layers: Layers | None = None
    has_inserted: bool = False
    """The order of all generators, and whether a new one stands before an old one."""
    is_estimated: bool = False
    """Whether the pool's gradient is an estimate."""


WHOLE = "whole"
"""With half storage, the name under which ranks report the whole circuit's state as they saved it.
`PSI` is then the state before the last singles, and has no files."""


class StateOutline(NamedTuple):
    """How a vector lies on the ranks."""

    shape: Shape
    layout: Layout
    ownership: Ownership


class Outcome(Struct, frozen=True):
    """What all ranks agree on. Rank 0 reports it."""

    layout: Layout = ()
    """Of the state that the shard records describe."""
    phase: float = 0.0
    """The circuit's state is exp(i phase) times the one in the shards."""
    energy: float | None = None
    variance: float | None = None
    gradient: Floats | None = None
    gradient_norm: float | None = None
    gradient_sum: float | None = None
    """See `weighted_sum`."""
    norm: float = 1.0
    """The sum of squared amplitudes, which energies and gradients are divided by."""
    accepted: bool = True
    """False for a trial point that the optimizer rejected."""
    point: Floats | None = None
    """The step's, if the trial that was due lay outside an angle's domain and had to give way."""
    converged: bool = False
    stalled: bool = False
    answers: tuple[Answer, ...] = ()
    grown: Grown | None = None
    parts: tuple["Outcome", ...] = ()
    data: bytes = b""
    """The rest of the answer to `Operate`."""
    whole: StateOutline | None = None
    """Of the vector named `WHOLE`."""
    orbitals: RelaxedOrbitals | None = None
    """Those of the last accepted step, if they relax."""
    products: Floats | None = None
    """For each direction, its product with the metric's real part and with the imaginary one."""
    rounding_bound: float = 0.0
    """The most that the plan's grid has changed an amplitude, the energy or a derivative."""

    def after(self, move: "Move") -> "Outcome":
        """Add the optimizer's verdict on the evaluated point."""
        return replace(self, accepted=move.accepted, converged=move.converged, stalled=move.stalled)


class Report(Struct, frozen=True):
    """One rank's word that it completed a request."""

    rank: int
    bytes_sent: int
    seconds: dict[str, float]
    """By phase: forward, hamiltonian, backward, exchange, save, other."""
    shards: tuple[ShardRecord, ...] = ()
    optimizer: OptimizerState | None = None
    """This rank's block after the update. `even_bounds` gives the blocks."""
    outcome: Outcome | None = None
    points: tuple[int, ...] = ()
    """The hash of each point that it computed from, taken afterwards. See `points_of`."""
    vectors: dict[str, tuple[ShardRecord, ...]] = {}
    """In place of `shards`, those of each vector that an `Operate` named. See also `WHOLE`."""
    writer: str = ""
    """The node that wrote the files. The rank may have moved since."""
    wire_bytes: int = 0
    checksum: int = 0
    """Of all but the costs, taken before the rank's last checks. The leader compares it."""

    def with_checksum(self) -> "Report":
        return replace(self, checksum=hash_on_arrival(self._results))

    @property
    def is_intact(self) -> bool:
        return hash_of_value(self._results) == self.checksum

    @property
    def _results(self) -> "Report":
        return replace(self, bytes_sent=0, wire_bytes=0, seconds={}, checksum=0)


class CheckpointReply(Struct, frozen=True):
    """One rank's word that it has saved a checkpoint, or is ready to go on from one."""

    problem: str = ""
    """Why it could not."""
    file: CheckpointFile | None = None
    arrangement: str = ""
    attempts: tuple[str, ...] = ()
    request: Request | None = None
    """From rank 0 after a restore: the request that the ranks must now be sent."""
    may_pass: bool = False
    """Whether the problem is only that files could not be read just now."""


def saving_as(request: Request, attempts: dict[str, str]) -> Request:
    """Make a request save these vectors, each under its attempt name."""
    if not attempts:
        return request
    return replace(request, save_as=attempts if isinstance(request, Operate) else attempts[PSI])


def without_saves(request: Request) -> Request:
    if isinstance(request, Operate):
        return replace(request, save_as={})
    return replace(request, save_as=None) if isinstance(request, Step | Prepare) else request


def loss_of(request: Request) -> LossTerms:
    """Return the terms that a request measures, which by default are the energy alone."""
    return (isinstance(request, Step | Evaluate | Prepare) and request.loss) or LossTerms()


def points_of(request: Request) -> list[Floats]:
    """The parameters that a request names. A `Step` goes on from those that the ranks hold."""
    if isinstance(request, RequestSeries):
        return [each.params for each in request.requests]
    if isinstance(request, Prepare) and request.bra:
        return [request.params, request.bra.params]
    return [] if isinstance(request, Step | Probe | Operate) else [request.params]
