"""Where a call runs: on processes of its own, on a standing cluster, or on an open connection."""

import logging
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Self, TypeAlias, TypedDict, cast

from qshard import codec
from qshard.arithmetic.grid import RoundingChoice
from qshard.cluster.client import Client, Session
from qshard.cluster.client.trouble import as_part_of_work
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Notice
from qshard.cluster.protocol.options import Auto, Options, Ranks, Transport
from qshard.errors import InputError
from qshard.model.circuit import validate
from qshard.model.problem import Problem
from qshard.paths import FilePath, local_path
from qshard.state.layout import Shape
from qshard.state.sector import Storage

RunLike: TypeAlias = FilePath | RunRef

log = logging.getLogger("qshard.api")

_KEPT_SESSIONS = 8
_NOTICE_LEVELS = dict.fromkeys(("started", "paused", "yardstick", "ended"), logging.DEBUG) | {
    "grown": logging.INFO
}


class Connection:
    """Keeps processes and the plans of recent problems between calls. Pass it as `cluster`.

    Without a cluster file it owns a private cluster on this machine, which ends with it. A
    forked child may go on using it, and then has connections or a private cluster of its own.

    `offline` reads the runs of a standing cluster that is down, straight from its ledger. That
    serves `status`, `history`, `trained_circuit` and `write_report`.
    """

    def __init__(self, cluster_file: FilePath | None = None, *, offline: bool = False) -> None:
        self.cluster_file = None if cluster_file is None else Path(local_path(cluster_file))
        self.client = Client(self.cluster_file, offline=offline)
        self._sessions: dict[tuple[str, bytes], Session] = {}
        self._offline = offline

    def __reduce__(self) -> tuple[object, ...]:
        """Make a copy connect anew, to the same cluster file or to a private cluster of its own."""
        file = self.cluster_file and self.cluster_file.absolute()
        return partial(Connection, file, offline=self._offline), ()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Disconnect, and end a private cluster. Leaving a `with` block does the same."""
        self._sessions.clear()
        self.client.close()

    def session(self, problem: Problem, options: Options, like: Shape | None = None) -> Session:
        """Open a session. Problems that differ only in their parameters' values share one plan."""
        encoded = codec.encode(problem)
        key = codec.content_hash(encoded), codec.encode((options, like))
        if (session := self._sessions.pop(key, None)) is None:
            validate(problem.circuit)
            own = _own_copy(problem, encoded)
            session = self.client.session(own, options, announce, like)
        self._sessions[key] = session
        for oldest in list(self._sessions)[:-_KEPT_SESSIONS]:
            self._sessions.pop(oldest, None)  # Another thread may have taken it.
        return session


def _own_copy(problem: Problem, encoded: bytes) -> Problem:
    """A session may plan long after the call, when the caller has changed its arrays."""
    copy = codec.decode(encoded, Problem)
    copy.circuit.with_lines(problem.circuit.find_line).with_junction(problem.circuit.junction)
    return copy


Cluster: TypeAlias = Connection | FilePath | None


class Resources(TypedDict, total=False):
    """Keywords that every computing call takes. One that is None counts as not given."""

    cluster: Cluster
    ranks: Ranks | None
    threads: int | Auto | None
    spares: int | None
    min_ranks: int | None
    transport: Transport | None
    layout: Sequence[int] | Auto | None
    storage: Storage | None
    priority: int | None
    spare_memory_gib: float | Auto | None
    rounding: RoundingChoice | None


@contextmanager
def connected(cluster: Cluster) -> Iterator[Connection]:
    if isinstance(cluster, Connection):
        yield cluster
    else:
        with Connection(cluster) as connection:
            yield connection


@contextmanager
def started(resources: Resources, detach: bool = False) -> Iterator[tuple[Connection, Options]]:
    """The processes start in the background, while the caller reads its input."""
    options = options_of(resources)
    with as_part_of_work(), connected(resources.get("cluster")) as connection:
        if detach and not connection.cluster_file:
            raise InputError(
                "--detach needs a standing cluster, since a run without one ends with its "
                "command. Give --cluster, or start one here: qshard cluster init; qshard cluster up"
            )
        connection.client.warm_up()
        yield connection, options


def options_of(resources: Resources) -> Options:
    fields = cast("dict[str, object]", {**resources})
    fields.pop("cluster", None)
    return Options(**fields)  # type: ignore[arg-type]


def run_ref(run: RunLike) -> str | RunRef:
    return run if isinstance(run, RunRef) else run_name(run)


def run_name(run: FilePath) -> str:
    """An empty name, as an unset shell variable leaves, would mean the current folder."""
    if not (name := local_path(run)):
        raise InputError("the run's name is empty")
    return name


def announce(notice: Notice) -> None:
    level = _NOTICE_LEVELS.get(notice.kind, logging.WARNING)
    log.log(level, "%s", notice.message, extra={"kind": notice.kind})
