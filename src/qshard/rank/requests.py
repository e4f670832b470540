"""What ranks are asked to do, and what they report. Every rank gets the same request."""

from typing import TypeAlias

from msgspec import Struct

from qshard.arrays import Floats
from qshard.optimizers.state import OptimizerState


class Step(Struct, frozen=True, tag=True):
    """Evaluate one point and update. Ranks keep the updated state for the next `Step`."""

    step: int
    optimizer: "OptimizerSettings"
    start: OptimizerState | None = None
    """The whole committed state. Required at the first step of an epoch."""
    save_as: str | None = None
    """If set, shard files are written and synced under this attempt name."""


class Evaluate(Struct, frozen=True, tag=True):
    params: Floats
    gradient: bool = False


class Prepare(Struct, frozen=True, tag=True):
    """The forward pass alone: digests the state, and may save it and answer queries on it."""

    params: Floats
    save_as: str | None = None
    queries: tuple["Query", ...] = ()


Request: TypeAlias = Step | Evaluate | Prepare


class Outcome(Struct, frozen=True):
    """What all ranks agree on. Rank 0 reports it."""

    energy: float | None = None
    gradient: Floats | None = None
    gradient_norm: float | None = None
    norm: float = 1.0
    accepted: bool = True
    """False for a trial point that the optimizer rejected."""
    converged: bool = False
    answers: tuple["Answer", ...] = ()


class Report(Struct, frozen=True):
    """One rank's word that it completed a request."""

    rank: int
    bytes_sent: int
    seconds: dict[str, float]
    """By phase: forward, hamiltonian, backward, exchange, save, other."""
    shards: tuple["ShardRecord", ...] = ()
    optimizer: OptimizerState | None = None
    """This rank's block after the update."""
    outcome: Outcome | None = None
