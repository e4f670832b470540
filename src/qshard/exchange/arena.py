"""Vectors in shared memory, so that the ranks of a machine can swap blocks with no buffer.

Shared memory gets no huge pages by default, and passes over the state need them. MADV_COLLAPSE
(Linux 6.1) forces them whatever the system's setting.
"""

import ctypes
import mmap
import os
import resource
from collections.abc import Sequence
from functools import cache

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.numa import HUGE_PAGE_BYTES
from qshard.memory_file import open_memory_file
from qshard.state.ownership import Ownership

_PIECE_DOUBLES = 1 << 24
_MAP_FIXED = 0x10
_MADV_COLLAPSE = 25
_TRIES = 3  # it fails while the kernel holds one of the small pages
_libc = ctypes.CDLL(None, use_errno=True)
_libc.mmap.argtypes, _libc.mmap.restype = [ctypes.c_long] * 6, ctypes.c_long
_libc.madvise.argtypes = [ctypes.c_long] * 3


class Arena:
    """`count` vectors for each of the `ranks` of a machine, in one memory file.

    Every rank maps all of it, but only its own part stays resident.
    """

    def __init__(
        self, descriptor: int, ownership: Ownership, count: int, rank: int, ranks: Ints
    ) -> None:
        lengths = np.zeros(ownership.ranks, np.int64)
        lengths[ranks] = [ownership.doubles_of(each) for each in ranks.tolist()]
        lengths += -lengths % (HUGE_PAGE_BYTES // 8)
        starts = count * (np.cumsum(lengths) - lengths)
        whole = _map(descriptor, 8 * count * int(lengths.sum()))
        own = whole[starts[rank] :][: count * lengths[rank]]
        self.pieces_backed = 0
        self._pieces = iter(np.split(own, range(_PIECE_DOUBLES, len(own), _PIECE_DOUBLES)))
        self._ownership = ownership
        self.vectors = [row[: ownership.doubles_of(rank)] for row in own.reshape(count, -1)]
        self._addresses = (
            (whole.ctypes.data >> 3) + starts[:, None] + np.outer(lengths, range(count))
        )

    def back(self, tickets: Ints, thread: int, is_stale: bool) -> None:
        """Give the vectors zeroed memory, a piece at a time. For `Team.run`."""
        for piece in self._pieces:
            _make_resident(piece)
            if is_stale:
                piece.fill(0.0)
            self.pieces_backed += 1

    def addresses_of(self, vectors: Sequence[Floats], ownership: Ownership) -> Ints | None:
        """A row for each rank, if these vectors are the arena's. Only this machine's are valid."""
        numbers = [n for each in vectors for n, own in enumerate(self.vectors) if own is each]
        is_ours = len(numbers) == len(vectors) and ownership == self._ownership
        return self._addresses[:, numbers] if is_ours else None


@cache
def is_supported() -> bool:
    if resource.getrlimit(resource.RLIMIT_FSIZE)[0] != resource.RLIM_INFINITY:
        return False
    with open_memory_file() as file:
        return mmap.PAGESIZE == 4096 and _make_resident(_map(file.fileno(), HUGE_PAGE_BYTES))


def _map(descriptor: int, size_bytes: int) -> Floats:
    """Map a memory file at an address that is aligned to huge pages, which `mmap.mmap` cannot."""
    os.ftruncate(descriptor, size_bytes)
    room = mmap.mmap(-1, size_bytes + HUGE_PAGE_BYTES, mmap.MAP_PRIVATE, prot=0)
    start = np.frombuffer(room, np.uint8).ctypes.data
    start += -start % HUGE_PAGE_BYTES
    access, flags = mmap.PROT_READ | mmap.PROT_WRITE, mmap.MAP_SHARED | _MAP_FIXED
    if _libc.mmap(start, size_bytes, access, flags, descriptor, 0) != start:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    memory = (ctypes.c_byte * size_bytes).from_address(start)
    vars(memory)["room"] = room  # which unmaps it when the last view is gone
    return np.frombuffer(memoryview(memory), np.float64)


def _make_resident(part: Floats) -> bool:
    """Back whole huge pages of an arena with zeros. False if some had to be made of small ones."""
    part[:: HUGE_PAGE_BYTES // 8] = 0  # an empty range cannot be collapsed
    # One call for all, since each call waits for every CPU of the machine.
    for _ in range(_TRIES):
        if not _libc.madvise(part.ctypes.data, part.nbytes, _MADV_COLLAPSE):
            return True
    return False
