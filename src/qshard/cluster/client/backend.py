"""All that differs between a private cluster and a standing one, as a client sees it."""

from collections.abc import Callable
from typing import Protocol, TypeVar

from qshard.cluster.client.following import Following
from qshard.cluster.client.leader import Leader
from qshard.cluster.protocol import calls
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Verdict
from qshard.cluster.protocol.options import JobOptions
from qshard.forecast.machines import Machines

R = TypeVar("R")


class ClusterBackend(Protocol):
    """Where runs are kept, and how the leader is reached."""

    is_private: bool

    def leader(self) -> Leader:
        """The cluster is started if need be, but not waited for."""

    def close(self) -> None: ...

    def name_of(self, run: str) -> str:
        """The name under which the leader knows what the user calls `run`."""

    def machines_for(self, options: JobOptions) -> Machines:
        """What a new plan is made for."""

    def read(self, call: calls.Reading, kind: type[R]) -> R:
        """What the ledger holds."""

    def describe(self, call: calls.Describe, is_patient: bool = False) -> calls.Description:
        """What the ledger holds, and the processes that work on the run."""

    def check(self, run: RunRef) -> Verdict: ...

    def claim(self, run: RunRef) -> Callable[[], None]:
        """Prepare to have this cluster change the run. The result ends that, as a `finally`."""

    def reserve(self, run: RunRef) -> RunRef:
        """For a name that was found free and is claimed: the reference that creates a run."""

    def release(self, name: str) -> None:
        """Stop the run if it is this process's own work, whichever thread has claimed it."""

    def follow(self, submitted: calls.Submit, accepted: calls.Accepted) -> Following:
        """The events of a run that this client has submitted."""

    def watch(self, run: RunRef, after_step: int) -> Following:
        """The events of a run that anybody has submitted."""

    def stop(self, run: RunRef) -> None: ...

    def delete(self, name: str, first: Callable[[RunRef], None]) -> RunRef: ...
