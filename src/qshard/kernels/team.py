"""A rank's threads, and the tickets by which they share out work inside one kernel call.

A team kernel starts with `(tickets, thread, ...)`. It calls `take` until the tickets run out
and `finish` after each. A call may span many passes: `wait_until(tickets, n)` holds a thread
until n tickets are finished. No thread is ever waited for unless it holds a ticket.
"""

import mmap
import os
import threading
from collections.abc import Callable
from contextlib import suppress
from itertools import cycle
from queue import SimpleQueue
from typing import Any, TypeAlias

import numpy as np
from llvmlite import ir
from numba import types

from qshard.arrays import Floats, Ints
from qshard.kernels.numa import HUGE_PAGE_BYTES, nodes_for_threads, prefer_node
from qshard.kernels.vector import ARRAY, call_llvm, instruction
from qshard.numerics.jit import inlined

MOST_AT_ONCE, _TURNS_LEFT = 16, 16
_TAKEN, _FINISHED = 0, 16  # in different cache lines
_SPINS_BEFORE_YIELD = 200

_Calls: TypeAlias = SimpleQueue[tuple[Callable[..., None], tuple[Any, ...]]]


@instruction(types.int64, ARRAY, types.intp, types.int64)
def fetch_add(builder: Any, data: Any, index: Any, amount: Any) -> Any:
    return builder.atomic_rmw("add", builder.gep(data, [index]), amount, "seq_cst")


@instruction(types.int64, ARRAY, types.intp)
def load_acquire(builder: Any, data: Any, index: Any) -> Any:
    return builder.load_atomic(builder.gep(data, [index]), "acquire", 8)


@instruction(types.void)
def yield_cpu(builder: Any) -> None:
    call_llvm(builder, "sched_yield", ir.IntType(32))


@instruction(types.void)
def relax(builder: Any) -> None:
    """In a spin loop, leave the core to its other hardware thread."""
    if builder.module.triple.startswith("x86"):
        call_llvm(builder, "llvm.x86.sse2.pause", ir.VoidType())


@inlined
def take(tickets: Ints) -> int:
    ticket: int = fetch_add(tickets, _TAKEN, 1)
    return ticket


@inlined
def take_next(tickets: Ints, ticket: int, last: int, end: int, threads: int) -> tuple[int, int]:
    """Go on to a thread's next ticket, and return the `last` one that it then holds too.

    It takes several at once while many are left before `end`. That is for short tickets, since all
    threads share one counter.
    """
    if ticket < last:
        return ticket + 1, last
    left = end - load_acquire(tickets, _TAKEN)
    count = max(1, min(MOST_AT_ONCE, left // (_TURNS_LEFT * threads)))
    ticket = fetch_add(tickets, _TAKEN, count)
    return ticket, ticket + count - 1


@inlined
def finish(tickets: Ints, count: int = 1) -> None:
    fetch_add(tickets, _FINISHED, count)


@inlined
def wait_until(tickets: Ints, finished: int) -> None:
    wait_for(tickets, _FINISHED, finished)


@inlined
def wait_for(counters: Ints, index: int, least: int) -> None:
    """Until other threads have raised a counter that far, with `fetch_add`."""
    spins = 0
    while load_acquire(counters, index) < least:
        spins += 1
        relax()
        if spins > _SPINS_BEFORE_YIELD:
            yield_cpu()


def allocate(doubles: int) -> Floats:
    """Zeroed private memory, aligned to huge pages and backed by them where that pays."""
    memory = mmap.mmap(-1, 8 * doubles + HUGE_PAGE_BYTES, flags=mmap.MAP_PRIVATE)
    if 8 * doubles >= HUGE_PAGE_BYTES // 2:
        with suppress(OSError):  # a kernel built without huge pages
            memory.madvise(mmap.MADV_HUGEPAGE)
    whole = np.frombuffer(memory, np.float64)
    start = -whole.ctypes.data % HUGE_PAGE_BYTES // 8
    return whole[start : start + doubles]


class Team:
    """`size` threads, the caller's included. Create it after forking.

    Several NUMA nodes take the thread numbers in turn, each with its scratch. The caller is left
    free, since the threads that it starts would inherit its cores.
    """

    def __init__(self, size: int) -> None:
        self.size = size
        self.limit = np.zeros(1, np.int64)
        """If not 0, so many threads take part in a call. Another process may change it."""
        self._tickets = np.zeros(2 * _FINISHED, np.int64)
        self._finished_before = 0
        self._scratch = allocate(0).reshape(size, 0)
        self._nodes = nodes_for_threads()
        self._calls: list[_Calls] = [SimpleQueue() for _ in range(len(self._nodes) or 1)]
        self._returns: SimpleQueue[BaseException | None] = SimpleQueue()
        for thread in range(1, size):
            place = thread % len(self._calls)
            threading.Thread(target=self._serve, args=(place,), daemon=True).start()

    @property
    def progress(self) -> int:
        """A number that changes for as long as work gets done. Any thread may read it."""
        return self._finished_before + int(self._tickets[_FINISHED])

    def scratch(self, doubles: int) -> Floats:
        """One row of at least `doubles` for each thread, shared by all kernels. Not cleared."""
        if self._scratch.shape[1] < doubles:
            width = -(-doubles // 512) * 512
            self._scratch = allocate(self.size * width).reshape(self.size, width)
            for row, (node, _) in zip(self._scratch, cycle(self._nodes)):
                prefer_node(row, node)
        return self._scratch

    def run(self, kernel: Callable[..., None], *arguments: Any, threads: int | None = None) -> None:
        """Call `kernel(tickets, thread, *arguments)` on up to `threads` threads and wait."""
        self._finished_before = self.progress + 1
        self._tickets[:] = 0
        others = range(1, min(threads or self.size, self.size, int(self.limit[0]) or self.size))
        for thread in others:
            self._calls[thread % len(self._calls)].put(
                (kernel, (self._tickets, thread, *arguments))
            )
        kernel(self._tickets, 0, *arguments)
        for error in [self._returns.get() for _ in others]:
            if error:
                raise error

    def _serve(self, place: int) -> None:
        if self._nodes:
            with suppress(OSError):  # Its cores may have been taken from the container since.
                os.sched_setaffinity(0, self._nodes[place][1])
        while True:
            self._returns.put(self._serve_call(self._calls[place]))

    def _serve_call(self, calls: _Calls) -> BaseException | None:
        """Run the next call. An idle thread must not keep its vectors in memory."""
        kernel, arguments = calls.get()
        try:
            kernel(*arguments)
        except BaseException as error:
            return error
        return None
