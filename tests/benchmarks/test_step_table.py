"""A traced run's table accounts for every rank, phase and byte."""

import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import numpy as np
import pytest

import qshard
from faultlab.rig.workloads import workload
from qshard import faults
from qshard.cluster.node.main import run_node
from qshard.rank import trace as tracer
from qshard.rank.progress import Timeline
from qshard.rank.stopwatch import Stopwatch
from qshard.rank.trace import Interval, RequestTrace
from qshard.rank.trace_folder import FOLDER_VARIABLE
from tests.support import pauses
from tests.support.clusters import descendant
from tests.support.etcd import eventually

step_table = pytest.importorskip("benchmarks.step_table")


def test_the_ranks_of_a_traced_run_record_each_step(tmp_path, monkeypatch):
    monkeypatch.setenv(FOLDER_VARIABLE, str(tmp_path / "traces"))
    problem = workload("ladder", "full")
    inputs = problem.circuit, problem.hamiltonian, problem.params(0)
    qshard.train(*inputs, run=tmp_path / "run", steps=2, ranks=2, transport="tcp")
    steps = [each for each in step_table.read_requests(tmp_path / "traces") if each[0].step]
    rows = [each for each in qshard.history(tmp_path / "run") if hasattr(each, "bytes_sent")]
    assert [traces[0].step for traces in steps] == [1, 2]
    for traces, row in zip(steps, rows, strict=True):
        assert [each.rank for each in traces] == [0, 1]
        assert sum(each.bytes_sent for each in traces) == row.bytes_sent
        assert {"forward", "hamiltonian", "backward"} <= step_table.spans_of(traces[0]).keys()


def test_a_slow_rank_shows_though_all_end_together():
    def trace(rank, computing_s):
        spent = [Interval("computing", computing_s, 0, 0), Interval("awaiting a sum", 10, 0, 0)]
        return RequestTrace("run", 1, rank, "", 0, [("forward", 0)], spent, 0, {})

    head, row, _ = step_table.phase_rows([trace(0, 2), trace(1, 2), trace(2, 8)])
    cells = dict(zip(head, row, strict=True))
    assert cells["Tail, s"] == "0.0"
    assert cells["Computed: the same, s"] == "2.0, 6.8, 8.0"
    assert (cells["computing"], cells["awaiting a sum"]) == ("40%", "60%")


def train(run, ranks=2):
    problem = workload("ladder", "full")
    inputs = problem.circuit, problem.hamiltonian, problem.params(0)
    qshard.train(*inputs, run=run, steps=2, ranks=ranks, transport="tcp")
    steps = [each for each in qshard.history(run) if isinstance(each, qshard.Committed)]
    return [(each.energy, each.gradient_norm, each.retries) for each in steps]


@pytest.fixture
def traces(tmp_path, monkeypatch):
    monkeypatch.setenv(faults.FOLDER_VARIABLE, str(tmp_path / "faults"))
    monkeypatch.setenv(FOLDER_VARIABLE, str(folder := tmp_path / "traces"))
    return folder


def record(ticket, ranks=1, epoch=1, plan="a", kind="Step"):
    """Trace an empty request of rank 0 in this process."""
    mesh = SimpleNamespace(rank=0, ranks=ranks, step=1, bytes_sent=0, progress=0, waiting_on=())
    timeline = Timeline(0, lambda: (0.0, 0))
    with tracer.tracing(mesh, Stopwatch(), timeline, "n0", "run", epoch, ticket, kind, plan):
        timeline.enter("forward")


def tickets_in(folder):
    return [own[0].ticket for own in step_table.read_requests(folder)]


def test_a_full_disk_for_traces_changes_nothing_in_a_run(tmp_path, traces, monkeypatch):
    traces.mkdir()
    (traces / "rank-1.jsonl").symlink_to("/dev/full")
    traced = train(tmp_path / "traced")
    monkeypatch.delenv(FOLDER_VARIABLE)
    assert traced == train(tmp_path / "plain")


def test_a_node_refuses_a_url_for_traces_before_it_can_fail_a_job(tmp_path, monkeypatch):
    qshard.cluster_init(path := tmp_path / "cluster.toml", store=tmp_path / "store")
    monkeypatch.setenv(FOLDER_VARIABLE, "s3://bucket/traces")
    with pytest.raises(qshard.InputError, match="URLs are not supported"):
        run_node(path, coordinator=0)  # Without the check, that option is what is refused.


def test_a_rank_keeps_only_its_latest_traces(traces, monkeypatch):
    monkeypatch.setattr(tracer, "_FILE_BYTES", 1000)
    for ticket in range(50):
        record(ticket)
    assert sum(each.stat().st_size for each in traces.iterdir()) < 2500
    assert tickets_in(traces)[-3:] == [47, 48, 49]


def test_a_line_that_was_cut_short_costs_no_other(traces, capsys):
    record(1)
    record(2)
    (path,) = traces.iterdir()
    path.write_bytes(path.read_bytes()[:-20])
    record(3)
    assert tickets_in(traces) == [1, 3] and "is left out" in capsys.readouterr().err


def test_an_attempt_that_failed_is_not_mixed_with_the_next(traces):
    record(1)
    record(2, ranks=2)
    record(3, epoch=2)
    paragraphs = step_table.paragraphs(step_table.read_requests(traces), 0, 4)
    first, failed, last = (each for each in paragraphs if each.startswith("run"))
    assert "launch" not in first and "only 1 of them" in failed and "a new launch" in last


def test_only_a_single_launch_for_another_plan_or_after_the_probe_counts_as_planned(traces):
    record(1, epoch=1, kind="Probe")
    for ticket, (epoch, plan) in enumerate([(2, "a"), (3, "b"), (3, "b"), (4, "b"), (6, "c")], 2):
        record(ticket, epoch=epoch, plan=plan)
    pairs = step_table.with_predecessors(step_table.read_requests(traces))
    launches = [step_table.launch_between(before, own) for own, before in pairs]
    assert launches == [None, "planned", "planned", None, "other", "other"]


def test_a_spectrum_s_table_is_short_and_shows_no_fault(tmp_path, traces):
    qshard.solve("lih", run=tmp_path / "state", steps=1, exact=False)
    qshard.greens_function(tmp_path / "state", [1, 2], run=tmp_path / "poles", steps=4, ranks=2)
    requests = [each for each in step_table.read_requests(traces) if "poles" in each[0].run]
    *details, counts = step_table.paragraphs(requests, 3, 4)
    assert len(requests) > 12 and len(details) == 3 * 4 and "a fault" not in "".join(details)
    launches = requests[-1][0].epoch - requests[0][0].epoch
    assert f"| {len(requests)} |" in counts and counts.endswith(f"| {launches} | 0 |") and launches


def test_the_longest_requests_get_tables_and_a_short_one_after_a_fault_a_line():
    def request(step, seconds, epoch):
        spent, began = [Interval("computing", 10 * step + seconds, 0, 0)], 10 * step
        return [
            RequestTrace("run", step, 0, "", began, [("forward", began)], spent, 0, {}, 1, epoch)
        ]

    requests = [request(1, 1, 1), request(2, 5, 1), request(3, 2, 2), request(4, 3, 2)]
    longest, _, _, after_fault, counts = step_table.paragraphs(requests, 0, 1)
    assert "step 2" in longest and "step 3" in after_fault and "a fault" in after_fault
    assert counts.endswith("| 4 | 2.5 | 4.94 | 5 | 11 | 22 | 0 | 1 |")


def test_a_stopped_rank_is_shown_as_frozen(tmp_path, traces):
    held = pauses.arm(tmp_path / "faults", "remap.halfway", "pause", rank=1, step=2)
    with ThreadPoolExecutor(1) as pool:
        training = pool.submit(train, tmp_path / "run")
        rank = descendant(eventually(lambda: held.firings or training.done())[0].pid)
        time.sleep(1.5)
        rank.resume()
        training.result()
    (step,) = (each for each in step_table.read_requests(traces) if each[0].step == 2)
    assert step_table.seconds_in(step[1], 0, np.inf)["frozen"] >= 1.5


def test_a_phase_that_comes_again_gets_its_own_time():
    names = "forward", "basis", "hamiltonian", "backward", "forward", "hamiltonian", "backward"
    phases, spent = [*zip(names, range(7), strict=True)], [Interval("computing", 7, 0, 0)]
    spans = step_table.spans_of(RequestTrace("run", 1, 0, "", 0, phases, spent, 0, {}))
    assert (spans["hamiltonian"], spans["backward"], spans["forward 2"]) == ((1, 3), (3, 4), (4, 5))


def test_the_many_phases_of_a_natural_gradient_share_a_row():
    phases = [*zip(["forward", "hamiltonian"] * 50, range(100), strict=True)]
    spent = [Interval("computing", 100, 0, 0)]
    spans = step_table.spans_of(RequestTrace("run", 1, 0, "", 0, phases, spent, 0, {}))
    assert len(spans) == 13 and spans["later phases"] == (12, 100)


def test_a_slow_rank_that_nobody_awaits_and_one_that_has_moved_are_named():
    def trace(rank, began, computing_s):
        spent = [Interval("computing", began + computing_s, 0, 0), Interval("sending", 10, 0, 0)]
        return RequestTrace("run", 1, rank, f"n{rank}", began, [("forward", 0)], spent, 0, {0: 1})

    traces = [trace(0, 0, 1), trace(1, 5, 1), trace(2, 0, 8)]
    assert [row[0] for row in step_table.rank_rows(traces, 1)][3:] == ["0 on n0", "2 on n2"]
    assert "1 went on from a handover" in step_table.heading(traces, None)
