"""Times one stop with random weights, and each kind of step in it. It needs an x86 CPU.

    PYTHONPATH=. python journal/rotated-kernel/steps.py THREADS 16 17 19x13

A size is the column orbitals and, if fewer are local, the row orbitals. Both are half filled.
The total is in core-nanoseconds for each amplitude, and its parts are for each 8 amplitudes.
"""

import sys
import time

import numba
import numpy as np
from numba import types

from qshard.arithmetic.rotated import RotatedBasis, RotatedTerms
from qshard.kernels.rotated import tables as at
from qshard.kernels.rotated import trips
from qshard.kernels.rotated.addresses import I64, pointer_to
from qshard.kernels.team import Team, allocate
from qshard.kernels.vector import call_llvm, instruction
from qshard.numerics.exact import zero_sums
from qshard.numerics.jit import inlined
from qshard.state.strings import strings
from qshard.sweeps.rotated import program
from qshard.sweeps.rotated.stop import RotatedStop, StringMatrix
from qshard.sweeps.workspace import Workspace
from tests.support.rotated import random_block, random_layers, symmetric

WITHIN = 32
NAMES = {
    at.HOP: "between",
    WITHIN: "within",
    at.TURN: "turns",
    at.LOAD_COLUMNS: "columns in",
    at.STORE_COLUMNS: "columns out",
}
TICKS = np.zeros(WITHIN + 1, np.int64)
TICKS_AT, run_step = TICKS.ctypes.data, trips._run_step


@instruction(types.int64)
def clock(builder):
    return call_llvm(builder, "llvm.readcyclecounter", I64)


@instruction(types.void, types.int64, types.int64)
def add_at(builder, address, amount):
    builder.atomic_rmw("add", pointer_to(builder, I64, address), amount, "monotonic")


@inlined
def timed_step(step, *arguments):
    start = clock()
    balance = run_step(step, *arguments)
    kind = WITHIN if step[at.KIND] == at.HOP and step[at.WEIGHTS] else step[at.KIND]
    add_at(TICKS_AT + 8 * kind, clock() - start)
    return balance


def terms_of(rng, rows, columns):
    """With fewer row orbitals than column orbitals, it is the first stop of a tour."""
    own = 4 if columns < 16 else 5
    count = (columns + 3) // 2 if rows == columns else 5
    marked = np.linspace(0, count - 1, own).round() if rows == columns else []
    bases = (
        RotatedBasis(
            layers=random_layers(rng, range(rows), 2 * (number > 0)),
            between=symmetric(rng, rows, columns, columns),
            within=symmetric(rng, rows, rows, rows) if number in marked else None,
        )
        for number in range(count)
    )
    depths = 0, *[2 + columns // 19] * (own - 1)
    block = random_block(rng, columns, range(columns), depths)
    return RotatedTerms(row_bases=tuple(bases), column_blocks=(block,))


def measure(team, columns, rows=None):
    rng, rows = np.random.default_rng(0), rows or columns
    row_strings, column_strings = strings(rows, rows // 2), strings(columns, columns // 2)
    stop = RotatedStop(terms_of(rng, rows, columns), rows, columns, column_strings)
    shape = len(row_strings), len(column_strings)
    psi, lam = (allocate(shape[0] * shape[1]) for _ in range(2))
    np.outer(*(rng.normal(size=size) / size**0.5 for size in shape), psi.reshape(shape))
    lam[:] = 0
    work = Workspace(team, psi, lam, 0, psi[:0], zero_sums(0), zero_sums(), None)
    stop.run(work, [StringMatrix(0, *np.zeros((2, 1), np.int64))], True)
    TICKS[:], start = 0, time.perf_counter()
    stop.run(work, [StringMatrix(0, row_strings, row_strings)], True)
    total = 1e9 * team.size * (time.perf_counter() - start) / len(psi)
    assert work.copies[0] == 0
    parts = 8 * TICKS / TICKS_A_NANOSECOND / len(psi)
    named = {name: parts[kind] for kind, name in NAMES.items()}
    named |= {"other": parts.sum() - sum(named.values()), "idle": 8 * total - parts.sum()}
    print(f"{columns}x{rows}: {total:.0f};", *(f"{k} {v:.0f}," for k, v in named.items()))


def ticks_a_nanosecond():
    read = numba.njit(lambda: clock())
    ticks, start = read(), time.perf_counter_ns()
    time.sleep(0.2)
    return (read() - ticks) / (time.perf_counter_ns() - start)


TICKS_A_NANOSECOND = ticks_a_nanosecond()
trips._run_step = timed_step
program.run_trips = numba.njit(nogil=True, _nrt=False, error_model="numpy")(trips.run_trips.py_func)

if __name__ == "__main__":
    threads = Team(int(sys.argv[1]))
    for size in sys.argv[2:]:
        measure(threads, *map(int, size.split("x")))
