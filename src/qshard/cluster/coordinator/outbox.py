"""A client's answers, each sent after a high-water mark of the ledger that covers it."""

import asyncio
from typing import Any

from msgspec.structs import replace

from qshard import codec
from qshard.cluster.coordinator.alarm import Alarm
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.events import Notice
from qshard.cluster.protocol.status import ClusterStatus
from qshard.progress import Progress
from qshard.storage.manifest import identity_of
from qshard.wire.channel import Channel

_WITHOUT_STEPS = calls.Blob | calls.Identified | calls.QueuedRuns | calls.DrainCount | Progress
_EXEMPT = _WITHOUT_STEPS | Notice | calls.Standby | calls.Error
"""All other messages wait. The last three must get through while the ledger is out of use."""
_SILENT_LEDGER = "the ledger does not answer"
_UNMARKED = "the ledger is slow to answer, so the steps shown may not be confirmed yet"


class Outbox:
    """Keeps one call's messages in order. Only the client waits for a mark, never a commit."""

    def __init__(self, channel: Channel[Any], alarm: Alarm | None) -> None:
        self._channel, self._alarm = channel, alarm
        self._waiting: list[calls.FromLeader] = []
        self._sending: asyncio.Task[None] | None = None

    def post(self, message: calls.FromLeader) -> None:
        if self._waiting:
            self._waiting.append(message)
        elif self._alarm and _may_show_steps(message):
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
            if isinstance(status := self._waiting[0], ClusterStatus):
                self._waiting.clear()
                await self._send_status(alarm, status)
                return
            if not await alarm.catch_up(fact):  # The client hangs up, and repeats its call.
                reason = alarm.complaint or _SILENT_LEDGER
                self._channel.post(calls.Standby(reason, reason))
                return
            for message in orders.KeepAlive(seen=alarm.testimony), *self._waiting[:covered]:
                self._channel.post(message)
            del self._waiting[:covered]

    async def _send_status(self, alarm: Alarm, status: ClusterStatus) -> None:
        """Send the one answer that is also given without a mark. It then says what is wrong."""
        if await alarm.catch_up(is_in_haste=True):
            self._channel.post(orders.KeepAlive(seen=alarm.testimony))
        else:
            trouble = status.ledger.trouble or alarm.complaint or _UNMARKED
            status = replace(status, ledger=replace(status.ledger, trouble=trouble))
        self._channel.post(status)


def _may_show_steps(message: calls.FromLeader) -> bool:
    if isinstance(message, ClusterStatus):
        return any(job.step for job in message.jobs)
    return not isinstance(message, _EXEMPT)


def _repeatable_fact(message: calls.FromLeader) -> object:
    """Name the step that a running job's status confirms. Other messages are always news."""
    match message:
        case calls.Description(state="running", entry=entry) if entry:
            steps = codec.content_hash(codec.encode(entry.steps))
            return identity_of(entry.spec), steps, entry.milestone
    return None
