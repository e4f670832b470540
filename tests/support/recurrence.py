"""A kind of durable job that qshard does not have: Chebyshev's recurrence, in two stored vectors.

Like an eigensolver it keeps its state in the ranks' memory between commits, and saves it only now
and then. New ranks go back to the saved vectors, and must arrive at the committed digests.
"""

from msgspec import Struct

from qshard import codec
from qshard.procedures.kinds import KINDS
from qshard.procedures.procedure import Ask, Commit, Procedure
from qshard.rank.requests import Operate, Outcome, Prepare
from qshard.storage.advance import Advance
from qshard.storage.manifest import SavedState

COSINE = 0.3
NAMES = "newer", "older"


class Reached(Struct):
    digests: dict[str, int] = {}


class Recurrence(Procedure):
    """After step n the newer vector is T_n(COSINE) psi. The "energy" is its squared length."""

    command, loads_vectors = "recur", True

    @classmethod
    def needs_lam(cls, optimizer):
        return True

    @staticmethod
    def operate(state, data):
        with state.as_psi(1):
            older = state.work.psi
        newer, is_first = state.work.psi, codec.decode(data, bool)
        following = COSINE * newer if is_first else 2 * COSINE * newer - older
        older[:], newer[:] = newer, following
        return Outcome(energy=state.digest().norm)

    def actions(self, stops):
        params = self.entry.spec.initial_params
        if not self.entry.data:
            yield Commit(Advance(data=codec.encode(Reached())))
        saved = {} if self.files_are_damaged else self.entry.vectors
        start = {name: vector.state for name, vector in saved.items()}
        if not saved:
            yield Ask(Prepare(params), is_interlude=True)
        for step in range(saved["newer"].step + 1 if saved else 1, self.steps + 1):
            request = Operate("recurrence", step, codec.encode(step == 1), NAMES, start, stops[-1])
            start = {}
            if step <= self.step:
                known = codec.decode(self.entry.data, Reached).digests
                yield Ask(request, digests=known if step == self.step else {}, is_interlude=True)
                continue
            answer = yield Ask(request, saves=NAMES if self.saves_at(step) else ())
            vectors = {name: SavedState(step, params, answer.vectors[name]) for name in NAMES}
            data = codec.encode(Reached({name: answer.vectors[name].digest for name in NAMES}))
            advance = Advance(data=data, vectors=vectors if self.saves_at(step) else None)
            yield Commit(advance, is_step=True)


def register():
    KINDS["recurrence"] = Recurrence
