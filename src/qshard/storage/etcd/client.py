"""A client of etcd's JSON gateway, with deadlines and failover."""

import ssl
import threading
import time
from collections.abc import Callable, Sequence
from http.client import HTTPException, HTTPSConnection
from typing import Any
from urllib.parse import urlsplit

import msgspec

from qshard.storage.ledger import UnavailableError

_FIRST_PATIENCE_S = 1.5
"""A request that etcd's leader took to its grave hangs for 7 s, but an election takes about 1."""
_PAUSE_S = 0.1
_FINAL_STATUSES = (400, 401, 403, 404)
_FROM_LEARNER = "rpc not supported for learner"
"""From etcd 3.6 this comes with a final status, though any voter would answer."""
_NO_GATEWAY = "404 page not found"
"""Go's answer to a path that has no handler."""
_OVER_QUOTA = "database space exceeded"


class EtcdClient:
    """A client of etcd for any number of threads.

    It asks members in one order until one of them fails.
    """

    def __init__(self, endpoints: Sequence[str], tls: ssl.SSLContext, timeout_s: float) -> None:
        self.endpoints = tuple(endpoints)
        self._tls = tls
        self._timeout_s = timeout_s
        self._order = list(range(len(endpoints)))
        self._idle: list[list[HTTPSConnection]] = [[] for _ in endpoints]
        self._lock = threading.Lock()
        self._closed = threading.Event()

    def call(self, method: str, request: dict[str, Any]) -> Any:
        """Try members in turn until one answers, so the request must be safe to repeat.

        Bytes go out as base64. In the answer, bytes and 64-bit integers are strings, and
        fields that are zero, false or empty are absent.
        """
        return self.in_turn(
            lambda member, limit_s: self.call_member(member, method, request, limit_s)
        )

    def in_turn(self, ask: Callable[[int, float], Any]) -> Any:
        """Call `ask` with each member and a timeout, until it returns something other than None."""
        deadline = time.monotonic() + self._timeout_s
        patience_s, failures = _FIRST_PATIENCE_S, {}
        waiting = self._order.copy()
        while (left_s := deadline - time.monotonic()) > 0 and not self._closed.is_set():
            member = waiting.pop(0)
            try:
                if (answer := ask(member, min(patience_s, left_s))) is not None:
                    return answer
                failures[member] = f"{self.endpoints[member]}: too few others answer as it does"
            except RejectedError:
                raise
            except UnavailableError as error:
                failures[member] = str(error)
                self.ask_last(member)
                if isinstance(error.__cause__, TimeoutError):
                    patience_s *= 1.3
            if not waiting:
                self._closed.wait(_PAUSE_S)
                waiting = self._order.copy()
        raise UnavailableError(
            f"etcd gave no answer in {self._timeout_s:g} s, and needs a majority of its members. "
            + "; ".join(failures.values())
        )

    def call_member(
        self, member: int, method: str, request: dict[str, Any], timeout_s: float
    ) -> Any:
        """One try at one member."""
        endpoint = self.endpoints[member]
        try:
            connection = self._connection(member, timeout_s)
        except (HTTPException, ValueError) as error:
            raise UnavailableError(f"{endpoint!r} is no address: {error}") from error
        try:
            connection.request("POST", f"/v3/{method}", msgspec.json.encode(request))
            response = connection.getresponse()
            body = response.read()
            answer = msgspec.json.decode(body) if response.status == 200 else None
        except (OSError, HTTPException, UnicodeError, msgspec.DecodeError) as error:
            connection.close()
            self._drop_idle(member)
            raise UnavailableError(f"{endpoint}: {error}") from error
        with self._lock:
            self._idle[member].append(connection)
        if answer is None:
            text = body[:300].decode(errors="replace").strip()
            if _OVER_QUOTA in text:
                raise RejectedError(
                    f"etcd's database at {endpoint} is full ({_OVER_QUOTA}). "
                    "qshard's own etcd frees old values by itself. The administrator of a site's "
                    "must raise --quota-backend-bytes, or compact and defragment it, and then "
                    "run etcdctl alarm disarm"
                )
            if _NO_GATEWAY in text:
                text += (
                    ". This etcd serves no JSON gateway at /v3/, which qshard needs. Its "
                    "administrator must set enable-grpc-gateway to true, which in a configuration "
                    "file of etcd 3.4 is not the default"
                )
            is_final = response.status in _FINAL_STATUSES and _FROM_LEARNER not in text
            raise (RejectedError if is_final else UnavailableError)(f"{endpoint}: {text}")
        return answer

    def ask_last(self, member: int) -> None:
        self._order = sorted(self._order, key=lambda each: each == member)

    def close(self) -> None:
        """Calls in other threads give up after their present try."""
        self._closed.set()
        for member in range(len(self.endpoints)):
            self._drop_idle(member)

    def _connection(self, member: int, timeout_s: float) -> HTTPSConnection:
        with self._lock:
            if self._idle[member]:
                connection = self._idle[member].pop()
            else:
                address = urlsplit(self.endpoints[member]).netloc
                connection = HTTPSConnection(address, context=self._tls)
        connection.timeout = timeout_s
        if connection.sock:
            connection.sock.settimeout(timeout_s)
        return connection

    def _drop_idle(self, member: int) -> None:
        with self._lock:
            while self._idle[member]:
                self._idle[member].pop().close()


class RejectedError(UnavailableError):
    """etcd understood the request and said no. Another member would say the same."""
