"""Looking at a run. It is a directory, or with `cluster` a name in that cluster's ledger."""

import secrets
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TypeAlias

from qshard.api.connection import (
    Cluster,
    Connection,
    RunLike,
    announce,
    connected,
    log,
    run_name,
    run_ref,
)
from qshard.cluster.client import RunEvents
from qshard.cluster.protocol.calls import RunRef
from qshard.cluster.protocol.events import Committed, Event, RunStatus, Verdict
from qshard.errors import InputError, QshardError
from qshard.model.circuit import Circuit
from qshard.model.problem import Problem
from qshard.paths import FilePath
from qshard.storage.ledger import DamagedError
from qshard.units import counted

OnStep: TypeAlias = Callable[[Committed], object]


def status(run: RunLike, *, cluster: Cluster = None) -> RunStatus:
    """Read where a run stands: its state, last committed step, energy and parameters."""
    with connected(cluster) as connection:
        return connection.client.status(run_ref(run))


def intact_problem(connection: Connection, run: RunRef) -> Problem | None:
    """Fetch a run's problem, unless it is damaged. Its command can then make and store it again."""
    with suppress(DamagedError):
        return connection.client.problem(run)
    return None


def circuit_of(result: Problem) -> Circuit:
    """Return the circuit that makes a run's state, and refuse a run that has none."""
    if result.response:
        raise InputError("that run holds spectra, and no state. Use read_spectrum")
    if result.search or result.evolution or result.origin:
        held = "exact eigenstates" if result.search else "evolved states"
        held = "states from a stored start" if result.origin else held
        raise InputError(
            f"that run holds {held}, which no circuit makes. Read them with analyze, "
            "overlap, transition or ci_matrix"
        )
    return result.circuit


def history(run: RunLike, *, cluster: Cluster = None) -> list[Event]:
    """Read every committed step and every notice, in order.

    If some are lost, this raises `HistoryGapError`, whose `events` are the others.
    """
    with connected(cluster) as connection:
        return connection.client.history(run_ref(run))


def verify(run: RunLike, *, repair: bool = False, cluster: Cluster = None) -> Verdict:
    """Check the ledger and every stored shard file. `repair` recomputes those that are wrong."""
    with connected(cluster) as connection:
        return connection.client.verify(run_ref(run), repair)


def stop(run: RunLike, *, cluster: Cluster = None) -> None:
    """Stop at the last committed step. `resume` goes on from there."""
    with connected(cluster) as connection:
        connection.client.stop(ref := connection.client.find(run_ref(run)))
        for search in _searches_of(connection, ref, every_run=False):
            with suppress(QshardError):  # Its `solve` may have ended it meanwhile.
                connection.client.stop(search)


def delete(run: FilePath, *, cluster: Cluster) -> None:
    """Remove a stopped or finished run from a standing cluster, with its history and amplitudes."""
    with connected(cluster) as connection:
        discard_searches = partial(_discard_searches, connection)
        discard_searches(connection.client.delete(run_name(run), first=discard_searches))


def _discard_searches(connection: Connection, run: RunRef) -> None:
    for search in _searches_of(connection, run, every_run=True):
        discard(connection, search)


def discard(connection: Connection, name: str) -> None:
    """End and remove a run that qshard began for itself, unless it or the cluster is gone."""
    with suppress(QshardError):
        connection.client.stop(name)
        remove(connection, name)


def remove(connection: Connection, name: str) -> None:
    """Remove such a run that has ended, unless another command has done so."""
    if connection.cluster_file:
        with suppress(QshardError):
            connection.client.delete(name)
    else:
        shutil.rmtree(name, ignore_errors=True)


@contextmanager
def temporary_run(connection: Connection, purpose: str) -> Iterator[str]:
    """Name a run that is ended and removed after the block."""
    if connection.cluster_file:
        name = f"{purpose}-{secrets.token_hex(6)}"
        try:
            yield name
        finally:
            discard(connection, name)
        return
    with tempfile.TemporaryDirectory(prefix="qshard-") as folder:
        try:
            yield (name := str(Path(folder, "run")))
        finally:
            connection.client.release(name)


def search_name(run: RunRef, step: int | str) -> str:
    """Name the run that finds a training's exact energy. Orbitals may change in each step."""
    return f"exact-{run.identity}-{step}"


def _searches_of(connection: Connection, run: RunRef, every_run: bool) -> list[str]:
    """List the searches of all of a training's steps: those in the queue, or else every one."""
    if not connection.cluster_file:
        return [*map(str, Path(run.name).glob(search_name(run, "*")))]
    with suppress(QshardError):  # The command has had its effect on the training.
        found = connection.client.cluster_status(every_run=every_run)
        names = found.runs if every_run else found.queue
        return [name for name in names if name.startswith(search_name(run, ""))]
    return []


def watch(
    run: RunLike, on_step: OnStep, *, after_step: int | None = None, cluster: Cluster = None
) -> RunStatus:
    """Call `on_step` for each step from now, or after `after_step`, until the run ends."""
    with connected(cluster) as connection:
        return follow(connection, connection.client.watch(run_ref(run), after_step), on_step)


def detach_from(connection: Connection, events: RunEvents) -> RunStatus:
    """Report a run's events until it has ranks or waits for other jobs, so a refusal is raised."""
    if not connection.client.is_kept(events.run):
        for event in events:
            if isinstance(event, Committed):
                break
            announce(event)
            if event.kind in ("started", "queued", "refused"):
                break
    return connection.client.status(events.run)


def follow_to_end(connection: Connection, events: RunEvents, on_step: OnStep | None) -> RunStatus:
    """Follow a run whose result means nothing before its end, and raise unless it gets there."""
    found = follow(connection, events, on_step)
    if found.state != "done":
        raise QshardError(
            f"the run {events.run.name} is {found.state} after {counted(found.step, 'step')}, and "
            "so has no result. Repeat the call or command: a run that you named goes on from there"
        )
    return found


def follow(connection: Connection, events: RunEvents, on_step: OnStep | None) -> RunStatus:
    """Report a run's events until it ends, and return its status at that end.

    Afterwards `events.run` means that end too, also if another command has resumed the run.
    """
    with closing(events):
        if not (on_step is None or callable(on_step)):
            raise InputError(f"on_step must be a function, not {on_step!r:.60}")
        if events.may_end_early and (expect := getattr(on_step, "expect", None)):
            expect(events.steps)
        for event in events:
            if not isinstance(event, Committed):
                announce(event)
            elif on_step is not None:
                on_step(event)
    events.run = connection.client.snapshot(events.run, events.last_entry)
    found = connection.client.status(events.run)
    if found.stalled:
        log.warning(
            "warning: the optimizer stalled at step %d, and has not converged: it found no lower "
            "energy, although the gradient is not small. Check that every angle is a smooth "
            "function of the parameters, or begin a new run from this one with --warm-start.",
            found.step,
        )
    elif (
        found.state == "done"
        and found.step < events.steps
        and not (found.converged or events.may_end_early)
    ):
        raise QshardError(
            f"the run ended at step {found.step}, short of the {events.steps} asked for. Another "
            "command lowered that, or the ledger was rolled back. The same command goes on with it"
        )
    return found
