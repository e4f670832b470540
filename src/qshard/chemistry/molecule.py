"""A molecule as its integrals over orthonormal orbitals."""

import logging
import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import TypeAlias

import numpy as np
from msgspec import Struct, structs
from numpy.typing import ArrayLike

from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry.axis_rotation import quarter_turned
from qshard.chemistry.determinant_search import filling_energy, search_filling
from qshard.chemistry.energy_unit import energy_scale, energy_unit
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.point_groups import PointGroup, Target, high_spin_electrons, turned_irrep
from qshard.chemistry.surroundings import AllOrbitals, LostInPickling, Surroundings
from qshard.displays import show_briefly
from qshard.errors import InputError
from qshard.model.numbers import number_array, real_number, whole_numbers, whole_pair
from qshard.model.pauli import MAX_QUBITS
from qshard.model.spin_order import SpinOrder as SpinOrder
from qshard.model.spin_order import checked_order

Occupation: TypeAlias = tuple[tuple[int, ...], tuple[int, ...]]
"""The filled alpha orbitals and the filled beta orbitals, counted from 0."""

MAX_ORBITALS = MAX_QUBITS // 2
SYMMETRY_TOLERANCE = 1e-9
"""Integrals that should be equal may differ by this much without a word."""
LARGEST_ROUNDING = 1e-5
"""And by this much with a warning. Nearly dependent basis functions magnify rounding."""
_DEGENERATE = 1e-7

log = logging.getLogger("qshard.api.chemistry")
"""Below the logger whose messages the commands show."""


class Molecule(Struct, frozen=True, eq=False):
    """An electronic Hamiltonian, as integrals in hartree, and its numbers of electrons.

    Spin 0 is alpha and spin 1 is beta. The integrals are all real or all complex.
    """

    constant: float
    """Nuclear repulsion, plus the energy of any frozen core."""
    one_body: Numbers
    """[spin, p, q], the coefficient of p†q."""
    two_body: Numbers
    """(pq|rs) at [spin of pq + spin of rs, p, q, r, s]. Where the spins differ, pq is alpha."""
    electrons: tuple[int, int]
    """With `spinors`, only their sum is conserved."""
    occupied: Occupation | None = None
    """The reference determinant, if it is known. See `reference_occupation`."""
    spinors: tuple[Numbers, Numbers] | None = None
    """If the spins mix: h[p, q] and (pq|rs) over spin orbitals, with all "alpha" ones first.

    `one_body` and `two_body` are then only the parts that keep the spins.
    """
    on_sites: bool = False
    """Whether the orbitals are the sites of a lattice."""
    point_group: PointGroup | None = None
    """If the source gives the orbitals' irreps."""
    target: Target = Target()
    """The state that is wanted. See `with_target`."""
    orbital_energies: Floats | None = None
    """If an FCIDUMP states them. They only rank orbitals that are not Hartree-Fock's."""
    orbital_basis: OrbitalBasis | None = None
    """The orbitals' coefficients and the dipole, for a geometry or a PySCF object."""
    roots: int = 1
    """How many of the lowest states the source solves for. Above 1, it has no single target."""
    surroundings: Surroundings | None = None
    """The source's other orbitals, into which `solve` can relax these."""
    relaxing_irreps: tuple[int, ...] | None = None
    """If the orbitals are to relax, the irreps that they keep. No other symmetry then lasts."""
    is_sorted_by_irrep: bool = False
    """Whether its writer sorts orbitals so, as Molpro does. Their order then chooses no space."""
    averaging: "Averaging | None" = None
    """If qshard chose a linear molecule's orbitals, and so may average them about the axis."""
    is_from_geometry: bool = False
    """Whether qshard ran Hartree-Fock, so that the orbitals' last digits are no input."""
    is_unseen: bool = False
    """Whether no caller holds these real, restricted integrals, so that their signs may change."""
    mean_field_filling: Occupation | None = None
    """The determinant of the mean field that has these orbitals, whatever state is wanted."""
    names_atoms: bool = False
    """Whether AVAS chose the orbitals, so that equal atoms may have different roles."""
    request: "GeometryRequest | None" = None
    """What was asked of a geometry. Equal requests differ only in where Hartree-Fock has ended."""

    @classmethod
    def from_integrals(
        cls,
        constant: float,
        one_body: ArrayLike,
        two_body: ArrayLike,
        electrons: tuple[int, int],
        *,
        real_orbitals: bool | None = None,
        on_sites: bool = False,
    ) -> "Molecule":
        """Make a molecule from h[p, q], (pq|rs) in chemists' order, and (alpha, beta) electrons.

        `two_body` may be packed as PySCF does it, fourfold or eightfold. Unrestricted integrals
        have a leading axis: alpha and beta, and alpha-alpha, alpha-beta and beta-beta.

        Orbitals of definite Lz or momentum are complex, but can have real integrals. They need
        `real_orbitals=False`, because (pq|rs) then differs from (qp|rs). Complex arrays imply it.

        `on_sites` states that the orbitals are a model's fixed sites, as those of "hubbard" are.
        Its states at any couplings can then be compared, and `solve` treats it as a lattice.
        """
        one, two = number_array(one_body, "the integrals"), number_array(two_body, "the integrals")
        if real_orbitals is None:
            real_orbitals = not (np.iscomplexobj(one) or np.iscomplexobj(two))
        count, electrons = one.shape[-1] if one.ndim else 0, electron_counts(electrons)
        check_size(count, electrons)
        pair = (count, count)
        two = _unpacked(two, count, leading=one.ndim - 2)
        if (one.shape, two.shape) not in [(pair, pair * 2), ((2, *pair), (3, *pair, *pair))]:
            raise InputError(f"integrals of shapes {one.shape} and {two.shape} do not fit together")
        return cls(
            *integrals_by_spin(constant, one, two, real_orbitals), electrons, on_sites=on_sites
        )

    @property
    def orbitals(self) -> int:
        """The number of spatial orbitals."""
        return len(self.one_body[0])

    @property
    def qubits(self) -> int:
        """The number of spin orbitals."""
        return 2 * self.orbitals

    @property
    def restricted(self) -> bool:
        """Whether both spins have the same orbitals."""
        return not self.spinors and bool(
            (self.one_body == self.one_body[0]).all() and (self.two_body == self.two_body[0]).all()
        )

    @property
    def is_complex(self) -> bool:
        """Whether an integral has an imaginary part."""
        return np.iscomplexobj(self.one_body)

    @property
    def real_orbitals(self) -> bool:
        """Whether (pq|rs) = (qp|rs), which gives the integrals eightfold symmetry."""
        is_plain = not (self.is_complex or self.spinors)
        return is_plain and bool((self.two_body == self.two_body.swapaxes(1, 2)).all())

    @property
    def energy_unit(self) -> float:
        """What stands for a hartree in tolerances: 1, or less for a model in small units."""
        return energy_unit(*(self.spinors or (self.one_body, self.two_body)))

    @property
    def energy_scale(self) -> float:
        """What stands for a hartree in margins and penalties. It is also large in large units."""
        return energy_scale(*(self.spinors or (self.one_body, self.two_body)))

    def coulomb(self, first_spin: int, second_spin: int) -> Numbers:
        """(pq|rs) with pq of the first spin and rs of the second."""
        block: Numbers = self.two_body[first_spin + second_spin]
        return block.transpose(2, 3, 0, 1) if first_spin > second_spin else block

    @property
    def unmet_wish(self) -> str | None:
        """Why the lowest state of the target is not what the source asks for, or None."""
        if self.roots == 1:
            return self.target.unmet
        return (
            "the CAS object asks for an excited root or for several. Give solve their number as "
            "states=. For the lowest state alone, in the same orbitals, give "
            "mcscf.CASCI(cas._scf, cas.ncas, cas.nelecas).set(mo_coeff=cas.mo_coeff)"
        )

    def with_occupation(self, alpha: Iterable[int], beta: Iterable[int]) -> "Molecule":
        """The same molecule, with these orbitals filled in its reference determinant.

        The lowest state with that determinant's symmetry is then the one that is wanted.
        """
        up, down = (whole_numbers(each, "a spin's filled orbitals") for each in (alpha, beta))
        occupied = tuple(sorted(up)), tuple(sorted(down))
        counts = len(occupied[0]), len(occupied[1])
        electrons = (
            counts if self.spinors and sum(counts) == sum(self.electrons) else self.electrons
        )
        for filled, count in zip(occupied, electrons, strict=True):
            if len(filled) != count or len(set(filled) & set(range(self.orbitals))) != count:
                raise InputError(
                    f"the occupation {list(filled)} is not {count} different orbitals "
                    f"from 0 to {self.orbitals - 1}"
                )
        molecule, group, irrep = self, self.point_group, self.target.irrep
        if group and irrep is not None and group.irrep_of(*occupied) != irrep % 10:
            if group.linear and group.turned().irrep_of(*occupied) == irrep % 10:
                molecule = _turned(self)
            else:
                irrep = None
        exact = self.target.needs_exact_axis
        target = Target(
            self.target.multiplicity, irrep, keeps_reference=True, needs_exact_axis=exact
        )
        return structs.replace(molecule, electrons=electrons, occupied=occupied, target=target)

    def with_reference(self, alpha: Iterable[int], beta: Iterable[int]) -> "Molecule":
        """Change the reference as `with_occupation` does, but keep the state that is wanted."""
        return structs.replace(self.with_occupation(alpha, beta), target=self.target)

    def with_target(
        self, multiplicity: int | None = None, irrep: int | str | None = None
    ) -> "Molecule":
        """The same molecule, of which the lowest state with this 2S + 1 and symmetry is wanted.

        Its electrons become those of Sz = S, and if they change, an earlier irrep is dropped. An
        irrep has PySCF's name, such as "B1" or "E2gx", or for an FCIDUMP a number like ISYM.
        """
        molecule, target, (alpha, beta) = self, self.target, self.electrons
        if multiplicity is not None:
            if not self.restricted:
                raise InputError("a multiplicity needs the same orbitals for both spins")
            electrons = high_spin_electrons(alpha + beta, self.orbitals, multiplicity)
            if multiplicity != abs(alpha - beta) + 1:
                molecule = structs.replace(self, electrons=electrons, occupied=None)
                target = Target()
            target = structs.replace(target, multiplicity=int(multiplicity))
        if irrep is not None:
            if self.point_group is None:
                raise InputError(
                    "the orbitals have no symmetry labels, so no irrep can be chosen. Give a "
                    "geometry, a restricted PySCF object with symmetry, or an FCIDUMP with ORBSYM"
                )
            group = self.point_group.that_has(irrep)
            target = Target(target.multiplicity, number := group.irrep_number(irrep))
            molecule = structs.replace(molecule, point_group=group)
            if group.linear and turned_irrep(number) != number and _suits_turned(molecule, number):
                molecule, group = _turned(molecule), group.turned()
            if not (molecule.occupied and group.irrep_of(*molecule.occupied) == number % 10):
                molecule = structs.replace(molecule, occupied=None)
        return structs.replace(molecule, target=target)

    _repr_pretty_ = show_briefly


@dataclass(frozen=True, repr=False)
class Averaging(LostInPickling):
    """Loads a linear molecule again, in orbitals that are averaged about its axis."""

    loaded: Molecule
    find: Callable[[], Molecule]

    def of(self, molecule: Molecule) -> Molecule | None:
        """Return the molecule in those orbitals, or None if it was changed after it was loaded."""
        old, target = self.loaded, molecule.target
        if target.keeps_reference or target.irrep != old.target.irrep or _differs(molecule, old):
            return None
        return structs.replace(self.find(), target=target, request=molecule.request)


@dataclass(frozen=True, repr=False)
class GeometryRequest(LostInPickling):
    """The choices with which a geometry was `loaded`, apart from its atoms and basis."""

    loaded: Molecule
    text: str

    def is_of(self, molecule: Molecule) -> bool:
        """Tell whether the molecule is still as it was loaded."""
        old = self.loaded
        is_same_state = (molecule.target, molecule.occupied) == (old.target, old.occupied)
        return is_same_state and molecule.is_from_geometry and not _differs(molecule, old)


def _differs(molecule: Molecule, old: Molecule) -> bool:
    """Tell whether a copy has got other integrals or electrons."""
    has_integrals = molecule.one_body is old.one_body and molecule.two_body is old.two_body
    has_rest = (molecule.constant, molecule.electrons) == (old.constant, old.electrons)
    return not (has_integrals and has_rest)


def diagonal_energies(molecule: Molecule) -> tuple[Floats, Floats]:
    """Return the energies of one electron and of each pair, with all alpha orbitals first."""
    aa, ab, bb = np.einsum("sppqq->spq", molecule.two_body)
    exchange = np.einsum("spqqp->spq", molecule.two_body)
    pair = np.block([[aa - exchange[0], ab], [ab.T, bb - exchange[2]]])
    if molecule.spinors:
        coulomb = molecule.spinors[1]
        pair = np.einsum("ppqq->pq", coulomb) - np.einsum("pqqp->pq", coulomb)
    return np.einsum("spp->sp", molecule.one_body).ravel().real, pair.real


def lowest_filling(molecule: Molecule) -> Floats:
    """Search for the lowest determinant, of the target's irrep if there is one."""
    (single, pair), unit = diagonal_energies(molecule), molecule.energy_unit
    group, wanted = molecule.point_group, molecule.target.irrep
    irreps = np.zeros(len(single), int)
    if group is not None and wanted is not None:
        irreps = np.tile(group.orbitals, 2) % 10
    return search_filling(
        single / unit, pair / unit, molecule.electrons, irreps, (wanted or 0) % 10
    )


def _turned(molecule: Molecule) -> Molecule:
    """Give a linear molecule's orbitals a quarter turn about its axis."""
    group, basis, outer = molecule.point_group, molecule.orbital_basis, molecule.surroundings
    assert group

    def all_turned() -> AllOrbitals:
        assert outer
        found = outer.find()
        return found._replace(basis=quarter_turned(found.basis))

    return structs.replace(
        molecule,
        point_group=group.turned(),
        orbital_basis=basis and quarter_turned(basis),
        surroundings=outer and Surroundings(all_turned),
    )


def _suits_turned(molecule: Molecule, irrep: int) -> bool:
    """Tell whether Hartree-Fock's orbitals suit the other component of this Pi state better."""
    group = molecule.point_group
    assert group

    def energy(way: PointGroup) -> float:
        if molecule.occupied and way.irrep_of(*molecule.occupied) == irrep % 10:
            return -math.inf
        trial = structs.replace(
            molecule, occupied=None, point_group=way, target=Target(None, irrep)
        )
        try:
            return filling_energy(*diagonal_energies(trial), lowest_filling(trial))
        except InputError:
            return math.inf

    return energy(group.turned()) < energy(group) - _DEGENERATE * molecule.energy_unit


def electron_counts(electrons: object) -> tuple[int, int]:
    """What a user gave for the two spins."""
    return whole_pair(electrons, "the electrons (alpha, beta)")


def check_size(orbitals: int, electrons: tuple[int, int]) -> None:
    if not 1 <= orbitals <= MAX_ORBITALS:
        raise InputError(
            f"a molecule has 1 to {MAX_ORBITALS} orbitals, not {orbitals}; choose an active space"
        )
    check_electrons(orbitals, electrons)


def check_electrons(orbitals: int, electrons: tuple[int, int]) -> None:
    if not 0 <= min(electrons) <= max(electrons) <= orbitals:
        raise InputError(
            f"{electrons[0]} alpha and {electrons[1]} beta electrons do not fit {orbitals} orbitals"
        )


def qubit_map(orbitals: int, spin_order: SpinOrder) -> Ints:
    """The qubit of each [spin, orbital]."""
    qubits = np.arange(2 * orbitals, dtype=np.int64)
    if checked_order(spin_order) == "interleaved":
        return qubits.reshape(orbitals, 2).T
    return qubits.reshape(2, orbitals)


def integrals_by_spin(
    constant: float, one: Numbers, two: Numbers, real_orbitals: bool
) -> tuple[float, Numbers, Numbers]:
    """Arrange integrals with or without a spin axis as a `Molecule` holds them."""
    pair = one.shape[-2:]
    by_spin = np.broadcast_to(one, (2, *pair)), np.broadcast_to(two, (3, *pair, *pair))
    return hermitian_integrals(constant, *by_spin, real_orbitals)


def hermitian_integrals(
    constant: float, one: Numbers, two: Numbers, real_orbitals: bool
) -> tuple[float, Numbers, Numbers]:
    """Checked copies with exact symmetries, complex only if need be. Both have a spin axis."""
    constant = real_number(constant, "the constant")
    if not (np.isfinite(constant) and np.isfinite(one).all() and np.isfinite(two).all()):
        raise InputError("the integrals and the constant must be finite numbers")
    is_complex = any(np.iscomplexobj(each) and each.imag.any() for each in (one, two))
    one, two = (
        np.asarray(x, complex) if is_complex else np.asarray(x.real, float) for x in (one, two)
    )
    unit = energy_unit(one, two)
    one = _symmetric(one, (0, 2, 1), unit)
    for axes in [(0, 2, 1, 3, 4), (0, 1, 2, 4, 3)] if real_orbitals else [(0, 2, 1, 4, 3)]:
        two = _symmetric(two, axes, unit)
    # (pq|rs) and (rs|pq) multiply the same operator, so their mean changes nothing.
    same_orbitals = two[:: 1 if (two == two[0]).all() else 2]
    same_orbitals[:] = (same_orbitals + same_orbitals.transpose(0, 3, 4, 1, 2)) / 2
    return constant, one, two


def _unpacked(two: Numbers, count: int, leading: int) -> Numbers:
    """Unpack a matrix over all pairs or over pairs p >= q, or the latter's lower triangle."""
    pairs, shape = count * (count + 1) // 2, two.shape[leading:]
    if shape == (count * count,) * 2:
        return two.reshape(two.shape[:leading] + (count,) * 4)
    if shape == (pairs * (pairs + 1) // 2,) and not leading:
        two = two[_triangle_places(pairs)]
    elif shape != (pairs, pairs):
        return two
    places = _triangle_places(count)
    return two[..., places[:, :, None, None], places]


def _triangle_places(count: int) -> Ints:
    low, high = np.sort(np.indices((count, count)), axis=0)
    return np.asarray(high * (high + 1) // 2 + low)


def _symmetric(integrals: Numbers, axes: tuple[int, ...], unit: float) -> Numbers:
    """Exactly Hermitian, so that Pauli terms that should cancel do."""
    mirrored = integrals.transpose(axes).conj()
    difference = np.abs(integrals - mirrored).max()
    if difference > LARGEST_ROUNDING * unit:
        raise InputError(
            f"integrals that should be equal differ by {difference:.1e}; give Hermitian (pq|rs) in "
            "chemists' order, and real_orbitals=False if they have only fourfold symmetry"
        )
    if difference > SYMMETRY_TOLERANCE * unit:
        log.warning("warning: integrals that should be equal differ by %.1e.", difference)
    return np.asarray((integrals + mirrored) / 2)
