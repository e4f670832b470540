"""Which of a mean field's orbitals are frozen, and which become qubits."""

import re
from collections.abc import Iterable
from numbers import Integral
from typing import Any, TypeAlias

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry.basis_sets import minimal_basis
from qshard.chemistry.degenerate_shells import (
    ActiveTerms,
    arbitrary_cut,
    cut_shells,
    depends_on_mixing,
    is_degenerate,
    whole_size,
)
from qshard.chemistry.hartree_fock import overlap_error
from qshard.chemistry.molecule import Molecule, Occupation, check_size, log
from qshard.chemistry.occupation import fock_operators
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.orbital_order import orbital_order, require_clear_core
from qshard.chemistry.surroundings import AllOrbitals, Surroundings
from qshard.errors import InputError
from qshard.model.numbers import listed, real_number, whole_numbers

_ORTHONORMAL = 1e-10
_TURN = "pqrs,pi,qj,rk,sl->ijkl"


class OrbitalList(Struct, frozen=True):
    """Active orbitals by their numbers, counted from 0. Other filled ones are frozen."""

    numbers: tuple[int, ...]

    @classmethod
    def of(cls, numbers: Iterable[int]) -> "OrbitalList":
        """Make the list from any sequence of whole numbers."""
        return cls(whole_numbers(numbers, "the active orbitals"))


class Avas(Struct, frozen=True):
    """The atomic valence active space: the orbitals that overlap such atomic ones as "Fe 3d"."""

    labels: tuple[str, ...]
    threshold: float = 0.2

    def __post_init__(self) -> None:
        for label in listed(self.labels, "the labels of AVAS"):
            if not isinstance(label, str):
                raise InputError(f'a label of AVAS is text such as "N 2p", not {label!r:.60}')
        real_number(self.threshold, "the threshold of AVAS")


OrbitalChoice: TypeAlias = tuple[int, int] | OrbitalList | Avas | None
"""A pair is (electrons, orbitals) around the Fermi level, and None is all orbitals."""


class ActiveSpace(Struct, frozen=True, eq=False):
    """Orbitals as [spin, basis function, orbital]. Restricted ones have a single spin."""

    core: Numbers
    """Always filled."""
    active: Numbers
    occupied: Occupation
    """The reference determinant, counted along `active`."""
    empty: Numbers
    """Neither filled nor active."""
    names_atoms: bool = False

    @property
    def electrons(self) -> tuple[int, int]:
        return len(self.occupied[0]), len(self.occupied[1])


def selected_space(mean_field: Any, selection: OrbitalChoice) -> ActiveSpace:
    """Except with AVAS, the orbitals keep the order and signs that they have in the mean field."""
    names_atoms = isinstance(selection, Avas)
    if isinstance(selection, Avas):
        mean_field, selection = _with_avas_orbitals(mean_field, selection)
    coefficients = np.real_if_close(np.asarray(mean_field.mo_coeff))
    coefficients = coefficients.reshape(-1, *coefficients.shape[-2:])
    core, active, occupied = chosen_numbers(mean_field, selection)
    every = np.arange(coefficients.shape[2])
    empty = np.array([np.setdiff1d(every, row) for row in np.hstack([core, active])])
    return ActiveSpace(
        np.take_along_axis(coefficients, core[:, None], axis=2),
        np.take_along_axis(coefficients, active[:, None], axis=2),
        occupied,
        np.take_along_axis(coefficients, empty[:, None], axis=2),
        names_atoms,
    )


def chosen_numbers(mean_field: Any, selection: OrbitalChoice) -> tuple[Ints, Ints, Occupation]:
    """Return the `partition` of a mean field's orbitals."""
    occupations = np.reshape(mean_field.mo_occ, (-1, np.shape(mean_field.mo_coeff)[-1]))
    fullest_first = np.argsort(-occupations, kind="stable")
    return partition(fullest_first, _electron_counts(mean_field, occupations), selection)


def partition(
    fullest_first: Ints, electrons: tuple[int, int], selection: OrbitalChoice
) -> tuple[Ints, Ints, Occupation]:
    """The core and the active orbitals of each row, and the reference along the active ones.

    `fullest_first` orders the orbitals, in one row for both spins or one for each.
    """
    available = fullest_first.shape[1]
    filled = [fullest_first[spin, :count] for spin, count in zip((0, -1), electrons, strict=True)]
    if isinstance(selection, Avas):
        raise InputError("AVAS needs a geometry, or an RHF or ROHF mean field of a molecule")
    if isinstance(selection, OrbitalList):
        chosen = checked_numbers(selection, available)
        alpha, beta = (each[~np.isin(each, chosen)] for each in filled)
        if len(alpha) != len(beta) or (len(fullest_first) == 1 and {*alpha} != {*beta}):
            raise InputError("the active orbitals must include all that are singly occupied")
        rows = len(fullest_first)
        core, active = np.array([alpha, beta][:rows]), np.array([chosen] * rows)
        check_size(len(chosen), (0, 0))
    else:
        frozen, orbitals = frozen_and_active_counts(electrons, available, selection)
        core, active = fullest_first[:, :frozen], np.sort(fullest_first[:, frozen:][:, :orbitals])
    up, down = (
        tuple(np.flatnonzero(np.isin(active[spin], filled[spin])).tolist()) for spin in (0, -1)
    )
    return core, active, (up, down)


def checked_numbers(orbitals: OrbitalList, available: int) -> Ints:
    if len(set(orbitals.numbers) & set(range(available))) != len(orbitals.numbers):
        raise InputError(
            f"the active orbitals {list(orbitals.numbers)} are not different numbers from 0 to "
            f"{available - 1}"
        )
    return np.array(orbitals.numbers, np.int64)


def active_part(
    molecule: Molecule, selection: OrbitalChoice, stated_core: tuple[int, ...] | None = None
) -> Molecule:
    """Take an active space from integrals alone, whose orbitals are ranked by `orbital_order`.

    Restricted orbitals stay so: both spins get the same core and the same active orbitals.
    `stated_core` gives the frozen orbitals that go with a list of active ones.
    """
    if molecule.spinors:
        raise InputError("choose the active spinors from their mean field, not from integrals")
    window = None
    if not isinstance(selection, OrbitalList | Avas):
        start, size = frozen_and_active_counts(molecule.electrons, molecule.orbitals, selection)
        window = range(start, start + size)
    order, is_estimate = orbital_order(molecule, window)
    if isinstance(selection, OrbitalList):
        listed = checked_numbers(selection, molecule.orbitals)
        if stated_core is not None:
            order = _with_core_first(order, stated_core, listed, molecule.electrons)
        elif is_estimate and molecule.occupied is None:
            require_clear_core(molecule, order, listed)
    core, active, occupied = partition(order, molecule.electrons, selection)
    if is_estimate and window and len(window) < molecule.orbitals:
        raise InputError(
            "the integrals do not confirm that these orbitals are in the order of their energies "
            "or occupations, so nothing tells which are meant; list the active ones "
            f"with --orbitals (orbitals=). In the given order they are {','.join(map(str, window))}"
        )
    if molecule.restricted and any({*up} != {*down} for up, down in (core, active)):
        raise InputError("the active orbitals must include all that are singly occupied")
    if window or molecule.is_from_geometry:
        _check_whole_shells(molecule, core, active, occupied, is_size=bool(window))
    a = active[0]
    part = Molecule.from_integrals(
        *_part_terms(molecule, core, active),
        (len(occupied[0]), len(occupied[1])),
        real_orbitals=molecule.real_orbitals,
    )
    group, irrep = (
        molecule.point_group and molecule.point_group.among(a.tolist()),
        molecule.target.irrep,
    )
    part = replace(part, point_group=group, target=molecule.target, roots=molecule.roots)
    if molecule.restricted and molecule.real_orbitals and not molecule.on_sites:
        part = replace(part, surroundings=surroundings_in(molecule, core[0].tolist(), a.tolist()))
    if molecule.orbital_basis:
        part = replace(part, orbital_basis=molecule.orbital_basis.narrowed(core, active))
    if group and irrep is not None and group.irrep_of(*occupied) != irrep % 10:
        return part
    return part.with_reference(*occupied)


def _part_terms(molecule: Molecule, core: Ints, active: Ints) -> ActiveTerms:
    frozen = np.array([np.isin(range(molecule.orbitals), core[s]) for s in (0, -1)], float)
    one, a, b = fock_operators(molecule, frozen), active[0], active[-1]
    energy = np.einsum("spp,sp->", molecule.one_body + one, frozen).real / 2
    blocks = zip(molecule.two_body, (a, a, b), (a, b, b), strict=True)
    return (
        molecule.constant + energy,
        np.array([one[0][np.ix_(a, a)], one[1][np.ix_(b, b)]]),
        np.array([block[np.ix_(p, p, q, q)] for block, p, q in blocks]),
    )


def _check_whole_shells(
    molecule: Molecule, core: Ints, active: Ints, occupied: Occupation, is_size: bool
) -> None:
    """Refuse an active space that takes an arbitrary part of a shell of the reference's levels."""
    filled = np.zeros((2, molecule.orbitals))
    for spin in 0, -1:
        filled[spin, [*core[spin], *active[spin][list(occupied[spin])]]] = 1
    fock = fock_operators(molecule, filled) / molecule.energy_unit
    if molecule.restricted:
        fock, filled, core, active = fock.mean(0)[None], filled.sum(0)[None], core[:1], active[:1]
    cut = cut_shells(np.einsum("spp->sp", fock).real, filled, active)
    if not (cut := [shell for shell in cut if is_degenerate(fock[shell.spin], shell)]):
        return

    def terms_of(turn: Floats) -> ActiveTerms:
        a, b = (turn[spin][:, np.append(core[spin], active[spin])] for spin in (0, -1))
        blocks = zip(molecule.two_body, (a, a, b), (a, b, b), strict=True)
        two = [np.einsum(_TURN, block, p, p, q, q, optimize=True) for block, p, q in blocks]
        one = [x.T @ block @ x for block, x in zip(molecule.one_body, (a, b), strict=True)]
        turned = replace(molecule, one_body=np.array(one), two_body=np.array(two))
        return _part_terms(turned, *np.hsplit(np.arange(a.shape[1])[None], [core.shape[1]]))

    if depends_on_mixing(cut, (len(fock), molecule.orbitals), terms_of, molecule.energy_unit):
        whole = whole_size(cut, core, active, sum(map(len, occupied)))
        raise arbitrary_cut(cut, active, molecule.is_from_geometry, whole if is_size else None)


def surroundings_in(molecule: Molecule, core: list[int], active: list[int]) -> Surroundings | None:
    """Find the surroundings of some of a molecule's real, restricted orbitals."""
    order = [*core, *active, *sorted({*range(molecule.orbitals)} - {*core, *active})]
    if outer := molecule.surroundings:
        return Surroundings(lambda: outer.find().reordered(order, len(core)))
    if molecule.orbital_basis:
        return None
    group, (p, q) = molecule.point_group, np.tril_indices(len(order))
    irreps = group.abelian.orbitals if group else (0,) * len(order)
    terms = molecule.constant, molecule.one_body[0]
    by_pairs = molecule.two_body[0, p[:, None], q[:, None], p, q]
    own = AllOrbitals(OrbitalBasis(np.eye(len(order)), 0), 0, irreps, *terms, lambda: by_pairs)
    return Surroundings(lambda: own.reordered(order, len(core)))


def _with_core_first(
    order: Ints, core: tuple[int, ...], active: Ints, electrons: tuple[int, int]
) -> Ints:
    """Put the core before the active orbitals, and those before the rest."""
    inactive = set(range(order.shape[1])) - set(active.tolist())
    if len(inactive.intersection(core)) != len(core):
        raise InputError(f"the frozen orbitals {list(core)} are not different, inactive orbitals")
    if not all(0 <= count - len(core) <= len(active) for count in electrons):
        raise InputError(
            f"{electrons[0]}+{electrons[1]} electrons do not fit {len(core)} frozen and "
            f"{len(active)} active orbitals"
        )
    parts = np.select([np.isin(order, core), np.isin(order, active)], [0, 1], 2)
    return np.take_along_axis(order, np.argsort(parts, kind="stable"), axis=1)


def _with_avas_orbitals(mean_field: Any, choice: Avas) -> tuple[Any, OrbitalList]:
    """Filled and empty orbitals are rotated apart, so the determinant stays as it is."""
    from pyscf.mcscf.avas import AVAS
    from pyscf.symm import label_orb_symm

    if np.ndim(mean_field.mo_coeff) != 2 or np.iscomplexobj(mean_field.mo_coeff):
        raise InputError("AVAS needs a geometry, or an RHF or ROHF mean field of a molecule")
    basis = minimal_basis(system := mean_field.mol)
    minimal = system.copy().build(False, False, basis=basis, symmetry=False)
    chosen = sorted({k for label in choice.labels for k in _atomic_orbitals(minimal, label)})

    def search(field: Any) -> Any:
        return AVAS(field, chosen, choice.threshold, basis, openshell_option=3, verbose=0).kernel()

    try:
        count, electrons, orbitals = search(mean_field)
        if system.symmetry and overlap_error(mean_field, orbitals) > _ORTHONORMAL:
            label_orb_symm(system, system.irrep_id, system.symm_orb, orbitals)
    except (ValueError, AssertionError):
        # PySCF adapts each level to the group, and fails or spoils it if the space has none.
        plain = mean_field.copy().set(mol=system.copy().set(symmetry=False))
        count, electrons, orbitals = search(plain)
    overlaps = orbitals.T @ mean_field.get_ovlp() @ mean_field.mo_coeff
    rotated = mean_field.copy()
    rotated.mo_coeff, rotated.mo_occ = orbitals, (overlaps**2 @ mean_field.mo_occ).round(9)
    first = (system.nelectron - int(electrons)) // 2
    log.info("AVAS chose %d electrons in %d orbitals.", electrons, count)
    return rotated, OrbitalList.of(range(first, first + count))


def _atomic_orbitals(minimal: Any, label: str) -> list[int]:
    """The label "N 2p" means every nitrogen atom, whether it is called N or N1."""
    try:
        pattern = re.compile(r"(?<![\w-])(?:" + " ".join(label.split()) + ")")
    except re.error as error:
        raise InputError(f"{label!r} is no pattern for atomic orbitals: {error}") from None
    found, shells = [], dict[str, None]()
    for number, (atom, name, shell, axis) in enumerate(minimal.ao_labels(fmt=False)):
        if minimal.atom_charge(atom):
            shells[f"{name} {shell}"] = None
            names = name, minimal.atom_pure_symbol(atom)
            found += [number] * any(pattern.search(f"{atom} {x} {shell}{axis}") for x in names)
    if not found:
        raise InputError(
            f"no atomic orbital is {label!r}; write it like 'N 2p' or '0 Fe 3d'. Outside any core "
            f"potential, the minimal basis of AVAS has {', '.join(shells)[:300]}"
        )
    return found


def frozen_and_active_counts(
    electrons: tuple[int, int], available: int, size: tuple[int, int] | None
) -> tuple[int, int]:
    """The numbers of orbitals, for a molecule of `electrons` in `available` orbitals."""
    match size or (sum(electrons), available):
        case (Integral() as first, Integral() as second):
            active_electrons, orbitals = int(first), int(second)
        case _:
            raise InputError(f"an active space is (electrons, orbitals), not {size!r}")
    frozen, odd = divmod(sum(electrons) - active_electrons, 2)
    if odd or frozen < 0 or frozen + orbitals > available:
        raise InputError(
            f"{active_electrons} electrons in {orbitals} orbitals do not fit a molecule of "
            f"{sum(electrons)} in {available}; the electrons outside the active space fill whole "
            "orbitals"
        )
    check_size(orbitals, (electrons[0] - frozen, electrons[1] - frozen))
    return frozen, orbitals


def real_array(values: Any, what: str) -> Floats:
    array = np.real_if_close(np.asarray(values))
    if np.iscomplexobj(array):
        raise InputError(f"the {what} are complex, which this kind of object does not allow")
    return np.asarray(array, float)


def _electron_counts(mean_field: Any, occupations: Floats) -> tuple[int, int]:
    """Whole occupations say it themselves. Fractional ones leave it to the molecule."""
    alpha, beta = getattr(mean_field, "nelec", None) or mean_field.mol.nelec
    whole = 1 if len(occupations) == 2 or mean_field.istype("ROHF") else 2
    if np.abs(occupations - whole * (occupations / whole).round()).max() > 1e-9:
        return int(alpha), int(beta)
    if len(occupations) == 2:
        return round(occupations[0].sum()), round(occupations[1].sum())
    more, fewer = int((occupations > 0.5).sum()), int((occupations > 1.5).sum())
    return (more, fewer) if alpha >= beta else (fewer, more)
