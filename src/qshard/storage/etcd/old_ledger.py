"""A ledger that no etcd serves any more, read from its members' copies and compared key by key.

etcd's database has no checksums. Taking one copy as it is would pass its flipped bits on to every
member of the ledger that imports it.
"""

from base64 import b64encode
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import cache
from typing import Any, NamedTuple

import xxhash
from msgspec import Struct, field

from qshard.errors import InputError
from qshard.storage.etcd.generation_record import RECORD_KEY
from qshard.storage.etcd.ledger import (
    OWN_PREFIX,
    EtcdLog,
    count_of,
    is_intact_key,
    keys_under,
    own_entries,
    place_of,
    run_name_in,
)
from qshard.storage.ledger import (
    KEPT_ENTRIES,
    NESTED,
    NOWHERE,
    DamagedError,
    HighWaterMark,
    UnavailableError,
)
from qshard.storage.names import RunName

_COUNTERS = f"{OWN_PREFIX}/next/".encode()


class Fingerprint(NamedTuple):
    """The size and hash of a key's value."""

    size: int
    hash: int


def fingerprint_of(value: bytes | memoryview) -> Fingerprint:
    return Fingerprint(len(value), xxhash.xxh3_64_intdigest(value))


class Listing(Struct, frozen=True):
    """What one member's copy holds, without the values."""

    folder: str
    high_water: HighWaterMark = field(name="position")
    applied_index: int
    """How far its database had got. All of that was committed."""
    is_echo: bool
    """Its database came from another member, and was never found like the others'."""
    keys: dict[bytes, Fingerprint]
    revision: int = 0
    """etcd's number of the last write that it holds."""
    short_log: HighWaterMark | None = None
    """The end of its log, if that is before `applied_index`."""
    refusal: str = ""
    """Why etcd did not apply the end of its log, if it did not."""

    def is_refuted_by(self, other: "Listing") -> bool:
        """Whether it claims entries beyond its log, and `other` holds more with no more entries."""
        if not self.short_log or other.short_log or other.high_water[1] > self.applied_index:
            return False
        return (other.revision, self.applied_index) > (self.revision, other.high_water[1])


class LedgerCopy(NamedTuple):
    """One member's copy, which may be on another machine."""

    listing: Listing
    values: Callable[[list[bytes]], list[bytes]]


class StoredKeys:
    """A read-only ledger in which each key's value comes from a chosen copy."""

    endpoints: tuple[str, ...] = ()

    def __init__(self, holders: Mapping[bytes, LedgerCopy]) -> None:
        self._holders = holders
        self._keys = sorted(holders)

    def between(self, start: bytes, stop: bytes) -> list[bytes]:
        return self._keys[bisect_left(self._keys, start) : bisect_left(self._keys, stop)]

    def fingerprint(self, key: bytes) -> Fingerprint | None:
        holder = self._holders.get(key)
        return holder.listing.keys[key] if holder else None

    def value(self, key: bytes) -> bytes:
        return self._holders[key].values([key])[0]

    def lists(self, name: str) -> bool:
        """Tell whether it has the counter by which a ledger lists this name."""
        return _COUNTERS + f"runs/{name}".encode() in self._holders

    def run_log(self, name: str) -> EtcdLog:
        return EtcdLog(self, OWN_PREFIX, f"runs/{name}")

    def cluster_log(self, name: str) -> EtcdLog:
        return EtcdLog(self, OWN_PREFIX, f"cluster/{name}")

    def call(self, method: str, request: dict[str, Any]) -> Any:
        """Answer a read as etcd's gateway would."""
        if method == "kv/range":
            return self._range(request)
        ranges = (self._range(operation["request_range"]) for operation in request["success"])
        return {"responses": [{"response_range": found} for found in ranges]}

    def call_member(
        self, member: int, method: str, request: dict[str, Any], timeout_s: float
    ) -> Any:
        raise UnavailableError("stored keys have no members to ask")

    def _range(self, span: dict[str, Any]) -> Any:
        keys = self.between(span["key"], span.get("range_end", span["key"] + b"\0"))
        pairs = ((key, self.value(key)) for key in keys[: span.get("limit")])
        return {"kvs": [{"key": b64encode(key), "value": b64encode(value)} for key, value in pairs]}


class OldLedger:
    """The copies of one generation, of which some may lag, be damaged or be missing.

    A value is read from the first of `copies` that has it.
    """

    def __init__(self, copies: Sequence[LedgerCopy], members: int) -> None:
        self._members = members
        self._listings = listings = [copy.listing for copy in copies]
        believed = (listing for listing in listings if not self._is_refuted(listing))
        self._committed = max(listing.applied_index for listing in believed)
        self._ranked = sorted(copies, key=self._rank, reverse=True)
        self.folder = self._ranked[0].listing.folder
        claims = self._ranked[0].listing, *filter(self._is_refuted, listings)
        self.high_water = max(listing.high_water for listing in claims)
        """The newest copy's folder, and how far that copy goes or an older one claims to go."""
        ends = (listing.short_log or listing.high_water for listing in listings)
        self.proven = min(self.high_water, max(ends))
        """How much of `high_water` is sure. An applied index has no checksum."""
        self.disputed: list[bytes] = []
        """The keys whose values differ, where neither a majority nor a hash shows the right one."""
        self.unmended: list[bytes] = []
        """The runs' keys that some copy lacks or has otherwise, and that no copy has intact."""
        self._alone = [StoredKeys(dict.fromkeys(copy.listing.keys, copy)) for copy in self._ranked]
        self._given = [self._alone[self._ranked.index(copy)] for copy in copies]
        self._keys_of_name: defaultdict[str, list[bytes]] = defaultdict(list)
        self._deleted_under = cache(self._find_deleted)
        holders, open_counters = {}, []
        for key in {key for copy in copies for key in copy.listing.keys}:
            self._keys_of_name[name := run_name_in(key)].append(key)
            chosen = None
            if self._is_unanimous(key):
                chosen = copies[0].listing.keys[key]
            elif name and not self._knowing(name):
                continue
            elif key.startswith(_COUNTERS):
                open_counters.append(key)
            else:
                chosen = self._choose(key)
            if chosen:
                holders[key] = next(copy for copy in copies if copy.listing.keys.get(key) == chosen)
        self.agreed = StoredKeys(_as_whole_logs(holders, open_counters))
        """The ledger as it last stood, with each copy's damage mended from the others."""

    def get(self, key: bytes) -> bytes | None:
        """The agreed value of a key, if it has one."""
        return self.agreed.value(key) if self.agreed.fingerprint(key) else None

    def names(self) -> list[str]:
        """Every name that a run has had in any copy."""
        return sorted(filter(None, self._keys_of_name))

    def dissenters(self, name: str) -> list[StoredKeys]:
        """The copies that hold something else under this name than was agreed, newest first."""
        return [copy for copy in self._knowing(name) if not self._agrees(copy, name)]

    def distinct_copies(self, name: str) -> list[StoredKeys]:
        """List the copies, but only the first of those that hold the same under this name."""
        distinct: dict[tuple[Fingerprint | None, ...], StoredKeys] = {}
        for copy in self._given:
            distinct.setdefault(tuple(map(copy.fingerprint, self._keys_of_name[name])), copy)
        return [*distinct.values()]

    def has_majority(self, name: str) -> bool:
        """Whether a majority of the members hold each of this name's keys as it was agreed."""
        keys = self._keys_of_name.get(name, ())
        return all(self._is_majority(key, self.agreed.fingerprint(key)) for key in keys)

    def _knowing(self, name: str) -> list[StoredKeys]:
        """The copies that have a name's counter and entries. A damaged key gives only one."""
        log = f"{OWN_PREFIX}/runs/{name}/log"
        listing = (copy for copy in self._alone if copy.lists(name))
        return [copy for copy in listing if copy.between(*keys_under(log).values())]

    def _agrees(self, copy: StoredKeys, name: str) -> bool:
        keys = self._keys_of_name.get(name, ())
        return all(copy.fingerprint(key) == self.agreed.fingerprint(key) for key in keys)

    def _rank(self, copy: LedgerCopy) -> tuple[bool, HighWaterMark]:
        """A database may have applied more than is left of any log."""
        if self._is_refuted(copy.listing):
            return False, NOWHERE
        return copy.listing.high_water[1] >= self._committed, copy.listing.high_water

    def _is_refuted(self, listing: Listing) -> bool:
        return any(map(listing.is_refuted_by, self._listings))

    def _is_unanimous(self, key: bytes) -> bool:
        return len({copy.fingerprint(key) for copy in self._alone}) == 1

    def _choose(self, key: bytes) -> Fingerprint | None:
        """Choose the majority's value if it is intact, and otherwise any that is.

        A key that the newest copies lack may have been deleted, or be hidden by damage. It counts
        as deleted if they are a majority, or if any copy shows that its run was deleted.
        """
        found = [copy.fingerprint(key) for copy in self._alone]
        newest = [value for place, value in enumerate(found) if self._is_newest(place)]
        is_outvoted = 2 * newest.count(None) > self._members and self._is_majority(key, None)
        if is_outvoted or not (any(newest) or self._may_be_hidden(key)):
            return None
        majority = [value for value in found if value and self._is_majority(key, value)]
        candidates = [value for value in dict.fromkeys([*majority, *found]) if value]
        if key.startswith(OWN_PREFIX.encode()):  # No entry or object ever gets a second value.
            candidates.sort(key=found.count, reverse=True)
        for value in candidates:
            if is_intact_key(self._alone[found.index(value)], key):
                return value
        if run_name_in(key):
            self.unmended.append(key)
        if not majority and None in newest:  # The key itself may be what is damaged.
            return None
        is_read = key == RECORD_KEY or key.startswith(OWN_PREFIX.encode())  # Others only mark.
        if is_read and not majority and len(candidates) > 1:
            self.disputed.append(key)
        return candidates[0]

    def _may_be_hidden(self, key: bytes) -> bool:
        """Tell whether a key holds an entry or an object, and is of no run that was deleted."""
        if not (place := place_of(key)):
            return False
        identity = "".join(place.log.split("/")[2:]).removeprefix(NESTED)
        is_of_run = bool(identity) or place.kind == "objects"
        return not (is_of_run and identity in self._deleted_under(run_name_in(key)))

    def _find_deleted(self, name: str) -> set[str]:
        deleted: set[str] = set()
        for copy in self._alone:
            with suppress(DamagedError, InputError):
                deleted.update(RunName(copy.run_log(name)).read().deleted)
        return deleted

    def _is_majority(self, key: bytes, value: Fingerprint | None) -> bool:
        """Whether most members hold this value, a newest among them.

        An echo repeats any damage of its source, so it counts only if all members agree.
        """
        places = [place for place, copy in enumerate(self._alone) if copy.fingerprint(key) == value]
        own = sum(not self._ranked[place].listing.is_echo for place in places)
        is_most = 2 * own > self._members or len(places) >= self._members
        return is_most and any(map(self._is_newest, places))

    def _is_newest(self, place: int) -> bool:
        return self._rank(self._ranked[place]) == self._rank(self._ranked[0])


def _as_whole_logs(
    holders: dict[bytes, LedgerCopy], open_counters: list[bytes]
) -> dict[bytes, LedgerCopy]:
    """Trim each log to its last entries, and give it a counter that is beyond them.

    Its entries may come from several copies, and a counter has no hash to be judged by.
    """
    chosen, kept, values = StoredKeys(holders), dict(holders), {}
    for counter in *open_counters, *(key for key in holders if key.startswith(_COUNTERS)):
        log = counter.replace(b"/next/", b"/", 1) + b"/log"
        entries = [key for key in chosen.between(log + b"/", log + b"0") if key[-12:].isdigit()]
        strays = [key for key in entries if _is_stray(key, entries, counter, holders[key], chosen)]
        entries = [key for key in entries if key not in strays]
        for dropped in *strays, *entries[:-KEPT_ENTRIES]:
            del kept[dropped]
        if entries:
            agreed = _count_in(holders[counter], counter) if counter in holders else 0
            values[counter] = b"%d" % max(agreed, int(entries[-1][-12:]) + 1)
    keys = {key: fingerprint_of(value) for key, value in values.items()}
    copy = LedgerCopy(
        Listing("", NOWHERE, 0, False, keys), lambda keys: [*map(values.__getitem__, keys)]
    )
    return kept | dict.fromkeys(keys, copy)


def _is_stray(
    key: bytes, log: list[bytes], counter: bytes, holder: LedgerCopy, chosen: StoredKeys
) -> bool:
    """Tell whether damage has put a key into its log, as the copy that holds it shows."""
    held = {int(entry[-12:]): entry for entry in log if entry in holder.listing.keys}
    own = own_entries(held, _count_in(holder, counter), lambda n: is_intact_key(chosen, held[n]))
    return int(key[-12:]) not in own


def _count_in(copy: LedgerCopy, counter: bytes) -> int:
    return count_of(copy.values([counter])[0]) if counter in copy.listing.keys else 0
