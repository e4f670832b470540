"""Shows committed steps, and the progress inside a long one, in a terminal or in a log."""

import itertools
import logging
import sys
import time
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from typing import TYPE_CHECKING, Self

from msgspec.structs import asdict

from qshard import progress
from qshard.cli.output import print_json, say
from qshard.errors import QshardError
from qshard.units import UNLIMITED_STEPS, counted, duration

if TYPE_CHECKING:
    from rich.progress import Progress as Bars
    from rich.progress import TaskID

    from qshard.api.sweeping import SweepPoint
    from qshard.cluster.protocol.events import Committed, RunStatus

_AVERAGED_STEPS = 50
_LOG_INTERVAL_S = 30.0


class ProgressHandler(logging.Handler):
    """A bar in a terminal, below the steps' bar if there is one. In a log, a line now and then."""

    def __init__(self) -> None:
        super().__init__()
        self.steps_bars: Bars | None = None
        self._shown: tuple[Bars, TaskID] | None = None
        self._logged_at: float | None = None

    def emit(self, record: logging.LogRecord) -> None:
        found: progress.Progress | None = record.__dict__["progress"]
        if found is None:
            self.clear()
        elif self.steps_bars or sys.stderr.isatty():
            if self._shown is None:
                bars = self.steps_bars or _new_bars(on_stderr=True)
                self._shown = bars, bars.add_task("", details="", total=1)
                bars.start()
            bars, task = self._shown
            details = str(found).partition(", ")[2]
            bars.update(task, description=found.phase, completed=found.share or 0, details=details)
        elif self._logged_at is None:
            self._logged_at = time.monotonic()
        elif time.monotonic() - self._logged_at >= _LOG_INTERVAL_S:
            self._logged_at = time.monotonic()
            say(str(found))

    def clear(self) -> None:
        shown, self._shown, self._logged_at = self._shown, None, None
        if shown and shown[0] is self.steps_bars:
            shown[0].remove_task(shown[1])
        elif shown:
            shown[0].stop()


_handler = ProgressHandler()


@contextmanager
def showing_progress() -> Iterator[None]:
    progress.log.addHandler(_handler)
    progress.log.setLevel(logging.DEBUG)
    try:
        yield
    finally:
        _handler.clear()
        progress.log.removeHandler(_handler)


class StepDisplay:
    """Call it with each step. `steps` is the run's total."""

    def __init__(self, steps: int, as_json: bool) -> None:
        self._steps, self._as_json = None if steps == UNLIMITED_STEPS else steps, as_json
        self._recent_seconds: deque[float] = deque(maxlen=_AVERAGED_STEPS)
        self._energy, self.norm_name = "", "gradient"
        self._live = _new_bars(on_stderr=False) if sys.stdout.isatty() and not as_json else None

    def __enter__(self) -> Self:
        if self._live:
            self._live.add_task("preparing", total=self._steps, details="")
            self._live.start()
            _handler.steps_bars = self._live
        return self

    def __exit__(self, *_: object) -> None:
        if self._live:
            _handler.clear()
            _handler.steps_bars = None
            self._live.stop()

    def expect(self, steps: int) -> None:
        """Take the run's total, which for spectra only the submitted run knows."""
        self._steps = None if steps == UNLIMITED_STEPS else steps
        if self._live:
            self._live.update(self._live.task_ids[0], total=self._steps)

    def __call__(self, step: "Committed") -> None:
        if self._as_json:
            print_json(asdict(step))
            return
        self._recent_seconds.append(step.seconds)
        pace = sum(self._recent_seconds) / len(self._recent_seconds)
        count, left = f"step {step.step}", ""
        if self._steps is not None:
            count += f"/{self._steps}"
            left = f"  {duration(pace * max(self._steps - step.step, 0))} left"
        energy = f"energy {step.energy:.10f}"
        if self._live:
            self._energy = energy if step.accepted else self._energy
            self._live.update(
                self._live.task_ids[0],
                completed=step.step,
                description=count,
                details=f"{self._energy}  {duration(pace)} a step{left}",
            )
        else:
            norm = (
                "" if step.gradient_norm is None else f"  {self.norm_name} {step.gradient_norm:.2e}"
            )
            trial = "" if step.accepted else "  (trial)"
            print(f"{count}  {energy}{norm}  {duration(step.seconds)}{left}{trial}", flush=True)


class SweepDisplay:
    """Shows a line on standard error for each point that ends, and in a terminal a bar for all."""

    def __init__(self, points: int) -> None:
        self._points = points
        self._ended, self._steps = itertools.count(1), itertools.count(1)
        self._live = _new_bars(on_stderr=True) if sys.stderr.isatty() else None

    def __enter__(self) -> Self:
        if self._live:
            self._live.add_task(counted(self._points, "point"), total=self._points, details="")
            self._live.start()
        progress.log.disabled = True  # It would jump from run to run.
        return self

    def __exit__(self, *_: object) -> None:
        progress.log.disabled = False
        if self._live:
            self._live.stop()

    def on_step(self, point: str, step: "Committed") -> None:
        if self._live:
            details = f"{counted(next(self._steps), 'step')}, the last of {point}"
            self._live.update(self._live.task_ids[0], details=details)

    def on_point(self, row: "SweepPoint") -> None:
        outcome = row.message or f"energy {row.energy} after {counted(row.step, 'step')}"
        say(f"[{next(self._ended)}/{self._points}] {row.point} {row.state}: {outcome}")
        if self._live:
            self._live.advance(self._live.task_ids[0])


def show_outcome(status: "RunStatus", as_json: bool) -> None:
    if status.state != "done":
        done = f"{status.step:,} of {counted(status.steps, 'step')}"
        done = counted(status.step, "step") if status.steps == UNLIMITED_STEPS else done
        raise QshardError(f"the run is {status.state} after {done}; qshard resume goes on with it")
    solver = "optimizer" if status.optimizer else "search"
    verb = f"The {solver} converged" if status.converged else "Done"
    verb = "The optimizer stalled, without converging," if status.stalled else verb
    energy = "" if status.energy is None else f" Energy {status.energy:.12f}"
    (say if as_json else print)(f"{verb} after {counted(status.step, 'step')}.{energy}")


def _new_bars(on_stderr: bool) -> "Bars":
    from rich.console import Console
    from rich.progress import BarColumn, Progress, SpinnerColumn

    columns = SpinnerColumn(), "{task.description}", BarColumn(None), "{task.fields[details]}"
    return Progress(
        *columns,
        console=Console(stderr=on_stderr),
        transient=True,
        refresh_per_second=5,
        redirect_stdout=not on_stderr,
    )
