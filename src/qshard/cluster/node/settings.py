"""What the processes of one node are told when they start."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from msgspec import Struct

from qshard.cluster.etcd.labels import MEMBER_FOLDER
from qshard.cluster.etcd.permit import Permit
from qshard.cluster.node.resources import available_memory_bytes, usable_cores
from qshard.cluster.protocol.notice import DEFAULT_NOTICE_S
from qshard.storage.backends import shards_in_bucket
from qshard.storage.directory import require_same_run
from qshard.storage.disk import held_open
from qshard.storage.places import AnyPlace
from qshard.units import COMPILING_BYTES
from qshard.wire.cluster_file import ClusterFile, Coordinator

_PORTS_PER_SLOT = 4


class NodeSettings(Struct, frozen=True, kw_only=True):
    """What each process of a node is told when it starts."""

    cluster: ClusterFile
    name: str
    instance: str
    """Tells this start of the node from any other with its name."""
    slots: int
    coordinator: int | None
    """This node's place among the cluster's coordinators, if it has one. In a store it is 0 for all
    that may lead."""
    seat: Coordinator | None = None
    """In a store, where this node's coordinator listens. One that may not lead finds the leader."""
    private: bool = False
    """A private cluster is this node alone, and its runs are named by their directories."""
    folder: str = ""
    advertise: str | None = None
    rank_port: int | None = None
    cores: int | None = None
    memory_bytes: int | None = None
    notice_s: float = DEFAULT_NOTICE_S
    """How long jobs may stay after the node gets SIGTERM, or is drained."""
    zone: str = ""
    down_stamp: int = 0
    """Of the last `cluster down` that its store held when it started."""

    @property
    def own_coordinator(self) -> Coordinator | None:
        if self.seat or self.coordinator is None:
            return self.seat
        return self.cluster.coordinators[self.coordinator]

    @property
    def etcd_folder(self) -> Path:
        return Path(self.folder, MEMBER_FOLDER)

    @property
    def permit(self) -> Permit:
        """Where this node keeps a permit that it has been passed."""
        return Permit.of_member(self.etcd_folder if self.cluster.members else Path(self.folder))

    @property
    def rank_ports(self) -> range | None:
        """The agent has the last of them. None leaves the choice to the system."""
        if not (first := self.rank_port):
            return None
        return range(first, min(first + _PORTS_PER_SLOT * self.slots, 1 << 16))

    def most_compilers(self) -> int:
        """Count the processes that may compile at once, within the node's cores and memory."""
        free_bytes = available_memory_bytes()
        by_memory = min(self.memory_bytes or free_bytes, free_bytes) // COMPILING_BYTES
        return max(1, min(self.cores or by_memory, usable_cores(), by_memory))

    def shard_place(self, run: str) -> AnyPlace:
        """Find where a run's amplitudes are, on a disk or in a bucket."""
        return shards_in_bucket(self.cluster, run) or self.shard_folder(run)

    def shard_folder(self, run: str) -> Path:
        """Find where a run's amplitudes are, unless a bucket has them."""
        if self.private:
            return local_shard_folder(run)
        return Path(self.cluster.shard_folder or Path(self.folder, "shards"), run)

    @contextmanager
    def held_shard_folder(self, run: str, inode: int | None) -> Iterator[Path]:
        """Hold a run's shard folder, to write or remove files in it."""
        if inode is None:
            yield self.shard_folder(run)
            return
        with held_open(Path(run)) as folder:
            require_same_run(folder, inode)
            yield local_shard_folder(str(folder))


def local_shard_folder(run_directory: str) -> Path:
    return Path(run_directory, "shards")
