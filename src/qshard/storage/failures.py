"""Sorts every failure of a disk or a bucket into one of five kinds.

A kind says what one access has met. Whether that lasts, and whether it is of one file, one machine
or the whole store, shows only by comparing accesses (docs/internals/store.md).
"""

import errno
from http import HTTPStatus
from typing import Literal, TypeAlias

FailureKind: TypeAlias = Literal["absent", "bad", "full", "refused", "unavailable"]
"""A disk reports "bad" data for a bad sector, but a network's file system for an outage too."""

_BY_ERRNO: dict[int | None, FailureKind] = {
    errno.ENOENT: "absent",
    **dict.fromkeys([errno.EIO, errno.EBADMSG, errno.EUCLEAN], "bad"),
    **dict.fromkeys([errno.ENOSPC, errno.EDQUOT], "full"),
    **dict.fromkeys([errno.EACCES, errno.EPERM], "refused"),
}
_BY_CODE: dict[str, FailureKind] = {
    "NoSuchKey": "absent",
    **dict.fromkeys(["XMinioStorageFull", "XMinioAdminBucketQuotaExceeded"], "full"),
    "QuotaExceeded": "full",
    **dict.fromkeys(["RequestTimeout", "IncompleteBody"], "unavailable"),
}
_PASSING = HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.CONFLICT, HTTPStatus.TOO_MANY_REQUESTS
_FILLED_MEANWHILE = "no space left on device", "disk quota exceeded"
"""MinIO has no code for a disk that fills during an upload, and passes these words on."""


class RequestError(OSError):
    """A request has failed. Without a `status` no reply came, and it may still take effect."""

    def __init__(self, message: str, status: int = 0, code: str = "") -> None:
        super().__init__(message)
        self.status, self.code = status, code


def sort_failure(error: BaseException | None) -> FailureKind:
    """Find the kind of an error, or of the one that has caused it."""
    while error is not None and not isinstance(error, OSError):
        error = error.__cause__
    if not isinstance(error, RequestError):
        return _BY_ERRNO.get(error.errno if error else None, "unavailable")
    if error.code in _BY_CODE:
        return _BY_CODE[error.code]
    if any(words in str(error).lower() for words in _FILLED_MEANWHILE):
        return "full"
    is_callers = error.status // 100 in (3, 4) or error.status == HTTPStatus.NOT_IMPLEMENTED
    return "refused" if is_callers and error.status not in _PASSING else "unavailable"
