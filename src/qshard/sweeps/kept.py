"""What a rank keeps of the forward sweep, and where each value lies in it.

The two sweeps order their local axes differently, and cut different slices. So a sector's values
are kept in the order of their qubits' values. The zeros that the plan proves are left out.
"""

from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.kernels.state.residues import (
    BATCH_DOUBLES,
    END_COLUMN,
    FIRST_COLUMN,
    KEEP,
    REDUCE,
    visit_rows,
)
from qshard.kernels.state.sums import TICKET_DOUBLES
from qshard.kernels.team import Team
from qshard.numerics.bit_tables import extract_bits
from qshard.numerics.gf2 import eliminate
from qshard.state.layout import Layout, Parities, conditions_at
from qshard.state.shard_format import Grid
from qshard.sweeps.regions import condition_keys

_BATCH_STRIDE = 8 * BATCH_DOUBLES
"""So that threads share no cache line."""


class Places(NamedTuple):
    """Where the values of some rows and columns are kept, as `visit_rows` takes that."""

    rows: Ints
    """Each one's place and condition."""
    columns: Ints
    """Their places and their conditions, in a row each."""
    doubles: int

    @classmethod
    def in_sector(cls, grid: Grid, layout: Layout, reached: Parities, labels: Ints) -> "Places":
        """Find them for a grid, in which a row holds only the columns of one of the `labels`."""
        row_keys, column_keys = condition_keys(grid, conditions_at(reached, layout))
        logical, is_kept = grid.relabelled(layout), np.isin(row_keys, column_keys)
        kinds = np.unique(column_keys, return_inverse=True)[1]
        groups = kinds + len(kinds) * labels
        order = np.lexsort((logical.columns, groups))
        places = np.empty_like(order)
        places[order] = np.arange(len(order)) - groups[order].searchsorted(groups[order])
        width = int(places[np.isin(column_keys, row_keys)].max(initial=-1)) + 1
        offsets = width * np.sort(logical.rows[is_kept]).searchsorted(logical.rows) * is_kept
        rows, columns = np.column_stack([offsets, row_keys]), np.stack([places, column_keys])
        return cls(rows, columns, width * int(is_kept.sum()))

    @classmethod
    def in_shard(cls, grid: Grid, layout: Layout, reached: Parities, order: Layout) -> "Places":
        """Find them for a shard of the full vector, which is kept in this `order` of its axes."""
        row_keys, column_keys = condition_keys(grid, conditions_at(reached, layout))
        size = len(grid.rows) * len(grid.columns)
        solved = eliminate(conditions_at(reached, order), size - 1)[0]
        fixed = sum(pivot for _, _, pivot in solved)
        free = [bit for bit in range(size.bit_length() - 1) if not fixed >> bit & 1]
        bits = [layout.index(order[bit]) for bit in free]
        rows = np.column_stack([extract_bits(grid.rows, bits), row_keys])
        columns = np.stack([extract_bits(grid.columns, bits), column_keys])
        return cls(rows, columns, int(np.isin(row_keys, column_keys).any()) << len(bits))


class KeptRows(NamedTuple):
    """The tables of one call of `visit_rows`, and the array that holds their kept values."""

    rows: Ints
    runs: Ints
    columns: Ints
    key: Hashable
    doubles: int


@dataclass
class KeptValues:
    """A copy of psi, or the *journal* of a direct pass: its partners' values after the gate."""

    hashes: Ints
    """All ranks' together are zero if all values were restored rightly."""
    largest: float
    """Larger values travel whole, since their rounding errors are larger too."""
    modulus: float
    farthest: float = 0.0
    """The largest distance from a kept value since the modulus was chosen."""
    arrays: dict[Hashable, Floats] = field(default_factory=dict)

    def visit(self, team: Team, values: Floats, tables: KeptRows, mode: int) -> None:
        """Keep, reduce or restore some values."""
        (rows, runs, columns), (key, doubles) = map(np.ascontiguousarray, tables[:3]), tables[3:]
        if mode == KEEP and key not in self.arrays:
            self.arrays[key] = np.zeros(doubles)
        if not (len(rows) and len(runs)):
            return
        kept = values[:0] if mode == REDUCE else self.arrays[key]
        width = min((runs[:, 1] - runs[:, 0]).sum(), rows[0, END_COLUMN] - rows[0, FIRST_COLUMN])
        height, farthest = -(-TICKET_DOUBLES // int(width)), np.zeros(team.size, np.int64)
        sizes = self.modulus, self.largest
        arguments = values, kept, rows, height, runs, columns, mode, *sizes, self.hashes, farthest
        batches = np.empty((team.size, _BATCH_STRIDE))
        team.run(visit_rows, *arguments, batches, threads=-(-len(rows) // height))
        self.farthest = max(self.farthest, float(farthest.view(float).max()))


class Journal(NamedTuple):
    """What a direct pass writes in the forward sweep, and reads in the adjoint."""

    values: KeptValues
    reached: Parities
    """psi is zero elsewhere after the gate."""
