"""The way into a cluster: a standing one, or a private one on this machine."""

from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Self

from qshard.arrays import Floats
from qshard.cluster.events import ClusterStatus, Event, Notice, Result, RunStatus, Verdict
from qshard.cluster.options import Options, SaveState
from qshard.model.problem import Problem
from qshard.optimizers.settings import OptimizerSettings
from qshard.rank.requests import Evaluate, Prepare

_DEFAULTS = Options()


class Session:
    """One planned problem. Its ranks stay alive between requests."""

    def request(self, request: Evaluate | Prepare) -> Result:
        """Retried through failures."""
        raise NotImplementedError


class Client:
    """Without a cluster file a run is a directory, and with one it is a name in the ledger.

    Iterators yield steps after their commit, each exactly once and in order, and raise the
    error that ends a run. They check their arguments and submit before they are returned.
    """

    def __init__(self, cluster_file: Path | None = None) -> None: ...

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """End the private cluster. Runs on a standing one go on."""

    def warm_up(self) -> None:
        """Start the private cluster now, without waiting. Call it before reading the input."""

    def train(
        self,
        run: str,
        problem: Problem,
        params: Floats,
        optimizer: OptimizerSettings,
        steps: int,
        save_state: SaveState | None = None,
        options: Options = _DEFAULTS,
    ) -> Iterator[Event]:
        """Start the run, or resume it if it exists and was started alike."""
        raise NotImplementedError

    def resume(
        self,
        run: str,
        steps: int | None = None,
        save_state: SaveState | None = None,
        options: Options = _DEFAULTS,
        replan: bool = False,
    ) -> Iterator[Event]:
        raise NotImplementedError

    def watch(self, run: str, after_step: int | None = None) -> Iterator[Event]:
        """Follow a run to its end, from now or from the step after `after_step`."""
        raise NotImplementedError

    def stop(self, run: str) -> None:
        raise NotImplementedError

    def status(self, run: str) -> RunStatus:
        raise NotImplementedError

    def history(self, run: str) -> list[Event]:
        raise NotImplementedError

    def problem(self, run: str) -> Problem:
        raise NotImplementedError

    def verify(self, run: str, repair: bool = False) -> Verdict:
        """Check the stored state. `resume` also repairs it."""
        raise NotImplementedError

    def session(
        self,
        problem: Problem,
        options: Options = _DEFAULTS,
        announce: Callable[[Notice], None] | None = None,
    ) -> Session:
        """Plan the problem. A client may have many sessions; each switch restarts the ranks."""
        raise NotImplementedError

    def simulate(
        self,
        run: str,
        problem: Problem,
        request: Prepare,
        options: Options = _DEFAULTS,
        announce: Callable[[Notice], None] | None = None,
    ) -> Result:
        """A `Prepare` that saves between stages, and resumes there when it is asked again."""
        raise NotImplementedError

    def cluster_status(self) -> ClusterStatus:
        raise NotImplementedError
