"""The benchmarks at eight qubits: peers and spellings agree, and a wrong answer is caught."""

from pathlib import Path

import numpy as np
import pytest

from benchmarks.bench import Bench
from benchmarks.cases import Job, Slowdown, Speedup
from benchmarks.results import WrongAnswer, measure

pytestmark = pytest.mark.slow


@pytest.fixture
def bench(tmp_path):
    for package in "qulacs", "ffsim", "qiskit_aer":
        pytest.importorskip(package, reason="needs the benchmarks extra")
    return Bench(tmp_path, Path(__file__).parents[2] / "src", reuse_peers=False)


@pytest.mark.parametrize(
    "workload",
    ["uccsd-8-routed", "trotter-8-optimized", "ladder-8-tapered", "ladder-8-bk", "qft-8"],
)
def test_answers_agree(bench, workload):
    job = Job(workload)
    bench.generate({workload, job.original.workload})
    assert measure(bench, workload, Slowdown(job, job.original, 1.5)).error < 1e-12


def test_a_wrong_answer_is_caught(bench):
    bench.generate({"lucj-8"})
    params = bench.folder / "lucj-8" / "params.txt"
    np.savetxt(params, np.loadtxt(params) + 1e-6)
    with pytest.raises(WrongAnswer):
        measure(bench, "lucj-8", Speedup(Job("lucj-8"), ("pyscf",), None))
