"""How many of the log's entries etcd's database has applied, read from its bbolt file."""

import struct
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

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


def applied_index(path: Path) -> int:
    """0 if the file is missing or unreadable. etcd then fails on it, or applies the log anew."""
    with suppress(OSError, struct.error, LookupError, OverflowError), path.open("rb") as file:
        file_bytes = path.stat().st_size
        first = _META.unpack(file.read(_META.size))
        file.seek(page_bytes := first[1])
        metas = first, _META.unpack(file.read(_META.size))
        magic, _, root, _ = max(metas, key=lambda meta: meta[3])

        def page(number: int) -> bytes:
            file.seek(number * page_bytes)
            head = file.read(_PAGE.size)
            return head + file.read(min((1 + _PAGE.unpack(head)[2]) * page_bytes, file_bytes))

        if magic == _MAGIC:
            bucket = _find(page(root), b"meta", page)
            (root,) = _BUCKET.unpack_from(bucket)
            inner = page(root) if root else bucket[_BUCKET.size :]
            return int.from_bytes(_find(inner, b"consistent_index", page)[:8])
    return 0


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
