"""The files that a run's record names. Any copy that has the recorded hash will do."""

from collections.abc import Mapping
from typing import TypeAlias

from msgspec import Struct

from qshard.storage.checkpoint import Checkpoint
from qshard.storage.manifest import RunEntry
from qshard.storage.retention import attempt_order
from qshard.storage.state import StoredState

_DOUBLE_BYTES = 8


class SavedFile(Struct, frozen=True, array_like=True):
    """One shard of a stored vector, or one rank's part of a checkpoint."""

    name: str
    """Relative to the run's shard folder."""
    size_bytes: int
    file_hash: bytes
    """Empty for a shard whose ranks have not reported it yet."""


Writers: TypeAlias = dict[SavedFile, str]
"""Files, each with the node that wrote it."""


def receipt_of(file: SavedFile) -> SavedFile | None:
    """Name the empty file beside a shard's copy, by which `verify` knows where one is missing."""
    return SavedFile(f"{file.name}.copied", 0, b"") if file.name.endswith(".shard") else None


def checkpoint_file_name(rank: int) -> str:
    return f"{rank:06d}.position"


def files_of_states(*states: StoredState) -> Writers:
    """List the files of these vectors, each one's in the order of its shards."""
    return {
        SavedFile(
            record.file,
            (record.stop - record.start) * _DOUBLE_BYTES,
            bytes.fromhex(record.file_hash),
        ): state.nodes[record.owner] if state.nodes else ""
        for state in states
        for record in state.records()
        if record.file and record.file_hash
    }


def files_of_checkpoint(saved: Checkpoint) -> Writers:
    """List a checkpoint's files, in rank order."""
    nodes = [name for name, count in saved.machines.items() for _ in range(count)]
    return {
        SavedFile(
            f"{saved.folder}/{checkpoint_file_name(rank)}", own.size_bytes, own.file_hash
        ): node
        for rank, (own, node) in enumerate(zip(saved.files, nodes, strict=True))
    }


def unreported_shards(sizes: Mapping[str, int], entry: RunEntry) -> list[SavedFile]:
    """Pick, from a disk's files and their sizes, the shards that are newer than all saved ones."""
    orders = (attempt_order(state.attempt or "") for state in entry.states)
    newest = max(filter(None, orders), default=(-1, -1))
    return [
        SavedFile(name, size_bytes, b"")
        for name, size_bytes in sorted(sizes.items())
        if name.endswith(".shard") and (attempt_order(name.partition("/")[0]) or newest) > newest
    ]


def files_of_entry(entry: RunEntry) -> Writers:
    files = files_of_states(*entry.states)
    return files | (files_of_checkpoint(entry.checkpoint) if entry.checkpoint else {})
