"""Requests to an S3 server, by boto3. Nothing else in qshard knows that library."""

import os
from functools import lru_cache
from http import HTTPStatus
from typing import Any

import boto3
from botocore.awsrequest import AWSHTTPConnectionPool, AWSHTTPSConnectionPool
from botocore.config import Config
from botocore.exceptions import (
    ClientError,
    NoCredentialsError,
    ParamValidationError,
    PartialCredentialsError,
    ProfileNotFound,
)

from qshard.fork_guard import no_fork
from qshard.storage.failures import RequestError, sort_failure

_CONNECTIONS = 32
_WRONG_SETTINGS = (
    NoCredentialsError,
    PartialCredentialsError,
    ProfileNotFound,
    ParamValidationError,
    ValueError,  # An endpoint that is no URL.
    RuntimeError,  # Credentials that were renewed, and have expired all the same.
)
_OF_CREDENTIALS = HTTPStatus.BAD_REQUEST, HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN
"""Amazon answers an expired token with the first."""


def send(timeout_s: float, method: str, request: dict[str, Any]) -> dict[str, Any]:
    """Make one request, and return its reply with the whole `Body`, or raise `RequestError`.

    The endpoint and the credentials are found as by every AWS tool. Only a request that was refused
    is repeated, once, since a client looks for credentials only when it is made.
    """
    try:
        return _send(timeout_s, method, request)
    except RequestError as error:
        if sort_failure(error) != "refused" or error.status not in _OF_CREDENTIALS:
            raise
    _client.cache_clear()
    return _send(timeout_s, method, request)


def _send(timeout_s: float, method: str, request: dict[str, Any]) -> dict[str, Any]:
    reply: dict[str, Any] = {}
    try:
        with no_fork:  # Threads that begin together then make one client.
            client = _client(os.getpid(), timeout_s)
        reply |= getattr(client, method)(**request)
        if "Body" in reply:
            reply["Body"] = reply["Body"].read()
        return reply
    except ClientError as error:
        said, status = error.response["Error"], error.response["ResponseMetadata"]["HTTPStatusCode"]
        message = said.get("Message") or f"status {status}"
        raise RequestError(message, status, said.get("Code", "")) from error
    except _WRONG_SETTINGS as error:
        raise RequestError(str(error), HTTPStatus.UNAUTHORIZED) from error
    except MemoryError:
        raise
    except Exception as error:  # botocore lets errors of TLS and of its parsers through.
        raise RequestError(str(error), HTTPStatus.OK if reply else 0) from error


@lru_cache(maxsize=4)
def _client(pid: int, timeout_s: float) -> Any:
    """Make a client for this process, since a forked child must not use its parent's sockets.

    It does not retry: after a lost reply, a repeated write is refused although it has landed.
    """
    settings = Config(
        connect_timeout=timeout_s,
        read_timeout=timeout_s,
        retries={"total_max_attempts": 1},
        max_pool_connections=_CONNECTIONS,
        request_checksum_calculation="when_required",  # All that is stored has its own.
        response_checksum_validation="when_required",
    )
    client = boto3.Session().client("s3", config=settings)
    client._endpoint.http_session._pool_classes_by_scheme.update(
        http=_sending_at_once(AWSHTTPConnectionPool), https=_sending_at_once(AWSHTTPSConnectionPool)
    )
    return client


def _sending_at_once(pool: Any) -> type:
    """Derive a pool whose connections hand a conditional write to the kernel in one piece.

    MinIO locks the key from the headers' arrival to the body's, for up to 30 s. A leader that was
    lost or frozen in between would keep its successor from reading the head.
    """

    class Connection(pool.ConnectionCls):  # type: ignore[misc]
        _parts: list[bytes] | None = None

        def request(self, method: str, url: str, body: Any, headers: Any, **more: Any) -> None:
            if "If-Match" in headers or "If-None-Match" in headers:
                self._parts = []
                headers = {name: value for name, value in headers.items() if name != "Expect"}
            try:
                super().request(method, url, body, headers, **more)
            finally:
                parts, self._parts = self._parts, None
            if parts:
                self.send(b"".join(parts))

        def send(self, data: bytes) -> None:
            if self._parts is None:
                super().send(data)
            else:
                self._parts.append(data)

    return type(pool.__name__, (pool,), {"ConnectionCls": Connection})
