"""The stored passes of a forward or adjoint sweep on a sector."""

from collections.abc import Iterator
from functools import lru_cache, reduce
from itertools import accumulate, pairwise
from operator import xor
from typing import ClassVar, Self, TypeAlias

from msgspec import field
from msgspec.structs import replace

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.operations import tested_qubits
from qshard.arithmetic.reach import fixed_by
from qshard.numerics.gf2 import dot, eliminate, units
from qshard.state.layout import Layout, Parities, Pass, Shape


class PhasedRotation(RealRotation, frozen=True, array_like=True, tag="PhasedTurn"):
    """A rotation of a complex state, between a phase on the lowest qubit that it flips and the
    opposite phase. Its conditions tie all the other qubits that it flips to that one.
    """

    axis: int = -1
    """The number of the angle a. Amplitudes where that qubit is 1 first get a factor exp(i a)."""


class SectorGatePass(Pass, frozen=True, kw_only=True, tag="SectorGatePass"):
    """Rotations that flip only the qubits of the tile and the imaginary axis.

    They are listed in the circuit's order, so an adjoint sweep undoes the last one first. Each acts
    only where the qubits that neither it nor any rotation before it flips have their initial
    values, since psi is zero elsewhere.
    """

    rotations: tuple[RealRotation | PhasedRotation, ...] = field(name="rotations")
    unflipped: int = field(name="unflipped", default=0)
    """The qubits that the circuit has not flipped before these rotations."""
    initial: int = field(name="initial", default=0)
    """Those of them that are 1."""
    free: int = field(name="free", default=0)
    """Qubits outside the tile that belong to no conserved count. An amplitude is zero, and is left
    alone, unless it would be stored whatever their values."""
    order_after: tuple[int, ...] = field(name="order_after", default=())
    """Column axes of the tile, which are written back to their bits in this order."""

    @property
    def gates(self) -> tuple[object, ...]:
        return self.rotations

    @property
    def idle(self) -> int:
        """The qubits outside the tile that are still unflipped."""
        return self.unflipped & ~self.tile

    def grouped(self) -> list[tuple[RealRotation, ...]]:
        """List the rotations of each group of a pass of shears. Other passes have none."""
        return []

    def runs_in_place(self, column_axes: int) -> bool:
        """Whether its blocks are whole rows, which are not copied. That changes no bit."""
        return bool(column_axes) and not column_axes & ~self.tile and not self.order_after

    def layout_after(self, layout: Layout) -> Layout:
        ordered = iter(self.order_after)
        return tuple(next(ordered) if axis in self.order_after else axis for axis in layout)

    def allows_global(self, axes: int) -> bool:
        """Say whether these axes can be made global at no cost to the pass."""
        return not (self.tile | self.unflipped) & axes

    def spares_rows(self, shape: Shape) -> bool:
        is_confined = self.free or self.unflipped & shape.sides[1].axes
        return not is_confined and all(spares_rows(turn, shape) for turn in self.rotations)

    def confined(self, unflipped: int, initial: int) -> Self:
        """Return the pass that acts only where the `unflipped` qubits are as in `initial`."""
        return replace(self, unflipped=unflipped, initial=initial & unflipped)


class SectorStripPass(SectorGatePass, frozen=True, kw_only=True, tag="SectorStripPass"):
    """Rotations that run where the amplitudes are stored. `fits_strips` holds for each.

    `lowest` has the inner axes of a strip, and `order_after`, if it is given, has them all too.
    They take that order before the first rotation runs.
    """

    parities: Parities = field(name="parities", default=())
    """The circuit has kept these so far. Amplitudes that fail one are left alone."""

    def spares_rows(self, shape: Shape) -> bool:
        return not self.parities and super().spares_rows(shape)

    def patterns(self) -> Iterator[tuple[int, int]]:
        """Yield each rotation's `tied_pattern`, with the tile's unflipped qubits added."""
        unflipped = self.unflipped & self.tile
        for rotation in self.rotations:
            pattern = tied_pattern(rotation.x, rotation.conditions)
            assert pattern
            unflipped &= ~rotation.x
            more = unflipped & ~pattern[0]
            yield pattern[0] | more, pattern[1] | (self.initial & more)


class SectorShearPass(SectorGatePass, frozen=True, kw_only=True, tag="SectorShearPass"):
    """Givens rotations as two shears each, and diagonal rotations, on a tile of one side.

    They also act where an unflipped qubit of the tile rules out any amplitude.
    """

    groups: tuple[int, ...] = field(name="groups")
    """The lengths of consecutive groups. Each has only Givens rotations, whose qubits are its
    *window*, or only diagonal ones."""

    def runs_in_place(self, column_axes: int) -> bool:
        return False

    def grouped(self) -> list[tuple[RealRotation, ...]]:
        bounds = pairwise(accumulate(self.groups, initial=0))
        return [self.rotations[first:end] for first, end in bounds]


class SectorDirectPass(Pass, frozen=True, kw_only=True, tag="SectorDirectPass"):
    """One rotation that may flip global qubits. Ranks exchange just the amplitudes that it changes.

    Each amplitude and each term of the derivative is rounded by itself, wherever its partner lies.
    """

    rotation: RealRotation = field(name="turn")
    """Without conditions."""
    fixed: int = field(name="fixed")
    """Axes that include all the qubits that it flips."""
    ones: int = field(name="ones")
    """It acts where just these of the `fixed` axes are 1, and on the partners there."""
    unflipped: ClassVar[int] = 0
    """Unflipped qubits are among the `fixed` axes."""

    @property
    def rotations(self) -> tuple[RealRotation]:
        return (self.rotation,)

    @property
    def gates(self) -> tuple[object, ...]:
        return self.rotations

    @property
    def halves(self) -> tuple[Parities, ...]:
        return tuple(
            tuple((axis, dot(axis, ones)) for axis in units(self.fixed))
            for ones in (self.ones, self.ones ^ self.rotation.x)
        )

    @property
    def exchanged_axes(self) -> int:
        return self.rotation.x

    def allows_global(self, axes: int) -> bool:
        return False

    def confined(self, unflipped: int, initial: int) -> Self:
        more = unflipped & ~self.fixed
        return replace(self, fixed=self.fixed | more, ones=self.ones | (initial & more))


SectorSweepPass: TypeAlias = SectorGatePass | SectorStripPass | SectorShearPass | SectorDirectPass


def spares_rows(rotation: RealRotation, shape: Shape) -> bool:
    """Say whether it commutes with every fermionic term within the rows.

    On them it may only have its Jordan-Wigner string, or that times their parity, which is fixed.
    """
    rows, flipped = shape.sides[1].axes, rotation.x & ~shape.imaginary_mask
    string = reduce(xor, (unit - 1 for unit in units(flipped)), 0)
    is_touched = (flipped | tested_qubits(rotation.conditions)) & rows
    return not is_touched and (rotation.z ^ string) & rows in (0, rows)


@lru_cache(1 << 15)
def tied_pattern(flip: int, conditions: Parities) -> tuple[int, int] | None:
    """Return the axes that have one value in the first member of every pair, and the ones in them.

    None unless that says all that the conditions do.
    """
    lowest = [(flip & -flip, 0)] if flip else []
    solved, redundant = eliminate([*lowest, *conditions], -1)
    fixed, ones, others = fixed_by((mask, value) for mask, value, _ in solved)
    return None if others or any(value for _, value in redundant) else (fixed, ones)


def fits_strips(rotation: RealRotation, imaginary_mask: int) -> bool:
    """Say whether it is an excitation, a phase or a sign, controlled by single qubits at most."""
    pattern, flipped = tied_pattern(rotation.x, rotation.conditions), rotation.x & ~imaginary_mask
    if not pattern or flipped & ~pattern[0] or isinstance(rotation, PhasedRotation):
        return False
    return 2 * (flipped & pattern[1]).bit_count() == flipped.bit_count()


def is_givens(rotation: RealRotation, shape: Shape) -> bool:
    """Say whether it rotates 01 into 10 on two qubits of one side, with any signs and phase."""
    flipped = rotation.x & ~shape.imaginary_mask
    if flipped.bit_count() != 2 or not dot(rotation.x, rotation.z):
        return False
    is_complex_linear = not (rotation.x ^ rotation.z) & shape.imaginary_mask
    has_one_side = any(not flipped & ~side.axes for side in shape.sides)
    return is_complex_linear and has_one_side and rotation.conditions == ((flipped, 1),)


def has_complex_sine(rotation: RealRotation, imaginary_mask: int) -> bool:
    """Say whether it flips qubits, and also mixes real and imaginary parts."""
    is_mixing = isinstance(rotation, PhasedRotation) or rotation.x & imaginary_mask
    return bool(is_mixing and rotation.x & ~imaginary_mask)


def as_direct_pass(rotation: RealRotation, imaginary_mask: int) -> SectorDirectPass | None:
    """Make a direct pass, if conditions tie the flipped qubits to a pattern and its opposite."""
    flipped = rotation.x & ~imaginary_mask
    if not flipped or isinstance(rotation, PhasedRotation):
        return None
    pattern = tied_pattern(rotation.x, rotation.conditions)
    if not pattern or flipped & ~pattern[0]:
        return None
    return SectorDirectPass(
        tile=0, rotation=replace(rotation, conditions=()), fixed=pattern[0], ones=pattern[1]
    )
