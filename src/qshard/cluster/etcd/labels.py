"""Small records that say whose files these are. Each is kept twice, with a checksum."""

from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import xxhash
from msgspec import Struct, field

from qshard.storage.disk import make_folder, sync_folder, write_new_file

T = TypeVar("T")

MEMBER_FOLDER = "etcd"
"""In a node's folder."""


class Seat(Struct, frozen=True):
    """Which member of its generation wrote these files."""

    address: str = field(name="address")
    """Its peer URL."""
    voters: tuple[str, ...] = field(name="voters")
    """The peer URLs of all members."""


def read_seat(member_folder: Path) -> Seat | None:
    """The seat of the files in use. Early releases recorded none."""
    return read_label(member_folder / "data/seat", Seat)


def read_label(path: Path, kind: type[T]) -> T | None:
    """None if no copy is intact."""
    for copy in _copies(path):
        with suppress(OSError, ValueError):
            fields = msgspec.json.decode(copy.read_bytes(), type=dict[str, Any])
            if fields.pop("checksum", None) == _checksum(fields):
                return msgspec.convert(fields, kind)
    return None


def write_label(path: Path, label: Struct) -> None:
    """Copies that hold it already are left alone."""
    fields = msgspec.to_builtins(label)
    data = msgspec.json.encode(fields | {"checksum": _checksum(fields)})
    for copy in _copies(path):
        with suppress(OSError):
            if copy.read_bytes() == data:
                continue
        make_folder(path.parent, mode=0o700)
        draft = path.with_suffix(".draft")
        draft.unlink(missing_ok=True)
        write_new_file(draft, data)
        draft.replace(copy)
        sync_folder(path.parent)


def _copies(path: Path) -> tuple[Path, Path]:
    return path, path.with_suffix(".copy")


def _checksum(fields: dict[str, Any]) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.json.encode(fields))
