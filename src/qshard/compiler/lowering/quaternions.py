"""Products of one-qubit rotations, kept as unit quaternions so that their sign is exact."""

import math
from collections.abc import Iterable
from functools import cache
from typing import TypeAlias

from qshard.compiler.lowering.angles import QUARTER, AngleTable
from qshard.numerics import softmath

AxisRotation: TypeAlias = tuple[str, float]
"""A rotation about X, Y or Z, and its angle."""
Quaternion: TypeAlias = tuple[float, float, float, float]

UNITS: tuple[Quaternion, ...] = (
    (1.0, 0.0, 0.0, 0.0),
    (0.0, 1.0, 0.0, 0.0),
    (0.0, 0.0, 1.0, 0.0),
    (0.0, 0.0, 0.0, 1.0),
)
"""The identity, and the rotations by pi about X, Y and Z."""

_NEARLY_ONE = 1 - 1e-9


def simplified(rotations: list[AxisRotation], angles: AngleTable) -> list[AxisRotation] | None:
    """The same product as quarter turns and at most one small rotation, if there is such a form."""
    product = _product(rotations)
    if not _keeps_an_axis(*product):
        return None
    rests = []
    for (w, x, y, z), word in _cliffords():
        scalar, *vector = times((w, -x, -y, -z), product)
        if sorted(map(abs, vector))[1] < 1e-9:
            rests.append((scalar, vector, word))
    if not rests:
        return None
    scalar, vector, word = max(rests)
    axis = max(range(3), key=lambda each: abs(vector[each]))
    along = vector.pop(axis)
    if not angles.is_residue(max(map(abs, vector)), len(rotations)):
        return None
    if angles.is_residue(along, len(rotations)):
        return word
    return [("XYZ"[axis], 2 * softmath.atan2(along, scalar)), *word]


def _keeps_an_axis(w: float, x: float, y: float, z: float) -> bool:
    """Does it take some coordinate axis to another? A quick test that most products fail."""
    diagonal = (2 * (w * w + each * each) - 1 for each in (x, y, z))
    others = (2 * (abs(a * b) + abs(w * c)) for a, b, c in ((x, y, z), (y, z, x), (z, x, y)))
    return max(*map(abs, diagonal), *others) > _NEARLY_ONE


def _product(rotations: Iterable[AxisRotation]) -> Quaternion:
    product = UNITS[0]
    for axis, angle in rotations:
        product = times(about("XYZ".index(axis), angle), product)
    return product


def about(axis: int, angle: float) -> Quaternion:
    """The rotation about X, Y or Z, which are numbered from 0."""
    sine = softmath.sin(angle / 2)
    return softmath.cos(angle / 2), sine * (axis == 0), sine * (axis == 1), sine * (axis == 2)


def inverse(rotation: Quaternion) -> Quaternion:
    w, x, y, z = rotation
    return w, -x, -y, -z


def normalised(rotation: Quaternion) -> Quaternion:
    w, x, y, z = rotation
    length = math.sqrt(w * w + x * x + y * y + z * z)
    return w / length, x / length, y / length, z / length


def axis_before(rotation: Quaternion, axis: int) -> tuple[float, float, float]:
    """The direction that the rotation takes to this axis."""
    w, x, y, z = rotation
    if axis == 0:
        return w * w + x * x - y * y - z * z, 2 * (x * y - w * z), 2 * (x * z + w * y)
    if axis == 1:
        return 2 * (x * y + w * z), w * w - x * x + y * y - z * z, 2 * (y * z - w * x)
    return 2 * (x * z - w * y), 2 * (y * z + w * x), w * w - x * x - y * y + z * z


def times(left: Quaternion, right: Quaternion) -> Quaternion:
    (a, b, c, d), (w, x, y, z) = left, right
    return (
        a * w - b * x - c * y - d * z,
        a * x + b * w + c * z - d * y,
        a * y - b * z + c * w + d * x,
        a * z + b * y - c * x + d * w,
    )


@cache
def _cliffords() -> list[tuple[Quaternion, list[AxisRotation]]]:
    """All 48, each with a shortest product of quarter turns."""
    found: dict[tuple[int, ...], tuple[Quaternion, list[AxisRotation]]] = {}
    words: list[list[AxisRotation]] = [[]]
    for word in words:
        product = _product(word)
        if (key := tuple(round(4 * part) for part in product)) not in found:
            found[key] = product, word
            words += [[*word, (axis, k * QUARTER)] for axis in "XYZ" for k in (1, -1, 2, -2, 4)]
    return list(found.values())
