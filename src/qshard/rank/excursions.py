"""Carries out the actions that a rank's overflow shards take apart from its home group."""

from collections.abc import Callable
from typing import TYPE_CHECKING

from qshard.exchange.shuffle import shuffle
from qshard.placement.moves import Action, PassRange, Remap, Shuffle
from qshard.state.slices import WHOLE, Piece
from qshard.sweeps.workspace import Sweep

if TYPE_CHECKING:
    from qshard.rank.state import LocalState


def start_on_overflow(
    state: "LocalState", action: Action, sweep: Sweep, phase: str
) -> Callable[[], None]:
    """Start the action, and return the function that finishes it. All ranks must call both."""
    work, ownership = state.work, state.ownership
    first = ownership.home << ownership.shard_bits
    vectors = [vector[first:] for vector in (work.psi, work.lam) if vector is not None]
    match action:
        case Remap(swaps, count):
            timed = state.stopwatch.timing("exchange")
            finish = timed(state.mesh.start_remap)(
                vectors[:count],
                swaps,
                ownership.of_overflow,
                state.team,
                Piece(0, (0,)),
                is_middle=False,
                keeps_signs=state.program.plan.phases[phase].turns_psi,
            )
            return timed(finish)
        case Shuffle(before, after, count) if work.overflow:
            shuffle(vectors[:count], before, after, ownership.shard_bits, state.team, WHOLE)
        case PassRange(start, stop) if work.overflow:
            _, overflow = work.ranges()
            sweep.run(overflow, slice(start, stop))
    return lambda: None
