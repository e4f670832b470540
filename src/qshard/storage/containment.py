"""Whether one copy of a run holds every step and order that another holds."""

from functools import cached_property

from qshard.storage.ledger import Log
from qshard.storage.manifest import RunEntry, RunSpec, identity_of, progress_of
from qshard.storage.view import RunView


def origin_of(spec: RunSpec) -> str:
    """The identity with which a run was created. Copies that imports have made of it share this."""
    return spec.origin or identity_of(spec)


class RunCopy(RunView):
    """A run as one ledger held it when it was read."""

    @property
    def name_log(self) -> Log:
        return self._name_log

    def replace_with(self, entry: RunEntry) -> None:
        """Append an entry. Raises `FencedError` if the run has changed since it was read."""
        self._register.store(entry)

    def contains(self, other: "RunCopy") -> bool:
        """Whether this copy could take the other's place without any loss.

        Steps follow from the orders before them. So equal orders give equal steps, and only a
        replan makes two copies compute different ones.
        """
        if origin_of(self.spec) != origin_of(other.spec):
            return False
        if progress_of(self.entry) < progress_of(other.entry):
            return False
        later_replans = [step for step, _ in self._replans[len(other._replans) :]]
        if any(gap.series == "events" for gap in self.gaps):  # Any later order may be one.
            later_replans += [step for step, _ in self._orders[len(other._orders) :]]
        requests, other_requests = (
            [request for _, request in run._orders] for run in (self, other)
        )
        return (
            requests[: len(other_requests)] == other_requests
            and self.entry.receipts.length >= other.entry.receipts.length
            and self._replans[: len(other._replans)] == other._replans
            and all(step >= other.step for step in later_replans)
            and self._energies.items() >= other._energies.items()
        )

    @cached_property
    def _orders(self) -> list[tuple[int, str]]:
        return [(receipt.step, receipt.request) for receipt in self.receipts()]

    @cached_property
    def _replans(self) -> list[tuple[int, str]]:
        """Each replan's step, and its notice, which names both plans."""
        return [(event.step, event.message) for event in self.events() if event.kind == "replan"]

    @cached_property
    def _energies(self) -> dict[int, str]:
        """The steps that can still be read. A copy that has lost a page does not contain them."""
        return {record.step: repr(record.energy) for record in self.history()}
