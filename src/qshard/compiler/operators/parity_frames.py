"""Puts the parity of each spin on an axis, for the stops of a tour that keep it global.

An axis that holds a parity holds no mode, so one mode of each spin, its *pivot*, has no axis: its
occupation follows from the others. A lane that flips a mode flips its spin's pivot too, so that
pivot must lie outside the tile, and changes with the lanes. No global mode can be a pivot either.
"""

from collections.abc import Iterator, Sequence
from itertools import groupby, pairwise, permutations
from typing import NamedTuple, TypeAlias

from msgspec.structs import replace

from qshard.arithmetic.operator_passes import ROW_BITS, ElectronPass, Frame, FramePass
from qshard.arithmetic.rotated_full import VisitPass
from qshard.numerics.gf2 import Basis, units
from qshard.state.layout import Shape, mask_of, members_of

ModePass: TypeAlias = ElectronPass | VisitPass


class ParityAxes(NamedTuple):
    """Where the parities lie during a tour that starts and ends with the qubits `home` global."""

    shape: Shape
    home: int
    spins: list[int]
    axes: list[int]
    substitutes: list[int]
    """For the modes that lost their `axes`, the axes that they take while they are global."""

    def axis_of(self, mode: int) -> int:
        return self.substitutes[self.axes.index(mode)] if mode in self.axes else mode

    def axes_of(self, modes: int) -> int:
        return mask_of(map(self.axis_of, members_of(modes)))

    def suits(self, frame: Frame, modes: int) -> bool:
        """Whether these modes can be global in it."""
        return all(frame[self.axis_of(mode)] == 1 << mode for mode in members_of(modes))

    def frame(self, pivots: Sequence[int], stop: int, following: int) -> Frame:
        """One that suits the stop and, unless a pivot is global there, the following one."""
        held, every = dict(zip(self.axes, self.spins, strict=True)), range(self.shape.axes)
        left = [mode for mode in every if mode not in pivots]
        for mode in *members_of(stop), *members_of(following), *every:
            axis = self.axis_of(mode) if (stop | following) >> mode & 1 else mode
            if mode in left and axis not in held:
                held[axis] = 1 << mode
                left.remove(mode)
        return tuple(held.get(axis) or 1 << left.pop() for axis in every)


def choose_parity_axes(
    spins: list[int], stops: Sequence[int], home: int, shape: Shape
) -> ParityAxes | None:
    """None if some remap involves too many modes. The stops are sets of modes."""
    legs = [before | after for before, after in pairwise([home, *stops, home])]
    if any(not spin & ~leg for spin in spins for leg in legs):
        return None
    axes, substitutes = list[int](), list[int]()
    for spin in spins:
        free = set(range(shape.qubits)).difference(axes, substitutes)
        choices = [
            (sum(leg >> axis & 1 for leg in legs), axis, substitute)
            for axis, substitute in permutations(sorted(free), 2)
            if (spin & ~home) >> axis & 1
            and not any(leg >> axis & leg >> substitute & 1 for leg in legs)
        ]
        if not choices:
            return None
        _, axis, substitute = min(choices)
        axes.append(axis)
        substitutes.append(substitute)
    return ParityAxes(shape, home, spins, axes, substitutes)


def in_parity_frames(
    passes: Sequence[ModePass], parities: ParityAxes, lanes_after: tuple[int, ...]
) -> Iterator[ModePass | FramePass]:
    """The passes, between changes of frame that start and end with each qubit on its own axis.

    They come with modes in place of axes. Their `lowest` has a pivot more for each spin in it.
    """
    groups = [[*run] for _, run in groupby(passes, lambda each: (each.global_axes, each.lowest))]
    walk = _FrameWalk(parities)
    stops = [group[0].global_axes for group in groups]
    for number, group in enumerate(groups):
        following = next((stop for stop in stops[number:] if stop != stops[number]), parities.home)
        yield from walk.through(group, following)
    yield from walk.home_again(lanes_after)


class _FrameWalk:
    """Follows the frame, the lanes and the global axes from one group of passes to the next."""

    def __init__(self, parities: ParityAxes) -> None:
        self._parities = parities
        self._plain = self._frame = tuple(units((1 << parities.shape.axes) - 1))
        self._stop, self._global_axes = parities.home, 0
        self._lanes: tuple[int, ...] = ()
        self._has_lam = False

    def through(self, group: list[ModePass], following: int) -> Iterator[ModePass | FramePass]:
        parities, stop, reserved = self._parities, group[0].global_axes, group[0].lowest
        choices = [spin & mask_of(reserved) or spin & ~stop for spin in parities.spins]
        pivots = [self._pivot(modes, self._stop, following) for modes in choices]
        frame = parities.frame(pivots, stop, following)
        swapped = parities.axes_of(self._stop), parities.axes_of(following)
        framed = [member.in_frame(frame, swapped) for member in group]
        lanes = framed[0].lowest[:ROW_BITS]
        if stop != self._stop or not self._has_lam:
            yield from self._leave_for(stop, frame, lanes)
            self._global_axes = parities.axes_of(stop) | mask_of(parities.axes)
        yield from self._change(frame, lanes)
        self._lanes, self._has_lam = lanes, True
        yield from (replace(member, global_axes=self._global_axes) for member in framed)

    def home_again(self, lanes: tuple[int, ...]) -> Iterator[FramePass]:
        yield from self._leave_for(self._parities.home, self._frame, lanes)
        self._global_axes = self._parities.home
        yield from self._change(self._plain, lanes)

    def _pivot(self, modes: int, *stops: int) -> int:
        """One of the modes that is not global at these stops, or else the pivot so far."""

        def badness(mode: int) -> tuple[int, bool]:
            return sum(stop >> mode & 1 for stop in stops), 1 << mode in self._frame

        return min(members_of(modes), key=badness)

    def _leave_for(self, stop: int, frame: Frame, lanes: tuple[int, ...]) -> Iterator[FramePass]:
        """Prepare the remap. If it can, the same pass prepares the `frame` and `lanes` after it."""
        parities, both = self._parities, self._stop | stop
        swapped = parities.axes_of(both) | mask_of(parities.axes)
        if not parities.suits(frame, both):
            frame = self._frame
        if frame == self._plain or not parities.suits(frame, both):
            pivots = [self._pivot(spin & ~both) for spin in parities.spins]
            frame = parities.frame(pivots, self._stop, stop)
        axes = dict.fromkeys([*lanes, *self._lanes, *range(parities.shape.axes)])
        yield from self._change(frame, tuple(a for a in axes if not swapped >> a & 1)[:ROW_BITS])
        self._stop = stop

    def _change(self, frame: Frame, lanes: tuple[int, ...]) -> Iterator[FramePass]:
        if frame == self._frame:
            return
        changed = mask_of(axis for axis, modes in enumerate(frame) if modes != self._frame[axis])
        yield FramePass(
            tile=changed | mask_of(lanes),
            global_axes=self._global_axes,
            parities=tuple(map(Basis(self._frame).coordinates, frame)),
            lanes=lanes,
            moves_lam=self._has_lam,
        )
        self._frame, self._lanes = frame, lanes
