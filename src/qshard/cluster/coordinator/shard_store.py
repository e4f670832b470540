"""A run's shard files, which only the nodes can reach."""

import asyncio
import logging
from collections.abc import Callable, Iterable
from typing import NoReturn

from qshard import codec
from qshard.cluster.coordinator.failure import diagnose
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.coordinator.rank_group import await_setup
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.errors import RefusedError
from qshard.storage.ledger import UnavailableError
from qshard.storage.manifest import SavedState
from qshard.storage.retention import Retention
from qshard.storage.state import StoredState

log = logging.getLogger(__name__)


class ShardStore:
    """Has the nodes check and remove shard files."""

    def __init__(self, settings: NodeSettings, membership: Membership) -> None:
        self._membership = membership
        self._timeouts = settings.cluster.timeouts
        self._is_private = settings.private
        self.is_shared = settings.private or settings.cluster.shard_folder is not None
        self.mark = settings.shard_mark

    def holders_of(self, job: str) -> set[str]:
        """The machines on which a job's ranks may write files now."""
        return {machine.name for machine in self._membership.servers_of(job)}

    def prune(
        self,
        run: str,
        retention: Retention,
        names: Iterable[str] | None = None,
        inode: int | None = None,
        saved: SavedState | None = None,
    ) -> Round:
        """Remove the files that nothing needs, on the machines that are named or else on all.

        Every machine tidies a shared folder, since one may lack the mount. The mount of an idle one
        may hang, so the wait is only for those that wrote `saved`, and one more.
        """
        machines, drained = self._membership.machines, self._membership.drained
        asked = sorted(machines if names is None or self.is_shared else machines.keys() & names)
        awaited = asked
        if self.is_shared:
            writers = machines.keys() & (saved.state.nodes if saved else ())
            awaited = [*sorted(asked, key=drained.__contains__)[:1], *sorted(writers - drained)]
        round_ = Round([machines[name] for name in awaited])
        encoded = codec.encode(orders.CollectGarbage(round_.ticket, run, retention, inode))
        for name in asked:
            machines[name].channel.post(encoded)
        return round_

    async def keep_removing(self, deleted_runs_of: Callable[[str], tuple[str, ...]]) -> NoReturn:
        """A machine that joins may have missed a deletion. `deleted_runs_of` reads the ledger."""
        tidied: set[Machine] = set()
        while True:
            await asyncio.sleep(self._timeouts.heartbeat_s)
            machines = self._membership.machines.values()
            tidied.intersection_update(machines)
            if joined := [each for each in machines if each not in tidied]:
                try:
                    done = await self._remove_deleted(joined, deleted_runs_of)
                except UnavailableError as error:
                    log.warning("cannot look for the files of deleted runs yet: %s", error)
                else:
                    tidied.update(done)

    async def _remove_deleted(
        self, machines: list[Machine], deleted_runs_of: Callable[[str], tuple[str, ...]]
    ) -> list[Machine]:
        """Returns the machines that have answered."""
        round_ = Round(machines)
        for machine in machines:
            machine.channel.post(orders.ListRuns(round_.ticket))
        await round_.wait(self._timeouts.silence_s)
        held = {machine: answer.names for machine, answer in round_.answers.items() if answer}
        names = sorted({name for each in held.values() for name in each})
        deleted = {name: await asyncio.to_thread(deleted_runs_of, name) for name in names}
        for machine, its_names in held.items():
            for name in filter(deleted.get, its_names):
                order = orders.CollectGarbage(round_.ticket, name, Retention(deleted[name]))
                machine.channel.post(order)
        return list(held)

    async def check(self, run: str, state: StoredState) -> list[str]:
        """Read every file, on many machines at once, and name those that are wrong."""
        machines = self._membership.machines
        if not (machines if self.is_shared else machines.keys() >= set(state.nodes)):
            await self._membership.await_quiet()
        shares, problems = self._shares(state)
        round_ = Round(shares)
        for machine, shards in shares.items():
            machine.channel.post(orders.Check(round_.ticket, run, state, tuple(shards)))
        await await_setup(round_, self._timeouts)
        if round_.failures:
            raise diagnose([(each.name, report) for each, report in round_.failures], str)
        for machine, answer in round_.answers.items():
            prefix = "" if self._is_private else f"{machine.name}: "
            problems += [prefix + problem for problem in answer.problems]
        return problems

    def _shares(self, state: StoredState) -> tuple[dict[Machine, list[int]], list[str]]:
        machines = self._membership.machines
        if self.is_shared:
            if not machines:
                raise RefusedError("no node is there to read the shard files. Start one")
            readers, shares = list(machines.values()), dict[Machine, list[int]]()
            for shard in range(state.shards):
                # Its writer would find it even in a folder that only looks shared.
                writer = state.nodes[state.ownership.owner_of(shard)] if state.nodes else ""
                turn = shard + (readers[shard % len(readers)].name == writer)
                shares.setdefault(readers[turn % len(readers)], []).append(shard)
            return shares, []
        holders = {name: state.shards_on(name) for name in dict.fromkeys(state.nodes)}
        missing = [
            f"{name}: {state.record(shard).file} is missing, as that node is not in the cluster"
            for name, shards in holders.items()
            if name not in machines
            for shard in shards
        ]
        return {machines[n]: shards for n, shards in holders.items() if n in machines}, missing
