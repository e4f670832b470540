"""A thread that remaps pieces of the vectors while the rank computes on others."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from qshard.kernels.team import Team


class Background:
    """Jobs run in order, and none after one has failed. They get a team, and scratch, of their own.

    The rank must make no other call on its mesh until it has waited for them all.
    """

    def __init__(self, threads: int) -> None:
        self.team = Team(threads)
        self._thread = ThreadPoolExecutor(1)
        self._jobs: list[Future[None]] = []
        self._failure: BaseException | None = None

    def start(self, job: Callable[[Team], None]) -> None:
        self._jobs.append(self._thread.submit(self._run, job))

    def wait(self, jobs: int) -> None:
        """Until so many have ended since the last `finish`."""
        self._jobs[jobs - 1].result()
        self.check()

    def check(self) -> None:
        if self._failure:
            raise self._failure

    def finish(self) -> None:
        self.wait(len(self._jobs))
        self._jobs.clear()

    def _run(self, job: Callable[[Team], None]) -> None:
        try:
            if not self._failure:
                job(self.team)
        except BaseException as error:
            self._failure = error
