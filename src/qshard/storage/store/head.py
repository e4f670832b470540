"""A log's entries in a bucket: one object, the *head*, which each new entry replaces, and a copy.

Entries under keys of their own would not do. Once an old one is dropped, a sleeping writer could
create it again, and take that for a commit.
"""

from typing import NamedTuple

from qshard import codec
from qshard.storage.envelope import DAMAGED, is_intact, unwrap_body, wrap
from qshard.storage.ledger import KEPT_ENTRIES, OTHER_IS_INTACT, UnavailableError
from qshard.storage.store.bucket import TRIES, Bucket

HEAD, COPY = "log/head", "log/head.copy"
CLOSED = b"closed"
"""The head of a deleted run. One that was removed could be created again by a late request."""
_LOST = b""
"""Stands for an entry that only a damaged head may have had. Its number is never used."""
_AFTER_ALL = 10**11
"""Where a log goes on whose numbers are all lost."""


class _Version(NamedTuple):
    """What the head or the copy held at one time."""

    entries: dict[int, bytes]
    etag: str | None = None
    is_closed: bool = False

    @property
    def newest(self) -> int:
        return max(self.entries, default=-1)

    @property
    def is_damaged(self) -> bool:
        return self.etag is not None and not (self.entries or self.is_closed)

    def precedes(self, number: int) -> bool:
        return not self.is_closed and self.newest == number - 1

    def followed_by(self, data: bytes) -> dict[int, bytes]:
        return dict([*self.entries.items(), (self.newest + 1, data)][-KEPT_ENTRIES:])


class Head:
    """The kept entries of the log under `folder`.

    A swap of the head commits an entry. The copy gets it next, before it is reported and before
    another follows it. So a damaged head can have had only one entry more than its copy.
    """

    def __init__(self, bucket: Bucket, folder: str) -> None:
        self._bucket, self._key, self._copy_key = bucket, f"{folder}/{HEAD}", f"{folder}/{COPY}"
        self.keys = self._key, self._copy_key
        self._head: _Version | None = None
        self._copy: _Version | None = None
        """As they were last seen, so that a writer need not read before each entry."""

    def read(self) -> dict[int, bytes]:
        """Read the entries in one request, unless something is wrong with the head."""
        return self._read_head().entries

    def read_both(self, reported: int = -1) -> tuple[dict[int, bytes], str | None]:
        """Read the entries, and say what is wrong with the copy of an intact head.

        An entry after `reported` that the copy has yet to get is left out, as a write that may
        still land. The next writer copies it, and is fenced by it.
        """
        head = self._read_after_copy()
        copy = self._copy
        if copy and copy.entries and head.entries.get(head.newest) and head.newest > reported:
            if copy.newest < head.newest - 1:  # The writer may have gone on in between.
                copy = self._copy = self._fetch(self._copy_key)
            if copy.entries and copy.newest == head.newest - 1:
                return copy.entries, None
        if head.newest > 0 and copy and not copy.entries and head.entries[head.newest] != _LOST:
            copy = self._copy = self._fetch(self._copy_key)  # The log may have begun in between.
            if not (copy.entries or copy.is_closed):
                fault = DAMAGED if copy.is_damaged else "is missing"
                where = self._bucket.locate(self._copy_key)
                return head.entries, f"{where} {fault}, but the head {OTHER_IS_INTACT}"
        return head.entries, None

    def append(self, number: int, data: bytes) -> bool:
        """Do as `Log.append`. Unless a swap succeeds, only the next read tells what it did."""
        head, failure = self._head, None
        if not (head and head.precedes(number)):
            head = self._read_head()
        for attempt in range(TRIES):
            if head.precedes(number):
                try:
                    written = self._is_copied(head) and self._swap(
                        self._key, head, head.followed_by(data)
                    )
                except UnavailableError as error:
                    written, failure = None, error
                head = self._head = written or self._read_head()
            if not head.precedes(number):
                is_ours = head.entries.get(number) == data
                if not is_ours and head.newest == number and head.entries[number] != _LOST:
                    self._is_copied(head)  # Or this writer would not be shown what has fenced it.
                return is_ours and self._is_copied(head, number)
            self._bucket.pause(attempt)
        raise failure or self._contended(self._key)

    def is_closed(self) -> bool:
        return self._fetch(self._key).is_closed

    def close(self) -> None:
        """Drop the entries, and shut out every writer for good."""
        for key in self.keys:
            self._bucket.put(key, CLOSED)

    def locate(self, number: int) -> str:
        return f"{self._bucket.locate(self._key)} (entry {number})"

    def _read_head(self) -> _Version:
        least = max(0, self._copy.newest if self._copy else 0)
        if (head := self._fetch(self._key)).newest < least:
            return self._read_after_copy()
        self._head = head
        return head

    def _read_after_copy(self) -> _Version:
        """Read the copy first, so that a head which is behind it is lost, damaged or restored."""
        copy = self._copy = self._fetch(self._copy_key)
        head = self._fetch(self._key)
        if head.is_closed or copy.is_closed:
            head = _Version({}, head.etag, is_closed=True)
        elif copy.entries and head.newest < copy.newest:
            is_marked = copy.entries[copy.newest] == _LOST
            head = _Version(copy.entries if is_marked else copy.followed_by(_LOST), head.etag)
        elif head.is_damaged or (copy.is_damaged and not head.entries):
            numbers = range(_AFTER_ALL, _AFTER_ALL + KEPT_ENTRIES)
            head = _Version(dict.fromkeys(numbers, _LOST), head.etag)
        self._head = head
        return head

    def _is_copied(self, head: _Version, number: int | None = None) -> bool:
        """Bring the copy up to `head`, and tell whether both have the same entry, or the newest.

        They differ if the head was damaged while its writer had yet to copy it. Whoever writes
        the copy first then decides whether that entry counts.
        """
        if not head.entries:
            return True
        number, failure = head.newest if number is None else number, None
        copy = self._copy or self._fetch(self._copy_key)
        for attempt in range(TRIES + 1):
            self._copy = copy
            if copy.is_closed or copy.newest >= number:
                return copy.entries.get(number) == head.entries[number]
            if attempt < TRIES:
                try:
                    written = self._swap(self._copy_key, copy, head.entries)
                except UnavailableError as error:
                    written, failure = None, error
                    self._bucket.pause(attempt)
                copy = written or self._fetch(self._copy_key)
        raise failure or self._contended(self._copy_key)

    def _swap(self, key: str, old: _Version, entries: dict[int, bytes]) -> _Version | None:
        etag = self._bucket.swap(key, wrap(key, codec.encode(entries)), old.etag, tries=1)
        return _Version(entries, etag) if etag else None

    def _fetch(self, key: str) -> _Version:
        other = self._copy_key if key == self._key else self._key
        if (stored := self._bucket.get_beside(key, other)) is None:
            return _Version({})
        if not is_intact(key, stored.data):
            return _Version({}, stored.etag, is_closed=stored.data == CLOSED)
        body = unwrap_body(self._bucket.locate(key), stored.data)
        return _Version(codec.decode(body, dict[int, bytes]), stored.etag)

    def _contended(self, key: str) -> UnavailableError:
        where = self._bucket.locate(key)
        return UnavailableError(f"cannot write {where}: the server keeps reporting a conflict")
