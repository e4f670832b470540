"""Makes a start that is a product of two factors, and takes the adjoint sweep's lam back to them.

With psi = u v, the derivatives of the gates that make u need only the contraction of lam with v.
Every rank computes both factors, which are tiny beside a shard.
"""

import math
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from qshard.arithmetic.product_start import ProductStart, SpinFactor
from qshard.arrays import Floats, Ints
from qshard.errors import CorruptionError
from qshard.kernels.sector import products as p
from qshard.kernels.state.digest import checksum_of
from qshard.kernels.team import allocate
from qshard.kernels.vector import LANES
from qshard.numerics.bit_tables import extract_bits, parities
from qshard.numerics.checksums import checked_cache
from qshard.placement.dealing import deal
from qshard.placement.sector_walk import sector_layout
from qshard.state.layout import Layout, members_of
from qshard.state.ownership import Ownership
from qshard.sweeps.binding import Binding
from qshard.sweeps.dispatch import bind
from qshard.sweeps.workspace import Workspace

_MOST_TICKET_ROWS, _TICKETS_A_THREAD = 1024, 4


class FactorSweeps:
    """Both sweeps of one factor, on vectors of its own."""

    def __init__(self, factor: SpinFactor) -> None:
        shape = factor.shape
        self.axes, self._basis_state = factor.axes, factor.basis_state
        self._ownership, self._layout = deal(shape, 1), sector_layout(shape, range(shape.qubits))
        self.doubles = self._ownership.doubles_of(0)
        self.plane = 0 if shape.real else self._ownership.matrices_of(0)[0].width
        """The distance to an amplitude's imaginary part, or 0."""
        self._forward = bind(factor.passes, Binding(self._layout, shape, self._ownership))
        self._adjoint = bind(
            factor.passes[::-1], Binding(self._layout, shape, self._ownership, True)
        )
        self.scratch_doubles = max(self._forward.scratch_doubles, self._adjoint.scratch_doubles)

    @property
    def start(self) -> int:
        """The offset of its basis state."""
        return int(self.places_of(np.array([self._basis_state]))[0])

    def places_of(self, states: Ints) -> Ints:
        """Return the offsets of these masks of qubits, whose other side is ignored."""
        indices = extract_bits(states & self.axes, self._layout)
        return self._ownership.offsets_in(0, indices, self._layout)

    def made(self, work: Workspace) -> Workspace:
        """Return a workspace whose psi is the factor. It shares the angles and their sums."""
        psi = allocate(self.doubles)
        psi[self.start] = 1.0
        own = replace(work, psi=psi, lam=None, rank=0, checksum=np.array([checksum_of(np.ones(1))]))
        self._forward.run(own)
        return own

    def undo(self, own: Workspace, lam: Floats) -> None:
        """Run the adjoint sweep on what `made` has returned, and add to the angles' sums."""
        self._adjoint.run(replace(own, lam=lam))

    def contraction(self, sums: Ints, units: float) -> Floats:
        """Convert what all ranks have contracted for this factor."""
        lam = allocate(self.doubles)
        lam[:] = (sums[:-1:2] + sums[1::2] * 2.0**-p.FRACTION_BITS) / units
        return lam


class _Matrix(NamedTuple):
    """The kernels' tables for one matrix of a shard."""

    row_side: int
    """The number of the factor that its rows have."""
    rows: Ints
    columns: Ints


class ProductSweep:
    """A `ProductStart`, bound to the owners of the shards."""

    def __init__(self, product: ProductStart, ownership: Ownership) -> None:
        self.factors = [FactorSweeps(factor) for factor in product.factors]
        self.scratch_doubles = max(
            p.SCRATCH_DOUBLES, *(own.scratch_doubles for own in self.factors)
        )
        self._product, self._ownership = product, ownership
        self._matrices = checked_cache(2)(self._list_matrices)

    def write(self, work: Workspace, layout: Layout) -> None:
        """Write the product into psi, and make its checksum the rank's."""
        made = [factor.made(work) for factor in self.factors]
        work.checksum[0] = 0
        for matrix in self._matrices(work.rank, layout):
            arguments = self._arguments(work, matrix, made)
            work.team.run(p.write_product, *arguments, work.psi, work.checksum)
        _check(made)

    def contract(
        self, work: Workspace, layout: Layout, units: float
    ) -> tuple[list[Workspace], list[Ints]]:
        """Subtract the product from psi. Return the factors, and this rank's sums for each."""
        made = [factor.made(work) for factor in self.factors]
        sums = [np.zeros(2 * factor.doubles + 1, np.int64) for factor in self.factors]
        for matrix in self._matrices(work.rank, layout):
            own = work.psi, work.lam, units, sums[matrix.row_side], sums[1 - matrix.row_side]
            work.team.run(p.contract_product, *self._arguments(work, matrix, made), *own)
        _check(made)
        return made, sums

    def _arguments(
        self, work: Workspace, matrix: _Matrix, made: list[Workspace]
    ) -> tuple[object, ...]:
        """Return those that both kernels begin with."""
        sides = matrix.row_side, 1 - matrix.row_side
        factors = *(made[side].psi for side in sides), *(self.factors[side].plane for side in sides)
        parts = 1 + matrix.columns.shape[1] // p.TICKET_COLUMNS
        bands = -(-_TICKETS_A_THREAD * work.team.size // parts)
        height = min(_MOST_TICKET_ROWS, -(-len(matrix.rows) // bands))
        return height, matrix.rows, matrix.columns, factors, work.team.scratch(p.SCRATCH_DOUBLES)

    def _list_matrices(self, rank: int, layout: Layout) -> list[_Matrix]:
        """Matrices with the same columns share their table."""
        assert self._ownership.sector
        shape, found = self._ownership.sector.shape_in(layout), []
        row_side = int(shape.sides[0].axes == self.factors[0].axes)
        by_first_column: dict[int, Ints] = {}
        for _, grid in self._ownership.grids_of(rank, layout):
            starts, rows, columns = grid.relabelled(layout)
            is_real = rows & shape.imaginary_mask == 0
            rows, partners = rows[is_real], np.zeros(np.count_nonzero(is_real), np.int64)
            for qubit in members_of(self.factors[1 - row_side].axes):
                partners |= parities(rows & self._product.signs[qubit]).astype(np.int64) << qubit
            places = self.factors[row_side].places_of(rows)
            table = np.column_stack([starts[is_real], starts[-len(rows) :], places, partners])
            if (first := int(columns[0])) not in by_first_column:
                own = np.stack([self.factors[1 - row_side].places_of(columns), columns])
                by_first_column[first] = np.pad(own, ((0, 0), (0, LANES)))
            found.append(_Matrix(row_side, table, by_first_column[first]))
        return found


def units_for(length: float) -> float:
    """Return the power of two that scales the contractions of a lam of at most this length."""
    return math.ldexp(1.0, p.MOST_UNIT_BITS - math.frexp(length)[1])


def _check(made: list[Workspace]) -> None:
    if any(checksum_of(own.psi) != own.checksum[0] for own in made):
        raise CorruptionError("the state is damaged: a factor of its start changed in memory")
