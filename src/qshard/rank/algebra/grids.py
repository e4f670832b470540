"""Where a rank's amplitudes lie between two operators, and how they get back there."""

import math
from collections.abc import Callable, Hashable, Iterator
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

import numpy as np

from qshard.arithmetic.plan import Plan
from qshard.arrays import Ints
from qshard.model.pauli import PauliSum
from qshard.model.symmetry import kept_labels, label_of
from qshard.numerics.checksums import CachedTables
from qshard.rank.row_order import reorder_rows
from qshard.rank.state import LocalState
from qshard.state.shard_format import Grid

T = TypeVar("T")

_DIAGONAL_BITS = 50
_SCATTER = 0x1E3779B97F4A7C15

_tables: WeakKeyDictionary[LocalState, dict[Hashable, CachedTables[Any]]] = WeakKeyDictionary()


def diagonal_unit(diagonal: PauliSum) -> float:
    """Return the power of two of which the weights are taken as multiples, to add them exactly."""
    weight = math.fsum(np.abs(diagonal.coefficients).tolist())
    return math.ldexp(1.0, math.frexp(weight)[1] - _DIAGONAL_BITS)


def grid_tables(state: LocalState) -> list[tuple[Ints, Ints, Ints]]:
    """List the rows, columns and terms of each grid, as `combine_grid` takes them."""
    return _cached(state, "grids", lambda: list(_grid_tables(state)))


def rest(state: LocalState) -> None:
    """Declare that the vectors lie in the resting layout, with no global phase."""
    state.layout = state.program.placement.resting_layout
    state.point = np.zeros(0), np.zeros(1), True


def restore_row_order(state: LocalState, vectors: int = 2) -> None:
    """Take psi and lam to the resting layout from one that differs in a sector's local rows."""
    now, resting = state.layout, state.program.placement.resting_layout
    if now != resting:
        state.replay.result_of(None, reorder_rows, state, state.vectors[:vectors], now, resting)
        state.layout = resting


def real_parts(grid: Grid, imaginary: int) -> tuple[Ints, Ints, int]:
    """Find the rows and columns with real parts, and how much later the imaginary ones lie."""
    rows, columns = (np.flatnonzero(indices & imaginary == 0) for indices in grid[1:])
    # The first imaginary part belongs to the first real one. It is in a row or in a column.
    first = grid.starts[np.argmax(grid.rows & imaginary)] + np.argmax(grid.columns & imaginary)
    return rows, columns, first - grid.starts[0]


def _cached(state: LocalState, key: Hashable, build: Callable[[], T]) -> T:
    own = _tables.setdefault(state, {})
    if key not in own:
        own[key] = CachedTables(build)
    found: T = own[key].use()
    return found


def _grid_tables(state: LocalState) -> Iterator[tuple[Ints, Ints, Ints]]:
    plan, layout = state.program.plan, state.program.placement.resting_layout
    diagonal = plan.search.diagonal if plan.search else PauliSum.from_terms([])
    weights = np.rint(diagonal.coefficients / diagonal_unit(diagonal)).astype(np.int64)
    classify, of_columns = _classifier(plan), dict[bytes, tuple[Ints, Ints]]()
    for _, grid in state.ownership.grids_of(state.mesh.rank, layout):
        starts, rows, columns = grid.relabelled(layout)
        if (key := columns.tobytes()) not in of_columns:
            column_axes = np.bitwise_or.reduce(columns)
            terms = np.column_stack([diagonal.z & column_axes, diagonal.z & ~column_axes, weights])
            own_part = np.zeros_like(columns)
            for mask, _, weight in terms[terms[:, 1] == 0].tolist():
                own_part += np.where(np.bitwise_count(columns & mask) & 1, -weight, weight)
            terms = terms[terms[:, 1] != 0]
            table = np.stack([columns, classify(columns, False), own_part])
            of_columns[key] = table, terms[np.argsort(terms[:, 0], kind="stable")]
        distance = real_parts(Grid(starts, rows, columns), plan.shape.imaginary_mask)[2]
        distances = np.full_like(rows, distance)
        yield np.stack([rows, classify(rows, True), starts, distances]), *of_columns[key]


def _classifier(plan: Plan) -> Callable[[Ints, bool], Ints]:
    """Give a row and a column the same class if together they make a wanted basis state."""
    assert plan.space
    reference, labels = plan.space.reference, kept_labels(plan.space.flips, plan.shape.qubits)

    def classify(indices: Ints, are_rows: bool) -> Ints:
        classes = label_of(indices ^ reference if are_rows else indices, labels)
        for mask in plan.search.conserved if plan.search else ():
            ones = np.bitwise_count(indices & mask).astype(np.int64)
            classes = classes * _SCATTER + (
                (reference & mask).bit_count() - ones if are_rows else ones
            )
        return classes

    return classify
