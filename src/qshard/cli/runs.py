"""Commands that look at a run, stop it or delete it."""

import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

from msgspec.structs import asdict
from typer import Argument, Option

import qshard
from qshard.cli.options import ClusterOption, Json, Offline, RunArgument
from qshard.cli.output import Interrupted, print_csv, print_json, print_table, say, write_files
from qshard.cli.progress import StepDisplay
from qshard.cluster.protocol.redundancy import FRAGILE
from qshard.errors import QshardError
from qshard.units import UNLIMITED_STEPS, counted, duration, figures

if TYPE_CHECKING:
    from qshard.api.connection import Connection
    from qshard.cluster.protocol.calls import RunRef
    from qshard.cluster.protocol.events import Event, RunStatus


def status(
    run: RunArgument,
    watch: Annotated[bool, Option("--watch", help="First follow the run until it ends.")] = False,
    params: Annotated[
        bool, Option("--params", help="Print only the parameters, as --params reads them.")
    ] = False,
    shards: Annotated[bool, Option("--shards", help="Also list the last step's shards.")] = False,
    json: Json = False,
    cluster: ClusterOption = None,
    offline: Offline = False,
) -> None:
    """Show where a run stands."""
    with _found(run, cluster, offline) as (connection, found):
        current = qshard.status(found, cluster=connection)
        if watch:
            with StepDisplay(current.steps, json) as display:
                current = qshard.watch(found, display, after_step=current.step, cluster=connection)
        if params and not json:
            from qshard.formats import write_params

            is_trained = current.optimizer is not None
            values = qshard.trained_circuit(found, cluster=connection)[1] if is_trained else None
            print(write_params(current.params if values is None else values), end="")
    if json or not params:
        _show_status(current, json)
        if shards and not json and current.manifest:
            print()
            print_table(_shard_rows(current.manifest))
    _fail_if_in_doubt(connection)


def metrics(
    runs: Annotated[list[str], Argument(help="Directories, or with --cluster names.")],
    port: Annotated[
        int | None, Option(min=1, max=65535, help="Serve them over HTTP until interrupted.")
    ] = None,
    listen: Annotated[str, Option(help="The address that --port binds to.")] = "127.0.0.1",
    cluster: ClusterOption = None,
) -> None:
    """Print the figures of status in Prometheus's text format."""
    if port is None:
        print(qshard.metrics(*runs, cluster=cluster), end="")
        return
    serving = qshard.serving_metrics(*runs, port=port, listen=listen, cluster=cluster)
    with suppress(Interrupted), serving:
        say(f"Serving metrics on port {port} of {listen}, without authentication.")
        signal.pause()


def history(
    run: RunArgument,
    format: Annotated[Literal["csv", "jsonl"], Option(help="One row or line each.")] = "csv",
    notices: Annotated[
        bool, Option("--notices", help="List failures and recoveries instead of steps.")
    ] = False,
    json: Json = False,
    cluster: ClusterOption = None,
    offline: Offline = False,
) -> None:
    """Print every saved step."""
    kind, as_lines = qshard.Notice if notices else qshard.Committed, json or format == "jsonl"
    try:
        with qshard.Connection(cluster, offline=offline) as connection:
            _print_events(qshard.history(run, cluster=connection), kind, as_lines)
    except qshard.HistoryGapError as gap:
        _print_events(gap.events, kind, as_lines)
        raise
    _fail_if_in_doubt(connection)


def report(
    run: RunArgument,
    output: Annotated[
        Path | None, Option("--output", "-o", help="By default, the run's name with .html, here.")
    ] = None,
    json: Json = False,
    cluster: ClusterOption = None,
    offline: Offline = False,
) -> None:
    """Write one HTML page with the energy, where the time went, and failures."""
    with qshard.Connection(cluster, offline=offline) as connection:
        written = qshard.write_report(run, output, cluster=connection)
    if json:
        print_json({"report": str(written)})
    else:
        print(f"Wrote {written}")
    _fail_if_in_doubt(connection)


def export(
    run: RunArgument,
    output: Annotated[Path, Option("--output", "-o", help="The folder to write to.")],
    state: Annotated[
        int | None, Option(metavar="K", help="Which of several states.", show_default="0")
    ] = None,
    force: Annotated[bool, Option("--force", help="Overwrite files that differ.")] = False,
    json: Json = False,
    cluster: ClusterOption = None,
    offline: Offline = False,
) -> None:
    """Write a run's circuit as far as it has grown, its parameters and its Hamiltonian."""
    from qshard import formats
    from qshard.api.notes import ChemistryNotes
    from qshard.api.sameness import hamiltonian_of
    from qshard.api.trained_states import trained_state

    with _found(run, cluster, offline) as (connection, found):
        source = trained_state(connection, connection.client.snapshot(found), state or 0)
    problem, params = source.problem, source.params
    files = {
        output / "circuit.qasm": formats.write_qasm(problem.circuit).encode(),
        output / "params.txt": formats.write_params(params).encode(),
    }
    notes = ChemistryNotes.of(problem)
    if operator := hamiltonian_of(problem):
        files[output / "hamiltonian.txt"] = formats.write_operator(operator).encode()
    write_files(files, force)
    if notes.penalties:
        say("The run's energies include penalties, which hamiltonian.txt leaves out.")
    if json:
        print_json({"files": [*map(str, files)]})
    else:
        print("Wrote", ", ".join(map(str, files)))
    _fail_if_in_doubt(connection)


def verify(
    run: RunArgument,
    repair: Annotated[bool, Option("--repair", help="Recompute what is damaged.")] = False,
    json: Json = False,
    cluster: ClusterOption = None,
) -> None:
    """Check a run's ledger and stored amplitudes, and name each file that is wrong."""
    verdict = qshard.verify(run, repair=repair, cluster=cluster)
    if json:
        print_json(verdict)
    for problem in verdict.problems:
        say(problem)
    if verdict.problems and not verdict.repaired:
        advice = "" if repair else "; --repair recomputes amplitudes and restores copies"
        raise QshardError(f"found {counted(len(verdict.problems), 'problem')}{advice}")
    files = f"{counted(verdict.files, 'file')} of step {verdict.step}"
    if verdict.step is None:
        files = f"{counted(verdict.files, 'file')} that it keeps for a start or a reader"
    has_none = verdict.step is None and not verdict.files
    stored = "No amplitudes are stored." if has_none else f"Checked {files}."
    (say if json else print)(f"{'Repaired' if verdict.repaired else 'Intact'}. {stored}")


def stop(run: RunArgument, json: Json = False, cluster: ClusterOption = None) -> None:
    """Stop a run at its last saved step."""
    with _found(run, cluster) as (connection, found):
        qshard.stop(found, cluster=connection)
        _show_status(qshard.status(found, cluster=connection), json)


def delete(run: RunArgument, cluster: ClusterOption = None) -> None:
    """Remove a run from a standing cluster for good, with its history and amplitudes."""
    qshard.delete(run, cluster=cluster)
    say(f"Deleted {run}.")


@contextmanager
def _found(
    run: str, cluster: Path | None, offline: bool = False
) -> Iterator[tuple["Connection", "RunRef"]]:
    """Binds a command's calls to the run that has the name now."""
    from qshard.api.connection import run_name

    with qshard.Connection(cluster, offline=offline) as connection:
        yield connection, connection.client.find(run_name(run))


def _fail_if_in_doubt(connection: "Connection") -> None:
    """Raise if the answer came from a doubtful copy.

    Call this after giving what there is, as with a gap in the history. The cause was logged.
    """
    if connection.client.doubt:
        raise QshardError("this is from a copy of the ledger that may lack the latest steps")


def _print_events(events: list["Event"], kind: type["Event"], as_lines: bool) -> None:
    rows = [asdict(each) for each in events if isinstance(each, kind)]
    if as_lines:
        for row in rows:
            print_json(row)
        return
    for row in rows:
        phases = row.pop("phase_seconds", {})
        row.update({f"{phase}_seconds": seconds for phase, seconds in phases.items()})
    print_csv(rows, kind.__struct_fields__)


def _show_status(run: "RunStatus", as_json: bool) -> None:
    if as_json:
        print_json(run)
    else:
        print_table(_status_rows(run))


def _status_rows(run: "RunStatus") -> list[tuple[str, object]]:
    hosts, leader = {rank.host for rank in run.ranks}, run.coordinator
    rows = {
        "state": run.state
        + (", optimizer converged" if run.optimizer else ", converged") * run.converged
        + ", optimizer stalled" * run.stalled,
        "reason": run.message,
        "step": str(run.step) + f" of {run.steps}" * (run.steps != UNLIMITED_STEPS),
        "progress": run.progress,
        "audit": run.audit,
        "last commit": run.committed_at and _moment(run.committed_at),
        "steps an hour": run.steps_per_hour and figures(run.steps_per_hour),
        "expected end": run.expected_end and _moment(run.expected_end),
        "failures": str(run.failures),
        "energy": run.energy is not None and repr(run.energy),
        "higher states": " ".join(map(repr, (run.energies or [])[1:])),
        "storage": run.manifest and _storage_of(run.manifest),
        "parameters": str(len(run.params)),
        "rounds": run.round,
        "pool gradient": run.pool_gradient is not None and _pool_gradient(run),
        "optimizer": run.optimizer and run.optimizer.name,
        "coordinator": leader and f"{leader.host}, pid {leader.pid}",
        "ranks": hosts and f"{len(run.ranks)} on {counted(len(hosts), 'node')}",
        "spares": run.spares is not None and str(run.spares),
        "ledger": run.ledger_spares == 0 and FRAGILE,
    }
    return [(name, value) for name, value in rows.items() if value]


def _storage_of(manifest: dict[str, Any]) -> object:
    if manifest["state"]["shape"].get("even"):
        return "even"
    return "half" if manifest["half_storage"] else manifest["storage"]


def _pool_gradient(run: "RunStatus") -> str:
    exact, estimate = f"{run.pool_gradient:.2e}", run.pool_gradient_estimate
    return exact if estimate is None else f"estimated {estimate:.1e}, last measured {exact}"


def _moment(unix_time: float) -> str:
    date, age_s = datetime.fromtimestamp(unix_time).astimezone(), time.time() - unix_time
    distance = f"{duration(age_s)} ago" if age_s >= 0 else f"in {duration(-age_s)}"
    return f"{date:%Y-%m-%d %H:%M:%S %Z}, {distance}"


def _shard_rows(manifest: dict[str, Any]) -> list[tuple[object, ...]]:
    """The highest global bit comes first, as in a bit string."""
    qubits = manifest["global_qubits"]
    names = ",".join(map(str, reversed(qubits))) or "none"
    rows: list[tuple[object, ...]] = [("shard", "rank", f"global qubits {names}", "doubles")]
    for each in manifest["shards"]:
        bits = f"{each['prefix']:0{len(qubits)}b}" if qubits else ""
        rows.append((each["shard"], each["owner"], bits, f"{each['start']} to {each['stop']}"))
    return rows
