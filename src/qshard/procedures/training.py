"""Training: one committed step after another. Amplitudes are computed again, and never loaded."""

from collections.abc import Generator, Sequence
from typing import Any, NamedTuple

from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from qshard import codec
from qshard.arrays import Floats
from qshard.model.problem import Problem
from qshard.model.relaxation import OrbitalStart, PackedIntegrals
from qshard.optimizers.retired import ended_without_evidence
from qshard.optimizers.state import join_blocks
from qshard.procedures.procedure import (
    Actions,
    Ask,
    Commit,
    JointAnswer,
    Procedure,
    Read,
    repair_events,
)
from qshard.rank.loss_terms import LossTerms, TargetState
from qshard.rank.requests import WHOLE, Grow, Prepare, Step
from qshard.state.ownership import even_bounds
from qshard.storage.advance import Advance
from qshard.storage.history import StoredEvent
from qshard.storage.manifest import PSI, Manifest, Point, SavedState
from qshard.storage.state import StoredState
from qshard.storage.view import RunView

_LEFT_START = (
    "The start is stationary, and may be a saddle or a maximum. So training goes on from a fixed "
    "point beside it, where no angle differs by more than 0.1"
)


class SplitProblem(NamedTuple):
    """A run's encoded problem, and apart from it the integrals over all orbitals, if it has any."""

    encoded: bytes
    integrals: PackedIntegrals | None = None


def split_problem(run: RunView) -> SplitProblem:
    """Read a run's problem."""
    encoded = run.blob(run.spec.problem)
    if not run.spec.relaxes:
        return SplitProblem(encoded)
    problem = codec.decode(encoded, Problem)
    assert problem.orbital_space
    rest = replace(problem, orbital_space=replace(problem.orbital_space, integrals=None))
    return SplitProblem(codec.encode(rest), problem.orbital_space.integrals)


class Training(Procedure):
    """The job of `train` and `solve` for a fixed circuit. Its data is the entry's manifest."""

    command = "train or solve"
    other_settings = (
        "other weights or states in its loss, or another start. Give the same ones to go on with "
        "it, or choose another --run, with --warm-start for this one's parameters"
    )
    _ranks_hold_optimizer = False
    _put_off_step = 0
    _relaxing_problem: SplitProblem | None = None

    @classmethod
    def targets_in(cls, settings: bytes) -> tuple[TargetState, ...]:
        """The settings are the terms of a loss, if that is not the energy."""
        return codec.decode(settings, LossTerms).targets if settings else ()

    @classmethod
    def question_in(cls, settings: bytes) -> object:
        """The phase of a start is in the problem."""
        return codec.decode(settings, LossTerms).key

    @property
    def _loss(self) -> LossTerms | UnsetType:
        if not (settings := self.entry.spec.settings):
            return UNSET
        return replace(codec.decode(settings, LossTerms), targets=self.targets)

    @property
    def has_stalled(self) -> bool:
        if not ((manifest := self.entry.manifest) and self._is_circuit_final):
            return False
        state = manifest.optimizer
        return state.stalled or (manifest.converged and ended_without_evidence(state))

    @property
    def is_complete(self) -> bool:
        has_converged = bool(self.entry.manifest and self.entry.manifest.converged)
        return super().is_complete or has_converged or self.has_stalled

    @property
    def needs_ranks(self) -> bool:
        return super().needs_ranks or self._unsaved_result is not None

    def proof(self, plan: bytes) -> Ask | None:
        is_needed = self.has_steps_left or self.makes_plans or self.entry.audit.is_owed
        if not ((last := self.entry.manifest) and is_needed):
            return None  # What is left to compute is itself compared with a digest.
        if last.step <= self._plan_step:
            return self._again(Prepare(last.params), last.step, last.state.digest)
        return self._repetition(last, len(last.params), self._plan_step)

    def actions(self, stops: Sequence[int]) -> Actions:
        self._ranks_hold_optimizer = False
        yield from self._catch_up_on_save()
        yield from self._repair_saved()
        while self.has_steps_left:
            yield from self._advance()
        yield from self._save_result()

    def put_off_save(self, advance: Advance) -> Advance | None:
        if not (manifest := advance.manifest):
            return None
        self._put_off_step = manifest.step
        manifest = replace(manifest, state=_without_files(manifest.state))
        return replace(advance, manifest=manifest, vectors=None)

    def _catch_up_on_save(self) -> Actions:
        """Make the last step's save if it was put off. `_save_result` makes the final one."""
        last, saved = self.entry.manifest, self.entry.saved
        is_due = (
            self._put_off_step == self.step and self.has_steps_left and self.saves_at(self.step)
        )
        if last and is_due and not (saved and saved.step == last.step):
            yield from self._store(last.step, last.params, last.state.digest)
        self._put_off_step = 0

    def _repair_saved(self) -> Actions:
        if self.files_are_damaged and (saved := self.entry.saved):
            message = f"the state of step {saved.step} was computed and saved again"
            name = WHOLE if self._lacks_singles else PSI
            yield from self._store(saved.step, saved.params, saved.state.digest, message, name)

    def _save_result(self) -> Actions:
        if result := self._unsaved_result:
            yield from self._store(result.step, result.params, result.digest)

    def commit_of(self, params: Floats, answer: JointAnswer) -> Commit:
        """Work out what the next step commits, from the ranks' answer at these parameters."""
        entry, step = self.entry, self.step + 1
        outcome, state, before = answer.outcome, answer.vectors[PSI], entry.manifest
        has_ended = (outcome.converged or outcome.stalled) and self._is_circuit_final
        saved = answer.vectors.get(WHOLE, state)
        assert outcome.energy is not None
        is_result, keeps_start = outcome.accepted, False
        if before and self._has_left_start(before):  # That may have been a minimum.
            is_result = is_result and outcome.energy < before.result.energy
            keeps_start = not is_result
        if (has_ended or step >= self.steps) and not is_result:
            saved = state = _without_files(state)
        result = best = Point(step, params, outcome.energy, state.digest, outcome.rounding_bound)
        if before and not is_result:
            result = before.result
        if before and not (outcome.accepted and outcome.energy < before.best.energy):
            best = before.best
        blocks = answer.optimizer_blocks
        measured = before if before and outcome.orbitals and not outcome.accepted else outcome
        manifest = Manifest(
            step=step,
            epoch=entry.epoch,
            problem=entry.spec.problem,
            plan=entry.spec.plan,
            params=params,
            energy=outcome.energy,
            state=state,
            optimizer=join_blocks(blocks) if len(blocks) > 1 else blocks[0],
            optimizer_owners=even_bounds(len(params), len(blocks)),
            converged=outcome.converged and has_ended,
            result=result,
            best=best,
            orbitals=outcome.orbitals,
            gradient_sum=measured.gradient_sum,
            keeps_start=keeps_start,
        )
        vectors = {PSI: SavedState(step, params, saved)} if saved.attempt else None
        following = () if has_ended else map(self._ask_step, range(step + 1, self.steps + 1))
        events = (StoredEvent("stationary", _LEFT_START),) * (manifest.optimizer.start == "left")
        return Commit(Advance(manifest=manifest, vectors=vectors, events=events), True, following)

    def _has_left_start(self, last: Manifest) -> bool:
        """Tell whether the result is a stationary start, which an iterate must beat to replace it.

        A circuit that grows and orbitals that relax go on from the result, so theirs cannot wait.
        """
        is_fixed = not (self.entry.spec.grows or self.entry.spec.relaxes)
        return is_fixed and (last.keeps_start or last.optimizer.start == "left")

    @property
    def _is_circuit_final(self) -> bool:
        """Whether the end of the optimizer's search is the end of the run."""
        return True

    @property
    def _lacks_singles(self) -> bool:
        """Whether the last step's digest is of the state before the circuit's last singles."""
        return bool(self.entry.manifest and self.entry.manifest.state.shape.lacks_singles)

    @property
    def _plan_step(self) -> int:
        """The last step that an earlier plan computed."""
        return self.replanned_at

    @property
    def _unsaved_result(self) -> Point | None:
        manifest, saved = self.entry.manifest, self.entry.saved
        if self.save_state == "never" or not (manifest and self.is_complete):
            return None
        return None if saved and saved.step == manifest.result.step else manifest.result

    def _advance(self) -> Actions:
        """Take one step."""
        spec, manifest = self.entry.spec, self.entry.manifest
        params = manifest.optimizer.point if manifest else spec.initial_params
        orbitals = None
        if spec.relaxes and not self._ranks_hold_optimizer:
            _, integrals = yield from self._read_problem()
            assert integrals
            orbitals = OrbitalStart(integrals, manifest.orbitals if manifest else None)
        if self._ranks_hold_optimizer:
            ask = self._ask_step(self.step + 1)
        elif manifest:
            ask = self._ask_step(self.step + 1, start=manifest.optimizer, orbitals=orbitals)
        else:
            known = {"curvatures": spec.curvatures, "first_gradient": spec.first_gradient}
            ask = self._ask_step(1, initial=params, orbitals=orbitals, **known)
        answer: JointAnswer = yield ask._replace(held_point=params)
        self._ranks_hold_optimizer, retreat = True, answer.outcome.point
        yield self.commit_of(params if retreat is None else retreat, answer)

    def _read_problem(self) -> Generator[Read, Any, SplitProblem]:
        """Read the problem. One with an orbital space may be large, and is read only once."""
        problem: SplitProblem = self._relaxing_problem or (yield Read(split_problem))
        self._relaxing_problem = problem if problem.integrals else None
        return problem

    def _ask_step(self, step: int, **start: object) -> Ask:
        assert self.entry.spec.optimizer
        request = replace(Step(step, self.entry.spec.optimizer, loss=self._loss), **start)
        return Ask(request, saves=(PSI,) if self.saves_at(step) else ())

    def _from_origin(self, request: Prepare) -> Prepare:
        return replace(request, stored=self._loss.origin) if self._loss else request

    def _again(self, request: Prepare | Grow, step: int, digest: int, name: str = PSI) -> Ask:
        """Ask for a committed step's state, which must have its digest if this plan computed it."""
        if isinstance(request, Prepare):
            request = self._from_origin(request)
        digests = {name: digest} if step > self._plan_step else {}
        return Ask(request, digests=digests, subject=f"step {step}'s state", is_interlude=True)

    def _repetition(self, last: Manifest, parameters: int, plan_step: int) -> Ask:
        """Ask for the last step's state, energy and gradient, by a plan in use since `plan_step`.

        A rejected trial's orbitals are not kept, so there the last accepted step stands in.
        """
        point, is_measured = Point(last.step, last.params, last.energy, last.state.digest), True
        if last.orbitals and (is_measured := last.result.step > plan_step):
            point = last.result
        request = self._from_origin(Prepare(point.params[:parameters]))
        subject = f"step {point.step}'s state"
        ask = Ask(request, digests={PSI: point.digest}, subject=subject, is_interlude=True)
        if not is_measured:
            return ask
        repeats = "gradient" if self._has_gradient(last) else "energy"
        request = replace(request, repeats=repeats, orbitals=last.orbitals, loss=self._loss)
        return ask._replace(request=request, energy=point.energy, gradient_sum=last.gradient_sum)

    def _has_gradient(self, last: Manifest) -> bool:
        return self.needs_lam(self.entry.spec.optimizer)

    def _store(
        self, step: int, params: Floats, digest: int, repair: str = "", name: str = PSI
    ) -> Actions:
        """Save a committed step's state. The `digest` is that of the vector with this `name`."""
        ask = self._again(Prepare(params), step, digest, name)
        answer: JointAnswer = yield ask._replace(saves=(PSI,))
        saved = SavedState(step, params, answer.vectors.get(WHOLE, answer.vectors[PSI]))
        events = repair_events(repair)
        yield Commit(Advance(vectors={PSI: saved}, events=events))


def _without_files(state: StoredState) -> StoredState:
    return replace(state, attempt=None, file_hashes=b"", nodes=())
