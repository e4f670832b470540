"""The wrapping of every entry and object: a format version, and a checksum that covers its name."""

import hashlib
from contextlib import suppress
from typing import Any

import msgspec

from qshard import codec
from qshard.errors import InputError
from qshard.storage.ledger import DamagedError, Log

FORMAT_VERSION = 8
"""Of what this release writes. It reads every earlier one with the same types."""
DAMAGED = "is damaged: it does not match its checksum"
_MAGIC = b"qshard"
_HEADER = _MAGIC + FORMAT_VERSION.to_bytes(2, "big")
_BODY_START = len(_HEADER) + hashlib.sha256().digest_size


def wrap(item: int | str, body: bytes) -> bytes:
    """Add a header and a checksum that covers `item`, so that a renamed file fails its check."""
    return _HEADER + _checksum(_HEADER, item, body) + body


def is_intact(item: int | str, data: bytes) -> bool:
    header, body = data[: len(_HEADER)], data[_BODY_START:]
    return data[len(_HEADER) : _BODY_START] == _checksum(header, item, body)


def format_of(data: bytes) -> int:
    return int.from_bytes(data[len(_MAGIC) : len(_HEADER)], "big")


def unwrap(log: Log, item: int | str, data: bytes | None) -> bytes:
    if data is None:
        raise DamagedError(f"{log.locate(item)} is missing")
    if not is_intact(item, data):
        raise DamagedError(f"{log.locate(item)} {DAMAGED}")
    return unwrap_body(log.locate(item), data)


def unwrap_body(place: str, data: bytes) -> bytes:
    """Take the body from intact data, unless its format is a later one."""
    if (version := format_of(data)) > FORMAT_VERSION:
        raise InputError(
            f"{place} has format {version}, "
            f"and this release reads formats up to {FORMAT_VERSION}. Upgrade qshard"
        )
    return data[_BODY_START:]


def unwrap_as(log: Log, item: int | str, data: bytes | None, kind: Any) -> Any:
    try:
        return codec.decode(unwrap(log, item, data), kind)
    except msgspec.DecodeError as error:
        raise InputError(
            f"{log.locate(item)} is intact, but this release cannot read it: {error}"
        ) from error


def put_blob(log: Log, data: bytes) -> str:
    """Store `data` under its hash, which is returned. This repairs a damaged copy."""
    name = codec.content_hash(data)
    with suppress(DamagedError):
        if (stored := log.get(name)) and is_intact(name, stored):
            if log.damaged_copy(name):
                log.put(name, stored, twice=True)
            log.sync_objects()
            return name
    log.put(name, wrap(name, data), twice=True)
    return name


def get_blob(log: Log, name: str) -> bytes:
    return unwrap(log, name, log.get(name))


def _checksum(header: bytes, item: int | str, body: bytes) -> bytes:
    checksum = hashlib.sha256(header + f"{item}\n".encode())
    checksum.update(body)
    return checksum.digest()
