"""How a manifest describes a state: its layout, and each shard's owner, digest and file."""

from collections.abc import Iterable
from typing import TypeAlias

from msgspec import Struct, field
from msgspec.structs import replace

from qshard.errors import CorruptionError
from qshard.state.layout import Layout, Shape
from qshard.state.ownership import Ownership

_DIGEST_BYTES = 8
_FILE_HASH_BYTES = 16

StateContent: TypeAlias = tuple[Shape, int]
"""Tells a stored vector from others, whichever run, files and ranks hold it. It has no phase."""


class ShardRecord(Struct, frozen=True, array_like=True):
    """One shard of one state, as a rank reports it and as `status` shows it."""

    shard: int
    owner: int
    start: int
    stop: int
    """The shard holds the doubles of the stored array from `start` up to `stop`."""
    digest: int
    """Of its values, taken modulo 2^64. Digests add up to the same sum in every layout."""
    file: str | None = None
    """Relative to the run's shard folder."""
    file_hash: str | None = None
    prefix: int = 0
    """The value of the global bits in this shard."""

    @classmethod
    def of(cls, ownership: Ownership, shard: int, digest: int) -> "ShardRecord":
        """Describe a shard that has no file."""
        shards = ownership.format
        start, stop, prefix = shards.start(shard), shards.start(shard + 1), shards.prefix(shard)
        return cls(shard, ownership.owner_of(shard), start, stop, digest, prefix=prefix)


class StoredState(Struct, frozen=True):
    """All the shards of one state, packed to 8 bytes each, or 24 with files."""

    shape: Shape = field(name="shape")
    layout: Layout = field(name="layout")
    ownership: Ownership = field(name="ownership")
    digests: bytes = field(name="digests")
    attempt: str | None = field(name="attempt", default=None)
    """The folder that holds the files, if there are any."""
    file_hashes: bytes = field(name="file_hashes", default=b"")
    nodes: tuple[str, ...] = field(name="nodes", default=())
    """For files on the nodes' own disks, the node of each owner."""
    phase: float = field(name="phase", default=0.0)
    """The state is exp(i phase) times the vector in the shards."""

    @classmethod
    def from_records(
        cls,
        shape: Shape,
        layout: Layout,
        ownership: Ownership,
        records: Iterable[ShardRecord],
        nodes: Iterable[str] = (),
        phase: float = 0.0,
    ) -> "StoredState":
        """Raises `CorruptionError` unless these are all the shards of one attempt, each once."""
        ordered = sorted(records, key=lambda record: record.shard)
        if not ordered:
            raise CorruptionError("the ranks reported no shards")
        first = ordered[0]
        state = cls(
            shape,
            layout,
            ownership,
            b"".join((r.digest % 2**64).to_bytes(_DIGEST_BYTES, "little") for r in ordered),
            first.file and first.file.partition("/")[0],
            b"".join(bytes.fromhex(record.file_hash or "") for record in ordered),
            tuple(nodes),
            phase,
        )
        given = [replace(record, digest=record.digest % 2**64) for record in ordered]
        if state.records() != given:
            raise CorruptionError("the ranks did not report each shard of one attempt exactly once")
        return state

    @property
    def shards(self) -> int:
        return self.ownership.shards

    @property
    def digest(self) -> int:
        """The digest of the whole state. It is the same for any layout and rank count."""
        return sum(map(self._digest_of, range(self.shards))) % 2**64

    @property
    def content(self) -> StateContent:
        return replace(self.shape, global_bits=0, global_row_bits=0), self.digest

    def record(self, shard: int) -> ShardRecord:
        record = ShardRecord.of(self.ownership, shard, self._digest_of(shard))
        if not self.attempt:
            return record
        file_hash = self.file_hashes[shard * _FILE_HASH_BYTES : (shard + 1) * _FILE_HASH_BYTES]
        return replace(
            record, file=file_name(self.attempt, shard), file_hash=file_hash.hex() or None
        )

    def records(self) -> list[ShardRecord]:
        return [self.record(shard) for shard in range(self.shards)]

    def _digest_of(self, shard: int) -> int:
        start = shard * _DIGEST_BYTES
        return int.from_bytes(self.digests[start : start + _DIGEST_BYTES], "little")


def file_name(attempt: str, shard: int) -> str:
    return f"{attempt}/{shard:06d}.shard"
