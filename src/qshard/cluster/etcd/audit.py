"""Comparing the members' databases, key by key.

Raft replicates requests, and each member applies them to a database that has no checksums. So one
flipped bit can make a member differ for good, and a new member copies its database from any.
"""

import asyncio
from base64 import b64decode
from collections.abc import Sequence
from contextlib import suppress
from enum import Enum, auto
from functools import partial
from statistics import median_high
from typing import Any, TypeAlias

from qshard.storage.etcd.client import EtcdClient, RejectedError
from qshard.storage.etcd.ledger import matches_own_hash
from qshard.storage.ledger import UnavailableError

Page: TypeAlias = list[dict[str, Any]] | None
"""Keys with their values and revisions. None from a member that lacks the revision asked for."""

_PAGE_KEYS = 32
_MOST_SPOILED_PAGES = 100
"""In a row."""
_PROBE_S = 2.0
_PAGE_S = 30.0


class AuditResult(Enum):
    """On one member's database."""

    SOUND = auto()
    OUTVOTED = auto()
    DISPUTED = auto()
    """It differs from another, and nothing shows which is right."""


async def audit(client: EtcdClient, me: int, others: Sequence[int], needed: int) -> AuditResult:
    """Sound if `needed` members, `me` among them, hold each key alike.

    Raises `UnavailableError` if too few answer.
    """
    start, keys, spoiled = b"\0", _PAGE_KEYS, 0
    while True:
        revisions = {}
        for member in me, *others:
            with suppress(UnavailableError):
                revisions[member] = await asyncio.to_thread(_revision, client, member)
            if me not in revisions:
                break
        if len(revisions) < needed:
            raise UnavailableError("too few of etcd's members answer to compare their databases")
        if needed == 1:
            return AuditResult.SOUND
        read = partial(_page, client, start, keys, median_high(revisions.values()))
        # `me` is asked first, so a compaction that spoils its page spoils the others' too.
        pages: list[Page] = []
        for member in revisions:
            pages.append(await asyncio.to_thread(read, member))
            if pages.count(pages[0]) >= needed:
                break
        mine = pages[0]
        if pages[-1] is None and await asyncio.to_thread(read, me) is None:
            # Compactions may come every second, so a page must be read in less.
            keys, spoiled = max(1, keys // 2), spoiled + 1
            if spoiled > _MOST_SPOILED_PAGES:
                raise UnavailableError("etcd was compacted while its databases were compared")
            continue
        if mine is None or pages.count(mine) < needed:
            return _judge(pages, needed)
        if len(mine) < keys:
            return AuditResult.SOUND
        start = max(start, *(b64decode(pair.get("key", "")) for pair in mine)) + b"\0"
        keys, spoiled = min(keys + 1, _PAGE_KEYS), 0


def is_in_step(client: EtcdClient, me: int, other: int) -> bool:
    """A quick look. A member that has judged some write differently counts other revisions."""
    with suppress(UnavailableError):
        before, theirs, after = (_revision(client, member) for member in (me, other, me))
        return before <= theirs <= after
    return True


def _revision(client: EtcdClient, member: int) -> int:
    answer = client.call_member(member, "kv/range", {"key": b"health"}, _PROBE_S)
    return int(answer["header"]["revision"])


def _page(client: EtcdClient, start: bytes, keys: int, revision: int, member: int) -> Page:
    request = {"key": start, "range_end": b"\0", "limit": keys, "revision": revision}
    try:
        return list(client.call_member(member, "kv/range", request, _PAGE_S).get("kvs", ()))
    except RejectedError:
        return None


def _judge(pages: list[Page], needed: int) -> AuditResult:
    """Members that copied one damaged database agree, so a value's own hash counts for more."""
    mine, theirs = pages[0] or [], max(pages, key=pages.count)
    if theirs is None or pages.count(theirs) < needed:
        return AuditResult.DISPUTED
    values = {pair.get("key"): pair.get("value", "") for pair in mine}
    is_worse = any(
        _passes(values.get(pair.get("key"), "")) and not _passes(pair.get("value", ""))
        for pair in theirs
    )
    return AuditResult.DISPUTED if is_worse else AuditResult.OUTVOTED


def _passes(value: str) -> bool:
    data = b64decode(value)
    return matches_own_hash(data)
