"""How far the ledger has got, remembered outside etcd's own files.

The leader has the workers, which are the nodes that run no coordinator, record the ledger's
position before it reports a step. The coordinators' nodes and the clients learn it afterwards.
No quorum starts from logs that end before any of these positions.
"""

import os
import struct
import zlib
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

from qshard.storage.disk import sync_folder
from qshard.storage.ledger import NOWHERE, Position

POSITION_FILE = "ledger.position"
"""In each node's folder."""

SILENT_HEARTBEATS = 4
"""After so many, a witness calls afresh. A machine that reboots closes none of its connections,
and its member starts long before they time out."""

_RECORD = struct.Struct("<QQ?16s")
"""The position, whether the ledger's identity is known, and that identity. A CRC-32 follows."""
_BARE_POSITION = struct.Struct("<QQ")
"""As earlier releases wrote it."""


class Testimony(Struct, frozen=True):
    """Somebody has seen a ledger committed this far."""

    position: Position = NOWHERE
    ledger: str | None = None
    """Its identity, if the witness was told it."""
    witness: str = ""
    """For people."""


class Testimonies(Struct, frozen=True, tag=True):
    """What a coordinator hears now."""

    heard: tuple[Testimony, ...] = ()
    has_listened: bool = False
    """It has run for long enough that every living node has reached it."""
    wants_audit: bool = False
    """From another supervisor: the members' databases differ."""
    of_members: tuple[Testimony, ...] = ()
    """The members' logs. Only a member that takes itself for the only one needs them."""


def recall(path: Path) -> Testimony:
    """A damaged record says nothing."""
    with suppress(OSError):
        data = path.read_bytes()
        if len(data) == _BARE_POSITION.size:
            return Testimony(_BARE_POSITION.unpack(data), "")
        if data == _sealed(record := data[: _RECORD.size]) and len(record) == _RECORD.size:
            term, index, is_known, ledger = _RECORD.unpack(record)
            return Testimony((term, index), ledger.rstrip(b"\0").decode() if is_known else None)
    return Testimony()


def remember(path: Path, testimony: Testimony) -> None:
    """In place: one sector is written whole or not at all, and needs no room on a full disk."""
    ledger = testimony.ledger
    record = _RECORD.pack(*testimony.position, ledger is not None, (ledger or "").encode())
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
    try:
        is_new = os.fstat(descriptor).st_size == 0
        os.write(descriptor, _sealed(record))
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
    if is_new:
        sync_folder(path.parent)


def _sealed(record: bytes) -> bytes:
    return record + zlib.crc32(record).to_bytes(4)
