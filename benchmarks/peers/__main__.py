"""Times one peer in a process of its own: python -m benchmarks.peers PEER FOLDER THREADS."""

import importlib
import statistics
import sys
from importlib.metadata import version
from pathlib import Path
from time import perf_counter

import msgspec
from msgspec.structs import replace

from benchmarks.peers import PACKAGES
from benchmarks.recipe import Recipe, Timing

_REPEAT_FOR_S = 3.0


def main(peer: str, folder: Path, threads: int) -> Timing:
    """The median, without the first run if there are more. A long run follows a short warm-up."""
    prepare, recipe = (
        importlib.import_module(f"benchmarks.peers.with_{peer}").prepare,
        Recipe.load(folder),
    )
    if not recipe.params:
        prepare(folder, replace(recipe, ops=recipe.ops[: recipe.qubits]), threads)()
    run, seconds = prepare(folder, recipe, threads), []
    while sum(seconds) < _REPEAT_FOR_S:
        start = perf_counter()
        answer = run()
        seconds.append(perf_counter() - start)
    seconds = seconds[1:] or seconds
    answer = answer() if callable(answer) else answer  # Where reading it would copy the state.
    tool = f"{peer} {version(PACKAGES[peer])}, {threads} threads"
    return Timing(tool, statistics.median(seconds), len(seconds), answer)


if __name__ == "__main__":
    print(msgspec.json.encode(main(sys.argv[1], Path(sys.argv[2]), int(sys.argv[3]))).decode())
