"""Transposes squares of 8 by 8 amplitudes in registers, on their way to a panel or from it."""

from typing import Any

from numba import types

from qshard.kernels.rotated.addresses import I32, LINE, emit_load, emit_store, pointer_to
from qshard.kernels.vector import DOUBLES, LANES, instruction, transposed_rows

_ADJACENT = list(range(0, LANES * LINE, LINE))


def _listed(builder: Any, entries: Any) -> list[Any]:
    return [emit_load(builder, I32, entries, 4 * lane) for lane in range(LANES)]


def _transpose(
    builder: Any,
    source: Any,
    taken: list[Any],
    target: Any,
    given: list[Any],
    store: Any = emit_store,
) -> None:
    vectors = [emit_load(builder, DOUBLES, source, offset) for offset in taken]
    for offset, value in zip(given, transposed_rows(builder, vectors), strict=True):
        store(builder, value, target, offset)


@instruction(types.void, *[types.int64] * 3)
def square_to_panel(builder: Any, square: Any, panel: Any, entries: Any) -> None:
    """Put lane i of 8 adjacent vectors at the offset that entry i gives."""
    _transpose(builder, square, _ADJACENT, panel, _listed(builder, entries))


@instruction(types.void, *[types.int64] * 3)
def square_from_panel(builder: Any, square: Any, panel: Any, entries: Any) -> None:
    """Undo `square_to_panel`."""
    _transpose(builder, panel, _listed(builder, entries), square, _ADJACENT)


@instruction(types.void, types.int64)
def transpose_square(builder: Any, square: Any) -> None:
    """Transpose 8 adjacent vectors in place."""
    _transpose(builder, square, _ADJACENT, square, _ADJACENT)


def _store_past_caches(builder: Any, value: Any, address: Any, offset: int) -> None:
    store = builder.store(value, pointer_to(builder, DOUBLES, address, offset), align=LINE)
    store.set_metadata("nontemporal", builder.module.add_metadata([I32(1)]))


@instruction(types.void, *[types.int64] * 3)
def square_to_memory(builder: Any, square: Any, panel: Any, entries: Any) -> None:
    """Do the same for a square that starts on a cache line, without fetching it first."""
    _transpose(builder, panel, _listed(builder, entries), square, _ADJACENT, _store_past_caches)
