"""Times one round of committed steps in one checkout, on inputs that all checkouts share.

    PYTHONPATH=. python journal/release-figures/rounds.py prepare FOLDER --seed S CASE...
    PYTHONPATH=. python journal/release-figures/rounds.py CHECKOUT FOLDER --seed S CASE...

A case is WORKLOAD[@RANKS][/THREADS]. `prepare` writes the inputs of three seeds. Each later call
takes that checkout's next seed. Its line has the step, forward, H psi, adjoint and whole command
in seconds, and the largest difference from the first checkout that ran the seed, in the first two
energies and the first gradient's norm. Each checkout runs in its own `.venv`.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

CASE = re.compile(r"([^@/]+)(?:@(\d+))?(?:/(\d+))?")
FULL_VECTORS = ("ladder", "scramble", "su2", "qft", "random", "volume")
CORES = len(os.sched_getaffinity(0))


def write(folder: Path, seed: int) -> None:
    from benchmarks.workloads.conserving import write_conserving
    from benchmarks.workloads.folders import write_workload

    (write_workload if folder.name.startswith(FULL_VECTORS) else write_conserving)(folder, seed)


def train(
    checkout: Path, folder: Path, ranks: int, threads: int
) -> tuple[list[float], list[float]]:
    qubits = int(re.search(r"-(\d+)", folder.name)[1])
    steps = 40 if qubits <= 20 else 5 if qubits <= 26 else 2
    operator = folder / ("FCIDUMP" if (folder / "FCIDUMP").exists() else "hamiltonian.txt")
    command = [checkout / ".venv/bin/qshard", "train", folder / "circuit.qasm", operator, "--json"]
    command += ["--params", folder / "params.txt", "--steps", steps, "--save-state", "never"]
    command += ["--ranks", ranks, "--threads", threads // ranks]
    if json.loads((folder / "recipe.json").read_text()).get("blocked"):
        command += ["--spin-order", "blocked"]
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    with tempfile.TemporaryDirectory() as scratch:
        start = time.perf_counter()
        words = [*map(str, command), "--run", f"{scratch}/run"]
        done = subprocess.run(words, env=environment, capture_output=True, text=True)
        whole = time.perf_counter() - start
    if done.returncode:
        raise RuntimeError(done.stderr[-100:])
    rows = [json.loads(line) for line in done.stdout.splitlines()]
    seconds = [statistics.median(row["seconds"] for row in rows[1:])]
    for phase in "forward", "hamiltonian", "backward":
        seconds.append(statistics.median(row["phase_seconds"].get(phase, 0) for row in rows[1:]))
    return [*seconds, whole], [rows[0]["energy"], rows[1]["energy"], rows[0]["gradient_norm"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("checkout", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--seed", type=int, required=True)
    options = parser.parse_args()
    if options.checkout.name == "prepare":
        names = {CASE.fullmatch(case)[1] for case in options.cases}
        seeds = range(options.seed, options.seed + 3)
        jobs = [(options.folder / str(seed) / name, seed) for seed in seeds for name in names]
        with ProcessPoolExecutor(CORES) as pool:
            list(pool.map(write, *zip(*jobs, strict=True)))
        return
    checkout = options.checkout.resolve()
    seed = options.seed + len(list(options.folder.glob(f"*/{checkout.name}.done")))
    print(checkout.name, "seed", seed)
    for case in options.cases:
        name, ranks, threads = CASE.fullmatch(case).groups()
        folder = options.folder / str(seed) / name
        try:
            seconds, answer = train(checkout, folder, int(ranks or 1), int(threads or CORES))
        except RuntimeError as error:
            print(case, "FAILED", error, flush=True)
            continue
        if first := not (path := folder / "answer.json").exists():
            path.write_text(json.dumps(answer))
        error = max(abs(a - b) for a, b in zip(answer, json.loads(path.read_text()), strict=True))
        verdict = "first" if first else f"{error:.0e}" + " WRONG" * (not error <= 1e-10)
        print(case, *(f"{each:.4g}" for each in seconds), verdict, flush=True)
    (options.folder / str(seed) / f"{checkout.name}.done").touch()


if __name__ == "__main__":
    main()
