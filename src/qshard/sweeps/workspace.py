"""What a sweep works on, and what a sweep is."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from operator import call
from typing import Protocol

import numpy as np

from qshard.arithmetic.grid_steps import NO_GRID, GridSteps
from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arrays import Floats, Ints
from qshard.kernels.state.digest import add_checksum
from qshard.kernels.state.projection import PROJECTIONS
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.team import Team, allocate
from qshard.numerics.exact import zero_sums
from qshard.state.slices import WHOLE, Slice
from qshard.sweeps.density_totals import DensityTotals
from qshard.sweeps.kept import Journal

ALL_PASSES = slice(None)


class Stream(Protocol):
    def __call__(
        self,
        vectors: Sequence[Floats],
        flip: int,
        tile_bits: int,
        consume: Callable[[int, Sequence[Floats]], None],
    ) -> None:
        """Show every block of this rank its partner, which may be on another rank.

        `flip` is a mask of physical bits, all at or above `tile_bits`. `consume(offset, copies)`
        is called once for each block, a run of whole tiles: `copies[v][i]` is the value that
        vector v had at physical index `(index_at(offset) + i) ^ flip` before the stream began.
        `consume` may change that block only, and may use the team.
        """


class BufferExchange(Protocol):
    def __call__(
        self,
        sends: Mapping[int, Floats],
        receives: Mapping[int, Floats],
        *,
        in_background: bool = False,
    ) -> Callable[[], None]:
        """Give each rank in `sends` its buffer, and fill each in `receives` from that rank.

        Buffers are contiguous, and both ends know their sizes. The two for one peer may start at
        the same place, and no others overlap. A rank may name itself. All ranks call this equally
        often, also with nothing to exchange. It uses the team.

        `in_background`, TCP goes on until the function that is returned has been called. Till
        then, leave the buffers alone, and start only other exchanges of this kind.
        """


def _copy_own_buffer(
    sends: Mapping[int, Floats], receives: Mapping[int, Floats], *, in_background: bool = False
) -> Callable[[], None]:
    """The `BufferExchange` of a rank that is alone."""
    for rank, buffer in receives.items():
        buffer.reshape(-1)[:] = sends[rank].reshape(-1)
    return lambda: None


class RectangleExchange(Protocol):
    def __call__(self, sent: Ints, received: Ints, volume: int) -> Callable[[], None]:
        """Send rectangles of memory to other ranks, and fill others, in the background.

        Each is a row of its peer, address, height, width and stride, all in doubles. The peer
        lists as many doubles, in the same order. `volume` is what the mean rank sends, alike on
        all. Otherwise it is as a `BufferExchange`.
        """


@dataclass
class OpenRound:
    """A round of lent psi that has not been taken back."""

    work: "Workspace"
    """Its buffers, and what its blocks have summed."""
    stages: int = 0
    """So many have been started."""


@dataclass
class Loans:
    """What a rank holds for lending psi. A successor needs none of it."""

    second_vector: Floats | None = None
    """It holds buffers that would displace psi, while lam is not in use."""
    rounds: dict[int, OpenRound] = field(default_factory=dict)
    digest: int | None = None
    """This rank's share of the digest that psi must have when it is lent, if that is known."""
    _buffers: Floats | None = None

    def memory(self, doubles: int) -> Floats:
        """Return the same buffers every time."""
        if self._buffers is None:
            self._buffers = allocate(doubles)
        return self._buffers


@dataclass
class Workspace:
    """A rank's shards. Vectors are aligned to cache lines."""

    team: Team
    psi: Floats
    lam: Floats | None
    """H psi, and then the adjoint state. None when only the energy is wanted."""
    first_index: int
    """The physical index of `psi[0]`."""
    angles: Floats
    """This step's value of each of the lowered circuit's angles."""
    angle_sums: Ints
    """One exact sum for each angle. The adjoint sweep adds Re <lam| dU/d(angle) |psi>."""
    energy_sum: Ints
    """An exact sum. Hamiltonian sweeps add Re <psi|H|psi>, without H's constant."""
    stream: Stream
    lam_sum: Ints = field(default_factory=zero_sums)
    """An exact sum. Hamiltonian sweeps add the plain sum of all that they put into `lam`, which
    a check compares with what `lam` then holds. Late terms subtract what it has gained."""
    dropped_squares: Ints = field(default_factory=lambda: zero_sums(2))
    """Exact sums of the squares that drop passes have taken out of psi, and out of lam."""
    restored: Ints = field(default_factory=lambda: np.zeros(1, np.int64))
    """The hashes of psi's values that were reduced, less those of the values that were restored."""
    late_square: Ints = field(default_factory=zero_sums)
    """An exact sum: what late terms have added to the squared length of lam."""
    steps: GridSteps = NO_GRID
    rounded_squares: Ints = field(default_factory=lambda: zero_sums(2))
    """Exact sums of what the sweeps' roundings have added to the squares of psi, and of lam."""
    density_sums: Ints = field(default_factory=lambda: zero_sums(0))
    """Exact sums, one for each correlator of the density passes."""
    densities: DensityTotals | None = None
    """In their place for a sector, while its density passes run."""
    overflow: tuple[int, int] | None = None
    """The offset and the physical index at which the rank's overflow shards start, if it has any.
    Passes with a partner allow for them. Others must be given each of `ranges`."""
    rank: int = 0
    """Sweeps of a sector ask the ownership what this rank's vectors hold."""
    exchange_buffers: BufferExchange = _copy_own_buffer
    exchange_rectangles: RectangleExchange | None = None
    loans: Loans = field(default_factory=Loans)
    defer_rounds: Callable[..., None] | None = None
    """If given, a direct pass calls this in place of `borrow`. Its last round then ends later."""
    afterwards: Callable[[Callable[[], None]], None] = call
    """Makes a call once the slice's last pass has ended, which with `defer_rounds` is later."""
    journal: Journal | None = None
    """For a direct pass that has one."""
    overlaps: bool = False
    """Whether some ranks are reached by TCP, so that exchanges can run beside the arithmetic."""
    is_rehearsal: bool = False
    """Whether what other machines send is made up, so that nothing can be agreed with them."""
    checksum: Ints = field(default_factory=lambda: np.zeros(1, np.int64))
    """This rank's share of psi's checksum, which gate passes keep up unless they are adjoint."""
    copies: Ints = field(default_factory=lambda: np.zeros(1, np.int64))
    """The checksums of the copies that operators have made, less those after their last use."""
    projections: Ints = field(default_factory=lambda: np.zeros(PROJECTIONS, np.int64))
    """Those of the copies of psi that were turned and turned back, less those of their sources."""

    def steps_of(self, is_adjoint: bool) -> tuple[float, float]:
        """Return the steps of psi's grid and of lam's. 0 stands for none."""
        return self.steps.undone if is_adjoint else self.steps.psi, self.steps.lam

    def note_copy(self, values: Floats, sign: int) -> None:
        """Count a copy of the values with the sign 1, and after its last use with -1."""
        threads = 1 + len(values) // (2 * TICKET_DOUBLES)
        self.team.run(add_checksum, values, sign, self.copies, threads=threads)

    def index_at(self, offset: int) -> int:
        if self.overflow and offset >= self.overflow[0]:
            return self.overflow[1] + offset - self.overflow[0]
        return self.first_index + offset

    def ranges(self) -> Iterator["Workspace"]:
        """Views in which physical indices are consecutive. They share this one's sums."""
        if not self.overflow:
            yield self
            return
        for part in slice(0, self.overflow[0]), slice(self.overflow[0], None):
            lam = None if self.lam is None else self.lam[part]
            first_index = self.index_at(part.start)
            yield replace(self, psi=self.psi[part], lam=lam, first_index=first_index, overflow=None)


class Sweep(Protocol):
    """Consecutive passes with no move between them, bound to a layout and a shard size.

    It is built once on a machine, before ranks are forked, and holds nothing of one rank.
    """

    scratch_doubles: int
    """What it asks of `Team.scratch`."""
    length: int
    """In passes."""

    def run(self, work: Workspace, passes: slice = ALL_PASSES, part: Slice = WHOLE) -> None:
        """Run some passes on a slice whose bits they leave alone; see `placement.schedule`.

        A slice must get every pass in order. Only after the last is it sure to be in the layout.
        """


class Refillable(Sweep, Protocol):
    """A sweep of an operator whose integrals may change from step to step."""

    def refilled(self, integrals: SpinIntegrals) -> Sweep:
        """Return a sweep with the weights of these integrals, which shares all other tables.

        Of the integrals that keep the irrep, those that have no weight in the plan must be zero.
        """
