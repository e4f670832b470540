"""What a kind of durable job provides, and the actions that it may ask its driver for."""

import math
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, ClassVar, Literal, NamedTuple, TypeAlias

import numpy as np

from qshard.arrays import Floats
from qshard.codec import content_hash
from qshard.model.relaxation import RelaxedOrbitals
from qshard.optimizers.settings import OptimizerSettings, needs_gradient
from qshard.optimizers.state import OptimizerState
from qshard.rank.loss_terms import TargetState
from qshard.rank.queries import Query
from qshard.rank.requests import Outcome, Request
from qshard.storage.advance import Advance
from qshard.storage.history import StoredEvent
from qshard.storage.manifest import RunEntry, SavedState
from qshard.storage.state import StoredState
from qshard.storage.view import RunView

if TYPE_CHECKING:  # It loads the kernels, which no leader or client needs.
    from qshard.rank.state import LocalState

_ACCURACY, _LAST_DIGITS = 1e-10, 1e-14


class Ask(NamedTuple):
    """Have every rank carry out a request. The reply is a `JointAnswer` that has been checked."""

    request: Request
    saves: tuple[str, ...] = ()
    """The vectors that are written to files."""
    digests: Mapping[str, int] = {}
    """Those that the vectors must have, because the ledger holds them already."""
    subject: str = "the saved state"
    """What an error calls the vectors."""
    held_point: Floats | None = None
    """The parameters that the ranks must compute from, if the request names none."""
    is_interlude: bool = False
    """Whether it comes between steps. Then it is not timed as one, and the same ranks do it."""
    energy: float | None = None
    gradient_sum: float | None = None
    data: bytes | None = None
    """Those that the outcome must have, because the ledger holds them already."""

    def mismatches(self, answer: "JointAnswer") -> Iterator[tuple[str, str]]:
        """Describe each known value that the answer contradicts, and what it has instead.

        Damage that is too small for any check may have changed the last digits of a committed
        energy or gradient. That must not make every later machine look faulty.
        """
        for name, digest in self.digests.items():
            if answer.vectors[name].digest != digest:
                yield f"digest {digest:016x}", f"{answer.vectors[name].digest:016x}"
        if self.data not in (None, data := answer.outcome.data):
            yield f"the hash {content_hash(self.data or b'')[:16]}", content_hash(data)[:16]
        size = abs(self.energy or 0.0) + abs(self.gradient_sum or 0.0)
        tolerance = max(_ACCURACY * min(size, 1.0), _LAST_DIGITS * size)
        for what, known, found in (
            ("the energy", self.energy, answer.outcome.energy),
            ("derivatives with the weighted sum", self.gradient_sum, answer.outcome.gradient_sum),
        ):
            if known is not None and (found is None or abs(found - known) > tolerance):
                yield f"{what} {known!r}", repr(found)


class JointAnswer(NamedTuple):
    """What the ranks have reported together."""

    outcome: Outcome
    vectors: dict[str, StoredState]
    optimizer_blocks: Sequence[OptimizerState] = ()


class Commit(NamedTuple):
    """Make an advance take effect. Afterwards the procedure's `entry` holds it."""

    advance: Advance
    is_step: bool = False
    """Whether the last answer's energy joins the history, and is told to clients."""
    following: Iterable[Ask] = ()
    """The asks that are expected next, on which ranks may start during the write.

    If another ask comes instead, these may have changed what the ranks hold.
    """
    is_work: bool = False
    """Whether it holds a result that an audit must repeat, though it is no step or milestone."""
    follows_an_audit: bool = False
    """Whether any audit that is owed must come first, since no later one could repeat that work."""


class Read(NamedTuple):
    """Read more of the run than its entry. The reply is what `reading` returns."""

    reading: Callable[[RunView], object]


class AwaitClient(NamedTuple):
    """Keep the ranks until a client has given the procedure more steps. The reply is if it has."""


class Overrule(NamedTuple):
    """Have a repetition with this hash take the last commit's place, or have other ranks try."""

    result: str


class Doubt(NamedTuple):
    """End the run, since such a repetition has shown that a committed result is wrong."""

    finding: str


ProcedureAction: TypeAlias = Ask | Commit | Read | AwaitClient | Overrule | Doubt
Actions: TypeAlias = Generator[ProcedureAction, Any, None]


def next_action(actions: Actions, reply: object) -> ProcedureAction | None:
    """Give a procedure the reply to its last action. Return None once it has reached its goal."""
    try:
        return actions.send(reply)
    except StopIteration:
        return None


@dataclass
class Procedure:
    """The decisions of one kind of job. It does no input or output, and handles no failure.

    Every new group of ranks gets new `actions`, which must give the same bits from any entry.
    """

    command: ClassVar[str]
    """The qshard command that starts such a run."""
    other_settings: ClassVar[str] = "other inputs: its settings differ. Choose another --run"
    """Ends the message that refuses a call whose settings ask another question than its run's."""
    needs_client: ClassVar[bool] = False
    """Whether its result is the answers to that command's queries, so that `resume` is refused."""
    loads_vectors: ClassVar[bool] = False
    """Whether it goes on from its stored vectors. It must also go on when they are lost."""
    keeps_intact_vectors: ClassVar[bool] = False
    """Whether its vectors are independent, so that damage costs only the `damaged_attempts`."""
    proves_a_sample: ClassVar[bool] = False
    """Whether its proof may lack a kernel that a rehearsal runs, and so cannot overrule that."""
    rehearses_hamiltonian: ClassVar[bool] = False
    """Whether a machine's rehearsal is one application of H, and no step of a training."""
    may_end_early: ClassVar[bool] = False
    """Whether it can reach its goal in fewer steps without having converged."""
    makes_plans: ClassVar[bool] = False
    """Whether its ranks are sent the problem, and plan it again."""

    entry: RunEntry
    """The committed record, which the driver keeps current."""
    steps: int
    save_state: Literal["final", "never"] | int = "never"
    repair_only: bool = False
    queries: tuple[Query, ...] = ()
    replanned_at: int = 0
    """Digests up to this step were made with other roundings."""
    files_are_damaged: bool = False
    damaged_attempts: frozenset[str | None] = frozenset()
    """Those whose files no copy could mend."""
    can_afford_a_save: bool = True
    """Whether enough has been computed since the last save to be worth another."""
    restored_ask: Ask | None = None
    """That of `later_asks` whose checkpoint the new ranks have loaded. It must come first."""

    def __post_init__(self) -> None:
        self.targets = self.targets_in(self.entry.spec.settings)
        """The driver keeps the files of those that other runs have stored current."""

    @classmethod
    def targets_in(cls, settings: bytes) -> tuple[TargetState, ...]:
        """List the further states that the ranks of a run with these settings make or load."""
        return ()

    @classmethod
    def question_in(cls, settings: bytes) -> object:
        """Give all of the settings that results depend on, and not where states' files are."""
        return settings

    @classmethod
    def total_steps(cls, settings: bytes, given: int) -> int:
        """Turn the steps that a user asks for into the run's goal, or refuse them."""
        return given

    @classmethod
    def needs_lam(cls, optimizer: OptimizerSettings | None) -> bool:
        """Tell whether the plan must be made for two vectors."""
        return optimizer is not None and needs_gradient(optimizer)

    @staticmethod
    def operate(state: "LocalState", data: bytes) -> Outcome:
        """Carry out this kind's `Operate` request. Every rank runs this on its own shards."""
        raise NotImplementedError

    @property
    def is_inside_next_ask(self) -> bool:
        return self.restored_ask is not None

    @property
    def step(self) -> int:
        return self.entry.steps.length

    @property
    def energy(self) -> float | None:
        """The energy of the run's result so far."""
        return self.entry.manifest.result.energy if self.entry.manifest else None

    @property
    def orbitals(self) -> RelaxedOrbitals | None:
        """The orbitals of the run's result so far, if they relax."""
        return self.entry.manifest.orbitals if self.entry.manifest else None

    @property
    def has_converged(self) -> bool:
        return bool(self.entry.manifest and self.entry.manifest.converged) and not self.has_stalled

    @property
    def has_stalled(self) -> bool:
        """Whether the run has ended in a search that failed."""
        return False

    @property
    def is_complete(self) -> bool:
        return self.step >= self.steps

    @property
    def has_steps_left(self) -> bool:
        return not (self.is_complete or self.repair_only)

    @property
    def needs_ranks(self) -> bool:
        return self.needs_client or self.files_are_damaged or self.has_steps_left

    @property
    def awaited_digests(self) -> Collection[int]:
        """The digests of its saved vectors that a repair under way will save again."""
        return ()

    @property
    def will_plan_again(self) -> bool:
        return self.makes_plans and self.has_steps_left

    @property
    def proof_plan(self) -> str:
        """The hash of the plan that `proof` needs."""
        return self.entry.spec.plan

    @property
    def own_rehearsal(self) -> tuple[Floats, float] | None:
        """The parameters and seconds of a rehearsal, if that is no step of a training."""
        if not self.rehearses_hamiltonian:
            return None
        recent = self.entry.steps.recent
        seconds = recent[-1].phase_seconds.get("hamiltonian", 0.0) if recent else math.inf
        return self.entry.spec.initial_params, seconds

    def proof(self, plan: bytes) -> Ask | None:
        """Choose committed work that a machine must reproduce before it is trusted with more."""
        return None

    def further_proofs(self, plan: bytes) -> list[Ask]:
        """List the work that `proof` lacks. Only other machines than its own need repeat it."""
        return []

    def next_ask(self) -> Ask | None:
        """Name the ask that follows `entry`, if new ranks must first do other work to reach it.

        With a checkpoint of it they need not. Its request must tell which vectors it is about.
        """
        return None

    def later_asks(self, stops: Sequence[int]) -> list[Ask]:
        """List the asks whose checkpoint lets new ranks skip all that leads up to them."""
        return [ask] if (ask := self.next_ask()) else []

    def actions(self, stops: Sequence[int]) -> Actions:
        """Go on from `entry` to the goal, on ranks that hold nothing yet.

        `stops` are the forward passes before which a state can be saved, and last their number.
        """
        raise NotImplementedError

    def put_off_save(self, advance: Advance) -> Advance | None:
        """Take the new files out of an advance, and have the next `actions` save them again.

        None if the advance cannot do without them.
        """
        return None

    def saves_at(self, step: int) -> bool:
        """Tell whether the goal asks for this step's vectors to be saved."""
        if isinstance(self.save_state, int) and step % self.save_state == 0:
            return True
        return step == self.steps and self.save_state != "never"


def repair_events(message: str) -> tuple[StoredEvent, ...]:
    """Make a commit's events for a repair, or none if the message is empty."""
    return (StoredEvent("repaired", message),) if message else ()


def saved_vector(step: int, state: StoredState) -> SavedState:
    """Describe a saved vector that no circuit's parameters give."""
    return SavedState(step, np.zeros(0), state)
