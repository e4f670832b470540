"""The terms between the spins, and the pass that applies those of a pair of blocks."""

from collections.abc import Iterator
from itertools import product

import numpy as np

from qshard.arithmetic.sector_molecular import OppositeSpinPass
from qshard.arrays import Floats, Ints
from qshard.compiler.sector.molecular.blocks import BlockPair
from qshard.compiler.sector.molecular.integrals import Integrals
from qshard.state.layout import Shape, members_of


class OppositeTerms:
    """The products of an excitation of each side that have a weight."""

    def __init__(self, integrals: Integrals, shape: Shape) -> None:
        self._two_body = integrals.two_body
        columns, rows = (
            np.array(list(product(members_of(side.axes), repeat=2)), np.int64).reshape(-1, 2)
            for side in shape.sides
        )
        in_rows, in_columns = np.nonzero(self._weights(rows, columns).any(axis=0))
        self._columns, self._rows = columns[np.unique(in_columns)], rows[np.unique(in_rows)]
        self.axes = np.unique(_orbitals(rows)[in_rows] | _orbitals(columns)[in_columns])
        """Of each term."""
        self.orbitals = [np.unique(_orbitals(each)) for each in (self._columns, self._rows)]
        """Of the excitations of the columns, and of the rows."""
        self.density = max(1, len(in_rows)) / max(1, len(self._rows) * len(self._columns))
        self.parts = len(self._two_body)

    def passes(self, pair: BlockPair) -> Iterator[OppositeSpinPass]:
        """One, unless it would have no weights."""
        column, row = pair
        rows = self._rows[np.isin(_orbitals(self._rows), row.orbitals)]
        columns = self._columns[np.isin(_orbitals(self._columns), column.orbitals)]
        if (weights := self._weights(rows, columns)).any():
            yield OppositeSpinPass(
                tile=row.axes | column.axes,
                lowest=members_of(column.axes),
                row_excitations=rows,
                column_excitations=columns,
                weights=weights,
            )

    def _weights(self, rows: Ints, columns: Ints) -> Floats:
        """p+ r q+ s is p+ q+ s r, if p and r are on one side and q and s on the other."""
        (p, r), (q, s) = rows.T[:, :, None], columns.T
        return np.ascontiguousarray(self._two_body[:, p, q, r, s])


def _orbitals(excitations: Ints) -> Ints:
    masks: Ints = np.bitwise_or.reduce(1 << excitations, axis=1)
    return masks
