"""All that a trial sent, was told and did, as JSON Lines. Times are seconds since 1970."""

import threading
import time
from pathlib import Path
from typing import Any, Literal, TypeAlias, TypeVar

import msgspec
from msgspec import Struct, field

Json: TypeAlias = dict[str, Any]
Role: TypeAlias = Literal[
    "train", "watch", "status", "evaluate", "survey", "stop", "delete", "import", "other"
]


class Demand(Struct, frozen=True):
    """How a command must end, unless the harness signalled it."""

    promise: int = 7
    code: int = 0
    phrases: tuple[str, ...] = ()
    """Patterns that its standard error must match."""
    excuses: tuple[str, ...] = ()
    """A failure with one of these messages is in order."""


class Outcome(Struct, frozen=True):
    """What `status`, `history` and `history --notices` print for a finished run."""

    status: Json
    steps: list[Json]
    notices: list[Json]


class _Entry(Struct, frozen=True, tag=True, kw_only=True):
    time: float = field(default_factory=time.time)


class Started(_Entry, frozen=True):
    command: int
    role: Role
    subject: str
    """The run, or for an evaluation its point."""
    arguments: list[str]
    demand: Demand


class Printed(_Entry, frozen=True):
    command: int
    text: str


class Warned(_Entry, frozen=True):
    """A line of standard error."""

    command: int
    text: str


class Exited(_Entry, frozen=True):
    command: int
    code: int
    signalled: bool


class Fired(_Entry, frozen=True):
    """A fault that is known to have struck. `time` is when steps were seen again."""

    name: str
    began: float
    aborts: str = ""
    """The run whose history must show a failed attempt for it."""
    hits_leader: bool = False
    is_direct: bool = False
    """Whether it killed or damaged a rank, or failed a write, at the time when it `began`."""


class Forfeited(_Entry, frozen=True):
    """The harness destroyed the only ledger entry that held this step."""

    run: str
    step: int


class Concluded(_Entry, frozen=True):
    run: str
    steps: int
    found: Outcome
    reference_run: Outcome
    reference_energy: float
    """Of the final parameters."""


class Reference(_Entry, frozen=True):
    point: str
    energy: float
    gradient: list[float]


class Observed(_Entry, frozen=True):
    """Something that only the harness can see, such as a hang or a process left behind."""

    promise: int
    claim: str
    holds: bool


Entry: TypeAlias = (
    Started | Printed | Warned | Exited | Fired | Forfeited | Concluded | Reference | Observed
)
E = TypeVar("E", bound=Entry)


class Recorder:
    """Any thread may add. The file is complete even if the harness dies."""

    def __init__(self, path: Path) -> None:
        self.entries: list[Entry] = []
        self._path, self._lock = path, threading.Lock()

    def add(self, entry: Entry) -> None:
        with self._lock, self._path.open("ab") as file:
            self.entries.append(entry)
            file.write(msgspec.json.encode(entry) + b"\n")


def read_record(path: Path) -> list[Entry]:
    return msgspec.json.Decoder(Entry).decode_lines(path.read_bytes())


def only(kind: type[E], record: list[Entry]) -> list[E]:
    return [entry for entry in record if isinstance(entry, kind)]
