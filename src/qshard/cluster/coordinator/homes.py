"""Where saved files belong without a shard folder: on two machines, and with ranks that load them.

A *home* of a file is a machine that has it and is not leaving.
"""

import asyncio
import logging
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence, Set
from contextlib import suppress
from itertools import accumulate
from typing import NamedTuple, NoReturn

from qshard.cluster.coordinator.copies import Copies, Holders
from qshard.cluster.coordinator.membership import Machine, Membership
from qshard.cluster.protocol import orders
from qshard.storage.ledger import UnavailableError
from qshard.storage.manifest import RunEntry
from qshard.storage.saved_files import SavedFile, Writers, receipt_of, unreported_shards
from qshard.wire import clock
from qshard.wire.cluster_file import Timeouts

_HOMES = 2
_TURNS = 4
"""So many routes are tried for a file, one after the other."""
_MOST_EXTRA_SAVES = 3
"""A run that saves at every step keeps four saves."""

log = logging.getLogger(__name__)


class Safety(NamedTuple):
    """What became of the copies of a new save."""

    is_safe: bool
    """Whether every file would outlive its writer."""
    is_settled: bool
    """Whether every file has two homes."""
    problem: str = ""
    """Why a copy failed. None was tried if no other machine could have taken it."""
    lost_on: tuple[str, ...] = ()
    """The writers that were lost, or had lost a file, before it was copied."""


class Homes:
    """Has the agents copy the files of all runs between their own disks."""

    def __init__(self, membership: Membership, timeouts: Timeouts) -> None:
        self.copies = Copies(membership, timeouts)
        self._membership, self._timeouts = membership, timeouts
        self._due: dict[str, None] = {}
        """The runs whose files may lack a home, in the order in which they are looked at."""
        self._short: set[str] = set()
        """Those that still did afterwards."""
        self._extra_saves = Counter[str]()
        """For each run, the further saves for which copies leave room, since a disk was full."""
        self._crowded: dict[str, set[str]] = {}
        """For each run that is at work, the machines on which it needs the room of other copies."""
        self._removing = asyncio.Lock()
        """Two removals at once could each count on the copy that the other takes."""
        self._files_of: Callable[[str], Writers] = lambda _: {}
        self._overdue_at = math.inf
        self._homes: dict[Machine, None] = {}
        """The machines that could be homes at the last look."""
        self._handing_on: dict[asyncio.Task[None], Machine] = {}
        self._homeless: dict[str, set[Machine]] = {}
        """For each run, the holders of its files for which the last mending has found no home."""

    def is_home(self, machine: Machine) -> bool:
        stays = self._membership.deadline_of(machine) == math.inf
        is_sound = not machine.lost and machine.heartbeat.readiness != "stuck"
        return stays and is_sound and bool(machine.hello.relay)

    def is_copying_from(self, machine: Machine) -> bool:
        """Tell whether a machine is to leave, and copies of its files are yet to be tried."""
        if self._membership.deadline_of(machine) == math.inf:
            return False
        is_unseen = machine in self._homes or self.copies.is_listing(machine)
        return is_unseen or self._owes_copies(machine)

    def runs_only_on(self, machine: Machine) -> tuple[str, ...]:
        """Name the runs with a file on this machine that no machine which stays has taken."""
        runs = () if self.is_home(machine) else self._homeless.items()
        return tuple(sorted(run for run, holders in runs if machine in holders))

    def hand_on(self, run: str, entry: RunEntry, leaver: Machine, heir: Machine) -> None:
        """Copy the shards that a request under way has saved after the ranks that wrote them.

        Their hashes come only with its answer, so `secure` reads such a copy before it counts.
        """

        async def copy() -> None:
            if files := unreported_shards(await self.copies.stock_of(run, leaver), entry):
                holders = {file: [leaver] for file in files}
                machines = [heir, *filter(self.is_home, self._membership.machines.values())]

                def targets(_: SavedFile, own: list[Machine], __: Machine) -> list[Machine]:
                    return machines if own == [leaver] else []

                if problem := await self._copy(run, holders, targets):
                    log.warning("a new file of %s was not copied %s", run, problem)

        self.copies.note_files(run, [leaver])
        leaver.channel.post(orders.Stay())
        self._handing_on[task := asyncio.create_task(copy())] = leaver
        task.add_done_callback(self._handing_on.pop)

    async def secure(self, run: str, files: Writers, replaces: bool) -> Safety:
        """Copy files that ranks have just written, before the ledger names them.

        The copies leave room for the next save, unless this one `replaces` one, which frees it.
        """
        machines = self._membership.machines
        holders = {
            file: [machines[name]] if name in machines else [] for file, name in files.items()
        }
        self.copies.note_files(run, {each for own in holders.values() for each in own})

        def lost() -> Writers:
            gone = (file for file, own in holders.items() if all(each.lost for each in own))
            return {file: files[file] for file in gone}

        def lone_files() -> Holders:
            return {file: own for file, own in holders.items() if len(own) < _HOMES}

        async def spread() -> str:
            problem = await self._spread(run, files, holders, bool, not replaces, lost, True)
            if problem and not lost():
                await self.copies.drop_damaged(run, lone_files())
            return problem

        problem = await spread()
        if lost() and (found := await self._find_handed_on(run, lost())):
            holders |= found
            problem = await spread()
        lone = lone_files()
        if not problem and (others := self._crowded.keys() - {run}):
            problem = f"to the disks whose room {min(others)} needs"
        if not problem and len({*files.values()}) > 1:  # On one machine that is no news.
            problem = "to another: none that stays can take it"
        is_settled = not lone and self._are_at_home(holders)
        lost_on = tuple(sorted({*lost().values()}))
        return Safety(not lone, is_settled, problem if lone else "", lost_on)

    async def _find_handed_on(self, run: str, files: Writers) -> Holders | None:
        """Find an intact copy of every one of these files, whose writers have gone."""
        if not all(map(receipt_of, files)):
            return None  # Only shards are handed on.
        holders = await self.copies.find(run, files)
        if all(holders.values()):
            await self.copies.drop_damaged(run, holders)
        return holders if all(holders.values()) else None

    async def bring(self, run: str, files: Writers, seats: Sequence[Machine]) -> str:
        """Have each file on one of these machines, which are given for each rank.

        One in a writer's place gets that writer's files, which is quicker than being dealt their
        amplitudes. An absent writer of a file that nobody has is awaited for a while.
        The result tells why a copy failed. Ranks name what is missing when they load it.
        """
        if not files:
            return ""
        readers, writers = list(dict.fromkeys(seats)), list(dict.fromkeys(files.values()))
        places = {name: at * len(readers) // len(writers) for at, name in enumerate(writers)}
        heirs = {
            name: reader
            for name, reader in zip(writers, readers, strict=False)
            if len(readers) == len(writers) and (reader.name == name or reader.name not in places)
        }

        def targets(file: SavedFile, own: list[Machine], _: object = None) -> Iterable[Machine]:
            if not any(each in readers for each in own):
                return _round_from(places[files[file]], readers)
            return [heir] if (heir := heirs.get(files[file])) and heir not in own else []

        found = await self.copies.find(run, files, readers)
        lacking = {file: files[file] for file, own in found.items() if any(targets(file, own))}
        until = clock.now() + self._timeouts.refuse_s
        among = readers if all(found.values()) else None
        while lacking:
            holders = await self.copies.find(run, lacking, among)
            absent = {lacking[file] for file, own in holders.items() if not own}
            if absent <= self._membership.machines.keys() or clock.now() >= until:
                return await self._copy(run, holders, targets)
            await self._membership.await_change(until - clock.now())
        return ""

    async def bring_each(self, run: str, files: Writers, seats: Sequence[Machine]) -> None:
        """Have the first file on the machine of the first rank, and so on."""
        holders = await self.copies.find(run, files, dict.fromkeys(seats))
        seat_of = dict(zip(files, seats, strict=True))
        if not all(holders.values()):
            holders = await self.copies.find(run, files)
        await self._copy(run, holders, lambda file, own, _: {seat_of[file]} - {*own})

    async def repair(self, run: str, files: Writers) -> bool:
        """Read every copy, and replace those that are damaged or lost. False if a file has none."""
        holders = await self.copies.find(run, files, any_size=True)
        damaged = await self.copies.drop_damaged(run, holders)

        def targets(file: SavedFile, own: list[Machine], _: Machine) -> Iterable[Machine]:
            return (each for each in damaged.get(file, ()) if each not in own)

        if is_whole := all(holders.values()):
            await self._copy(run, holders, targets, checks=True)
            await self._spread(run, files, holders, self.is_home)
        return is_whole

    async def make_room(self, run: str, files: Writers, names: Collection[str]) -> None:
        """Remove copies from these machines, on one of which a save of the run has found no room.

        Those of other runs go too, unless the run has some there and this is its first full disk.
        """
        self._extra_saves[run] = min(self._extra_saves[run] + 1, _MOST_EXTRA_SAVES)
        async with self._removing:
            if await self._remove_copies(run, files, names) and self._extra_saves[run] == 1:
                return
            machines = [each for each in self._membership.machines.values() if each.name in names]
            others = {other for each in machines for other in self.copies.runs_on.get(each, ())}
            for other in sorted(others - {run}):
                self._crowded.setdefault(run, set()).update(names)
                with suppress(UnavailableError):
                    theirs = await asyncio.to_thread(self._files_of, other)
                    await self._remove_copies(other, theirs, names)

    async def _remove_copies(self, run: str, files: Writers, names: Collection[str]) -> bool:
        """Leave each file a home, and its writer's original. Tell whether any copy went."""
        shares: defaultdict[Machine, list[SavedFile]] = defaultdict(list)
        for file, own in (await self.copies.find(run, files)).items():
            copies = [each for each in own if each.name in names and each.name != files[file]]
            for machine in copies[: max(0, sum(map(self.is_home, own)) - 1)]:
                shares[machine].append(file)
        await self.copies.discard(run, shares)
        self._short.add(run)
        return bool(shares)

    def _needs_room_on(self, name: str, but: str) -> bool:
        return any(name in names for run, names in self._crowded.items() if run != but)

    def mend_soon(self, runs: Iterable[str]) -> None:
        self._due |= dict.fromkeys(sorted(runs))

    async def keep_mending(
        self, files_of: Callable[[str], Writers], is_at_work: Callable[[str], object]
    ) -> None:
        """Make the copies again that machines take with them. `files_of` reads the ledger."""
        self._files_of = files_of
        await asyncio.gather(self._keep_watching(is_at_work), self._keep_copying())

    @property
    def _leavers(self) -> list[Machine]:
        """List the machines whose nodes are about to end, and that have files."""
        machines = self._membership.machines.values()
        return [m for m in machines if m.ends_at < math.inf and self.copies.runs_on.get(m)]

    def _owes_copies(self, machine: Machine) -> bool:
        runs = self.copies.runs_on.get(machine, set())
        is_due = not runs.isdisjoint([*self._due, self.copies.mended_run])
        return is_due or machine in self._handing_on.values()

    @property
    def _is_draining(self) -> bool:
        """Tell whether a drain that is still within its notice waits for copies."""
        membership = self._membership
        drained = filter(None, map(membership.machines.get, membership.drained))
        return any(
            clock.now() < membership.deadline_of(m) and self._owes_copies(m) for m in drained
        )

    @property
    def _may_mend(self) -> bool:
        """Tell whether a machine is about to go, or none is likely to be back in a moment."""
        membership, timeouts = self._membership, self._timeouts
        has_gathered = clock.now() >= membership.listening_since + timeouts.refuse_s
        is_settled = has_gathered and membership.quiet_s >= timeouts.settle_s
        is_overdue = clock.now() >= self._overdue_at
        return is_settled or is_overdue or bool(self._leavers) or self._is_draining

    async def _keep_watching(self, is_at_work: Callable[[str], object]) -> NoReturn:
        """Note the runs on each machine that goes, and keep a node with notice for their copies."""
        took: set[Machine] = set()
        timeouts, retry_at, runs_on = self._timeouts, 0.0, self.copies.runs_on
        while True:
            self._crowded = {run: names for run, names in self._crowded.items() if is_at_work(run)}
            homes = dict.fromkeys(filter(self.is_home, self._membership.machines.values()))
            for machine in self._homes.keys() - homes.keys():
                self.mend_soon(runs_on.get(machine, ()))
            takers = {each for each in homes if not self.copies.is_shunned(each)}
            if takers - took or clock.now() >= retry_at:
                self.mend_soon(self._short)
                retry_at = clock.now() + timeouts.set_aside_s
            if not self._due:
                self._overdue_at = clock.now() + timeouts.refuse_s + timeouts.settle_s
            for machine in filter(self._owes_copies, self._leavers if homes else ()):
                machine.channel.post(orders.Stay())
            self._homes, took = homes, takers
            await asyncio.sleep(timeouts.heartbeat_s / 2)

    async def _keep_copying(self) -> NoReturn:
        while True:
            await asyncio.sleep(self._timeouts.heartbeat_s / 2)
            while self._due and self._may_mend:
                run = self.copies.mended_run = next(iter(self._due))
                del self._due[run]
                self._short.add(run)
                try:
                    files = await asyncio.to_thread(self._files_of, run)
                except UnavailableError as error:
                    log.warning("cannot look after the copies of %s yet: %s", run, error)
                else:
                    if await self._mend(run, files):
                        self._short.discard(run)
            self.copies.mended_run = ""

    async def _mend(self, run: str, files: Writers) -> bool:
        """Return False if a file that still has a copy is short of homes."""
        if not files:
            del self._extra_saves[run]
        holders = await self.copies.find(run, files)
        if problem := await self._spread(run, files, holders, self.is_home):
            log.warning("a file of %s was not copied %s", run, problem)
        homeless = (own for own in holders.values() if not any(map(self.is_home, own)))
        self._homeless[run] = {machine for own in homeless for machine in own}
        if not self._homeless[run]:
            del self._homeless[run]
        return self._are_at_home(holders)

    def _are_at_home(self, holders: Holders) -> bool:
        return all(sum(map(self.is_home, own)) >= _HOMES for own in holders.values() if own)

    async def _spread(
        self,
        run: str,
        files: Writers,
        holders: Holders,
        counts: Callable[[Machine], bool],
        leaves_room: bool = True,
        gives_up: Callable[[], object] = bool,
        checks: bool = False,
    ) -> str:
        """Copy each file until two of its holders count, if possible to another of the writers.

        A copy that `leaves_room` is taken only by a disk that could still hold the next save.
        """
        machines, writers = list(self._membership.machines.values()), {*files.values()}
        takers = {m for m in machines if self.is_home(m) and not self.copies.is_shunned(m)}
        takers -= {m for m in takers if self._needs_room_on(m.name, but=run)}
        rings = _Ring(machines, {m for m in takers if m.name in writers}), _Ring(machines, takers)

        def targets(_: SavedFile, own: list[Machine], source: Machine) -> Iterable[Machine]:
            if sum(map(counts, own)) >= _HOMES:
                return ()
            return (each for ring in rings for each in ring.opposite(source) if each not in own)

        saves = leaves_room + self._extra_saves[run]
        spare_bytes = saves * _largest_share(files)
        return await self._copy(run, holders, targets, spare_bytes, checks, gives_up)

    async def _copy(
        self,
        run: str,
        holders: Holders,
        targets: Callable[[SavedFile, list[Machine], Machine], Iterable[Machine]],
        spare_bytes: int = 0,
        checks: bool = False,
        gives_up: Callable[[], object] = bool,
    ) -> str:
        """Send each file to the first of its `targets`, for as long as it has any.

        Those are given the file, its holders and the sender. Return why the last route failed.
        """
        failed: dict[tuple[Machine, Machine], str] = {}
        for turn in range(_TURNS):
            routes: defaultdict[tuple[Machine, Machine], list[SavedFile]] = defaultdict(list)
            for file, own in holders.items():
                senders = [each for each in own if each.hello.relay and not each.lost]
                possible = (
                    (source, target)
                    for source in _round_from(turn, senders)
                    for target in targets(file, own, source)
                    if not (target.lost or (source, target) in failed)
                )
                if route := next(possible, None):
                    routes[route].append(file)
            if not routes or gives_up():
                break
            failed |= await self.copies.transfer(run, routes, holders, spare_bytes, checks)
        return next(reversed(failed.values()), "")


class _Ring:
    """Some of the machines, in the order of their names."""

    def __init__(self, machines: list[Machine], members: Set[Machine]) -> None:
        self._members = [each for each in machines if each in members]
        counts = accumulate(int(each in members) for each in machines)
        self._next_after = dict(zip(machines, counts, strict=True))

    def opposite(self, machine: Machine) -> Iterator[Machine]:
        """Go round from almost halfway, since neighbours are often withdrawn together.

        Two machines that kept each other's files would leave all of a lost one's behind one link.
        """
        skipped = max(0, (len(self._members) - 3) // 2)
        return _round_from(self._next_after[machine] + skipped, self._members)


def _round_from(first: int, machines: Sequence[Machine]) -> Iterator[Machine]:
    return (machines[at % len(machines)] for at in range(first, first + len(machines)))


def _largest_share(files: Writers) -> int:
    """Count the bytes that a machine may need for its part of the next save."""
    shares = Counter[str]()
    for file, writer in files.items():
        shares[writer] += file.size_bytes
    return max(shares.values(), default=0)
