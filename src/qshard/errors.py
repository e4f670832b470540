"""The failures that qshard reports, each with its exit code."""

from typing import Any


class QshardError(Exception):
    """A failure whose message is meant for the user."""

    exit_code = 1

    def __reduce__(self) -> tuple[Any, ...]:
        """A subclass's constructor may take other arguments than the `args` that it keeps."""
        return _restored, (type(self), self.args), vars(self)


def _restored(kind: type[QshardError], args: tuple[object, ...]) -> QshardError:
    return kind.__new__(kind, *args)


class InputError(QshardError, ValueError):
    """A file, option or argument is wrong. Retrying cannot help."""

    exit_code = 2


class RefusedError(QshardError):
    """There are too few ranks or too little memory. The message gives the numbers."""

    exit_code = 3

    @property
    def is_for_memory(self) -> bool:
        """Whether memory is what is lacking."""
        return "not enough memory" in str(self)


class AttemptError(QshardError):
    """One attempt at a step failed, and another may succeed.

    `suspects` are the ranks on whose machines or links the fault may lie.
    """

    def __init__(self, message: str, suspects: tuple[int, ...] = ()) -> None:
        super().__init__(message)
        self.suspects = suspects


class CorruptionError(AttemptError):
    """A checksum, digest or invariant of the state did not hold."""
