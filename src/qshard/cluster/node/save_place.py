"""Keeping a change of `saves_on_nodes` from abandoning the amplitudes that are saved."""

from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from qshard.errors import InputError
from qshard.storage.backends import shared_shards
from qshard.storage.disk import disk_access
from qshard.storage.ledger import is_name
from qshard.storage.places import DiskPlace, FilePlace
from qshard.storage.retention import attempt_order
from qshard.wire.cluster_file import ClusterFile, Store

_NOTE = "saves-on-nodes"
"""In the folder of a node that has had the setting: the identity of that store."""
_MOST_NAMED = 4


def require_saves_in_use(cluster: ClusterFile, store: Store, folder: Path) -> None:
    """Refuse a node whose cluster has saves in the place that its file does not name."""
    note, other = folder / _NOTE, None
    if store.saves_on_nodes:
        shared = replace(store, saves_on_nodes=False)
        other = shared_shards(replace(cluster, ledger=shared), "")
    else:
        with suppress(OSError):
            if note.read_text(errors="replace") == store.identity:
                other = DiskPlace(folder / "shards")
    if other and (runs := _runs_with_saves(other)):
        raise InputError(
            f"with saves_on_nodes = {str(store.saves_on_nodes).lower()}, the cluster would neither "
            f"use nor remove the amplitudes in {other}, of {', '.join(runs)}. Change the setting "
            "back until those runs can be deleted. Or remove that folder, and their amplitudes are "
            "computed again"
        )
    if store.saves_on_nodes:
        with disk_access("write", note):
            note.write_text(store.identity)


def _runs_with_saves(place: FilePlace) -> list[str]:
    """Name the first few."""
    found: list[str] = []
    for run in sorted(filter(is_name, place.names())):
        if len(found) < _MOST_NAMED and any(map(attempt_order, (place / run).names())):
            found.append(run)
    return found
