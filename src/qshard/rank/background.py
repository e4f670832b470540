"""Direct exchanges that go on while a rank's own team runs passes on other slices."""

from collections.abc import Callable, Sequence
from concurrent import futures
from dataclasses import replace
from functools import partial
from itertools import chain

from qshard.exchange.mesh import Mesh
from qshard.faults import fault_context
from qshard.kernels.team import Team, allocate
from qshard.placement.moves import PassRange
from qshard.state.slices import Piece, Slice
from qshard.sweeps.sector.borrowing import RoundMemory, Stage, Transfer, buffer_doubles, swap_parts
from qshard.sweeps.workspace import Sweep, Workspace

_Call = Callable[[], None]


class BackgroundPasses:
    """Runs direct passes with threads and buffers of their own, two slices at a time.

    A pass needs the whole result of the one before it. So two slices take turns: one's round
    travels while the other's is rotated and its next is packed. The order depends only on that of
    the pieces. Meanwhile no other thread of the rank may start an exchange.
    """

    def __init__(self, mesh: Mesh, threads: int) -> None:
        self._mesh, self._team, self._queue = mesh, Team(threads), futures.ThreadPoolExecutor(1)
        self._buffers = [allocate(0), allocate(0)]
        """The first is free."""
        self._unpaired: list[_Call] = []
        """What is left to do for a slice that has begun, and waits for another."""
        self._travelling: Slice | None = None
        self._on_arrival: list[_Call] = []
        self._last_piece: Piece | None = None

    def start(
        self, sweep: Sweep, work_for: Callable[[int], Workspace], run: PassRange, piece: Piece
    ) -> _Call:
        """Queue one piece, and return the function that waits for it. Each pass has a workspace."""
        works = {number: work_for(number) for number in range(run.start, run.stop)}
        self._team.limit = works[run.start].team.limit
        monitor = self._mesh.exchanger.monitor
        exchange = partial(self._mesh.exchange_buffers, self._team)
        self._last_piece, ends = piece, [futures.Future[None]() for _ in piece.values]
        for value, end in zip(piece.values, ends, strict=True):
            part = Slice(piece.fixed, value)
            own = partial(
                replace,
                team=self._team,
                exchange_buffers=exchange,
                defer_rounds=partial(self._send_rounds, part),
                afterwards=partial(self._after, part),
            )
            calls: list[_Call] = [
                partial(sweep.run, own(work), slice(number, number + 1), part)
                for number, work in works.items()
            ]
            calls.append(partial(self._after, part, partial(end.set_result, None)))
            self._queue.submit(monitor.guard, self._add_slice, calls)

        def wait() -> None:
            finished = self._queue.submit(monitor.guard, self._finish)
            for end in [finished] if piece is self._last_piece else ends:
                futures.wait({end, finished}, return_when=futures.FIRST_COMPLETED)
            monitor.raise_failure()

        return wait

    def _add_slice(self, calls: list[_Call]) -> None:
        first, *rest = calls
        earlier, self._unpaired = self._unpaired, [] if self._unpaired else rest
        self._make_calls([first, *chain.from_iterable(zip(earlier, rest, strict=False))])

    def _finish(self) -> None:
        calls, self._unpaired = self._unpaired, []
        self._make_calls([*calls, self._await_round])
        fault_context(direct=0)

    def _make_calls(self, calls: list[_Call]) -> None:
        for call in calls:
            self._mesh.exchanger.monitor.raise_failure()
            call()

    def _after(self, part: Slice, call: _Call) -> None:
        """Make the call as soon as no round of this slice is under way."""
        if self._travelling == part:
            self._on_arrival.append(call)
        else:
            call()

    def _await_round(self) -> None:
        calls, self._on_arrival, self._travelling = self._on_arrival, [], None
        self._make_calls(calls)

    def _send_rounds(
        self,
        part: Slice,
        work: Workspace,
        transfers: Sequence[Transfer],
        scratch_doubles: int,
        lend: Stage,
        compute: Stage,
    ) -> None:
        """Do what `borrow` does, but leave the last round on the wire."""
        if self._travelling == part:
            self._await_round()
        doubles = buffer_doubles(transfers)
        for number, (lent, borrowed, _) in enumerate(transfers):
            free, busy = self._buffers
            free = free if len(free) >= doubles else allocate(doubles)
            memory = RoundMemory(number, self._team.scratch(scratch_doubles), free, 0)
            lend(memory)
            self._buffers = [busy, free]
            arrival = swap_parts(work, free, lent, borrowed, in_background=True)
            self._await_round()
            self._travelling, self._on_arrival = part, [arrival, partial(compute, memory)]
