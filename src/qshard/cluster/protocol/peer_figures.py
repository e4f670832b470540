"""A byte about each of a few other machines, as heartbeats carry it.

A byte about every machine would make the leader's traffic grow with the square of their number.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from qshard.arrays import Ints

MOST_PEERS = 32
"""A rank exchanges with eight at a time."""
LARGEST_FIGURE = 255
_RECORD = np.dtype([("peer", "<u2"), ("figure", "u1")])


class PeerFigures(NamedTuple):
    """What all machines said, one entry a figure. Machines are named by their place in a roster."""

    reporters: Ints
    peers: Ints
    figures: Ints


def pack_figures(peers: Ints, figures: ArrayLike) -> bytes:
    """Encode one machine's figures about at most `MOST_PEERS` others."""
    records = np.empty(len(peers), _RECORD)
    records["peer"], records["figure"] = peers, figures
    return records.tobytes()


def unpack_figures(by_reporter: Sequence[bytes]) -> PeerFigures:
    """Decode those of all machines at once."""
    records = np.frombuffer(b"".join(by_reporter), _RECORD)
    counts = np.fromiter(map(len, by_reporter), np.int64) // _RECORD.itemsize
    reporters = np.repeat(np.arange(len(counts)), counts)
    return PeerFigures(reporters, *(records[name].astype(np.int64) for name in ("peer", "figure")))
