"""Looking at a run. It is a directory, or with `cluster` a name in that cluster's ledger."""

from collections.abc import Callable, Iterable
from typing import TypeAlias

from qshard.api.connection import Cluster, FilePath, announce, connected, run_name
from qshard.cluster.events import Committed, Event, RunStatus, Verdict

OnStep: TypeAlias = Callable[[Committed], object]


def status(run: FilePath, *, cluster: Cluster = None) -> RunStatus:
    with connected(cluster) as connection:
        return connection.client.status(run_name(run))


def history(run: FilePath, *, cluster: Cluster = None) -> list[Event]:
    """Every committed step and every notice, in order."""
    with connected(cluster) as connection:
        return connection.client.history(run_name(run))


def verify(run: FilePath, *, repair: bool = False, cluster: Cluster = None) -> Verdict:
    """Check the ledger and every stored shard file. `repair` recomputes those that are wrong."""
    with connected(cluster) as connection:
        return connection.client.verify(run_name(run), repair)


def stop(run: FilePath, *, cluster: Cluster = None) -> None:
    """Stop at the last committed step. `resume` goes on from there."""
    with connected(cluster) as connection:
        connection.client.stop(run_name(run))


def watch(
    run: FilePath, on_step: OnStep, *, after_step: int | None = None, cluster: Cluster = None
) -> RunStatus:
    """Call `on_step` for each step from now, or after `after_step`, until the run ends."""
    with connected(cluster) as connection:
        follow(connection.client.watch(run_name(run), after_step), on_step)
        return status(run, cluster=connection)


def follow(events: Iterable[Event], on_step: OnStep | None) -> None:
    for event in events:
        if not isinstance(event, Committed):
            announce(event)
        elif on_step is not None:
            on_step(event)
