"""Writes a diagonal unitary as rotations about strings of Z."""

import math

from qshard.compiler.lowering.angles import QUARTER
from qshard.compiler.lowering.blocks.rounding import NEGLIGIBLE, STEP
from qshard.compiler.lowering.merging import walsh_transform
from qshard.numerics.gf2 import Basis, combine, units

_MOST_PARITIES = 6
_FEWEST_THAT_CANCEL = 7


def as_strings(phases: list[float], parities: list[int]) -> tuple[dict[int, float], float]:
    """Angles by string for these phases of each pattern of the parities, and the error.

    Phases are only known modulo 2 pi. As a polynomial in bits they have one form with the least
    coefficients, which the Moebius transform finds.
    """
    steps, bits = phases, units(len(phases) - 1)
    for bit in bits:
        steps = [each - steps[k ^ bit] if k & bit else each for k, each in enumerate(steps)]
    turns = [math.floor(each / math.tau + 0.5 - 1e-9) for each in steps]
    for bit in bits:
        turns = [each + turns[k ^ bit] if k & bit else each for k, each in enumerate(turns)]
    whole, angles, removed = walsh_transform(turns), {}, [0.0] * len(phases)
    for k, value in enumerate(walsh_transform(phases)):
        angle = -2 * (value - math.tau * math.remainder(whole[k], len(phases))) / len(phases)
        exact = round(angle / STEP) * STEP
        if abs(angle - exact) <= NEGLIGIBLE:
            angle, removed[k] = exact, (angle - exact) / 2
        if angle:
            angles[combine(parities, k)] = angle
    return angles, max(map(abs, walsh_transform(removed)))


def cost_of(angles: dict[int, float]) -> int:
    """How many of these rotations are neither Clifford gates nor the global phase."""
    return sum(angle != round(angle / QUARTER) * QUARTER for z, angle in angles.items() if z)


def shortened(angles: dict[int, float]) -> dict[int, float]:
    """The same product, without the likes of all 15 strings on 4 qubits by pi/4, which is 1.

    They are sought in the span of the latest strings. It is `angles` itself if none is found.
    """
    exact = {z: angle for z, angle in angles.items() if angle == round(angle / STEP) * STEP}
    wide = [z for z in reversed(exact) if z & (z - 1)]
    if len(wide) < _FEWEST_THAT_CANCEL:
        return angles
    span = Basis()
    span.extend(wide, _MOST_PARITIES)
    own = {z: angle for z, angle in exact.items() if z in span}
    basis = Basis(sorted(own, key=lambda z: (round(own[z] / STEP) % 8 == 0, z.bit_count())))
    halves = [0.0] * (1 << len(basis))
    for z, angle in own.items():
        halves[basis.coordinates(z)] = -angle / 2
    other, _ = as_strings(walsh_transform(halves), basis.vectors)
    if cost_of(other) >= cost_of(own):
        return angles
    rest = {z: angle for z, angle in angles.items() if z not in own}
    return rest | {z: rest.get(z, 0.0) + angle for z, angle in other.items()}
