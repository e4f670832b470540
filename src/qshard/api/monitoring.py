"""The figures of `status`, for Prometheus."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from typing import get_args

from prometheus_client import CollectorRegistry, generate_latest, start_http_server
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from qshard.api.connection import Cluster, connected, log, run_name
from qshard.cluster.client.leader import UnreachableError
from qshard.cluster.client.trouble import in_haste
from qshard.cluster.protocol.events import JobState, RunStatus
from qshard.errors import InputError, QshardError
from qshard.paths import FilePath
from qshard.units import UNLIMITED_STEPS
from qshard.wire.cluster_file import LOOPBACK

_LONGEST_TROUBLE_S = 10.0
_GAUGES: dict[str, tuple[str, Callable[[RunStatus], float | None]]] = {
    "step": ("The last committed step.", lambda run: run.step),
    "goal_steps": (
        "The step at which the run ends.",
        lambda run: None if run.steps == UNLIMITED_STEPS else run.steps,
    ),
    "energy": ("Of the result so far.", lambda run: run.energy),
    "last_commit_timestamp_seconds": ("The time of the last commit.", lambda run: run.committed_at),
    "steps_per_hour": ("Over the last 64 steps.", lambda run: run.steps_per_hour),
    "expected_end_timestamp_seconds": ("The end at that pace.", lambda run: run.expected_end),
    "ranks": ("The ranks that work on the run.", lambda run: len(run.ranks)),
    "spares": ("Idle slots that could replace one of its ranks.", lambda run: run.spares),
    "ledger_spares": ("Members that its etcd could still lose.", lambda run: run.ledger_spares),
}


def metrics(*runs: FilePath, cluster: Cluster = None) -> str:
    """The figures of `status` for these runs, in Prometheus's text format."""
    with connected(cluster) as connection:
        found = {name: connection.client.status(name) for name in map(run_name, runs)}
    return generate_latest(_registry(lambda: found)).decode()


@contextmanager
def serving_metrics(
    *runs: FilePath, port: int, listen: str = LOOPBACK, cluster: Cluster = None
) -> Iterator[None]:
    """Serve `metrics` over plain HTTP during a `with` block, to anybody who can reach the port.

    Each request reads the runs anew. For one that cannot be read, `qshard_run_up` is 0.
    """
    names = [*map(run_name, runs)]
    with connected(cluster):  # A bad cluster file is an error now, and not at each request.
        registry = _registry(partial(_readable, names, cluster))
    try:
        server, thread = start_http_server(port, listen, registry)
    except (OSError, OverflowError) as error:
        raise InputError(f"cannot listen on port {port} of {listen}: {error}") from error
    with server:
        try:
            yield
        finally:
            server.shutdown()
            thread.join()


def _readable(names: Sequence[str], cluster: Cluster) -> dict[str, RunStatus | None]:
    """A new connection, unlike one that has been answered, does not wait out a missing leader."""
    found: dict[str, RunStatus | None] = dict.fromkeys(names)
    with in_haste(_LONGEST_TROUBLE_S), ExitStack() as stack:
        try:
            connection = stack.enter_context(connected(cluster))
        except QshardError as error:
            log.warning("warning: no run can be read: %s", error)
            return found
        for name in names:
            try:
                found[name] = connection.client.status(name)
            except QshardError as error:
                log.warning("warning: %s cannot be read: %s", name, error)
                if isinstance(error, UnreachableError):
                    break
    return found


def _registry(read: Callable[[], Mapping[str, RunStatus | None]]) -> CollectorRegistry:
    class Runs(Collector):
        def collect(self) -> Iterator[Metric]:
            return _families(read())

    registry = CollectorRegistry()
    registry.register(Runs())
    return registry


def _families(runs: Mapping[str, RunStatus | None]) -> Iterator[Metric]:
    """A figure that a run does not have is left out."""
    up = GaugeMetricFamily("qshard_run_up", "1 if the run could be read.", labels=["run"])
    state = GaugeMetricFamily("qshard_run_state", "1 for the run's state.", labels=["run", "state"])
    failures = CounterMetricFamily("qshard_run_failures", "Failed attempts.", labels=["run"])
    gauges = [
        (GaugeMetricFamily(f"qshard_run_{name}", meaning, labels=["run"]), figure_of)
        for name, (meaning, figure_of) in _GAUGES.items()
    ]
    for name, run in runs.items():
        up.add_metric([name], run is not None)
        if run is None:
            continue
        for each in get_args(JobState):
            state.add_metric([name, each], run.state == each)
        failures.add_metric([name], run.failures)
        for gauge, figure_of in gauges:
            if (figure := figure_of(run)) is not None:
                gauge.add_metric([name], figure)
    yield from (up, state, failures, *(gauge for gauge, _ in gauges))
