"""Comparing a stopped cluster's ledger with what the node folders on this machine remember."""

from contextlib import suppress
from pathlib import Path

from qshard.cluster.coordinator.alarm import OVERRIDE_LOG, read_override
from qshard.cluster.coordinator.high_water_marks import BareMarks
from qshard.cluster.coordinator.witnesses import mark_of
from qshard.cluster.etcd.witness import HIGH_WATER_FILE, recall
from qshard.storage.ledger import NOWHERE, Ledger, UnreadableError
from qshard.wire.cluster_file import ClusterFile


def doubt_about(ledger: Ledger, cluster: ClusterFile) -> str:
    """Say why a ledger may have gone back, if a node's folder shows that."""
    files: list[Path] = []
    with suppress(OSError):  # Whoever may read the ledger need not be let into the nodes' folders.
        files = sorted(Path(cluster.data_folder).glob(f"*/{HIGH_WATER_FILE}"))
    recalled = {path.parent.name: recall(path) for path in files}
    heard = {node: seen for node, seen in recalled.items() if seen.cluster}
    heard = {node: seen for node, seen in heard.items() if seen.high_water != NOWHERE}
    if not heard:
        return ""
    try:
        reading = BareMarks(ledger).peek()
    except UnreadableError as error:
        return str(error)
    silenced_before = read_override(ledger.cluster_log(OVERRIDE_LOG)).value or 0
    for node, seen in heard.items():
        is_ours = seen.is_about(mark_of(cluster), reading[0].generation)
        if is_ours and seen.stamp >= silenced_before and not seen.is_covered_by(*reading):
            return f"the node {node} has seen later entries"
    return ""
