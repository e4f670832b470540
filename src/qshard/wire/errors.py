"""The ways in which a connection fails, beyond those of the operating system."""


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
