"""Making, starting and ending a standing cluster."""

from collections.abc import Sequence
from pathlib import Path
from typing import Literal

from qshard.cluster.events import ClusterStatus


def init_cluster(
    path: Path,
    hosts: Sequence[str] = ("127.0.0.1",),
    ledger: Literal["directory", "etcd"] = "directory",
    port: int | None = None,
    listen: str | None = None,
    data_folder: str | None = None,
    ledger_folder: str | None = None,
    shard_folder: str | None = None,
) -> None:
    """Write a cluster file with a fresh secret and one coordinator for each of `hosts`.

    A host may be repeated. Ports count up from `port`. Folders default to ones beside the file.
    """
    raise NotImplementedError


def cluster_up(path: Path, nodes: int = 3, slots: int = 1) -> ClusterStatus:
    """Start the nodes on this machine, detached, and wait until all have joined."""
    raise NotImplementedError


def cluster_down(path: Path) -> None:
    """End every node. Queued and running runs go on when the cluster is started again."""
    raise NotImplementedError


def run_node(
    path: Path,
    name: str | None = None,
    slots: int = 1,
    coordinator: int | None = None,
    data_folder: Path | None = None,
    advertise: str | None = None,
    rank_port: int | None = None,
    cores: int | None = None,
    memory_bytes: int | None = None,
) -> None:
    """Be one node until SIGTERM, SIGINT or `cluster_down`.

    It is also the coordinator whose host is its name or this machine, or number `coordinator`.
    Its ranks listen from `rank_port` upwards. With no slots it runs no ranks.
    """
    raise NotImplementedError
