"""Keeps the heap of a long-lived process from filling with the holes of large messages."""

import ctypes

_M_MMAP_THRESHOLD = -3
_LARGE_BYTES = 1 << 20


def map_large_buffers() -> None:
    """Give each large buffer pages of its own, which go back to the system when it is freed.

    By default glibc stops doing so once it has freed one. Plans and integrals then lie between
    small blocks that stay, and ever more of their room is too broken up to be used again.
    """
    ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, _LARGE_BYTES)
