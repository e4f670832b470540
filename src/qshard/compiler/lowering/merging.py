"""Merges rotations that flip the same qubits by proportional angles into conditional ones.

Such strings are one string times diagonal factors, so their sum is that string times a function of
a few parities, which a Walsh-Hadamard transform tabulates. For X0 Y1 - Y0 X1 it is zero unless the
two qubits differ. For the eight strings of a double excitation it is zero on all but one pattern.
"""

from collections.abc import Iterator
from itertools import islice
from typing import TypeVar

from msgspec import Struct

from qshard.arithmetic.operations import Flip, Sign, Unitary, tested_qubits
from qshard.compiler.lowering.angles import AngleTable, total_of
from qshard.compiler.lowering.symbolic import SymbolicOperation, SymbolicRotation
from qshard.numerics.gf2 import Basis, dot, echelon_form, restrict, units
from qshard.state.layout import mask_of

_Number = TypeVar("_Number", int, float, complex)

_LOOK_BACK = 256
_LARGEST_GROUP = 128


class _RotationGroup(Struct, gc=False):
    """Operations to be merged, the union of their strings, and the other qubits that they read."""

    operations: list[SymbolicOperation]
    x: int
    z: int
    reads: int


def merge_rotations(
    operations: list[SymbolicOperation], angles: AngleTable
) -> list[SymbolicOperation]:
    groups: list[_RotationGroup] = []
    latest: dict[object, int] = {}
    for op in operations:
        group = _RotationGroup([op], *_masks(op))
        if isinstance(op, SymbolicRotation) and op.x:
            key = (op.x, (op.x & op.z).bit_count() & 1, op.conditions, op.base)
            place = latest.get(key)
            if place is not None and _can_join(group, groups, place):
                groups[place].operations.append(op)
                groups[place].z |= op.z
                continue
            latest[key] = len(groups)
        groups.append(group)
    merged: list[SymbolicOperation] = []
    for group in groups:
        rotations = [op for op in group.operations if isinstance(op, SymbolicRotation)]
        merged += _merged(rotations, angles) if len(rotations) > 1 else group.operations
    return merged


def _masks(op: SymbolicOperation) -> tuple[int, int, int]:
    if isinstance(op, Flip):
        return 1 << op.target, 0, op.controls
    if isinstance(op, Sign):
        return 0, 0, op.qubits
    tested = tested_qubits(op.conditions)
    if isinstance(op, Unitary):
        return mask_of(op.qubits), 0, mask_of(op.qubits) | tested
    return op.x, op.z, tested


def _can_join(own: _RotationGroup, groups: list[_RotationGroup], place: int) -> bool:
    """Does `own`, a single rotation, commute with everything after `groups[place]`?"""
    later = len(groups) - 1 - place
    if later > _LOOK_BACK or len(groups[place].operations) >= _LARGEST_GROUP:
        return False
    for group in islice(reversed(groups), later):
        if own.x & group.reads or own.reads & group.x:
            return False
        if own.x & group.z or own.z & group.x:
            for op in group.operations:
                if not isinstance(op, SymbolicRotation) or dot(own.x, op.z) != dot(own.z, op.x):
                    return False
    return True


def _merged(rotations: list[SymbolicRotation], angles: AngleTable) -> Iterator[SymbolicRotation]:
    first = min(rotations, key=lambda rotation: (rotation.z.bit_count(), rotation.z))
    x, z, conditions, base = first.x, first.z, first.conditions, first.base
    scales = [rotation.scale for rotation in rotations]
    addends: dict[int, list[float]] = {}
    for rotation in rotations:
        addends.setdefault(rotation.z, []).append(rotation.scale)
    totals = {other: total_of(each, base) for other, each in addends.items()}
    basis = echelon_form(other ^ z for other in totals)
    dependent = len(Basis(basis).extend(mask for mask, _ in conditions)) < len(conditions)
    if len(totals) > 1 and 1 << len(basis) <= 2 * len(totals) and not dependent:
        values, pivots = [0.0] * (1 << len(basis)), units(Basis(basis).pivots)
        for other, total in totals.items():
            index = restrict(other ^ z, pivots)
            values[index] = -total if ((x & other).bit_count() - (x & z).bit_count()) & 2 else total
        table = enumerate(walsh_transform(values))
        patterns = [(k, value) for k, value in table if not angles.cancels(value, scales, base)]
        if 2 * len(patterns) <= len(totals):
            for pattern, value in patterns:
                tests = tuple((mask, (pattern >> k) & 1) for k, mask in enumerate(basis))
                yield SymbolicRotation(x, z, conditions + tests, value, base)
            return
    for other, total in totals.items():
        if not angles.cancels(total, scales, base):
            yield SymbolicRotation(x, other, conditions, total, base)


def walsh_transform(values: list[_Number]) -> list[_Number]:
    for _ in range(len(values).bit_length() - 1):
        pairs = list(zip(values[::2], values[1::2], strict=True))
        values = [a + b for a, b in pairs] + [a - b for a, b in pairs]
    return values
