"""Tells where multiplying out an angle, such as w (f - f0), can cost digits."""

import math
from collections.abc import Iterator

from qshard.model.expression import Angle, Expression

_LARGEST_HARMLESS_CONSTANT = 32.0


def peeled(angle: Angle) -> tuple[float, Angle]:
    """Its numerical factor, and the rest."""
    factor = 1.0
    while isinstance(angle, Expression) and angle.operator in ("multiply", "divide"):
        left, right = angle.operands
        if angle.operator == "multiply" and isinstance(left, float):
            factor, angle = factor * left, right
        elif angle.operator == "divide" and isinstance(right, float):
            factor, angle = factor / right, left
        else:
            break
    return factor, angle


def cancelling_terms(angle: Angle) -> list[Angle]:
    """The terms of its linear form, if that rounds them before they cancel. Else none.

    A plain sum of products keeps its value if dividing by its first weight is exact.
    """
    factor, core = peeled(angle)
    if not (summands := _summands(core)):
        return []
    terms = list(_terms(angle, 1.0))
    constants = [abs(each) for each in terms if isinstance(each, float)]
    weighted = [peeled(each) for each in terms if isinstance(each, Expression)]
    is_plain = len(terms) == len(summands) and len({atom for _, atom in weighted}) == len(weighted)
    is_harmless = len(weighted) < 2 or (
        is_plain and all(abs(math.frexp(each)[0]) == 0.5 for each in (factor, weighted[0][0]))
    )
    return [] if is_harmless and sum(constants) <= _LARGEST_HARMLESS_CONSTANT else terms


def _summands(angle: Angle) -> tuple[Angle, ...]:
    return angle.operands if isinstance(angle, Expression) and angle.operator == "add" else ()


def _terms(angle: Angle, weight: float) -> Iterator[Angle]:
    factor, core = peeled(angle)
    if not (summands := _summands(core)):
        yield weight * factor * core
    for each in summands:
        yield from _terms(each, weight * factor)
