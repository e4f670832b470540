"""What a job does when its ledger, or the place of its amplitudes, fails it.

Such a failure is no retry, and no machine's fault, unless other machines reach the place meanwhile.
"""

import asyncio
import random
from collections.abc import Iterable, Set

from qshard.cluster.coordinator.failure import Failure
from qshard.cluster.coordinator.job import Job
from qshard.cluster.coordinator.membership import Machine, Membership, Round
from qshard.cluster.coordinator.node_health import NodeHealth
from qshard.cluster.node.settings import NodeSettings
from qshard.cluster.protocol import orders
from qshard.errors import AttemptError
from qshard.storage.ledger import UnavailableError
from qshard.wire import clock

_TRIES_OF_A_FOLDER, _TRIES_OF_OWN_DISKS = 3, 10
_MOST_WAITS_FOR_A_SAVE = 8
_BYSTANDERS = 3
"""So many other machines are compared with a job's own."""
_MOST_DOUBLINGS = 20
_WITHOUT_SAVES = (
    "Steps are committed without amplitudes until {}. If the run ends first, "
    "qshard resume saves them"
)


class StoreWaits:
    """Takes the failures of storage off one job runner."""

    def __init__(self, settings: NodeSettings, membership: Membership, health: NodeHealth) -> None:
        self._cluster, self._is_private = settings.cluster, settings.private
        self._membership, self._health = membership, health
        self._timeouts = settings.cluster.timeouts
        self._lasting_s = self._timeouts.silence_s
        """Trouble that goes on for so long is taken to last."""
        self._has_lacked_files = False
        self._first_at = 0.0
        """When the first failure since the job's last progress came."""
        self._to_compare: tuple[Failure, Set[str]] | None = None
        """The last failure of ranks, and their machines."""
        self._unread_since: dict[str, float] = {}
        """By its message, which names a machine and a file, when a read first failed."""

    def takes(self, job: Job, error: AttemptError) -> bool:
        """Tell whether an attempt has failed because a place is full or out of reach.

        Outside a store, a full one counts only once some attempts in a row have met it. The nodes'
        own disks do once copies have made way and spares have been tried.
        """
        cluster = self._cluster
        if self._is_private:
            return False
        if isinstance(error, UnavailableError):
            return bool(cluster.store) or self._membership.is_lease_overdue
        if not (isinstance(error, Failure) and error.files):
            return False
        if cluster.shares_shards and (cluster.store or error.files != "full"):
            return True
        if error.files == "unreachable":
            return False
        tries = _TRIES_OF_A_FOLDER if cluster.shares_shards else _TRIES_OF_OWN_DISKS
        self._has_lacked_files |= job.causes.count("resource") >= tries
        return self._has_lacked_files

    def pause_after(
        self, job: Job, error: AttemptError, machines: Set[str], worked_at: float
    ) -> float:
        """Have the job go on without saves, or wait. Only the first wait in a row is announced."""
        failure, now = error if isinstance(error, Failure) else None, clock.now()
        settle_s, files = self._timeouts.settle_s, failure.files if failure else ""
        said = str(error) + "." * (not str(error).endswith("?"))
        if not job.waits:
            self._first_at, self._unread_since = now, {}
        has_lasted = now - self._first_at >= self._lasting_s or job.waits >= _MOST_WAITS_FOR_A_SAVE
        self._has_lacked_files |= files == "unsaved" and has_lasted
        if files == "full" or (files == "unsaved" and self._has_lacked_files):
            until = "there is room" if files == "full" else "they can be saved"
            if job.go_without_saves(max(now - worked_at, settle_s / 2)):
                job.failed("resource", f"{said} {_WITHOUT_SAVES.format(until)}")
                job.waits = 0  # If the ledger has no room either, that is news.
                return 0.0
        place = "store" if self._cluster.store else "shard folder" if failure else "ledger"
        job.waits, job.waits_for = job.waits + 1, f"{said} The job waits for the {place}"
        if job.waits == 1:
            job.announce("failed", job.waits_for)
        if failure and failure.culprits and files != "full" and self._cluster.shares_shards:
            self._to_compare = failure, machines
        # Trying the ledger costs nothing, but files are written only after the work is done again.
        longest_s = settle_s * (30 if failure and machines else 1)
        return min(0.05 * 2.0 ** min(job.waits, _MOST_DOUBLINGS), longest_s)

    def holds_others_up(self, job: Job, error: AttemptError) -> bool:
        """Tell whether the job has long waited without ranks, while others could use its room."""
        has_had_ranks = isinstance(error, Failure) and bool(error.culprits)
        has_lasted = job.waits > 0 and clock.now() - self._first_at >= self._lasting_s
        return has_lasted and not (has_had_ranks or self._membership.is_lease_overdue)

    async def compare_machines(self, job: Job) -> None:
        """Do without those that alone lack the place. If none lacks it, doubt the files."""
        if not self._to_compare:
            return
        (failure, names), self._to_compare = self._to_compare, None
        present = self._membership.machines
        others = sorted(present.keys() - names)
        asked = {*names, *random.sample(others, min(_BYSTANDERS, len(others)))}
        lacking, reaching = await self._look(present[name] for name in asked if name in present)
        if lacking:
            await self._do_without(job, lacking, reaching[:_BYSTANDERS])
        elif failure.files == "unreachable":
            # If the same read has failed before, the check since then has found the file intact.
            since = self._unread_since.setdefault(str(failure), clock.now())
            if clock.now() - since >= self._lasting_s:
                self._set_aside(job, failure.culprits[0], f"others read the file. {failure}")
            job.doubt_files(failure)

    async def _do_without(
        self, job: Job, lacking: dict[Machine, str], reaching: list[Machine]
    ) -> None:
        until = clock.now() + self._lasting_s
        left_out = self._health.quarantined(clock.now())
        lacking = {each: why for each, why in lacking.items() if each.name not in left_out}
        while lacking and reaching and clock.now() < until:
            await asyncio.sleep(self._timeouts.heartbeat_s)
            still, reaching = await self._look([*lacking, *reaching])
            lacking = {each: why for each, why in still.items() if each in lacking}
        for machine, why in lacking.items() if reaching else ():
            self._set_aside(job, machine.name, f"other machines reach the amplitudes. {why}")

    def _set_aside(self, job: Job, name: str, reason: str) -> None:
        if name not in self._health.quarantined(now := clock.now()):
            job.announce("set_aside", self._health.slowed(name, reason, 0.0, now))

    async def _look(self, machines: Iterable[Machine]) -> tuple[dict[Machine, str], list[Machine]]:
        """Find the machines that lack the place, with the cause, and those that reach it."""
        rounds = {machine: Round([machine]) for machine in machines}
        for machine, round_ in rounds.items():
            machine.channel.post(orders.FindShards(round_.ticket))
        await asyncio.gather(*(each.wait(self._timeouts.silence_s) for each in rounds.values()))
        lacking = {
            machine: round_.failures[0][1].message if round_.failures else "It gives no answer"
            for machine, round_ in rounds.items()
            if not (round_.answers[machine] or machine.lost)
        }
        return lacking, [machine for machine, round_ in rounds.items() if round_.answers[machine]]
