"""What etcd's database says of itself, read from its bbolt file."""

import struct
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

_META = struct.Struct("<16xI4xI4xQ24xQ")
"""The magic number, the page size, the root's page and the transaction, in pages 0 and 1."""
_MAGIC = 0xED0CDAED
_PAGE = struct.Struct("<8xHHI")
"""Flags, the number of elements, and the number of further pages that it fills."""
_BRANCH = struct.Struct("<IIQ")
_LEAF = struct.Struct("<4xIII")
_BUCKET = struct.Struct("<Q8x")
_IS_BRANCH = 1
_DEEPEST = 16
_UNREADABLE = OSError, struct.error, LookupError, OverflowError, ValueError, TypeError


def applied_index(path: Path) -> int:
    """0 if the file is missing or unreadable. etcd then fails on it, or applies the log anew."""
    with suppress(*_UNREADABLE), _bucket(path, b"meta") as (node, page):
        return int.from_bytes(_find(node, b"consistent_index", page)[:8])
    return 0


def lone_member(path: Path) -> tuple[str, ...]:
    """Its peer URL, if the database lists just one member."""
    with suppress(*_UNREADABLE), _bucket(path, b"members") as (node, page):
        flags, count, _ = _PAGE.unpack_from(node)
        if count == 1 and not flags & _IS_BRANCH:
            offset, key_bytes, _ = _LEAF.unpack_from(node, _PAGE.size)
            key = node[_PAGE.size + offset :][:key_bytes]
            return (str(msgspec.json.decode(_find(node, key, page))["peerURLs"][0]),)
    return ()


@contextmanager
def _bucket(path: Path, name: bytes) -> Iterator[tuple[bytes, Callable[[int], bytes]]]:
    """Its top node, and a reader of pages."""
    with path.open("rb") as file:
        file_bytes = path.stat().st_size
        first = _META.unpack(file.read(_META.size))
        file.seek(page_bytes := first[1])
        metas = first, _META.unpack(file.read(_META.size))
        magic, _, root, _ = max(metas, key=lambda meta: meta[3])

        def page(number: int) -> bytes:
            file.seek(number * page_bytes)
            head = file.read(_PAGE.size)
            return head + file.read(min((1 + _PAGE.unpack(head)[2]) * page_bytes, file_bytes))

        if magic != _MAGIC:
            raise KeyError(name)
        bucket = _find(page(root), name, page)
        (root,) = _BUCKET.unpack_from(bucket)
        yield page(root) if root else bucket[_BUCKET.size :], page


def _find(node: bytes, key: bytes, page: Callable[[int], bytes]) -> bytes:
    for _ in range(_DEEPEST):
        flags, count, _ = _PAGE.unpack_from(node)
        layout = _BRANCH if flags & _IS_BRANCH else _LEAF
        children = []
        for at in range(_PAGE.size, _PAGE.size + count * layout.size, layout.size):
            offset, key_bytes, last = layout.unpack_from(node, at)
            start, end = at + offset, at + offset + key_bytes
            if layout is _LEAF and node[start:end] == key:
                return node[end : end + last]
            if layout is _BRANCH and node[start:end] <= key:
                children.append(last)
        node = page(children[-1])
    raise KeyError(key)
