"""The passes that apply an operator."""

from typing import TypeAlias

from msgspec import Struct

from qshard.planning.circuit.operations import Flip
from qshard.planning.hamiltonian.terms import Terms
from qshard.planning.layout import Pass


class PauliPass(Pass, frozen=True, kw_only=True):
    """Any terms that flip axes of the tile and, beside them, exactly the axes in `partner`.

    The first three of `lowest` are the vector lanes.
    """

    terms: Terms
    overwrites: bool = False
    """Set on an operator's first pass, before which lam holds garbage."""


HamiltonianPass: TypeAlias = PauliPass


class HamiltonianPlan(Struct, frozen=True):
    passes: tuple[HamiltonianPass, ...]
    basis_change: tuple[Flip, ...] = ()
    """The passes apply the operator to the state as it is after these operations."""
    cleanup: float = 0.0
    """A bound on the norm of the rounding residue that the passes leave out."""
