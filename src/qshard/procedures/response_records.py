"""What a run of spectra stores: its settings, how far each recurrence has got, and their rows."""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from qshard import codec
from qshard.arrays import Floats
from qshard.rank.loss_terms import TargetState
from qshard.rank.response_legs import ChainLink, Image
from qshard.storage.manifest import PSI, RunEntry

_HEAD = 3


class ImageRoute(Struct, frozen=True):
    """An operator's image of the state, and the parts of the problem that work on it."""

    source: int = field(name="source")
    operators: tuple[int, ...] = field(name="operators")
    """The part that makes it, and the numbers of its operators there."""
    part: int = field(name="part")
    """The one that applies H to it."""
    scale: float = field(name="scale")
    """The operators were divided by this."""
    name: str = field(name="name")
    """The user's, or the orbital's number."""
    sign: int = field(name="sign")
    """-1 if it has an electron fewer, so that its poles lie at minus the excitation energies."""
    has_recurrence: bool = field(name="has_recurrence")


class ResponseSettings(Struct, frozen=True, eq=False, kw_only=True):
    """A run's settings."""

    state: TargetState = field(name="state")
    energy: float = field(name="energy")
    """The state's."""
    question: str = field(name="question")
    """A hash of all that the call gave, but for its steps and resources."""
    starts: tuple[ImageRoute, ...] = field(name="starts")
    stride: int = field(name="stride")
    """The applications of H in one of the run's steps."""
    orbitals: tuple[int, ...] = field(name="orbitals")
    columns: tuple[int, ...] = field(name="columns")
    """Of a Green's function. With no `columns`, only its diagonal is computed."""

    @property
    def recurrences(self) -> list[int]:
        return [number for number, each in enumerate(self.starts) if each.has_recurrence]

    def held_for(self, number: int) -> list[int]:
        """List the starts whose overlaps with the vectors of this one's recurrence are measured."""
        if not self.columns:
            return []
        own = [k for k, each in enumerate(self.starts) if each.part == self.starts[number].part]
        return own if len(own) > 1 else []

    def total_steps(self, applications: int) -> int:
        """Count the run's steps until each recurrence has so many applications."""
        return len(self.recurrences) * -(-applications // self.stride)

    def applications_in(self, total_steps: int) -> int:
        """Count each recurrence's applications after so many of the run's steps."""
        return self.stride * -(-total_steps // len(self.recurrences))

    def row(self, number: int, origin: ChainLink, found: Floats) -> Floats:
        """Pack one step's numbers. All of a run's rows are equally long."""
        width = 2 + 2 * max(len(self.held_for(each)) for each in self.recurrences)
        padded = np.zeros((self.stride, width))
        padded[: len(found), : found.shape[1]] = found
        return np.append([number, origin.length, len(found)], padded)

    def unpacked(self, rows: Iterable[Floats]) -> dict[int, Floats]:
        """Join the rows of each recurrence. One that goes back replaces all from there on."""
        found: dict[int, list[Floats]] = {number: [] for number in self.recurrences}
        for row in rows:
            number, first, count = map(int, row[:_HEAD])
            found[number][first:] = row[_HEAD:].reshape(self.stride, -1)[:count]
        return {number: np.array(own) for number, own in found.items()}


class ResponseRecord(Struct, frozen=True):
    """The run's own data in its log entry. Starts and parts go by their numbers."""

    root: str = field(name="root")
    """The hash of the first part's plan, which holds the others."""
    plan: str = field(name="plan")
    part: int = field(name="part", default=0)
    """The plan that the ranks have, and its part. Any other in the entry is a new root."""
    proofs: dict[int, tuple[str, int]] = field(name="proofs", default_factory=dict)
    """Each part's plan, and the digest that its first machines got from a fixed random vector."""
    images: dict[int, Image] = field(name="images", default_factory=dict)
    latest: dict[int, ChainLink] = field(name="latest", default_factory=dict)
    saved: dict[int, ChainLink] = field(name="saved", default_factory=dict)
    made: tuple[int, ...] = field(name="made", default=())
    """The images whose digests are known to be those of the present plans."""
    outdated: tuple[int, ...] = field(name="outdated", default=())
    """The recurrences whose `latest` links are of earlier plans, which may round otherwise."""

    @classmethod
    def of(cls, entry: RunEntry) -> "ResponseRecord":
        plan = entry.spec.plan
        old = codec.decode(entry.data, cls) if entry.data else cls(plan, plan)
        vectors = entry.vectors  # Each read copies them.
        saved = {k: link for k, link in old.saved.items() if end_name(k, PSI) in vectors}
        anew = cls(plan, plan, images=old.images, latest=old.latest, outdated=(*old.latest,))
        same = old if old.plan == plan else anew
        return replace(same, saved=saved)  # A new plan takes the vectors away.

    def is_zero(self, number: int) -> bool:
        return number in self.images and not self.images[number].norm

    def has_reached(self, number: int, applications: int) -> bool:
        link = self.latest.get(number)
        return self.is_zero(number) or bool(link and (link.is_last or link.length >= applications))


def end_name(number: int, vector: str) -> str:
    """Name one of the two vectors that a start's recurrence has saved."""
    return f"{vector} {number}"
