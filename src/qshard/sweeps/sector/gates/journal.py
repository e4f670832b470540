"""Where a journal holds the partners of a direct pass's half.

The two sweeps order their local axes differently, and cut different slices. So a journal lists
rows and columns by their qubits' values. A row has only the partners that may not be zero.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Ints
from qshard.kernels.sector.direct.halves import END_COLUMN, FIRST_COLUMN, OFFSET, PACKED
from qshard.kernels.state.keeping import NOWHERE
from qshard.state.layout import Layout, Parities
from qshard.state.shard_format import Grid
from qshard.state.strings import labels_of
from qshard.sweeps.kept import RowTable
from qshard.sweeps.regions import condition_keys


class JournalPlaces(NamedTuple):
    """The places in its journal of a whole half. Rows and columns are named by stored offsets."""

    starts: Ints
    """Of the half's rows in the vector, ascending."""
    offsets: Ints
    """Of each in the journal."""
    kinds: Ints
    """For each, its row of `places`."""
    columns: NDArray[np.uint32]
    places: NDArray[np.uint32]
    """For each kind of row, each column's place in it, or `NOWHERE`."""
    doubles: int

    @classmethod
    def of(
        cls,
        partners: Grid,
        columns: NDArray[np.uint32],
        labels: tuple[int, ...],
        layout: Layout,
        zeros: Parities,
    ) -> "JournalPlaces":
        """Find them from the `partners`' physical indices, which are zero unless `zeros` hold."""
        row_keys, column_keys = condition_keys(partners, zeros)
        keys, column_kinds = np.unique(column_keys, return_inverse=True)
        logical = partners.relabelled(layout)
        groups = column_kinds + len(keys) * labels_of(partners.columns, labels)
        order = np.argsort(logical.columns | groups << len(layout))
        places = np.empty_like(order)
        places[order] = np.arange(len(order)) - groups[order].searchsorted(groups[order])
        by_kind = np.where(column_kinds == np.arange(len(keys) + 1)[:, None], places, NOWHERE)
        is_kept, width = np.isin(row_keys, keys), int(places.max()) + 1
        offsets = width * np.sort(logical.rows[is_kept]).searchsorted(logical.rows)
        kinds = np.where(is_kept, keys.searchsorted(row_keys), len(keys))
        rising = np.argsort(partners.starts)
        by_row = partners.starts[rising], offsets[rising], kinds[rising]
        return cls(*by_row, columns, by_kind.astype(np.uint32), width * int(is_kept.sum()))

    def for_part(self, rows: Ints, columns: NDArray[np.uint32]) -> RowTable:
        """Return the table for a round of a slice, whose own table is `rows`."""
        places, numbers = self.places, self.starts.searchsorted(rows[:, OFFSET])
        if len(columns) < len(self.columns):  # Only columns without labels are sliced.
            places = places[:, self.columns.searchsorted(columns)]
        table = rows.copy()
        table[:, OFFSET], table[:, PACKED] = (
            self.offsets[numbers],
            rows[:, PACKED] - rows[0, PACKED],
        )
        table[:, [FIRST_COLUMN, END_COLUMN]] += len(columns) * self.kinds[numbers, None]
        return RowTable(table, np.ascontiguousarray(places, np.uint32).ravel())
