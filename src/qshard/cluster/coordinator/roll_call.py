"""Passing `cluster down` on to every node, also to one whose agent is just being restarted."""

import asyncio
import math
from collections.abc import Callable, Mapping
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
        self._is_told: Callable[[str], bool] = lambda _: False

    def note_arrival(self, name: str, channel: Channel[Any]) -> None:
        if name != self._own_name:
            self._awaited_until[name] = math.inf
        if self._is_told(name):
            channel.post(self._order)

    def note_loss(self, name: str) -> None:
        if name in self._awaited_until:
            self._awaited_until[name] = clock.now() + self._timeouts.connect_s

    def note_end(self, name: str) -> None:
        self._awaited_until.pop(name, None)

    async def end_nodes(self, order: orders.Shutdown) -> None:
        """This node goes last, since its end is this coordinator's."""
        timeouts = self._timeouts
        # Until the absent are back, all stay, so that no job meets a cluster that is half down.
        await self._wait_while(lambda until: until < math.inf, timeouts.connect_s)
        self._tell(order, lambda name: name != self._own_name)
        await self._wait_while(lambda _: True, timeouts.silence_s + timeouts.connect_s)
        self._tell(order, lambda _: True)

    def _tell(self, order: orders.Shutdown, is_told: Callable[[str], bool]) -> None:
        """It also holds for those that come later."""
        for channel, said in self._agents.items():
            if is_told(said.name) and not self._is_told(said.name):
                channel.post(order)
        self._order, self._is_told = order, is_told

    async def _wait_while(self, is_due: Callable[[float], bool], most_s: float) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(most_s):
                while any(clock.now() < at and is_due(at) for at in self._awaited_until.values()):
                    await asyncio.sleep(_POLL_S)
