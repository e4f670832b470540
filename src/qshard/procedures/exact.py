"""The search for exact eigenstates. Each step is one application of H."""

from collections.abc import Sequence
from typing import TYPE_CHECKING

from msgspec import Struct, field

from qshard import codec
from qshard.procedures.procedure import Actions, Ask, Commit, JointAnswer, Procedure
from qshard.rank.eigen.progress import Application, Eigenvalue, SearchProgress, vector_name
from qshard.rank.requests import Operate, Outcome
from qshard.storage.advance import Advance
from qshard.storage.history import StoredEvent
from qshard.storage.manifest import CIRCUIT_END, RunEntry, SavedState
from qshard.storage.state import StoredState
from qshard.units import UNLIMITED_STEPS

if TYPE_CHECKING:  # It loads the kernels, which no leader or client needs.
    from qshard.rank.state import LocalState

KIND = "exact"
ONLY_UNASKED = UNLIMITED_STEPS
"""The `save_state` of a search that saves its vectors now and then, but not its states."""
_UNSAVED_S, _WORK_PER_SAVE = 600.0, 20.0
"""Vectors are saved unasked after so much work, and so many times as much as the last save took."""
_REPEATED_S = 30.0
"""They are also saved once a failure has made the ranks repeat this much."""


class SearchRecord(Struct, frozen=True):
    """The run's own data in its log entry."""

    plan: str = field(name="plan", default="")
    """The hash of the plan that computed it. With another, the search begins again."""
    latest: SearchProgress = field(name="latest", default_factory=SearchProgress)
    saved: SearchProgress = field(name="saved", default_factory=SearchProgress)
    """That to which the entry's vectors belong."""

    @classmethod
    def of(cls, entry: RunEntry) -> "SearchRecord":
        record = codec.decode(entry.data, cls) if entry.data else cls()
        return record if record.plan == entry.spec.plan else cls()


def stored_states(entry: RunEntry) -> list[StoredState]:
    """List a search's states, lowest first. There are none until it has found and saved them."""
    record = SearchRecord.of(entry)
    if record.saved.applications < record.latest.applications or not record.latest.is_finished:
        return []
    return [
        entry.vectors[name].state
        for name in map(vector_name, record.latest.slots)
        if name in entry.vectors
    ]


class ExactSearch(Procedure):
    """The job of `qshard exact`.

    Every step commits the solver's numbers and its vectors' digests. New ranks load the last saved
    vectors, repeat the steps since, and must arrive at those digests.
    """

    command = "exact"
    loads_vectors = True

    @staticmethod
    def operate(state: "LocalState", data: bytes) -> Outcome:
        from qshard.rank.eigen.search import take_step

        return take_step(state, codec.decode(data, Application)) if data else Outcome()

    @property
    def roots(self) -> list[Eigenvalue]:
        """The states that have been found, and then the estimate of the next that is wanted."""
        latest, count = (
            SearchRecord.of(self.entry).latest,
            codec.decode(self.entry.spec.settings, int),
        )
        sought = [latest.estimate] if latest.attempt and latest.estimate else []
        return [*latest.roots, *sought][:count]

    @property
    def energy(self) -> float | None:
        return min((root.energy for root in self.roots), default=None)

    @property
    def has_converged(self) -> bool:
        return SearchRecord.of(self.entry).latest.is_finished

    @property
    def is_complete(self) -> bool:
        return super().is_complete or self._is_enough(SearchRecord.of(self.entry).latest)

    @property
    def needs_ranks(self) -> bool:
        return super().needs_ranks or self._has_unsaved_states

    def next_ask(self) -> Ask | None:
        latest = SearchRecord.of(self.entry).latest
        return self._ask_step(latest, self.step + 1) if self.has_steps_left else None

    def actions(self, stops: Sequence[int]) -> Actions:
        record = SearchRecord.of(self.entry)
        latest, saved = record.latest, record.saved
        if is_lost := self.files_are_damaged or len(self.entry.vectors) < len(saved.digests):
            saved = SearchProgress()
        interval_s = 0.0  # After a saved position, the stored vectors may be gone.
        if not self.is_inside_next_ask:
            interval_s = _UNSAVED_S
            yield from self._catch_up(saved, latest)
            if is_lost:
                message = f"the vectors of step {self.step} were computed and saved again"
                yield from self._save(saved := latest, (StoredEvent("repaired", message),))
            elif self._has_unsaved_states or self._has_worked(saved, latest, _REPEATED_S):
                yield from self._save(saved := latest)
        while self.has_steps_left:
            answer: JointAnswer = yield self._ask_step(latest, self.step + 1)
            follows_a_save = latest is saved and bool(saved.digests)
            latest = codec.decode(answer.outcome.data, SearchProgress)
            is_due = self.saves_at(self.step + 1) or self._has_worked(saved, latest, interval_s)
            if latest.is_finished:
                is_due = self._wants_states or not latest.digests
            is_last = self._is_enough(latest) or self.step + 1 >= self.steps
            following = [] if is_due or is_last else [self._ask_step(latest, self.step + 2)]
            yield Commit(Advance(data=self._encoded(latest, saved)), True, following)
            if follows_a_save:  # Its time is part of this step's.
                save_s = self.entry.steps.recent[-1].seconds - self._step_s
                interval_s = max(_UNSAVED_S, _WORK_PER_SAVE * save_s)
            if is_due:
                yield from self._save(saved := latest)

    @property
    def _wants_states(self) -> bool:
        return self.save_state not in ("never", ONLY_UNASKED)

    @property
    def _step_s(self) -> float:
        """The time that the ranks spent on the last step."""
        return sum(sum(step.phase_seconds.values()) for step in self.entry.steps.recent[-1:])

    def _has_worked(self, saved: SearchProgress, latest: SearchProgress, seconds: float) -> bool:
        """Tell whether the steps since a save have taken so long, and the next may be made."""
        steps = latest.applications - saved.applications
        return self.save_state != "never" and steps * self._step_s > seconds

    @property
    def _has_unsaved_states(self) -> bool:
        latest = SearchRecord.of(self.entry).latest
        has_states = latest.is_finished and bool(latest.slots)
        return has_states and self._wants_states and not stored_states(self.entry)

    def _is_enough(self, progress: SearchProgress) -> bool:
        """Tell whether the search has ended, and has made its states if they are to be saved."""
        return progress.is_finished and (bool(progress.slots) or not self._wants_states)

    def _catch_up(self, saved: SearchProgress, latest: SearchProgress) -> Actions:
        """Bring new ranks from the saved vectors to those of the last committed step."""
        if saved.digests:
            start = {name: vector.state for name, vector in self.entry.vectors.items()}
            yield self._ask_about_vectors(saved, start)
        progress = saved
        while progress.applications < latest.applications:
            step = self.step + 1 + progress.applications - latest.applications
            answer: JointAnswer = yield self._ask_step(progress, step)._replace(is_interlude=True)
            progress = codec.decode(answer.outcome.data, SearchProgress)
        if progress is not saved and latest.digests:
            yield self._ask_about_vectors(latest, {})

    def _ask_step(self, progress: SearchProgress, step: int) -> Ask:
        data = codec.encode(Application(progress, self.entry.spec.initial_params))
        return Ask(Operate(KIND, step, data, (vector_name(0),)))

    def _ask_about_vectors(self, progress: SearchProgress, start: dict[str, StoredState]) -> Ask:
        """Ask the ranks to show that they hold the vectors of this progress."""
        names = tuple(map(vector_name, range(max(progress.digests) + 1)))
        digests = {names[slot]: digest for slot, digest in progress.digests.items()}
        request = Operate(KIND, self.step, b"", names, start, CIRCUIT_END)
        return Ask(request, (), digests, f"a vector of step {self.step}", is_interlude=True)

    def _save(self, progress: SearchProgress, events: tuple[StoredEvent, ...] = ()) -> Actions:
        vectors = {}
        if progress.digests:
            ask = self._ask_about_vectors(progress, {})
            answer: JointAnswer = yield ask._replace(saves=tuple(ask.digests))
            params = self.entry.spec.initial_params[:0]
            vectors = {
                name: SavedState(self.step, params, answer.vectors[name]) for name in ask.digests
            }
        yield Commit(
            Advance(data=self._encoded(progress, progress), vectors=vectors, events=events)
        )

    def _encoded(self, latest: SearchProgress, saved: SearchProgress) -> bytes:
        return codec.encode(SearchRecord(self.entry.spec.plan, latest, saved))
