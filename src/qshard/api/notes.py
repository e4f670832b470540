"""What is known about a problem beyond its circuit and operator. A run keeps it."""

from typing import Literal, Self

import msgspec
from msgspec import Struct

from qshard.model.problem import Problem

_KEY = "chemistry"


class Notes(Struct, frozen=True, omit_defaults=True):
    electrons: tuple[int, int] | None = None
    """Spin up and spin down."""
    spin_order: Literal["interleaved", "blocked"] = "interleaved"
    penalty: float = 0.0
    """The weight of the sector penalties that the Hamiltonian includes."""
    reference_energy: float | None = None
    exact_energy: float | None = None
    recipe: str = ""
    """A hash of what `solve` was asked. Integrals differ in their last bits from call to call."""

    @classmethod
    def of(cls, problem: Problem) -> Self:
        return msgspec.json.decode(problem.notes.get(_KEY, "{}"), type=cls)

    def stored(self) -> dict[str, str]:
        return {_KEY: msgspec.json.encode(self).decode()}
