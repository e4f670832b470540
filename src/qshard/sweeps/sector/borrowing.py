"""The rounds in which a sector's passes borrow amplitudes from other ranks.

In a round each rank copies what it lends into a buffer, exchanges it in place for what it
borrows, and computes. If there are results, they return the same way. What a round holds, and in
which order results are added, is up to the pass.
"""

from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from qshard.arrays import Floats
from qshard.kernels.team import Team
from qshard.kernels.vector import LANES
from qshard.placement.schedule.rounds import in_rounds
from qshard.placement.schedule.tasks import SendPiece, Wait
from qshard.placement.streaming import Results
from qshard.state.sector_format import PADDING_DOUBLES
from qshard.sweeps.workspace import Workspace

_BUFFER_STEP_DOUBLES = 1 << 16
"""Buffers are rounded up to this, so that the team's scratch memory seldom grows."""


class Transfer(NamedTuple):
    """One rank's part in one round. For each peer, both parts start at the same offset."""

    lent: dict[int, slice]
    borrowed: dict[int, slice]
    doubles: int
    """Where the last part ends."""

    @classmethod
    def of(cls, lent: Mapping[int, int], borrowed: Mapping[int, int]) -> "Transfer":
        """Lay out a transfer from the doubles by peer.

        What a rank lends itself stays where it is.
        """
        starts, end = {}, 0
        for peer in sorted({*lent, *borrowed}):
            starts[peer], end = end, end + max(lent.get(peer, 0), borrowed.get(peer, 0))
        sent, received = (
            {peer: slice(starts[peer], starts[peer] + size) for peer, size in sizes.items()}
            for sizes in (lent, borrowed)
        )
        return cls(sent, received, end)


class RoundMemory(NamedTuple):
    """What the stages of a round work on."""

    number: int
    scratches: Floats
    """One row for each thread."""
    buffer: Floats
    """A vector may be loaded at any offset of a transfer."""
    results: int
    """How much further on in the buffer the results lie. With 0 they replace their sources."""


Stage = Callable[[RoundMemory], None]


def borrow(
    work: Workspace,
    transfers: Sequence[Transfer],
    scratch_doubles: int,
    lend: Stage,
    compute: Stage,
    results: Results = Results.NONE,
    take_back: Stage | None = None,
) -> None:
    """Runs one round for each transfer. All ranks must have equally many.

    `lend` fills the lent parts, and `compute` finds the borrowed ones. With `take_back`, `compute`
    leaves a result for each borrowed double, and `take_back` finds one for each lent double.
    Each stage gets the rounds in order. Between machines there are several buffers, so that both
    exchanges travel while a round is computed.
    """
    doubles = buffer_doubles(transfers)
    apart = doubles * (results is Results.APART)
    count = results.buffers(len(transfers), work.overlaps)
    scratches, buffers = team_memory(work.team, scratch_doubles, count, results.parts * doubles)
    rounds = [RoundMemory(k, scratches, buffers[k % count], apart) for k in range(len(transfers))]
    schedule = in_rounds(len(rounds), count, results if take_back else Results.NONE)
    stages = {"lend": lend, "compute": compute, "take back": take_back}
    arrivals: dict[int, Callable[[], None]] = {}
    for instruction in schedule.instructions:
        if isinstance(instruction, Wait):
            for sent in [sent for sent in arrivals if sent <= instruction.number]:
                arrivals.pop(sent)()
            continue
        stage, number = schedule.tasks[instruction.task].action
        (lent, borrowed, _), buffer = transfers[number], rounds[number].buffer
        if isinstance(instruction, SendPiece):
            if stage == "return":
                buffer, lent, borrowed = buffer[apart:], borrowed, lent
            arrival = swap_parts(work, buffer, lent, borrowed, in_background=count > 1)
            arrivals[instruction.number] = arrival
        elif run := stages[stage]:
            run(rounds[number])


def buffer_doubles(transfers: Sequence[Transfer]) -> int:
    """Return the length of a buffer that holds any one of these transfers."""
    doubles = max((transfer.doubles for transfer in transfers), default=0) + PADDING_DOUBLES
    return doubles + -doubles % (_BUFFER_STEP_DOUBLES if doubles > _BUFFER_STEP_DOUBLES else LANES)


def swap_parts(
    work: Workspace, buffer: Floats, *by_peer: dict[int, slice], in_background: bool
) -> Callable[[], None]:
    """Send the first parts of a buffer to the other ranks, and receive the second from them."""
    sends, receives = (
        {peer: buffer[part] for peer, part in parts.items() if peer != work.rank}
        for parts in by_peer
    )
    return work.exchange_buffers(sends, receives, in_background=in_background)


class TeamMemory(NamedTuple):
    scratches: Floats
    """One row for each thread."""
    buffers: Floats


def team_memory(team: Team, scratch_doubles: int, buffers: int, doubles: int) -> TeamMemory:
    """Take both parts from the team's scratch memory, as one array."""
    whole = team.scratch(scratch_doubles + -(-buffers * doubles // team.size)).reshape(-1)
    own = team.size * scratch_doubles
    shared = whole[own : own + buffers * doubles]
    return TeamMemory(whole[:own].reshape(team.size, -1), shared.reshape(buffers, doubles))
