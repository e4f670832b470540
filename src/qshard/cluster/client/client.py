"""The one interface to a cluster, whether it is a standing one or private to this process."""

import math
import time
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import Literal, Self, TypeVar

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from qshard import codec
from qshard.arrays import Floats
from qshard.cluster.client import submission
from qshard.cluster.client.backend import ClusterBackend
from qshard.cluster.client.following import RunEvents
from qshard.cluster.client.leader import Leader, UnreachableError, require_readable
from qshard.cluster.client.offline import OfflineBackend
from qshard.cluster.client.private import AmplitudesElsewhereError, PrivateBackend
from qshard.cluster.client.proposing import Proposer
from qshard.cluster.client.session import Session, with_setup_since
from qshard.cluster.client.standing import StandingBackend
from qshard.cluster.client.trouble import in_haste
from qshard.cluster.etcd.permit import Permit
from qshard.cluster.protocol import calls, goals, records
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Event, Notice, Result, RunStatus, Verdict
from qshard.cluster.protocol.options import (
    JobOptions,
    Options,
    SaveState,
    check_schedule,
    whole_number,
)
from qshard.cluster.protocol.status import ClusterStatus
from qshard.errors import InputError, QshardError
from qshard.model.problem import Problem
from qshard.model.search import Space
from qshard.optimizers.settings import OptimizerSettings
from qshard.procedures import client_steps
from qshard.procedures.kinds import procedure_at, procedure_of
from qshard.rank.loss_terms import TargetState
from qshard.rank.requests import Prepare
from qshard.state.layout import Shape
from qshard.storage.audit import require_undoubted
from qshard.storage.history import StoredAnswer
from qshard.storage.ledger import DamagedError
from qshard.storage.manifest import RunEntry, identity_of, params_of, shape_of
from qshard.storage.view import NoSuchRunError
from qshard.units import UNLIMITED_STEPS
from qshard.wire.cluster_file import Timeouts, read_cluster_file

_Starting = TypeVar("_Starting", calls.Submit, calls.Simulate, calls.Propose)
_NONE_GIVEN = Options()


class RunSnapshot(RunRef, frozen=True, kw_only=True):
    """A run at one entry. `status` and `result` answer from that, so their answers agree."""

    found: calls.Description

    @property
    def entry(self) -> RunEntry:
        """The run's newest entry at that time."""
        return _required(self, self.found.entry)

    def __repr__(self) -> str:
        return f"<the run {self.name} at step {self.entry.steps.length}>"


class _PlanShape(Struct):
    """All that a reader needs of a stored plan."""

    shape: Shape
    space: Space | None = None


class Client:
    """Starts, follows and reads runs.

    Without a cluster file a run is a directory, and with one it is a name in the ledger. A name
    means whichever run has it now. Whoever makes several calls about one run passes the `RunRef`
    from `find` or from `RunEvents`, and gets an error if that run has been deleted.

    Iterators yield steps after their commit, each exactly once and in order, and raise the
    error that ends a run. They check their arguments and submit before they are returned.
    Any thread or forked child may use a client. `timeouts` are for a private cluster.
    An `offline` client reads a standing cluster's ledger itself, and can do nothing else.
    """

    def __init__(
        self,
        cluster_file: Path | None = None,
        timeouts: Timeouts | None = None,
        offline: bool = False,
    ) -> None:
        if offline and not cluster_file:
            raise InputError("--offline is for the runs of a standing cluster. Give --cluster too")
        self._backend: ClusterBackend = (
            _backend_of(cluster_file, offline)
            if cluster_file
            else PrivateBackend(timeouts or Timeouts())
        )
        self._plans = submission.PlanMaker(self._backend)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """End the private cluster. Runs on a standing one go on."""
        self._backend.close()

    @property
    def is_offline(self) -> bool:
        """Whether it can only read."""
        return isinstance(self._backend, OfflineBackend)

    @property
    def doubt(self) -> str:
        """Why an offline client may not see the latest steps. Empty if it is shown to."""
        return self._backend.doubt if isinstance(self._backend, OfflineBackend) else ""

    def warm_up(self) -> None:
        """Start the private cluster now, without waiting. Call it before reading the input."""
        self._backend.leader()

    def look_up(self, run: str | RunRef) -> tuple[RunRef, RunEntry | None]:
        """The run's newest entry and a reference that is bound to it, if there is such a run."""
        if isinstance(run, RunSnapshot):
            return run, run.found.entry
        run = self._ref(run)
        found = self._backend.read(calls.Describe(run), calls.Description)
        if found.entry is None:
            return RunRef(run.name, vacancy=found.vacancy), None
        return RunRef(run.name, identity_of(found.entry.spec)), found.entry

    def find(self, run: str | RunRef) -> RunRef:
        """A reference to the run that has this name now, and to no later one."""
        return self._existing(run)[0]

    def train(
        self,
        run: str | RunRef,
        problem: Problem,
        params: Floats,
        optimizer: OptimizerSettings | None,
        steps: int,
        save_state: SaveState | None = None,
        options: Options = _NONE_GIVEN,
        kind: str = "",
        settings: bytes = b"",
        like: Shape | None = None,
        labels: dict[str, str | int | float] | None = None,
    ) -> RunEvents:
        """Start a run of any kind that has steps, or resume it if it was started alike.

        It is planned for its ranks, or else `like` another run.
        """
        kind = kind or ("adapt" if problem.adaptation else "train")
        if problem.hamiltonian is None:
            raise InputError("training needs a Hamiltonian")
        run, entry = self.look_up(run)
        if entry:
            submission.require_current_plan(entry, partial(self._stored_object, run), steps)
        submission.require_storage(entry, options)
        goal = calls.GivenGoal(*check_schedule(steps, save_state), options)
        goal = replace(goal, steps=procedure_of(kind).total_steps(settings, steps))
        job_options = self._job_options(entry, options)
        plan = self._planner(planned := submission.as_planned(problem, optimizer), job_options)
        if like:
            plan = partial(self._plans.plan_like, like, planned, job_options)
        stored = partial(self._stored_object, run, "problem")
        creation = submission.creation_for(
            kind, entry, problem, params, optimizer, plan, stored, settings
        )
        creation = replace(creation, spec=replace(creation.spec, labels=labels or {}))
        return self._submit(calls.Submit(run, goal, creation))

    def resume(
        self,
        run: str | RunRef,
        steps: int | None = None,
        save_state: SaveState | None = None,
        options: Options = _NONE_GIVEN,
        replan: bool = False,
        from_audit: bool = False,
        point: Floats | None = None,
    ) -> RunEvents:
        """Go on with a run. A new plan is right at `point`, by default the next step's."""
        if replan and from_audit:
            raise InputError("give --from-audit first, and --replan in a later command")
        goal, new_plan = calls.GivenGoal(*check_schedule(steps, save_state), options), None
        run, entry = self._existing(run)
        records.require_resumable(run.name, entry)
        if steps is not None:
            goal = replace(
                goal, steps=procedure_of(entry.spec.kind).total_steps(entry.spec.settings, steps)
            )
        if replan:
            job_options = self._job_options(entry, options)
            plan = self._replanner(run, entry, job_options)
            spec, manifest = entry.spec, entry.manifest
            if point is None:
                point = manifest.optimizer.point if manifest else spec.initial_params
            planned = submission.plan_at(spec.kind, point, plan, spec.optimizer, spec.settings)
            new_plan = submission.arithmetic(), planned
            goal = replace(goal, planned_with=job_options)
        else:
            submission.require_current_plan(entry, partial(self._stored_object, run), steps)
            submission.require_storage(entry, options)
        if has_client := entry.spec.kind == client_steps.KIND:
            goal = replace(goal, steps=UNLIMITED_STEPS, save_state=save_state or "never")
            if (
                steps
                or save_state not in (None, "final")
                or not (replan or from_audit or save_state)
            ):
                raise InputError(
                    f"a program owns the optimizer of {run.name}. Run that program again to go "
                    "on. Here only --replan, --from-audit and --save-state final apply"
                )
        creation = calls.Creation(entry.spec)
        events = self._submit(calls.Submit(run, goal, creation, new_plan, from_audit=from_audit))
        events.steps *= not has_client
        return events

    @contextmanager
    def proposer(
        self,
        run: RunRef,
        problem: Problem,
        settings: bytes,
        options: Options,
        labels: dict[str, str | int | float],
        announce: Callable[[Notice], None] | None = None,
    ) -> Iterator[Proposer]:
        """Start a run whose optimizer the caller owns, or open it if it was started alike."""
        run, entry = self.look_up(run)
        if entry:
            submission.require_arithmetic(entry)
        submission.require_storage(entry, options)
        plan = self._planner(problem, self._job_options(entry, options))
        stored, zeros = (
            partial(self._stored_object, run, "problem"),
            np.zeros(len(problem.circuit.parameters)),
        )
        creation = submission.creation_for(
            client_steps.KIND, entry, problem, zeros, None, plan, stored, settings
        )
        creation = replace(creation, spec=replace(creation.spec, labels=labels))
        goal = calls.GivenGoal(UNLIMITED_STEPS, "never", options)

        def replan(ref: RunRef, point: Floats) -> None:
            deque(self.resume(ref, options=options, replan=True, point=point), 0)

        with self._claimed(calls.Propose(run, goal, creation, 0, zeros)) as (call, _):
            proposer, is_in_order = Proposer(self._backend, call, announce, replan), False
            try:
                yield proposer
                is_in_order = True
            except Exception as error:  # After an interruption or a lost cluster, nobody waits.
                is_in_order = not isinstance(error, QshardError) or isinstance(error, InputError)
                raise
            finally:
                proposer.close(waits=is_in_order)

    def make_states(self, run: RunRef, options: Options) -> RunEvents:
        """Have a finished search make and save its states. It keeps its own length and options."""
        run, entry = self._existing(run)
        submission.require_current_plan(entry, partial(self._stored_object, run), UNLIMITED_STEPS)
        goal = calls.GivenGoal(reader=options)
        return self._submit(calls.Submit(run, goal, calls.Creation(entry.spec)))

    def watch(self, run: str | RunRef, after_step: int | None = None) -> RunEvents:
        """Follow a run to its end, from now or from the step after `after_step`."""
        run, entry = self._existing(run)
        step = entry.steps.length if after_step is None else after_step
        return RunEvents(run, self._backend.watch(run, whole_number("after-step", step, 0)))

    def stop(self, run: str | RunRef) -> None:
        self._backend.stop(self.find(run))

    def remark(self, run: RunRef, message: str) -> None:
        """Note a yardstick in the history of a run that this client has submitted."""
        self._backend.leader().ask(calls.Remark(run, message), calls.Done)

    def release(self, run: str) -> None:
        """Stop a run if this client has it on its private cluster, whichever thread started it."""
        self._backend.release(self._backend.name_of(run))

    def delete(self, name: str, first: Callable[[RunRef], None] = lambda _: None) -> RunRef:
        """Remove a run that is not queued from a standing cluster, and tell which it was.

        `first` removes what belongs to the run, which nothing would lead to after an interruption.
        """
        return self._backend.delete(name, first)

    def status(self, run: str | RunRef) -> RunStatus:
        run = self.snapshot(run)
        return records.status_of(run.entry, run.found)

    def snapshot(self, run: str | RunRef, last_entry: RunEntry | None = None) -> "RunSnapshot":
        """The run as it is now, or as it was when it ended with `last_entry`.

        A snapshot stays as it is.
        """
        if isinstance(run, RunSnapshot):
            return run
        run = self._ref(run)
        asked = calls.Describe(run, with_figures=True)
        found = self._backend.describe(asked, is_patient=last_entry is not None)
        if last_entry:
            found = replace(
                found, entry=last_entry, state=None, ranks=(), progress=None, spares=None, audit=""
            )
        return RunSnapshot(run.name, identity_of(_required(run, found.entry).spec), found=found)

    def is_kept(self, run: RunRef) -> bool:
        """Whether the run has started or waited in the queue, so that no refusal can end it."""
        return self._backend.describe(calls.Describe(run)).is_kept

    def history(self, run: str | RunRef) -> list[Event]:
        """Raises `HistoryGapError` if a part of it is lost."""
        return records.whole(self.surviving_history(run))

    def surviving_history(self, run: str | RunRef) -> calls.History:
        return self._backend.read(calls.FetchHistory(self._ref(run)), calls.History)

    def problem(self, run: str | RunRef) -> Problem:
        """Read the run's problem as it was given. `result` has the circuit that it has grown to."""
        return codec.decode(self._stored_object(run, "problem"), Problem)

    def result(self, run: RunSnapshot) -> tuple[Problem, Floats]:
        """Return the `present_problem` and its parameters, unless they are in doubt."""
        require_undoubted(run.name, run.entry.audit.doubt)
        return self.present_problem(run), params_of(run.entry)

    def present_problem(self, run: RunSnapshot) -> Problem:
        """Read the problem with the run's present circuit and orbitals."""
        problem = self._grown_problem(run, entry := run.entry)
        if entry.spec.relaxes:
            from qshard.chemistry.relaxed_problem import in_orbitals  # Few commands need chemistry.

            problem = in_orbitals(problem, procedure_at(entry).orbitals)
        return replace(problem, loss=None)

    def shape(self, run: RunSnapshot) -> Shape | None:
        """Find the run's storage and split, which before its first step only its plan has."""
        if shape := shape_of(run.entry):
            return shape
        with suppress(DamagedError):
            return codec.decode(self._stored_object(run, "plan"), _PlanShape).shape
        return None

    def space(self, run: RunSnapshot) -> Space | None:
        """Find the storage of an evolution's vectors, which its plan has chosen."""
        return codec.decode(self._stored_object(run, "plan"), _PlanShape).space

    def answers(self, run: RunSnapshot) -> list[StoredAnswer]:
        """Read one for each step of a run whose kind keeps them, or raise `HistoryGapError`."""
        found, gaps = self.surviving_answers(run)
        if gaps:
            raise records.HistoryGapError(f"{gaps}. Compute them again in another run")
        return [*found.values()]

    def surviving_answers(self, run: RunSnapshot) -> tuple[dict[int, StoredAnswer], str]:
        """Read the answers that are not lost, by their steps from 0, and name the others."""
        require_undoubted(run.name, run.entry.audit.doubt)
        series, found, gaps = run.entry.answers, dict[int, StoredAnswer](), []
        for first in range(0, paged := series.pages * series.page_rows, series.page_rows):
            call = calls.FetchAnswers(self._ref(run), first + 1, allows_gap=True)
            page = self._backend.read(call, calls.Answers)
            found |= enumerate(page.rows, first)
            gaps.append(page.gap)
        return found | dict(enumerate(series.recent, paged)), "; ".join(filter(None, gaps))

    def verify(self, run: str | RunRef, repair: bool = False) -> Verdict:
        """Check the stored state. `resume` also repairs it."""
        run, entry = self._existing(run)
        verdict = self._backend.check(run)
        if not (repair and verdict.problems) or records.has_lost_plan(verdict, entry.spec):
            return verdict
        run, entry = self._existing(run)
        submission.require_arithmetic(entry)
        backend, goal = self._backend, calls.GivenGoal(repair_only=True)
        if not (isinstance(backend, PrivateBackend) and backend.repair_for_cluster(run)):
            repairing = calls.Submit(run, goal, calls.Creation(entry.spec))
            with closing(self._submit(repairing)) as events:
                for _ in events:
                    pass
        with suppress(AmplitudesElsewhereError):  # All that can be checked here is intact.
            return replace(verdict, repaired=not self._backend.check(run).problems)
        return replace(verdict, repaired=True)

    def session(
        self,
        problem: Problem,
        options: Options = _NONE_GIVEN,
        announce: Callable[[Notice], None] | None = None,
        like: Shape | None = None,
    ) -> Session:
        """Open a session. A client may have many, and each switch may restart the ranks.

        A plan that is made `like` a run's gives the same bits on any ranks.
        """
        job_options = self._job_options(None, options)
        plan = self._planner(problem, job_options, False)
        anew = Session(self._backend, plan, job_options, announce)
        if like is None:
            return anew
        plan = partial(self._plans.plan_like, like, problem, job_options)
        return Session(self._backend, plan, job_options, announce, anew)

    def simulate(
        self,
        run: str | RunRef,
        problem: Problem,
        request: Prepare,
        options: Options = _NONE_GIVEN,
        announce: Callable[[Notice], None] | None = None,
        labels: dict[str, str | int | float] | None = None,
    ) -> Result:
        """A `Prepare` that saves between stages, and resumes there when it is asked again."""
        started, params = time.perf_counter(), request.params
        run, entry = self.look_up(run)
        is_outdated = entry and submission.is_outdated(
            entry, self._stored_object(run, "plan"), problem
        )
        if not is_outdated:
            submission.require_storage(entry, options)
        job_options = self._job_options(entry, options)
        plan = self._planner(problem, job_options)
        stored = partial(self._stored_object, run, "problem")
        settings = (
            codec.encode(TargetState(params[:0], None, request.stored)) if request.stored else b""
        )
        creation = submission.creation_for(
            "simulate", entry, problem, params, None, plan, stored, settings
        )
        creation = replace(creation, spec=replace(creation.spec, labels=labels or {}))
        new_plan = None
        if is_outdated:
            new_plan = submission.arithmetic(), submission.plan_at("simulate", params, plan, None)
        call = calls.Simulate(run, creation, job_options, request.queries, new_plan)
        with self._claimed(call) as (call, _):
            return with_setup_since(started, self._backend.leader().ask(call, Result, announce))

    def cluster_status(
        self,
        settled: bool = False,
        with_runs: bool = False,
        silence_s: float = math.inf,
        every_run: bool = False,
    ) -> ClusterStatus:
        """`settled` first waits for joining machines. `with_runs` adds the runs at rest."""
        return self._backend.leader().ask(
            calls.Survey(settled, with_runs, every_run), ClusterStatus, silence_s=silence_s
        )

    def clear(self) -> list[str]:
        """Stop every run of the queue, the last first. One that fails keeps no other going."""
        leader, stopped, kind = self._backend.leader(), [], QshardError
        problems: list[str] = []
        for run in reversed(leader.ask(calls.ListQueue(), calls.QueuedRuns).runs):
            try:
                asking = calls.Identify(run.name)  # One without an identity cannot be read.
                with in_haste() if problems else nullcontext():
                    found = leader.ask(asking, calls.Identified).run if run.identity else run
                    self._backend.stop(run)
                if run.identity == found.identity:  # Or somebody has deleted it.
                    stopped.append(run.name)
            except QshardError as error:
                problems.append(f"{run.name}: {error}")
                if isinstance(error, UnreachableError):
                    kind = UnreachableError
                    break
        if problems:
            done = ", ".join(stopped) or "none"
            raise kind(f"not every run was stopped: {'; '.join(problems)}. Stopped: {done}")
        return stopped

    def drain(self, node: str, silence_s: float = math.inf) -> None:
        self._set_drained(calls.Drain, node, silence_s)

    def lift(self, node: str) -> None:
        self._set_drained(calls.Lift, node, math.inf)

    def _set_drained(
        self, kind: type[calls.Drain | calls.Lift], node: str, silence_s: float
    ) -> None:
        leader = self._backend.leader()
        before = leader.ask(calls.CountDrains(), calls.DrainCount, silence_s=silence_s)
        leader.ask(kind(node, before.count), calls.Done, silence_s=silence_s)

    def _ref(self, run: str | RunRef) -> RunRef:
        if isinstance(run, RunRef):
            return RunRef(run.name, run.identity, run.vacancy)
        return RunRef(self._backend.name_of(run))

    def _existing(self, run: str | RunRef) -> tuple[RunRef, RunEntry]:
        run, entry = self.look_up(run)
        return run, _required(run, entry)

    def _grown_problem(self, run: RunRef, entry: RunEntry) -> Problem:
        problem, growth = self.problem(run), entry.growth
        return problem.grown(growth.chosen.tolist(), growth.layers) if growth else problem

    def _replanner(self, run: RunRef, entry: RunEntry, options: JobOptions) -> submission.MakePlan:
        """A circuit that will have gates inserted is planned from its start, as its rounds are."""
        if entry.growth and entry.growth.layers and not entry.growth.is_last:
            start = self.problem(run)
            return partial(submission.regrown, self._planner(start, options), start, entry.growth)
        problem = self._grown_problem(run, entry)
        return self._planner(submission.as_planned(problem, entry.spec.optimizer), options)

    def _stored_object(self, run: str | RunRef, name: Literal["problem", "plan"]) -> bytes:
        return self._backend.read(calls.FetchObject(self._ref(run), name), calls.Blob).data

    def _planner(
        self, problem: Problem, options: JobOptions, is_for_run: bool = True
    ) -> submission.MakePlan:
        self.warm_up()
        return partial(self._plans.plan, problem, options, is_for_run)

    def _job_options(self, entry: RunEntry | None, given: Options) -> JobOptions:
        return goals.job_options_for(entry, given, self._backend.is_private)

    @contextmanager
    def _claimed(self, call: _Starting) -> Iterator[tuple[_Starting, ExitStack]]:
        """The claim ends with the block, unless it is taken from the stack."""
        require_readable(call)  # Before anything is written.
        with ExitStack() as held:
            identity = call.run.identity or identity_of(call.creation.spec)
            held.callback(self._backend.claim(RunRef(call.run.name, identity)))
            if not call.run.identity:
                call = replace(call, run=self._backend.reserve(call.run))
            yield call, held

    def _submit(self, call: calls.Submit) -> RunEvents:
        with self._claimed(call) as (call, held):
            accepted = self._backend.leader().ask(call, calls.Accepted)
            events, steps = self._backend.follow(call, accepted), call.goal.steps or accepted.steps
            stop = partial(self._backend.release, accepted.run.name)
            found = RunEvents(accepted.run, events, steps, stop, held.pop_all().close)
            found.may_end_early = procedure_of(call.creation.spec.kind).may_end_early
            return found


def _backend_of(cluster_file: Path, offline: bool) -> StandingBackend:
    cluster = read_cluster_file(cluster_file)
    if offline:
        return OfflineBackend(cluster)
    leader = Leader(cluster)
    leader.permit = Permit.beside(cluster_file)
    return StandingBackend(cluster, leader)


def _required(run: RunRef, entry: RunEntry | None) -> RunEntry:
    if entry is None:
        raise NoSuchRunError(f"there is no run at {run.name}. Start one with: qshard train")
    return entry
