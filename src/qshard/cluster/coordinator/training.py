"""Training: one committed step after another, from whatever the ledger holds."""

import asyncio
from collections import deque
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from typing import NamedTuple

from msgspec import Struct, field
from msgspec.structs import replace

from qshard import codec
from qshard.arithmetic.planner_version import planner_version_of, require_planner
from qshard.arrays import Floats
from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.growing import commit_growth, growth_after
from qshard.cluster.coordinator.job import Job, Reason, ReasonToLeave
from qshard.cluster.coordinator.membership import Machine
from qshard.cluster.coordinator.rank_group import RankGroup, Reports, RestartOnOtherRanks
from qshard.cluster.coordinator.run_job import RunContext, RunJob, matching_state
from qshard.cluster.protocol import orders, records
from qshard.cluster.protocol.calls import Goal
from qshard.cluster.protocol.events import Notice, NoticeKind, RunState
from qshard.cluster.protocol.goals import is_complete
from qshard.compiler.miscompiled import may_be_miscompiled, refuse_miscompiled
from qshard.errors import QshardError
from qshard.model.problem import Problem
from qshard.optimizers.state import OptimizerState, join_blocks
from qshard.rank.requests import Grow, Prepare, Step
from qshard.state.ownership import even_bounds
from qshard.storage.growth import Growth
from qshard.storage.history import StepRecord
from qshard.storage.ledger import DamagedError
from qshard.storage.manifest import Activity, Manifest, RunEntry, SavedState
from qshard.storage.run import Run
from qshard.storage.state import StoredState
from qshard.wire import clock
from qshard.wire.timeouts import scaled_timeout_s

_QUICK_STEP_S = 0.25
_LONG_STEP_S = 10.0
"""Such a step is committed before the next one loads the network that the ledger needs."""


class _ParameterCount(Struct, frozen=True):
    """All that the leader reads of the last round's plan."""

    parameter_count: int = field(name="parameter_count")


class _Detour(NamedTuple):
    """Ranks go back to the last round's plan, since only that gives the last committed digest."""

    load: orders.Load
    ranks: int
    """Those of the new round, so that the same machines take part."""
    instances: set[str]
    most_wanted: int


class TrainingJob(RunJob):
    """The job of `train`, `solve` and `resume`."""

    def __init__(self, name: str, goal: Goal, run: Run, context: RunContext) -> None:
        super().__init__(name, goal.options, run, context)
        self.goal = goal
        self._replanned_at: int | None = None
        """Digests up to this step were made with other roundings."""
        self._files_are_damaged: bool | None = None
        self._was_checked = False
        """Whether the last leader had read the stored files."""
        self._proven: set[str] = set()
        """The nodes that have reproduced a committed state, by instance."""
        self._detour: _Detour | None = None
        self._detoured: set[str] = set()
        """The nodes for which this round has made one."""
        self._last_commit_at: float | None = None
        self._has_committed = False
        self._of_last_launch: dict[NoticeKind, Notice] = {}
        self._has_just_grown = False
        self._before_change: RunEntry | None = None

    @property
    def is_complete(self) -> bool:
        return is_complete(self.entry, self.goal)

    @property
    def steps_left(self) -> int:
        """Beyond the one that is about to be committed."""
        return self.goal.steps - self.step - 1

    @property
    def outlives_refusal(self) -> bool:
        """Whether the run stays queued, instead of ending, when too few ranks are left."""
        if self.context.is_private or (self.limited and not self._has_committed):
            return False
        return self.has_started or self.has_waited

    @property
    def chooses_ranks(self) -> bool:
        return super().chooses_ranks and not self._detour

    def wanted(self, slots: int) -> int:
        return self._detour.ranks if self._detour else super().wanted(slots)

    def inherit(self) -> None:
        """Restore from the ledger what the last leader knew of this job."""
        self.has_waited = True
        if self.entry.activity.state == "queued":
            return
        self.has_started = self._was_checked = True
        if recent := self.entry.steps.recent:
            self.most_wanted = recent[-1].active_ranks
            self._last_commit_at = clock.now()
        self.is_inherited = True

    def note_begun(self, step: int, moment: float) -> None:
        """Dates cannot time a step across leaders: clocks differ between machines, and jump."""
        if step == self.step + 1:
            self._last_commit_at = min(moment, self._last_commit_at or moment)

    async def adopt_epoch(
        self, epoch: int, attempts: Iterable[str], machines: Iterable[Machine]
    ) -> bool:
        if is_adopted := await super().adopt_epoch(epoch, attempts, machines):
            # They were given a step, so they had reproduced the state.
            self._proven |= {machine.hello.instance for machine in machines}
        return is_adopted

    async def accept(
        self, request: str, new_plan: tuple[int, bytes] | None, plan_before: str
    ) -> None:
        stored = records.goal_of(self.entry)
        is_resized = stored and stored.options != self.goal.options
        self._before_change = self.entry if new_plan or is_resized else None
        await super().accept(request, new_plan, plan_before)

    async def conclude(self, state: RunState, message: str) -> None:
        """A plan or options that no ranks could run give way to the old ones."""
        before = self._before_change
        if state == "refused" and before and _progress_of(before) == _progress_of(self.entry):
            self.goal = records.goal_of(before) or self.goal
            if before.spec.plan != self.entry.spec.plan:
                with suppress(DamagedError):
                    plan = await self.read(lambda run: run.blob(before.spec.plan))
                    refused, arithmetic = self.activity(state, message), before.spec.arithmetic
                    await self.write(lambda run, _: run.replan(plan, arithmetic, refused))
        await super().conclude(state, message)

    def succeed(self, old: Job) -> None:
        """Take the place of a job for the same run with another goal."""
        old.successor = self
        self.has_started, self.has_waited = old.has_started, old.has_waited

    def activity(self, state: RunState, message: str = "") -> Activity:
        steps, job = self.goal.steps, codec.encode(self.goal)
        return Activity(state=state, message=message, total_steps=steps, job=job)

    def announce(self, kind: NoticeKind, message: str) -> Notice:
        """Each round of ADAPT-VQE starts new ranks. That is no news if they are like the last."""
        last = self._of_last_launch.get(kind)
        if last and self._has_just_grown and last.message == message:
            return last
        notice = super().announce(kind, message)
        if last and kind == "started":  # A shortage from before these ranks will be news again.
            kept = self._of_last_launch.items()
            self._of_last_launch = {key: each for key, each in kept if each.time > last.time}
        if kind in ("started", "spares", "degraded"):
            self._of_last_launch[kind] = notice
        self._has_just_grown = False
        return notice

    async def prepare(self) -> bool:
        """Check the stored files once, and say whether there is work that needs ranks."""
        await super().prepare()
        # A stop has landed though its call failed, or the last leader has ended the run meanwhile.
        if self.entry.activity.state == "failed":
            raise QshardError(self.entry.activity.message)
        if self.entry.activity.state in ("stopped", "done"):
            return False
        if self._replanned_at is None:
            await self._refuse_a_wrong_plan()
            if self._has_steps_left and records.may_grow(self.entry):
                require_planner(planner_version_of(self.load.plan))
            self._replanned_at = await self.read(Run.replanned_at)
        if self._files_are_damaged is None:
            self._files_are_damaged = await self._check_files()
        if self._detour:
            self.load = self._detour.load
        return self._files_are_damaged or self._has_steps_left or self._result_is_unsaved

    async def _check_files(self) -> bool:
        """Whether to save the stored state again. Steps never read it, so "never" spares that."""
        if not (saved := self.entry.saved):
            return False
        if self._was_checked and self._has_steps_left:
            events = await self.read(Run.events)
            if not any(each.kind == "damaged" and each.step == self.step for each in events):
                return False
        problems = await self.context.store.check(self.run, saved.state, self.goal.repair_only)
        for problem in problems:
            self.announce("damaged", problem)
        return bool(problems) and not (self._has_steps_left and self.goal.save_state == "never")

    async def _refuse_a_wrong_plan(self) -> None:
        spec, growth, plan = self.entry.spec, self.entry.growth, self.load.plan
        if not may_be_miscompiled(plan):
            return
        try:
            problem = await self.read(lambda run: records.blob_of(run, spec.problem))
        except DamagedError as error:  # Steps do not need it.
            doubt = "the plan cannot be checked for an earlier release's controlled constant term"
            self.announce("damaged", f"{error}. Until then {doubt}")
            return
        generators = growth.chosen.tolist() if growth else []
        await asyncio.to_thread(
            lambda: refuse_miscompiled(codec.decode(problem, Problem), plan, generators)
        )

    async def work(self, group: RankGroup, reason_to_leave: ReasonToLeave) -> Reason:
        """Repair, train, grow and save, as needed."""
        reason = None
        if (self._has_steps_left or self.entry.growth) and not await self._reproduce(group):
            return Reason.NEW_PLAN
        if self._files_are_damaged and (saved := self.entry.saved):
            await self._store(group, saved.step, saved.params, saved.state.digest)
            self._files_are_damaged = False
            self.announce(
                "repaired", f"the state of step {saved.step} was computed and saved again"
            )
        if self._has_steps_left and not self._is_due_to_grow:
            reason = await self._take_steps(group, reason_to_leave)
        if self._has_steps_left and self._is_due_to_grow:
            await self._grow(group)
            reason = Reason.NEW_PLAN
        if self._has_steps_left:
            assert reason
            return reason
        if self._result_is_unsaved and (manifest := self.entry.manifest):
            result = manifest.result
            await self._store(group, result.step, result.params, result.digest)
        return Reason.DONE

    @property
    def _has_steps_left(self) -> bool:
        return not (self.is_complete or self.goal.repair_only)

    @property
    def _is_due_to_grow(self) -> bool:
        return bool(self.entry.growth and self.entry.growth.is_due)

    @property
    def _result_is_unsaved(self) -> bool:
        manifest, saved = self.entry.manifest, self.entry.saved
        if self.goal.save_state == "never" or not (manifest and self.is_complete):
            return False
        return saved is None or saved.step != manifest.result.step

    async def _reproduce(self, group: RankGroup) -> bool:
        """A machine that is new to the job must first get the last committed state right.

        False if the ranks must be started again, with another plan.
        """
        instances = {machine.hello.instance for machine in group.counts}
        manifest, growth = self.entry.manifest, self.entry.growth
        if manifest and growth and manifest.step == growth.step:
            return await self._reproduce_last_round(group, instances, manifest, growth)
        if manifest and not instances <= self._proven:
            await self._compute(group, manifest.step, manifest.params, manifest.state.digest, None)
        self._proven |= instances
        return True

    async def _reproduce_last_round(
        self, group: RankGroup, instances: set[str], manifest: Manifest, growth: Growth
    ) -> bool:
        """No state of this round is committed yet."""
        if detour := self._detour:
            count = codec.decode(self.load.plan, _ParameterCount).parameter_count
            reports = await group.ask(Prepare(manifest.params[:count]))
            matching_state(group, reports, manifest.state.digest, f"step {manifest.step}'s state")
            self._proven |= instances
            self._detoured |= detour.instances
            self._detour, self.most_wanted = None, detour.most_wanted
            return False
        is_comparable = manifest.plan == growth.previous_plan and self._replanned_at != self.step
        if is_comparable and instances - self._proven - self._detoured:
            try:
                load = orders.Load(
                    manifest.plan, await self.read(lambda run: run.blob(manifest.plan))
                )
            except DamagedError as error:
                self._detoured |= instances
                self.announce("damaged", f"{error}. No step needs it, but it was to test machines")
            else:
                ranks = max(group.ranks, self.options.min_ranks)
                self._detour = _Detour(load, ranks, instances, self.most_wanted)
        return not self._detour

    async def _store(self, group: RankGroup, step: int, params: Floats, digest: int) -> None:
        state = await self._compute(group, step, params, digest, self.new_attempt())
        await self.save(SavedState(step, params, state))

    async def _compute(
        self, group: RankGroup, step: int, params: Floats, digest: int, save_as: str | None
    ) -> StoredState:
        reports = await group.ask(Prepare(params, save_as))
        return self._matching(group, reports, step, digest)

    def _matching(self, group: RankGroup, reports: Reports, step: int, digest: int) -> StoredState:
        """The ranks' state, checked against `digest` unless an earlier plan computed that."""
        growth = self.entry.growth
        comparable = step > max(self._replanned_at or 0, growth.step if growth else 0)
        return matching_state(
            group, reports, digest if comparable else None, f"step {step}'s state"
        )

    async def _grow(self, group: RankGroup) -> None:
        """Ranks work out the next round. Once that is committed, new ranks take its plan."""
        manifest, growth, spec = self.entry.manifest, self.entry.growth, self.entry.spec
        assert manifest and growth and spec.optimizer
        problem = await self.read(lambda run: records.blob_of(run, spec.problem))
        result = manifest.result
        request = Grow(result.params, problem, growth.chosen, spec.optimizer, manifest.optimizer)
        reports = await group.ask(request)
        self._matching(group, reports, result.step, result.digest)
        assert reports.outcome.grown
        await self.write(partial(commit_growth, reports.outcome.grown))
        self.causes, self._has_just_grown, self._detoured = [], True, set()

    async def _take_steps(self, group: RankGroup, reason_to_leave: ReasonToLeave) -> Reason | None:
        """Ranks start on the next step while this one is committed.

        That is safe because they change nothing that lasts. If the commit fails they are killed.
        """
        self._last_commit_at = self._last_commit_at or clock.now()
        if manifest := self.entry.manifest:
            params = manifest.optimizer.point
            first = group.begin(replace(self._request(self.step + 1), start=manifest.optimizer))
        else:
            params = self.entry.spec.initial_params
            request = replace(self._request(1), curvatures=self.entry.spec.curvatures)
            first = group.begin(request, initial=params)
        begun, reason = deque([first]), None
        while begun:
            reports = await group.finish(begun.popleft())
            group.check(reports, [params])
            params = params if reports.outcome.point is None else reports.outcome.point
            step = self.step + 1
            growth = growth_after(self.entry, reports.outcome)
            last = step >= self.goal.steps or _has_ended(reports, growth)
            reason = reason_to_leave()
            if goes_on := not (reason or last or (growth and growth.is_due)):
                ahead = min(_steps_ahead(group, reports), self.goal.steps - step)
                while len(begun) < ahead:
                    begun.append(group.begin(self._request(step + 1 + len(begun))))
            params = (await self._commit(group, reports, params, growth, last)).point
            if not goes_on:
                break
            if not begun:
                begun.append(group.begin(self._request(step + 1)))
        if begun and (self._is_due_to_grow or self.is_complete):
            # A rank that is sending a long report cannot read the long request that comes next,
            # and only one that is idle is kept for another plan.
            try:
                await group.finish(begun.pop())
            except Failure as failure:
                if failure.cause == "input":  # That step is no part of the run.
                    raise RestartOnOtherRanks from None
                raise
        return reason

    def _request(self, step: int) -> Step:
        every = self.goal.save_state
        saves = step == self.goal.steps or (isinstance(every, int) and step % every == 0)
        save_as = self.new_attempt() if saves and every != "never" else None
        assert self.entry.spec.optimizer
        return Step(step, self.entry.spec.optimizer, save_as=save_as)

    async def _commit(
        self, group: RankGroup, reports: Reports, params: Floats, growth: Growth | None, last: bool
    ) -> OptimizerState:
        """Write one step's manifest to the ledger, and return the new optimizer state."""
        outcome, state = reports.outcome, group.state_of(reports)
        if last and not outcome.accepted:
            state = replace(state, attempt=None, file_hashes=b"", nodes=())
        optimizer = join_blocks([each.optimizer for each in reports.by_rank if each.optimizer])
        now = clock.now()
        assert outcome.energy is not None and self._last_commit_at is not None
        record = StepRecord(
            step=self.step + 1,
            energy=outcome.energy,
            gradient_norm=outcome.gradient_norm,
            seconds=now - self._last_commit_at,
            retries=len(self.causes),
            active_ranks=group.ranks,
            bytes_sent=reports.bytes_sent,
            phase_seconds=reports.phase_seconds,
            accepted=outcome.accepted,
        )
        # A long step waits longer for the ledger than its usual timeout, to save its work.
        patience_s = (
            scaled_timeout_s(0.0, group.work_s) if group.work_s > self.context.ledger_s else 0.0
        )
        await self.write(
            lambda run, events: run.commit(
                record,
                params=params,
                state=state,
                optimizer=optimizer,
                optimizer_owners=even_bounds(len(params), group.ranks),
                converged=_has_converged(reports, growth),
                growth=growth,
                events=events,
                patience_s=patience_s,
            ),
            patience_s,
        )
        self._last_commit_at, self._has_committed, self._has_just_grown = now, True, False
        if state.attempt:
            await self.prune_files()
        return optimizer


def _has_ended(reports: Reports, growth: Growth | None) -> bool:
    outcome = reports.outcome
    return (outcome.converged or outcome.stalled) and (growth is None or growth.is_last)


def _has_converged(reports: Reports, growth: Growth | None) -> bool:
    return reports.outcome.converged and _has_ended(reports, growth)


def _steps_ahead(group: RankGroup, reports: Reports) -> int:
    """How many requests the ranks are sent before the current step is committed.

    A lone rank with quick steps gets two, or it would spend much of its time waiting.
    """
    if group.worked_s > _LONG_STEP_S:
        return 0
    return 2 if group.ranks == 1 and sum(reports.phase_seconds.values()) < _QUICK_STEP_S else 1


def _progress_of(entry: RunEntry) -> tuple[int, int]:
    return entry.steps.length, entry.growth.round if entry.growth else 0
