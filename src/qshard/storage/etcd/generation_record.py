"""The record in which the cluster's own etcd says how far it has imported earlier generations.

A generation is one etcd cluster. Its name has at most 16 ASCII characters, and each has a Raft log
of its own, so two high-water marks can be compared only within one generation.
"""

from __future__ import annotations

from base64 import b64decode
from collections.abc import Callable, Mapping
from functools import partial
from typing import TYPE_CHECKING, Any

import msgspec
import xxhash
from msgspec import Struct, field
from msgspec.structs import replace

from qshard.storage.ledger import NOWHERE, HighWaterMark, UnavailableError

if TYPE_CHECKING:  # Most coordinators need no HTTP client.
    from qshard.storage.etcd.client import EtcdClient

RECORD_KEY = b"/generation"
"""Written once the first import is complete. Until then the generation serves nobody."""
COPIER_KEY = b"/copying"
"""Holds a random token of the copy that is under way. Only that copy's writes take effect."""
FORMER_LEDGER = "ledger "
"""With a ledger's identity, it names all its generations of release 0.3.0, which shared one log."""
CLAIMED = "claimed "
"""With a generation's name: how far an imported database said it went, if no log went as far."""
UNREAD = "unread "

_HEAD_BYTES = 20
"""As before the ledger's values: a hash, and the number of parts."""


class UnfinishedImportError(UnavailableError):
    """etcd holds half a copy of an old ledger, so its generation must never serve."""

    def __init__(self) -> None:
        super().__init__("the copying of the old ledger was interrupted")


class GenerationRecord(Struct, frozen=True):
    """What a generation holds of other generations, by their names."""

    generation: str = field(name="generation")
    """The name of the generation that keeps this record."""
    imported: dict[str, HighWaterMark] = field(name="imported", default_factory=dict)
    """The high-water mark up to which each other generation has been imported."""
    owner: str = field(name="owner", default="")
    """Marks this ledger's shard files. It is drawn anew when the ledger goes on from copies."""
    has_former_mark: bool = field(name="has_former_mark", default=False)
    """Whether it also owns the shard files that 0.3.0 marked, as it comes from original files."""
    incomplete: tuple[str, ...] = field(name="incomplete", default=())
    """The imported generations of which something could not be read. Their folders are kept."""

    def covers(
        self, generation: str, high_water: HighWaterMark, own_high_water: HighWaterMark = NOWHERE
    ) -> bool:
        """Whether the ledger, at its own mark, holds all that `generation` had at `high_water`."""
        if generation == self.generation:
            return high_water <= own_high_water
        return high_water <= self.imported.get(generation, NOWHERE)

    def holds_files(
        self, generation: str, high_water: HighWaterMark, proven: HighWaterMark
    ) -> bool:
        """Whether files at `high_water`, whose log bears out `proven`, need no import."""
        is_claimed = self.covers(generation, proven) and self.covers(
            CLAIMED + generation, high_water
        )
        return is_claimed or self.covers(generation, high_water, own_high_water=high_water)

    def covers_former(self, ledger: str | None, high_water: HighWaterMark) -> bool:
        """`covers`, for a mark that release 0.3.0 recorded. None stands for any ledger."""
        if ledger is not None:
            return self.covers(FORMER_LEDGER + ledger, high_water)
        former = (end for name, end in self.imported.items() if name.startswith(FORMER_LEDGER))
        return high_water <= max(former, default=NOWHERE)

    def extended(self, imported: Mapping[str, HighWaterMark]) -> GenerationRecord:
        """Add the high-water marks that are further on, and that are about other generations."""
        of_others = (name for name in imported if self.generation not in name.split(" "))
        further = {
            name: imported[name] for name in of_others if not self.covers(name, imported[name])
        }
        return replace(self, imported=self.imported | further)

    def lacking(self, *generations: str) -> GenerationRecord:
        """Add these generations to the `incomplete` ones."""
        others = {*self.incomplete, *generations} - {self.generation}
        return replace(self, incomplete=tuple(sorted(others)))


def unread_name(generation: str, address: str) -> str:
    """Name the entry of `imported` that says: the member at this address gave no copy."""
    return f"{UNREAD}{generation} {address}"


def read_record(client: EtcdClient) -> GenerationRecord | None:
    """Read the record from any up-to-date member. None until the generation serves."""
    record: GenerationRecord | None = client.in_turn(partial(_ask, client))[0]
    return record


def member_record(client: EtcdClient, member: int, timeout_s: float) -> GenerationRecord | None:
    """`read_record`, with one try at one member."""
    return _ask(client, member, timeout_s)[0]


def update_record(
    client: EtcdClient, change: Callable[[GenerationRecord | None], GenerationRecord], gate: bytes
) -> GenerationRecord:
    """Store what `change` makes of the record. It is called again if another writer was first.

    The same transaction gives the key `gate` the generation's name. Half a copy gets no record.
    """
    while True:
        record, revision = client.in_turn(partial(_ask, client))
        if (changed := change(record)) == record:
            return changed
        is_as_read = {"key": RECORD_KEY, "target": "MOD", "mod_revision": revision}
        values = {RECORD_KEY: _with_head(msgspec.json.encode(changed))}
        values[gate] = changed.generation.encode()
        puts = [{"request_put": {"key": key, "value": value}} for key, value in values.items()]
        copier = {"key": COPIER_KEY}
        compare = [is_as_read] if record else [is_as_read, is_absent(copier)]
        request = {"compare": compare, "success": puts, "failure": [{"request_range": copier}]}
        outcome = client.call("kv/txn", request)["responses"][0]
        if not record and "kvs" in outcome.get("response_range", ()):
            raise UnfinishedImportError


def is_absent(span: dict[str, bytes]) -> dict[str, Any]:
    """Make a transaction's condition that etcd has no key in this span."""
    return {**span, "target": "VERSION", "result": "EQUAL", "version": 0}


def decode_record(value: bytes) -> GenerationRecord:
    """The record in a value of `RECORD_KEY`. Raises `UnavailableError` if that is damaged."""
    if value != _with_head(value[_HEAD_BYTES:]):
        raise UnavailableError("the record of etcd's generations is damaged")
    return msgspec.json.decode(value[_HEAD_BYTES:], type=GenerationRecord)


def _ask(client: EtcdClient, member: int, timeout_s: float) -> tuple[GenerationRecord | None, int]:
    """The record, and the revision at which it was written."""
    answer = client.call_member(member, "kv/range", {"key": RECORD_KEY}, timeout_s)
    for pair in answer.get("kvs", ()):
        return decode_record(b64decode(pair.get("value", ""))), int(pair.get("mod_revision", 0))
    return None, 0


def _with_head(text: bytes) -> bytes:
    return xxhash.xxh3_128_digest(text) + (1).to_bytes(4, "little") + text
