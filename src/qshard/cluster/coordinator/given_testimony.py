"""What a coordinator has told witnesses, by which it notices that its own memory has gone back.

A machine that is restored with its memory stays in its generation, and soon passes the positions
that it has lost. But it does not remember having given them.
"""

from array import array
from bisect import bisect_left

from msgspec.structs import replace

from qshard.cluster.etcd.witness import Testimony

_SEATS = 64
"""A stamp's remainder by this is the number of the coordinator that gave it."""
_MOST_STAMPS = 1 << 20
_FORGOTTEN = " before a restore"


class GivenTestimony:
    """The stamps that this process, as coordinator `index`, has given in the present generation."""

    def __init__(self, index: int) -> None:
        self._seat = index % _SEATS
        self._given = Testimony(), array("q")
        """The first testimony, and the latest stamps in order. Another thread reads them."""

    def stamped(self, seen: Testimony, earliest: int) -> Testimony:
        """Give a testimony a stamp of its own, and remember that."""
        first, stamps = self._given
        earliest = max(earliest, stamps[-1] + 1) if stamps else earliest
        seen = replace(seen, stamp=earliest + (self._seat - earliest) % _SEATS)
        if seen.generation != first.generation:
            first, stamps = seen, array("q")
        elif len(stamps) >= _MOST_STAMPS:
            stamps = stamps[_MOST_STAMPS // 2 :]
        stamps.append(seen.stamp)
        self._given = first, stamps
        return seen

    def examined(self, seen: Testimony) -> Testimony:
        """If only this process can have given it, and did not, put it in a generation apart."""
        first, stamps = self._given
        is_later = seen.generation == first.generation and seen.position > first.position
        if is_later and seen.stamp % _SEATS == self._seat:
            place = bisect_left(stamps, seen.stamp)
            if place and seen.stamp not in stamps[place : place + 1]:
                return replace(seen, generation=f"{seen.generation}{_FORGOTTEN}")
        return seen
