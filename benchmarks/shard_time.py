"""The arithmetic time and the memory of one rank in a step, for a plan too large to run whole.

    python -m benchmarks.shard_time WORKLOAD_FOLDER [--ranks 512] [--threads 16] [--plan FILE]

The busiest rank holds its real shards, and runs every pass and shuffle of a step on dense made-up
amplitudes. Remaps are not run, and what a pass asks of other ranks is made up too.
NUMBA_CPU_NAME=haswell with NUMBA_CPU_FEATURES=+avx2,+fma,+bmi,+bmi2,+popcnt compiles for AVX2.
"""

import argparse
import json
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from itertools import groupby
from pathlib import Path
from time import perf_counter, process_time
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from benchmarks.rank_memory import MIB, peak_bytes
from benchmarks.recipe import Recipe
from qshard import codec
from qshard.arithmetic.gate_passes import TilePass
from qshard.arithmetic.plan import Phase, Plan
from qshard.arithmetic.sector_gates import SectorStripPass
from qshard.compiler.planner import make_plan
from qshard.forecast.memory import MACHINE_BYTES, Memory
from qshard.formats import read_circuit, read_hamiltonian
from qshard.kernels.team import Team, allocate
from qshard.model.problem import Problem
from qshard.numerics.gf2 import Basis, eliminate, restrict
from qshard.numerics.jit import load_entries
from qshard.placement.moves import Action, PassRange, Remap
from qshard.placement.passes.row import single_passes
from qshard.placement.placement import place
from qshard.placement.rates import NANOSECONDS
from qshard.placement.timing import Workload
from qshard.rank.program import Program
from qshard.rank.state import LocalState
from qshard.state.layout import Layout, Pass, bits_of
from qshard.state.ownership import Ownership

_AMPLITUDES = np.random.default_rng(0).normal(size=1 << 12) * 1e-6


class Timed(NamedTuple):
    """One pass or shuffle."""

    part: str
    seconds: float
    core_s: float
    """The processor time of a thread, in which other programs on the machine do not count."""
    counts: Counter[str]
    """By kind of work: the seconds that a rate of 1 ns would give."""

    def forecast_s(self, rates: Mapping[str, float] = NANOSECONDS) -> float:
        return sum(rates[kind] * count for kind, count in self.counts.items())


def problem_in(folder: Path) -> Problem:
    names = "FCIDUMP", "hamiltonian.txt", "hamiltonian.txt.gz"
    path = next(folder / name for name in names if (folder / name).exists())
    is_blocked = (folder / "recipe.json").exists() and Recipe.load(folder).blocked
    operator = read_hamiltonian(path, "blocked" if is_blocked else "interleaved")
    return Problem(read_circuit(folder / "circuit.qasm"), operator)


def planned(workload: Path, ranks: int, kept: Path | None) -> Plan:
    if kept and kept.exists():
        return codec.decode(kept.read_bytes(), Plan)
    plan = make_plan(problem_in(workload), ranks, storage="auto")
    if kept:
        kept.write_bytes(codec.encode(plan))
    return plan


class AbsentPeers:
    """Stands in for the `Mesh` of a rank."""

    def __init__(self, rank: int, ranks: int) -> None:
        self.rank, self.ranks, self.machines = rank, ranks, [0]
        self.bytes_sent = self.saved_bytes = 0

    def allocate(self, ownership: Ownership, count: int, _: Team) -> list[np.ndarray]:
        return [_made_up(allocate(ownership.doubles_of(self.rank))) for _ in range(count)]

    def exchange_buffers(
        self,
        _: Team,
        sends: Mapping[int, np.ndarray],
        receives: Mapping[int, np.ndarray],
        in_background: bool,
    ) -> Callable[[], None]:
        for peer, buffer in receives.items():
            if buffer.size == 1 and peer in sends:  # Ranks are comparing a setting.
                buffer[:] = sends[peer]
            else:
                _made_up(buffer.reshape(-1))
        return lambda: None


def _made_up(values: np.ndarray) -> np.ndarray:
    rest = len(values) % len(_AMPLITUDES)
    values[:rest] = _AMPLITUDES[:rest]
    values[rest:].reshape(-1, len(_AMPLITUDES))[:] = _AMPLITUDES
    return values


class LoneRank:
    def __init__(self, plan: Plan, ranks: int, threads: int) -> None:
        load_entries()
        self.plan, self.placement, self._threads = plan, place(plan, ranks), threads
        self._workload = Workload(plan, self.placement.ownership)
        self._phases = self.placement.in_a_step(plan)
        work = (each for _, work in self._workload.of_step(self._phases) for each in work)
        self.rank = int(np.argmax(sum(NANOSECONDS[kind] * counts for kind, counts in work)))
        peers = AbsentPeers(self.rank, ranks)
        self._state = LocalState(Program(plan, self.placement), peers, threads)
        self._state.begin(np.linspace(0.1, 1, plan.parameter_count), with_lam=True)

    def step(self) -> Iterator[Timed]:
        state, bits = self._state, self.placement.ownership.shard_bits
        yield from self._product()
        for name in self.plan.chains[0]:
            phase = self.plan.phases[name]
            for action in self._one_by_one(name):
                is_pass = isinstance(action, PassRange)
                if is_pass and isinstance(each := phase.passes[action.start], TilePass):
                    state.work.first_index = _busiest_first_index(each, action.layout, bits)
                state.stopwatch.lap()
                began = process_time()
                state.execute([action], name)
                spent_s, seconds = process_time() - began, state.stopwatch.lap()
                core_s = (spent_s - seconds.get("exchange", 0)) / self._threads
                counts: Counter[str] = Counter()
                for kind, by_rank in self._workload.of_action(action, phase):
                    counts[kind] += 1e-9 * by_rank[self.rank] / self._threads
                yield Timed(name if is_pass else "shuffles", seconds["other"], core_s, counts)

    def _product(self) -> Iterator[Timed]:
        """Write a start that is a product, and contract lam with it."""
        work, layout = self._state.work, self.placement.start_layout
        if product := self._state.program.products.get("forward"):
            began, began_wall = process_time(), perf_counter()
            product.contract(work, layout, 1.0)
            product.write(work, layout)
            core_s, seconds = (process_time() - began) / self._threads, perf_counter() - began_wall
            counts = Counter({"sector product trips": 3e-9 * len(work.psi) / self._threads})
            yield Timed("product", seconds, core_s, counts)

    def _one_by_one(self, name: str) -> Iterator[Action]:
        for action in self._phases[name].actions:
            if isinstance(action, PassRange):
                yield from _as_called(action, self.plan.phases[name])
            elif not isinstance(action, Remap):
                yield action


def _as_called(run: PassRange, phase: Phase) -> Iterator[PassRange]:
    """Yield single passes, but strips together, since each call sorts and restores them."""
    for kind, group in groupby(
        single_passes(run, phase), lambda one: type(phase.passes[one.start])
    ):
        own = list(group)
        yield from [replace(own[0], stop=own[-1].stop)] if kind is SectorStripPass else own


def _busiest_first_index(each: Pass, layout: Layout, shard_bits: int) -> int:
    """Of a shard in which the pass has tiles that are not zero."""
    own = Basis(bits_of(axes, layout) for axes in each.source)
    bits = [own.coordinates(1 << bit) for bit in range(len(layout))]
    live = [(restrict(mask, bits), value) for mask, value in each.live]
    solved, _ = eliminate(eliminate(live, (1 << shard_bits) - 1)[1], -1)
    return sum(bit for _, value, bit in solved if value)


def summary(step: list[Timed]) -> dict[str, float]:
    seconds: Counter[str] = Counter()
    for each in step:
        seconds[each.part] += each.seconds
    totals = {"total": seconds.total(), "forecast": sum(each.forecast_s() for each in step)}
    return {name: round(value, 2) for name, value in (dict(seconds) | totals).items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("--ranks", type=int, default=512, help="a power of two for a full vector")
    parser.add_argument("--threads", type=int, default=16)
    parser.add_argument("--repeats", type=int, default=2)
    parser.add_argument("--plan", type=Path, help="keeps the plan for the next time")
    options = parser.parse_args()
    plan = planned(options.workload, options.ranks, options.plan)
    alone = LoneRank(plan, options.ranks, options.threads)
    for _ in range(options.repeats):
        print(json.dumps(summary(list(alone.step()))), flush=True)
    expected = Memory(plan, alone.placement.ownership, options.threads).by_rank[alone.rank]
    print(f"peak {peak_bytes() // MIB} MiB, forecast {(MACHINE_BYTES + expected) // MIB} MiB")


if __name__ == "__main__":
    main()
