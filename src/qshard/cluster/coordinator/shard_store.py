"""A run's shard files, which only the nodes can reach."""

import asyncio
import logging
import random
from collections.abc import Callable, Container, Iterable
from pathlib import Path
from typing import NoReturn

from qshard import codec
from qshard.cluster.coordinator.copies import HUNG
from qshard.cluster.coordinator.failure import Failure, NotYetError, diagnose
from qshard.cluster.coordinator.homes import Homes
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.coordinator.rank_group import await_setup
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.errors import QshardError, RefusedError
from qshard.storage.backends import keep_ledgers_room
from qshard.storage.directory import has_shards_elsewhere
from qshard.storage.disk import is_full_disk
from qshard.storage.ledger import UnavailableError
from qshard.storage.manifest import SavedState
from qshard.storage.retention import Retention
from qshard.storage.saved_files import files_of_states, receipt_of
from qshard.storage.shard_owner import ShardOwner
from qshard.storage.state import StoredState
from qshard.wire import clock

_REMOVAL_TRIES = 3

log = logging.getLogger(__name__)


class _AnyAnswer(Round):
    """A round that the first answer settles, unless that machine could not do it."""

    def hear(self, machine: Machine, answer: orders.NodeAnswer) -> None:
        if not (isinstance(answer, orders.Checked) and answer.problems):
            self.awaited.clear()
        super().hear(machine, answer)


class _AllAnswers(Round):
    """A round that no failure settles, since the other machines' answers still count."""

    def __init__(self, machines: Iterable[Machine], job: str) -> None:
        self.failed: dict[Machine, orders.Failed] = {}
        super().__init__(machines, job)

    def hear(self, machine: Machine, answer: orders.NodeAnswer) -> None:
        if isinstance(answer, orders.Failed) and self.awaited - {machine}:
            machine.rounds.pop(self.ticket, None)
            self.awaited.discard(machine)
            self.failed[machine] = answer
        else:
            super().hear(machine, answer)


def _is_carried_out(pruning: Round) -> bool:
    """Tell whether some machine has removed the files of a shared place."""
    return any(answer and not answer.problems for answer in pruning.answers.values())


def _without_verdict(machine: Machine, report: orders.Failed) -> Failure:
    """Describe a check that all machines have failed, by one of them."""
    if report.files:
        return Failure("resource", f"{machine.name}: {report.message}", files="unreachable")
    return diagnose([(machine.name, report)], str)


class ShardStore:
    """Has the nodes check and remove shard files."""

    def __init__(self, settings: NodeSettings, membership: Membership, owner: ShardOwner) -> None:
        self._membership = membership
        self._timeouts = settings.cluster.timeouts
        self._is_private = settings.private
        self.is_shared = settings.private or settings.cluster.shares_shards
        self._is_bucket = settings.cluster.shares_shards and not settings.cluster.shard_folder
        self._cluster = settings.cluster
        self._owner, self.mark = owner, owner.token
        self.homes = None if self.is_shared else Homes(membership, self._timeouts)
        """Keeps the files on two machines. A shared folder needs no copies."""
        self._removals: dict[tuple[str, tuple[str, ...]], tuple[Retention, Round]] = {}
        """The last order for each run in a shared place, until it is known to be carried out."""

    def holders_of(self, job: str) -> set[str]:
        """The machines on which a job's ranks may write files now."""
        return {machine.name for machine in self._membership.servers_of(job)}

    async def require_room_beside(self) -> None:
        """Fail a save that has just been written, if it leaves a store's ledger no room."""
        if self._cluster.store and self.is_shared:
            try:
                await asyncio.to_thread(keep_ledgers_room, self._cluster)
            except UnavailableError as error:
                if is_full_disk(error):
                    raise Failure("resource", str(error), files="full") from error
                if not self._is_bucket:
                    raise

    def prune(
        self,
        run: str,
        retention: Retention,
        names: Iterable[str] | None = None,
        inode: int | None = None,
        saved: SavedState | None = None,
    ) -> Round:
        """Remove the files that nothing needs, on all machines unless their writers are named.

        Every machine tidies a shared folder, since one may lack the mount. The mount of an idle one
        may hang, so the wait is only for those that wrote `saved`, or else for the first answer.
        On their own disks, the machines that take work are waited for too. A bucket is tidied by
        one machine, since each request costs money.
        """
        machines = self._membership.machines
        is_named = names is not None
        holders = (
            self.homes.copies.machines_with(run, names or ()) if self.homes and is_named else None
        )
        asked = sorted(machines if holders is None else (each.name for each in holders))
        nodes = {*saved.state.nodes} if saved else set()
        if self._is_bucket:
            asked = random.sample(asked, min(1, len(asked)))
            round_ = Round(machines[name] for name in asked)
        elif not self.is_shared:
            nodes |= {each.name for each in self._membership.having("ready")}
            round_ = Round(machines[name] for name in asked if name in nodes)
        elif writers := [each for each in self._membership.having("ready") if each.name in nodes]:
            round_ = Round(writers)
        else:
            round_ = _AnyAnswer(machines.values())
        order = orders.CollectGarbage(round_.ticket, run, retention, inode, self._owner)
        encoded = codec.encode(order)
        if self.homes and retention == Retention(retention.runs):
            self.homes.mend_soon([run])  # It then finds that the run is gone.
        for name in asked:
            machines[name].channel.post(encoded)
        if self._cluster.shares_shards:
            self._removals[run, retention.runs] = retention, round_
        return round_

    async def remove_deleted(
        self, run: str, retention: Retention, saved: SavedState | None
    ) -> tuple[str, ...]:
        """Remove a deleted run's files. Return those that another cluster may need.

        It raises if they stay. One that only takes long goes on in the background.
        """
        for _ in range(_REMOVAL_TRIES):
            pruning, saved = self.prune(run, retention, saved=saved), None
            await pruning.wait(self._timeouts.ledger_s)
            if pruning.failures:
                raise NotYetError("a node was lost while it removed the run's files")
            answers = [each for each in pruning.answers.values() if each]
            if not (self._cluster.shares_shards and answers) or _is_carried_out(pruning):
                return tuple(sorted({path for answer in answers for path in answer.spared}))
        raise QshardError(
            f"{run} is deleted, but its amplitudes are left: {answers[0].problems[0]}. The cluster "
            "goes on trying. Give the command again to see that they have gone"
        )

    def _repeat_removals(self) -> None:
        for key, (retention, pruning) in [*self._removals.items()]:
            pause_s = self._timeouts.setup_s if pruning.awaited else self._timeouts.ledger_s
            if _is_carried_out(pruning):
                del self._removals[key]
            elif clock.now() - pruning.began_at >= pause_s:
                self.prune(key[0], retention)

    async def keep_removing(self, retentions_of: Callable[[str], list[Retention]]) -> NoReturn:
        tidied: set[Machine] = set()
        while True:
            await asyncio.sleep(self._timeouts.heartbeat_s)
            self._repeat_removals()
            machines = self._membership.machines.values()
            tidied.intersection_update(machines)
            if joined := [each for each in machines if each not in tidied]:
                try:
                    asked = [random.choice(joined)] if self._is_bucket else joined
                    done = await self._remove_missed(asked, retentions_of)
                except UnavailableError as error:
                    log.warning("cannot look for the files of deleted runs yet: %s", error)
                else:
                    tidied.update(joined if done and self._is_bucket else done)

    async def _remove_missed(
        self, machines: list[Machine], retentions_of: Callable[[str], list[Retention]]
    ) -> list[Machine]:
        """Returns the machines that have answered."""
        round_ = self._list_runs(machines)
        await round_.wait(self._timeouts.silence_s)
        held = {machine: answer.names for machine, answer in round_.answers.items() if answer}
        names = sorted({name for each in held.values() for name in each})
        retentions = {name: await asyncio.to_thread(retentions_of, name) for name in names}
        for machine, its_names in held.items():
            if self.homes:
                self.homes.copies.note_listing(machine, its_names)
                self.homes.mend_soon(its_names)
            for name in its_names:
                for retention in retentions[name]:
                    order = orders.CollectGarbage(round_.ticket, name, retention, owner=self._owner)
                    if self._is_bucket:
                        self.prune(name, retention)
                    else:
                        machine.channel.post(order)
        return list(held)

    async def check(self, run: str, state: StoredState, digests: bool) -> list[str]:
        """Read every file, on many machines at once, and name those that are wrong.

        A machine that fails is done without. If there can be no verdict, since the place is out of
        reach, this raises a `Failure` that blames nobody.
        """
        if self._is_private and await asyncio.to_thread(has_shards_elsewhere, Path(run)):
            return []
        machines = self._membership.machines
        if not (machines if self.is_shared else machines.keys() >= set(state.nodes)):
            await self._membership.await_quiet()
        if self.homes:
            return await self._check_own_disks(self.homes, run, state, digests)
        left_out: dict[Machine, orders.Failed] = {}

        async def read(shards: Iterable[int], turn: int) -> tuple[list[str], dict[int, str]]:
            return await self._read_shared(run, state, [*shards], digests, left_out, turn)

        problems, unread = await read(range(state.shards), 0)
        if not unread:
            return problems
        # They are damaged if they go on failing, on other machines too, while another is read.
        others = [shard for shard in range(state.shards) if shard not in unread][:1]
        until, turn = clock.now() + self._timeouts.silence_s, 0
        while unread and clock.now() < until:
            await asyncio.sleep(self._timeouts.heartbeat_s)
            found, unread = await read([*unread], turn := turn + 1)
            problems += found
        if unread and state.shards > 1 and not (others and not (await read(others, turn))[1]):
            message = f"{min(unread.values())}, and so are other files of that save"
            raise Failure("resource", message, files="unreachable")
        return [*problems, *unread.values()]

    async def _read_shared(
        self,
        run: str,
        state: StoredState,
        shards: list[int],
        digests: bool,
        left_out: dict[Machine, orders.Failed],
        turn: int,
    ) -> tuple[list[str], dict[int, str]]:
        """Have each of these files read once. Return what is wrong, and what was not read."""
        problems, unread, is_watched = list[str](), dict[int, str](), not self._is_private
        while shards:
            present = self._membership.machines.values()
            if left_out and left_out.keys() >= {*present}:
                if others := [each for each in left_out.items() if each[1].cause != "stall"]:
                    raise _without_verdict(*others[-1])
                left_out.clear()  # The file server may be slow.
                is_watched = False
            shares = self._shares(state, shards, left_out.keys(), turn)
            round_ = await self._read(run, state, shares, digests, is_watched)
            left_out |= round_.failures
            for machine, answer in round_.answers.items():
                if answer:
                    problems += [self._said_by(machine, each) for each in answer.problems]
                    unread |= {n: self._said_by(machine, why) for n, why in answer.unread.items()}
                    del shares[machine]
            shards = sorted(shard for own in shares.values() for shard in own)
        return problems, unread

    async def _check_own_disks(
        self, homes: Homes, run: str, state: StoredState, digests: bool
    ) -> list[str]:
        hung = set[Machine]()
        while True:
            shares, problems = await self._own_shares(homes, run, state, hung)
            round_ = await self._read(run, state, shares, digests, is_watched=True)
            if not round_.failures:
                break
            if any(report.cause != "stall" for _, report in round_.failures):
                raise diagnose([(each.name, report) for each, report in round_.failures], str)
            hung |= dict(round_.failures).keys()
        for machine, answer in round_.answers.items():
            problems += [self._said_by(machine, problem) for problem in answer.problems]
        return problems

    def _said_by(self, machine: Machine, problem: str) -> str:
        return problem if self._is_private else f"{machine.name}: {problem}"

    async def mend(self, run: str, states: Iterable[StoredState], digests: bool) -> bool:
        """Replace missing or damaged files by their copies, and tell whether all are intact."""
        states = list(states)
        if self.homes and not await self.homes.repair(run, files_of_states(*states)):
            return False
        return not any([await self.check(run, state, digests) for state in states])

    async def _read(
        self,
        run: str,
        state: StoredState,
        shares: dict[Machine, list[int]],
        digests: bool,
        is_watched: bool,
    ) -> Round:
        round_ = _AllAnswers(shares, run)
        for machine, shards in shares.items():
            machine.channel.post(orders.Check(round_.ticket, run, state, tuple(shards), digests))
        watching = asyncio.create_task(self._fail_hung_disks(round_, is_watched))
        try:
            await await_setup(round_, self._timeouts)
        finally:
            watching.cancel()
        round_.failures += round_.failed.items()
        return round_

    async def _fail_hung_disks(self, reading: Round, is_watched: bool) -> None:
        """Fail the machines whose disks neither read a block nor list their folder for a while."""
        timeouts = self._timeouts
        while is_watched and not await reading.wait(timeouts.silence_s):
            listing, idle = self._list_runs(reading.awaited), set(reading.awaited)
            until = clock.now() + (timeouts.silence_s if self.is_shared else timeouts.ledger_s)
            while clock.now() < until and not await listing.wait(timeouts.heartbeat_s / 2):
                idle = {each for each in idle if reading.job not in each.heartbeat.jobs}
            for machine in () if listing.failures else idle & listing.awaited & reading.awaited:
                reading.hear(machine, orders.Failed(reading.ticket, "stall", HUNG))

    def _list_runs(self, machines: Iterable[Machine]) -> Round:
        round_ = Round(machines)
        for machine in round_.answers:
            machine.channel.post(orders.ListRuns(round_.ticket))
        return round_

    def _shares(
        self, state: StoredState, shards: list[int], left_out: Container[Machine], turn: int
    ) -> dict[Machine, list[int]]:
        """Deal out the files of a shared folder. In the next `turn` each gets another reader."""
        readers = [each for each in self._membership.machines.values() if each not in left_out]
        if not readers:
            raise RefusedError("no node is there to read the shard files. Start one")
        drained, shares = self._membership.drained, dict[Machine, list[int]]()
        readers = [m for m in readers if m.hello.slots and m.name not in drained] or readers
        for shard in shards:
            # Its writer would find it even in a folder that only looks shared.
            writer = state.nodes[state.ownership.owner_of(shard)] if state.nodes else ""
            place = shard + (readers[shard % len(readers)].name == writer) + turn
            shares.setdefault(readers[place % len(readers)], []).append(shard)
        return shares

    async def _own_shares(
        self, homes: Homes, run: str, state: StoredState, hung: set[Machine]
    ) -> tuple[dict[Machine, list[int]], list[str]]:
        """Give each machine the copies that it has, and name the files that none can read.

        A machine that wrote or copied a file is asked for it too, unless two others have it.
        What it then names as missing waits for a repair. A copy that nobody misses is made now.
        """
        files, present = files_of_states(state), self._membership.machines
        among = [each for each in homes.copies.machines_with(run, state.nodes) if each not in hung]
        shares, missing = dict[Machine, list[int]](), []
        receipts = {receipt: "" for file in files if (receipt := receipt_of(file))}
        found = await homes.copies.find(run, files | receipts, among, any_size=True)
        is_short = is_missed = False
        for shard, file in enumerate(files):
            own, writer, receipt = found[file], present.get(files[file]), receipt_of(file)
            had = [*([writer] if writer else []), *(found[receipt] if receipt else [])]
            lacking = [each for each in dict.fromkeys(had) if each not in hung and each not in own]
            if own:
                lacking = [*filter(homes.is_home, lacking)] if len(own) == 1 else []
            is_short, is_missed = is_short or len(own) == 1, is_missed or bool(lacking)
            own += lacking
            for machine in own:
                shares.setdefault(machine, []).append(shard)
            if not own:
                cause = HUNG if writer else "that node is not in the cluster"
                missing.append(f"{files[file]}: {file.name} is missing, as {cause}")
        if is_short and not is_missed:
            homes.mend_soon([run])
        return shares, missing
