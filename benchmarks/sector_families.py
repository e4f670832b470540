"""Times committed training steps of circuits that conserve electrons, and checks the answers.

    python -m benchmarks.sector_families uccsd-28 lucj-28 --peer pyscf --peer ffsim --against OLD

`benchmarks.workloads.conserving` explains the names. OLD is a checkout of another release, which
takes turns with this one. Every tool gets all the cores that this process may use, and one line of
JSON. PySCF runs `uccsd`, `adapt`, `excite` and `lucj`. ffsim runs `lucj`, without the gradient.
`pyscf-symm` only times H psi on one irrep. Memory is the processes' peak proportional set size.
"""

import argparse
import json
import os
import secrets
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil
from pyscf import lib
from pyscf.fci import cistring, direct_spin1, direct_spin1_symm

from benchmarks.peers.sectors import read_integrals
from benchmarks.recipe import Recipe
from benchmarks.workloads.conserving import write_conserving

_FAMILIES_OF = {"pyscf": ("uccsd", "adapt", "excite", "lucj"), "ffsim": ("lucj",)}
_TOLERANCE = 1e-10
_HERE = Path(__file__).parents[1]


@contextmanager
def memory_samples() -> Iterator[list[int]]:
    """Of this process's descendants. Sampling takes at most a fiftieth of one core."""
    samples, ended = [0], threading.Event()

    def sample(pause_s: float = 0.0) -> None:
        while not ended.wait(pause_s):
            start = time.thread_time()
            with suppress(psutil.Error):
                family = psutil.Process().children(recursive=True)
                samples.append(sum(each.memory_full_info().pss for each in family))
            pause_s = 50 * (time.thread_time() - start)

    threading.Thread(target=sample, daemon=True).start()
    yield samples
    ended.set()


def train(checkout: Path, folder: Path, steps: int, threads: int, storage: str = "auto") -> dict:
    """The median step without the first, and the time from the command to the first step."""
    operator = folder / ("FCIDUMP" if (folder / "FCIDUMP").exists() else "hamiltonian.txt")
    command = [sys.executable, "-m", "qshard", "train", folder / "circuit.qasm", operator, "--json"]
    command += ["--params", folder / "params.txt", "--steps", steps, "--save-state", "never"]
    command += ["--ranks", 1, "--threads", threads, "--storage", storage]
    command += ["--spin-order", "blocked"] * Recipe.load(folder).blocked
    with tempfile.TemporaryDirectory() as scratch, memory_samples() as samples:
        started = time.time()
        lines = output_of([*command, "--run", Path(scratch, "run")], checkout / "src").splitlines()
    rows = [json.loads(line) for line in lines]
    typical = sorted(rows[1:] or rows, key=lambda row: row["seconds"])[(len(rows) - 2) // 2]
    return {
        "seconds": typical["seconds"],
        "first_step_s": rows[0]["time"] - started,
        "peak_gib": round(max(samples) / 2**30, 2),
        "phase_seconds": typical["phase_seconds"],
        "answer": [rows[0]["energy"], rows[0]["gradient_norm"]],
    }


def run_peer(peer: str, folder: Path, threads: int) -> dict:
    command = sys.executable, "-m", "benchmarks.peers", peer, folder, threads
    timing = json.loads(output_of(command, _HERE / "src"))
    energy, *gradient = timing["answer"]
    norm = [float(np.linalg.norm(gradient))] if gradient else []
    return {"seconds": timing["seconds"], "answer": [energy, *norm]}


def symmetric_h_psi(folder: Path, threads: int) -> dict:
    """The best of three calls of PySCF's `direct_spin1_symm.contract_2e`."""
    lib.num_threads(threads)
    dump, seconds = read_integrals(folder), []
    sector, labels = (dump["NORB"], (dump["NELEC"] // 2,) * 2), np.array(dump["ORBSYM"]) - 1
    links = [cistring.gen_linkstr_index_trilidx(range(sector[0]), sector[1][0])] * 2
    absorbed = direct_spin1.absorb_h1e(dump["H1"], dump["H2"], *sector, 0.5)
    size = sum(map(len, direct_spin1_symm.sym_allowed_indices(sector[1], labels, 0)))
    vector = np.random.default_rng(0).random(size)
    for _ in range(3):
        start = time.perf_counter()
        direct_spin1_symm.contract_2e(absorbed, vector, *sector, links, labels, 0)
        seconds.append(time.perf_counter() - start)
    return {"seconds": min(seconds), "answer": []}


def output_of(command: object, source: Path) -> str:
    environment = os.environ | {"PYTHONPATH": str(source)}
    done = subprocess.run([*map(str, command)], env=environment, capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(done.stderr)
    return done.stdout


def compare(folder: Path, options: argparse.Namespace) -> None:
    checkouts = {"qshard": (_HERE, "auto")} | {each: (_HERE, each) for each in options.storage}
    checkouts |= {str(each): (each, "auto") for each in options.against}
    results: dict[str, list[dict]] = {tool: [] for tool in checkouts}
    for _ in range(options.repeats):
        for tool, (checkout, storage) in checkouts.items():
            results[tool].append(train(checkout, folder, options.steps, options.threads, storage))
    for peer in options.peer:
        if peer == "pyscf-symm":
            results[peer] = [symmetric_h_psi(folder, options.threads)]
        elif folder.name.split("-")[0] in _FAMILIES_OF[peer]:
            results[peer] = [run_peer(peer, folder, options.threads)]
    ours = results["qshard"][0]["answer"]
    for tool, runs in results.items():
        runs.sort(key=lambda run: run["seconds"])
        error = max(
            (abs(a - b) for run in runs for a, b in zip(run["answer"], ours, strict=False)),
            default=0.0,
        )
        row = {"workload": folder.name, "seed": options.seed, "threads": options.threads}
        row |= {"tool": tool, **runs[len(runs) // 2], "worst_s": runs[-1]["seconds"]}
        if "first_step_s" in row:
            row["first_step_s"] = statistics.median(run["first_step_s"] for run in runs)
        print(json.dumps(row | {"error": error}), flush=True)
        if not error <= _TOLERANCE:
            raise SystemExit(f"{tool} and qshard disagree on {folder.name}, by {error:.1e}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="+")
    parser.add_argument("--against", type=Path, action="append", default=[])
    parser.add_argument(
        "--peer", choices=[*_FAMILIES_OF, "pyscf-symm"], action="append", default=[]
    )
    parser.add_argument("--storage", action="append", default=[], help="besides the default")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(1 << 30))
    parser.add_argument("--steps", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--threads", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()
    for name in options.workloads:
        with tempfile.TemporaryDirectory() as scratch:
            write_conserving(folder := Path(scratch, name), options.seed)
            compare(folder, options)


if __name__ == "__main__":
    main()
