"""A forward pass that saves its state between stages, and goes on from there."""

from collections.abc import Sequence

from qshard.procedures.procedure import Actions, Ask, Commit, JointAnswer, Procedure
from qshard.rank.requests import Prepare
from qshard.storage.advance import Advance
from qshard.storage.manifest import CIRCUIT_END, PSI, SavedState


class StagedSimulation(Procedure):
    """The job of `simulate --run`. Its position is the number of passes that are saved."""

    command = "simulate"
    needs_client = loads_vectors = True

    @property
    def is_complete(self) -> bool:
        return self.entry.position == CIRCUIT_END

    def actions(self, stops: Sequence[int]) -> Actions:
        params, end = self.entry.spec.initial_params, stops[-1]
        done, start = 0, None
        if self.entry.saved and not self.files_are_damaged:
            done, start = min(self.entry.position, end), self.entry.saved.state
        is_finished = start is not None and done == end
        for stop in [*(stop for stop in stops[:-1] if stop > done), None]:
            queries = self.queries if stop is None else ()
            is_saved = (stop is None or self.can_afford_a_save) and not is_finished
            old = self.entry.saved
            answer: JointAnswer = yield Ask(
                Prepare(params, queries=queries, start_pass=done, start=start, stop_pass=stop),
                saves=(PSI,) if is_saved else (),
                digests={PSI: old.state.digest} if old and old.passes_done == stop else {},
            )
            if is_saved:
                saved = SavedState(0, params, answer.vectors[PSI], stop)
                yield Commit(Advance(position=stop or CIRCUIT_END, vectors={PSI: saved}))
            done, start = stop or end, None
