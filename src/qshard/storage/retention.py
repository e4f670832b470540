"""The names of attempts, and the removal of shard files that nothing needs."""

import hashlib
import re
import secrets
import sys
from collections.abc import Callable

from msgspec import Struct, field

from qshard.storage.places import AnyPlace, place_of

UNMARKED = ""
"""Stands for the identity in the attempts of a run of format 1 or 2, which end without one."""
CHECKPOINT = "position-"
"""With an attempt's name, this names the folder of a checkpoint."""
_ATTEMPT = re.compile(r"epoch([0-9]+)-save([0-9]+)-[0-9a-f]{8}(?:-([0-9a-f]+))?(?:\+(.+))?")


class Retention(Struct, frozen=True):
    """Which attempts may go. Once true it stays true, so it is safe to apply late, anywhere."""

    runs: tuple[str, ...]
    """The identities whose attempts it is about. Other runs may use the same folder."""
    named: tuple[str, ...] = ()
    """By the kept entries."""
    first_live: tuple[int, int] = (sys.maxsize, 0)
    """No attempt before this (epoch, save) can be committed any more. By default none can."""
    checkpoint: str = field(name="position", default="")
    """The folder of the checkpoint."""
    first_live_checkpoint: tuple[int, int] = field(
        name="first_live_position", default=(sys.maxsize, 0)
    )
    """Like `first_live`. A checkpoint is drawn after its step's attempt, and is named before it."""

    def keeps(self, name: str, order: tuple[int, int]) -> bool:
        if name.startswith(CHECKPOINT):
            return name == self.checkpoint or order >= self.first_live_checkpoint
        return name in self.named or order >= self.first_live


def attempt_name(identity: str, epoch: int, save: int, owner: str = "") -> str:
    """Draw a new attempt's name. The `owner`'s token marks it in a shared shard folder."""
    name = f"epoch{epoch}-save{save}-{secrets.token_hex(4)}-{identity}".removesuffix("-")
    return f"{name}+{owner}".removesuffix("+")


def attempt_in_copy(name: str, identity: str, epoch: int | None = None) -> str:
    """Name an attempt for a copy of its run that has this identity, and if given in this epoch.

    Each try gets the same name, and so finds what an earlier one has copied.
    """
    match = _ATTEMPT.fullmatch(name)
    if not match or (epoch is None and match[3] == identity):
        return name
    token = hashlib.sha256(name.encode()).hexdigest()[:8]
    return f"epoch{epoch or match[1]}-save{match[2]}-{token}-{identity}".removesuffix("-")


def attempt_order(name: str) -> tuple[int, int] | None:
    """The (epoch, save) of an attempt, or None if this is no attempt's name."""
    match = _ATTEMPT.fullmatch(name.removeprefix(CHECKPOINT))
    return (int(match[1]), int(match[2])) if match else None


def collect_garbage(
    folder: AnyPlace,
    retention: Retention,
    owns_unmarked: Callable[[], bool] = lambda: True,
    owns_mark: Callable[[str], bool] = lambda _: True,
) -> list[str]:
    """Tidy one name's shard folder. If a bucket keeps something, raise `UnavailableError`.

    `owns_unmarked` is asked after the listing. No attempt's name comes twice, so what was listed
    is that run's however late it is removed. `owns_mark` is asked about an owner's token, or none.
    Returns the attempts that stay only because another cluster may need them.
    """
    place, spared = place_of(folder), []
    for name in place.names():
        match = _ATTEMPT.fullmatch(name.removeprefix(CHECKPOINT))
        if (
            match
            and (match[3] or UNMARKED) in retention.runs
            and not retention.keeps(name, (int(match[1]), int(match[2])))
            and (match[3] or owns_unmarked())
        ):
            if owns_mark(match[4] or ""):
                (place / name).remove()
            else:
                spared.append(str(place / name))
    if retention == Retention(retention.runs):
        place.remove_if_empty()
    return spared
