"""`cluster init|up|found|status|probe|drain|lift|clear|down|import`, `node` and `compile`."""

import itertools
import shlex
from collections import Counter
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal, TypeAlias

from typer import Argument, Option

import qshard
from qshard.cli.options import Json
from qshard.cli.output import print_json, print_table, say
from qshard.cli.planning import describe_machine
from qshard.cluster.protocol.notice import DEFAULT_NOTICE_S
from qshard.cluster.protocol.redundancy import FRAGILE, spare_members
from qshard.errors import QshardError, RefusedError
from qshard.units import UNLIMITED_STEPS, counted, duration, size

if TYPE_CHECKING:
    from qshard.cluster.protocol.status import ClusterStatus, JobStatus, LedgerStatus, NodeStatus

_DEFAULT_FILE = Path("cluster.toml")
_MOST_NAMES = 6
_MOST_IDLE_JOBS = 10
"""Of those that wait, and again of those that have left the queue."""

File: TypeAlias = Annotated[Path | None, Argument(help="The same as --cluster.")]
FileOption: TypeAlias = Annotated[Path, Option(help="The cluster file.")]
NodeName: TypeAlias = Annotated[str, Argument(help="As cluster status lists it.")]
Slots: TypeAlias = Annotated[int, Option(min=0, help="How many ranks a node can run.")]


def init(
    file: File = None,
    cluster: FileOption = _DEFAULT_FILE,
    store: Annotated[
        str | None,
        Option(
            metavar="PATH|URL",
            help="A shared folder or s3://BUCKET/PREFIX, which outlives all machines.",
        ),
    ] = None,
    hosts: Annotated[
        str | None,
        Option(metavar="H1,H2,...", help="Without a store: one coordinator on each, or 127.0.0.1."),
    ] = None,
    ledger: Annotated[
        Literal["directory", "etcd"] | None,
        Option(help="By default etcd for 3 or 5 machines, unless --ledger-folder is given."),
    ] = None,
    port: Annotated[int | None, Option(help="Coordinators' ports count up from this.")] = None,
    listen: Annotated[str | None, Option(help="The address to bind, such as 0.0.0.0.")] = None,
    data_folder: Annotated[str | None, Option(help="For each node's own files.")] = None,
    ledger_folder: Annotated[str | None, Option(help="Shared by the coordinators.")] = None,
    shard_folder: Annotated[str | None, Option(help="A shared folder for amplitudes.")] = None,
    exchange_network: Annotated[
        str | None, Option(help="The interface or subnet for ranks, such as ib0 or 10.1.0.0/16.")
    ] = None,
) -> None:
    """Write a cluster file with a fresh secret."""
    made = qshard.cluster_init(
        path := file or cluster,
        store=store,
        hosts=hosts,
        ledger=ledger,
        port=port,
        listen=listen,
        data_folder=data_folder,
        ledger_folder=ledger_folder,
        shard_folder=shard_folder,
        exchange_network=exchange_network,
    )
    say(f"Wrote {path}. Whoever can read it can use the cluster.")
    if made.store:
        say(f"The cluster lives in {made.store.location}, which each node and client must reach.")
    elif not (folder := made.shared_directory):
        say("The ledger is replicated by etcd, which each coordinator's machine must have.")
        say("If every node and client uses a copy of the file, give once: qshard cluster found")
    elif len({each.host for each in made.coordinators}) > 1:
        say(f"The ledger is {folder.path}, which the coordinators' machines must share.")


def up(
    file: File = None,
    cluster: FileOption = _DEFAULT_FILE,
    nodes: Annotated[int, Option(min=1, help="Each is a process with its own folder.")] = 3,
    slots: Slots = 1,
    json: Json = False,
) -> None:
    """Start a whole cluster on this machine, in the background."""
    _show(qshard.cluster_up(file or cluster, nodes=nodes, slots=slots), json)


def found(file: File = None, cluster: FileOption = _DEFAULT_FILE) -> None:
    """Let a cluster begin an empty ledger, if its nodes wait because they found none."""
    qshard.cluster_found(file or cluster)
    say("The ledger is in use.")


def status(
    file: File = None,
    cluster: FileOption = _DEFAULT_FILE,
    wait_for: Annotated[int, Option(metavar="N", help="First wait until N nodes have joined.")] = 0,
    timeout: Annotated[float, Option(min=0, help="Seconds to wait, before exit code 3.")] = 120,
    every_run: Annotated[bool, Option("--all", help="List every run.")] = False,
    json: Json = False,
) -> None:
    """Show the leader, the ledger's health, the nodes and the runs."""
    found = qshard.cluster_status(
        file or cluster, wait_for=wait_for, timeout=timeout, every_run=every_run or json
    )
    _show(found, json, every_run)
    if len(found.nodes) < wait_for:
        raise RefusedError(f"only {len(found.nodes)} of {wait_for} nodes joined in {timeout:g} s")


def probe(
    file: File = None,
    cluster: FileOption = _DEFAULT_FILE,
    seconds: Annotated[float, Option(help="About how long it measures.")] = 40,
    json: Json = False,
) -> None:
    """Measure the cores and the all-to-all rate, and keep them for plan --cluster."""
    from qshard.api import probing

    found = probing.probe(file or cluster, seconds=seconds)
    hardware = found.hardware
    rows = [("machines", counted(found.machines, "machine")), ("each", describe_machine(hardware))]
    if found.machines > 1:
        per_gb = 1e9 * hardware.core_s_per_byte / hardware.core_speed
        per_message = 1e6 * hardware.core_s_per_message / hardware.core_speed
        rows += [
            ("core speed", f"that is the slowest; the median is {found.median_core_speed:.2g}"),
            ("round trip", f"{1000 * hardware.round_trip_s:.2g} ms"),
            ("processor time", f"{per_gb:.2g} s a GB, and {per_message:.0f} us a message"),
        ]
        if found.machines > 4:
            rows.append(("with three peers", f"{hardware.few_peers_slowdown:.2f} times as slow"))
    else:
        say("With one machine the network is not measured, so its figures are the defaults.")
    if json:
        print_json(found)
    else:
        print_table(rows)
    say(f"Wrote {probing.probe_file(file or cluster)}.")


def drain(
    node: NodeName,
    cluster: FileOption = _DEFAULT_FILE,
    timeout: Annotated[
        float | None, Option(min=0, help="Seconds to wait for it, before exit code 3.")
    ] = None,
) -> None:
    """Keep jobs off a node, and wait until its jobs have left and its saved files are copied."""
    qshard.cluster_drain(node, cluster, timeout=timeout)
    say(f"{node} is drained, until you give: qshard cluster lift {shlex.quote(node)}")


def lift(node: NodeName, cluster: FileOption = _DEFAULT_FILE) -> None:
    """Let jobs use a node again that is drained or in quarantine."""
    qshard.cluster_lift(node, cluster)
    say(f"Jobs may use {node} again.")


def clear(file: File = None, cluster: FileOption = _DEFAULT_FILE) -> None:
    """Stop every run that is running or waiting. Their saved steps are kept."""
    for run in qshard.cluster_clear(file or cluster):
        say(f"Stopped {run}.")


def down(file: File = None, cluster: FileOption = _DEFAULT_FILE) -> None:
    """End every node. Unfinished runs go on when the cluster is started again."""
    qshard.cluster_down(file or cluster)
    say("The cluster is down.")


def import_(
    folders: Annotated[
        list[Path],
        Argument(
            metavar="FOLDER...",
            help="Superseded folders, backups of nodes, or for a store another cluster's file.",
        ),
    ],
    cluster: FileOption = _DEFAULT_FILE,
) -> None:
    """Add the runs of old etcd folders or of another cluster. No step of either is lost."""
    report = qshard.cluster_import(folders, cluster)
    for run in report.runs:
        print(f"{run}.")
    if report.unread:
        reasons = "; ".join(f"{name}: {why}" for name, why in report.unread.items())
        raise QshardError(f"not all could be read, so keep these folders. {reasons}")
    if not report.runs:
        say("These folders hold no run.")


def node(
    cluster: FileOption,
    name: Annotated[str | None, Option(help="By default, the machine's.")] = None,
    slots: Slots = 1,
    coordinator: Annotated[
        int | None, Option(min=-1, help="Be this coordinator of the file, from 0; -1 for none.")
    ] = None,
    data_folder: Annotated[Path | None, Option(help="For this node's own files.")] = None,
    advertise: Annotated[str | None, Option(help="The address that other nodes use.")] = None,
    rank_port: Annotated[
        int | None, Option(min=1, max=65535, help="Ranks listen from this port upwards.")
    ] = None,
    cores: Annotated[int | None, Option(min=1, help="By default, the affinity mask's.")] = None,
    memory_gib: Annotated[
        float | None, Option(min=0, max=1e9, help="By default, what machine and cgroup allow.")
    ] = None,
    notice: Annotated[
        float, Option(min=0, help="Seconds in which jobs leave it, after SIGTERM or a drain.")
    ] = DEFAULT_NOTICE_S,
    zone: Annotated[str, Option(help="Links to nodes of other zones are slow or dear.")] = "",
) -> None:
    """Be one node of a standing cluster. Run it on each machine."""
    from qshard.cluster.node.main import run_node

    memory = None if memory_gib is None else int(memory_gib * (1 << 30))
    places = data_folder, advertise, rank_port
    run_node(cluster, name, slots, coordinator, *places, cores, memory, notice, zone)


def compile() -> None:
    """Build the kernel cache for AVX2 and AVX-512, as for a machine's image."""
    say(f"The kernels are in {qshard.compile_kernels()}, for this user and this release.")


def _show(cluster: "ClusterStatus", as_json: bool, every_run: bool = False) -> None:
    if as_json:
        print_json(cluster)
        return
    leader = cluster.coordinator
    rows = [("leader", f"{leader.host}, pid {leader.pid}, term {cluster.term}")]
    rows.append(("ledger", _describe_ledger(cluster.ledger)))
    is_long = len(cluster.queue) > _MOST_NAMES and not every_run
    queue = counted(len(cluster.queue), "job") if is_long else ", ".join(cluster.queue)
    rows.append(("queue", queue or "empty"))
    if absent := sorted(set(cluster.drained) - {each.name for each in cluster.nodes}):
        rows.append(("drained and away", ", ".join(absent)))
    print_table(rows)
    print()
    heads = "node", "address", "pid", "ranks", "cores", "memory reserved", "speed", "link", ""
    print_table([heads, *map(_node_row, cluster.nodes)])
    if cluster.jobs:
        print()
        job_heads = "run", "state", "step", "priority", "ranks", ""
        shown = cluster.jobs if every_run else _jobs_to_show(cluster)
        print_table([job_heads, *map(_job_row, shown)])
        if rest := Counter(job.state for job in cluster.jobs) - Counter(job.state for job in shown):
            states = ", ".join(f"{count:,} {state}" for state, count in rest.most_common())
            print(f"Not listed: {states}. --all lists every run.")
    if cluster.unread_runs:
        print(f"The leader has yet to read {counted(cluster.unread_runs, 'run')}. --all waits.")


def _jobs_to_show(cluster: "ClusterStatus") -> list["JobStatus"]:
    """Choose the jobs that have ranks, the next in the queue, and the latest of the others."""
    queue, resting = cluster.jobs[: len(cluster.queue)], cluster.jobs[len(cluster.queue) :]
    waiting = itertools.count(1)
    shown = [job for job in queue if job.machines or next(waiting) <= _MOST_IDLE_JOBS]
    return [*shown, *resting[:_MOST_IDLE_JOBS]]


def _describe_ledger(ledger: "LedgerStatus") -> str:
    down = [f"{name} is {state}" for name, state in ledger.members.items() if state != "running"]
    parts = [ledger.kind, *([*down, *filter(None, [ledger.trouble])] or ["healthy"])]
    if ledger.members:
        parts.append(f"{len(ledger.members) - len(down)} of {len(ledger.members)} members run")
        parts += [FRAGILE] * (not spare_members(ledger.members))
    if ledger.free_bytes is not None:
        parts.append(f"{size(ledger.free_bytes)} free")
    if ledger.read_s is not None:
        parts.append(f"read in {duration(ledger.read_s)}")
    return ", ".join(parts)


def _node_row(node: "NodeStatus") -> tuple[object, ...]:
    ranks = f"{len(node.rank_pids)} of {node.slots}"
    memory = f"{size(node.reserved_bytes)} of {size(node.memory_bytes)}"
    speeds = ("-" if each is None else f"{each:.2f}" for each in (node.speed, node.link_speed))
    trouble = (
        f"set aside: {node.set_aside}" if node.set_aside else node.slow and f"slow: {node.slow}"
    )
    notes = (
        node.zone and f"zone {node.zone}",
        "drained" * node.drained,
        "leaving" * node.leaving,
        "copying its files" * node.copying,
        f"has the only files of {', '.join(node.only_copies)}" * bool(node.only_copies),
        trouble,
    )
    note = "; ".join(filter(None, notes))
    return node.name, node.address, node.pid, ranks, node.cores, memory, *speeds, note


def _job_row(job: "JobStatus") -> tuple[object, ...]:
    names = list(job.machines)
    listed = ", ".join(names) if len(names) <= _MOST_NAMES else counted(len(names), "node")
    ranks = f"{sum(job.machines.values())} on {listed}" if names else "-"
    step = str(job.step) + f" of {job.steps}" * (job.steps != UNLIMITED_STEPS) if job.steps else "-"
    return job.run or "(request)", job.state, step, job.priority, ranks, job.progress or ""
