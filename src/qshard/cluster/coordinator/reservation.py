"""One job's dealings with the queue: waiting for room, lending it, and giving it up."""

import asyncio
from collections import Counter
from collections.abc import Callable, Mapping

from msgspec.structs import replace

from qshard.cluster.coordinator.allocator import Allocator
from qshard.cluster.coordinator.assignment import Offer, room_on
from qshard.cluster.coordinator.claim import MEMORY, Claim, ClaimState, Demand
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.membership import Machine, Membership
from qshard.cluster.coordinator.sizing import Sizer, Sizing
from qshard.cluster.protocol.orders import Placed, Roster
from qshard.forecast.machines import granted_spare_bytes
from qshard.units import duration
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts

_SPARE_STEPS = 4
"""A job starts new ranks for more spare memory at most so often, while nothing takes it away."""


def _is_worth_new_ranks(placed: Placed, spare_bytes: int) -> bool:
    useful, held = placed.useful_spare_bytes, placed.spare_bytes
    return held < min(useful, held + useful // _SPARE_STEPS) <= spare_bytes


class Reservation:
    """The slots and memory of one job. It keeps them through failures, so that none is taken.

    `on_reclaim` is called when another job needs the room of ranks that are idle.
    """

    def __init__(
        self,
        key: str,
        allocator: Allocator,
        sizer: Sizer,
        membership: Membership,
        timeouts: Timeouts,
        on_reclaim: Callable[[], None],
    ) -> None:
        self.claim = Claim()
        self._key, self._allocator, self._sizer = key, allocator, sizer
        self._membership, self._timeouts, self._on_reclaim = membership, timeouts, on_reclaim
        self._updated = asyncio.Event()
        self._is_queued = False
        self._fewer: Sizing | None = None
        """The sizing behind the claim's fallback."""
        self._awaited_checkpoint: tuple[object, float] = None, 0.0
        """Which one the job waits for since its last failure, and until when."""
        self._tried_for_spreading: set[str] = set()
        allocator.claims[self.claim] = self._hear

    def use_for(self, job: Job) -> None:
        claim = self.claim
        claim.priority, claim.spares = job.options.priority, job.options.spares
        claim.is_request = job.is_request
        claim.wake()

    async def acquire(self, job: Job) -> tuple[Sizing, dict[Machine, int]]:
        """Returns when the job holds room for its ranks, with their number on each machine."""
        claim = self.claim
        claim.home, claim.seating = Counter(job.home), job.seating
        claim.checkpoint_holders = set(job.checkpoint.machines if job.checkpoint else ())
        claim.suspects = self._sizer.suspects(job)
        while True:
            try:
                whole = await self._sizer.for_cluster(job)
                if await self._await_ranks_of_checkpoint(job):
                    continue
                while self._membership.adopting:  # The room of those ranks is not yet claimed.
                    await self._await_update()
                sizing = await self._await_grant(job, whole)
            finally:
                claim.stop_asking()
            machines = self._membership.machines
            if sizing and machines.keys() >= claim.counts.keys():
                sizing = await self._fit_to_machines(job, sizing)
            if sizing and machines.keys() >= claim.counts.keys():
                break
        self._is_queued = False
        claim.goal = None if job.is_request else whole.demand.for_ranks(whole.most_ranks)
        self._membership.release(self._key, but=claim.machines)
        return sizing, {machines[name]: count for name, count in claim.counts.items()}

    def adopt(self, roster: Roster) -> None:
        """Hold the room of ranks that the last leader launched."""
        claim, demand = self.claim, Demand.of(roster.placed)
        claim.grant(demand, dict(roster.counts))
        claim.goal, claim.spare_bytes = (
            demand.for_ranks(roster.most_ranks),
            roster.placed.spare_bytes,
        )
        self._membership.release(self._key, but=claim.counts)  # A spare may have stood by.
        self._allocator.update_now()

    def with_spare_memory(self, job: Job, placed: Placed) -> Placed:
        """Take as much spare memory as is free and of use, and return `placed` with that."""
        if not placed.useful_spare_bytes:
            return placed
        self._allocator.update_now()
        self.claim.spare_bytes = self._spare_bytes_for(job, placed)
        self._allocator.update_now()
        return replace(placed, spare_bytes=self.claim.spare_bytes)

    def has_more_spare_memory(self, job: Job, placed: Placed) -> bool:
        """Tell whether so much has come free since the launch that new ranks are worth it."""
        return _is_worth_new_ranks(placed, self._spare_bytes_for(job, placed))

    def has_more_when_spread(self, placed: Placed, offers: Mapping[str, Offer]) -> bool:
        """Tell whether crowded ranks would get that much more on all these machines.

        The allocation may have reasons to leave some out, so the same machines count only once.
        """
        rooms = sorted(offers.values(), key=lambda offer: -offer.memory_bytes)
        capacities, wanted = [room_on(offer, placed) for offer in rooms], set[str]()
        if placed.useful_spare_bytes and sum(capacities) >= placed.ranks:
            counts = self.claim.seating.deal(capacities, placed.ranks)
            used = [(offer, count) for offer, count in zip(rooms, counts, strict=True) if count]
            each = min(
                (offer.memory_bytes - placed.machine_bytes) // count for offer, count in used
            )
            is_more = _is_worth_new_ranks(placed, granted_spare_bytes(each - placed.rank_bytes))
            wanted = set(offers) if is_more and len(used) > len(self.claim.counts) else wanted
        tried, self._tried_for_spreading = self._tried_for_spreading, wanted
        return bool(wanted) and wanted != tried

    def return_spare_memory(self) -> None:
        """Give it back. The job must have no ranks."""
        if self.claim.spare_bytes:
            self.claim.spare_bytes = 0
            self._allocator.update_soon()

    def _spare_bytes_for(self, job: Job, placed: Placed) -> int:
        """Choose each rank's spare memory.

        With more than a checkpoint had, the placement would not fit that checkpoint.
        """
        most = job.checkpoint.spare_bytes if job.checkpoint else placed.useful_spare_bytes
        most *= not job.needs_equal_shares
        return min(most, granted_spare_bytes(self.claim.free_bytes))

    async def make_room(self, job: Job) -> None:
        """Do what the queue asks, if anything. The job must have no ranks."""
        claim = self.claim
        if claim.must == "lend":
            claim.lend(self._allocator.claims)
        if claim.borrowers:
            job.announce("paused", "paused between two steps, for a request that needs its slots")
            self._membership.release(self._key)
            self._allocator.update_soon()
            while claim.borrowers and claim.must != "vacate":
                await self._await_update()
        if claim.must == "vacate":
            self.give_up()
            self._is_queued = True
            job.announce("displaced", "gave its slots to a job that is ahead of it in the queue")
            await job.enter("queued")

    async def pause(self, job: Job, seconds: float) -> None:
        """Wait between two attempts.

        A run that keeps failing never ends a step, so it yields now.
        """
        until = clock.now() + seconds
        if self.claim.must == "vacate":
            await self.make_room(job)
        while (left_s := until - clock.now()) > 0:
            await self.make_room(job)
            await asyncio.sleep(min(left_s, self._timeouts.heartbeat_s))

    def rest(self) -> None:
        """Keep the ranks for as long as no other job needs their room."""
        self.claim.rest()
        if len(self._allocator.claims) > 1:
            self._allocator.update_soon()

    def give_up(self) -> None:
        """The job keeps its place in the queue."""
        self.claim.give_up()
        self._membership.release(self._key)
        self._allocator.update_soon()

    def leave_queue(self) -> None:
        """Withdraw the claim after a refusal.

        It is then news again if the job only waits for others.
        """
        self.give_up()
        self._is_queued = False

    def defer(self) -> None:
        """Withdraw the claim until the job next asks for room, and let all others pass."""
        self.leave_queue()
        self.claim.defer()

    def close(self) -> None:
        self.give_up()
        self._allocator.claims.pop(self.claim, None)

    async def _await_ranks_of_checkpoint(self, job: Job) -> bool:
        """Wait for as many ranks as saved the checkpoint, and tell whether there was any wait.

        It lasts as long as the saved work took, and lets other jobs pass. After a start of the
        whole cluster, nodes also get as long as before a refusal.
        """
        saved, began_at, timeouts = job.checkpoint, clock.now(), self._timeouts
        if not (saved and self._lacks_ranks_of_checkpoint(job)):
            return False
        if self._awaited_checkpoint[0] != (occasion := (saved.folder, job.retries)):
            gathered_at = self._membership.listening_since + timeouts.refuse_s
            work_s = saved.earlier_seconds + saved.work_seconds
            self._awaited_checkpoint = occasion, max(began_at + work_s, gathered_at)
        until = self._awaited_checkpoint[1]
        while clock.now() < until and self._lacks_ranks_of_checkpoint(job):
            if clock.now() - began_at > timeouts.settle_s:
                wait, ranks = duration(until - clock.now()), sum(job.seating.counts)
                self.give_up()
                await self._wait_in_queue(
                    job, f"up to {wait} for the {ranks} ranks of its position"
                )
            await self._membership.await_change(timeouts.heartbeat_s)
        return began_at < until

    def _lacks_ranks_of_checkpoint(self, job: Job) -> bool:
        taken: Counter[str] = Counter()
        for other in self._allocator.claims:
            if not (other is self.claim or other.is_request or self.claim.may_displace(other)):
                taken.update(other.counts)
        return self._sizer.lacks_ranks_of_checkpoint(job, taken)

    async def _await_grant(self, job: Job, whole: Sizing) -> Sizing | None:
        """None if the job must be sized again."""
        claim = self.claim
        self._allocator.note_machines()
        claim.ask(whole.demand)
        claim.prefers_fallback = job.is_elastic and job.is_request
        asked_at, self._fewer, is_changed = clock.now(), None, True
        while claim.demand:
            await self._await_update(is_changed)
            waited_s = clock.now() - asked_at
            is_long = self._is_queued and waited_s > self._timeouts.refuse_s
            if claim.state is ClaimState.BLOCKED and is_long:
                return None  # Free memory or a quarantine may have changed.
            is_changed = bool(claim.demand) and await self._while_asking(job, whole, waited_s)
        if claim.state is not ClaimState.HOLDING:
            return None
        return self._fewer if self._fewer and claim.granted is self._fewer.demand else whole

    async def _fit_to_machines(self, job: Job, sizing: Sizing) -> Sizing:
        """Place the job for the very machines that it was granted, if they differ."""
        claim, machines = self.claim, self._membership.machines
        counts = {machines[name]: count for name, count in claim.counts.items()}
        if fitted := await self._sizer.for_machines(job, sizing, counts, self._free_bytes):
            sizing, counts = fitted
            claim.reshape(sizing.demand, {machine.name: n for machine, n in counts.items()})
            self._allocator.update_now()  # Idle ranks of other jobs must go first.
        return sizing

    def _free_bytes(self) -> Counter[str]:
        """Find the memory that the job could have on each machine now, with what it holds."""
        self._allocator.update_now()
        assert self.claim.room
        return Counter({name: left[MEMORY] for name, left in self.claim.room.by_name().items()})

    async def _while_asking(self, job: Job, whole: Sizing, waited_s: float) -> bool:
        """Act on an allocation that did not grant the demand. True if the claim has changed."""
        claim, timeouts = self.claim, self._timeouts
        if claim.must == "vacate":
            await self.make_room(job)
        elif job.is_request and claim.granted:  # The run that it waits for may need this room.
            self.give_up()
            return False
        elif not claim.granted:  # No memory is reserved for the server that placed it.
            self._membership.release(self._key)
        # A machine that has just left may be back in a moment.
        is_settled = max(self._membership.quiet_s, waited_s / 2) >= timeouts.settle_s
        if claim.state is ClaimState.BLOCKED and (is_settled or not claim.granted):
            found = await self._size_for_room(job, whole) if is_settled else None
            return bool(claim.demand) and await self._fall_back_on(job, found, waited_s)
        if waited_s > timeouts.heartbeat_s and not claim.granted:
            await self._wait_in_queue(job)
        return False

    async def _size_for_room(self, job: Job, whole: Sizing) -> Sizing | None:
        claim = self.claim
        room = claim.reclaimable_room
        assert room
        spares = max(
            room.slots - claim.usable(room.slots), 0 if claim.granted else job.options.spares
        )
        return await self._sizer.for_room(job, whole, room, spares) if job.is_elastic else None

    async def _fall_back_on(self, job: Job, fewer: Sizing | None, waited_s: float) -> bool:
        """True if the claim has changed."""
        claim, fallback = self.claim, fewer.demand if fewer else None
        is_changed = claim.fallback != fallback or claim.prefers_fallback
        claim.fallback, self._fewer = fallback, fewer
        claim.prefers_fallback &= bool(fewer) and waited_s < self._timeouts.heartbeat_s
        if not (fewer or is_changed):
            await self._wait_in_queue(job)
        return is_changed

    async def _wait_in_queue(self, job: Job, reason: str = "") -> None:
        """A job that cannot run on what it holds gives it up, or two might wait for each other."""
        if self.claim.granted:
            self.give_up()
        self._membership.release(self._key)
        if not self._is_queued:
            self._is_queued = job.has_waited = True
            holders = (claim for claim in self._allocator.claims if claim.granted)
            others = sum(claim.state is not ClaimState.IDLE for claim in holders)
            reason = reason or f"for slots or memory, beside {others} other job(s)"
            job.announce("queued", f"waiting {reason}")
        if job.state != "queued":
            await job.enter("queued")

    async def _await_update(self, is_changed: bool = False) -> None:
        self._updated.clear()
        if is_changed:
            self._allocator.update_soon()
        await clock.wait_for(self._updated, self._timeouts.heartbeat_s)

    def _hear(self) -> None:
        self._updated.set()
        if self.claim.state is ClaimState.IDLE and self.claim.must:
            self._on_reclaim()
