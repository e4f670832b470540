"""Making, starting and ending a standing cluster."""

import ipaddress
import logging
import random
import secrets
import signal
import socket
import ssl
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Literal, TypeAlias

import psutil

from qshard.cluster.client.leader import Leader, dial
from qshard.cluster.etcd.permit import Permit, SpokenPermit
from qshard.cluster.node.affinity import on_given_cores
from qshard.cluster.node.children import child_environment
from qshard.cluster.node.identity import is_local, living_nodes, make_node_folder
from qshard.cluster.node.resources import available_memory_bytes, usable_cores
from qshard.cluster.protocol import calls, orders
from qshard.cluster.protocol.seats import SeatFinder
from qshard.cluster.protocol.status import ClusterStatus
from qshard.errors import InputError, QshardError
from qshard.permissions import private_opener
from qshard.storage.disk import disk_access, mount_of, sync_ancestors
from qshard.storage.ledger import UnavailableError
from qshard.storage.shard_label import label_shard_folder, labelling_command
from qshard.storage.store.opening import found_store, open_store
from qshard.wire.addresses import listen_address
from qshard.wire.cluster_file import (
    DEFAULT_PORT,
    LOOPBACK,
    ClusterFile,
    Coordinator,
    OwnEtcd,
    SharedDirectory,
    Store,
    home_of,
    read_cluster_file,
    write_cluster_file,
)
from qshard.wire.errors import AuthenticationError
from qshard.wire.lookups import failed_lookups

_PORTS_PER_COORDINATOR = 4
_SEATS = 8
"""So many free ports are sought for a store's nodes on loopback. More nodes take later ones."""
_LOG_TAIL_BYTES = 2000
_SHUTDOWN_TRIES = 3
_LEASES_TO_TAKE_OVER = 2

_Outcomes: TypeAlias = dict[Coordinator, OSError | None]

log = logging.getLogger("qshard.api")


class LedgerWaitsError(QshardError):
    """The nodes have started, and wait for an import or an operator."""


def init_cluster(
    path: Path,
    hosts: Sequence[str] = (LOOPBACK,),
    ledger: Literal["directory", "etcd"] | None = None,
    port: int | None = None,
    listen: str | None = None,
    data_folder: str | None = None,
    ledger_folder: str | None = None,
    shard_folder: str | None = None,
    exchange_network: str | None = None,
) -> ClusterFile:
    """Write a cluster file with a fresh secret and one coordinator for each of `hosts`.

    A host may be repeated. Ports count up from `port`: 7340, or free ones on loopback.
    Folders default to ones beside the file. The ledger defaults to etcd for 3 or 5 coordinators
    on several machines, unless a ledger folder is given or is there already.
    """
    if not hosts:
        raise InputError("a cluster needs at least one coordinator, but --hosts names none")
    home = home_of(path)
    on_loopback = all(host in (LOOPBACK, "localhost") for host in hosts)
    if ledger is None:
        is_spread = len(set(hosts)) > 1 and not on_loopback and len(hosts) in (3, 5)
        has_folder = ledger_folder or (home / "ledger").exists()
        ledger = "etcd" if is_spread and not has_folder else "directory"
    if ledger == "etcd" and ledger_folder:
        raise InputError("an etcd ledger lives in the nodes' data folders, not in --ledger-folder")
    needed = _PORTS_PER_COORDINATOR * len(hosts)
    first = port or (_free_ports_from(DEFAULT_PORT, needed) if on_loopback else DEFAULT_PORT)
    earlier: Counter[str] = Counter()
    coordinators = []
    for host in hosts:
        base = first + _PORTS_PER_COORDINATOR * earlier[host]
        earlier[host] += 1
        names = ("etcd_client_port", "etcd_peer_port", "etcd_supervisor_port")
        extra = {name: base + 1 + i for i, name in enumerate(names)} if ledger == "etcd" else {}
        coordinators.append(Coordinator(host=host, port=base, **extra))
    folder = Path(ledger_folder or home / "ledger").absolute()
    directory = SharedDirectory(str(folder), str(mount_of(folder)) if ledger_folder else "/")
    cluster = ClusterFile(
        listen=listen_address(hosts, listen),
        exchange_network=exchange_network,
        data_folder=str(Path(data_folder or home / "nodes").absolute()),
        shard_folder=shard_folder and str(Path(shard_folder).absolute()),
        coordinators=tuple(coordinators),
        ledger=OwnEtcd() if ledger == "etcd" else directory,
    )
    write_cluster_file(path, cluster)
    if cluster.shard_folder:
        _label(Path(cluster.shard_folder))
    if ledger == "etcd" or ledger_folder:
        Permit.beside(path).give()
    with disk_access("sync", path):
        sync_ancestors(path)
    return cluster


def _label(shard_folder: Path) -> None:
    """The file may be written on a machine that does not have the folder."""
    try:
        label_shard_folder(shard_folder)
    except UnavailableError as error:
        advice = f"On a machine that has it mounted, give: {labelling_command(shard_folder)}"
        log.warning("No amplitudes can be saved yet: %s. %s", error, advice)


def init_store(
    path: Path,
    location: str,
    port: int | None = None,
    listen: str | None = None,
    data_folder: str | None = None,
    exchange_network: str | None = None,
) -> ClusterFile:
    """Make a store at `location`, and write a cluster file that names it and no machine."""
    listen = listen or "0.0.0.0"
    port = port or (
        _free_ports_from(DEFAULT_PORT, _SEATS) if _is_loopback(listen) else DEFAULT_PORT
    )
    cluster = ClusterFile(
        listen=listen,
        exchange_network=exchange_network,
        data_folder=str(Path(data_folder or home_of(path) / "nodes").absolute()),
        ledger=(store := Store(location, secrets.token_hex(8), port)),
    )
    ledger = open_store(store, cluster.timeouts)
    write_cluster_file(path, cluster)  # First, so that no store is made whose file is refused.
    try:
        with disk_access("sync", path):
            sync_ancestors(path)
        found_store(store, ledger)
    except BaseException:
        path.unlink()
        raise
    return cluster


def cluster_up(path: Path, nodes: int = 3, slots: int = 1) -> ClusterStatus:
    """Start the nodes on this machine, detached, and wait until all have joined.

    They are node0, node1 and so on, and share the machine evenly. Running ones are left alone.
    """
    cluster = read_cluster_file(path)
    if elsewhere := [each.host for each in cluster.coordinators if not is_local(each.host)]:
        raise InputError(f"{elsewhere[0]} is another machine. Run qshard node on each machine")
    if nodes < len(cluster.coordinators) or slots < 1:
        raise InputError(
            f"the cluster has {len(cluster.coordinators)} coordinators, so it needs at least as "
            f"many nodes, and one slot on each. Asked for: {nodes} nodes with {slots}"
        )
    shares = max(1, usable_cores() // nodes), available_memory_bytes() // nodes
    running = living_nodes(Path(cluster.data_folder), cluster)
    started = {
        name: _start_node(path, cluster, name, index, slots, *shares)
        for index in range(nodes)
        if (name := f"node{index}") not in running
    }
    try:
        return _await_nodes(cluster, {f"node{index}" for index in range(nodes)}, started)
    except LedgerWaitsError:
        raise
    except BaseException:
        for process in started.values():
            process.terminate()
        raise


def cluster_found(path: Path) -> ClusterStatus:
    """Let the running coordinators begin a ledger if they find none, and wait for a leader."""
    with closing(Leader(read_cluster_file(path))) as leader:
        leader.permit = SpokenPermit.beside(path)
        return leader.ask(calls.Survey(), ClusterStatus)


@contextmanager
def asking_members(path: Path) -> Iterator[None]:
    """Surround work that goes to etcd past the coordinators, who alone take a permit."""
    is_own_etcd = bool(read_cluster_file(path).members)
    if is_own_etcd and Permit.beside(path).is_given():
        with suppress(QshardError):  # The work may be what a leader waits for.
            cluster_found(path)
    try:
        yield
    except UnavailableError as error:
        if not is_own_etcd:
            raise
        advice = "If its members run, qshard cluster status says what they wait for"
        raise UnavailableError(f"{error}. {advice}") from error


def cluster_down(path: Path) -> None:
    """End every node. Queued and running runs go on when the cluster is started again."""
    cluster = read_cluster_file(path)
    here = list(living_nodes(Path(cluster.data_folder), cluster).values())
    if cluster.store:
        try:
            _end_through_store(cluster)
        finally:
            _end_processes(cluster, here)
        return
    unresolved = failed_lookups(
        {one.host for one in cluster.coordinators}, cluster.timeouts.connect_s
    )
    known = [one for one in cluster.coordinators if one.host not in unresolved]
    is_spread = bool(unresolved) or not all(is_local(one.host) for one in known)
    told: set[Coordinator] = set()

    def outlast_restart(outcomes: _Outcomes) -> _Outcomes:
        """A closed port may be that of a coordinator which its node is restarting."""
        deadline = time.monotonic() + cluster.timeouts.silence_s
        while outcomes and _have_all_hung_up(outcomes) and time.monotonic() < deadline:
            if not (is_spread or any(map(_is_alive, here))):
                break
            time.sleep(cluster.timeouts.heartbeat_s)
            outcomes = _tell_to_end(cluster, known, told)
        return outcomes

    outcomes = outlast_restart(_tell_to_end(cluster, known, told))
    _end_processes(cluster, here)
    # One that was ending, or was frozen on this machine, has closed its port by now.
    for _ in range(_SHUTDOWN_TRIES - 1):
        if failures := _failures(outcomes):
            time.sleep(cluster.timeouts.heartbeat_s)
            outcomes = outlast_restart(outcomes | _tell_to_end(cluster, list(failures), told))
    for one in {*cluster.coordinators} - {*known} - told:
        outcomes[one] = unresolved[one.host]
    if _have_all_hung_up(outcomes) and (is_spread or not _is_loopback(cluster.listen)):
        raise QshardError(
            "nodes on other machines may still run, since no coordinator answers that could tell "
            "them. None runs here now. If they have not ended yet, start a coordinator and give "
            "this command again, or end them with SIGTERM"
        )
    failures = _failures(outcomes)
    said = "; ".join(f"{one.host}:{one.port}: {error}" for one, error in failures.items())
    if any(isinstance(error, AuthenticationError) for error in failures.values()):
        raise InputError(f"the cluster refused this client, and may still run: {said}")
    if failures:
        raise QshardError(
            f"some nodes may still run, since not every coordinator could be reached: {said}"
        )


def _end_through_store(cluster: ClusterFile) -> None:
    """Tell the coordinators that the store names. If none answers, leave the order in the store.

    It holds while the lease stays as it is. A node that takes over meanwhile is told instead.
    """
    finder, timeouts = SeatFinder(cluster), cluster.timeouts
    seats, left_for = finder.find(), None
    deadline = time.monotonic() + _LEASES_TO_TAKE_OVER * timeouts.lease_s
    while all((outcomes := _tell_to_end(cluster, seats, set(), finder)).values()):
        said = "; ".join(f"{one.host}:{one.port}: {error}" for one, error in outcomes.items())
        is_refused = any(isinstance(error, AuthenticationError) for error in outcomes.values())
        if is_refused and not finder.shares_secret:
            raise InputError(f"the cluster refused this client, and may still run: {said}")
        if left_for is None:
            finder.leave_down_order()
            left_for = finder.mark.number
        is_over, tried = time.monotonic() > deadline, seats
        time.sleep(timeouts.heartbeat_s)
        if (seats := finder.find()) == tried and is_over:
            if finder.mark.number == left_for:
                return
            raise QshardError(f"the cluster runs, but no coordinator can be reached: {said}")


def _is_loopback(host: str) -> bool:
    with suppress(ValueError):
        return ipaddress.ip_address(host).is_loopback
    return host == "localhost"


def _tell_to_end(
    cluster: ClusterFile,
    coordinators: Sequence[Coordinator],
    told: set[Coordinator],
    finder: SeatFinder | None = None,
) -> _Outcomes:
    """Tell these coordinators to end, and add to `told` those whose nodes they have told.

    Each passes it on to the nodes that it hears, and waits for those that it has just lost.
    """
    outcomes: _Outcomes = dict.fromkeys(coordinators)
    for coordinator in coordinators:
        try:
            with closing(dial(cluster, coordinator)) as channel:
                order = orders.Shutdown(lease=finder.read_mark() if finder else None)
                channel.send(order, cluster.timeouts.connect_s)
                reply: object = orders.KeepAlive()
                while isinstance(reply, orders.KeepAlive):
                    reply = channel.receive(cluster.timeouts.connect_s)
                if isinstance(reply, calls.Standby):
                    raise ConnectionError(reply.reason)
                ended = reply.ended if isinstance(reply, calls.Done) else ()
                told.update(one for n, one in enumerate(cluster.coordinators) if n in ended)
        except OSError as error:
            outcomes[coordinator] = error
    return outcomes


def _have_all_hung_up(outcomes: _Outcomes) -> bool:
    """A coordinator that is just ending resets the connection instead of refusing it."""
    return all(
        isinstance(error, ConnectionError | ssl.SSLEOFError)
        and not isinstance(error, AuthenticationError)
        for error in outcomes.values()
    )


def _failures(outcomes: _Outcomes) -> dict[Coordinator, OSError]:
    """Pick the errors of the coordinators that may still be running."""
    return {
        coordinator: error
        for coordinator, error in outcomes.items()
        if error and not isinstance(error, ConnectionRefusedError)
    }


def _end_processes(cluster: ClusterFile, here: list[psutil.Process]) -> None:
    for process in here:
        with suppress(psutil.NoSuchProcess):
            process.terminate()
            process.send_signal(signal.SIGINT)  # A second signal ends the notice.
    deadline = time.monotonic() + 3 * cluster.timeouts.silence_s
    while (here := list(filter(_is_alive, here))) and time.monotonic() < deadline:
        time.sleep(0.02)
    for process in here:
        with suppress(psutil.NoSuchProcess):
            process.kill()


def _is_alive(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return bool(process.is_running() and process.status() != psutil.STATUS_ZOMBIE)
    return False


def _start_node(
    path: Path, cluster: ClusterFile, name: str, index: int, slots: int, cores: int, memory: int
) -> subprocess.Popen[bytes]:
    coordinator = None if cluster.store else index if index < len(cluster.coordinators) else -1
    program = (
        "import sys; from qshard.cluster.node.main import run_detached_node as run; "
        f"run(sys.argv[1], {name!r}, {slots}, {coordinator}, {cores}, {memory})"
    )
    log_path = _log_path(cluster, name)
    make_node_folder(log_path.parent)
    with on_given_cores(), open(log_path, "ab", opener=private_opener) as output:
        return subprocess.Popen(
            [sys.executable, "-P", "-c", program, str(path.absolute())],
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            env=child_environment(),
            start_new_session=True,
        )


def _await_nodes(
    cluster: ClusterFile, names: set[str], started: dict[str, subprocess.Popen[bytes]]
) -> ClusterStatus:
    deadline = time.monotonic() + 3 * cluster.timeouts.ledger_s
    missing = names
    with closing(Leader(cluster)) as leader:
        while time.monotonic() < deadline:
            for name, process in started.items():
                if process.poll() is not None:
                    said = _log_path(cluster, name).read_bytes()[-_LOG_TAIL_BYTES:]
                    raise QshardError(f"{name} did not start: {said.decode(errors='replace')}")
            with suppress(OSError):
                status = leader.ask_once(calls.Survey(), ClusterStatus)
                if not (missing := names - {node.name for node in status.nodes}):
                    return status
            time.sleep(0.05)
    if leader.trouble:
        raise LedgerWaitsError(
            f"the nodes run, but the ledger is not in use yet: {leader.trouble}. They go on once "
            "it is, and qshard cluster down ends them"
        )
    name = min(missing)
    raise QshardError(f"{name} did not join. Its log is {_log_path(cluster, name)}")


def _log_path(cluster: ClusterFile, name: str) -> Path:
    return Path(cluster.data_folder, name, "node.log")


def _free_ports_from(first: int, count: int) -> int:
    """A random run of ports that nothing here uses now, so that clusters can share a host."""
    starts = range(first, 1 << 14, count)
    for start in random.SystemRandom().sample(starts, len(starts)):
        with suppress(OSError), ExitStack() as held:
            for port in range(start, start + count):
                held.enter_context(socket.socket()).bind((LOOPBACK, port))
            return start
    raise InputError(f"no {count} ports in a row are free from {first} on. Give --port")
