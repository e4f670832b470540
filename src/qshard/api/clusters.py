"""The `qshard cluster` commands. `cluster` is a cluster file, or an open connection to one."""

import math
import platform
import time
from collections.abc import Sequence
from functools import partial
from os import PathLike, fspath
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from qshard.api.connection import Connection, connected, log
from qshard.cluster.admin import standing
from qshard.cluster.protocol.status import ClusterStatus
from qshard.errors import InputError, QshardError, RefusedError
from qshard.paths import FilePath, local_path
from qshard.wire.cluster_file import LOOPBACK, ClusterFile, read_cluster_file

if TYPE_CHECKING:
    from qshard.cluster.etcd.importing import ImportReport

_DEFAULT_FILE = "cluster.toml"
_LEAST_WAIT_S = 10
"""However short a timeout is, a new leader gets so long."""
_POLL_S = 0.2


def cluster_init(
    cluster: FilePath = _DEFAULT_FILE,
    *,
    store: FilePath | None = None,
    hosts: str | Sequence[str] | None = None,
    ledger: Literal["directory", "etcd"] | None = None,
    port: int | None = None,
    listen: str | None = None,
    data_folder: FilePath | None = None,
    ledger_folder: FilePath | None = None,
    shard_folder: FilePath | None = None,
    exchange_network: str | None = None,
) -> ClusterFile:
    """Write a cluster file with a fresh secret.

    With a `store`, which is a shared folder or `s3://BUCKET/PREFIX`, the cluster lives there, and
    any node may lead. Otherwise it has one coordinator for each of `hosts`, by default on loopback.
    """
    if ledger not in (None, "directory", "etcd"):
        raise InputError(f"the ledger is {ledger!r}, but must be directory or etcd")
    data, logs, shards = (
        None if each is None else local_path(each)
        for each in (data_folder, ledger_folder, shard_folder)
    )
    if store is not None:
        others = {"hosts": hosts, "ledger": ledger, "ledger-folder": logs, "shard-folder": shards}
        if given := [f"--{name}" for name, value in others.items() if value is not None]:
            raise InputError(
                "a store holds the ledger and the amplitudes, and any node may lead it. "
                f"Leave out {' and '.join(given)}"
            )
        if not (location := fspath(store)).strip():
            raise InputError("--store is empty. Give a shared folder, or s3://BUCKET/PREFIX")
        path = Path(local_path(cluster))
        return standing.init_store(path, location, port, listen, data, exchange_network)
    hosts = LOOPBACK if hosts is None else hosts
    names = hosts.replace(",", " ").split() if isinstance(hosts, str) else list(hosts)
    return standing.init_cluster(
        Path(local_path(cluster)), names, ledger, port, listen, data, logs, shards, exchange_network
    )


def cluster_up(
    cluster: FilePath = _DEFAULT_FILE, *, nodes: int = 3, slots: int = 1
) -> ClusterStatus:
    """Start a whole cluster on this machine. It outlives this process, until `cluster_down`."""
    return standing.cluster_up(Path(local_path(cluster)), nodes, slots)


def cluster_found(cluster: FilePath = _DEFAULT_FILE) -> ClusterStatus:
    """Let etcd's members begin an empty ledger, if they wait because all are empty.

    A new cluster needs this only if no node or client uses the very file that `cluster_init` wrote.
    """
    return standing.cluster_found(Path(local_path(cluster)))


def cluster_down(cluster: FilePath = _DEFAULT_FILE) -> None:
    """End every node. Unfinished runs go on when the cluster is started again."""
    standing.cluster_down(Path(local_path(cluster)))


def cluster_status(
    cluster: Connection | FilePath = _DEFAULT_FILE,
    *,
    wait_for: int = 0,
    timeout: float = 120,
    every_run: bool = False,
) -> ClusterStatus:
    """Describe the nodes, runs and ledger, once `wait_for` nodes have joined or time is up.

    A new leader answers before it has read many old runs, and counts them in `unread_runs`.
    `every_run` waits for them.
    """
    deadline = time.monotonic() + timeout
    with connected(cluster) as connection:
        while True:
            try:
                left_s = _time_until(deadline) if wait_for else math.inf
                found = connection.client.cluster_status(
                    with_runs=True, silence_s=left_s, every_run=every_run
                )
                if len(found.nodes) >= wait_for or time.monotonic() > deadline:
                    return found
            except QshardError as error:
                if not wait_for or isinstance(error, InputError) or time.monotonic() > deadline:
                    raise
            time.sleep(_POLL_S)


def cluster_clear(cluster: Connection | FilePath = _DEFAULT_FILE) -> list[str]:
    """Stop every run that is running or waiting, and return their names."""
    with connected(cluster) as connection:
        return connection.client.clear()


def cluster_drain(
    node: str, cluster: Connection | FilePath = _DEFAULT_FILE, *, timeout: float | None = None
) -> None:
    """Keep jobs off a node until `cluster_lift`. Returns when it is no longer needed.

    Ranks leave within the node's notice, and its saved files are copied. If no other machine can
    take one, that is logged. It stays drained if all this takes over `timeout` seconds.
    """
    deadline = time.monotonic() + (math.inf if timeout is None else timeout)
    with connected(cluster) as connection:
        connection.client.drain(node, _time_until(deadline))
        survey = partial(connection.client.cluster_status, settled=True)
        while work := _work_on(node, found := survey(silence_s=_time_until(deadline))):
            if time.monotonic() >= deadline:
                raise RefusedError(f"{node} takes no more jobs, but after {timeout:g} s {work}")
            time.sleep(_POLL_S)
    if runs := [run for each in found.nodes if each.name == node for run in each.only_copies]:
        log.warning(
            "keep the disk of %s: no machine that stays could take its saved files of %s",
            node,
            ", ".join(runs),
        )


def _work_on(node: str, found: ClusterStatus) -> str:
    """Say what a drained node is still needed for, if anything."""
    if jobs := [job for job in found.jobs if node in job.machines]:
        return f"{jobs[0].run or 'a request'} is still finishing a step on it"
    is_copying = any(each.copying for each in found.nodes if each.name == node)
    return "its saved files are still being copied" if is_copying else ""


def cluster_lift(node: str, cluster: Connection | FilePath = _DEFAULT_FILE) -> None:
    """Let jobs use a node again that is drained or in quarantine, and forget its failures."""
    with connected(cluster) as connection:
        connection.client.lift(node)


def cluster_import(
    folders: FilePath | Sequence[FilePath], cluster: FilePath = _DEFAULT_FILE
) -> "ImportReport":
    """Add the runs in stopped etcd members' folders, such as backups, to a running cluster.

    A cluster with a store need not run, and also takes the file of another cluster. That one's
    runs, amplitudes and queue are then copied, and it is left as it is.
    A run replaces the cluster's own only if it has all of that one's steps and orders. The report
    lists the `runs` with their `outcome`, and under `unread` what could not be read.
    """
    from qshard.cluster.admin.backups import import_folders, require_clusters_ledger
    from qshard.cluster.admin.moving import import_cluster

    named = [folders] if isinstance(folders, str | PathLike) else folders
    require_clusters_ledger(file := read_cluster_file(path := Path(local_path(cluster))))
    paths = [Path(local_path(folder)) for folder in named]
    if len(paths) == 1 and paths[0].is_file() and (file.store or paths[0].suffix == ".toml"):
        return import_cluster(file, paths[0])
    with standing.asking_members(path):
        return import_folders(file, paths)


def compile_kernels() -> Path:
    """Fill the kernel cache for all processors with AVX2 or AVX-512, and return its folder.

    Nodes that find it there compile nothing. `XDG_CACHE_HOME` chooses another place.
    """
    from qshard.cluster.node import prebuilt

    if platform.machine() != "x86_64":
        raise InputError(f"kernels can be built only on x86-64, and this is {platform.machine()}")
    for target in prebuilt.TARGETS:
        log.info("Compiling the kernels for %s. That takes some minutes of processor time.", target)
        folder = prebuilt.build(target)
    return folder


def _time_until(deadline: float) -> float:
    return max(_LEAST_WAIT_S, deadline - time.monotonic())
