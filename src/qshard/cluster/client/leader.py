"""A client's line to whichever coordinator leads."""

import errno
import math
import sys
import time
from collections.abc import Callable, Generator
from contextlib import closing, suppress
from functools import partial
from itertools import count
from ssl import SSLError
from typing import Protocol, TypeVar
from weakref import WeakSet

import msgspec
from msgspec.structs import asdict

from qshard import __version__, codec, progress
from qshard.cluster.client.cancellation import raise_if_cancelled
from qshard.cluster.client.forks import reset_after_fork
from qshard.cluster.client.trouble import LedgerTrouble, RunFolderError
from qshard.cluster.etcd.permit import Permit
from qshard.cluster.etcd.witness import Testimony
from qshard.cluster.node.limits import lasting_cause
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.events import Committed, Event, Notice
from qshard.cluster.protocol.releases import MixedReleasesError
from qshard.cluster.protocol.seats import OTHER_STORE, SeatFinder
from qshard.errors import InputError, QshardError, RefusedError
from qshard.storage.ledger import DamagedError, UnavailableError
from qshard.wire.blocking import BlockingChannel
from qshard.wire.cluster_file import ClusterFile, Coordinator
from qshard.wire.errors import AuthenticationError, SilenceError, is_from_signal_handler
from qshard.wire.timeouts import scaled_timeout_s

R = TypeVar("R")

_PATIENT = calls.Compute, calls.Simulate, calls.Propose, calls.Submit, calls.FetchObject
_FIRST_REDIAL_S = 0.01
_LONGEST_REDIAL_S = 0.25
_MAX_LOSSES = 50
"""Connections lost in the middle of one call, with no step in between."""


class UnreachableError(QshardError):
    """No coordinator has answered as the leader for too long."""


class Clock(Protocol):
    """What a client needs of the `time` module."""

    def monotonic(self) -> float: ...

    def sleep(self, seconds: float, /) -> None: ...


def dial(cluster: ClusterFile, coordinator: Coordinator) -> BlockingChannel[calls.FromLeader]:
    return BlockingChannel(
        coordinator.host,
        coordinator.port,
        key=cluster.key,
        label=orders.LABEL,
        kind=calls.FromLeader,
        timeout_s=cluster.timeouts.connect_s / 4,
    )


class Leader:
    """Calls may come from any thread. Each is repeated until some leader has answered it."""

    def __init__(
        self,
        cluster: ClusterFile,
        is_starting: bool = False,
        clock: Clock = time,
        dial: Callable[[ClusterFile, Coordinator], BlockingChannel[calls.FromLeader]] = dial,
        finder: SeatFinder | None = None,
    ) -> None:
        self.clock, self._dial = clock, dial
        self._cluster, self.timeouts = cluster, cluster.timeouts
        self.patience_s = cluster.timeouts.patience_s
        """How long a cluster may stay silent."""
        self.known_failure: Callable[[], QshardError | None] = lambda: None
        """Whoever has started the cluster may know that no leader will come."""
        self.before_repeating: Callable[[calls.Call], None] = lambda _: None
        """It may raise, if a call must not be sent again."""
        self.permit = Permit()
        """It is shown to each coordinator, until a leader has answered."""
        self._coordinators = list(cluster.coordinators)
        self._finder = (finder or SeatFinder(cluster)) if cluster.store else None
        self._looks_again_at = -math.inf
        self._proven: orders.LeaseMark | None = None
        """The mark that a leader has last accepted."""
        self._idle: list[tuple[Coordinator, BlockingChannel[calls.FromLeader]]] = []
        self._exists = is_starting
        """Until the cluster has been heard from, its absence is not waited out."""
        self._closed = False
        self._seen = Testimony()
        """Covers every step that this client was told of. No leader that lacks it answers."""
        self._was_answered = False
        self._trouble = LedgerTrouble(self.timeouts, clock.monotonic)
        self._channels: WeakSet[BlockingChannel[calls.FromLeader]] = WeakSet()
        reset_after_fork(self)

    @property
    def trouble(self) -> str:
        """What a coordinator has lately said is wrong with the ledger, if anything."""
        return self._trouble.current

    def after_fork(self) -> None:
        """The child dials for itself, also in the middle of a call."""
        self._idle.clear()
        for channel in self._channels:
            channel.close()

    def close(self) -> None:
        self._closed = True
        self._drop_idle()

    def ask(
        self,
        call: calls.Call,
        kind: type[R],
        announce: Callable[[Notice], None] | None = None,
        is_patient: bool = False,
        silence_s: float = math.inf,
    ) -> R:
        require_readable(call)
        is_patient = is_patient or isinstance(call, _PATIENT)
        attempts = count()

        def attempt() -> Generator[Event | None, None, calls.Reply]:
            if next(attempts):
                self.before_repeating(call)
            return (yield from self.exchange(call))

        return _reply_of(self.converse(attempt, is_patient, silence_s), kind, announce)

    def ask_once(self, call: calls.Call, kind: type[R]) -> R:
        """Raises `OSError` instead of trying again."""
        return _reply_of(self.exchange(call), kind, None)

    def converse(
        self,
        attempt: Callable[[], Generator[Event | None, None, R]],
        is_patient: bool,
        silence_s: float = math.inf,
    ) -> Generator[Event | None, None, R]:
        """Repeat `attempt` whenever its line fails. Keep-alives are yielded as None.

        Unless the caller `is_patient`, a lasting report that the ledger is out of use is an answer.
        `silence_s` shortens the wait for a caller that has a timeout of its own.
        """
        trouble_since, told_at, redial_s, losses = None, math.inf, _FIRST_REDIAL_S, 0
        asked_at = self.clock.monotonic()
        while True:
            heard, events, began_at = False, attempt(), self.clock.monotonic()
            try:
                while True:
                    raise_if_cancelled()
                    if self._trouble.outlasts_haste(waited_s := self.clock.monotonic() - asked_at):
                        raise self._unreachable(SilenceError(), waited_s)
                    event = next(events)
                    heard = True
                    losses = 0 if isinstance(event, Committed) else losses
                    # A keep-alive may also fall into a try that is about to meet the same trouble.
                    if event or self.clock.monotonic() - began_at > self.timeouts.silence_s:
                        told_at = math.inf
                    yield event
            except StopIteration as end:
                reply: R = end.value
                return reply
            except AuthenticationError as error:
                raise InputError(f"the cluster refused this client: {error}") from error
            except OSError as error:
                if is_from_signal_handler(error):
                    raise
                if failure := self.known_failure():
                    raise failure from error
                if error.errno == errno.EMFILE:
                    raise RefusedError(f"refused: {error}. {lasting_cause(error)}") from error
                now, losses = self.clock.monotonic(), losses + heard
                if heard or trouble_since is None:
                    trouble_since = now
                limit_s = self.patience_s if self._exists else self.timeouts.connect_s
                is_over = now - trouble_since > min(limit_s, silence_s)
                if self._trouble.current and not is_patient:
                    told_at = min(told_at, now)
                    is_over |= now - told_at > self._trouble.patience_s(error)
                if is_over or losses > _MAX_LOSSES or self._closed:
                    raise self._unreachable(error, now - min(trouble_since, told_at)) from error
            finally:
                events.close()
            self.clock.sleep(redial_s)
            redial_s = min(1.2 * redial_s, _LONGEST_REDIAL_S)

    def exchange(self, call: calls.Call) -> Generator[Event | None, None, calls.Reply]:
        """One try, with one coordinator. If it fails, the next try goes to another."""
        coordinator, channel, has_progress, message = self._first_to_try(), None, False, None
        existed, shown = self._exists, None
        try:
            try:
                coordinator, channel = self._idle.pop()
            except IndexError:
                self._channels.add(channel := self._dial(self._cluster, coordinator))
                channel.preface = [calls.Greeting(__version__)]
                if shown := self._mark_to_show():
                    channel.preface.append(orders.KeepAlive(lease=shown))
                may_found = not self._was_answered and self.permit.is_given()
                if (members := self._cluster.etcd_members) or self._seen.generation or may_found:
                    report = calls.PositionReport(
                        **asdict(self._seen), etcd_members=members, may_found=may_found
                    )
                    channel.send(report, self.timeouts.silence_s)
            self._exists = True
            channel.send(
                call, self.timeouts.setup_s if _is_large(call) else self.timeouts.silence_s
            )
            # These jobs end when their client hangs up.
            ends_with_client, sent_at = (
                isinstance(call, calls.Compute | calls.Simulate),
                self.clock.monotonic(),
            )
            while True:
                work_s = self.clock.monotonic() - sent_at if ends_with_client else 0.0
                message = channel.receive(scaled_timeout_s(self.timeouts.silence_s, work_s))
                if isinstance(message, orders.KeepAlive):
                    _log(self._trouble.hear, message.trouble)
                if isinstance(message, calls.Standby):
                    self._exists = existed or message.reason != OTHER_STORE
                    _log(partial(self._trouble.hear, is_of_run=message.is_of_run), message.trouble)
                    raise (RunFolderError if message.is_of_run else ConnectionError)(message.reason)
                if isinstance(message, progress.Progress):
                    _log(progress.report, message)
                    has_progress = True
                    continue
                if has_progress and not isinstance(message, orders.KeepAlive):
                    _log(progress.report, None)
                    has_progress = False
                if isinstance(message, calls.Reply | calls.Error):
                    break
                if isinstance(message, orders.KeepAlive) and message.seen:
                    self._note(message.seen)
                yield None if isinstance(message, orders.KeepAlive) else message
        except BaseException as error:
            self._coordinators = sorted(self._coordinators, key=coordinator.__eq__)
            if channel:
                channel.close()
            self._drop_idle()
            is_hangup = isinstance(error, ConnectionError | SSLError) and channel and not message
            if is_hangup and not self._was_answered:
                self._refuse_earlier_release(coordinator)
            if (
                isinstance(error, AuthenticationError)
                and self._finder
                and self._finder.shares_secret
            ):
                raise ConnectionError("another program now has the leader's address") from error
            raise
        self._idle.append((coordinator, channel))
        self._proven = shown or self._proven
        self._note_answer()
        if isinstance(message, calls.Error):
            raise message.exception()
        return message

    def _note_answer(self) -> None:
        if not self._was_answered:
            self.permit.use_up()
        self._was_answered = True

    def _first_to_try(self) -> Coordinator:
        """Choose a coordinator. Before a new connection, a store is asked now and then who leads.

        While it does not answer, those that it last named are tried in turn.
        """
        if self._finder and not self._idle and self.clock.monotonic() >= self._looks_again_at:
            try:
                self._coordinators = list(self._finder.find())
            except (UnavailableError, DamagedError) as error:
                _log(self._trouble.hear, str(error))
            self._looks_again_at = self.clock.monotonic() + self.timeouts.heartbeat_s
        for coordinator in self._coordinators:
            return coordinator
        raise ConnectionError("the store names none")

    def _mark_to_show(self) -> orders.LeaseMark | None:
        """Read a store's lease once the line stands. Its coordinator must know no later entry.

        While the store does not answer, a leader that has answered before needs no new proof.
        """
        try:
            return self._finder.read_mark() if self._finder else None
        except (UnavailableError, DamagedError) as error:
            _log(self._trouble.hear, str(error))
            if not self._proven:
                raise ConnectionError(str(error)) from error
            return orders.LeaseMark(self._proven.holder, sys.maxsize)

    def _note(self, seen: Testimony) -> None:
        """Keep the later of two high-water marks, since a thread may read its answer late."""
        if seen.generation != self._seen.generation or seen.high_water > self._seen.high_water:
            self._seen = seen

    def _refuse_earlier_release(self, coordinator: Coordinator) -> None:
        """Raise if a coordinator has hung up because it leads with release 0.4.0 or earlier.

        Those know no `Greeting`. They name their release only when they describe a run.
        """
        with suppress(OSError), closing(self._dial(self._cluster, coordinator)) as channel:
            channel.send(calls.Describe(calls.RunRef("release")), self.timeouts.connect_s)
            deadline = self.clock.monotonic() + self.timeouts.connect_s
            while self.clock.monotonic() < deadline:
                reply = channel.receive(self.timeouts.connect_s)
                if isinstance(reply, calls.Description):
                    raise MixedReleasesError.between(
                        __version__, reply.release or "0.2.0 or earlier"
                    )
                if not isinstance(reply, orders.KeepAlive):
                    return

    def _drop_idle(self) -> None:
        with suppress(IndexError):
            while True:
                self._idle.pop()[1].close()

    def _unreachable(self, error: OSError, waited_s: float) -> QshardError:
        if trouble := self._trouble.current:
            kind: type[QshardError] = UnreachableError
            what = "the cluster's ledger"
            if self._trouble.is_of_run:  # Calls about other runs may succeed.
                kind, what = QshardError, "the run's folder"
            return kind(
                f"{what} has been out of use for {waited_s:.0f} s: {trouble}. "
                "The same command goes on once that is mended"
            )
        places = ", ".join(f"{each.host}:{each.port}" for each in self._cluster.coordinators)
        if self._cluster.store:
            places = ", ".join(f"{each.host}:{each.port}" for each in self._coordinators)
            places = places or self._cluster.store.location
        return UnreachableError(
            f"no leader answered at {places} for {waited_s:.0f} s ({error}). Check that the nodes "
            "are running. Committed steps are safe, and the same command goes on from them. "
            "Meanwhile status, history, report and export can read a run with --offline"
        )


def _log(report: Callable[[R], None], news: R) -> None:
    """A log that cannot be written is no fault of the line, and no reason to give up."""
    with suppress(OSError):
        report(news)


def _reply_of(
    conversation: Generator[Event | None, None, object],
    kind: type[R],
    announce: Callable[[Notice], None] | None,
) -> R:
    try:
        while True:
            if isinstance(event := next(conversation), Notice) and announce:
                announce(event)
    except StopIteration as end:
        assert isinstance(end.value, kind)
        return end.value
    finally:
        conversation.close()


def require_readable(call: calls.Call) -> None:
    """A leader hangs up on a call that it cannot decode, which would look like a lost line."""
    try:
        codec.decode(codec.encode(call), calls.Call)  # type: ignore[arg-type]
    except (msgspec.ValidationError, NotImplementedError, OverflowError) as error:
        raise InputError(f"an argument has the wrong type or size: {error}") from error


def _is_large(call: calls.Call) -> bool:
    """A plan may need longer on a slow line than a silent leader is given."""
    if isinstance(call, calls.Submit):
        return bool(call.new_plan or call.creation.problem)
    if isinstance(call, calls.Propose):
        return bool(call.creation.problem)
    return isinstance(call, calls.Simulate) or (isinstance(call, calls.Compute) and bool(call.plan))
