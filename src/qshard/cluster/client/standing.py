"""The client's backend for a standing cluster, in which the leader answers everything."""

import logging
import shlex
from collections.abc import Callable
from typing import TypeVar

from qshard.cluster.client.following import Following, follow
from qshard.cluster.client.leader import Leader
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Verdict
from qshard.cluster.protocol.options import JobOptions
from qshard.cluster.protocol.status import ClusterStatus, NodeStatus
from qshard.forecast.machines import Machines, MachineSize, fineness
from qshard.storage.ledger import checked_name
from qshard.storage.view import NoSuchRunError
from qshard.wire.cluster_file import ClusterFile

R = TypeVar("R")

log = logging.getLogger("qshard.api")


class StandingBackend:
    """A `ClusterBackend` whose runs are names in the cluster's ledger, and outlive the client."""

    is_private = False

    def __init__(self, cluster: ClusterFile, leader: Leader | None = None) -> None:
        self._leader = leader or Leader(cluster)

    def leader(self) -> Leader:
        return self._leader

    def close(self) -> None:
        self._leader.close()

    def name_of(self, run: str) -> str:
        return checked_name(run)

    def machines_for(self, options: JobOptions) -> Machines:
        if options.ranks:
            return Machines(options.ranks, options.ranks, sizes=lambda: _sizes_of(self._nodes()))
        nodes = self._nodes()
        ranks = max(options.min_ranks, sum(node.slots for node in nodes) - options.spares)
        return Machines(
            most_ranks=ranks,
            least_ranks=options.min_ranks if options.ranks_by_forecast and nodes else ranks,
            nodes=len(nodes),
            cores=min((node.cores for node in nodes), default=1),
            memory_bytes=min((node.memory_size_bytes for node in nodes), default=None),
            sizes=lambda: _sizes_of(nodes),
            fineness=fineness([(node.slots, node.cores) for node in nodes]),
        )

    def _nodes(self) -> tuple[NodeStatus, ...]:
        return self.leader().ask(calls.Survey(settled=True), ClusterStatus, is_patient=True).nodes

    def read(self, call: calls.Reading, kind: type[R]) -> R:
        return self.leader().ask(call, kind)

    def describe(self, call: calls.Describe, is_patient: bool = False) -> calls.Description:
        if is_patient:
            return self.leader().ask(call, calls.Description, is_patient=True)
        return self.read(call, calls.Description)

    def check(self, run: RunRef) -> Verdict:
        return self.leader().ask(calls.Verify(run), Verdict)

    def claim(self, run: RunRef) -> Callable[[], None]:
        """The leader's queue already keeps two clients of one run apart."""
        return lambda: None

    def reserve(self, run: RunRef) -> RunRef:
        return run

    def release(self, name: str) -> None:
        """Nothing was claimed."""

    def follow(self, submitted: calls.Submit, accepted: calls.Accepted) -> Following:
        return follow(self.leader(), accepted.run, accepted.step, accepted.notices)

    def watch(self, run: RunRef, after_step: int) -> Following:
        return follow(self.leader(), run, after_step, 0)

    def stop(self, run: RunRef) -> None:
        self.leader().ask(calls.Stop(run), calls.Done)

    def delete(self, name: str, first: Callable[[RunRef], None]) -> RunRef:
        checked_name(name)
        survey = self.leader().ask(calls.Survey(every_run=True), ClusterStatus)
        if name not in survey.runs:
            raise NoSuchRunError(f"the cluster has no run {name}. See: qshard cluster status")
        found = self.leader().ask(calls.Identify(name), calls.Identified)
        if name not in survey.queue:
            first(found.run)
        if spared := self.leader().ask(calls.Delete(found.run), calls.Done).spared:
            log.warning(
                "These amplitudes of %s stay, since another copy of the ledger may need them. "
                "If there is none, remove them: %s",
                name,
                shlex.join(spared),
            )
        return found.run


def _sizes_of(nodes: tuple[NodeStatus, ...]) -> list[MachineSize]:
    return [
        MachineSize(node.slots, node.cores, node.memory_size_bytes) for node in nodes if node.slots
    ]
