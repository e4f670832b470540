"""What nodes and clients have shown one coordinator of how far the ledger had got."""

from collections.abc import Callable, Iterable
from operator import attrgetter
from pathlib import Path

from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.sources import Folder
from qshard.cluster.etcd.witness import Testimony
from qshard.cluster.node.settings import NodeSettings
from qshard.storage.etcd.generation_record import GenerationRecord
from qshard.storage.ledger import NOWHERE
from qshard.wire.cluster_file import ClusterFile
from qshard.wire.keys import derive

_MOST_NAMES = 4
_RANKINGS = attrgetter("high_water", "stamp"), attrgetter("stamp", "high_water")
"""The furthest testimony may be silenced, so the latest is kept too."""


def mark_of(cluster: ClusterFile) -> str:
    """Derive the digits by which testimony shows that it is about this cluster."""
    subject = "ledger position" if cluster.members else "ledger count"
    return derive(cluster.key, subject).hex()[:8]


class Witnesses:
    """The furthest marks that one coordinator has been shown. They outlast their witnesses."""

    def __init__(self, settings: NodeSettings) -> None:
        self._settings = settings
        self.cluster = mark_of(settings.cluster)
        folder = settings.etcd_folder if settings.cluster.members else Path(settings.folder)
        self.word = folder.absolute() / SOLE_SURVIVOR_FILE
        """The file by which an operator discards what the witnesses know of."""
        self.silenced_before = 0
        """The stamp of the ledger's last `sole-survivor`, once it has been read."""
        self.generation = ""
        """The ledger's, once it has been read."""
        self._heard: dict[object, dict[str, Testimony]] = {}
        """The first few of each generation and ranking. Other threads read the inner tables."""

    def hear(self, witness: str, seen: Testimony) -> None:
        if seen.high_water == NOWHERE:
            return
        for rank in _RANKINGS:
            known = self._heard.get(
                subject := (seen.cluster, seen.generation, seen.ledger, rank), {}
            )
            known = known | {witness: max(seen, known.get(witness, seen), key=rank)}
            ranks = {name: rank(each) for name, each in known.items()}
            first = sorted(ranks, key=ranks.__getitem__, reverse=True)[: _MOST_NAMES + 1]
            self._heard[subject] = {name: known[name] for name in first}

    def testimonies(self) -> set[tuple[str, Testimony]]:
        return {each for known in self._heard.copy().values() for each in known.items()}

    def concerns(self, seen: Testimony) -> bool:
        """Tell whether a testimony counts. A node's folder may have served another cluster."""
        return seen.is_about(self.cluster, self.generation)

    def objection(self, is_held: Callable[[Testimony], bool]) -> str:
        """Name those who have seen more than is held. Empty if nobody has."""
        heard = (each for each in self.testimonies() if self.concerns(each[1]))
        names = sorted({witness for witness, seen in heard if not is_held(seen)})
        return ", ".join(names[:_MOST_NAMES]) + " and others" * (len(names) > _MOST_NAMES)

    def objection_to(self, folders: Iterable[Folder]) -> str:
        """Name those who have seen more than these folders hold, for the time that no etcd runs."""
        held = [(GenerationRecord(one.generation, one.imported), one.high_water) for one in folders]
        return self.objection(
            lambda seen: (
                seen.stamp < self.silenced_before or any(seen.is_covered_by(*at) for at in held)
            )
        )

    def advice(self, names: str) -> str:
        """Tell an operator that these witnesses object, and what to do."""
        cluster = self._settings.cluster
        holder = "any member here" if cluster.members else "the ledger here"
        remedy = "Check each coordinator's --name, --data-folder and cluster file"
        if cluster.store:
            holder = cluster.store.location
            remedy = (
                "Put the store's latest copy in its place. If it is there, they have seen an older "
                "copy in use, and discarding takes nothing from this one"
            )
        return (
            f"Nodes or clients have seen later entries than {holder} holds. Those steps are "
            f"known to {names}. {remedy}. "
            f"To discard those steps, create {self.word} on {self._settings.name}"
        )
