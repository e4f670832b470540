"""The stored passes that apply real one- and two-electron terms through rotated orbital bases.

A state is a matrix of row strings by column strings. Each side's *orbitals* are its axes in
ascending order, numbered from 0, whether they are local or global. Axes are Jordan-Wigner modes in
ascending order, and p+, p and n_p are their fermionic operators.

A *layer* is an array of disjoint pairs (p, q) of one side's orbitals, with p < q. It leads from one
basis to another, whose orbital p is (p + q) / sqrt(2), and whose orbital q is (q - p) / sqrt(2).

Every table of weights spans all orbitals of its sides, and is symmetric in its last two indices.
Only the entries [..., r, s] with r >= s are read.

The passes of an *even tour* apply only the terms that keep the one parity in their `reached`. Each
ends by zeroing the odd half of both vectors. With lam they also add to *tables* of exact sums,
which have one sum for each pair of orbitals r >= s. A spin's own terms A add <A psi| r+ s - s+ r
|psi> to one table, or <A psi| n_r |psi> where r = s. A basis adds <n_i r+ s> to one for each
orbital i. A tour may also be one *whole* pass. That applies all terms, and measures with H for A.
Its Pauli passes have terms that commute with the last singles. One last sum gets their energy.
"""

from typing import Self

from msgspec import UNSET, Struct, UnsetType, field
from msgspec.structs import replace

from qshard.arrays import Floats, Ints
from qshard.state.layout import Pass, mask_of

ROWS_TABLE, COLUMNS_TABLE, FIRST_BASIS_TABLE = range(3)
"""An even tour's tables for each spin's own terms, and the first of those for its bases."""


class RotatedBasis(Struct, frozen=True, kw_only=True):
    """An orbital basis of one side, and the terms that are applied in it."""

    layers: tuple[Ints, ...] = field(name="layers", default=())
    """In order, they lead here from the basis before, or for the first one from the plain basis."""
    between: Floats | None = field(name="between", default=None)
    """The sum of between[i, r, s] n_i r+ s, for row orbitals i of this basis and plain column
    orbitals r and s."""
    within: Floats | None = field(name="within", default=None)
    """The sum of within[i, r, s] r+ n_i s, where all three are orbitals of this basis."""
    one_body: Floats | None = field(name="one_body", default=None)
    """The sum of one_body[r, s] r+ s in this basis. It is given only beside `within`."""

    def with_own_terms_times(self, factor: int) -> "RotatedBasis":
        """Scale the terms within its side."""
        within, one_body = (
            None if table is None else factor * table for table in (self.within, self.one_body)
        )
        return replace(self, within=within, one_body=one_body)


class SpinBlock(Struct, frozen=True, kw_only=True):
    """Terms within one side that move electrons only among some of its orbitals.

    They are applied to a copy of psi, one string of the other orbitals at a time.
    """

    orbitals: int = field(name="orbitals")
    """A mask. Layers pair only these, and weights are read only where r and s are among them.
    The orbital i of a weight may be any."""
    bases: tuple[RotatedBasis, ...] = field(name="bases")
    """Each has `within`, and none has `between`."""

    def times(self, factor: int) -> "SpinBlock":
        return replace(self, bases=tuple(own.with_own_terms_times(factor) for own in self.bases))


class RotatedTerms(Struct, frozen=True, kw_only=True):
    """The terms of one stop of a tour: the sum of a constant, all bases and all blocks.

    All column orbitals must be local. If one of the `moved_rows` is not, columns are borrowed for
    each basis, which gives the same bits and sends far more.

    psi is turned to the last of `row_bases` in place, and back. That changes its last bits, in the
    same way with and without lam, and leaves rounding noise where it was exactly zero.
    """

    constant: float = field(name="constant", default=0.0)
    row_bases: tuple[RotatedBasis, ...] = field(name="row_bases", default=())
    column_blocks: tuple[SpinBlock, ...] = field(name="column_blocks", default=())
    weight: float = field(name="weight", default=0.0)
    """All stops' weights add up to the sizes of the integrals that their bases stand for."""

    @property
    def moved_rows(self) -> int:
        """The mask of the row orbitals whose occupations change. All bits are set by `within`."""
        if any(basis.within is not None for basis in self.row_bases):
            return -1
        layers = (layer.ravel().tolist() for basis in self.row_bases for layer in basis.layers)
        return mask_of(orbital for layer in layers for orbital in layer)


class RotatedPass(Pass, frozen=True, kw_only=True, tag="RotatedPass"):
    """One stop of a tour on a sector without labels. Its tile is the axes that must be local.

    They may lie in any order. If it is `transposed`, its rows are the sector's column axes.
    """

    terms: RotatedTerms = field(name="terms")
    overwrites: bool = field(name="overwrites", default=False)
    """Set on an operator's first pass, before which lam holds garbage."""
    first_table: int | UnsetType = field(name="first_table", default=UNSET)
    """In an even tour. Unless the pass is whole, it has only blocks and `overwrites`, or bases."""

    @property
    def turns_psi(self) -> bool:
        return True

    @property
    def measures(self) -> bool:
        return self.first_table is not UNSET

    @property
    def is_whole_tour(self) -> bool:
        return self.measures and bool(self.terms.row_bases and self.terms.column_blocks)

    @property
    def column_blocks(self) -> tuple[SpinBlock, ...]:
        return self.terms.column_blocks

    def with_own_terms_times(self, factor: int, *, on_rows: bool) -> Self | None:
        if on_rows and any(basis.within is not None for basis in self.terms.row_bases):
            bases = tuple(basis.with_own_terms_times(factor) for basis in self.terms.row_bases)
            return replace(self, terms=replace(self.terms, row_bases=bases))
        if self.column_blocks and not on_rows:
            blocks = tuple(block.times(factor) for block in self.column_blocks if factor)
            return replace(self, terms=replace(self.terms, column_blocks=blocks))
        return None


class RotatedRowsPass(Pass, frozen=True, kw_only=True, tag="RotatedRowsPass"):
    """Terms within the rows of a sector without labels. It leaves psi as it is.

    It needs no axis local: it borrows the same panels as a `SameSpinPass` on the rows.
    """

    blocks: tuple[SpinBlock, ...] = field(name="blocks")
    overwrites: bool = field(name="overwrites", default=False)
    first_table: int | UnsetType = field(name="first_table", default=UNSET)
    """In an even tour."""

    @property
    def on_rows(self) -> bool:
        return True

    @property
    def is_rotated(self) -> bool:
        return True

    @property
    def measures(self) -> bool:
        return self.first_table is not UNSET

    def with_own_terms(self, _: object, blocks: tuple[SpinBlock, ...]) -> "RotatedRowsPass":
        """Take the blocks that were fitted to new integrals."""
        return replace(self, blocks=blocks)

    def on_columns(self, rows: int) -> RotatedPass:
        return RotatedPass(tile=rows, terms=RotatedTerms(column_blocks=self.blocks))
