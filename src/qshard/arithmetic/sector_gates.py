"""The stored passes of a forward or adjoint sweep on a sector."""

from typing import ClassVar, Self, TypeAlias

from msgspec import field
from msgspec.structs import replace

from qshard.arithmetic.gate_passes import RealRotation
from qshard.arithmetic.reach import fixed_by
from qshard.numerics.gf2 import dot, eliminate, units
from qshard.state.layout import Layout, Parities, Pass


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

    def runs_in_place(self, column_axes: int) -> bool:
        """Whether its blocks are whole rows, which are not copied. That changes no bit."""
        return bool(column_axes) and not column_axes & ~self.tile and not self.order_after

    def layout_after(self, layout: Layout) -> Layout:
        ordered = iter(self.order_after)
        return tuple(next(ordered) if axis in self.order_after else axis for axis in layout)

    def allows_global(self, axes: int) -> bool:
        """Say whether these axes can be made global at no cost to the pass."""
        return not (self.tile | self.unflipped) & axes

    def confined(self, unflipped: int, initial: int) -> Self:
        """Return the pass that acts only where the `unflipped` qubits are as in `initial`."""
        return replace(self, unflipped=unflipped, initial=initial & unflipped)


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
    def halves(self) -> tuple[Parities, ...]:
        """The conditions for either member of a pair."""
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


SectorSweepPass: TypeAlias = SectorGatePass | SectorDirectPass


def as_direct_pass(rotation: RealRotation, imaginary_mask: int) -> SectorDirectPass | None:
    """None unless its conditions tie the qubits that it flips to one pattern and its opposite."""
    flipped = rotation.x & ~imaginary_mask
    if not flipped or isinstance(rotation, PhasedRotation):
        return None
    solved, redundant = eliminate([(flipped & -flipped, 0), *rotation.conditions], -1)
    fixed, ones, others = fixed_by((mask, value) for mask, value, _ in solved)
    if others or flipped & ~fixed or any(value for _, value in redundant):
        return None
    return SectorDirectPass(
        tile=0, rotation=replace(rotation, conditions=()), fixed=fixed, ones=ones
    )
