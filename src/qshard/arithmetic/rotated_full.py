"""The stored passes that apply a molecule to the full vector through rotated bases.

The local modes of one spin are the rows of a matrix, and those of the other its columns. Each trip
through memory is a pass of its own, which needs only the rows or only the columns local. So shards
can be cut further, although all passes of a stop together need every local axis.

A *visit* is a run of passes from one that sorts the columns to one that unsorts them. In between,
the column axes number the strings by their electron count, and psi may be in a rotated basis.
"""

from typing import Self, TypeAlias

from msgspec import Struct, field
from msgspec.structs import replace

from qshard.arithmetic.operator_passes import Frame, OperatorPass, axes_in
from qshard.arithmetic.rotated import RotatedBasis, SpinBlock
from qshard.state.layout import mask_of, members_of

BAND_BITS = 3
"""A *band* is 8 rows, which differ in the first row axes. They are the lanes of a vector."""
_MOST_RUN_BITS = 8
_FREE_COLUMN_BITS = 6
"""A turn keeps its lowest columns together, but leaves so many column axes to the placement."""


class SpinMatrix(Struct, frozen=True, kw_only=True):
    """The modes of a visit's rows and columns, and the axes that hold them."""

    rows: int = field(name="rows")
    columns: int = field(name="columns")
    row_spin: int = field(name="row_spin")
    """All modes of the rows' spin, the global ones included."""
    frame: Frame = field(name="frame", default=())
    row_axes: tuple[int, ...] = field(name="row_axes", default=())
    column_axes: tuple[int, ...] = field(name="column_axes", default=())
    """Each side's axes are the binary digits of a string's number, lowest first."""

    def in_frame(self, frame: Frame, swapped: tuple[int, int]) -> Self:
        """Give the modes their axes.

        Those that the remaps before and after the stop swap come last, so that runs stay long.
        """

        def axes_of(modes: int) -> tuple[int, ...]:
            axes = sorted(axes_in(frame, members_of(modes)))
            return tuple(sorted(axes, key=lambda axis: [leg >> axis & 1 for leg in swapped]))

        rows, columns = axes_of(self.rows), axes_of(self.columns)
        return replace(self, frame=frame, row_axes=rows, column_axes=columns)


class MatrixPass(OperatorPass, frozen=True, kw_only=True):
    """What the passes of a visit have in common."""

    matrix: SpinMatrix = field(name="matrix")
    finds_rows_sorted: bool = field(name="finds_rows_sorted", default=False)
    """Whether the row axes too number the strings by their electron count."""
    overwrites: bool = field(name="overwrites", default=False)
    """Set on the pass that creates lam."""
    precedes_lam: bool = field(name="precedes_lam", default=False)
    """Set on those before it, which apply no terms."""

    @property
    def has_terms(self) -> bool:
        raise NotImplementedError

    def on_axes(self, matrix: SpinMatrix) -> Self:
        """Return the pass with the tile and the lowest axes that follow from a matrix's axes."""
        raise NotImplementedError

    def in_frame(self, frame: Frame, swapped: tuple[int, int]) -> Self:
        return self.on_axes(self.matrix.in_frame(frame, swapped))

    def before_any_terms(self) -> Self:
        return replace(self, precedes_lam=not self.has_terms)

    @property
    def turns_psi(self) -> bool:
        return True

    @property
    def ends_in_another_basis(self) -> bool:
        return True

    @property
    def uses_lam(self) -> bool:
        return not self.precedes_lam


class BandPass(MatrixPass, frozen=True, kw_only=True, tag="BandPass"):
    """A pass that works on all columns of one band at a time, in the order of these fields."""

    sorts: bool = field(name="sorts", default=False)
    """Sort the columns, with the signs that put the modes of either side next to each other."""
    constant: float = field(name="constant", default=0.0)
    basis: RotatedBasis = field(name="basis", default=RotatedBasis())
    """Only its `between` is read, with i among the modes `row_spin`, and r and s the `columns`."""
    blocks: tuple[SpinBlock, ...] = field(name="blocks", default=())
    """Terms within the columns."""
    unsorts: bool = field(name="unsorts", default=False)
    weight: float = field(name="weight", default=0.0)
    """With the constant, all passes' weights add up to the sizes of the terms that they apply."""

    @property
    def is_shuffled_early(self) -> bool:
        return self.sorts and bool(self.blocks)

    @property
    def ends_in_another_basis(self) -> bool:
        return not self.unsorts

    @property
    def has_terms(self) -> bool:
        return bool(self.constant or self.blocks) or self.basis.between is not None

    def on_axes(self, matrix: SpinMatrix) -> Self:
        lowest = matrix.row_axes[:BAND_BITS] + matrix.column_axes
        return replace(self, matrix=matrix, tile=mask_of(lowest), lowest=lowest)


class TurnPass(MatrixPass, frozen=True, kw_only=True, tag="TurnPass"):
    """A pass that takes the rows through a chain of bases, for 8 columns at a time."""

    bases: tuple[RotatedBasis, ...] = field(name="bases")
    """Their orbitals are the `rows`. None has `between`, and only the way back has `within`."""
    goes_back: bool = field(name="goes_back", default=False)
    """Start at the last basis, and undo the layers of each after applying its terms."""
    leaves_rows_sorted: bool = field(name="leaves_rows_sorted", default=False)

    @property
    def has_terms(self) -> bool:
        return any(basis.within is not None for basis in self.bases)

    def on_axes(self, matrix: SpinMatrix) -> Self:
        rows, columns = matrix.row_axes, matrix.column_axes
        run_bits = min(_MOST_RUN_BITS, max(BAND_BITS, len(columns) - _FREE_COLUMN_BITS))
        lowest = rows[:BAND_BITS] + columns[:run_bits]
        return replace(self, matrix=matrix, tile=mask_of(rows + lowest), lowest=lowest)


VisitPass: TypeAlias = BandPass | TurnPass
