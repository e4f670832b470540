"""Lists the rebuilt rotations. Diagonal ones are delayed, since most of them cancel."""

from qshard.compiler.lowering.angles import CONSTANT, QUARTER, AngleTable
from qshard.compiler.lowering.blocks.excitations import ConservingRotation
from qshard.compiler.lowering.blocks.phases import shortened
from qshard.compiler.lowering.blocks.rounding import NEGLIGIBLE, noise, remove, snapped
from qshard.compiler.lowering.symbolic import SymbolicRotation
from qshard.numerics.gf2 import dot

_MANY_STEPS = 16


class RotationList:
    """The circuit's inverse so far: `rotations`, and then the delayed ones."""

    def __init__(self, angles: AngleTable) -> None:
        self.rotations: list[SymbolicRotation] = []
        self.constants: dict[int, float] = {}
        """The delayed rotations by constant angles, by their strings of Z."""
        self._variables: dict[int, dict[int, float]] = {}
        """The same for each other base. They are listed together, so that they can merge."""
        self._angles = angles

    def add_diagonal(self, z: int, scale: float, base: int = CONSTANT) -> None:
        if not z:
            self._angles.add_phase(scale / 2, base)
            return
        delayed = self.constants if base == CONSTANT else self._variables.setdefault(base, {})
        earlier = delayed.pop(z, 0.0)
        scale += earlier
        if base == CONSTANT:
            scale = snapped(scale, self._angles)
        elif abs(scale) < noise(_MANY_STEPS) * abs(earlier) and self._angles.may_drift(
            abs(scale / earlier) / 2, earlier, base, is_noise=True
        ):
            scale = 0.0
        if scale:
            delayed[z] = scale

    def add_excitation(self, excitation: ConservingRotation, base: int) -> None:
        """Constant phases stay delayed if it is real before them, or else are listed."""
        x, lowest = excitation.x, excitation.x & -excitation.x
        for each in [k for k, own in self._variables.items() if any(dot(z, x) for z in own)]:
            self._list(self._variables.pop(each), each)
        if self._passes(excitation, base):
            return
        self.shorten()
        if self._passes(excitation, base):
            return
        quarters, misfit = _axis_of(excitation, base)
        if misfit > NEGLIGIBLE:
            self.add_diagonal(lowest, QUARTER - excitation.axis)
        self._list({z: self.constants.pop(z) for z in list(self.constants) if dot(z, x)}, CONSTANT)
        if misfit > NEGLIGIBLE:
            self._add_turned(excitation, 1, 0.0, base)
            self.add_diagonal(lowest, excitation.axis - QUARTER)
        else:
            self._add_turned(excitation, quarters, misfit, base)

    def shorten(self) -> None:
        """Cancel delayed rotations whose product is a Clifford gate."""
        self.constants = shortened(self.constants)
        self.add_diagonal(0, self.constants.pop(0, 0.0))

    def take_cliffords(self) -> list[tuple[int, int]]:
        """The delayed rotations by whole quarter turns, as (z, quarters). They are forgotten."""
        whole = [
            z for z, angle in self.constants.items() if angle == round(angle / QUARTER) * QUARTER
        ]
        return [(z, round(self.constants.pop(z) / QUARTER)) for z in whole]

    def finish(self) -> None:
        """List all but the `constants`."""
        for base, delayed in self._variables.items():
            self._list(delayed, base)

    def _passes(self, excitation: ConservingRotation, base: int) -> bool:
        """Lists it before the constant phases, if it is real there."""
        in_the_way = [each for each in self.constants.items() if dot(each[0], excitation.x)]
        moved, error = excitation.before(in_the_way)
        quarters, error = _axis_of(moved, base, error)
        if passes := quarters % 2 == 1 and error <= NEGLIGIBLE:
            self._add_turned(moved, quarters, error, base)
        return passes

    def _add_turned(
        self, excitation: ConservingRotation, quarters: int, error: float, base: int
    ) -> None:
        remove(error, self._angles)
        x, z, conditions, size, _ = excitation
        z, size = z | (x & -x) * (quarters % 2), -size if quarters & 2 else size
        self.rotations.append(SymbolicRotation(x, z, conditions, size, base))

    def _list(self, scales: dict[int, float], base: int) -> None:
        self.rotations += [SymbolicRotation(0, z, (), scale, base) for z, scale in scales.items()]


def _axis_of(excitation: ConservingRotation, base: int, spread: float = 0.0) -> tuple[int, float]:
    """In quarter turns, and the error of taking that for exact if it is uncertain by `spread`."""
    quarters = round(excitation.axis / QUARTER)
    sine = min(1.0, abs(excitation.size) / 2) if base == CONSTANT else 1.0
    return quarters, (abs(excitation.axis - quarters * QUARTER) + spread) * sine
