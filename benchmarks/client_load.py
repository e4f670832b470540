"""Measures what reaches the client as the state grows: the bytes that it reads, and its memory.

    python -m benchmarks.client_load 10 12 14

Each case is a new process, on a half-filled hydrogen cluster without symmetry. The searches and
trainings are cut short. `ci_matrix` asks for a whole state, and so shows that one would be seen.
"""

import argparse
import math
import resource
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from unittest.mock import patch

import qshard
from benchmarks.workloads.molecules import hydrogen_cluster
from qshard.wire.frames import Frames

CASES = "exact", "states", "orbitals", "transition", "ci_matrix"


def measured(case: str, folder: Path) -> tuple[float, float]:
    """Run a case, and return the MiB that this process received, and those of its peak memory."""
    dump, received, feed = folder / "FCIDUMP", [], Frames.feed
    solve = partial(qshard.solve, dump, run=folder / case, ansatz="adapt", steps=2, exact=False)
    calls = {
        "exact": partial(qshard.exact, dump, run=folder / case, tolerance=0.02),
        "states": partial(solve, states=2),
        "orbitals": partial(solve, optimize_orbitals=True),
        "transition": partial(
            qshard.transition,
            *(folder / "exact", qshard.RunState(folder / "states", 1)),
            density_matrices=True,
        ),
        "ci_matrix": partial(qshard.ci_matrix, run=folder / "exact"),
    }

    def counting(frames: Frames, data: bytes) -> None:
        received.append(len(data))
        feed(frames, data)

    with patch.object(Frames, "feed", counting):
        calls[case]()
    return sum(received) / 2**20, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**10


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("orbitals", type=int, nargs="+")
    for orbitals in parser.parse_args().orbitals:
        state = 8 * math.comb(orbitals, orbitals // 2) ** 2 / 2**20
        print(f"{orbitals} orbitals, whose state has {state:.1f} MiB")
        with tempfile.TemporaryDirectory() as folder:
            hydrogen_cluster(orbitals).save(Path(folder, "FCIDUMP"))
            for case in CASES:
                with ProcessPoolExecutor(1, get_context("spawn")) as pool:
                    received, peak = pool.submit(measured, case, Path(folder)).result()
                print(f"  {case}: received {received:.2f} MiB, peak {peak:.0f} MiB", flush=True)


if __name__ == "__main__":
    main()
