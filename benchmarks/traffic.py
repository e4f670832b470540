"""Counts the vectors that a step sends, beside the targets: python -m benchmarks.traffic FOLDER

    python -m benchmarks.traffic FOLDER                       every family at 38 qubits
    python -m benchmarks.traffic FOLDER lucj ladder --ranks 16 512
    python -m benchmarks.traffic FOLDER uccsd --qubits 26 --ranks 4 --measure

A vector is the bytes of one stored state. The busiest link adds up the most that any rank sends in
each exchange, in units of a mean rank's part. Seconds are forecasts for 16 cores and 25 Gbit/s, and
the floor is the larger of the wire's time and the processor's. `--measure` also runs the step, over
TCP on this machine. FOLDER keeps the workloads as FAMILY-QUBITS, and may hold some of your own.
"""

import argparse
import multiprocessing
import secrets
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import qshard
from benchmarks.shard_time import problem_in
from benchmarks.workloads.conserving import write_conserving
from benchmarks.workloads.folders import write_workload
from qshard.arithmetic.plan import Plan
from qshard.compiler.planner import make_plan
from qshard.forecast.forecast import forecast
from qshard.forecast.hardware import Hardware
from qshard.placement.costs import NETWORK_EFFICIENCY, UNROUNDED_SHARE
from qshard.placement.placement import Placement, place
from qshard.placement.traffic import Traffic

_FULL_RANKS, _SECTOR_RANKS = (512, 511, 1000), (16, 31, 64)
_FULL_TARGETS = {
    "ladder": (16, 16, 21),
    "scramble": (55, 55, 58),
    "su2-linear": (10, 10, 11),
    "su2-circular": (37, 37, 40),
}
_SECTOR_TARGETS = {
    "uccsd": (16, 18, 19),
    "uccsd-nature": (13, 17, 23),
    "uccsd-pennylane": (15, 21, 17),
    "uccsd-mp2": (26, 30, 33),
    "lucj": (13, 13, 14),
    "fabric": (21, 22, 22),
    "hva": (43, 53, 53),
    "excite": (105, 125, 135),
}
TARGETS = {
    family: dict(zip(ranks, vectors, strict=True))
    for ranks, targets in ((_FULL_RANKS, _FULL_TARGETS), (_SECTOR_RANKS, _SECTOR_TARGETS))
    for family, vectors in targets.items()
}
"""Vectors in a step at 38 qubits, by the number of ranks."""
_HARDWARE = Hardware(cores_per_rank=16, network_bytes_per_s=25e9 / 8)
_COLUMNS = (
    "workload", "ranks", "bits", "fullest", "forward", "H", "adjoint", "sent", "target", "busiest",
    "compute s", "wire s", "floor s", "step s", "planning s", "measured",
)  # fmt: skip


def write(folder: Path, seed: int) -> None:
    family, _, qubits = folder.name.rpartition("-")
    if not folder.exists():
        with tempfile.TemporaryDirectory(dir=folder.parent) as scratch:
            draft = Path(scratch, f"{family.replace('-', '.')}-{qubits}")
            (write_workload if family in _FULL_TARGETS else write_conserving)(draft, seed)
            draft.rename(folder)


def busiest_link(plan: Plan, placement: Placement) -> float:
    """In units of the fullest rank's part of one vector."""
    plan, traffic = plan.on(placement.ownership), Traffic(placement.ownership)
    return sum(
        float(each.volumes.max())
        for name in plan.chains[0]
        for action in placement.in_a_step(plan)[name].actions
        for each in traffic.transmissions(action, plan.phases[name])
    )


def row_of(measure: bool, folder: Path, ranks: int) -> list[str]:
    problem, began = problem_in(folder), time.perf_counter()
    plan = make_plan(problem, ranks, storage="auto")
    placement = place(plan, ranks)
    planning_s, found = time.perf_counter() - began, forecast(plan, placement, _HARDWARE)
    ownership, busiest = placement.ownership, busiest_link(plan, placement)
    vector_bytes, sector = 8 * ownership.stored_doubles, ownership.sector
    fullest = ownership.fullest_share
    rate = NETWORK_EFFICIENCY * _HARDWARE.network_bytes_per_s / UNROUNDED_SHARE
    wire_s, compute_s = 8 * ownership.most_doubles * busiest / rate, found.compute_seconds
    family, _, qubits = folder.name.rpartition("-")
    target = TARGETS.get(family, {}).get(ranks) if qubits == "38" else None
    sent = found.bytes_sent / vector_bytes
    row = [
        folder.name,
        str(ownership.ranks),
        f"{sector.global_row_bits}+{sector.global_column_bits}"
        if sector
        else str(ownership.global_bits),
        f"{fullest:.2f}",
        *(f"{each:.1f}" for each in (*found.exchanged_shards.values(), sent)),
        "" if target is None else f"{target} {'met' if round(sent) <= target else 'missed'}",
        f"{busiest * fullest:.1f}",
        *(f"{s:.3g}" for s in (compute_s, wire_s, max(compute_s, wire_s), found.step_seconds)),
        f"{planning_s:.0f}",
    ]
    if not measure:
        return [*row, ""]
    inputs = problem.circuit, problem.hamiltonian, qshard.read_params(folder / "params.txt")
    result = qshard.evaluate(*inputs, gradient=True, ranks=ranks, threads=1, transport="tcp")
    return [*row, f"{result.bytes_sent / vector_bytes:.1f}"]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("folder", type=Path)
    parser.add_argument("families", nargs="*", default=list(TARGETS))
    parser.add_argument("--qubits", type=int, default=38)
    parser.add_argument("--ranks", type=int, nargs="+", help="by default those with a target")
    parser.add_argument("--measure", action="store_true")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(1 << 30))
    parser.add_argument("--workers", type=int, default=4)
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    folders = {name: options.folder / f"{name}-{options.qubits}" for name in options.families}
    cases = [
        (folder, ranks)
        for name, folder in folders.items()
        for ranks in options.ranks or TARGETS.get(name, _SECTOR_RANKS)
    ]
    with ProcessPoolExecutor(options.workers, multiprocessing.get_context("spawn")) as pool:
        list(pool.map(partial(write, seed=options.seed), folders.values()))
        print(*_COLUMNS, sep=" | ")
        in_turn = map if options.measure else pool.map
        for row in in_turn(partial(row_of, options.measure), *zip(*cases, strict=True)):
            print(*row, sep=" | ", flush=True)


if __name__ == "__main__":
    main()
