"""Carries out schedules on a rank's shards."""

from collections import deque
from collections.abc import Callable, Sequence
from functools import cached_property, partial
from itertools import groupby
from typing import TYPE_CHECKING, cast

from qshard.arrays import Floats
from qshard.exchange.column_shuffle import shuffle_columns
from qshard.exchange.shuffle import shuffle
from qshard.faults import fault_context, memory_fault_point
from qshard.placement.moves import Action, LentRound, PassRange, Remap, Scope, Shuffle, Upkeep
from qshard.placement.schedule.tasks import ComputeSlice, Instruction, SendPiece, Wait, WorkSchedule
from qshard.rank.background import BackgroundPasses
from qshard.state.slices import EVERYTHING, WHOLE, Piece, Slice
from qshard.sweeps.chain import Chain
from qshard.sweeps.lending.sweep import LentSweep
from qshard.sweeps.workspace import Workspace

if TYPE_CHECKING:
    from qshard.rank.state import LocalState

_DENSITY_PARTS = 16
"""Density passes have no good forecast, so they run in parts whose pace shows the time left."""


class Executor:
    """Runs instructions in order. Sends and waits are charged to the stopwatch's "exchange"."""

    def __init__(self, state: "LocalState") -> None:
        self.state = state
        self._travelling = deque[tuple[int, Callable[[], None]]]()
        """The sends that have not been awaited: each one's number, and what finishes it."""

    def run(self, schedule: WorkSchedule[Action], phase: str) -> None:
        """Run a schedule of the phase's actions. All ranks must do so alike."""
        state, actions, finished = self.state, schedule.actions, list[Action]()
        for stretch in schedule.stretches:
            state.replay.pause_point(phase)
            state.replay.result_of(None, self._carry_out, stretch, actions, phase, finished)
        for action in (action for action in actions if action.scope != "overflow"):
            match action:
                case Remap():
                    state.layout = action.layout_after(state.layout)
                case Shuffle():
                    state.layout = action.after
                case PassRange():
                    state.layout = state.program.layouts_after[phase][action.stop - 1]

    def settle(self, last: int | None = None) -> None:
        """Wait until all sends have arrived, or those up to the number `last`.

        At a pause point all ranks have queued the same sends, so all of them can arrive.
        """
        with self.state.stopwatch.timing("exchange"):
            while self._travelling and (last is None or self._travelling[0][0] <= last):
                self._travelling.popleft()[1]()

    def _carry_out(
        self,
        stretch: Sequence[Instruction],
        actions: Sequence[Action],
        phase: str,
        finished: list[Action],
    ) -> None:
        for instruction, following in zip(stretch, [*stretch[1:], None], strict=True):
            if self._travelling:
                self.state.mesh.exchanger.monitor.raise_failure()
            match instruction:
                case Wait(number):
                    self.settle(number)
                case ComputeSlice(at, part, is_last):
                    fault_context(overlapped=int(bool(self._travelling or part.fixed)))
                    self._compute(actions[at], phase, part)
                    finished += [actions[at]] * is_last
                case SendPiece(at, piece, number, is_middle, is_last):
                    if piece == EVERYTHING and following == Wait(number) and not self._travelling:
                        fault_context(overlapped=0)
                        self._compute(actions[at], phase, WHOLE)
                    else:
                        fault_context(overlapped=1)
                        with self.state.stopwatch.timing("exchange"):
                            finish = self._send(actions[at], phase, piece, is_middle)
                        self._travelling.append((number, finish))
                    finished += [actions[at]] * is_last
            is_alone = len(finished) == 1
            while finished and not self._travelling:
                self._offer_to_faults(action := finished.pop(0), phase)
                if self.state.watch:
                    self.state.watch.note(action, phase, is_alone)

    def _send(
        self, action: Action, phase: str, piece: Piece, is_middle: bool
    ) -> Callable[[], None]:
        if isinstance(action, LentRound):
            return self._start_round(action, phase)
        if isinstance(action, PassRange):
            work_for = partial(self.state.keeper.workspace, action)
            return self._background.start(self.state.sweeps[phase], work_for, action, piece)
        assert isinstance(action, Remap)
        return self._start_remap(action, phase, piece, is_middle, may_block=False)

    def _start_round(self, action: LentRound, phase: str) -> Callable[[], None]:
        sweep = cast(LentSweep, cast(Chain, self.state.sweeps[phase]).only)
        return sweep.start(self.state.work, action.number, action.stage)

    def _start_remap(
        self, remap: Remap, phase: str, piece: Piece, is_middle: bool, may_block: bool
    ) -> Callable[[], None]:
        state, is_excursion = self.state, remap.scope == "overflow"
        return state.mesh.start_remap(
            self._vectors(remap.scope, remap.vectors),
            remap.swaps,
            state.ownership.of_overflow if is_excursion else state.ownership,
            state.team,
            piece,
            is_middle=is_middle and not is_excursion,
            may_block=may_block,
            # Between the passes of a visit, the check for damage counts the sign of a zero too.
            keeps_signs=not state.ownership.sector and state.program.plan.phases[phase].turns_psi,
        )

    def _compute(self, action: Action, phase: str, part: Slice) -> None:
        state, ownership = self.state, self.state.ownership
        match action:
            case Remap():
                piece, is_whole = Piece(part.fixed, (part.value,)), part == WHOLE
                with state.stopwatch.timing("exchange"):
                    self._start_remap(action, phase, piece, is_whole, may_block=is_whole)()
            case LentRound(stage="compute"):
                with state.timeline.computing(phase, action, part):
                    self._start_round(action, phase)()
            case LentRound():
                self._start_round(action, phase)()
            case Upkeep():
                state.keeper.carry_out(action, part)
            case _ if action.scope == "overflow" and not state.work.overflow:
                pass
            case Shuffle(before, after, scope=scope):
                vectors = self._vectors(scope, action.vectors)
                if ownership.sector:
                    shuffle_columns(vectors, action, ownership, state.mesh.rank, state.team, part)
                else:
                    bits = (ownership.of_home_groups if scope == "home" else ownership).shard_bits
                    shuffle(vectors, before, after, bits, state.team, part)
            case PassRange(start, stop) if state.program.plan.phases[phase].kind == "density":
                count = len(state.program.plan.phases[phase].passes)
                for first in range(start, stop, length := -(-count // _DENSITY_PARTS)):
                    last = min(first + length, stop)
                    self._run_passes(phase, first, last, part, "all", state.work)
                    state.timeline.mark(last / count)
            case PassRange(start, stop, scope=scope):
                with state.timeline.computing(phase, action, part):
                    for first, end, work in state.keeper.stretches(action):
                        self._run_passes(phase, first, end, part, scope, work)

    def _run_passes(
        self, phase: str, start: int, stop: int, part: Slice, scope: Scope, work: Workspace
    ) -> None:
        """Run passes on the scope's shards. Only those that exchange need them all in one call."""
        if work.overflow and self.state.program.placement.phases[phase].excursions:
            work = list(work.ranges())[scope == "overflow"]
        passes = self.state.program.plan.phases[phase].passes[start:stop]
        wholes = (bool(not work.overflow or own.partner or own.lent_stops) for own in passes)
        for is_whole, group in groupby(wholes):
            stop = start + len(list(group))
            for view in [work] if is_whole else work.ranges():
                self.state.sweeps[phase].run(view, slice(start, stop), part)
            start = stop

    def _vectors(self, scope: Scope, count: int) -> list[Floats]:
        """Return the scope's part of psi, and of lam if it is in use, up to `count` vectors."""
        work, ownership = self.state.work, self.state.ownership
        vectors = [vector for vector in (work.psi, work.lam)[:count] if vector is not None]
        if scope == "all":
            return vectors  # No views of them, since the arena knows its vectors by identity.
        home = ownership.home << ownership.shard_bits
        return [vector[:home] if scope == "home" else vector[home:] for vector in vectors]

    @cached_property
    def _background(self) -> BackgroundPasses:
        return BackgroundPasses(self.state.mesh, self.state.team.size)

    def _offer_to_faults(self, action: Action, phase: str) -> None:
        """Let a test damage the vectors, once passes are done and nothing is on the wire."""
        if isinstance(action, PassRange) and action.scope != "overflow":
            with_data = self.state.program.plan.phases[phase].vectors_before(action.stop)
            padding = self.state.ownership.format.padded(0)
            for name, vector in zip(("psi", "lam"), self._vectors("all", with_data), strict=False):
                memory_fault_point("memory.amplitude", vector[: len(vector) - padding], vector=name)
