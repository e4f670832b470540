"""A linear molecule's angular momentum about its axis, which real orbitals leave off-diagonal."""

from itertools import product

import numpy as np
from msgspec import Struct, field

from qshard.arrays import Floats
from qshard.chemistry.mapping import from_ladder_terms
from qshard.chemistry.molecule import Molecule, SpinOrder, qubit_map
from qshard.chemistry.point_groups import is_sine, momentum_of
from qshard.errors import InputError
from qshard.model.pauli import PauliSum

_NEGLIGIBLE = 1e-5
_LARGEST_ASYMMETRY = 1e-3
"""The change of the integrals for each radian of a rotation about the axis, in hartree."""


class AxialMomentum(Struct, frozen=True):
    """The operator Lz of a molecule, and the size that it should have."""

    wanted: int = field(name="wanted")
    elements: tuple[tuple[int, int, float], ...] = field(name="elements")
    """Lz is the sum over these (p, q, k), and over both spins, of i k (p†q - q†p)."""

    def penalty(self, orbitals: int, spin_order: SpinOrder) -> PauliSum:
        """Among the states of one Abelian irrep, 0 on the wanted ones and otherwise at least 1.

        There Lz is even or odd throughout, so only a |Lz| above 1 needs a four-electron operator.
        """
        lz = from_ladder_terms(
            (1j * sign * size, [(row[a], 1), (row[b], 0)])
            for row in qubit_map(orbitals, spin_order).tolist()
            for p, q, size in self.elements
            for sign, a, b in ((1, p, q), (-1, q, p))
        )
        excess = lz.squared() - self.wanted**2
        if self.wanted < 2:
            return excess / (4 * self.wanted + 4)
        return excess.squared() / (4 * self.wanted - 4) ** 2


def axial_momentum(molecule: Molecule) -> AxialMomentum | None:
    """None unless the target is an irrep of a linear molecule."""
    group, irrep = molecule.point_group, molecule.target.irrep
    if group is None or irrep is None or not group.is_linear:
        return None
    generator = _generator(molecule, np.array(group.orbitals))
    if generator is None:
        if momentum_of(irrep) < 2:
            return None
        raise InputError(
            f"the active orbitals do not have the symmetry {group.name}, so no state is "
            f"{group.irrep_name(irrep)}; make both orbitals of each degenerate pair active"
        )
    pairs = np.argwhere(abs(generator) > _NEGLIGIBLE).tolist()
    elements = tuple((p, q, round(float(generator[p, q]), 9)) for p, q in pairs)
    return AxialMomentum(momentum_of(irrep), elements)


def _generator(molecule: Molecule, irreps: np.ndarray) -> Floats | None:
    """Of the rotation about the axis, at [cosine orbital, sine orbital].

    The irreps say which orbitals it may mix. Their partners and signs are those with which the
    rotation leaves the integrals unchanged.
    """
    count, blocks = molecule.orbitals, []
    for cosine in {each ^ is_sine(each) for each in irreps.tolist() if momentum_of(each)}:
        rows, columns = np.flatnonzero(irreps == cosine), np.flatnonzero(irreps == cosine ^ 1)
        if len(rows) != len(columns):
            return None
        blocks.append((momentum_of(cosine), rows, columns))
    generator = np.zeros((count, count))
    places = sorted((p, q) for _, rows, columns in blocks for p, q in product(rows, columns))
    if not places:
        return generator
    unit = np.eye(count)
    changes = np.array([_change(molecule, np.outer(unit[p], unit[q])) for p, q in places])
    generator[*zip(*places, strict=True)] = np.linalg.eigh(changes @ changes.T)[1][:, 0]
    for momentum, rows, columns in blocks:
        left, _, right = np.linalg.svd(generator[np.ix_(rows, columns)])
        generator[np.ix_(rows, columns)] = momentum * left @ right
    return generator if abs(_change(molecule, generator)).max() < _LARGEST_ASYMMETRY else None


def _change(molecule: Molecule, half: Floats) -> Floats:
    """Of all integrals, to first order in the rotation `half` - `half`.T."""
    one, two = ((half - half.T) @ molecule.one_body[0].real, molecule.two_body[0].real)
    two = np.tensordot(half - half.T, two, 1)
    two = two + two.swapaxes(0, 1)
    return np.concatenate([one + one.T, two + two.transpose(2, 3, 0, 1)], None)
