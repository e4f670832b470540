"""The stored form of a start that is a product of one vector for each side of a sector."""

from msgspec import Struct, field

from qshard.arithmetic.sector_gates import SectorGatePass
from qshard.state.layout import Shape


class SpinFactor(Struct, frozen=True):
    """The vector that the circuit's first gates make on one side."""

    shape: Shape = field(name="shape")
    """Its columns are that side. Its rows are the other, and hold no ones."""
    basis_state: int = field(name="basis_state")
    passes: tuple[SectorGatePass, ...] = field(name="passes")
    """They make it from the basis state in any layout, and undo it in the opposite order."""

    @property
    def axes(self) -> int:
        return self.shape.sides[0].axes


class ProductStart(Struct, frozen=True):
    """The product of two factors, after some CZ gates between their sides."""

    factors: tuple[SpinFactor, SpinFactor] = field(name="factors")
    signs: tuple[int, ...] = field(name="signs")
    """For each qubit, the mask of those with which it has a CZ."""

    @property
    def flips(self) -> set[int]:
        """The masks of qubits by whose sums its states differ from the basis state."""
        passes = (own for factor in self.factors for own in factor.passes)
        qubits = self.factors[0].axes | self.factors[1].axes
        return {rotation.x & qubits for own in passes for rotation in own.rotations} - {0}
