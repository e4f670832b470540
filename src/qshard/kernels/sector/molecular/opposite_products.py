"""The innermost loop of the opposite-spin kernel: the full vector's, with columns in any order."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from qshard.kernels.hamiltonian.multiply import MAX_SOURCES, _MultiplyEmitter, prefetch_address
from qshard.kernels.vector import ARRAY, LANES, instruction

VISITS_AHEAD = 2
"""So many visits must follow the last, and one more for its end."""

_I64 = ir.IntType(64)


@instruction(
    types.void, types.int64, *[ARRAY] * 5, types.int64, ARRAY, ARRAY, types.int64, types.bool_
)
def multiply_line(
    builder: Any,
    count: Any,
    x: Any,
    starts: Any,
    y: Any,
    panel: Any,
    visits: Any,
    length: Any,
    entries: Any,
    wanted: Any,
    wanted_rows: Any,
    is_far: Any,
) -> None:
    """As `multiply_rows`, for `length` visits. Each has a row's number and its first entry."""
    emitter = _MultiplyEmitter(builder, x, y, panel, entries)
    done = builder.append_basic_block("done")
    switch = builder.switch(count, done)
    for sources in range(1, MAX_SOURCES + 1):
        case = builder.append_basic_block(f"sources_{sources}")
        switch.add_case(_I64(sources), case)
        builder.position_at_end(case)
        with cgutils.for_range(builder, length) as loop:
            with builder.if_then(builder.icmp_signed("<", loop.index, wanted_rows)):
                row = builder.inttoptr(emitter.read(wanted, loop.index), x.type)
                for half in 0, LANES:
                    prefetch_address(builder, builder.gep(row, [_I64(half)]), 2)
            place = builder.shl(loop.index, _I64(1))
            number, first, end = (emitter.read(visits, place, k) for k in (0, 1, 3))
            emitter.column(sources, starts, number, first, end, is_far)
        builder.branch(done)
    builder.position_at_end(done)
