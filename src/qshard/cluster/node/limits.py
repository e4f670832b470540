"""Tells a failure that a limit or a permission causes, and that would recur, from a passing one."""

import errno
import resource
from collections.abc import Iterator
from contextlib import contextmanager

from qshard.errors import RefusedError
from qshard.storage.ledger import UnavailableError

_MEMORY_LIMITS = (
    (resource.RLIMIT_AS, "address space", "ulimit -v"),
    (resource.RLIMIT_DATA, "data", "ulimit -d"),
)
_LOADER_WORDS = "failed to map segment", "cannot map zero-fill pages"
_UNUSABLE_PATH = (errno.EACCES, errno.EROFS, errno.ENOTDIR, errno.ENAMETOOLONG, errno.ELOOP)


class ForkError(OSError):
    """The kernel would not make another process."""


class KilledForkerError(Exception):
    """A process that was to fork others has died first. That is a crash like any other."""


def lasting_cause(error: BaseException) -> str | None:
    """What must be changed before another attempt of this process can succeed, if anything."""
    return next(filter(None, map(_cause_of, _chain(error))), None)


@contextmanager
def limits_as_refusals() -> Iterator[None]:
    """A write to the ledger that meets a limit of this process is not worth repeating."""
    try:
        yield
    except UnavailableError as error:
        if limit := exceeded_limit(error.__cause__ or error):
            raise RefusedError(f"refused: {error}. {limit}") from error
        raise


def _chain(error: BaseException | None) -> Iterator[BaseException]:
    while error is not None:
        yield error
        error = error.__cause__


def _cause_of(error: BaseException) -> str | None:
    if isinstance(error, OSError) and error.errno in _UNUSABLE_PATH and error.filename:
        return "Make that folder writable, or choose another"
    return exceeded_limit(error)


def exceeded_limit(error: BaseException) -> str | None:
    """The limit of this process that has caused the error, and how to raise it."""
    number = error.errno if isinstance(error, OSError) else None
    if number == errno.EMFILE:
        return f"The limit of open files is {_limit(resource.RLIMIT_NOFILE)}. Raise it (ulimit -n)"
    if number == errno.EFBIG:
        size = _limit(resource.RLIMIT_FSIZE)
        if size is None:
            return "The file system does not take files of this size"
        return f"The limit on a file's size is {size:,} bytes. Raise it (ulimit -f)"
    if number == errno.ENOMEM or isinstance(error, MemoryError) or _is_unmapped_library(error):
        return memory_limit()
    # Python has no class for a thread that could not be started.
    if isinstance(error, ForkError) or str(error) == "can't start new thread":
        tasks = "Raise the limit of processes and threads (ulimit -u, or the cgroup's pids.max)"
        return ". ".join(filter(None, [tasks, memory_limit()]))
    return None


def _is_unmapped_library(error: BaseException | None) -> bool:
    """Tell whether the dynamic loader found no room for a library. It gives no error number."""
    return error is not None and (
        any(words in str(error) for words in _LOADER_WORDS)
        or _is_unmapped_library(error.__context__)
    )


def memory_limit() -> str | None:
    """Describe this process's limit on memory, if it has one, and how to raise it."""
    for kind, what, command in _MEMORY_LIMITS:
        if (size := _limit(kind)) is not None:
            return f"A process's {what} is limited to {size / 2**30:,.2f} GiB. Raise it ({command})"
    return None


def _limit(kind: int) -> int | None:
    soft, _ = resource.getrlimit(kind)
    return None if soft == resource.RLIM_INFINITY else soft
