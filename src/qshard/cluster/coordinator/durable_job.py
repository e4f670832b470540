"""The leader's one loop for every kind of run: ask the ranks, check their answer, and commit."""

import asyncio
import math
from collections import deque
from collections.abc import Callable, Iterable, Set
from itertools import islice
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.cluster.coordinator.audits import Audits, OtherPlanNeeded
from qshard.cluster.coordinator.checkpoints import Checkpoints, has_files_from_before_a_loss
from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.homes import Safety
from qshard.cluster.coordinator.job import Reason, ReasonToLeave
from qshard.cluster.coordinator.membership import Machine, Round
from qshard.cluster.coordinator.rank_group import RankGroup, Reports, RestartOnOtherRanks, listing
from qshard.cluster.coordinator.rehearsals import KnownRehearsal
from qshard.cluster.coordinator.run_job import RunContext, RunJob
from qshard.cluster.coordinator.targets import Targets
from qshard.cluster.protocol import orders, records
from qshard.cluster.protocol.calls import Goal
from qshard.cluster.protocol.events import Notice, NoticeKind
from qshard.errors import RefusedError
from qshard.procedures.procedure import Ask, AwaitClient, Commit, Doubt, Overrule, Read, next_action
from qshard.rank.requests import Evaluate, Operate, Prepare, Request, Step, points_of, saving_as
from qshard.storage.advance import Advance
from qshard.storage.history import StepRecord
from qshard.storage.ledger import DamagedError
from qshard.storage.run import Run
from qshard.storage.saved_files import files_of_states
from qshard.storage.state import StoredState
from qshard.wire import clock
from qshard.wire.timeouts import scaled_timeout_s

_QUICK_STEP_S = 0.25
_LONG_STEP_S = 10.0
"""Such a step is committed before the next one loads the network that the ledger needs."""
_WORK_PER_SAVE = 2.0
"""A save can be afforded once this many times the last one's time has gone into computing."""
_WORK_PER_FAILED_SAVE = 10.0
"""After a save has found no room, the next waits for so many times what that has cost."""
_PRUNING_S = 1.0
"""A save waits so long for the removal of old files, which a hung disk may never confirm."""
_CLIENT_S, _CLIENT_STEPS, _CLIENT_POLL_S = 60.0, 3, 0.1
"""Ranks wait so long for a client's next point, or for as long as new ones would take to start."""
_WORK_PER_REHEARSAL = 100
"""Ranks rehearse for the sake of their spares only if that takes under 1% of the run."""


class _Detour(NamedTuple):
    """Ranks go back to an earlier plan, since only that gives the last committed digest."""

    load: orders.Load
    ranks: int
    """Those of the present plan, so that the same machines take part."""
    nodes: set[str]
    """The instances that take part, and the names of machines whose work they repeat."""
    most_wanted: int


class DurableJob(RunJob):
    """Carries out the actions of a run's procedure, and knows nothing of its kind."""

    checkpoints: Checkpoints

    def __init__(self, name: str, goal: Goal, run: Run, context: RunContext) -> None:
        super().__init__(name, goal, run, context)
        self._begun: deque[tuple[Ask, Round]] = deque()
        """What the ranks have been sent, and have not been heard on."""
        self._last_kind: tuple[type, bool] | None = None
        self._next_save_at = 0.0
        self._saves_again_at = math.inf
        """Finite while the store has no room for the amplitudes that the goal asks for."""
        self._last_refused_step = 0
        self._proven: set[str] = set()
        """The nodes that have reproduced a committed state, by instance."""
        self._doubted: set[str] = set()
        self._rehearsal: KnownRehearsal | None = None
        self._next_rehearsal_at = -math.inf
        self.checkpoints, self._audits = Checkpoints(self), Audits(self)
        self._detour: _Detour | None = None
        self._refused_plan = ""
        """An earlier one. Machines may just have been missing, so it gets a second try."""
        self._detoured: set[str] = set()
        """The nodes for which one was made since the plan changed."""
        self._targets = Targets(self)
        self.called = asyncio.Event()
        """A client sets it once it has given the procedure more steps, or has none left."""
        self.is_in_the_way: Callable[[], bool] = lambda: True
        """Tells whether ranks that wait for that client should rather end."""

    @property
    def chooses_ranks(self) -> bool:
        return super().chooses_ranks and not self._detour

    @property
    def way_back(self) -> str:
        is_possible = self.entry.audit.snapshot and self.entry.audit.step < self.step
        return f". If the stored steps are wrong, {self._audits.way_back}" if is_possible else ""

    @property
    def shunned(self) -> set[str]:
        return self._audits.shunned

    @property
    def needs_equal_shares(self) -> bool:
        return self._audits.needs_equal_shares

    @property
    def audit_under_way(self) -> str:
        return self._audits.description

    @property
    def needs_ranks(self) -> bool:
        return super().needs_ranks or self._audits.is_owed or bool(self.entry.audit.doubt)

    @property
    def _last_phase_seconds(self) -> dict[str, float]:
        return recent[-1].phase_seconds if (recent := self.entry.steps.recent) else {}

    def rehearsal_within(self, seconds: float) -> orders.Rehearse | None:
        if own := self.procedure.own_rehearsal:
            params, rehearsed_s = own
            return orders.Rehearse(0, params) if rehearsed_s < seconds else None
        manifest = self.entry.manifest
        if not (manifest and (_rehearsed_s(self._last_phase_seconds) or math.inf) < seconds):
            return None
        if self.procedure.proof_plan != self.load.plan_hash:
            return orders.Rehearse(0, manifest.optimizer.point)  # Only it has the new parameters.
        ask = self.procedure.proof(self.load.plan)
        return orders.Rehearse(0, points_of(ask.request)[0]) if ask else None

    def rehearsal_for(self, spare: Machine, group: RankGroup) -> KnownRehearsal | None:
        return None if spare in self.tested_spares else self._known_rehearsal(group)

    def trust(self, spare: Machine) -> None:
        super().trust(spare)
        self._proven.add(spare.hello.instance)

    def announce(self, kind: NoticeKind, message: str) -> Notice:
        self._audits.note(kind)
        return super().announce(kind, message)

    def failed(self, cause: orders.Cause, message: str) -> None:
        super().failed(cause, message)
        self.checkpoints.note_failure(cause)
        self._audits.note_failure(cause)

    def go_without_saves(self, lost_s: float) -> bool:
        procedure, goal = self.procedure, self.goal
        if (
            procedure.needs_client
            or goal.reader
            or goal.repair_only
            or procedure.save_state == "never"
        ):
            return False
        if procedure.loads_vectors:  # All since its last save is lost.
            lost_s = clock.now() - self._next_save_at
        else:
            procedure.files_are_damaged = False
        procedure.save_state, self._last_refused_step = "never", self.step
        self._saves_again_at = clock.now() + _WORK_PER_FAILED_SAVE * lost_s
        return True

    def wanted(self, slots: int) -> int:
        return self._detour.ranks if self._detour else super().wanted(slots)

    async def adopt_epoch(
        self, epoch: int, attempts: Iterable[str], machines: Iterable[Machine]
    ) -> bool:
        if is_adopted := await super().adopt_epoch(epoch, attempts, machines):
            # They were given a step, so they had reproduced the state.
            self._proven |= {machine.hello.instance for machine in machines}
        return is_adopted

    async def prepare(self) -> bool:
        if self._unread and not await self._targets.are_intact():
            self._unread, self._may_be_intact = "", False  # Its own files may be intact.
        if needs_ranks := await super().prepare():
            await self._audits.require_no_doubt()
        await self._targets.find(needs_ranks, self._are_targets_unread)
        self._are_targets_unread = False
        if self._detour:
            self.load = self._detour.load
        return needs_ranks

    async def do_without_plan(self, refusal: RefusedError) -> bool:
        if not (self._detour and not self._detour.nodes):
            return False
        if (plan_hash := self._detour.load.plan_hash) == self._refused_plan:
            reason = f"the earlier plan that could repeat it was {refusal}"
            await self._audits.give_up_plan(plan_hash, reason)
        self._refused_plan = plan_hash
        self._end_detour()
        return True

    async def work(self, group: RankGroup, reason_to_leave: ReasonToLeave) -> Reason:
        try:
            return await self._work(group, reason_to_leave)
        except OtherPlanNeeded as needed:
            await self._go_back_to(needed.plan_hash, group)
            return Reason.NEW_PLAN
        except Failure as failure:
            await self._audits.weigh(failure, group)
            raise

    def untested_in(self, group: RankGroup) -> set[str]:
        """Find the instances that have not yet reproduced a commit of this job."""
        return {machine.hello.instance for machine in _first_machines(group)} - self._proven

    async def _work(self, group: RankGroup, reason_to_leave: ReasonToLeave) -> Reason:
        self._begun, group.doubted, audits = deque(), self._doubted, self._audits
        started = self._next_save_at = clock.now()
        self.checkpoints.begin_anew()
        await self._targets.bring(group.seats)
        if await audits.go_on_with_inquiry(group):
            return Reason.OTHER_SEATS
        if before_work := await self._prove(group):
            return before_work
        if self.former_seats and (after_audit := await audits.carry_out(group)):
            return after_audit
        self.result = None
        await self._skip_to_checkpoint(group)
        actions, reports, reason = self.procedure.actions(group.placed.stops), Reports([]), None
        reply: object = None
        is_timed = is_training = False
        held: dict[str, int] = {}
        while True:
            self.procedure.can_afford_a_save = clock.now() >= self._next_save_at
            match action := next_action(actions, reply):
                case Ask() if reason and not action.is_interlude:
                    return reason
                case AwaitClient():
                    reply = await self._await_client(group)
                case Ask():
                    reports = await self._ask(group, action, held)
                    reply = group.checked_answer(action, reports)
                    if isinstance(action.request, Operate | Prepare):
                        held = {name: state.digest for name, state in reply.vectors.items()}
                    is_training = isinstance(action.request, Step | Evaluate)
                    await self._prove_newcomers(group)
                    if self.has_client:
                        self.add_to_result(reports, clock.now() - started)
                    is_timed = not action.is_interlude
                case Overrule():
                    audits.require_witness(group, action.result)
                case Doubt():
                    await audits.doubt(action.finding, "An earlier machine computed wrongly")
                case Commit() if action.follows_an_audit and self.entry.audit.is_owed:
                    await self._drain(group)
                    if await audits.begin_before_new_plan(group):
                        return Reason.OTHER_SEATS
                    actions, reply = self.procedure.actions(group.placed.stops), None
                case Commit():
                    if is_timed:
                        reason, is_timed = reason_to_leave(), False
                    rehearses = is_training and not reason and self._should_rehearse(group, reports)
                    is_audited = not group.is_a_target and audits.is_due_after(action, group)
                    waits = reason or rehearses or (is_audited and _may_end(group))
                    ahead = 0 if waits else _requests_ahead(group, reports)
                    if clock.now() >= self._saves_again_at:
                        ahead = 0  # What is sent ahead must not change afterwards.
                        if not self._begun:
                            self._save_again()
                    for ask in islice(action.following, len(self._begun), ahead):
                        if ask.saves and self.entry.attempts:
                            break  # The commits before it make room on the disk.
                        self._begin(group, ask)  # It changes nothing that lasts.
                    await self._commit(group, reports, action)
                    if action.advance.plan:
                        self.has_new_plan, self._detoured = True, set()
                        return Reason.NEW_PLAN
                    may_end = reason or (_may_end(group) and not self._begun)
                    if is_audited and may_end:
                        if audits.begin(group):
                            return reason or Reason.OTHER_SEATS
                        if not reason and await audits.repeat_in_place(group):
                            actions, reply = self.procedure.actions(group.placed.stops), None
                    if rehearses and group.is_idle and not self._begun:
                        await self._rehearse_for_spares(group)
                case Read():
                    with records.naming_remedies(self.entry.spec):
                        reply = await self.read(action.reading)
                case None:
                    await self._drain(group)
                    if not self._owes_a_last_save:
                        return await audits.end(group)
                    self._save_again()
                    actions, reply = self.procedure.actions(group.placed.stops), None

    async def reproduce(self, group: RankGroup, proof: Ask) -> None:
        """Raise `DigestMismatchError` unless the ranks compute what the ledger holds."""
        group.checked_answer(proof, await self._ask(group, proof))

    async def _await_client(self, group: RankGroup) -> bool:
        """Tell whether another step is asked for, before the idle ranks hold anything up."""
        group.rest()
        until = clock.now() + max(_CLIENT_S, _CLIENT_STEPS * group.worked_s)
        while not (self.procedure.has_steps_left or self.is_in_the_way() or group.has_leavers):
            if clock.now() >= until:
                break
            self.called.clear()
            await clock.wait_for(self.called, _CLIENT_POLL_S)
        return self.procedure.has_steps_left

    @property
    def _owes_a_last_save(self) -> bool:
        """Whether the result is unsaved for lack of room, and can cheaply be tried once more."""
        is_unsaved = self._saves_again_at < math.inf and not self.procedure.loads_vectors
        return is_unsaved and self._last_refused_step < self.step

    def _save_again(self) -> None:
        self.procedure.save_state, self._saves_again_at = self.goal.save_state, math.inf

    async def _skip_to_checkpoint(self, group: RankGroup) -> None:
        """Spare new ranks the work of getting their vectors back, if a checkpoint has them."""
        self.procedure.restored_ask = None
        for ask in self.procedure.later_asks(group.placed.stops) if self.checkpoint else ():
            if restored := await self.checkpoints.restore(group, ask, {}):
                self.procedure.restored_ask = ask
                self._begin(group, ask, restored)
                return

    async def _ask(self, group: RankGroup, ask: Ask, held: dict[str, int] | None = None) -> Reports:
        """Get the ranks' answer, from its checkpoint if it has one.

        `held` has the digests of their vectors. A proof has none, and so never has a checkpoint.
        """
        restored = None
        if self._begun:
            sent, _ = self._begun[0]
            if (sent.request, sent.saves) != (ask.request, ask.saves):
                await self._drain(group)
        if not self._begun:
            if ask.saves and self.pruning:
                await self.pruning.wait(_PRUNING_S)
            if held is not None:
                restored = await self.checkpoints.restore(group, ask, held)
            if (homes := self.context.store.homes) and not restored:
                await homes.bring(self.run, files_of_states(*_starts_of(ask.request)), group.seats)
            self._begin(group, ask, restored)
        if not ask.is_interlude:
            self.last_commit_at = self.last_commit_at or clock.now()
        _, round_ = self._begun.popleft()
        with self.checkpoints.awaiting(round_, ask, held):
            return await group.finish(round_)

    def _begin(self, group: RankGroup, ask: Ask, restored: Request | None = None) -> None:
        attempts = {name: self.new_attempt() for name in ask.saves}
        kind = type(ask.request), ask.is_interlude
        is_like_last = kind == self._last_kind and not (restored or kind[0] is Prepare)
        self._last_kind, request = kind, saving_as(restored or ask.request, attempts)
        self._begun.append((ask, group.begin(request, is_like_last)))

    async def _drain(self, group: RankGroup) -> None:
        """Wait for the requests that were sent ahead, and are not wanted after all.

        A rank that is sending a long report cannot read the long request that comes next,
        and only one that is idle is kept for another plan.
        """
        try:
            while self._begun:
                await group.finish(self._begun.popleft()[1])
        except Failure as failure:
            if failure.cause == "input":  # That request is no part of the run.
                raise RestartOnOtherRanks from None
            raise

    async def _commit(self, group: RankGroup, reports: Reports, commit: Commit) -> None:
        await self._audits.defer_for_leavers(commit, group)
        began_at, safety = clock.now(), await self._secure(commit.advance)
        if lost_on := safety.lost_on if safety else ():
            commit, safety = self._without_lost_save(commit, lost_on), None
        now, record = clock.now(), None
        if commit.is_step:
            outcome = reports.outcome
            assert outcome.energy is not None and self.last_commit_at is not None
            record = StepRecord(
                step=self.step + 1,
                energy=outcome.energy,
                gradient_norm=outcome.gradient_norm,
                seconds=now - self.last_commit_at,
                retries=len(self.causes),
                active_ranks=group.ranks,
                bytes_sent=reports.bytes_sent,
                wire_bytes=reports.wire_bytes,
                phase_seconds=reports.phase_seconds,
                accepted=outcome.accepted,
                rounding_bound=outcome.rounding_bound,
            )
        # Long work waits longer for the ledger than its usual timeout, so as not to be lost.
        is_long, before = group.work_s > self.context.ledger_s, self.entry
        patience_s = scaled_timeout_s(0.0, group.work_s) if is_long else 0.0
        advance = self._audits.with_debt(commit, group)
        await self.write(
            lambda run, events: run.commit(advance, record, events, patience_s), patience_s
        )
        if record:
            self.last_commit_at, self.has_committed, self.has_new_plan = now, True, False
        has_saved = self.entry.attempts != replace(before, checkpoint=None).attempts
        if has_saved or before.checkpoint or await self.has_released_files():
            await self.prune_files()
        if has_saved:
            self.procedure.files_are_damaged = False
            save_s = reports.phase_seconds.get("save", 0) + now - began_at
            self._next_save_at = clock.now() + _WORK_PER_SAVE * save_s
        if safety:
            self.note_named(safety)
            self.checkpoints.note_save(safety.is_safe)
        if has_files_from_before_a_loss(before, self.entry):
            self.check_files_again()
            raise RestartOnOtherRanks
        if lost_on:
            raise RestartOnOtherRanks

    def _without_lost_save(self, commit: Commit, lost_on: tuple[str, ...]) -> Commit:
        """Keep the step and the earlier save, or else fail. No commit may name a lost file."""
        message = f"{listing(lost_on)}: a saved file was lost before it was copied"
        if not (advance := self.procedure.put_off_save(commit.advance)):
            raise Failure("crash", message, lost_on)
        self.announce("damaged", f"{message}. The state is computed and saved again")
        return commit._replace(advance=advance)

    async def _secure(self, advance: Advance) -> Safety | None:
        """Copy the files of new vectors, if there are any."""
        old = {saved.state.attempt for saved in self.entry.vectors.values()}
        states = [each.state for each in (advance.vectors or {}).values()]
        if not (new := [state for state in states if state.attempt not in old]):
            return None
        await self.context.store.require_room_beside()
        files = files_of_states(*new) if self.context.store.homes else {}
        return await self.secure(files, replaces=bool(old))

    def _known_rehearsal(self, group: RankGroup) -> KnownRehearsal | None:
        known = self._rehearsal
        return known if known and known.fits(group, self.load.plan_hash) else None

    def _should_rehearse(self, group: RankGroup, reports: Reports) -> bool:
        """Tell whether idle spares lack a trusted rehearsal, and the run can afford one."""
        if self.context.is_private or not self.options.spares or self._known_rehearsal(group):
            return False
        cost_s = _WORK_PER_REHEARSAL * _rehearsed_s(reports.phase_seconds)
        is_affordable = clock.now() >= self._next_rehearsal_at
        is_affordable &= cost_s < self.steps_left * group.worked_s
        return is_affordable and group.is_worth_saving(group.worked_s)

    async def _rehearse_for_spares(self, group: RankGroup) -> None:
        """Have ranks that have just committed a step rehearse. The next step needs no vector."""
        assert self.entry.manifest
        params, began_at = self.entry.manifest.params, clock.now()
        if np.count_nonzero(params) < np.count_nonzero(self.entry.manifest.optimizer.point):
            return  # An angle that still is zero rounds nothing, so the next step tests more.
        self._rehearsal = await KnownRehearsal.made_by(group, self.load.plan_hash, params)
        self._next_rehearsal_at = clock.now() + _WORK_PER_REHEARSAL * (clock.now() - began_at)

    async def _prove(self, group: RankGroup) -> Reason | None:
        """Have the machines that are new to the job, or remain of more, reproduce a commit.

        Then make any audit that an earlier plan owes. Say why if the ranks must first start again.
        """
        instances = {machine.hello.instance for machine in _first_machines(group)}
        plan_hash, detour, departed = self._audits.prover.proof_plan, self._detour, set[str]()
        if plan_hash == self.load.plan_hash:
            if (new := instances - self._proven) and (asks := self._proofs_for(new, group)):
                await self._test_new_machines(group, asks)
            else:
                await self._audits.repeat_for_leavers(group)
            self._audits.note_tested(group)
            departed = instances - {machine.hello.instance for machine in _first_machines(group)}
            self._proven |= instances - departed  # Their successors may have done all the work.
        if (detour or self.entry.audit.plan) and not await self._audits.pay_for_plan(group):
            return Reason.OTHER_SEATS
        if detour:
            self._detoured |= detour.nodes - departed
            self._end_detour()
            return Reason.NEW_PLAN
        leavers = self._audits.leavers(group)
        if ((instances - self._proven) | leavers) - self._detoured:
            await self._go_back_to(plan_hash, group, instances | leavers)
            self.has_new_plan &= bool(leavers)  # That they have left was just announced.
        return Reason.NEW_PLAN if self._detour else None

    async def _go_back_to(
        self, plan_hash: str, group: RankGroup, nodes: Set[str] = frozenset()
    ) -> None:
        """Have the next ranks load an earlier plan: to test these `nodes`, or else for an audit."""
        self._end_detour()
        try:
            load = orders.Load(plan_hash, await self.read(lambda run: run.blob(plan_hash)))
        except DamagedError as error:
            self._detoured |= nodes
            self.announce("damaged", f"{error}. No step needs it, but it was to test machines")
            if not nodes:
                await self._audits.give_up_plan(plan_hash, "the plan that could repeat it is lost")
        else:
            ranks = max(group.ranks, self.options.min_ranks)
            self._detour, self.has_new_plan = _Detour(load, ranks, {*nodes}, self.most_wanted), True

    def _end_detour(self) -> None:
        if self._detour:
            self.most_wanted, self._detour = self._detour.most_wanted, None

    def _proofs_for(self, instances: set[str], group: RankGroup) -> list[Ask]:
        """Choose their proofs. The job does without a doubted machine that no proof can clear."""
        prover, doubted = self._audits.prover, instances & self._doubted
        ask = prover.proof(self.load.plan)
        if doubted and (not ask or prover.proves_a_sample):
            names = tuple(each.name for each in group.counts if each.hello.instance in doubted)
            raise Failure(
                "limit",
                f"{listing(names) or 'a machine'} computed a test otherwise than the machine whose "
                "ranks it took. One has a faulty CPU, and the run has stored nothing to tell which",
                names,
            )
        further = [] if self._audits.is_alone(group) else prover.further_proofs(self.load.plan)
        return [ask, *further] if ask else []

    async def _test_new_machines(self, group: RankGroup, proofs: list[Ask]) -> None:
        """Have them repeat a trusted rehearsal. Failing that, all ranks compute the proofs."""
        plan_hash, machines, rehearsal = self.load.plan_hash, list(group.counts), None
        new = [machine for machine in machines if machine.hello.instance not in self._proven]
        saving_s = self._last_phase_seconds.get("exchange", 0.0)
        request, is_present = proofs[0].request, not self.entry.audit.plan
        if group.is_worth_saving(saving_s) and isinstance(request, Prepare) and is_present:
            if self._rehearsal and await self._rehearsal.is_repeated_by(new, group, plan_hash):
                return
            rehearsal = await KnownRehearsal.made_by(group, plan_hash, request.params)
        for proof in proofs:
            await self.reproduce(group, proof)
        self._audits.note_repeated(group)
        if rehearsal and machines == list(group.counts):
            self._rehearsal = rehearsal

    async def _prove_newcomers(self, group: RankGroup) -> None:
        """Test the machines that took ranks over, before an answer of theirs is used.

        One whose rehearsal has not matched its predecessor's must reproduce a committed state.
        That overwrites the vectors, so a job that goes on from them starts its ranks again.
        """
        while group.newcomers:
            verdicts, group.newcomers = group.newcomers, {}
            untested = {new for new, verdict in verdicts.items() if not (verdict and await verdict)}
            instances = {machine.hello.instance for machine in untested}
            if untested and (asks := self._proofs_for(instances, group)):
                is_in_the_way = self._begun or self.procedure.loads_vectors
                if is_in_the_way or self.procedure.proof_plan != self.load.plan_hash:
                    raise RestartOnOtherRanks
                worked_s = group.worked_s
                for ask in asks:
                    await self.reproduce(group, ask)
                self._audits.note_repeated(group)
                group.worked_s = group.last_request_s = worked_s
                if not untested <= group.counts.keys():  # One has left again.
                    raise RestartOnOtherRanks
            self._proven |= {machine.hello.instance for machine in verdicts}


def _starts_of(request: Request) -> list[StoredState]:
    """List the vectors of its own run that a request loads."""
    if isinstance(request, Operate):
        return list(request.start.values())
    return [request.start] if isinstance(request, Prepare) and request.start else []


def _rehearsed_s(phase_seconds: dict[str, float]) -> float:
    """Estimate a rehearsal's time from that of a step's phases."""
    return sum(phase_seconds.get(phase, 0.0) for phase in ("forward", "hamiltonian", "backward"))


def _may_end(group: RankGroup) -> bool:
    """Tell whether no handover, save of a checkpoint or adopted step needs these very ranks."""
    return group.is_idle and not (group.has_leavers or group.newcomers)


def _first_machines(group: RankGroup) -> set[Machine]:
    """Return the group's machines, without those that have just taken ranks over."""
    return group.counts.keys() - group.newcomers


def _requests_ahead(group: RankGroup, reports: Reports) -> int:
    """Choose how many requests the ranks are sent before the last one is committed.

    A lone rank with quick steps gets two, or it would spend much of its time waiting.
    """
    if group.worked_s > _LONG_STEP_S:
        return 0
    return 2 if group.ranks == 1 and sum(reports.phase_seconds.values()) < _QUICK_STEP_S else 1
