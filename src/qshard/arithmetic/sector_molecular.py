"""The stored passes that apply one- and two-electron terms to a sector.

Axes are Jordan-Wigner modes in ascending order. The first index of every table of weights picks
the real part or, if there is one, the imaginary part.
"""

from typing import Self, TypeAlias

import numpy as np
from msgspec import field
from msgspec.structs import replace

from qshard.arithmetic.integrals import SpinIntegrals
from qshard.arithmetic.rotated import RotatedPass, RotatedRowsPass
from qshard.arrays import Floats, Ints
from qshard.numerics.components import connected_classes
from qshard.state.layout import Pass


def multiplied_share(weights: Floats) -> float:
    """Kernels multiply whole classes: the rows and columns that weights join, zeros among them."""
    rows, columns = connected_classes(np.asarray(weights.any(axis=0)))
    return max(1, int(np.count_nonzero(rows[:, None] == columns))) / max(1, weights[0].size)


class OppositeSpinPass(Pass, frozen=True, kw_only=True, tag="OppositeSpinPass"):
    """The sum of weights[:, i, j] times row excitation i times column excitation j.

    An excitation (p, q) is p+ q, where p may equal q. All lie in the tile, whose column axes
    are `lowest`, in ascending order. It may have others, which make the lines longer.
    """

    row_excitations: Ints = field(name="row_excitations")
    column_excitations: Ints = field(name="column_excitations")
    weights: Floats = field(name="weights")


class SameSpinPass(Pass, frozen=True, kw_only=True, tag="SameSpinPass"):
    """All terms within one side. It needs no axis local: it fetches what other ranks hold.

    With the side's axes numbered from 0, they are the constant, one_body[:, p, r] p+ r and
    two_body[:, i, j] p+ q+ s r. Pair i is p < q, and pair j is r < s, where i = q (q - 1) / 2 + p.
    """

    on_rows: bool = field(name="on_rows")
    constant: float = field(name="constant")
    one_body: Floats = field(name="one_body")
    two_body: Floats = field(name="two_body")
    overwrites: bool = field(name="overwrites", default=False)
    """Set on an operator's first pass, before which lam holds garbage."""

    @property
    def blocks(self) -> tuple[()]:
        """The rotated bases, of which this pass has none."""
        return ()

    def with_own_terms(self, integrals: SpinIntegrals, _: object) -> Self:
        """Take its side's terms from new integrals."""
        spin = int(not self.on_rows)
        one_body, two_body = integrals.one_body[spin], integrals.between_pairs(spin)
        return replace(self, one_body=one_body[None], two_body=two_body[None])

    def on_columns(self, rows: int) -> Self | None:
        return replace(self, on_rows=False, global_axes=0) if self.on_rows else None

    def with_own_terms_times(self, factor: int, *, on_rows: bool) -> Self | None:
        scaled = replace(self, one_body=factor * self.one_body, two_body=factor * self.two_body)
        return scaled if on_rows == self.on_rows else None


class LateTermsPass(Pass, frozen=True, kw_only=True, tag="LateTermsPass"):
    """Adds to lam, in an adjoint sweep, the terms of the Hamiltonian's last pass, which is skipped.

    They commute with all gates that were undone before, and so add nothing to those derivatives.
    """

    terms: SameSpinPass | RotatedPass = field(name="terms")
    """They lie within the columns of the transposed matrix, and leave psi as it is."""


class PairPass(Pass, frozen=True, kw_only=True, tag="PairPass"):
    """The sum of weights[:, i, j] p+ q+ s r, where pair i is p < q and pair j is r < s.

    It needs no axis local: it fetches the rows that other ranks hold.
    """

    pairs: Ints = field(name="pairs")
    """Each is a mask of two axes."""
    weights: Floats = field(name="weights")
    parities: tuple[int, ...] = field(name="parities", default=())
    """Masks of axes. Cores are multiplied together only if they agree in the parity of each.

    If the state has a point-group symmetry, most classes then meet only zeros, and are skipped.
    """

    @property
    def classes(self) -> Ints:
        """The class of each pair. Weights lie only within a class, as a symmetry makes them."""
        return connected_classes(self.weights.any(axis=0) | np.eye(len(self.pairs), dtype=bool))[0]

    @property
    def density(self) -> float:
        """The share of the weights that lie within a class."""
        sizes = np.bincount(self.classes)
        return int(sizes @ sizes) / len(self.pairs) ** 2


MolecularPass: TypeAlias = (
    OppositeSpinPass | SameSpinPass | PairPass | RotatedPass | RotatedRowsPass
)
