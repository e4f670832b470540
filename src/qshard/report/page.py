"""Fills the page's template. Jinja escapes every value, so names and messages stay text."""

from collections import Counter
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from pathlib import Path
from statistics import median

from jinja2 import Environment, PackageLoader, StrictUndefined

from qshard.api.connection import Cluster, connected, run_name
from qshard.api.notes import ChemistryNotes
from qshard.cluster.protocol.events import Committed, Event, Notice, RunStatus
from qshard.cluster.protocol.records import HistoryGapError
from qshard.model.problem import Problem
from qshard.paths import FilePath, local_path
from qshard.permissions import write_private
from qshard.report import charts
from qshard.report.results import result_charts
from qshard.units import UNLIMITED_STEPS, counted, duration, size

_LISTED_NOTICES = 500


def write_report(run: FilePath, path: FilePath | None = None, *, cluster: Cluster = None) -> Path:
    """Make one HTML page of a run's energies, gradients, times and failures.

    Write the page, by default to the run's name with ".html" in the current folder. If a part of
    the history is lost, the page says so, and then this raises `HistoryGapError`.
    """
    name = run_name(run)
    target = Path(local_path(path) if path else Path(name).resolve().name + ".html")
    with connected(cluster) as connection:
        client = connection.client
        found = client.snapshot(name)
        status, problem = client.status(found), client.present_problem(found)
        history = client.surviving_history(found)
        results = result_charts(connection, found)
    gaps = [*map(str, history.gaps)]
    events = [event for event in history.events if event.step <= status.step]
    page = render(name, status, problem, events, gaps, results)
    write_private(target, page.encode(errors="replace"))
    if gaps:
        raise HistoryGapError(f"{'; '.join(gaps)}. {target} shows the rest", history.events)
    return target


def render(
    name: str,
    status: RunStatus,
    problem: Problem,
    history: Sequence[Event],
    gaps: Sequence[str] = (),
    results: Mapping[str, str] = {},
) -> str:
    steps = [event for event in history if isinstance(event, Committed)]
    notices = [event for event in history if isinstance(event, Notice)]
    notes = ChemistryNotes.of(problem).with_remarks(notices)
    pages = Environment(
        loader=PackageLoader("qshard.report", "."), autoescape=True, undefined=StrictUndefined
    )
    pages.filters["utc"] = lambda time: f"{datetime.fromtimestamp(time, UTC):%Y-%m-%d %H:%M:%S}"
    pages.filters["duration"] = duration
    return pages.get_template("page.html").render(
        name=name,
        status=status,
        gaps=gaps,
        subject=_subject(status, problem),
        figures=_figures(status, steps, notices, notes),
        charts=_charts(steps, notices, notes) if steps else {},
        results=results,
        phases=_phases(steps, notices),
        notices=notices[-_LISTED_NOTICES:],
        unlisted=max(len(notices) - _LISTED_NOTICES, 0),
        trouble=charts.TROUBLE,
    )


def _subject(status: RunStatus, problem: Problem) -> list[str]:
    circuit, hamiltonian = problem.circuit, problem.hamiltonian
    parts = [
        counted(circuit.qubits, "qubit"),
        counted(len(circuit.gates), "gate"),
        counted(len(circuit.parameters), "parameter"),
        hamiltonian and counted(len(hamiltonian.coefficients), "Pauli term"),
        status.optimizer and status.optimizer.name,
        "energies include penalties" if ChemistryNotes.of(problem).penalties else None,
    ]
    return [part for part in parts if part]


def _figures(
    status: RunStatus, steps: Sequence[Committed], notices: Sequence[Notice], notes: ChemistryNotes
) -> dict[str, str]:
    total = "" if status.steps == UNLIMITED_STEPS else f" of {status.steps:,}"
    figures = {"steps saved": f"{status.step:,}{total}"}
    if status.round is not None:
        figures["rounds of ADAPT-VQE"] = f"{status.round:,}"
    if status.energy is not None:
        figures = {"energy": f"{status.energy:.10f}"} | figures
        if known := notes.yardstick:
            error = status.energy - known[1]
            shown = f"{error:.3g}" if notes.on_sites else f"{1000 * error:.3g} mHa"
            figures[f"above {known[0]}"] = shown
    if steps:
        figures["median step"] = duration(median(step.seconds for step in steps))
        figures["ranks at the last step"] = str(steps[-1].active_ranks)
        figures["exchanged"] = size(sum(step.bytes_sent for step in steps))
    return figures | {"failed attempts": str(sum(each.kind == "failed" for each in notices))}


def _charts(
    steps: Sequence[Committed], notices: Sequence[Notice], notes: ChemistryNotes
) -> dict[str, str]:
    references = dict([notes.yardstick] if notes.yardstick else [])
    if notes.reference_energy is not None:
        references["reference determinant"] = notes.reference_energy
    drawn = {
        "energy": charts.energy_chart(steps, references),
        "time": charts.time_chart(steps, notices),
        "timeline": charts.timeline_chart(steps, notices),
    }
    if errors := charts.error_chart(steps, notes.yardstick, not notes.on_sites):
        drawn["error"] = errors
    if any(step.gradient_norm for step in steps if step.accepted):
        drawn["gradient"] = charts.gradient_chart(steps)
    return drawn


def _phases(
    steps: Sequence[Committed], notices: Sequence[Notice]
) -> list[tuple[str, str, float, float]]:
    """Each phase's name, colour, seconds and percentage."""
    totals: Counter[str] = Counter()
    for seconds in charts.phase_seconds(steps, notices):
        totals.update(seconds)
    return [
        (phase, colour, totals[phase], 100 * totals[phase] / totals.total())
        for phase, colour in charts.PHASE_COLOURS.items()
        if totals[phase]
    ]
