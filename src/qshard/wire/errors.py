"""The ways in which a connection fails, beyond those of the operating system."""

import inspect
from traceback import walk_tb
from types import FrameType


class WireError(ConnectionError):
    """The other end closed, or sent something damaged. The connection is of no further use."""


class SilenceError(TimeoutError):
    """Nothing came in time. A signal's handler may raise a plain `TimeoutError` in any wait."""


class AuthenticationError(WireError):
    """The other end has another secret, or serves another purpose."""

    def __init__(
        self,
        message: str = "the other end has another secret. "
        "Use the same cluster file and the same release everywhere",
    ) -> None:
        super().__init__(message)


def is_from_signal_handler(error: OSError) -> bool:
    """Tell whether the user's handler raised the error, which then says nothing of the line."""
    is_time_limit = isinstance(error, TimeoutError) and not isinstance(error, SilenceError)
    return is_time_limit or any(_is_handler(frame) for frame, _ in walk_tb(error.__traceback__))


def _is_handler(frame: FrameType) -> bool:
    """Recognise a signal's handler by the frame that it interrupted, which is its argument."""
    names, starred, _, values = inspect.getargvalues(frame)
    arguments = *map(values.get, names), *values.get(starred or "", ())
    return frame.f_back is not None and any(each is frame.f_back for each in arguments)
