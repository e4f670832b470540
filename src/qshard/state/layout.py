"""Axes, layouts, and what every pass tells the placement.

A state is a vector of doubles. Its *axes* are the qubits and, if it is complex, one more axis
that tells real from imaginary parts. A *layout* lists the axis at each *bit* of the physical
index, lowest first. The top bits name the shard. Sets of axes or bits are integer masks.
"""

from collections.abc import Iterable
from typing import Any, Literal, NamedTuple, Self, TypeAlias

from msgspec import Struct, field
from msgspec.structs import replace

from qshard.state.sector import Sector
from qshard.state.tapering import Tapering

Layout: TypeAlias = tuple[int, ...]
Parities: TypeAlias = tuple[tuple[int, int], ...]
"""Conditions (mask, value), each of which holds where the bits in its mask have that parity."""

MIN_SHARD_QUBITS = 6
"""Smaller circuits are padded with idle qubits."""


class Side(NamedTuple):
    """Qubits that remaps exchange only with each other. So many of them are global at any time."""

    axes: int
    global_bits: int

    @property
    def local_bits(self) -> int:
        return self.axes.bit_count() - self.global_bits


class Shape(Struct, frozen=True, omit_defaults=True):
    """The state that a plan is made for."""

    qubits: int = field(name="qubits")
    real: bool = field(name="real")
    global_bits: int = field(name="global_bits")
    """For the rank count at the start. Later placements may use more or fewer."""
    sector: Sector | None = field(name="sector", default=None)
    """None if the full vector is stored."""
    global_row_bits: int = field(name="global_row_bits", default=0)
    """With a sector, so many of the global bits hold row axes, and the others column axes."""
    tapering: Tapering = field(name="tapering", default=())
    """The qubits that a full vector leaves out. `qubits` counts the others."""
    flipped: int = field(name="flipped", default=0)
    """The mask of the user's qubits on which a last X gate is not executed."""
    is_half: bool = field(name="half", default=False)
    """Whether this is the state before the circuit's last singles, whose parity is a label."""
    is_even: bool = field(name="even", default=False)
    """Whether it is that state, stored with the zeros of its odd half."""

    @property
    def lacks_singles(self) -> bool:
        return self.is_half or self.is_even

    @property
    def axes(self) -> int:
        return self.qubits + (not self.real)

    @property
    def storage(self) -> Literal["full", "sector"]:
        return "sector" if self.sector else "full"

    @property
    def storage_option(self) -> Literal["full", "sector", "half", "even"]:
        """The storage's name for users."""
        return "half" if self.is_half else "even" if self.is_even else self.storage

    @property
    def group_order(self) -> int:
        """The order of the group of which one irrep is stored."""
        return self.sector.order if self.sector else 1 << len(self.tapering)

    @property
    def stored_doubles(self) -> int:
        """The number of doubles in one whole vector."""
        return (self.sector.size if self.sector else 1 << self.qubits) << (not self.real)

    @property
    def imaginary_mask(self) -> int:
        """The imaginary axis is axis `qubits`. Only some operators' passes let it be global."""
        return 0 if self.real else 1 << self.qubits

    @property
    def shard_bits(self) -> int:
        return self.axes - self.global_bits

    @property
    def sides(self) -> tuple[Side, ...]:
        """The sides by their global bits: all qubits, or a sector's columns and then its rows."""
        if not self.sector:
            return (Side((1 << self.qubits) - 1, self.global_bits),)
        return (
            Side(self.sector.column_axes, self.global_bits - self.global_row_bits),
            Side(self.sector.row_axes, self.global_row_bits),
        )

    def oriented(self, transposed: bool) -> "Shape":
        """Exchange a square sector's row axes and column axes, if `transposed`."""
        if not transposed:
            return self
        assert self.sector and self.sector.is_square
        rows, columns = self.sector.row_axes, self.sector.column_axes
        return replace(self, sector=replace(self.sector, row_axes=columns, column_axes=rows))

    def holds(self, qubits: int) -> bool:
        """Whether these qubits can all be local at once."""
        return all((qubits & side.axes).bit_count() <= side.local_bits for side in self.sides)


class Pass(Struct, frozen=True, kw_only=True, tag_field="type"):
    """One trip through the state. It fixes every rounding, in terms of axes and never of bits.

    So its result has the same bits in any layout that meets `tile`, `lowest` and `transposed`.
    """

    tile: int = field(name="tile")
    """The axes that must be inside a shard, `lowest` included."""
    lowest: tuple[int, ...] = field(name="lowest", default=())
    """The axes that must be at bits 0, 1, ... when the pass starts."""
    partner: int = field(name="partner", default=0)
    """If not zero, the pass streams: it reads each tile beside the one that differs from it in
    these axes, which may be on another rank. Its tile is then exactly `lowest`."""
    global_axes: int = field(name="global_axes", default=0)
    """If not zero, the planned layout, outside the tile. A placement takes its global axes from
    these, and adds others only if it has more global bits. They change no result."""
    transposed: bool = field(name="transposed", default=False)
    """Whether it runs on a square sector's transposed matrix, whose rows are the column axes."""
    reached: Parities = field(name="reached", default=())
    """When the pass starts, its vectors are zero wherever one of these fails. A sector's shuffles
    leave such rows out. The exchange finds zeros by itself, and these count what it sends."""

    def needed_axes(self, shape: Shape) -> int:
        """Return the tile and, unless it was planned to be global, the imaginary axis."""
        return self.tile | shape.imaginary_mask & ~self.global_axes

    def layout_after(self, layout: Layout) -> Layout:
        """A pass may permute the axes of its tile among their bits."""
        return layout

    @property
    def lowest_before(self) -> tuple[int, ...]:
        """The axes that the pass before it is planned to leave at the lowest bits."""
        return self.lowest

    @property
    def lowest_after(self) -> tuple[int, ...]:
        """The axes that the next pass is planned to find at the lowest bits."""
        return self.lowest

    @property
    def is_shuffled_early(self) -> bool:
        """Whether its shuffle should precede a remap, so that it can follow that in slices."""
        return False

    @property
    def reorderable_axes(self) -> list[int]:
        """The axes that a full vector's pass can write back in any order, its `order_after`."""
        return []

    @property
    def exchanged_axes(self) -> int:
        """The axes that a direct pass flips, by sending only the amplitudes that it changes."""
        return 0

    @property
    def halves(self) -> tuple[Parities, ...]:
        """The conditions for either member of the pairs that a direct pass rotates."""
        return ()

    @property
    def gates(self) -> tuple[object, ...]:
        """What tells a sweep's passes apart: a sector's rotations, or a full vector's tile."""
        return ()

    @property
    def only_drops(self) -> bool:
        """Whether an adjoint's pass just zeroes what the gates cannot have reached."""
        return False

    @property
    def uses_lam(self) -> bool:
        """Whether lam holds data after this pass of an operator."""
        return True

    @property
    def only_clears_lam(self) -> bool:
        """Whether an operator that adds to lam must leave this pass out."""
        return False

    @property
    def lent_stops(self) -> tuple[Any, ...]:
        """The stops to which an operator's pass lends copies of psi, in rounds."""
        return ()

    @property
    def turns_psi(self) -> bool:
        """Whether an operator's pass changes psi's last bits, and makes noise of its zeros."""
        return False

    @property
    def ends_in_another_basis(self) -> bool:
        """Whether an operator's pass leaves psi turned or sorted, for a later one to undo."""
        return False

    @property
    def is_rotated(self) -> bool:
        """Whether an operator's pass applies its terms through rotated bases."""
        return self.turns_psi

    @property
    def start_state(self) -> int | None:
        """The basis state that the pass needs the forward sweep to start from, if it needs one."""
        return None

    def spares_rows(self, shape: Shape) -> bool:
        """Say whether a sweep's pass commutes with all fermionic terms within a sector's rows."""
        return False

    def on_columns(self, rows: int) -> Any:
        """Return, for the terms within the `rows`, the pass that applies them when transposed."""
        return None

    def with_own_terms_times(self, factor: int, *, on_rows: bool) -> Self | None:
        """Scale the terms that an operator's pass has within one side. None if it has none."""
        return None

    @property
    def column_blocks(self) -> tuple[Any, ...]:
        """The terms within the columns that a stop in rotated bases applies beside its others."""
        return ()

    def extra_bits(self, tile_bits: int) -> int:
        """Return how many of the lowest other bits the kernel adds to the tile."""
        return 0


def mask_of(members: Iterable[int]) -> int:
    return sum(1 << member for member in set(members))


def members_of(mask: int) -> tuple[int, ...]:
    return tuple(member for member in range(mask.bit_length()) if mask >> member & 1)


def bits_of(axes: int, layout: Layout) -> int:
    """The mask of the bits at which these axes lie."""
    if axes > 0 and not axes & (axes - 1) and (only := axes.bit_length() - 1) in layout:
        return 1 << layout.index(only)  # Most conditions test one axis.
    return sum(1 << bit for bit, axis in enumerate(layout) if axes >> axis & 1)


def conditions_at(conditions: Parities, layout: Layout) -> Parities:
    """The same conditions on the bits at which their axes lie."""
    return tuple((bits_of(axes, layout), value) for axes, value in conditions)


def bring_lowest(layout: Layout, lowest: tuple[int, ...]) -> Layout:
    """The nearest layout that starts with `lowest`."""
    axes = list(layout)
    for bit, axis in enumerate(lowest):
        other = axes.index(axis)
        axes[bit], axes[other] = axis, axes[bit]
    return tuple(axes)
