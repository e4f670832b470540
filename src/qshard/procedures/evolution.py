"""An evolution in time. Each step commits the row of observables at one time."""

from collections.abc import Generator, Sequence
from statistics import fmean
from typing import TYPE_CHECKING, Any

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from qshard import codec
from qshard.arrays import Floats
from qshard.errors import InputError
from qshard.procedures.procedure import (
    Actions,
    Ask,
    Commit,
    Doubt,
    JointAnswer,
    Procedure,
    ProcedureAction,
    Read,
    repair_events,
    saved_vector,
)
from qshard.procedures.repetition import UNSAVED_S, repeated
from qshard.rank.evolution_legs import Arrival, Leg, Reached
from qshard.rank.loss_terms import TargetState
from qshard.rank.requests import Operate, Outcome
from qshard.storage.advance import Advance
from qshard.storage.history import StoredAnswer
from qshard.storage.manifest import CIRCUIT_END, PSI, RunEntry
from qshard.storage.state import StoredState

if TYPE_CHECKING:
    from qshard.rank.state import LocalState

KIND = "evolve"
_PROOF_VECTOR, _START = "lam", "start"
_ACCURACY = 1e-10

_Reaching = Generator[ProcedureAction, Any, Reached]


class EvolutionSettings(Struct, frozen=True, eq=False):
    """A run's settings."""

    start: TargetState = field(name="start")
    times: Floats = field(name="times")
    names: tuple[str, ...] = field(name="names")
    """Of the problem's observables."""


class EvolutionRecord(Struct, frozen=True):
    """The run's own data in its log entry."""

    plan: str = field(name="plan", default="")
    """The hash of the plan that computed the rest. Under another, it counts as absent."""
    proof: int | None = field(name="proof", default=None)
    """The digest that the run's first machines got from H and a fixed random vector."""
    latest: Reached | None = field(name="latest", default=None)
    saved: Reached | None = field(name="saved", default=None)
    observed: bytes | None = field(name="observed", default=None)
    """The observables' means that those machines got in that random vector."""

    @classmethod
    def of(cls, entry: RunEntry) -> "EvolutionRecord":
        record = codec.decode(entry.data, cls) if entry.data else cls()
        return record if record.plan == entry.spec.plan else cls(entry.spec.plan)


class TimeEvolution(Procedure):
    """The job of `evolve`. New ranks make the start, load the saved state, and repeat the rest.

    Every leg runs from one of the given times to the next, so no save changes a bit.
    """

    command = "evolve"
    other_settings = (
        "another state, other times or other names. Give the same to go on with it, or evolve its "
        "last state in another --run"
    )
    loads_vectors = rehearses_hamiltonian = True

    @classmethod
    def targets_in(cls, settings: bytes) -> tuple[TargetState, ...]:
        return (codec.decode(settings, EvolutionSettings).start,)

    @classmethod
    def question_in(cls, settings: bytes) -> object:
        given = codec.decode(settings, EvolutionSettings)
        return given.start.vector, given.times.tobytes(), given.names

    @classmethod
    def total_steps(cls, settings: bytes, given: int) -> int:
        if given != len(codec.decode(settings, EvolutionSettings).times):
            raise InputError(
                "an evolution's steps are its times. To go further, evolve it in another --run"
            )
        return given

    @staticmethod
    def operate(state: "LocalState", data: bytes) -> Outcome:
        from qshard.rank.evolution import travel
        from qshard.rank.observed_noise import observe_noise

        leg = codec.decode(data, Leg)
        return observe_noise(state) if leg.observes and not leg.origin else travel(state, leg)

    def __post_init__(self) -> None:
        super().__post_init__()
        settings = codec.decode(self.entry.spec.settings, EvolutionSettings)
        self._times: list[float] = settings.times.tolist()
        self._has_observables = bool(settings.names)
        self.steps = min(self.steps, len(self._times))

    @property
    def energy(self) -> float | None:
        return recent[-1].energy if (recent := self.entry.steps.recent) else None

    @property
    def needs_ranks(self) -> bool:
        return super().needs_ranks or self._owes_its_state

    def proof(self, plan: bytes) -> Ask | None:
        return None if self._record.proof is None else self._ask_proof()

    def further_proofs(self, plan: bytes) -> list[Ask]:
        record, (start,), asks = self._record, self.targets, []
        if record.latest and not start.stored:
            request = replace(self._request(Leg(start)), vectors=(PSI, _PROOF_VECTOR, _START))
            digests = {_START: record.latest.start_digest}
            asks.append(Ask(request, (), digests, "the evolution's start", is_interlude=True))
        return asks + [self._ask_observables()] * (record.observed is not None)

    def later_asks(self, stops: Sequence[int]) -> list[Ask]:
        if not ((latest := self._record.latest) and self.has_steps_left):
            return []
        ask = self._ask_row(latest)
        return [ask._replace(saves=(PSI,)), ask] if self.save_state != "never" else [ask]

    def actions(self, stops: Sequence[int]) -> Actions:
        reached = self._record.latest
        if not (self.restored_ask and reached):
            if self._record.proof is None:
                proof = (yield self._ask_proof()).vectors[_PROOF_VECTOR].digest
                record = replace(self._record, proof=proof)
                if self._has_observables:
                    record = replace(record, observed=(yield self._ask_observables()).outcome.data)
                yield Commit(Advance(data=codec.encode(record)))
            reached = yield from self._catch_up()
        ask = self.restored_ask
        while self.has_steps_left:
            recent = self.entry.steps.recent
            is_due = self._is_save_due(recent[-1].seconds if recent else 0.0)
            saves = (PSI,) if is_due or self.saves_at(self.step + 1) else ()
            answer: JointAnswer = yield (ask := ask or self._ask_row(reached)._replace(saves=saves))
            arrival, energy = codec.decode(answer.outcome.data, Arrival), answer.outcome.energy
            assert energy is not None
            reached, state = arrival.reached, answer.vectors[PSI] if ask.saves else None
            advance = self._advance(self.step + 1, reached, state)
            yield Commit(replace(advance, answer=StoredAnswer("", energy, arrival.row)), True)
            if self._is_save_due():  # The stretch was longer than the last.
                yield from self._save(reached)
            ask = None
        if self._owes_its_state:
            yield from self._save(reached)

    @property
    def _record(self) -> EvolutionRecord:
        return EvolutionRecord.of(self.entry)

    @property
    def _owes_its_state(self) -> bool:
        is_saved = self.entry.saved and self.entry.saved.step == self.step
        return self.is_complete and self.save_state != "never" and not is_saved

    @property
    def _unsaved_s(self) -> float:
        """Estimate the work since the last save. The entry may hold only the latest steps of it."""
        saved = self.entry.saved.step if self.entry.saved else 0
        known = [each.seconds for each in self.entry.steps.recent if each.step > saved]
        return (self.step - saved) * fmean(known) if known else 0.0

    def _is_save_due(self, further_s: float = 0.0) -> bool:
        is_long = self._unsaved_s + further_s > UNSAVED_S
        return is_long and self.save_state != "never" and self.can_afford_a_save

    def _catch_up(self) -> _Reaching:
        """Bring new ranks to the last committed step, or to a repetition that takes its place."""
        latest = self._record.latest
        reached, is_trusted = yield from repeated(self._repeat, latest, self._ask_proof())
        if latest and not is_trusted:
            yield self._ask_leg(reached, reached.time)._replace(digests={PSI: latest.digest})
        if latest not in (None, reached):
            yield from self._require_last_row(reached)
        message = ""
        if self.files_are_damaged:
            message = f"the state of step {self.step} was computed and saved again"
        elif latest not in (None, reached):
            message = (
                f"the state of step {self.step} came out otherwise when tested machines repeated "
                "it, twice alike. The evolution goes on from the repetition"
            )
        is_due = self.save_state != "never" and self._unsaved_s > UNSAVED_S / 2
        if self.files_are_damaged or is_due:
            yield from self._save(reached, message)
        elif message:
            events = repair_events(message)
            yield Commit(replace(self._advance(self.step, reached, None), events=events))
        return reached

    def _require_last_row(self, reached: Reached) -> Actions:
        """Doubt the committed rows, unless the state that overrules the last one gives it too."""
        request = self._request(Leg(None, reached, reached.time, observes=True))
        outcome = (yield Ask(request, is_interlude=True)).outcome
        series = self.entry.answers
        last = (series.recent or (yield Read(lambda run: run.answers(series.length))))[-1]
        row, energy = codec.decode(outcome.data, Arrival).row, outcome.energy
        assert last.numbers is not None and row is not None and energy is not None
        known, found = np.append(last.numbers, last.value), np.append(row, energy)
        if not np.allclose(found, known, rtol=_ACCURACY, atol=_ACCURACY):
            yield Doubt(f"the row of step {self.step} is off by {abs(found - known).max():.1e}")

    def _repeat(self) -> _Reaching:
        (start,), done = self.targets, 0
        answer: JointAnswer = yield Ask(self._request(Leg(start)), is_interlude=True)
        reached = codec.decode(answer.outcome.data, Arrival).reached
        if (saved := self.entry.saved) and self._record.saved and not self.files_are_damaged:
            reached, done = (
                replace(self._record.saved, start_digest=reached.start_digest),
                saved.step,
            )
            request = self._request(Leg(None, reached, reached.time), {PSI: saved.state})
            yield Ask(request, digests={PSI: reached.digest}, is_interlude=True)
        for time in self._times[done : self.step]:
            answer = yield self._ask_leg(reached, time)
            reached = codec.decode(answer.outcome.data, Arrival).reached
        return reached

    def _save(self, reached: Reached, repair: str = "") -> Actions:
        ask = self._ask_leg(reached, reached.time)
        answer: JointAnswer = yield ask._replace(saves=(PSI,), digests={PSI: reached.digest})
        events = repair_events(repair)
        yield Commit(replace(self._advance(self.step, reached, answer.vectors[PSI]), events=events))

    def _advance(self, step: int, reached: Reached, state: StoredState | None) -> Advance:
        record = replace(self._record, latest=reached)
        if state is None:
            return Advance(data=codec.encode(record))
        vectors = {PSI: saved_vector(step, state)}
        return Advance(data=codec.encode(replace(record, saved=reached)), vectors=vectors)

    def _ask_proof(self) -> Ask:
        request = replace(self._request(Leg()), vectors=(PSI, _PROOF_VECTOR))
        digests = {} if (digest := self._record.proof) is None else {_PROOF_VECTOR: digest}
        return Ask(request, (), digests, "H times the evolution's test vector", is_interlude=True)

    def _ask_observables(self) -> Ask:
        request, subject = self._request(Leg(observes=True)), "the observables' test"
        return Ask(request, subject=subject, is_interlude=True, data=self._record.observed)

    def _ask_row(self, reached: Reached) -> Ask:
        request = self._request(Leg(None, reached, self._times[self.step], observes=True))
        return Ask(replace(request, step=self.step + 1))

    def _ask_leg(self, reached: Reached, time: float) -> Ask:
        request = self._request(Leg(None, reached, time))
        return Ask(request, subject=f"the state of step {self.step}", is_interlude=True)

    def _request(self, leg: Leg, start: dict[str, StoredState] | None = None) -> Operate:
        return Operate(KIND, self.step, codec.encode(leg), (PSI,), start or {}, CIRCUIT_END)
