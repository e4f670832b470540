"""The names of attempts, and the removal of shard files that nothing needs."""

import re
import secrets
import shutil
from pathlib import Path

from msgspec import Struct

_ATTEMPT = re.compile(r"epoch([0-9]+)-save([0-9]+)-[0-9a-f]{8}")


class Retention(Struct, frozen=True):
    """Which attempts may go. Once true it stays true, so it is safe to apply late, anywhere."""

    named: tuple[str, ...]
    """By the kept entries."""
    first_live: tuple[int, int]
    """No attempt before this (epoch, save) can be committed any more."""


def attempt_name(epoch: int, save: int) -> str:
    return f"epoch{epoch}-save{save}-{secrets.token_hex(4)}"


def attempt_order(name: str) -> tuple[int, int] | None:
    """The (epoch, save) of an attempt, or None if this is no attempt's name."""
    match = _ATTEMPT.fullmatch(name)
    return (int(match[1]), int(match[2])) if match else None


def collect_garbage(folder: Path, retention: Retention) -> None:
    """Tidy one run's shard folder. What cannot be removed now is left for the next call."""
    for path in list(folder.glob("epoch*")):
        order = attempt_order(path.name)
        if order and order < retention.first_live and path.name not in retention.named:
            shutil.rmtree(path, ignore_errors=True)
