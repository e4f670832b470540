"""A linear molecule's angular momentum about its axis, which real orbitals leave off-diagonal."""

import math
from itertools import product
from typing import NamedTuple

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from qshard.arrays import Floats
from qshard.chemistry.axis_rotation import active_rotation
from qshard.chemistry.mapping import from_ladder_terms
from qshard.chemistry.molecule import Molecule, SpinOrder, qubit_map
from qshard.chemistry.point_groups import is_sine, momentum_of
from qshard.chemistry.pyscf_import import has_pyscf
from qshard.errors import InputError
from qshard.model.pauli import PauliSum

_NEGLIGIBLE = 1e-5
_LARGEST_ASYMMETRY = 1e-3
"""The change of the integrals for each radian of a rotation about the axis, in hartree."""
_EXACT_ASYMMETRY = 1e-11
"""A penalty on Lz moves nearly equal levels by up to that change. Rounding gives about 1e-15."""
_HARMLESS_ASYMMETRY = 3e-7
"""Levels that are a millihartree apart move by its square over that, which is 1e-10."""
_UNRESOLVED = 1e-10
"""Of the largest squared change. Below it, rounding hides which rotation changes H least."""
LARGEST_EXCESS = 0.5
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
        """Make an operator that is 0 on an Abelian irrep's wanted states, and else at least 1.

        There Lz is even or odd throughout, so only a |Lz| above 1 needs a four-electron operator.
        """
        excess = self.squared(orbitals, spin_order) - self.wanted**2
        if self.wanted < 2:
            return excess / (4 * self.wanted + 4)
        return excess.squared() / (4 * self.wanted - 4) ** 2


class MomentumMeter(NamedTuple):
    """Measures a state's Lz^2, also in orbitals that are not cylindrical."""

    axial: AxialMomentum
    """Lz among the active orbitals."""
    outside: Floats
    constant: float
    """The rest of Lz^2, which leads out of the active space, as a one-electron operator."""
    unpaired: Floats
    """What a single electron adds in each orbital whose partner may be either frozen or empty."""

    def operator(self, spin_order: SpinOrder) -> PauliSum:
        qubits = qubit_map(count := len(self.unpaired), spin_order)
        both, halves = (1 << qubits).sum(axis=0).tolist(), (-self.unpaired / 2).tolist()
        singles = PauliSum.from_masks([0] * count, both, halves, self.constant - math.fsum(halves))
        hops = from_ladder_terms(
            (self.outside[p, q], [(row[p], 1), (row[q], 0)])
            for row in qubits.tolist()
            for p, q in np.argwhere(self.outside).tolist()
        )
        return self.axial.squared(count, spin_order) + singles + hops

    def is_wanted(self, squared: float) -> bool:
        return abs(squared - self.axial.wanted**2) <= LARGEST_EXCESS

    def is_another(self, squared: float) -> bool:
        """Tell whether this is the Lz^2 of another state of the Abelian irrep, and no mixture's."""
        steps = round((math.sqrt(max(squared, 0.0)) - self.axial.wanted) / 2)
        return bool(steps) and abs(squared - (self.axial.wanted + 2 * steps) ** 2) <= LARGEST_EXCESS


class BrokenAxisError(InputError):
    """The orbitals are not cylindrical, and the target cannot be found without that."""


def axial_momentum(molecule: Molecule) -> AxialMomentum | None:
    """Find the wanted Lz, if the target is an irrep of a linear molecule and H keeps Lz."""
    axial, is_kept = _nearest_momentum(molecule)
    return axial if is_kept else None


def with_exact_axis(molecule: Molecule) -> Molecule:
    """Let the target be held to its Lz only where that moves no eigenvalue."""
    return replace(molecule, target=replace(molecule.target, needs_exact_axis=True))


def is_nearly_cylindrical(molecule: Molecule) -> bool:
    """Tell whether H keeps Lz well enough to name the target, but not to give its eigenvalue."""
    return _tolerated_asymmetry(molecule) >= _EXACT_ASYMMETRY


def is_moved_by_a_penalty(molecule: Molecule) -> bool:
    """Tell whether a penalty on Lz would move the target's energy by more than its accuracy."""
    return _tolerated_asymmetry(molecule) > _HARMLESS_ASYMMETRY


def require_harmless_penalty(molecule: Molecule) -> None:
    """Refuse a penalty on Lz that nobody has asked for, if it would move the target's energy."""
    if is_moved_by_a_penalty(molecule):
        raise BrokenAxisError(
            "a state of another angular momentum lies lower, and the orbitals are only nearly "
            "cylindrical, so the penalty on Lz that keeps it away would move the energy. Use the "
            "ansatz adapt without determinants or penalties, or give the irrep together with the "
            "geometry. For the state of pure Lz, which is no eigenstate, give that penalty yourself"
        )


def wanted_momentum(molecule: Molecule) -> int | None:
    """Return the target's |Lz|, or None unless it is an irrep of a linear molecule."""
    group, irrep = molecule.point_group, molecule.target.irrep
    return momentum_of(irrep) if group and group.is_linear and irrep is not None else None


def with_any_momentum(molecule: Molecule) -> Molecule:
    """Widen the target to all states of its Abelian irrep, which are its rivals."""
    group, irrep = molecule.point_group, molecule.target.irrep
    target = replace(molecule.target, irrep=irrep and irrep % 10)
    return replace(molecule, point_group=group and group.abelian, target=target)


def momentum_meter(molecule: Molecule) -> MomentumMeter | None:
    """Return what tells whether a state has the target's Lz, or None if that has none."""
    axial, is_kept = _nearest_momentum(molecule)
    if axial is None:
        return None
    nothing = np.zeros(molecule.orbitals)
    if is_kept:
        return MomentumMeter(axial, np.diag(nothing), 0.0, nothing)
    if rotation := _rotation_in_space(molecule):
        inside, outside, constant = rotation
        outside = ((outside + outside.T) / 2).round(9)
        return MomentumMeter(_momentum(axial.wanted, np.triu(inside)), outside, constant, nothing)
    assert molecule.point_group
    lacking = np.array([momentum_of(each) ** 2.0 for each in molecule.point_group.orbitals])
    for p, q, size in axial.elements:
        lacking[[p, q]] -= size**2
    # As in PySCF's order, the first orbitals' partners are frozen, and those of the last empty.
    filling = (np.arange(molecule.orbitals)[:, None] < molecule.electrons).sum(axis=1)
    constant = 2 * float(lacking[filling == 2].sum())
    return MomentumMeter(
        axial, np.diag(lacking * (1 - filling)), constant, lacking * (filling == 1)
    )


def broken_axis(molecule: Molecule) -> BrokenAxisError:
    """Word the refusal of a target whose lowest state lacks the wanted Lz."""
    group, irrep = molecule.point_group, molecule.target.irrep
    assert group and irrep is not None
    return BrokenAxisError(
        f"the active orbitals do not have the symmetry {group.name}, so no state is "
        f"{group.irrep_name(irrep)}; make both orbitals of each degenerate pair active, and give "
        "the irrep together with the geometry. With AVAS, take the orbitals of a higher spin"
    )


def _tolerated_asymmetry(molecule: Molecule) -> float:
    """Return how far H is from keeping Lz, or 0 if the target is not held to its Lz."""
    if not ((group := molecule.point_group) and axial_momentum(molecule)):
        return 0.0
    return _asymmetry(molecule, _generator(molecule, np.array(group.orbitals))[0])


def _asymmetry(molecule: Molecule, generator: Floats) -> float:
    return float(abs(_change(molecule, generator)).max() / molecule.energy_unit)


def _nearest_momentum(molecule: Molecule) -> tuple[AxialMomentum | None, bool]:
    """Find the wanted momentum about the axis, and whether H keeps it."""
    if (wanted := wanted_momentum(molecule)) is None:
        return None, False
    assert molecule.point_group
    generator, is_kept = _generator(molecule, np.array(molecule.point_group.orbitals))
    return _momentum(wanted, generator), is_kept


def _momentum(wanted: int, half: Floats) -> AxialMomentum:
    pairs = np.argwhere(abs(half) > _NEGLIGIBLE).tolist()
    return AxialMomentum(wanted, tuple((p, q, round(float(half[p, q]), 9)) for p, q in pairs))


def _rotation_in_space(molecule: Molecule) -> tuple[Floats, Floats, float] | None:
    """Return `active_rotation`, if the orbitals' basis functions are known."""
    basis = molecule.orbital_basis
    is_known = basis and basis.mole and basis.mo_coeff.ndim == 2 and has_pyscf()
    return active_rotation(basis) if basis and is_known else None


def _generator(molecule: Molecule, irreps: np.ndarray) -> tuple[Floats, bool]:
    """Find the generator of rotations about the axis, and whether H keeps it.

    It is indexed by [cosine orbital, sine orbital]. The irreps say which orbitals it may mix. Their
    partners and signs are those with which the rotation changes the integrals least.
    """
    count, blocks, is_paired = molecule.orbitals, [], True
    for cosine in {each ^ is_sine(each) for each in irreps.tolist() if momentum_of(each)}:
        rows, columns = np.flatnonzero(irreps == cosine), np.flatnonzero(irreps == cosine ^ 1)
        is_paired &= len(rows) == len(columns)
        blocks.append((momentum_of(cosine), rows, columns))
    generator = np.zeros((count, count))
    places = sorted(
        (int(p), int(q)) for _, rows, columns in blocks for p, q in product(rows, columns)
    )
    if not places:
        return generator, is_paired
    unit = np.eye(count)
    changes = np.array([_change(molecule, np.outer(unit[p], unit[q])) for p, q in places])
    generator[*zip(*places, strict=True)] = _least_change(molecule, places, changes)
    for momentum, rows, columns in blocks:
        left, _, right = np.linalg.svd(generator[np.ix_(rows, columns)], full_matrices=False)
        generator[np.ix_(rows, columns)] = momentum * left @ right
    limit = _EXACT_ASYMMETRY if molecule.target.needs_exact_axis else _LARGEST_ASYMMETRY
    return generator, is_paired and _asymmetry(molecule, generator) < limit


def _least_change(molecule: Molecule, places: list[tuple[int, int]], changes: Floats) -> Floats:
    """Combine rotations of these pairs of orbitals, so that their `changes` cancel best.

    Distant atoms can each turn alone. Their orbitals in space then tell how they turn together,
    or else what little they still interact.
    """
    squares, ways = np.linalg.eigh(changes @ changes.T)
    free = ways[:, squares <= _UNRESOLVED * max(squares[-1], molecule.energy_unit**2)]
    if free.shape[1] < 2:
        return np.asarray(ways[:, 0])
    if rotation := _rotation_in_space(molecule):
        return np.asarray(free @ (free.T @ rotation[0][*zip(*places, strict=True)]))
    return np.asarray(free @ np.linalg.svd(free.T @ changes, full_matrices=False)[0][:, -1])


def _change(molecule: Molecule, half: Floats) -> Floats:
    """Compute all integrals' change, to first order in the rotation `half` - `half`.T."""
    one, two = ((half - half.T) @ molecule.one_body[0].real, molecule.two_body[0].real)
    two = np.tensordot(half - half.T, two, 1)
    two = two + two.swapaxes(0, 1)
    return np.concatenate([one + one.T, two + two.transpose(2, 3, 0, 1)], None)
