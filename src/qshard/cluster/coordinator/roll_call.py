"""Passing `cluster down` on to every node, also to one whose agent is just being restarted."""

import asyncio
import math
from collections.abc import Mapping
from contextlib import suppress
from typing import Any

from qshard.cluster.protocol import orders
from qshard.wire import clock
from qshard.wire.channel import Channel
from qshard.wire.cluster_file import Timeouts

_POLL_S = 0.01


class RollCall:
    """An agent that hangs up without saying that its node ends has `connect_s` to come back."""

    def __init__(
        self, own_name: str, agents: Mapping[Channel[Any], orders.KeepAlive], timeouts: Timeouts
    ) -> None:
        self._own_name, self._agents, self._timeouts = own_name, agents, timeouts
        self._awaited_until: dict[str, float] = {}
        """For each other node that may be running. Infinite while it is connected."""
        self._order: orders.Shutdown | None = None
        """Once it is out, it also holds for those that come later."""
        self._forget_expired = clock.Throttled(self._keep_awaited, timeouts.connect_s)

    def note_arrival(self, name: str, channel: Channel[Any]) -> None:
        if name != self._own_name:
            self._awaited_until[name] = math.inf
        if self._order:
            channel.post(self._order)

    def note_loss(self, name: str) -> None:
        if name in self._awaited_until:
            self._awaited_until[name] = clock.now() + self._timeouts.connect_s
        self._forget_expired()

    def note_end(self, name: str) -> None:
        self._awaited_until.pop(name, None)

    async def end_nodes(self, order: orders.Shutdown) -> None:
        """All are told at once, so that no job meets a cluster that is half down."""
        began = clock.now()
        with suppress(TimeoutError):
            async with asyncio.timeout(self._timeouts.connect_s):
                while not order.is_under_way and self._is_any_missing(began):
                    await asyncio.sleep(_POLL_S)
        self._order = order
        for channel in self._agents:
            channel.post(order)

    def _keep_awaited(self) -> None:
        now, awaited = clock.now(), self._awaited_until
        self._awaited_until = {node: until for node, until in awaited.items() if now < until}

    def _is_any_missing(self, since: float) -> bool:
        """An agent may have died so lately that its connection still looks open."""
        now = clock.now()
        awaited = {name for name, until in self._awaited_until.items() if now < until}
        return awaited != {
            said.name
            for channel, said in self._agents.items()
            if said.name in awaited and channel.silent_s < now - since
        }
