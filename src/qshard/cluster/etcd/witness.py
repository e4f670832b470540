"""How far a standing cluster's ledger has got, remembered outside its files.

The leader tells its nodes and clients. They show what they were told whenever they connect, and
`coordinator/alarm.py` lets nobody lead a ledger that lacks it.
"""

import os
import struct
import zlib
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec import Struct, field

from qshard.storage.disk import sync_folder
from qshard.storage.ledger import NOWHERE, HighWaterMark

if TYPE_CHECKING:  # TLS takes long to import.
    from qshard.storage.etcd.generation_record import GenerationRecord

HIGH_WATER_FILE = "ledger.position"
"""In each node's folder."""

LEDGER_DIGITS = 8
"""So many of a generation's first characters name its ledger."""

_RECORD = struct.Struct("<QQ16sQ8s")
"""The high-water mark, the generation, the stamp and the cluster. A CRC-32 follows."""
_FORMER_RECORD = struct.Struct("<QQ?16s")
"""Of 0.3.0: the mark, whether the ledger's identity is known, and that. A CRC-32 follows."""
_BARE_HIGH_WATER = struct.Struct("<QQ")
"""Of the releases before it."""
_CRC_BYTES = 4


class Testimony(Struct, frozen=True):
    """A leader's word that its ledger was committed this far."""

    high_water: HighWaterMark = field(name="position", default=NOWHERE)
    generation: str | None = None
    """None in a record of 0.3.0 or earlier."""
    stamp: int = 0
    """When it was given, in microseconds since 1970, but never before the last `sole-survivor`.

    0.4.0 counted those files instead, so its stamps come before all others.
    """
    cluster: str = ""
    """Derived from the secret, since a node's folder may have served another cluster before."""
    ledger: str | None = None
    """The ledger's identity, which 0.3.0 recorded in place of the last three."""

    def is_about(self, cluster: str, generation: str) -> bool:
        """Whether it concerns the cluster with this mark, or that generation's ledger.

        The second outlasts a change of the secret, and the first the loss of the whole ledger.
        """
        ledger = (self.generation or "")[:LEDGER_DIGITS]
        is_same_ledger = bool(ledger) and ledger == generation[:LEDGER_DIGITS]
        return is_same_ledger or self.cluster in ("", cluster)

    def is_covered_by(self, record: "GenerationRecord", high_water: HighWaterMark) -> bool:
        """Whether the ledger with this record, at this high-water mark, holds all that was seen."""
        if self.generation is None:
            return record.covers_former(self.ledger, self.high_water)
        return record.covers(self.generation, self.high_water, high_water)


def recall(path: Path) -> Testimony:
    """Read a high-water mark file of any release. One that is missing or damaged says nothing."""
    with suppress(OSError):
        data = path.read_bytes()
        if len(data) == _BARE_HIGH_WATER.size:
            return Testimony(_BARE_HIGH_WATER.unpack(data))
        record = data[:-_CRC_BYTES]
        if data == _with_crc(record) and len(record) == _RECORD.size:
            term, index, generation, stamp, cluster = _RECORD.unpack(record)
            return Testimony((term, index), _text(generation), stamp, _text(cluster))
        if data == _with_crc(record) and len(record) == _FORMER_RECORD.size:
            term, index, is_known, ledger = _FORMER_RECORD.unpack(record)
            return Testimony((term, index), ledger=_text(ledger) if is_known else None)
    return Testimony()


def remember(path: Path, testimony: Testimony) -> None:
    """Write a mark file in place: one sector is written whole, and fits on a full disk."""
    generation, cluster = (testimony.generation or "").encode(), testimony.cluster.encode()
    record = _RECORD.pack(*testimony.high_water, generation, testimony.stamp, cluster)
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT, 0o666)
    try:
        is_new = os.fstat(descriptor).st_size == 0
        os.write(descriptor, _with_crc(record))
        os.fdatasync(descriptor)
    finally:
        os.close(descriptor)
    if is_new:
        sync_folder(path.parent)


def _with_crc(record: bytes) -> bytes:
    return record + zlib.crc32(record).to_bytes(_CRC_BYTES)


def _text(padded: bytes) -> str:
    return padded.rstrip(b"\0").decode()
