"""The prices by which the compiler, the placement and the forecast weigh work against bytes.

`passes/table.py` says how much work of each kind a pass does. Plans are chosen by the prices here
and in `planned_rates.py`, so only correctly rounded operations use them.
"""

from collections.abc import Iterable, Mapping
from typing import TypeAlias

from msgspec import Struct

from qshard.arrays import Floats

NETWORK_EFFICIENCY = 0.9
"""The share of the plain sockets' rate that a step gets."""
PLANNED_BYTES_PER_S = 25e9 / 8
CORE_S_PER_BYTE = 0.9e-9
"""Processor time to send a byte over encrypted TCP and receive one, at a core speed of 1."""
UNROUNDED_SHARE = 0.925
"""What TCP carries of unrounded amplitudes, without the exponent bits that neighbours share."""
_BITS_BESIDE_THE_SIZE = 2.5
"""What the packer adds to a normally distributed value's mean size on a grid, with its sign."""
MOST_CORE_SHARE = 0.75
"""If sending keeps more of the cores busy, remaps go whole. Passes beside them would find little
idle time, and lose their cores to the links' threads (journal/busy-links.md)."""
USUAL_LINKS = 16
"""What any rank can serve at once."""
MOST_LINKS = 64

WorkCounts: TypeAlias = Iterable[tuple[str, Floats]]
"""Kinds of work, each with the number of doubles that it is done for on each rank."""
Rates: TypeAlias = Mapping[str, float]
"""The nanoseconds that each kind of work takes for one double."""


def packed_share(grid_bits: float) -> float:
    """Return what TCP carries of a dense random state that lies on a grid.

    The root mean square of its values is 2^`grid_bits` steps.
    """
    return min((max(grid_bits, 1) + _BITS_BESIDE_THE_SIZE) / 64, UNROUNDED_SHARE)


def most_links(threads: int) -> int:
    """Return how many links a rank may serve at once: a power of two, about two for each thread.

    A link's thread reaches about 1 GB/s, and some clouds cap a flow at 5 Gbit/s.
    """
    return min(max(USUAL_LINKS, 1 << (2 * threads).bit_length() - 1), MOST_LINKS)


class Costs(Struct, frozen=True):
    """What using a network costs a machine, in nanoseconds of work on one of its cores."""

    sent_nanoseconds: float
    """Sending one double holds the machine up for as long as so much work does."""
    message_nanoseconds: float = 40e3
    hop_nanoseconds: float = 400e3
    """To start a remap, and to wait for its last peer."""
    bytes_per_s: float = PLANNED_BYTES_PER_S
    """Of the link. The slower it is, the smaller are the pieces that are worth their start."""
    in_flight_bytes: int | None = None
    """What a machine may have unacknowledged, if more would overflow the network's queues."""

    @classmethod
    def of_machine(cls, cores: float, bytes_per_s: float, core_s_per_byte: float = 0) -> "Costs":
        """Price a machine's link.

        It holds up all its cores, unless they cannot even keep it busy.
        """
        core_s = max(cores / (NETWORK_EFFICIENCY * bytes_per_s), core_s_per_byte)
        return cls(8e9 * core_s, bytes_per_s=bytes_per_s)

    @property
    def idle_nanoseconds(self) -> float:
        """Return about how much other work the cores can do while one double is sent."""
        on_the_wire = UNROUNDED_SHARE * self.sent_nanoseconds
        return max(on_the_wire - 8e9 * CORE_S_PER_BYTE, (1 - MOST_CORE_SHARE) * on_the_wire)

    def idle_nanoseconds_at(self, share: float) -> float:
        """The same if TCP carries only this share. The packer takes what the cipher then saves."""
        return max(self.idle_nanoseconds - (UNROUNDED_SHARE - share) * self.sent_nanoseconds, 0)

    def remap_nanoseconds(self, vectors: int, swapped_bits: int) -> float:
        """Price a remap's time on the wire, for each double of one vector.

        One part in 2^swapped_bits stays.
        """
        return vectors * self.sent_nanoseconds * (1 - 1 / (1 << swapped_bits))


PLANNED = Costs.of_machine(cores=16, bytes_per_s=PLANNED_BYTES_PER_S)
"""What every plan is made for, whatever the real network, so that runs started alike are equal."""
