"""A product of two matrices with the same bits on every machine and any number of threads.

Each element is one chain of fused multiply-adds, in rising order of the inner index.
"""

from qshard.arrays import Floats, Ints
from qshard.kernels.team import finish, take
from qshard.kernels.vector import LANES, Vector, fma, load, splat, store, store_lanes
from qshard.numerics.jit import entry, inlined

PANEL_COLUMNS = 2 * LANES
TICKET_PANELS = 8


@entry("void(i8[::1], i8, f8[:, ::1], f8[:, ::1], f8[:, ::1], f8[:, ::1])")
def multiply_matrices(
    tickets: Ints, thread: int, panels: Floats, left: Floats, right: Floats, product: Floats
) -> None:
    """Set `product`. A thread's panel holds `PANEL_COLUMNS` doubles for each row of `right`."""
    panel, width, span = panels[thread], right.shape[1], TICKET_PANELS * PANEL_COLUMNS
    start = take(tickets) * span
    while start < width:
        for column in range(start, min(start + span, width), PANEL_COLUMNS):
            count = min(PANEL_COLUMNS, width - column)
            _fill_panel(panel, right, column, count)
            for row in range(0, len(left), 4):
                _multiply_rows(left, panel, product, row, column, (1 << count) - 1)
        finish(tickets)
        start = take(tickets) * span


@inlined
def _fill_panel(panel: Floats, right: Floats, column: int, count: int) -> None:
    for inner in range(len(right)):
        place, source = inner * PANEL_COLUMNS, inner * right.shape[1] + column
        if count == PANEL_COLUMNS:
            store(panel, place, load(right, source))
            store(panel, place + LANES, load(right, source + LANES))
        else:
            for lane in range(PANEL_COLUMNS):
                panel[place + lane] = right[inner, column + lane] if lane < count else 0.0


@inlined
def _multiply_rows(
    left: Floats, panel: Floats, product: Floats, a: int, column: int, lanes: int
) -> None:
    """Compute four rows from row `a` on. The last row stands in for those beyond it."""
    last = len(left) - 1
    b, c, d = min(a + 1, last), min(a + 2, last), min(a + 3, last)
    of_a = of_b = of_c = of_d = splat(0.0), splat(0.0)
    for inner in range(left.shape[1]):
        line = load(panel, inner * PANEL_COLUMNS), load(panel, inner * PANEL_COLUMNS + LANES)
        of_a, of_b = _added(of_a, left[a, inner], line), _added(of_b, left[b, inner], line)
        of_c, of_d = _added(of_c, left[c, inner], line), _added(of_d, left[d, inner], line)
    for row, (low, high) in (a, of_a), (b, of_b), (c, of_c), (d, of_d):
        store_lanes(product, row * product.shape[1] + column, low, lanes)
        store_lanes(product, row * product.shape[1] + column + LANES, high, lanes >> LANES)


@inlined
def _added(
    sums: tuple[Vector, Vector], weight: float, line: tuple[Vector, Vector]
) -> tuple[Vector, Vector]:
    return fma(splat(weight), line[0], sums[0]), fma(splat(weight), line[1], sums[1])
