"""The keys in etcd's database and what it says of itself, read from its bbolt file."""

import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple, TypeAlias

import msgspec

from qshard.storage.ledger import UnavailableError

_META = struct.Struct("<16xI4xI4xQ24xQ")
"""The magic number, the page size, the root's page and the transaction, in pages 0 and 1."""
_MAGIC = 0xED0CDAED
_PAGE = struct.Struct("<QHHI")
"""Its own number, flags, the number of elements, and the number of further pages that it fills."""
_BRANCH = struct.Struct("<8xQ")
_LEAF = struct.Struct("<4xIII")
_BUCKET = struct.Struct("<Q8x")
_IS_BRANCH, _IS_LEAF = 1, 2
_KEY_FIELD, _VALUE_FIELD = 1, 5
_REVISION_BYTES = 17
"""A deletion has one more."""
_TRANSACTION_FIELD, _COMPARE_FIELD, _RANGE_FIELD, _DELETE_FIELD = 6, 1, 1, 3
_UNREADABLE = OSError, struct.error, LookupError, OverflowError, ValueError, TypeError


class _Bytes(NamedTuple):
    """A stretch of the file."""

    offset: int
    data: memoryview

    def part(self, start: int, length: int) -> "_Bytes":
        if start + length > len(self.data):
            raise ValueError(f"the record at byte {self.offset + start} is too long")
        return _Bytes(self.offset + start, self.data[start : start + length])


_PageReader: TypeAlias = Callable[[int], _Bytes]


def applied_index(path: Path) -> int:
    """0 if the file is missing or unreadable. etcd then fails on it, or applies the log anew."""
    with suppress(*_UNREADABLE), _bucket(path, b"meta") as (node, page):
        return int.from_bytes(_find(node, b"consistent_index", page).data[:8])
    return 0


def set_applied_index(path: Path, index: int) -> None:
    """Have the next etcd on this file apply the entries after `index`."""
    if applied_index(path) != index:
        with _bucket(path, b"meta") as (node, page), path.open("r+b") as file:
            file.seek(_find(node, b"consistent_index", page).offset)
            file.write(index.to_bytes(8))


def last_put(path: Path) -> tuple[bytes, bytes] | None:
    """Find the key and value that were written last. None if the file is empty or unreadable."""
    with suppress(UnavailableError):
        for key, _, value in stored_values(path, order=-1):
            if value is not None:
                return key, bytes(value)
    return None


def only_deletes(request: memoryview) -> bool:
    """Tell whether a request in etcd's log is a transaction that can store no value."""
    with suppress(*_UNREADABLE, StopIteration):
        kind, transaction = next(_byte_fields(_Bytes(0, request)))
        fields = _byte_fields(transaction)
        operations = (body.data[0] >> 3 for number, body in fields if number != _COMPARE_FIELD)
        return kind == _TRANSACTION_FIELD and {*operations} <= {_RANGE_FIELD, _DELETE_FIELD}
    return False


def last_revision(path: Path) -> int:
    """Count the ledger's writes, which all members number alike. 0 if the file is unreadable."""
    with suppress(*_UNREADABLE), _bucket(path, b"key") as (node, page):
        return max(int.from_bytes(revision[:8]) for revision, _ in _leaves(node, page, set()))
    return 0


def lone_member(path: Path) -> tuple[str, ...]:
    """Its peer URL, if the database lists just one member."""
    with suppress(*_UNREADABLE), _bucket(path, b"members") as (node, page):
        ((_, member),) = _leaves(node, page, set())
        return (str(msgspec.json.decode(member.data)["peerURLs"][0]),)
    return ()


def stored_values(path: Path, order: int = 1) -> Iterator[tuple[bytes, int, memoryview | None]]:
    """Each revision's key, and its value with its offset in the file. None is a deletion.

    They come oldest first, or newest first if `order` is -1. Raises `UnavailableError` if a page or
    a record cannot be read.
    """
    try:
        with _bucket(path, b"key") as (node, page):
            for revision, record in _leaves(node, page, set(), order):
                fields = dict(_byte_fields(record))
                value = fields.get(_VALUE_FIELD, _Bytes(0, memoryview(b"")))
                is_deletion = len(revision) > _REVISION_BYTES
                yield (
                    bytes(fields[_KEY_FIELD].data),
                    value.offset,
                    None if is_deletion else value.data,
                )
    except _UNREADABLE as error:
        raise UnavailableError(f"cannot read etcd's database {path}: {error!r}") from error


@contextmanager
def _bucket(path: Path, name: bytes) -> Iterator[tuple[_Bytes, _PageReader]]:
    """A bucket's top node, and a reader of pages."""
    with path.open("rb") as file:
        file_bytes = path.stat().st_size
        first = _META.unpack(file.read(_META.size))
        file.seek(page_bytes := first[1])
        metas = first, _META.unpack(file.read(_META.size))
        magic, _, root, _ = max(metas, key=lambda meta: meta[3])

        def page(number: int) -> _Bytes:
            offset = file.seek(number * page_bytes)
            own_number, _, _, further = _PAGE.unpack(file.read(_PAGE.size))
            if own_number != number:
                raise ValueError(f"page {number} is damaged")
            file.seek(offset)
            return _Bytes(
                offset, memoryview(file.read(min((1 + further) * page_bytes, file_bytes)))
            )

        if magic != _MAGIC:
            raise KeyError(name)
        bucket = _find(page(root), name, page)
        (root,) = _BUCKET.unpack_from(bucket.data)
        yield (
            page(root) if root else bucket.part(_BUCKET.size, len(bucket.data) - _BUCKET.size),
            page,
        )


def _find(node: _Bytes, key: bytes, page: _PageReader) -> _Bytes:
    for found, value in _leaves(node, page, set()):
        if found == key:
            return value
    raise KeyError(key)


def _leaves(
    node: _Bytes, page: _PageReader, seen: set[int], order: int = 1
) -> Iterator[tuple[bytes, _Bytes]]:
    """The keys and values under a node of the tree, in order."""
    _, flags, count, _ = _PAGE.unpack_from(node.data)
    if node.offset in seen or flags not in (_IS_BRANCH, _IS_LEAF):
        raise ValueError(f"the page at byte {node.offset} is damaged")
    seen.add(node.offset)
    for at in range(_PAGE.size, _PAGE.size + count * _LEAF.size, _LEAF.size)[::order]:
        if flags == _IS_BRANCH:
            yield from _leaves(page(*_BRANCH.unpack_from(node.data, at)), page, seen, order)
        else:
            offset, key_bytes, value_bytes = _LEAF.unpack_from(node.data, at)
            key = node.part(at + offset, key_bytes)
            yield bytes(key.data), node.part(at + offset + key_bytes, value_bytes)


def _byte_fields(message: _Bytes) -> Iterator[tuple[int, _Bytes]]:
    """The fields of a protobuf message that are not integers, with their numbers."""
    at = 0
    while at < len(message.data):
        tag, number = message.data[at], 0
        for shift in range(0, 64, 7):
            at += 1
            number |= (message.data[at] & 127) << shift
            if message.data[at] < 128:
                break
        at += 1
        if tag & 7:
            yield tag >> 3, message.part(at, number)
            at += number
