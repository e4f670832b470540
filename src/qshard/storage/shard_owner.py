"""Whose attempts are whose in a shard folder that several clusters may use.

A restored copy of a ledger has its original's runs, and cannot tell whether that is only down. So
each attempt's name ends in a token that no copy of the ledger shares.
"""

import sys
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec import Struct

from qshard import codec
from qshard.storage.disk import disk_access
from qshard.storage.ledger import UnavailableError, WitnessedLedger
from qshard.storage.shard_label import require_shard_label
from qshard.storage.tally import read_signed_tally, write_signed_tally
from qshard.wire.cluster_file import ClusterFile

if TYPE_CHECKING:  # TLS takes long to import.
    from qshard.storage.etcd.generation_record import GenerationRecord


class ShardOwner(Struct, frozen=True):
    """The marks of one ledger's attempts."""

    token: str = ""
    former_places: frozenset[str] = frozenset()
    """Where 0.3.0 would have said that this ledger is, in the file beside each of its marks."""
    leader: int = 0
    """Drawn by the ledger's leader, to know its own notes of the lease."""
    inherited_lease: int = sys.maxsize
    """The number of the lease's last entry before that leader's first."""
    earlier_terms: tuple[tuple[int, int], ...] = ()
    """The `inherited_lease` and `leader` of this ledger's last terms, oldest first."""

    def read_note(self, shard_folder: Path) -> tuple[int, int]:
        """Read the number of the lease's entry that was last noted, or -1, and whose it is."""
        return read_signed_tally(self._note_in(shard_folder))

    def is_overtaken(self, shard_folder: Path) -> bool:
        """Tell whether a leader of a later term, or of another copy of the ledger, left a note."""
        return self.is_foreign(*self.read_note(shard_folder))

    def is_foreign(self, number: int, leader: int) -> bool:
        """Tell whether this ledger's entry of that number is known to be another leader's."""
        terms = *self.earlier_terms, (self.inherited_lease, self.leader)
        writer = next((own for inherited, own in reversed(terms) if inherited < number), leader)
        return leader not in (writer, self.leader)

    def note_lease(self, shard_folder: Path, number: int) -> bool:
        """Note how far the lease has got. If it `is_overtaken`, return False instead."""
        if self.is_overtaken(shard_folder):
            return False
        write_signed_tally(self._note_in(shard_folder), number, self.leader)
        return True

    def note_if_mounted(self, shard_folder: Path, number: int) -> bool:
        """Do as `note_lease`, but leave nothing in an empty mount point."""
        try:
            require_shard_label(shard_folder)
        except UnavailableError:
            return True
        return self.note_lease(shard_folder, number)

    def owns(self, shard_folder: Path, mark: str) -> bool:
        """Whether the ledger may remove an attempt with this mark. One without may be anybody's."""
        if self.token and self.is_overtaken(shard_folder):
            return False
        if self.token in ("", mark):
            return True
        with suppress(OSError):
            places = (shard_folder / f".cluster-{mark}").read_text(errors="replace").splitlines()
            return not self.former_places.isdisjoint(places)
        return False

    def _note_in(self, shard_folder: Path) -> Path:
        return shard_folder / f".lease-{self.token}"


UNSHARED = ShardOwner()
"""The owner of a run's or a node's own folder, whose attempts need no mark."""


def find_owner(
    cluster: ClusterFile, ledger: WitnessedLedger, record: "GenerationRecord | None"
) -> ShardOwner:
    """Work out a cluster's marks. `record` is that of its own etcd, if it runs one."""
    if cluster.shard_folder is None:
        return UNSHARED
    if folder := cluster.shared_directory:
        with disk_access("read", folder.path):
            places = {f"{folder.path!a} {Path(folder.path).stat().st_ino}"}
        # A clone of the file system keeps the fingerprint, but not the path if both are mounted.
        return ShardOwner(_token_of(folder.path, ledger), frozenset(places))
    if site := cluster.site_etcd:
        places = {endpoint + site.prefix for endpoint in site.endpoints}
        return ShardOwner(_token_of(site.prefix, ledger), frozenset(places))
    assert record
    members = cluster.coordinators if record.has_former_mark else ()
    places = {f"{one.host}:{one.etcd_peer_port} {cluster.data_folder!a}" for one in members}
    return ShardOwner(record.owner, frozenset(places))


def _token_of(place: str, ledger: WitnessedLedger) -> str:
    return codec.content_hash(f"{place.rstrip('/')!a} {ledger.fingerprint()}".encode())[:8]
