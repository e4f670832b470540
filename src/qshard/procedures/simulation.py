"""A forward pass that saves its state between stages, and goes on from there."""

from collections.abc import Sequence

from msgspec import Struct, field
from msgspec.structs import replace

from qshard import codec
from qshard.arrays import Floats
from qshard.procedures.procedure import Actions, Ask, Commit, JointAnswer, Procedure
from qshard.rank.loss_terms import StoredVector, TargetState
from qshard.rank.requests import Prepare
from qshard.storage.advance import Advance
from qshard.storage.history import StoredEvent
from qshard.storage.manifest import CIRCUIT_END, PSI, SavedState
from qshard.storage.state import StoredState


class Trial(Struct, frozen=True):
    """A simulation's data: what its first machines got from the trial stage of a plan."""

    plan: str = field(name="plan")
    digest: int = field(name="digest")


class StagedSimulation(Procedure):
    """The job of `simulate --run`. Its milestone is the number of passes that are saved."""

    command = "simulate"
    other_settings = "another start. Give the same to go on with it, or choose another --run"
    needs_client = loads_vectors = proves_a_sample = True

    @classmethod
    def targets_in(cls, settings: bytes) -> tuple[TargetState, ...]:
        """The settings are the state on which the circuit acts, if that is a stored one."""
        return (codec.decode(settings, TargetState),) if settings else ()

    @classmethod
    def question_in(cls, settings: bytes) -> object:
        return codec.decode(settings, TargetState).vector

    @property
    def _origin(self) -> StoredVector | None:
        return self.targets[0].stored if self.targets else None

    @property
    def is_complete(self) -> bool:
        return self.entry.milestone == CIRCUIT_END

    @property
    def needs_ranks(self) -> bool:
        return self.files_are_damaged or not self.repair_only

    @property
    def own_rehearsal(self) -> tuple[Floats, float] | None:
        return self.entry.spec.initial_params, 0.0  # It has only a few passes.

    def proof(self, plan: bytes) -> Ask | None:
        if self.is_complete and not self.entry.audit.is_owed:
            return None
        if trial := self._trial:
            return self._ask_trial({PSI: trial.digest})
        if self.is_complete and (saved := self.entry.saved):  # It has only one stage.
            request = Prepare(saved.params, stored=self._origin)
            return Ask(request, (), {PSI: saved.state.digest}, is_interlude=True)
        return None

    def later_asks(self, stops: Sequence[int]) -> list[Ask]:
        done = self._passes_saved(stops)
        ends = _stages_after(done, stops)
        stages = zip([done, *filter(None, ends)], ends, strict=True) if done < stops[-1] else ()
        return [self._ask(first, stop, None, self._may_save_at(stop)) for first, stop in stages]

    def actions(self, stops: Sequence[int]) -> Actions:
        params, end, done = self.entry.spec.initial_params, stops[-1], self._passes_saved(stops)
        start = self.entry.saved.state if self.entry.saved and not self.files_are_damaged else None
        if restored := self.restored_ask:
            assert isinstance(restored.request, Prepare)
            done, start = restored.request.start_pass, None
        is_finished = start is not None and done == end
        if len(stops) > 1 and not (self._trial or restored or self.is_complete):
            digest = (yield self._ask_trial({})).vectors[PSI].digest
            yield Commit(Advance(data=codec.encode(Trial(self.entry.spec.plan, digest))))
        for stop in _stages_after(done, stops):
            is_last = self._ends_at(stop)
            is_due = is_last or (self.can_afford_a_save and self._may_save_at(stop))
            is_saved = is_due and not is_finished
            ask = restored or self._ask(done, stop, start, is_saved)
            answer: JointAnswer = yield ask
            if ask.saves:
                vectors = {PSI: SavedState(0, params, answer.vectors[PSI], stop)}
                events = (StoredEvent("repaired", "the state was computed and saved again"),)
                told = events if self.repair_only else ()
                yield Commit(Advance(milestone=stop or CIRCUIT_END, vectors=vectors, events=told))
            if is_last:
                return
            done, start, restored = stop or end, None, None

    def _ends_at(self, stop: int | None) -> bool:
        """Tell whether a stage is the last. A repair goes only as far as the saved state."""
        return stop is None or (self.repair_only and stop >= self.entry.milestone)

    def _may_save_at(self, stop: int | None) -> bool:
        """A repair keeps the state's digest in the ledger until it has reproduced that."""
        return self._ends_at(stop) or not self.repair_only

    @property
    def _trial(self) -> Trial | None:
        trial = codec.decode(self.entry.data, Trial) if self.entry.data else None
        return trial if trial and trial.plan == self.entry.spec.plan else None

    def _ask_trial(self, digests: dict[str, int]) -> Ask:
        request = Prepare(self.entry.spec.initial_params, repeats="stage")
        return Ask(request, digests=digests, subject="the trial stage's state", is_interlude=True)

    def _passes_saved(self, stops: Sequence[int]) -> int:
        has_files = self.entry.saved and not self.files_are_damaged
        return min(self.entry.milestone, stops[-1]) if has_files else 0

    def _ask(self, done: int, stop: int | None, start: StoredState | None, is_saved: bool) -> Ask:
        params, old = self.entry.spec.initial_params, self.entry.saved
        queries = self.queries if stop is None else ()
        request = Prepare(params, queries=queries, start_pass=done, start=start, stop_pass=stop)
        return Ask(
            request if done else replace(request, stored=self._origin),
            saves=(PSI,) if is_saved else (),
            digests={PSI: old.state.digest} if old and old.passes_done == stop else {},
        )


def _stages_after(done: int, stops: Sequence[int]) -> list[int | None]:
    """List the passes at which the remaining stages stop. None is the circuit's end."""
    return [*(stop for stop in stops[:-1] if stop > done), None]
