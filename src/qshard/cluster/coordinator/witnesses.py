"""What nodes and clients have shown one coordinator of how far the etcd ledger had got."""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from qshard.cluster.etcd.advice import SOLE_SURVIVOR_FILE
from qshard.cluster.etcd.sources import Folder
from qshard.cluster.etcd.witness import Testimony
from qshard.cluster.node.settings import NodeSettings
from qshard.storage.etcd.generation_record import GenerationRecord
from qshard.storage.ledger import NOWHERE, Position
from qshard.wire.keys import derive

_MOST_NAMES = 4


class Witnesses:
    """The furthest positions that one coordinator has been shown. They outlast their witnesses."""

    def __init__(self, settings: NodeSettings) -> None:
        self._settings = settings
        self.cluster = derive(settings.cluster.key, "ledger position").hex()[:8]
        self._heard: dict[Testimony, dict[str, Position]] = {}
        """The few furthest witnesses of each generation. Other threads read the inner tables."""

    def hear(self, witness: str, seen: Testimony) -> None:
        if seen.position == NOWHERE or seen.cluster not in ("", self.cluster):
            return
        subject = Testimony(NOWHERE, seen.generation, seen.overrides, ledger=seen.ledger)
        known = self._heard.get(subject, {})
        known = known | {witness: max(seen.position, known.get(witness, NOWHERE))}
        furthest = sorted(known, key=known.__getitem__, reverse=True)[: _MOST_NAMES + 1]
        self._heard[subject] = {name: known[name] for name in furthest}

    def testimonies(self) -> list[tuple[str, Testimony]]:
        return [
            (witness, replace(subject, position=position))
            for subject, known in self._heard.copy().items()
            for witness, position in known.items()
        ]

    def objection(self, is_held: Callable[[Testimony], bool]) -> str:
        """Name those who have seen more than is held. Empty if nobody has."""
        names = sorted({witness for witness, seen in self.testimonies() if not is_held(seen)})
        return ", ".join(names[:_MOST_NAMES]) + " and others" * (len(names) > _MOST_NAMES)

    def objection_to(self, folders: Iterable[Folder]) -> str:
        """Name those who have seen more than these folders hold, for the time that no etcd runs."""
        overrides = max((seen.overrides for _, seen in self.testimonies()), default=0)
        held = [(GenerationRecord(one.generation, one.imported), one.position) for one in folders]
        return self.objection(
            lambda seen: seen.overrides < overrides or any(seen.is_covered_by(*at) for at in held)
        )

    def advice(self, names: str) -> str:
        """Tell an operator that these witnesses object, and what to do."""
        word = self._settings.etcd_folder.absolute() / SOLE_SURVIVOR_FILE
        return (
            "Nodes or clients have seen later entries than any member here holds. Those steps are "
            f"known to {names}. Check each coordinator's --name, --data-folder and cluster file. "
            f"To discard those steps, create {word} on {self._settings.name}"
        )
