"""The manifest of a checkpoint that ranks have saved inside a request."""

from msgspec import Struct, field


class CheckpointFile(Struct, frozen=True):
    """One rank's file, of which any copy will do."""

    size_bytes: int = field(name="size_bytes")
    file_hash: bytes = field(name="file_hash")


class Checkpoint(Struct, frozen=True, kw_only=True):
    """All ranks at one pause point of a request. The run's next commit outdates it."""

    folder: str = field(name="folder")
    inputs: str = field(name="inputs")
    """A hash of the plan, the request and the vectors that it began with."""
    arrangement: str = field(name="arrangement")
    """A hash of the release, the placement and the order of work, without which no record fits."""
    machines: dict[str, int] = field(name="machines")
    """Each machine's ranks, in rank order."""
    speeds: bytes = field(name="speeds", default=b"")
    """Those that steered the placement, as MessagePack. Newer ones might give another."""
    spare_bytes: int = field(name="spare_bytes", default=0)
    """What each rank was granted beyond its need. That too steered the placement."""
    files: tuple[CheckpointFile, ...] = field(name="files")
    attempts: tuple[str, ...] = field(name="attempts")
    """Those under which the request had written shard files by then."""
    work_seconds: float = field(name="work_seconds")
    save_seconds: float = field(name="save_seconds")
    earlier_seconds: float = field(name="earlier_seconds", default=0.0)
    """The work of the requests before this one that no saved vector holds."""
