"""A standing cluster with one `qshard node` on each machine of the sandbox."""

import shutil
import signal
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, TypeAlias

import psutil
from msgspec.structs import replace

from faultlab.record import Demand, Json
from faultlab.rig.buckets import BucketServer
from faultlab.rig.lab import DEADLINE_S, QSHARD, Lab
from faultlab.rig.sandbox import send
from qshard.wire.cluster_file import Timeouts, read_cluster_file, write_cluster_file

LedgerKind: TypeAlias = Literal["directory", "etcd", "store", "bucket", "flaky-bucket"]
"""The last three are stores: a folder, MinIO, and MinIO behind a proxy that mistreats requests."""

COORDINATOR_PORT = 7340
FIRST_RANK_PORT = 8000
NO_LEADER = "no leader answered"
QUICK = Timeouts(
    heartbeat_s=0.25, silence_s=4, lease_s=3, pause_s=1, stall_s=3, settle_s=0.5, refuse_s=3
)
"""Shorter than the defaults, so false alarms are likelier. They may cost only time."""

_COORDINATORS = 3
_LIST_SEATS = (
    "import pathlib, sys; from qshard.cluster.protocol.seats import SeatFinder; "
    "from qshard.wire.cluster_file import read_cluster_file as read; "
    "print(*(seat.host for seat in SeatFinder(read(pathlib.Path(sys.argv[1]))).find()))"
)
_SHARED_DISK_MIB, _NODE_DISK_MIB = 64, 256


@dataclass(frozen=True)
class Setup:
    ledger: LedgerKind = "directory"
    nodes: int = 3
    slots: int = 2
    timeouts: Timeouts = QUICK
    small_disk: Literal["shared", "n0"] | None = "shared"
    """The one that can be filled. A shared one holds shard files and a directory ledger.
    Otherwise shard files go to the nodes' own folders."""
    encrypt_chunks: bool = True
    memory_gib: float | None = None
    """Of each node."""
    coordinators_work: bool = True
    """Whether they have slots too."""


class Cluster:
    """Nodes are n0, n1 and so on. The first three are coordinators too, unless it has a store."""

    def __init__(self, lab: Lab, setup: Setup) -> None:
        self.lab, self.setup = lab, setup
        self.names = [f"n{index}" for index in range(setup.nodes)]
        self.coordinators = self.names[:_COORDINATORS]
        self.file, self.disk = lab.folder / "cluster.toml", lab.folder / "shared"
        self._nodes: dict[str, psutil.Popen] = {}
        for name in self.names:
            lab.sandbox.add_machine(name)
        self._bucket: BucketServer | None = None
        options: list[object] = ["--data-folder", lab.folder / "nodes"]
        if setup.ledger.endswith("bucket"):
            self._bucket = BucketServer(lab, is_flaky=setup.ledger == "flaky-bucket")
            options += ["--store", self._bucket.url]
        elif setup.ledger == "store":
            options += ["--store", self.disk / "store"]
        else:
            hosts = ",".join(lab.sandbox.addresses[name] for name in self.coordinators)
            options += ["--hosts", hosts, "--ledger", setup.ledger]
            options += ["--shard-folder", self.disk / "shards"] * (setup.small_disk == "shared")
        if setup.ledger == "directory":
            options += ["--ledger-folder", self.disk / "ledger"]
        if setup.small_disk == "shared":
            lab.sandbox.mount_disk(self.disk, _SHARED_DISK_MIB)
        elif setup.small_disk:
            self.disk = self.folder_of(setup.small_disk)
            lab.sandbox.mount_disk(self.disk, _NODE_DISK_MIB)
        lab.run("cluster", "init", "--cluster", self.file, "--port", COORDINATOR_PORT, *options)
        settings = replace(
            read_cluster_file(self.file),
            timeouts=setup.timeouts,
            encrypt_chunks=setup.encrypt_chunks,
        )
        self.file.unlink()
        write_cluster_file(self.file, settings)
        if self._bucket:
            self._bucket.turn_flaky()
        self.start(*self.names)
        self.await_health()

    def folder_of(self, name: str) -> Path:
        return self.lab.folder / "nodes" / name

    def slots_of(self, name: str) -> int:
        return self.setup.slots * (self.setup.coordinators_work or name not in self.coordinators)

    def start(self, *names: str, file: Path | None = None) -> None:
        for name in names:
            slots = self.slots_of(name)
            options = ["--name", name, "--slots", slots, "--rank-port", FIRST_RANK_PORT]
            options += ["--memory-gib", self.setup.memory_gib] if self.setup.memory_gib else []
            with self.log_of(name).open("ab") as log:
                self._nodes[name] = self.lab.sandbox.spawn(
                    [*QSHARD, "node", "--cluster", file or self.file, *options],
                    name,
                    stdout=log,
                    stderr=subprocess.STDOUT,
                )

    def log_of(self, name: str) -> Path:
        return self.lab.folder / f"{name}.log"

    def kill(self, *names: str) -> None:
        for name in names:
            self.lab.kill_all(name)
            self._nodes.pop(name).wait(DEADLINE_S)

    def replace(self, *names: str) -> None:
        """Have machines vanish with their disks, and start others with new names and addresses."""
        sandbox = self.lab.sandbox
        for name in names:
            sandbox.shell(f"ip link set {name} down")
        send(signal.SIGSTOP, [each for name in names for each in sandbox.processes(name)])
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.folder_of(name))
            self.names.remove(name)
            self.names.append(new := f"n{len(sandbox.addresses)}")
            sandbox.add_machine(new)
            self.start(new)

    def seated(self) -> list[str]:
        """Name the machines of a store's leader and standbys."""
        hosts = self.lab.sandbox.shell('"$@"', sys.executable, "-c", _LIST_SEATS, self.file).split()
        names = {address: name for name, address in self.lab.sandbox.addresses.items()}
        return [names[host] for host in hosts]

    def survey(self) -> Json | None:
        """What `cluster status` says, if a leader answers."""
        arguments = "cluster", "status", "--cluster", self.file, "--json"
        lines = self.lab.run(*arguments, demand=Demand(excuses=(NO_LEADER,))).lines
        return lines[0] if lines else None

    def leader(self) -> str:
        return str(self.lab.wait_until("a coordinator leads", self.survey)["coordinator"]["host"])

    def await_health(self) -> None:
        """Until the cluster can again lose any one machine."""
        if self.setup.ledger == "etcd":
            probe = self.lab.sandbox.spawn(
                [sys.executable, "-m", "faultlab.rig.etcd_probe", self.file]
            )
            self.lab.wait_until("every etcd member catches up", lambda: probe.poll() == 0)

        def is_whole() -> bool:
            nodes = (self.survey() or {}).get("nodes", [])
            return {node["name"] for node in nodes} >= set(self.names)

        self.lab.wait_until("every node joins", is_whole)

    def shut_down(self) -> None:
        self.lab.run("cluster", "down", "--cluster", self.file)
        for node in self._nodes.values():
            node.wait(DEADLINE_S)
        if self._bucket:
            self._bucket.shut_down()
        self.lab.observe_nothing_left("cluster down")
        for name in filter(lambda each: self.log_of(each).exists(), self.lab.sandbox.addresses):
            is_clean = "Traceback" not in self.log_of(name).read_text(errors="replace")
            self.lab.observe(10, f"{self.log_of(name)} holds no traceback", is_clean)
