"""A forward pass that saves its state between stages, and goes on from there."""

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.job import Reason, ReasonToLeave
from qshard.cluster.coordinator.rank_group import RankGroup
from qshard.cluster.coordinator.run_job import RunContext, RunJob, matching_state
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.events import RunState
from qshard.rank.requests import Prepare
from qshard.storage.manifest import Activity, SavedState
from qshard.storage.run import Run
from qshard.wire import clock

_WORK_PER_SAVE = 2.0
"""A stage is not saved until this many times the last save's time has gone into computing."""


class SimulationJob(RunJob):
    """The job of `simulate --run`."""

    def __init__(self, call: calls.Simulate, run: Run, context: RunContext) -> None:
        super().__init__(call.run.name, call.options, run, context)
        self._request = call.preparation
        self._files_are_damaged = False
        self._retries = 0

    @property
    def home(self) -> tuple[str, ...]:
        saved, is_shared = self.entry.saved, self.context.store.is_shared
        return () if is_shared or self._files_are_damaged or not saved else saved.state.nodes

    def activity(self, state: RunState, message: str = "") -> Activity:
        goal = calls.Goal(steps=0, save_state="final", options=self.options)
        return Activity(state=state, message=message, job=codec.encode(goal))

    def failed(self, cause: orders.Cause, message: str) -> None:
        super().failed(cause, message)
        if cause == "stored":
            self._files_are_damaged = True
            self.announce("damaged", f"{message}. The circuit is applied again from its start")

    async def work(self, group: RankGroup, reason_to_leave: ReasonToLeave) -> Reason:
        *stops, end = group.placed.stops
        saved = None if self._files_are_damaged else self.entry.saved
        done = 0 if saved is None else end if saved.passes_done is None else saved.passes_done
        stage = Prepare(self._request.params, start_pass=done, start=saved.state if saved else None)
        started = next_save_at = clock.now()
        parts = []
        for stop in [*(each for each in stops if each > done), None]:
            due = stop is None or clock.now() >= next_save_at
            save_as = self.new_attempt() if due and not (saved and done == end) else None
            queries = self._request.queries if stop is None else ()
            reports = await group.ask(
                replace(stage, stop_pass=stop, save_as=save_as, queries=queries)
            )
            parts.append(self.result_of(reports, clock.now() - started))
            old = self.entry.saved
            digest = old.state.digest if old and old.passes_done == stop else None
            state = matching_state(group, reports, digest, "the saved state")
            if save_as:
                await self.save(SavedState(0, stage.params, state, stop))
                self._files_are_damaged = False
                self._retries, self.causes = self._retries + len(self.causes), []
                save_s = reports.phase_seconds.get("save", 0.0)
                next_save_at = clock.now() + _WORK_PER_SAVE * save_s
                if stop is not None and (reason := reason_to_leave()):
                    return reason
            stage = Prepare(stage.params, start_pass=stop or 0)
        by_rank = tuple(map(sum, zip(*(part.bytes_sent_by_rank for part in parts), strict=True)))
        self.result = replace(
            parts[-1],
            bytes_sent=sum(by_rank),
            bytes_sent_by_rank=by_rank,
            retries=self._retries + len(self.causes),
        )
        return Reason.DONE
