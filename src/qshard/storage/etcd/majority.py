"""Answers that a majority of etcd's members give alike.

Raft replicates requests, not their results. Each member reads and compares in its own database,
which has no checksums, so one with a flipped bit answers wrongly and calls itself up to date.
"""

import time
from collections import defaultdict
from collections.abc import Hashable
from contextlib import suppress
from typing import Any

from qshard.storage.etcd.client import EtcdClient
from qshard.storage.etcd.voters import Voters
from qshard.storage.ledger import UnavailableError

_COMPARED_CHARACTERS = 24
"""Of a value in base64: all of a counter, and the hash that heads an entry or object."""


class Majority:
    """The calls of an `EtcdClient` to the keys. It must have one endpoint for each member."""

    def __init__(self, client: EtcdClient, voters: Voters) -> None:
        self.endpoints = client.endpoints
        self._client, self._voters = client, voters

    def call(self, method: str, request: dict[str, Any]) -> Any:
        """A write is never said to have succeeded. Its `failure` reads show what it did."""
        if all("request_range" in each for each in request.get("success", ())):
            return self._client.in_turn(_Vote(self._client, self._voters, method, request).ask)
        self._client.call(method, request)
        if "failure" not in request:
            return {}
        return {"responses": self.call(method, {"success": request["failure"]})["responses"]}

    def call_member(
        self, member: int, method: str, request: dict[str, Any], timeout_s: float
    ) -> Any:
        """This member's own copy of what the majority reads."""
        vote = _Vote(self._client, self._voters, method, request)
        revision = self._client.in_turn(vote.ask)["header"]["revision"]
        answer = self._client.call_member(member, method, vote.at(revision), timeout_s)
        if _identity(answer) != vote.outcome:
            raise UnavailableError(f"{self.endpoints[member]} differs from the other members")
        return answer


class _Vote:
    """One read. A majority includes a sound member, whose answer was true during the call."""

    def __init__(
        self, client: EtcdClient, voters: Voters, method: str, request: dict[str, Any]
    ) -> None:
        self.outcome: Hashable = None
        self._client, self._voters, self._method, self._request = client, voters, method, request
        self._needed = len(client.endpoints) // 2 + 1
        self._revisions: dict[int, int] = {}
        self._alike: defaultdict[Hashable, set[int]] = defaultdict(set)

    def ask(self, member: int, timeout_s: float) -> Any:
        """This member's answer if a majority has given it, and otherwise None."""
        answer = self._read(member, self._request, timeout_s)
        revision = self._revisions[member] = int(answer["header"]["revision"])
        alike = self._alike[identity := _identity(answer)]
        alike.add(member)
        # They may differ only by a write in between. A member whose database has turned back
        # names an old revision, at which all would agree, so a majority must be no further on.
        earlier = {other for other, its in self._revisions.items() if its <= revision}
        for other in earlier - alike if len(earlier) >= self._needed else ():
            if len(alike) < self._needed:
                with suppress(UnavailableError):
                    then = self._read(other, self.at(revision), timeout_s)
                    self._alike[_identity(then)].add(other)
        if len(alike) < self._needed:
            return None
        for other in self._revisions.keys() - alike:
            self._client.ask_last(other)
        self.outcome = identity
        return answer

    def at(self, revision: int) -> dict[str, Any]:
        if "success" not in self._request:
            return {**self._request, "revision": revision}
        spans = (each["request_range"] for each in self._request["success"])
        return {"success": [{"request_range": {**span, "revision": revision}} for span in spans]}

    def _read(self, member: int, request: dict[str, Any], timeout_s: float) -> Any:
        asked_at = time.monotonic()
        answer = self._client.call_member(member, self._method, request, timeout_s)
        self._voters.require(member, asked_at, timeout_s)
        return answer


def _identity(answer: Any) -> Hashable:
    ranges = [each["response_range"] for each in answer.get("responses", ())] or [answer]
    return tuple(
        (pair.get("key"), pair.get("value", "")[:_COMPARED_CHARACTERS])
        for each in ranges
        for pair in each.get("kvs", ())
    )
