"""A linear molecule's angular momentum about its axis, which real orbitals leave off-diagonal."""

from collections.abc import Callable
from itertools import product

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry.mapping import from_ladder_terms
from qshard.chemistry.molecule import Molecule, SpinOrder, qubit_map
from qshard.chemistry.point_groups import PointGroup, is_sine, momentum_of
from qshard.errors import InputError
from qshard.model.pauli import PauliSum

_NEGLIGIBLE = 1e-5
_LARGEST_ASYMMETRY = 1e-3
"""The change of the integrals for each radian of a rotation about the axis, in hartree."""
_EXACT_ASYMMETRY = 1e-11
"""A penalty on Lz moves nearly equal levels by up to that change. Rounding gives about 1e-15."""
_LARGEST_EXCESS = 0.5
"""Of Lz^2. The next momentum in an Abelian irrep has at least 4."""


class AxialMomentum(Struct, frozen=True):
    """The operator Lz of a molecule, and the size that it should have."""

    wanted: int = field(name="wanted")
    elements: tuple[tuple[int, int, float], ...] = field(name="elements")
    """Lz is the sum over these (p, q, k), and over both spins, of i k (p†q - q†p)."""

    def squared(self, orbitals: int, spin_order: SpinOrder) -> PauliSum:
        return from_ladder_terms(
            (1j * sign * size, [(row[a], 1), (row[b], 0)])
            for row in qubit_map(orbitals, spin_order).tolist()
            for p, q, size in self.elements
            for sign, a, b in ((1, p, q), (-1, q, p))
        ).squared()

    def penalty(self, orbitals: int, spin_order: SpinOrder) -> PauliSum:
        """Among the states of one Abelian irrep, 0 on the wanted ones and otherwise at least 1.

        There Lz is even or odd throughout, so only a |Lz| above 1 needs a four-electron operator.
        """
        excess = self.squared(orbitals, spin_order) - self.wanted**2
        if self.wanted < 2:
            return excess / (4 * self.wanted + 4)
        return excess.squared() / (4 * self.wanted - 4) ** 2


class BrokenAxisError(InputError):
    """The orbitals are not cylindrical, and the target cannot be found without that."""


def axial_momentum(molecule: Molecule) -> AxialMomentum | None:
    """None unless the target is an irrep of a linear molecule, and H keeps Lz."""
    axial, is_kept = _nearest_momentum(molecule)
    return axial if is_kept else None


def with_exact_axis(molecule: Molecule) -> Molecule:
    """Let the target be held to its Lz only where that moves no eigenvalue."""
    return replace(molecule, target=replace(molecule.target, needs_exact_axis=True))


def is_nearly_cylindrical(molecule: Molecule) -> bool:
    """Tell whether H keeps Lz well enough to name the target, but not to give its eigenvalue."""
    if not ((group := molecule.point_group) and axial_momentum(molecule)):
        return False
    return not _generator(with_exact_axis(molecule), np.array(group.orbitals))[1]


def require_momentum(
    molecule: Molecule,
    squared: Callable[[AxialMomentum], float],
    determinants: Callable[[], Ints],
    amplitudes: Numbers,
) -> None:
    """Where H does not keep Lz, the lowest state of the Abelian irrep stands for Sigma or Pi.

    But it may be Delta or Phi. `squared` gives its mean of Lz^2 among the active orbitals. An
    unpaired electron in an orbital whose partner is not active adds that orbital's momentum.
    """
    axial, is_kept = _nearest_momentum(molecule)
    if axial is None or is_kept:
        return
    assert molecule.point_group and molecule.target.irrep is not None
    lacking = np.array([momentum_of(each) ** 2.0 for each in molecule.point_group.orbitals])
    for p, q, size in axial.elements:
        lacking[[p, q]] -= size**2
    both, weights = determinants(), abs(amplitudes) ** 2
    unpaired = both ^ both >> molecule.orbitals
    outside = sum(each * weights @ (unpaired >> p & 1) for p, each in enumerate(lacking))
    if squared(axial) + outside > axial.wanted**2 + _LARGEST_EXCESS:
        raise _broken_axis(molecule.point_group, molecule.target.irrep)


def _broken_axis(group: PointGroup, irrep: int) -> BrokenAxisError:
    return BrokenAxisError(
        f"the active orbitals do not have the symmetry {group.name}, so no state is "
        f"{group.irrep_name(irrep)}; make both orbitals of each degenerate pair active, and give "
        "the irrep together with the geometry. With AVAS, take the orbitals of a higher spin"
    )


def _nearest_momentum(molecule: Molecule) -> tuple[AxialMomentum | None, bool]:
    """Also whether H keeps it."""
    group, irrep = molecule.point_group, molecule.target.irrep
    if group is None or irrep is None or not group.is_linear:
        return None, False
    generator, is_kept = _generator(molecule, np.array(group.orbitals))
    if not is_kept and momentum_of(irrep) > 1:
        raise _broken_axis(group, irrep)
    pairs = np.argwhere(abs(generator) > _NEGLIGIBLE).tolist()
    elements = tuple((p, q, round(float(generator[p, q]), 9)) for p, q in pairs)
    return AxialMomentum(momentum_of(irrep), elements), is_kept


def _generator(molecule: Molecule, irreps: np.ndarray) -> tuple[Floats, bool]:
    """Of the rotation about the axis, at [cosine orbital, sine orbital], and whether H keeps it.

    The irreps say which orbitals it may mix. Their partners and signs are those with which the
    rotation changes the integrals least.
    """
    count, blocks, is_paired = molecule.orbitals, [], True
    for cosine in {each ^ is_sine(each) for each in irreps.tolist() if momentum_of(each)}:
        rows, columns = np.flatnonzero(irreps == cosine), np.flatnonzero(irreps == cosine ^ 1)
        is_paired &= len(rows) == len(columns)
        blocks.append((momentum_of(cosine), rows, columns))
    generator = np.zeros((count, count))
    places = sorted((p, q) for _, rows, columns in blocks for p, q in product(rows, columns))
    if not places:
        return generator, is_paired
    unit = np.eye(count)
    changes = np.array([_change(molecule, np.outer(unit[p], unit[q])) for p, q in places])
    generator[*zip(*places, strict=True)] = np.linalg.eigh(changes @ changes.T)[1][:, 0]
    for momentum, rows, columns in blocks:
        left, _, right = np.linalg.svd(generator[np.ix_(rows, columns)], full_matrices=False)
        generator[np.ix_(rows, columns)] = momentum * left @ right
    change = abs(_change(molecule, generator)).max() / molecule.energy_unit
    limit = _EXACT_ASYMMETRY if molecule.target.needs_exact_axis else _LARGEST_ASYMMETRY
    return generator, is_paired and change < limit


def _change(molecule: Molecule, half: Floats) -> Floats:
    """Of all integrals, to first order in the rotation `half` - `half`.T."""
    one, two = ((half - half.T) @ molecule.one_body[0].real, molecule.two_body[0].real)
    two = np.tensordot(half - half.T, two, 1)
    two = two + two.swapaxes(0, 1)
    return np.concatenate([one + one.T, two + two.transpose(2, 3, 0, 1)], None)
