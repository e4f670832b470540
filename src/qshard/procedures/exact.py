"""The search for exact eigenstates. Each step applies H once, or moves the orbitals."""

from collections.abc import Collection, Generator, Sequence
from typing import TYPE_CHECKING, Any, TypeAlias

from msgspec import UNSET, Struct, UnsetType, field
from msgspec.structs import replace

from qshard import codec
from qshard.model.relaxation import PackedIntegrals, RelaxedOrbitals
from qshard.procedures.procedure import (
    Actions,
    Ask,
    Commit,
    JointAnswer,
    Procedure,
    ProcedureAction,
    Read,
    repair_events,
    saved_vector,
)
from qshard.procedures.repetition import repeated
from qshard.procedures.training import split_problem
from qshard.rank.eigen.progress import Application, Eigenvalue, SearchProgress, vector_name
from qshard.rank.requests import Operate, Outcome
from qshard.storage.advance import Advance
from qshard.storage.history import StoredEvent
from qshard.storage.manifest import CIRCUIT_END, RunEntry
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
_FIRST_REPEATED_S = 5.0
"""On the way they are saved after this much, and then after twice as much each time."""
_PROOF_VECTOR = vector_name(1)

_Reaching: TypeAlias = Generator[ProcedureAction, Any, SearchProgress]


class SearchRecord(Struct, frozen=True):
    """The run's own data in its log entry."""

    plan: str = field(name="plan", default="")
    """The hash of the plan that computed it. With another, the search begins again."""
    latest: SearchProgress = field(name="latest", default_factory=SearchProgress)
    saved: SearchProgress = field(name="saved", default_factory=SearchProgress)
    """That to which the entry's vectors belong."""
    proof: int | None = field(name="proof", default=None)
    """The digest that the run's first machines got from H and a fixed random vector."""
    bound: Eigenvalue | UnsetType | None = field(name="bound", default=UNSET)
    """On the state that `latest` seeks, once the penalty was measured. None if it is another."""
    polishes: bool = field(name="polishes", default=False)
    """As in `Application`. Searches that releases up to 0.4.0 began do not, and keep their bits."""
    is_provisional: bool = field(name="is_provisional", default=False)
    """Whether the vectors are from a repetition that has not yet reached `latest`'s digests."""

    @classmethod
    def of(cls, entry: RunEntry) -> "SearchRecord":
        record = codec.decode(entry.data, cls) if entry.data else cls()
        return record if record.plan == entry.spec.plan else cls()


def _may_be_unwanted(progress: SearchProgress) -> bool:
    """Tell whether the search has an estimate that a penalty may be part of."""
    if progress.warm_estimate and not progress.roots:
        return True
    return bool(progress.attempt and progress.attempt.penalty_weight)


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
    vectors, repeat the steps since, and must arrive at those digests. New machines must first
    reproduce the proof.
    """

    command = "exact"
    loads_vectors = rehearses_hamiltonian = True
    _integrals: PackedIntegrals | None = None
    """Over all orbitals, if they relax."""
    _is_saving = False
    """A step is committed before its save, which new ranks must make if it fails."""

    @staticmethod
    def operate(state: "LocalState", data: bytes) -> Outcome:
        from qshard.rank.eigen.estimates import check_estimates
        from qshard.rank.eigen.search import take_step

        if not data:
            return Outcome()
        request = codec.decode(data, Application)
        return (check_estimates if request.is_check else take_step)(state, request)

    @property
    def roots(self) -> list[Eigenvalue]:
        """The states that have been found, and then any upper bound on the next that is wanted."""
        record, count = SearchRecord.of(self.entry), codec.decode(self.entry.spec.settings, int)
        latest = record.latest
        estimate = latest.estimate if latest.attempt else None
        sought = record.bound if _may_be_unwanted(latest) else estimate
        return [*latest.roots, *([sought] if isinstance(sought, Eigenvalue) else [])][:count]

    @property
    def energy(self) -> float | None:
        last = SearchRecord.of(self.entry).latest.round
        earlier = last.energy if last and last.number else None
        return min((root.energy for root in self.roots), default=earlier)

    @property
    def orbitals(self) -> RelaxedOrbitals | None:
        last = SearchRecord.of(self.entry).latest.round
        return last.orbitals if last else None

    @property
    def has_converged(self) -> bool:
        return SearchRecord.of(self.entry).latest.is_finished

    @property
    def is_complete(self) -> bool:
        return super().is_complete or self._is_enough(SearchRecord.of(self.entry).latest)

    @property
    def needs_ranks(self) -> bool:
        is_due = self._has_unsaved_states or self._lacks_its_bound
        return super().needs_ranks or is_due or SearchRecord.of(self.entry).is_provisional

    @property
    def awaited_digests(self) -> Collection[int]:
        record = SearchRecord.of(self.entry)
        is_awaited = record.is_provisional and record.latest.is_finished
        return record.latest.digests.values() if is_awaited else ()

    def proof(self, plan: bytes) -> Ask | None:
        return None if SearchRecord.of(self.entry).proof is None else self._ask_proof()

    def next_ask(self) -> Ask | None:
        latest = SearchRecord.of(self.entry).latest
        can_ask = self.has_steps_left and (self._integrals or not self._awaits_orbitals(latest))
        return self._ask_step(latest, self.step + 1) if can_ask else None

    def actions(self, stops: Sequence[int]) -> Actions:
        record = SearchRecord.of(self.entry)
        latest, saved = record.latest, record.saved
        if self.entry.spec.relaxes and not self._integrals:
            self._integrals = (yield Read(split_problem)).integrals
        if is_lost := self.files_are_damaged or len(self.entry.vectors) < len(saved.digests):
            saved = SearchProgress()
        interval_s = 0.0  # After a checkpoint, the stored vectors may be gone.
        if not self.is_inside_next_ask:
            interval_s = _UNSAVED_S
            if record.proof is None:
                proof = (yield self._ask_proof()).vectors[_PROOF_VECTOR].digest
                record = replace(
                    record, plan=self.entry.spec.plan, proof=proof, polishes=not latest.applications
                )
                yield Commit(Advance(data=codec.encode(record)))
            reached = yield from self._catch_up(saved, latest)
            is_provisional = SearchRecord.of(self.entry).is_provisional
            if reached is not latest:
                message = (
                    f"the steps up to {self.step} came out otherwise when tested machines repeated "
                    "them, twice alike. The search goes on from the repetition"
                )
                events, latest = repair_events(message), reached
                if self.save_state == "never" and not is_provisional:
                    yield Commit(Advance(data=self._encoded(latest, saved), events=events))
                else:
                    yield from self._save(saved := latest, events)
            elif is_lost:
                message = f"the vectors of step {self.step} were computed and saved again"
                yield from self._save(saved := latest, repair_events(message))
            elif (
                is_provisional
                or self._has_unsaved_states
                or self._has_worked(saved, latest, _REPEATED_S)
            ):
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
                self._is_saving = True
                yield from self._save(saved := latest)
        if self._lacks_its_bound:
            yield from self._check_estimates(latest)
            if self.has_steps_left:  # More were asked for meanwhile, and the vectors are lost.
                self.restored_ask = None
                yield from self.actions(stops)

    @property
    def _lacks_its_bound(self) -> bool:
        """Whether the search ends on an estimate that may be one of another spin or momentum."""
        record = SearchRecord.of(self.entry)
        is_unmeasured = record.bound is UNSET and _may_be_unwanted(record.latest)
        return is_unmeasured and self.is_complete and not self.repair_only

    def _check_estimates(self, latest: SearchProgress) -> Actions:
        data = codec.encode(Application(latest, self.entry.spec.initial_params, is_check=True))
        request = Operate(KIND, self.step, data, (vector_name(0),))
        answer: JointAnswer = yield Ask(request, is_interlude=True)
        bounds = codec.decode(answer.outcome.data, list[Eigenvalue])
        record = replace(SearchRecord.of(self.entry), bound=bounds[0] if bounds else None)
        yield Commit(Advance(data=codec.encode(record)))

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
        is_owed = self._is_saving and self.save_state != "never"
        return is_owed or (has_states and self._wants_states and not stored_states(self.entry))

    def _is_enough(self, progress: SearchProgress) -> bool:
        """Tell whether the search has ended, and has made its states if they are to be saved."""
        return progress.is_finished and (bool(progress.slots) or not self._wants_states)

    def _catch_up(self, saved: SearchProgress, latest: SearchProgress) -> _Reaching:
        """Bring new ranks from the saved vectors to the last committed step, and return `latest`.

        A repetition that overrules it is returned instead. Damage may also be in provisional
        vectors, so no second repetition starts from those.
        """
        starts: list[SearchProgress] = []

        def repeat() -> Generator[ProcedureAction, Any, bytes]:
            is_doubtful = starts and SearchRecord.of(self.entry).is_provisional
            starts.append(SearchProgress() if is_doubtful else saved)
            return codec.encode((yield from self._repeat(starts[-1], latest)))

        committed = codec.encode(latest)
        found, is_trusted = yield from repeated(repeat, committed, self._ask_proof())
        if is_trusted and found != committed:
            return codec.decode(found, SearchProgress)
        if found != codec.encode(starts[-1]) and latest.digests:
            yield self._ask_about_vectors(latest, {})
        return latest

    def _repeat(self, saved: SearchProgress, latest: SearchProgress) -> _Reaching:
        """Repeat the steps between the two. Saves on the way let it get through frequent losses."""
        if saved.digests:
            start = {name: vector.state for name, vector in self.entry.vectors.items()}
            yield self._ask_about_vectors(saved, start)
        progress, until, interval_s = saved, latest.applications, _FIRST_REPEATED_S
        while progress.applications < until and not (progress.is_finished and progress.slots):
            step = self.step + progress.applications - until
            is_due = self.saves_at(step) or self._has_worked(saved, progress, interval_s)
            if is_due and progress is not saved and progress.digests and self.can_afford_a_save:
                yield from self._save(saved := progress, latest=latest)
                interval_s = min(2 * interval_s, _UNSAVED_S)
            answer: JointAnswer = yield self._ask_step(progress, step + 1)._replace(
                is_interlude=True
            )
            progress = codec.decode(answer.outcome.data, SearchProgress)
        return progress

    def _ask_proof(self) -> Ask:
        data = codec.encode(Application(SearchProgress(), self.entry.spec.initial_params, True))
        request = Operate(KIND, self.step, data, (vector_name(0), _PROOF_VECTOR))
        digest = SearchRecord.of(self.entry).proof
        digests = {} if digest is None else {_PROOF_VECTOR: digest}
        return Ask(request, (), digests, "H times the search's test vector", is_interlude=True)

    def _ask_step(self, progress: SearchProgress, step: int) -> Ask:
        record, params = SearchRecord.of(self.entry), self.entry.spec.initial_params
        integrals = self._integrals if self._awaits_orbitals(progress) else None
        request = Application(progress, params, polishes=record.polishes, integrals=integrals)
        return Ask(Operate(KIND, step, codec.encode(request), (vector_name(0),)))

    def _awaits_orbitals(self, progress: SearchProgress) -> bool:
        spec = self.entry.spec
        return spec.relaxes and progress.awaits_orbitals(codec.decode(spec.settings, int))

    def _ask_about_vectors(self, progress: SearchProgress, start: dict[str, StoredState]) -> Ask:
        """Ask the ranks to show that they hold the vectors of this progress."""
        names = tuple(map(vector_name, range(max(progress.digests) + 1)))
        digests = {names[slot]: digest for slot, digest in progress.digests.items()}
        request = Operate(KIND, self.step, b"", names, start, CIRCUIT_END)
        return Ask(request, (), digests, f"a vector of step {self.step}", is_interlude=True)

    def _save(
        self,
        progress: SearchProgress,
        events: tuple[StoredEvent, ...] = (),
        latest: SearchProgress | None = None,
    ) -> Actions:
        """Save the ranks' vectors. They are provisional if the search has got to a `latest`."""
        vectors, record = {}, SearchRecord.of(self.entry)
        if progress.digests:
            ask = self._ask_about_vectors(progress, {})
            answer: JointAnswer = yield ask._replace(saves=tuple(ask.digests))
            step = self.step + progress.applications - (latest or progress).applications
            vectors = {name: saved_vector(step, answer.vectors[name]) for name in ask.digests}
        if latest:
            data = codec.encode(replace(record, saved=progress, is_provisional=True))
        else:
            data = self._encoded(progress, progress)
        yield Commit(Advance(data=data, vectors=vectors, events=events))
        self._is_saving &= bool(latest)

    def _encoded(self, latest: SearchProgress, saved: SearchProgress) -> bytes:
        record = replace(SearchRecord.of(self.entry), plan=self.entry.spec.plan, bound=UNSET)
        return codec.encode(replace(record, latest=latest, saved=saved, is_provisional=False))
