"""A client's answers, each sent after a high-water mark of the ledger that covers it."""

import asyncio
from typing import Any

from qshard import codec
from qshard.cluster.coordinator.alarm import Alarm
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.events import Committed
from qshard.storage.manifest import identity_of
from qshard.wire.channel import Channel

_FROM_LEDGER = Committed | calls.Accepted | calls.Description | calls.History | calls.Done
_SILENT_LEDGER = "the ledger does not answer"


class Outbox:
    """Keeps one call's messages in order. Only the client waits for a mark, never a commit."""

    def __init__(self, channel: Channel[Any], alarm: Alarm | None) -> None:
        self._channel, self._alarm = channel, alarm
        self._waiting: list[calls.FromLeader] = []
        self._sending: asyncio.Task[None] | None = None

    def post(self, message: calls.FromLeader) -> None:
        if self._waiting:
            self._waiting.append(message)
        elif self._alarm and isinstance(message, _FROM_LEDGER):
            self._waiting.append(message)
            self._sending = asyncio.create_task(self._send(self._alarm))
        else:
            self._channel.post(message)

    async def flush(self) -> None:
        if self._sending:
            await self._sending

    async def _send(self, alarm: Alarm) -> None:
        while covered := len(self._waiting):
            fact = _repeatable_fact(self._waiting[0]) if covered == 1 else None
            if not await alarm.catch_up(fact):  # The client hangs up, and repeats its call.
                reason = alarm.complaint or _SILENT_LEDGER
                self._channel.post(calls.Standby(reason, reason))
                return
            for message in orders.KeepAlive(seen=alarm.testimony), *self._waiting[:covered]:
                self._channel.post(message)
            del self._waiting[:covered]


def _repeatable_fact(message: calls.FromLeader) -> object:
    """Name the step that a running job's status confirms. Other messages are always news."""
    match message:
        case calls.Description(state="running", entry=entry) if entry:
            steps = codec.content_hash(codec.encode(entry.steps))
            return identity_of(entry.spec), steps, entry.milestone
    return None
