"""One typed value kept in a log, and changed only by compare and swap."""

import secrets
from collections.abc import Collection
from typing import Any, Generic, TypeVar

from msgspec import Struct, field

from qshard import codec
from qshard.storage.envelope import unwrap_as, wrap
from qshard.storage.ledger import KEPT_ENTRIES, DamagedError, FencedError, Log, UnreadableError

T = TypeVar("T")


class _Entry(Struct, Generic[T], frozen=True):
    writer: str = field(name="writer")
    value: T = field(name="value")


class Register(Generic[T]):
    """A value whose every change is the log's next entry. `kind` is the type of the value."""

    def __init__(self, log: Log, kind: type[T]) -> None:
        self.number = -1
        """Of the newest entry seen, damaged or not. It grows with every change."""
        self.kept: dict[int, T] = {}
        """The intact entries seen, by number."""
        self.damaged: dict[int, str] = {}
        """A message for each one that is damaged or missing, or has a copy that is."""
        self.is_ours = False
        """Whether this object wrote the newest value that it knows of."""
        self._log = log
        self._kind: Any = _Entry.__class_getitem__(kind)  # type: ignore[attr-defined]
        self._writer = secrets.token_hex(8)

    @property
    def value(self) -> T | None:
        """The newest intact value seen."""
        return self.kept[max(self.kept)] if self.kept else None

    def load(self) -> T | None:
        """Read the log again. Raises `DamagedError` if it has entries, but no intact one."""
        try:
            stored = self._log.entries()
        except UnreadableError as error:
            self.number, self.is_ours = error.number, False
            raise
        self.number, self.is_ours = max(stored, default=-1), False
        intact: dict[int, _Entry[T]] = {}
        damaged = self._missing(stored.keys()) | self._log.damaged_copies
        for number in sorted(stored):
            try:
                intact[number] = unwrap_as(self._log, number, stored[number], self._kind)
            except DamagedError as error:
                damaged[number] = str(error)
        if damaged and not intact:
            raise DamagedError("no intact entry is left: " + "; ".join(damaged.values()))
        self.damaged = damaged
        self.kept = {number: entry.value for number, entry in intact.items()}
        self.is_ours = bool(intact) and intact[max(intact)].writer == self._writer
        return self.value

    def store(self, value: T) -> None:
        """Raises `FencedError` if the log has changed since this object last saw it.

        After an `UnavailableError` the outcome is unknown, and the write may still land later.
        Then `load`, and store again: of two writes for one number, only one can land.
        """
        number = self.number + 1
        if not self._log.append(number, wrap(number, codec.encode(_Entry(self._writer, value)))):
            self.is_ours = False
            raise FencedError(f"another coordinator has written {self._log.locate(number)}")
        self.kept = {n: old for n, old in self.kept.items() if n > number - KEPT_ENTRIES}
        self.kept[number] = value
        self.number, self.is_ours = number, True

    def _missing(self, found: Collection[int]) -> dict[int, str]:
        """A log is never shorter than `KEPT_ENTRIES`. If it is, either end may have gone."""
        newest, missing = max(found, default=-1), {}
        for number in range(max(0, newest - KEPT_ENTRIES + 1), newest):
            if number not in found:
                other = f" or {self._log.locate(newest + 1)}" if number < min(found) else ""
                missing[number] = f"{self._log.locate(number)}{other} is missing"
        return missing
