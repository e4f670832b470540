"""A run's charts, as SVG text. They share the step axis, apart from the timeline."""

import io
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime

import numpy as np
from matplotlib import dates, rc_context
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator

from qshard.arrays import Floats
from qshard.cluster.protocol.events import Committed, Notice
from qshard.units import CHEMICAL_ACCURACY

TROUBLE = ("failed", "degraded", "refused", "slow", "set_aside", "ledger", "damaged")
PHASE_COLOURS = {
    "forward": "#0072b2",
    "hamiltonian": "#e69f00",
    "backward": "#56b4e9",
    "exchange": "#009e73",
    "save": "#cc79a7",
    "other": "#999999",
    "growing the circuit": "#f0e442",
    "commit and recovery": "#d55e00",
}
_LINE, _MUTED, _ALARM, _GOOD = "#0072b2", "#8a8f98", "#d55e00", "#009e73"
_MOST_BARS = 240
_MOST_CURVES = 4


def phase_seconds(steps: Sequence[Committed], notices: Sequence[Notice]) -> list[dict[str, float]]:
    """Split all of each step's time into phases.

    What the ranks did not account for lies between their steps. There a round of ADAPT-VQE screens
    the pool and starts new ranks. If an attempt failed there too, the two cannot be told apart, and
    both count as recovery.
    """
    grown = {each.step for each in notices if each.kind == "grown"}
    grown -= {each.step for each in notices if each.kind == "failed"}
    split = []
    for step in steps:
        rest = "growing the circuit" if step.step - 1 in grown else "commit and recovery"
        rest_s = max(step.seconds - sum(step.phase_seconds.values()), 0.0)
        split.append(step.phase_seconds | {rest: rest_s})
    return split


def energy_chart(steps: Sequence[Committed], references: dict[str, float]) -> str:
    axes = _step_axes("energy")
    _draw(axes, [(step.step, step.energy) for step in steps if step.accepted], "iterates")
    for (name, energy), style in zip(references.items(), ("--", ":", "-."), strict=False):
        axes.axhline(energy, color="#444444", linestyle=style, linewidth=1, label=name)
    axes.set_ylim(axes.get_ylim())  # A wild trial must not flatten the curve.
    if trials := [(step.step, step.energy) for step in steps if not step.accepted]:
        axes.plot(*zip(*_thinned(trials), strict=True), "x", color=_MUTED, ms=4, label="trials")
    axes.ticklabel_format(axis="y", useOffset=False)
    return _svg(axes)


def error_chart(
    steps: Sequence[Committed], yardstick: tuple[str, float] | None, in_hartree: bool = True
) -> str | None:
    """Draw each step's error.

    Without a yardstick, the run's lowest energy stands in. None if no step differs from it.
    """
    iterates = [(step.step, step.energy) for step in steps if step.accepted]
    name, base = yardstick or ("the run's lowest", min((e for _, e in iterates), default=0.0))
    above = [(step, energy - base) for step, energy in iterates if energy > base]
    below = [(step, base - energy) for step, energy in iterates if energy < base]
    if not (above or below):
        return None
    axes = _step_axes(f"energy above {name}")
    _draw(axes, above)
    if below:
        axes.plot(*zip(*below, strict=True), color=_ALARM, linewidth=1.5, label="below it")
    if yardstick and in_hartree:
        axes.axhline(CHEMICAL_ACCURACY, color=_GOOD, linestyle="--", linewidth=1, label="1.6 mHa")
    axes.set_yscale("log")
    return _svg(axes)


def gradient_chart(steps: Sequence[Committed]) -> str:
    axes = _step_axes("gradient norm")
    _draw(axes, [(s.step, s.gradient_norm) for s in steps if s.accepted and s.gradient_norm])
    axes.set_yscale("log")
    return _svg(axes)


def curves_chart(across: str, up: str, points: Floats, curves: Mapping[str, Floats]) -> str:
    """Draw the first few curves, by their names."""
    axes = _axes(across, up)
    for name, values in [*curves.items()][:_MOST_CURVES]:
        label = " " + name.replace("$", r"\$")  # Matplotlib hides "_a", and typesets "$a$".
        axes.plot(points, values, linewidth=1.5, marker="." * (len(points) <= 60), label=label)
    return _svg(axes)


def time_chart(steps: Sequence[Committed], notices: Sequence[Notice]) -> str:
    """Long runs are averaged over equal groups of steps."""
    axes = _step_axes("seconds a step")
    split = phase_seconds(steps, notices)
    starts = np.arange(0, len(steps), -(-len(steps) // _MOST_BARS))
    edges = np.append(starts, len(steps))
    below = np.zeros(len(starts))
    for phase, colour in PHASE_COLOURS.items():
        sums = np.add.reduceat([seconds.get(phase, 0.0) for seconds in split], starts)
        above = below + sums / np.diff(edges)
        axes.stairs(above, edges + steps[0].step - 0.5, baseline=below, fill=True, color=colour)
        below = above
    return _svg(axes)


def timeline_chart(steps: Sequence[Committed], notices: Sequence[Notice]) -> str:
    axes = _axes("time (UTC)", "steps saved")
    _draw(axes, [(_date(step.time), step.step) for step in steps])
    for kinds, marker, colour, label in (
        (("started",), "^", _GOOD, "ranks started"),
        (TROUBLE, "x", _ALARM, "failure"),
    ):
        if marks := [(_date(each.time), each.step) for each in notices if each.kind in kinds]:
            axes.plot(*zip(*_thinned(marks), strict=True), marker, color=colour, label=label)
    locator = dates.AutoDateLocator(tz=UTC, minticks=3)
    axes.xaxis.set_major_locator(locator)
    axes.xaxis.set_major_formatter(dates.ConciseDateFormatter(locator, tz=UTC))
    axes.yaxis.set_major_locator(MaxNLocator(integer=True))
    return _svg(axes)


def _date(unix_seconds: float) -> float:
    return float(dates.date2num(datetime.fromtimestamp(unix_seconds, UTC)))


def _thinned(points: Sequence[tuple[float, float]]) -> Sequence[tuple[float, float]]:
    return points[:: len(points) // 2000 + 1]


def _draw(axes: Axes, points: Sequence[tuple[float, float]], label: str | None = None) -> None:
    marker = "." if len(points) <= 60 else None
    axes.plot(*zip(*points, strict=True), color=_LINE, linewidth=1.5, marker=marker, label=label)


def _step_axes(quantity: str) -> Axes:
    axes = _axes("step", quantity)
    axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
    return axes


def _axes(across: str, up: str) -> Axes:
    axes = Figure(figsize=(10, 3.2)).add_axes((0.1, 0.17, 0.88, 0.73), xlabel=across, ylabel=up)
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(axis="y", color="#e5e7eb")
    axes.set_axisbelow(True)
    return axes


def _svg(axes: Axes) -> str:
    if axes.get_legend_handles_labels()[0]:
        axes.legend(frameon=False, loc="lower right", bbox_to_anchor=(1, 0.97), ncols=4)
    text = io.StringIO()
    no_metadata = dict.fromkeys(("Creator", "Date", "Format", "Type"))
    with rc_context({"svg.hashsalt": "qshard"}):
        axes.figure.canvas.print_figure(text, format="svg", metadata=no_metadata)
    return text.getvalue()[text.getvalue().index("<svg") :]
