"""A traced run's table accounts for every rank, phase and byte."""

import pytest

import qshard
from faultlab.rig.workloads import workload
from qshard.rank.trace import FOLDER_VARIABLE, Interval, RequestTrace

step_table = pytest.importorskip("benchmarks.step_table")


def test_the_ranks_of_a_traced_run_record_each_step(tmp_path, monkeypatch):
    monkeypatch.setenv(FOLDER_VARIABLE, str(tmp_path / "traces"))
    problem = workload("ladder", "full")
    inputs = problem.circuit, problem.hamiltonian, problem.params(0)
    qshard.train(*inputs, run=tmp_path / "run", steps=2, ranks=2, transport="tcp")
    steps = step_table.read_steps(tmp_path / "traces")
    rows = [each for each in qshard.history(tmp_path / "run") if hasattr(each, "bytes_sent")]
    assert [step for _, step in steps] == [1, 2]
    for traces, row in zip(steps.values(), rows, strict=True):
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
