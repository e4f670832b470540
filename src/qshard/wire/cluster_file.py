"""The cluster file: where the coordinators are, where things are kept, and the secret."""

import os
import re
import secrets
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, ClassVar, Literal, TypeAlias

import msgspec
from msgspec import Meta, Struct, field
from msgspec.structs import force_setattr, replace

from qshard.errors import InputError
from qshard.paths import local_path

LOOPBACK = "127.0.0.1"
DEFAULT_PORT = 7340
BUCKET_SCHEME = "s3://"
_BUCKET_URL = re.compile(r"s3://[A-Za-z0-9._-]{3,255}(/(?!\.\.?(/|$))[^/?#\x00-\x1f]+)*")

Port: TypeAlias = Annotated[int, Meta(ge=1, le=65535)]
Medium: TypeAlias = Literal["directory", "bucket", "etcd"]
Seconds: TypeAlias = Annotated[float, Meta(gt=0, le=86400)]


class _Table(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A misspelt key is an error, never a silent default."""

    def _expand_paths(self, *names: str) -> None:
        for name in names:
            # A full path stays, such as the "/home/a/s3:/bucket" that release 0.4.1 could write.
            if (path := getattr(self, name)) and not path.startswith("/"):
                force_setattr(self, name, local_path(path))


class Coordinator(_Table, frozen=True):
    """One coordinator. The three etcd ports are used only with `OwnEtcd`."""

    host: Annotated[str, Meta(pattern=r"^[A-Za-z0-9_.:-]+$")]
    port: Port
    etcd_client_port: Port | None = None
    etcd_peer_port: Port | None = None
    etcd_supervisor_port: Port | None = None


class SharedDirectory(_Table, frozen=True, tag_field="kind", tag="directory"):
    """The ledger is a folder that every coordinator sees."""

    medium: ClassVar[Medium] = "directory"
    path: str
    mount: str | None = None
    """The mount point above `path`, or "/". Without it, a ledger is begun only with a permit."""

    def __post_init__(self) -> None:
        self._expand_paths("path")


class OwnEtcd(_Table, frozen=True, tag_field="kind", tag="etcd"):
    """Each coordinator node runs one etcd member on its own disk."""

    medium: ClassVar[Medium] = "etcd"
    needs_permit: bool = True
    """Whether members that are all empty wait for a permit before they begin a ledger.

    Replaced machines then never pass for a new cluster. Turn it off only for a cluster that is
    made afresh at each start (journal/founding-permit.md).
    """


class SiteEtcd(_Table, frozen=True, tag_field="kind", tag="site-etcd"):
    """An etcd that others run, reached by TLS with a client certificate."""

    medium: ClassVar[Medium] = "etcd"
    endpoints: Annotated[
        tuple[Annotated[str, Meta(pattern=r"^https://[^/]+:[0-9]{1,5}/?$")], ...],
        Meta(min_length=1),
    ]
    ca_file: str
    cert_file: str
    key_file: str
    prefix: str = "/qshard"

    def __post_init__(self) -> None:
        self._expand_paths("ca_file", "cert_file", "key_file")


class Store(_Table, frozen=True, tag_field="kind", tag="store"):
    """One folder or bucket holds the ledger and the amplitudes, and says which node leads."""

    location: Annotated[str, Meta(min_length=1)]
    """A folder that all machines share, or s3://BUCKET/PREFIX."""
    identity: str
    """The store's label has it too."""
    port: Port = DEFAULT_PORT
    """Each node's coordinator listens on the first free port from this one."""
    saves_on_nodes: bool = False
    """Whether amplitudes and checkpoints go to the nodes' own disks instead, each file to two.

    That spares the store their bytes and requests. It is off because they are then lost with the
    machines. Turn it on if the store is too slow or dear for them (journal/store.md).
    """

    def __post_init__(self) -> None:
        if not self.is_bucket:
            force_setattr(self, "location", str(Path(local_path(self.location)).absolute()))
            return
        force_setattr(self, "location", self.location.rstrip("/"))
        if not _BUCKET_URL.fullmatch(self.location):
            raise InputError(f"{self.location!r} names no bucket. Write s3://BUCKET/PREFIX")

    @property
    def is_bucket(self) -> bool:
        return self.location.startswith(BUCKET_SCHEME)

    @property
    def medium(self) -> Medium:
        return "bucket" if self.is_bucket else "directory"

    @property
    def shard_folder(self) -> str | None:
        return None if self.is_bucket or self.saves_on_nodes else f"{self.location}/shards"

    @property
    def has_shards_in_bucket(self) -> bool:
        return self.is_bucket and not self.saves_on_nodes


LedgerChoice: TypeAlias = SharedDirectory | OwnEtcd | SiteEtcd | Store


class Timeouts(_Table, frozen=True):
    connect_s: Seconds = 10.0
    """To open and authenticate a connection."""
    heartbeat_s: Seconds = 1.0
    silence_s: Seconds = 8.0
    """A node or leader that says nothing for this long is given up."""
    lease_s: Seconds = 5.0
    """A standby takes over from a leader that writes nothing to the ledger for this long."""
    pause_s: Seconds = 3.0
    """A rank that a signal has stopped for this long is replaced."""
    stall_s: Seconds = 8.0
    """An attempt ends when, for this long, no rank advances, computes or waits for its disk."""
    settle_s: Seconds = 2.0
    """How long missing machines are waited for before the others go on without them."""
    refuse_s: Seconds = 10.0
    """How long no machine must have come or gone before a job that cannot run is refused."""
    set_aside_s: Seconds = 120.0
    """How long a failing machine is left out. It doubles each time."""
    patience_s: Seconds = 600.0
    """How long a client stays with a run that is refused, or whose cluster has gone silent."""
    setup_s: Seconds = 1800.0
    """To compile kernels, to build a plan's tables, or to check stored files."""
    ledger_s: Seconds = 30.0
    """For one ledger operation, with all its retries."""
    regroup_s: Seconds = 20.0
    """How long most of etcd's members may run without a quorum before a new generation begins."""

    def __post_init__(self) -> None:
        """Heartbeats come often enough that nobody healthy is taken for silent."""
        longest_s = min(self.silence_s / 3, self.lease_s / 2)
        force_setattr(self, "heartbeat_s", min(self.heartbeat_s, longest_s))


class ClusterFile(_Table, frozen=True, kw_only=True):
    version: Literal[1] = 1
    secret: Annotated[str, Meta(pattern=r"^[0-9a-f]{64}$")] = field(
        default_factory=lambda: secrets.token_hex(32)
    )
    listen: str = LOOPBACK
    """The address that every port binds to."""
    exchange_network: Annotated[str, Meta(min_length=1)] | None = None
    """The interface or subnet on which ranks reach each other. By default, the leader's."""
    data_folder: str
    """Each node keeps its own folder inside this one."""
    shard_folder: str | None = None
    """A folder that all nodes share. Without it, shard files go to each node's own folder."""
    encrypt_chunks: bool = True
    """False sends amplitudes between ranks in the clear, with only a checksum against damage.

    That saves 15 to 45% of the processor time of an exchange, but whoever is on the network can
    read and alter them. Use it only on a network of the cluster's own (journal/encryption.md).
    """
    share_kernels: bool = False
    """Whether a node takes compiled kernels from the others, and gives them its own.

    A new node then works after about 10 s instead of compiling for over two minutes. But holders
    of the secret can run code on it, so a file must ask for that, as those of `cluster init` do.
    Turn it on where machines are often replaced, if all who have the secret may run programs on
    them (journal/compiled-code.md).
    """
    coordinators: tuple[Coordinator, ...] = ()
    """A cluster with a store has none."""
    ledger: LedgerChoice
    timeouts: Timeouts = field(default_factory=Timeouts)

    def __post_init__(self) -> None:
        self._expand_paths("data_folder", "shard_folder")
        if isinstance(store := self.ledger, Store):
            if self.coordinators or self.shard_folder not in (None, store.shard_folder):
                raise InputError("a cluster with a store has no coordinators and no shard_folder")
            force_setattr(self, "shard_folder", store.shard_folder)
        elif not self.coordinators:
            raise InputError("a cluster needs a store, or at least one of `coordinators`")
        ports = list(self._ports())
        if len(set(ports)) < len(ports):
            raise InputError("two of the coordinators' ports are the same on one host")
        if not self.members:
            return
        if len(self.coordinators) not in (1, 3, 5):
            raise InputError(f"etcd needs 1, 3 or 5 coordinators, not {len(self.coordinators)}")
        if len(ports) < 4 * len(self.coordinators):
            raise InputError(
                "each coordinator needs etcd_client_port, etcd_peer_port and etcd_supervisor_port"
            )

    def __repr__(self) -> str:
        """Leaves the secret out of logs and tracebacks."""
        return f"ClusterFile(coordinators={self.coordinators}, ledger={self.ledger})"

    @property
    def key(self) -> bytes:
        return bytes.fromhex(self.secret)

    @property
    def store(self) -> Store | None:
        return self.ledger if isinstance(self.ledger, Store) else None

    @property
    def members(self) -> tuple[Coordinator, ...]:
        """The coordinators whose nodes run a member of etcd: all of them, or none."""
        return self.coordinators if isinstance(self.ledger, OwnEtcd) else ()

    @property
    def shared_directory(self) -> SharedDirectory | None:
        return self.ledger if isinstance(self.ledger, SharedDirectory) else None

    @property
    def site_etcd(self) -> SiteEtcd | None:
        return self.ledger if isinstance(self.ledger, SiteEtcd) else None

    @property
    def shares_shards(self) -> bool:
        """Whether every machine reaches the amplitudes that any has saved."""
        return self.shard_folder is not None or bool(self.store and self.store.has_shards_in_bucket)

    @property
    def etcd_members(self) -> str:
        """The members of the cluster's own etcd, to compare two files by. Empty if it runs none."""
        return ", ".join(sorted(f"{one.host}:{one.etcd_peer_port}" for one in self.members))

    def _ports(self) -> Iterator[tuple[str, int]]:
        for one in self.coordinators:
            for port in (
                one.port,
                one.etcd_client_port,
                one.etcd_peer_port,
                one.etcd_supervisor_port,
            ):
                if port is not None:
                    yield one.host, port


def read_cluster_file(path: Path) -> ClusterFile:
    """Refuses a file that everybody can read. A group may share one."""
    try:
        if path.stat().st_mode & 0o007:
            raise InputError(
                f"{path} holds the cluster's secret and is open to all users. Run: chmod 600 {path}"
            )
        text = path.read_text(encoding="utf-8-sig")
        if "secret" not in msgspec.toml.decode(text):
            raise InputError(f"{path} has no secret. Make one with: qshard cluster init")
        return _completed(msgspec.toml.decode(text, type=ClusterFile), path)
    except OSError as error:
        raise InputError(f"cannot read the cluster file {path}: {error.strerror}") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path} is not a valid cluster file: {error}") from error


def _completed(cluster: ClusterFile, path: Path) -> ClusterFile:
    """Add the `mount` that releases before 0.5.1 left out for the default ledger folder.

    That lies beside the file, so its disk is mounted.
    """
    folder = cluster.shared_directory
    if folder and not folder.mount and Path(folder.path) == home_of(path) / "ledger":
        return replace(cluster, ledger=replace(folder, mount="/"))
    return cluster


def home_of(path: Path) -> Path:
    """Find the folder beside a cluster file that holds the cluster's data by default."""
    return path.absolute().with_name(f"{path.stem}-data")


def as_toml(cluster: ClusterFile) -> bytes:
    settings = msgspec.to_builtins(cluster)
    if cluster.store:  # Both follow from the store, also once it has been moved.
        del settings["coordinators"], settings["shard_folder"]
    return msgspec.toml.encode(_without_nones(settings))


def write_cluster_file(path: Path, cluster: ClusterFile) -> None:
    """Never overwrites: the old secret may be the only way into a ledger."""
    text = as_toml(cluster)
    try:
        msgspec.toml.decode(text, type=ClusterFile)
        for folder in reversed(path.absolute().parents):  # One may be the ledger's.
            folder.mkdir(0o700, exist_ok=True)
        with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.write(text)
            file.flush()
            os.fsync(file.fileno())
    except OSError as error:
        raise InputError(f"cannot create the cluster file {path}: {error.strerror}") from error
    except msgspec.ValidationError as error:
        raise InputError(f"the cluster's settings are not valid: {error}") from error


def _without_nones(value: object) -> object:
    """TOML has no null."""
    if isinstance(value, dict):
        return {key: _without_nones(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_without_nones(item) for item in value]
    return value
