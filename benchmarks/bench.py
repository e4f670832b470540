"""Runs qshard's command line and the peers, each at most once for a workload, on the same cores."""

import json
import os
import statistics
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE, Popen, run
from time import perf_counter

import msgspec

from benchmarks.cases import Job
from benchmarks.recipe import Timing, probe_indices

_ROOT = Path(__file__).resolve().parent.parent
_WARM_UP_STEPS = 2
_FORWARD_RUNS = 3


class Bench:
    def __init__(self, folder: Path, source: Path, reuse_peers: bool) -> None:
        self.cores = len(os.sched_getaffinity(0))
        self.folder, self._source, self._reuse_peers = (
            folder.resolve(),
            source.resolve(),
            reuse_peers,
        )
        self._own: dict[Job, Timing] = {}
        self._timed: set[Path] = set()

    def generate(self, workloads: set[str]) -> None:
        def write(name: str) -> None:
            _python("benchmarks.workloads.folders", self.folder / name, threads=1)

        missing = [name for name in workloads if not (self.folder / name / "recipe.json").exists()]
        with ThreadPoolExecutor(self.cores) as pool:
            list(pool.map(write, missing))

    def thread_counts(self, job: Job) -> list[int]:
        """On small states a peer may be faster with fewer threads."""
        some = min(8, self.cores)
        return [some, 1] if job.qubits <= 16 else [some, self.cores][job.qubits > 20 :]

    def peer(self, peer: str, job: Job) -> Timing:
        timings = (self.peer_on(peer, job, threads) for threads in self.thread_counts(job))
        return min(timings, key=lambda timing: timing.seconds)

    def peer_on(self, peer: str, job: Job, threads: int) -> Timing:
        workload = self.folder / job.workload
        path = workload / f"{peer}-{threads}.json"
        if not (path in self._timed or (self._reuse_peers and path.exists())):
            output = _python("benchmarks.peers", peer, workload, threads, threads=threads)
            path.write_text(output.splitlines()[-1])
            self._timed.add(path)
        return msgspec.json.decode(path.read_bytes(), type=Timing)

    def own(self, job: Job) -> Timing:
        if job not in self._own:
            self._own[job] = self._train(job) if job.trains else self._simulate(job)
        return self._own[job]

    def plan(self, job: Job) -> tuple[float, dict]:
        start = perf_counter()
        (forecast,) = self._qshard("plan", *self._files(job)[:2], "--ranks", job.ranks)
        return perf_counter() - start, forecast[1]

    def _train(self, job: Job) -> Timing:
        """The median committed step. The answer is the first step's energy, and a gradient."""
        options = [*self._files(job), *self._resources(job)]
        ((_, point),) = self._qshard("evaluate", *options, "--gradient")
        count = _WARM_UP_STEPS + min(100, max(3, round(2 / point["seconds"])))
        with tempfile.TemporaryDirectory(dir=self.folder) as parent:
            options += ["--run", Path(parent) / "run", "--steps", count, "--save-state", "never"]
            lines = self._qshard("train", *options)
        steps = [step for _, step in lines[_WARM_UP_STEPS:]]
        if len(lines) != count or any(step["active_ranks"] != job.ranks for step in steps):
            raise RuntimeError(f"{job} did not commit {count} steps on all its ranks")
        answer = [lines[0][1]["energy"], *point["gradient"]]
        return _median(steps, answer, first_step_seconds=lines[0][0])

    def _simulate(self, job: Job) -> Timing:
        indices = [str(index) for index in probe_indices(job.qubits)]
        options = [*self._files(job), *self._resources(job), "--amplitudes", ",".join(indices)]
        runs = [self._qshard("simulate", *options)[0][1] for _ in range(_FORWARD_RUNS)]
        return _median(runs, [part for index in indices for part in runs[0]["amplitudes"][index]])

    def _files(self, job: Job) -> list[object]:
        folder = self.folder / job.workload
        training = [folder / "hamiltonian.txt", "--params", folder / "params.txt"]
        return [folder / "circuit.qasm", *(training if job.trains else [])]

    def _resources(self, job: Job) -> list[object]:
        return ["--ranks", job.ranks, "--threads", max(1, self.cores // job.ranks)]

    def _qshard(self, *arguments: object) -> list[tuple[float, dict]]:
        """Each line of JSON, with the seconds from the command to its arrival."""
        command = [sys.executable, "-m", "qshard", *map(str, arguments), "--json"]
        environment, start = os.environ | {"PYTHONPATH": str(self._source)}, perf_counter()
        with tempfile.TemporaryFile("w+") as messages:
            with Popen(command, stdout=PIPE, stderr=messages, env=environment) as process:
                lines = [(perf_counter() - start, json.loads(line)) for line in process.stdout]
            if process.returncode:
                messages.seek(0)
                raise RuntimeError(f"{' '.join(command)} failed:\n{messages.read()}")
        return lines


def _median(runs: list[dict], answer: list[float], **fields: float) -> Timing:
    seconds = statistics.median_low(each["seconds"] for each in runs)
    phases = next(each for each in runs if each["seconds"] == seconds).get("phase_seconds", {})
    return Timing("qshard", seconds, len(runs), answer, phases, **fields)


def _python(module: str, *arguments: object, threads: int) -> str:
    environment = os.environ | {
        "PYTHONPATH": f"{_ROOT}{os.pathsep}{_ROOT / 'src'}",
        "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
        "OMP_NUM_THREADS": str(threads),
        "OMP_PROC_BIND": "false",
        "OPENBLAS_NUM_THREADS": "1",  # PySCF calls BLAS from inside its own threads.
        "QULACS_NUM_THREADS": str(threads),
        "RAYON_NUM_THREADS": str(threads),
    }
    command = [sys.executable, "-m", module, *map(str, arguments)]
    return run(command, env=environment, stdout=PIPE, text=True, check=True).stdout
