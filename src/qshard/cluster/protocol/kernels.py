"""The messages by which compiled kernels pass from one machine to another."""

from msgspec import Struct

from qshard.cluster.protocol.orders import Endpoint
from qshard.numerics.code_files import CodeSet

HURRY = b"!"
"""From an agent to a fork server that is loading: a job waits, so leave out the large kernels."""


class KernelRequest(Struct, frozen=True, tag=True):
    """The request of a machine that lacks compiled kernels.

    The leader names peers, and those send files.
    """

    fingerprint: str


class KernelHolders(Struct, frozen=True, tag=True):
    """Where a few machines listen that have those kernels."""

    endpoints: tuple[Endpoint, ...]


class KernelFile(Struct, frozen=True, tag=True):
    """One file of the cache of compiled code."""

    name: str
    code: bytes
    digest: bytes


class KernelsSent(Struct, frozen=True, tag=True):
    """No more files follow."""


class KernelsLoaded(Struct, frozen=True, tag=True):
    """The fork server's word to its agent that other machines may be given these files."""

    files: CodeSet
