"""What a run keeps of its audits, in which machines repeat each other's work."""

from typing import Self

from msgspec import Struct, field
from msgspec.structs import replace

from qshard.errors import QshardError
from qshard.storage.history import StoredEvent

_GROUNDLESS = "came out otherwise: their rehearsals differ."
"""Release 0.5.0 found this of any simulation whose machines had unequal numbers of ranks."""


class Audit(Struct, frozen=True, omit_defaults=True):
    """The state of a run's audits."""

    step: int = field(name="step", default=0)
    """The last that has passed one."""
    snapshot: str = field(name="snapshot", default="")
    """The hash of a blob with a training as it stood then."""
    is_owed: bool = field(name="is_owed", default=False)
    """Whether something has been computed since that other seats must repeat."""
    is_interim: bool = field(name="is_interim", default=False)
    """Whether that audit was made on the way, so that even a lone machine owes a last one."""
    deferred: tuple[str, ...] = field(name="deferred", default=())
    """Snapshots of later steps that are still to be repeated, since a machine left after each."""
    doubt: str = field(name="doubt", default="")
    """What an audit has found that failed. The run does not go on while this is set."""
    author: str = field(name="author", default="")
    """The machine of a standing cluster that has computed the last commit, if it was alone."""
    plan: str = field(name="plan", default="")
    """The hash of a replaced plan whose debts must be paid before the present one does any work."""

    @property
    def has_groundless_doubt(self) -> bool:
        return _GROUNDLESS in self.doubt

    def open_work(self, step: int) -> str:
        """Name what a run at this step has computed since the audit, with a verb."""
        if not step:
            return "the stored state is"
        return f"steps {self.step + 1} to {step} are" if self.step + 1 < step else f"step {step} is"

    def waived(self, step: int, reason: str) -> tuple[Self, list[StoredEvent]]:
        """Give this without its debts, and the notice that must take their place."""
        notice = StoredEvent("unaudited", f"{self.open_work(step)} not audited: {reason}")
        return replace(self, is_owed=False, deferred=(), plan=""), [notice]

    def at_replan(self, plan: str, can_run: bool, step: int) -> tuple[Self, list[StoredEvent]]:
        """Give this as it is once a plan is replaced, with any notice. A doubt always stays.

        Of a run without steps, a new plan keeps no work.
        """
        if not step:
            return replace(self, is_owed=False), []
        if not (self.is_owed or self.deferred):
            return self, []
        if can_run:
            return replace(self, plan=self.plan or plan), []
        return self.waived(step, "this release cannot run the plan that could repeat it")


def require_undoubted(run: str, doubt: str) -> None:
    """Keep the values that a failed audit has put in doubt from whoever would use them."""
    if doubt:
        again = ". Or give the same simulate again" * (_GROUNDLESS in doubt)
        raise QshardError(f"the run {run} has no state to give, since {doubt}{again}")
