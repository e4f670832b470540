"""Angles: numbers, or expressions over a circuit's parameters."""

from typing import TypeAlias

from msgspec import Struct


class Expression(Struct, frozen=True, array_like=True):
    """`operator` applied to `operands`; the operator "parameter" reads parameter `index`."""

    operator: str
    operands: tuple["Angle", ...] = ()
    index: int = 0


Angle: TypeAlias = float | Expression
