"""What an optimizer carries from one step to the next."""

from collections.abc import Sequence
from typing import Literal, TypeAlias

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace
from numpy.typing import NDArray

from qshard.arrays import Floats

QuantizedBasis: TypeAlias = NDArray[np.int8]
Directions: TypeAlias = NDArray[np.float32]
StartVerdict: TypeAlias = Literal["doubted", "left"] | None
"""A start is "doubted" until SPSA's probes or a pool show whether it is stationary. If it is, it is
"left" for one step: the optimizer then begins at a point beside it."""


class ReducedHessian(Struct, frozen=True, eq=False):
    """What BFGS has learnt about the curvature, in the coordinates of its basis."""

    directions: Directions = field(name="directions")
    """Conjugate directions, one a row, newest first."""
    weights: Floats = field(name="weights")
    """Of those, in the search direction."""
    change: Floats = field(name="change")
    """Of the gradient, along the first of them."""


class OptimizerState(Struct, frozen=True, eq=False, omit_defaults=True):
    """The state for a contiguous block of parameters: one rank's, or all of them."""

    point: Floats = field(name="point")
    """The parameters that the next step evaluates."""
    vectors: Floats = field(name="vectors")
    """One row for each of the optimizer's vectors, one column for each parameter."""
    scalars: tuple[float, ...] = field(name="scalars")
    """The same on every rank."""
    basis: QuantizedBasis | None = field(name="basis", default=None)
    """More rows, of one byte for each parameter."""
    hessian: ReducedHessian | None = field(name="hessian", default=None)
    """The same on every rank, so only the first reports it."""
    energy_factor: float | None = field(name="energy_factor", default=None)
    """L-BFGS works on the energy times this. None for runs that release 0.2.0 or earlier began."""
    stalled: bool = field(name="stalled", default=False)
    """Whether the last step's search failed for good, with no sign of a minimum."""
    trials_on_estimates: int = field(name="trials_on_estimates", default=0)
    """While the iterate's gradient is an estimate, how many more trials may fail before L-BFGS
    evaluates the iterate itself."""
    drops_noise: bool = field(name="drops_noise", default=False)
    """Whether a derivative within its rounding counts as 0. Not in runs of 0.4.0 or earlier."""
    start: StartVerdict = field(name="start", default=None)

    def with_rules_of(self, earlier: "OptimizerState") -> "OptimizerState":
        """Take over what a run's first step has fixed for all later ones."""
        return replace(self, energy_factor=earlier.energy_factor, drops_noise=earlier.drops_noise)


def block_of(state: OptimizerState, start: int, stop: int) -> OptimizerState:
    return replace(
        state,
        point=state.point[start:stop].copy(),
        vectors=state.vectors[:, start:stop].copy(),
        basis=None if state.basis is None else state.basis[:, start:stop].copy(),
    )


def as_reported(block: OptimizerState, rank: int) -> OptimizerState:
    return replace(block, hessian=None) if rank else block


def join_blocks(blocks: Sequence[OptimizerState]) -> OptimizerState:
    """The whole state from every rank's block, in rank order."""
    bases = [block.basis for block in blocks if block.basis is not None]
    return replace(
        blocks[0],
        point=np.concatenate([block.point for block in blocks]),
        vectors=np.concatenate([block.vectors for block in blocks], axis=1),
        basis=np.concatenate(bases, axis=1) if bases else None,
    )
