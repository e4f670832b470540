"""Gives a run files of its own for a state that another run or cluster has saved."""

import os
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from qshard.storage.disk import disk_access
from qshard.storage.ledger import UnavailableError
from qshard.storage.places import DiskPlace, FilePlace
from qshard.storage.shard_files import fault_of, verify_shards
from qshard.storage.state import StoredState, file_name

_CHUNK_BYTES = 4 << 20


def link_state(state: StoredState, home: Path, target: Path, attempt: str) -> StoredState | None:
    """Give the shard folder `target` hard links to a state's files, or else copies.

    Returns the state with its new files, or None if `home` lacks some.
    """
    own, folder = replace(state, attempt=attempt), DiskPlace(target / attempt)
    with suppress(OSError):  # As between file systems, or to another user's files.
        with folder.filling():
            for shard in range(state.shards):
                os.link(home / str(state.record(shard).file), target / file_name(attempt, shard))
        return own
    try:
        if copy_state(state, [DiskPlace(home)], DiskPlace(target), attempt):
            return own
    except UnavailableError:
        folder.remove()
        raise
    folder.remove()
    return None


def copy_state(
    state: StoredState, homes: Sequence[FilePlace], target: FilePlace, attempt: str
) -> bool:
    """Give `target` those of a state's files that it lacks, under the name of an `attempt`.

    Returns False if some are intact in none of the `homes`. The others are copied all the same.
    """
    own, folder = replace(state, attempt=attempt), target / attempt
    lacking = {fault.shard for fault in verify_shards(target, own)}
    for home in homes:
        found = {shard for shard in sorted(lacking) if not fault_of(home, state, shard)}
        if not found:
            continue
        with disk_access("copy shard files to", str(folder)), folder.filling():
            for shard in sorted(found):
                with suppress(FileNotFoundError):  # A run that goes on removes its older saves.
                    _copy_file(
                        home / str(state.record(shard).file), target / file_name(attempt, shard)
                    )
                    lacking.remove(shard)
    if lacking:
        folder.remove_if_empty()
    return not lacking


def _copy_file(source: FilePlace, target: FilePlace) -> None:
    chunk = memoryview(bytearray(_CHUNK_BYTES))
    with source.reading(lambda: None) as file:
        target.remove()  # An interrupted copy may have left a part.
        with target.writing(lambda: None) as write:
            while count := file.readinto(chunk):
                write(chunk[:count])
