"""Direct exchanges that go on while a rank's own team runs passes on other slices."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial

from qshard.exchange.mesh import Mesh
from qshard.kernels.team import Team
from qshard.placement.direct_runs import DirectRun
from qshard.state.slices import Piece, Slice
from qshard.sweeps.workspace import Sweep, Workspace


class BackgroundPasses:
    """They pack and rotate between their rounds, so they have threads and buffers of their own.

    While one is under way, no other thread of the rank may start an exchange.
    """

    def __init__(self, mesh: Mesh, threads: int) -> None:
        self._mesh, self._team, self._queue = mesh, Team(threads), ThreadPoolExecutor(1)

    def start(
        self, sweep: Sweep, work: Workspace, run: DirectRun, piece: Piece
    ) -> Callable[[], None]:
        """Queue one piece. Returns the function that waits for it."""
        self._team.limit, monitor = work.team.limit, self._mesh.exchanger.monitor
        exchange = partial(self._mesh.exchange_buffers, self._team)
        own = replace(work, team=self._team, exchange_buffers=exchange)

        def run_slices() -> None:
            for value in piece.values:
                monitor.raise_failure()
                sweep.run(own, slice(run.start, run.stop), Slice(piece.fixed, value))

        done = self._queue.submit(monitor.guard, run_slices)

        def wait() -> None:
            done.result()
            monitor.raise_failure()

        return wait
