"""Draw results as ratios on one axis: python -m benchmarks.plot RESULTS.json... PICTURE."""

import sys
from pathlib import Path

import matplotlib
import msgspec
from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator

from benchmarks.results import Report

_MET, _MISSED = "#2a6f97", "#d1603d"
_PANELS = {
    "speedup": "times faster than the best peer",
    "slowdown": "times as long as the plain form",
}


def draw(reports: list[Report]) -> Figure:
    groups = [
        [each for report in reports for each in report.results if each.kind == kind]
        for kind in _PANELS
    ]
    figure = Figure((8, 1.6 + 0.22 * sum(map(len, groups))), layout="constrained")
    panels = figure.subplots(len(groups), height_ratios=[len(group) + 1 for group in groups])
    for axes, results, label in zip(panels, groups, _PANELS.values(), strict=True):
        for row, each in enumerate(results):
            colour = _MET if each.met else _MISSED
            axes.plot([1, each.value], [row, row], color=colour, linewidth=6, solid_capstyle="butt")
            axes.plot(each.target or [], [row] if each.target else [], "k|", markersize=10)
            axes.text(
                1.01, row, f"{each.value:.3g}", transform=axes.get_yaxis_transform(), va="center"
            )
        axes.set_yticks(range(len(results)), [each.name.partition("/")[2] for each in results])
        axes.set(xscale="log", xlabel=f"{label} (black: the target)", ylim=(len(results), -1))
        axes.xaxis.set_major_formatter("{x:g}")
        axes.xaxis.set_minor_formatter("")
        axes.xaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axes.axvline(1, color="grey", linewidth=0.8)
        axes.spines[["top", "right"]].set_visible(False)
    return figure


if __name__ == "__main__":
    *sources, picture = map(Path, sys.argv[1:])
    with matplotlib.rc_context({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 9}):
        figure = draw([msgspec.json.decode(path.read_bytes(), type=Report) for path in sources])
        figure.savefig(picture, metadata={"Date": None})
