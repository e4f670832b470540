"""Whether one copy of a run holds every step and order that another holds."""

from collections import defaultdict
from collections.abc import Sequence
from functools import cached_property

from qshard.storage.history import PAGE_ROWS, StoredAnswer, page_name
from qshard.storage.ledger import KEPT_ENTRIES, DamagedError, Log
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

    def has_blob(self, content_hash: str) -> bool:
        try:
            self.blob(content_hash)
        except DamagedError:
            return False
        return True

    def replace_with(self, entry: RunEntry) -> None:
        """Append an entry. Raises `FencedError` if the run has changed since it was read."""
        self._register.store(entry)

    def contains(self, other: "RunCopy") -> bool:
        """Whether this copy could take the other's place without any loss.

        Steps follow from the orders before them. So equal orders give equal steps, and only a
        replan makes two copies compute different ones.
        """
        return self._has_steps_of(other) and not self._answers_only_in(other)

    def can_replace(self, other: "RunCopy") -> bool:
        """Whether it contains the other, once it has that one's full pages of answers."""
        in_pages = other.entry.answers.pages * other.entry.answers.page_rows
        lacking = self._answers_only_in(other) if self._has_steps_of(other) else None
        return lacking is not None and max(lacking, default=0) <= in_pages

    def still_contains(self, other: "RunCopy") -> bool:
        """Read what a copy that this one contained has gained since, and compare only that."""
        before = other.entry
        other.refresh()
        if other.entry.receipts != before.receipts:
            vars(other).pop("_orders", None)
        if other.entry.events != before.events:
            vars(other).pop("_replans", None)
        vars(other).pop("_energies", None)
        if self.lost_answers:
            vars(other).pop("lost_answers", None)
            return self.can_replace(other)
        known = before.steps.length if other.entry.steps.suffix == before.steps.suffix else 0
        return self._leads(other) and self._energies.items() >= other._energies_after(known).items()

    def lost_pages_in(self, other: "RunCopy") -> dict[str, Sequence[object]]:
        """Find the pages that this copy has lost, by name, in one with a part of its history."""
        shared = self._energies.keys() & other._energies.keys()
        if not self._leads(other) or any(self._energies[n] != other._energies[n] for n in shared):
            return {}
        steps, answers = defaultdict(list), self.entry.answers
        for record in other.history():
            if record.step not in shared:
                steps[(record.step - 1) // PAGE_ROWS].append(record)
        pages: dict[str, Sequence[object]] = {
            page_name("steps", self.entry.steps, page): rows
            for page, rows in steps.items()
            if len(rows) == PAGE_ROWS
        }
        for page in {(step - 1) // answers.page_rows for step in self._answers_only_in(other)}:
            rows = other.answers(page * answers.page_rows + 1)[: answers.page_rows]
            if len(rows) == answers.page_rows:
                pages[page_name("answers", answers, page)] = rows
        return pages

    @property
    def lost_entries(self) -> list[str]:
        """Name the entries without an intact copy that may be newer than the one that was read."""
        intact, damaged = self._register.kept, self._register.damaged
        newest = max(intact)
        is_short = newest == self._register.number and len(intact) < min(newest + 1, KEPT_ENTRIES)
        return [
            fault
            for number, fault in damaged.items()
            if number > newest or (is_short and self.log.locate(newest + 1) in fault)
        ]

    @cached_property
    def lost_answers(self) -> set[int]:
        """The steps whose answers are on a page without an intact copy."""
        self._rows("answers", self.entry.answers, StoredAnswer, 0)
        gaps = (gap for gap in self.gaps if gap.series == "answers")
        return {step for gap in gaps for step in range(gap.first, gap.last + 1)}

    def losses(self) -> list[str]:
        """Name the pages, the problem and the plans of which it has no intact copy."""
        _ = self._energies, self._orders, self._replans, self.lost_answers
        blobs = (name for name in self.blob_names if not self.has_blob(name))
        lost = (f"{self.log.locate(name)} is damaged or missing" for name in blobs)
        return [*dict.fromkeys(map(str, self.gaps)), *lost]

    def has_same_work(self, other: "RunCopy") -> bool:
        """Tell whether a copy that this one contains has computed all that this one has."""
        is_as_far = progress_of(self.entry) == progress_of(other.entry)
        return is_as_far and self.spec.plan == other.spec.plan and self._replans == other._replans

    def _has_steps_of(self, other: "RunCopy") -> bool:
        return self._leads(other) and self._energies.items() >= other._energies.items()

    def _answers_only_in(self, other: "RunCopy") -> set[int]:
        lost = {step for step in self.lost_answers if step <= other.entry.answers.length}
        return lost and lost - other.lost_answers

    def _leads(self, other: "RunCopy") -> bool:
        """Whether it is at least as far on, after the same orders."""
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
        return self._energies_after(0)

    def _energies_after(self, step: int) -> dict[int, str]:
        return {record.step: repr(record.energy) for record in self.history(step)}
