"""Keeping a change of `saves_on_nodes` from abandoning the amplitudes that are saved."""

import logging
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from qshard.errors import InputError
from qshard.storage.backends import shared_shards
from qshard.storage.disk import disk_access
from qshard.storage.ledger import DamagedError, Ledger, is_name
from qshard.storage.places import DiskPlace, FilePlace
from qshard.storage.retention import attempt_order
from qshard.storage.view import NoSuchRunError, RunView
from qshard.wire.cluster_file import ClusterFile, Store

_NOTE = "saves-on-nodes"
"""In the folder of a node that has had the setting: the identity of that store."""
_MOST_NAMED = 4

log = logging.getLogger(__name__)


def require_saves_in_use(cluster: ClusterFile, store: Store, ledger: Ledger, folder: Path) -> None:
    """Refuse a node whose cluster has saves in the place that its file does not name."""
    note, other = folder / _NOTE, None
    if store.saves_on_nodes:
        shared = replace(store, saves_on_nodes=False)
        other = shared_shards(replace(cluster, ledger=shared), "")
    else:
        with suppress(OSError):
            if note.read_text(errors="replace") == store.identity:
                other = DiskPlace(folder / "shards")
    if other and (runs := _runs_with_saves(other, ledger)):
        raise InputError(
            f"with saves_on_nodes = {str(store.saves_on_nodes).lower()}, the cluster would neither "
            f"use nor remove the amplitudes in {other}, of {', '.join(runs)}. Change the setting "
            "back until those runs can be deleted. Or remove that folder, and their amplitudes are "
            "computed again"
        )
    if store.saves_on_nodes:
        with disk_access("write", note):
            note.write_text(store.identity)


def _runs_with_saves(place: FilePlace, ledger: Ledger) -> list[str]:
    """Name the first few whose entries name a save in this place."""
    found: list[str] = []
    for run in sorted(filter(is_name, place.names())):
        if attempts := {*filter(attempt_order, (place / run).names())}:
            if _needs_any(ledger, run, attempts):
                found.append(run)
            else:
                log.warning("no run needs the amplitudes in %s. Remove them", place / run)
        if len(found) == _MOST_NAMED:
            break
    return found


def _needs_any(ledger: Ledger, run: str, attempts: set[str]) -> bool:
    try:
        return not attempts.isdisjoint(RunView(ledger.run_log(run)).entry.attempts)
    except NoSuchRunError:
        return False
    except (DamagedError, InputError):  # It may be mended.
        return True
