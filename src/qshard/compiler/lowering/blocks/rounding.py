"""What may be taken for zero while blocks are rebuilt."""

import math
from collections import Counter
from functools import cache

from qshard.compiler.lowering.angles import QUARTER, AngleTable
from qshard.compiler.lowering.quaternions import Quaternion, normalised
from qshard.model.circuit import Gate
from qshard.model.expression import linear_form
from qshard.numerics import softmath

NEGLIGIBLE = 4e-12
"""Smaller angles and coefficients are not followed. They are removed, at the budget's expense."""
STEP = QUARTER / 16
"""Decompositions of Toffoli gates and the like turn by multiples of this."""
EXACT_STEPS = 128
"""Up to 4 pi, the double nearest to a multiple of `STEP` stands for that multiple."""
_NOISE = 5e-16
_NORM_PER_ENTRY = 4
_LARGEST_RELATIVE = 1e-13
_GRID = 1e6


class NotConservingError(Exception):
    """The circuit changes the number of ones, or no proof of the opposite was found."""


def noise(steps: int) -> float:
    """What arithmetic in doubles gets wrong in a product of so many gates."""
    return _NOISE * math.sqrt(steps)


def most_hidden(gates: list[Gate]) -> float:
    """Bound the change of the state by those errors of primitive gates that can pass for noise.

    An angle next to a multiple of `STEP` shows its error. Each other angle, and each matrix, may
    hide the noise of its block, which is most if all blocks are equally long.
    """
    shown, doubtful = list[float](), 0
    distinct = {id(gate): gate for gate in gates}  # Equal gates are one object.
    for key, count in Counter(map(id, gates)).items():
        gate = distinct[key]
        angle = linear_form(gate.angles[0])[0] if gate.angles else 0.0
        steps = round(angle / STEP) if abs(angle) <= EXACT_STEPS * STEP else 0
        error = abs(angle - steps * STEP) / (1 if gate.name == "gphase" else 2)
        if gate.matrix is None and error <= _NORM_PER_ENTRY * _NOISE:
            shown.append(count * error)
        else:
            doubtful += count
    return math.fsum(shown) + _NORM_PER_ENTRY * noise(doubtful * len(gates))


def remove(error: float, angles: AngleTable, steps: int = 1) -> None:
    """Count a change of this norm in a product of `steps` gates, as noise or else as removed."""
    charge(error, angles, steps)
    if error <= noise(steps):
        angles.noise += error


def charge(error: float, angles: AngleTable, steps: int = 1) -> None:
    """Charge the rounding budget for a change above the noise. The caller measures smaller ones."""
    if not error <= noise(steps) and not angles.may_round(error):
        raise NotConservingError


def remove_relative(error: float, angles: AngleTable, steps: int, unit: float, base: int) -> None:
    """The same for an error that grows with the angle `unit` times `base`, given for one radian."""
    if error > _LARGEST_RELATIVE or not angles.may_drift(error, unit, base, error <= noise(steps)):
        raise NotConservingError
    remove(error, angles, steps)


def snapped(angle: float, angles: AngleTable) -> float:
    """The nearest multiple of pi/32 if little is removed by that, so that errors do not spread."""
    exact = round(angle / STEP) * STEP
    if abs(angle - exact) > NEGLIGIBLE:
        return angle
    remove(abs(angle - exact) / 2, angles)
    return exact


def tidied(rotation: Quaternion, tolerance: float = _NOISE) -> Quaternion:
    """Without the arithmetic's errors, which would add up: in its length, or in exact entries."""
    entries, known = [], _exact_entries()
    for entry in rotation:
        exact = known.get(round(entry * _GRID), 2.0)
        if abs(entry - exact) > tolerance:
            return normalised(rotation)
        entries.append(exact)
    w, x, y, z = entries
    return w, x, y, z


@cache
def _exact_entries() -> dict[int, float]:
    """Those of a rotation by a multiple of `STEP` between two Clifford gates."""
    root = math.sqrt(0.5)
    sines = [softmath.sin(k * STEP / 2) for k in range(-32, 33)]
    entries = [*(root * each for each in sines), *sines, 0.5, -0.5, root, -root]
    return {round(entry * _GRID): entry for entry in entries}
