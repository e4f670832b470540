"""The orders by which spares take over some machines' ranks in the middle of a request."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

from msgspec.structs import replace

from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.coordinator.rank_group import RankGroup, opening_on
from qshard.cluster.protocol import orders
from qshard.faults import fault_point
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts


@dataclass
class Succession:
    """A machine that leaves, and the spare that is to take all its ranks of one job."""

    leaver: Machine
    spare: Machine
    addresses: bytes = b""
    pids: tuple[int, ...] = ()
    rehearsal: orders.Rehearse | None = None
    rehearsed: tuple[bytes, ...] = ()
    """What the spare's ranks computed, if there was time for a rehearsal."""
    receivers: tuple[bytes, ...] = ()
    """Where they wait for the state, once they are ready."""


class SparesFailed(Exception):
    """These spares could not be prepared. The job's ranks know nothing of it."""

    def __init__(self, reasons: Mapping[Machine, str]) -> None:
        self.reasons = reasons


class Handover:
    """Carries out successions in one rank group, one batch at a time."""

    def __init__(
        self, job: Job, group: RankGroup, membership: Membership, timeouts: Timeouts
    ) -> None:
        self._job, self._group, self._membership, self._timeouts = job, group, membership, timeouts

    async def prepare(
        self, successions: Sequence[Succession], rehearsal: orders.Rehearse | None
    ) -> None:
        """Start ranks on the spares while the request goes on."""
        group, spares = self._group, [succession.spare for succession in successions]
        taken = {pair.spare: group.share_on(pair.leaver) for pair in successions}
        places = {
            pair.spare: {"first_rank": group.first_rank_of(pair.leaver)} for pair in successions
        }
        (described,) = await self.ask_ranks([successions[0].leaver], orders.DescribeLaunch(0))
        ask = partial(self._ask_spares, spares)
        self._membership.upload(group.job, self._job.load, spares)
        threads = self._job.options.threads
        shares = {
            spare: opening_on(spare, share, described.opened, threads)
            for spare, share in taken.items()
        }
        for succession, opened in zip(
            successions, await ask(described.opened, shares), strict=True
        ):
            succession.addresses = opened.addresses
        launched = await ask(_launch_after(described.launch, successions), places)
        rehearsed = await ask(rehearsal) if rehearsal else None
        for index, ready in enumerate(await ask(orders.StandBy(0))):
            succession = successions[index]
            succession.pids, succession.receivers = launched[index].pids, ready.by_rank
            fault_point("handover.prepared")
            if rehearsed:
                succession.rehearsal, succession.rehearsed = rehearsal, rehearsed[index].by_rank

    async def pause(self) -> int:
        """Stop all ranks at the first pause point that none has passed, and return its number."""
        machines = list(self._group.counts)
        point: int = 1 + max(held.point for held in await self.ask_ranks(machines, orders.Hold(0)))
        await self.ask_ranks(machines, orders.PauseAt(0, point))
        return point

    async def switch(self, successions: Sequence[Succession], point: int) -> None:
        """Move the paused ranks' state to the spares, which then belong to the group."""
        group, work = self._group, self._group.paused_work
        successors = {pair.leaver: pair.spare for pair in successions}
        (described,) = await self.ask_ranks([successions[0].leaver], orders.DescribeLaunch(0))
        moving = Round([*successors, *successors.values()], group.job)
        fault_point("handover.order", order="TakeState")
        is_adoptable = group.newcomers.keys() <= group.counts.keys() - successors.keys()
        taking = orders.TakeState(moving.ticket, work, point, is_adoptable, job=group.job)
        self._membership.broadcast(taking, successors.values())
        for pair in successions:
            pair.leaver.channel.post(orders.GiveState(moving.ticket, pair.receivers, job=group.job))
        await group.await_stage(moving)
        launch = _launch_after(described.launch, successions)
        machines = [successors.get(machine, machine) for machine in group.counts]
        await self.ask_ranks(machines, orders.Relink(0, launch.addresses, launch.roster))
        group.replace_machines(successors, {pair.spare: pair.pids for pair in successions})

    def resume(self) -> None:
        group = self._group
        fault_point("handover.order", order="GoOn")
        self._membership.broadcast(
            orders.GoOn(group.paused_work.ticket, job=group.job), group.counts
        )

    async def vouch(self, succession: Succession) -> bool | None:
        """Tell whether the machine that has left gets the bits of its successor's rehearsal.

        None if either has not rehearsed.
        """
        with suppress(SparesFailed):
            if succession.rehearsal:
                (answer,) = await self._ask_spares([succession.leaver], succession.rehearsal)
                return bool(answer.by_rank == succession.rehearsed)
        return None

    def _send(
        self,
        machines: Sequence[Machine],
        order: orders.HandoverOrder | orders.Open | orders.Launch,
        own: Mapping[Machine, dict[str, Any]] | None = None,
    ) -> Round:
        fault_point("handover.order", order=type(order).__name__)
        round_ = Round(machines, self._group.job)
        self._membership.broadcast(
            replace(order, ticket=round_.ticket, job=round_.job), machines, own
        )
        return round_

    async def ask_ranks(
        self, machines: Sequence[Machine], order: orders.HandoverOrder
    ) -> list[Any]:
        """Give an order whose failure ends the epoch."""
        return await self._group.await_stage(self._send(machines, order))

    async def _ask_spares(
        self,
        machines: Sequence[Machine],
        order: orders.HandoverOrder | orders.Open | orders.Launch,
        own: Mapping[Machine, dict[str, Any]] | None = None,
    ) -> list[Any]:
        """Give an order to machines that the request does not depend on."""
        round_, timeouts = self._send(machines, order, own), self._timeouts
        round_.is_setup, idle_s = True, 0.0
        while not await round_.wait(timeouts.heartbeat_s):
            is_active = round_.advanced or round_.busy or round_.is_setting_up
            round_.advanced = round_.busy = round_.is_setting_up = False
            idle_s = 0.0 if is_active else idle_s + timeouts.heartbeat_s
            if idle_s >= timeouts.stall_s or clock.now() - round_.began_at >= timeouts.setup_s:
                raise SparesFailed(dict.fromkeys(round_.awaited, "it does not answer"))
        if round_.failures:
            raise SparesFailed({machine: report.message for machine, report in round_.failures})
        return list(round_.answers.values())


def _launch_after(launch: orders.Launch, successions: Sequence[Succession]) -> orders.Launch:
    by_leaver = {succession.leaver.name: succession for succession in successions}
    addresses, counts = [], {}
    for (name, count), address in zip(launch.roster.counts.items(), launch.addresses, strict=True):
        succession = by_leaver.get(name)
        addresses.append(succession.addresses if succession else address)
        counts[succession.spare.name if succession else name] = count
    roster = replace(launch.roster, counts=counts)
    return replace(launch, addresses=tuple(addresses), roster=roster, probes=())
