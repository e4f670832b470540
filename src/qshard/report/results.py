"""The charts of what an evolution or a run of spectra has found."""

import numpy as np

from qshard.api.connection import Connection
from qshard.api.evolution import Evolution, evolution_of
from qshard.api.response_results import GreensFunction, Poles, Spectrum, merged, result_of
from qshard.arrays import Floats
from qshard.cluster.client.client import RunSnapshot
from qshard.procedures import evolution, response
from qshard.report.charts import curves_chart
from qshard.storage.ledger import DamagedError

_POINTS, _WIDTHS_ACROSS = 1000, 150
_SHOWN_SHARE = 1e-3
"""Of the strongest pole's weight. Weaker ones do not widen the chart."""
_MOST_CHARTS = 12


def result_charts(connection: Connection, run: RunSnapshot) -> dict[str, str]:
    """Draw them, by their titles. Other kinds have none, nor a run whose rows are unusable."""
    if run.entry.audit.doubt:
        return {}
    try:
        if run.entry.spec.kind == evolution.KIND and run.entry.steps.length:
            return _series(evolution_of(connection, run))
        return _spectra(result_of(connection, run)) if run.entry.spec.kind == response.KIND else {}
    except DamagedError:
        return {}


def _series(found: Evolution) -> dict[str, str]:
    order, overlaps = np.argsort(found.times, kind="stable"), found.overlaps
    charts: dict[str, dict[str, Floats]] = {
        "Energy": {"energy": found.energies},
        "Overlap with the start": {
            "size": np.abs(overlaps),
            "real": overlaps.real,
            "imaginary": overlaps.imag,
        },
    }
    if np.isnan(found.energies).any():
        del charts["Energy"]
    charts |= {
        f"Observable {name}": {name: own} for name, own in [*found.values.items()][:_MOST_CHARTS]
    }
    return {
        title: curves_chart("time", "", found.times[order], {k: x[order] for k, x in own.items()})
        for title, own in charts.items()
    }


def _spectra(found: Spectrum | GreensFunction) -> dict[str, str]:
    if isinstance(found, Spectrum):
        total: Poles = found
        charts = {f"Spectrum of {name}": {name: own} for name, own in found.parts.items()}
    else:
        total = merged(found.recurrences)
        terms = ("removal", found.removal), ("addition", found.addition)
        charts = {
            f"Spectral function of orbital {k}": {name: own[k] for name, own in terms if k in own}
            for k in found.addition | found.removal
        }
    if not len(total.poles):
        return {}
    strong = total.poles[total.weights >= _SHOWN_SHARE * total.weights.max()]
    width = (np.ptp(strong) or abs(strong[0]) or 1.0) / _WIDTHS_ACROSS
    points = np.linspace(strong[0] - 10 * width, strong[-1] + 10 * width, _POINTS)
    if len(charts) > 1 and not found.unreached:
        charts = {"Sum of all": {"sum": total}} | charts
    across = f"energy above the state's, with a half width of {width:.2g}"
    return {
        title: curves_chart(
            across, "intensity", points, {k: x.intensity(points, width) for k, x in own.items()}
        )
        for title, own in [*charts.items()][: 1 + _MOST_CHARTS]
    }
