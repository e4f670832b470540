"""Pauses a rank group for a checkpoint: when losses make it pay, or before machines leave."""

import asyncio
import math
from collections.abc import Callable

from qshard.cluster.coordinator.checkpoints import Checkpoints
from qshard.cluster.coordinator.handover import Handover
from qshard.cluster.coordinator.membership import Machine, Membership
from qshard.cluster.coordinator.rank_group import RankGroup, RestartOnOtherRanks
from qshard.cluster.protocol import orders
from qshard.faults import fault_point
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts

_ESTIMATE_ERROR = 2
"""The estimates of a step's end, and of a save, may be too low by this factor."""


class CheckpointSaver:
    """Runs beside a group's requests. `stranded` lists its machines that leave with no spare."""

    def __init__(
        self,
        checkpoints: Checkpoints,
        group: RankGroup,
        handover: Handover,
        membership: Membership,
        timeouts: Timeouts,
        stranded: Callable[[], list[Machine]],
    ) -> None:
        self._checkpoints, self._group, self._handover = checkpoints, group, handover
        self._membership, self._tick_s, self._stranded = membership, timeouts.heartbeat_s, stranded
        self._saved_for: set[Machine] = set()

    async def keep_saving(self, is_handover_near: Callable[[], bool]) -> None:
        while True:
            await asyncio.sleep(self._tick_s / 2)
            stranded = self._stranded()
            if self._must_save_for(stranded):
                if await self._save():
                    self._saved_for = set(self._stranded())
            elif not is_handover_near() and self._checkpoints.is_due(self._group):
                await self._save()
            all_leave = stranded and self._saved_for >= self._group.counts.keys()
            if all_leave and self._notice_s(stranded) < self._left_s:
                raise RestartOnOtherRanks  # Their nodes can end now.

    async def keep_coordinators(self) -> None:
        """Ask the coordinators that have notice too to stay until the work is saved or has moved.

        Of a store's, which are all nodes, only the leader is needed.
        """
        group, membership = self._group, self._membership
        while True:
            await membership.await_change(self._tick_s / 2)
            is_long = group.is_worth_saving(max(group.work_s, group.last_request_s))
            if is_long and self._notice_s(list(group.counts)) < math.inf:
                for machine in membership.machines.values():
                    if machine.hello.is_coordinator and machine.hello.seat == membership.own_seat:
                        machine.channel.post(orders.Stay())
            await asyncio.sleep(self._tick_s / 10)  # Notices come in bursts.

    @property
    def _left_s(self) -> float:
        progress = None if fault_point("position.outlasts_notice") else self._group.progress
        return progress.left_s if progress and progress.left_s is not None else math.inf

    def _notice_s(self, machines: list[Machine]) -> float:
        return min(map(self._membership.deadline_of, machines)) - clock.now()

    def _must_save_for(self, stranded: list[Machine]) -> bool:
        """Tell whether the step will outlast the notice, or may do so and can afford a save."""
        if self._saved_for.issuperset(stranded):
            return False
        group, left_s, notice_s = self._group, self._left_s, self._notice_s(stranded)
        unsaved_s, save_s = self._checkpoints.unsaved_s(group), self._checkpoints.save_s(group)
        if unsaved_s + self._checkpoints.earlier_s < save_s or not group.is_worth_saving(unsaved_s):
            return False
        is_in_doubt = left_s + _ESTIMATE_ERROR * save_s < notice_s < _ESTIMATE_ERROR * left_s
        return is_in_doubt or notice_s < left_s + _ESTIMATE_ERROR * self._tick_s

    async def _save(self) -> bool:
        """Return False if the request ended before the ranks came to a pause point."""
        async with self._group.staging:
            await self._handover.pause()
            writing = await self._checkpoints.save(self._group, self._handover)
            self._handover.resume()
        if writing:
            await writing
        return bool(writing)
