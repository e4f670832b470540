"""A run's steps, events, receipts and answers: lists that only grow, in the run's own writes.

The newest rows travel inside each log entry. Older ones move to pages, and only after they were
committed, so a page is the same whichever coordinator writes it.
"""

import time
from collections.abc import Sequence
from typing import Any, Generic, TypeVar

from msgspec import Struct, field

from qshard import codec
from qshard.arrays import Floats
from qshard.storage.envelope import unwrap_as, wrap
from qshard.storage.ledger import Log

PAGE_ROWS = 64
_PAGE_NUMBERS = 8192
REWOUND = "rewound"
"""The kind of event with which a run gives up its steps since the last audit."""

Row = TypeVar("Row")


class StepRecord(Struct, frozen=True, array_like=True):
    step: int
    energy: float
    gradient_norm: float | None
    seconds: float
    retries: int
    active_ranks: int
    bytes_sent: int
    phase_seconds: dict[str, float] = field(default_factory=dict)
    accepted: bool = True
    """False for a trial point that the optimizer rejected."""
    commit_seconds: float = 0.0
    """How long the commit before this one took. `Run.commit` fills it in."""
    unix_time: float = field(default_factory=time.time)
    rounding_bound: float = 0.0
    wire_bytes: int | None = None


class StoredEvent(Struct, frozen=True):
    kind: str = field(name="kind")
    """Such as failure, recovery, degradation, refusal, damage or replan."""
    message: str = field(name="message")
    nodes: tuple[str, ...] = field(name="nodes", default=())
    seconds: float = field(name="seconds", default=0.0)
    """How long it lasted, where that applies."""
    unix_time: float = field(name="unix_time", default_factory=time.time)
    step: int = field(name="step", default=0)
    """The last step committed before it. `Run` fills in this and `epoch`."""
    epoch: int = field(name="epoch", default=0)


class Receipt(Struct, frozen=True, array_like=True):
    """Shows that a client's request has taken effect, so that it does not when it is repeated."""

    request: str
    step: int
    events: int
    """How many of each the run had before it."""


class StoredAnswer(Struct, frozen=True, eq=False, array_like=True):
    """All that one step found, for a client that owns the optimizer, or of an evolution."""

    point: str
    """From `point_hash`. An evolution has none."""
    value: float
    numbers: Floats | None
    """The gradient, or the observed row."""


def point_hash(params: Floats) -> str:
    return codec.content_hash(params.tobytes())[:32]


def answers_per_page(numbers: int) -> int:
    """Count the answers on one page.

    Every entry carries up to a page of them, so long rows get short pages.
    """
    return min(max(_PAGE_NUMBERS // max(numbers, 1), 1), PAGE_ROWS)


class Series(Struct, Generic[Row], frozen=True):
    """A list that only grows: its full pages, and the rows after them."""

    pages: int = field(name="pages", default=0)
    recent: tuple[Row, ...] = field(name="recent", default=())
    suffix: str = field(name="suffix", default="")
    """Of its pages' names. Runs that were imported, or began in format 2, have one."""
    page_rows: int = field(name="page_rows", default=PAGE_ROWS)

    @property
    def length(self) -> int:
        return self.pages * self.page_rows + len(self.recent)


def extended(log: Log, name: str, series: Series[Row], rows: Sequence[Row]) -> Series[Row]:
    """`series`, which must be committed, with `rows` added."""
    pages, recent, full = series.pages, series.recent, series.page_rows
    while len(recent) >= full:
        page = page_name(name, series, pages)
        log.put(page, wrap(page, codec.encode(recent[:full])), twice=True)
        pages, recent = pages + 1, recent[full:]
    return Series(pages, (*recent, *rows), series.suffix, full)


def read_page(log: Log, name: str, series: Series[Any], page: int, kind: Any) -> list[Any]:
    item = page_name(name, series, page)
    rows: list[Any] = unwrap_as(log, item, log.get(item), list[kind])
    return rows


def page_name(name: str, series: Series[Any], page: int) -> str:
    return f"{name}-{page:08d}{series.suffix}"
