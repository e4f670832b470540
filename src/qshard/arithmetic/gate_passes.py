"""The stored passes of a forward or adjoint sweep, and the steps that they run on each tile."""

from collections.abc import Callable, Iterable, Sequence
from typing import ClassVar, Self, TypeAlias

from msgspec import Struct, field
from msgspec.structs import replace

from qshard.arithmetic.operations import Condition
from qshard.arrays import Floats
from qshard.numerics.gf2 import Basis, dot, units
from qshard.state.layout import Layout, Pass, mask_of, members_of


class RealRotation(Struct, frozen=True, array_like=True, tag="Turn"):
    """A 2x2 orthogonal map on pairs of doubles, for the indices v that meet all conditions.

    It is psi[v] <- cos psi[v] + sin (-1)^(z.v) psi[v ^ x]: a rotation if z.x is odd, and otherwise
    a reflection, with `cos` or `sin` zero.
    """

    x: int
    z: int
    conditions: tuple[Condition, ...]
    cos: float
    sin: float
    angle: int = -1
    """Unless negative: multiply `cos` and `sin` by the cosine and sine of half this angle."""

    @property
    def flips(self) -> tuple[int, ...]:
        return (self.x,)

    @property
    def is_plain_rotation(self) -> bool:
        return not self.conditions and (self.x & self.z).bit_count() % 2 == 1


RealPauli: TypeAlias = tuple[int, int, int]
"""(negative, x, z): the operator psi[v] <- (-1)^(negative + z.v) psi[v ^ x]."""


class DenseBlock(Struct, frozen=True, array_like=True, tag="Mix"):
    """A real matrix on two to five bits. `strings[j]` flips bit j, and `zeros[j]` says it is 0."""

    strings: tuple[RealPauli, ...]
    zeros: tuple[Condition, ...]
    matrix: Floats
    is_complex: bool
    """Its last bit is the imaginary axis, on which it acts only by multiplying with i."""
    is_plain_rotation: ClassVar[bool] = False

    @property
    def flips(self) -> tuple[int, ...]:
        return tuple(x for _, x, _ in self.strings)


class MergedRotations(Struct, frozen=True, array_like=True, tag="Merged"):
    """Plain rotations with one flip. They commute, and run as one by their signed angles' sum."""

    rotations: tuple[RealRotation, ...]
    is_plain_rotation: ClassVar[bool] = False

    @property
    def flips(self) -> tuple[int, ...]:
        return self.rotations[0].flips


RealGate: TypeAlias = RealRotation | DenseBlock
TileGate: TypeAlias = RealGate | MergedRotations


class RegisterGroup(Struct, frozen=True, array_like=True, tag="Group"):
    """Plain rotations that run on one load of registers. `registers` spans their flips."""

    registers: tuple[int, ...]
    rotations: tuple[RealRotation, ...]


class SubtileGroups(Struct, frozen=True, array_like=True, tag="SubtileGroups"):
    """Groups that all run on one subtile, which fits a faster cache, before the next is begun.

    A subtile is a coset of the span of the lanes and `dimensions`, which holds all the registers.
    """

    dimensions: tuple[int, ...]
    groups: tuple[RegisterGroup, ...]


class ChangeCoordinates(Struct, frozen=True, array_like=True, tag="Recast"):
    """A linear permutation of the tile. New coordinate j is what the old ones call `places[j]`."""

    places: tuple[int, ...]


TileStep: TypeAlias = TileGate | RegisterGroup | SubtileGroups | ChangeCoordinates


class TilePass(Pass, frozen=True, kw_only=True, tag="TilePass"):
    """Steps, in the order of execution, written in the pass's own coordinates.

    The first `tile_bits` coordinates run through a tile, three vector lanes first, and the others
    name the tile. Setting coordinate j flips the axes `source[j]` of the place that an amplitude
    is read from, and the axes `target[j]` of the place that it is written to, in the same tile.
    So between passes the axes hold a Clifford transform of the state. After a whole forward sweep,
    and before a whole adjoint sweep, they are the qubits.
    """

    steps: tuple[TileStep, ...] = field(name="steps")
    tile_bits: int = field(name="tile_bits")
    source: tuple[int, ...] = field(name="source")
    target: tuple[int, ...] = field(name="target")
    live: tuple[Condition, ...] = field(name="live", default=())
    """Tiles that fail one of these are zero, and are left alone."""
    sign: int = field(name="sign", default=1)
    start: int | None = field(name="start", default=None)
    """See `basis_state`."""
    order_after: tuple[int, ...] = field(name="order_after", default=())
    """Axes that lie wholly in the tile, and are written back to their bits in this order."""

    def layout_after(self, layout: Layout) -> Layout:
        ordered = iter(self.order_after)
        return tuple(next(ordered) if axis in self.order_after else axis for axis in layout)

    @property
    def reorderable_axes(self) -> list[int]:
        """The axes above the lowest that can flip alone without leaving the tile."""
        if self.live:  # A tile that is left alone would keep the old order.
            return []
        tile, axes = Basis(self.source[: self.tile_bits]), self.tile & ~mask_of(self.lowest)
        return [axis for axis in members_of(axes) if 1 << axis in tile]

    @property
    def gates(self) -> tuple[object, ...]:
        return (self.tile,)

    def with_steps(self, change: Callable[[Sequence[TileStep], int], Sequence[TileStep]]) -> Self:
        """Return the pass with no `order_after`, and its steps changed, given the tile's bits."""
        return replace(self, steps=tuple(change(self.steps, self.tile_bits)), order_after=())

    @property
    def start_state(self) -> int | None:
        return self.start

    def reversed(self) -> Self:
        """Return the same pass for a sweep in the other direction."""
        steps = tuple(map(_reversed_step, reversed(self.steps)))
        return replace(self, steps=steps, source=self.target, target=self.source)


class StreamPass(Pass, frozen=True, kw_only=True, tag="StreamPass"):
    """A pass that runs one rotation which flips more axes than a shard holds."""

    rotation: RealRotation = field(name="turn")
    live: ClassVar[tuple[Condition, ...]] = ()

    @property
    def gates(self) -> tuple[object, ...]:
        return (self.tile,)

    def with_steps(self, change: object) -> Self:
        return self

    def reversed(self) -> Self:
        return self


class DropPass(Pass, frozen=True, kw_only=True, tag="DropPass"):
    """Zeroes psi and lam where a condition in `kept` fails, in an adjoint sweep on either storage.

    The gates that are still to be undone never leave `kept`. Outside it psi is rounding residue,
    and lam cannot affect a derivative. The checks for damage count the squares of both.
    """

    kept: tuple[Condition, ...] = field(name="kept")

    @property
    def only_drops(self) -> bool:
        return True


GatePass: TypeAlias = TilePass | StreamPass


def flips_of(gates: Iterable[TileGate]) -> list[int]:
    return [flip for gate in gates for flip in gate.flips]


def pauli_product(left: RealPauli, right: RealPauli) -> RealPauli:
    return left[0] ^ right[0] ^ dot(left[1], right[2]), left[1] ^ right[1], left[2] ^ right[2]


def pauli_image(strings: Sequence[RealPauli], axes: int) -> RealPauli:
    """The product of the strings that the bits of `axes` choose."""
    total = 0, 0, 0
    while axes:
        total = pauli_product(total, strings[(axes & -axes).bit_length() - 1])
        axes &= axes - 1
    return total


def basis_state(passes: Sequence[Pass], initial: int) -> int:
    """Find where a forward sweep planned for `initial` wants its 1.0, and an adjoint leaves it.

    It differs from `initial` because Clifford gates act on it in advance. It is a mask of axes.
    """
    starts = (each.start_state for each in passes)
    return next((start for start in starts if start is not None), initial)


def _reversed_group(group: RegisterGroup) -> RegisterGroup:
    return RegisterGroup(group.registers, group.rotations[::-1])


def _reversed_step(step: TileStep) -> TileStep:
    match step:
        case RegisterGroup():
            return _reversed_group(step)
        case SubtileGroups(dimensions, groups):
            return SubtileGroups(dimensions, tuple(map(_reversed_group, reversed(groups))))
        case ChangeCoordinates(places):
            inverse = map(Basis(places).coordinates, units((1 << len(places)) - 1))
            return ChangeCoordinates(tuple(inverse))
    return step
