"""The terms between the spins, and the pass that applies those of a pair of blocks."""

from collections.abc import Iterator
from itertools import product

import numpy as np

from qshard.arithmetic.sector_molecular import OppositeSpinPass, multiplied_share
from qshard.arrays import Floats, Ints
from qshard.compiler.operators.integrals import Integrals
from qshard.compiler.sector.molecular.blocks import BlockPair
from qshard.numerics.gf2 import union
from qshard.state.layout import Shape, members_of


class OppositeTerms:
    """The products of an excitation of each side that have a weight."""

    def __init__(self, two_body: Floats, columns: Ints, rows: Ints) -> None:
        """Among these excitations."""
        self._two_body, self.parts = two_body, len(two_body)
        in_rows, in_columns = np.nonzero(self._weights(rows, columns).any(axis=0))
        self._columns, self._rows = columns[np.unique(in_columns)], rows[np.unique(in_rows)]
        self.axes = np.unique(_orbitals(rows)[in_rows] | _orbitals(columns)[in_columns])
        """Of each term."""
        self.flips = np.unique(_flips(rows)[in_rows] | _flips(columns)[in_columns])
        self.orbitals = [np.unique(_orbitals(each)) for each in (self._columns, self._rows)]
        """Of the excitations of the columns, and of the rows."""
        self.density = max(1, len(in_rows)) / max(1, len(self._rows) * len(self._columns))

    @classmethod
    def of(cls, integrals: Integrals, shape: Shape) -> "OppositeTerms":
        columns, rows = (
            np.array(list(product(members_of(side.axes), repeat=2)), np.int64).reshape(-1, 2)
            for side in shape.sides
        )
        return cls(integrals.two_body, columns, rows)

    @property
    def classes(self) -> float:
        return 1 / multiplied_share(self._weights(self._rows, self._columns))

    @property
    def least_tiles(self) -> list[int]:
        """Each joins a set of column orbitals and one of row orbitals that no excitation leaves."""
        return [columns | rows for columns, rows in product(*map(_joined, self.orbitals))]

    def within(self, columns: Ints, rows: Ints) -> "OppositeTerms":
        """Those whose excitations have these orbitals."""
        return OppositeTerms(
            self._two_body, _among(self._columns, columns), _among(self._rows, rows)
        )

    def passes(self, pair: BlockPair) -> Iterator[OppositeSpinPass]:
        """One, unless it would have no weights."""
        column, row = pair
        rows, columns = _among(self._rows, row.orbitals), _among(self._columns, column.orbitals)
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


def _flips(excitations: Ints) -> Ints:
    masks: Ints = np.bitwise_xor.reduce(1 << excitations, axis=1)
    return masks


def _among(excitations: Ints, orbitals: Ints) -> Ints:
    return excitations[np.isin(_orbitals(excitations), orbitals)]


def _joined(orbitals: Ints) -> list[int]:
    found: list[int] = []
    for mask in orbitals.tolist():
        found = [k for k in found if not k & mask] + [mask | union(k for k in found if k & mask)]
    return found
