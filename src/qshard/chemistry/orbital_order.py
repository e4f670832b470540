"""In which order an active space takes orbitals that come with nothing but their integrals."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from qshard.arrays import Floats, Ints, Numbers
from qshard.chemistry.determinant_search import filling_energy
from qshard.chemistry.molecule import LARGEST_ROUNDING, Molecule, diagonal_energies
from qshard.chemistry.occupation import (
    UNCONVERGED,
    filling,
    first_filling,
    fock_operators,
    reference_energy,
    restricted_filling,
)
from qshard.chemistry.order_evidence import ranking_confirms, separates
from qshard.errors import InputError

_NEARLY_CANONICAL = 5e-3
"""Off the Fock matrix's diagonal, in hartree. Density fitting leaves less, a functional more."""
_MIXING_PER_PAIR = 2e-4
"""Where symmetry lets few pairs of orbitals mix, a nearly diagonal matrix proves less."""
_LOW = 0.5
"""Above the lowest determinant, in hartree. Those of a stretched bond lie closer."""
_RIVAL_CORE = 0.25
"""Hartree. A writer's determinant was seen up to 0.16 above that of the search."""


class OrbitalOrder(NamedTuple):
    fullest_first: Ints
    """[spin, place]"""
    is_estimate: bool = False
    """Whether the writer of the orbitals may have had another order."""


def orbital_order(molecule: Molecule, window: range | None = None) -> OrbitalOrder:
    """Rank the orbitals, for an active space at the places `window`.

    Hartree-Fock's have the order of their energies, however they were sorted since. Others keep
    their given order, which is an estimate unless the integrals confirm it at the window's ends.
    """
    is_searched = molecule.restricted and molecule.occupied is None
    filled = restricted_filling(molecule) if is_searched else filling(molecule)
    fock = fock_operators(molecule, filled) / molecule.energy_unit
    levels = np.einsum("spp->sp", fock).real
    order = _ranked(molecule, levels, filled)
    mixing = _mixing(fock, filled, molecule.restricted)
    if molecule.on_sites:
        return OrbitalOrder(order)
    if mixing < UNCONVERGED:
        was_chosen = window and _may_have_been_chosen(molecule, levels, filled, window)
        return OrbitalOrder(order, is_estimate=bool(was_chosen))
    same_irrep, first = _coupled(molecule), first_filling(molecule)
    given, stated = (
        np.tile(np.arange(molecule.orbitals), (2, 1)),
        _stated_levels(molecule, same_irrep),
    )
    fills_first = molecule.occupied is None or bool((filled == first).all())
    is_as_given = fills_first and not _is_sorted(same_irrep, first)
    is_plausible = is_as_given and _is_aufbau(molecule, first)
    if is_plausible and (not window or _is_confirmed(molecule, window, stated)):
        return OrbitalOrder(given)
    if mixing < min(_NEARLY_CANONICAL, _MIXING_PER_PAIR * np.triu(same_irrep, 1).sum()):
        # CASSCF may mix orbitals as little as density fitting does, and its order is meant.
        may_be_meant = fills_first and (is_plausible or bool((filled == first).all()))
        has_rival = window and may_be_meant and not _have_same_parts(order, given, window)
        return OrbitalOrder(order, is_estimate=bool(has_rival))
    if is_plausible:
        return OrbitalOrder(given, is_estimate=True)
    if stated is not None:
        return OrbitalOrder(_ranked(molecule, stated, filled * (molecule.occupied is not None)))
    return OrbitalOrder(order, is_estimate=True)


def require_clear_core(molecule: Molecule, order: Ints, active: Ints) -> None:
    """Refuse an estimated order if a determinant with other frozen orbitals is nearly as low."""
    filled = np.take_along_axis(first_filling(molecule), np.argsort(order), axis=1)
    counts, is_active = filled.sum(axis=0), np.isin(range(molecule.orbitals), active)
    single, pair = diagonal_energies(molecule)
    limit = filling_energy(single, pair, filled.ravel()) + _RIVAL_CORE * molecule.energy_unit
    changes_core = (counts[:, None] > counts) & ~(is_active[:, None] & is_active)
    for fuller, emptier in np.argwhere(changes_core):
        rival = filled.copy()
        rival[:, [fuller, emptier]] = filled[:, [emptier, fuller]]
        has_closed_core = (rival[0] == rival[1])[~is_active].all()
        if has_closed_core and filling_energy(single, pair, rival.ravel()) < limit:
            core = ",".join(map(str, np.flatnonzero((counts == 2) & ~is_active)))
            raise InputError(
                "these are not Hartree-Fock's orbitals, and they seem to have been sorted, so "
                f"nothing tells whether {fuller} or {emptier} is filled; list the filled orbitals "
                f"outside --orbitals with --frozen (frozen=). A search suggests '{core}'"
            )


def suits_symmetric_state(molecule: Molecule) -> bool:
    """Whether orbitals whose writer puts the filled ones first are for a totally symmetric state.

    If they seem to have been sorted since, the determinant that a search finds must agree.
    """
    group = molecule.point_group
    if group is None or not molecule.restricted or group.irrep_of(*map(range, molecule.electrons)):
        return False
    found = np.argsort(-restricted_filling(molecule), kind="stable")
    if not group.irrep_of(*_filled(molecule, found)):
        return True
    given = np.tile(np.arange(molecule.orbitals), (2, 1))
    return not _is_in_pieces(np.array(group.orbitals)) and _is_as_low(molecule, given, found)


def _may_have_been_chosen(
    molecule: Molecule, levels: Floats, filled: Floats, window: range
) -> bool:
    """Tell whether a writer may have moved other canonical orbitals into `window` on purpose.

    That leaves the filled ones first. Only a sort by irrep explains such an order otherwise, and
    it must show outside the window, where a choice of orbitals keeps the order of the energies.
    """
    is_explained = molecule.orbital_basis or molecule.is_sorted_by_irrep
    if is_explained or (filled != first_filling(molecule)).any():
        return False
    if molecule.restricted:
        levels, filled = levels.mean(axis=0)[None], filled.sum(axis=0)[None]
    is_outside = ~np.isin(range(molecule.orbitals), window)
    for spin, (own, shells) in enumerate(zip(levels, filled, strict=True)):
        if separates(molecule, own - shells * (1 + np.ptp(own)), window, -UNCONVERGED):
            continue
        before = np.triu(shells[:, None] == shells, 1)
        falls = before & (own[:, None] > own + UNCONVERGED)
        is_sorted = not (falls & _reachable(before | _coupled(molecule, spin)).T).any()
        if not (is_sorted and falls[np.ix_(is_outside, is_outside)].any()):
            return True
    return False


def _is_confirmed(molecule: Molecule, window: range, stated: Floats | None) -> bool:
    """Tell whether the given order holds. Orbitals with a basis have not been through a file."""
    if molecule.orbital_basis or (stated is not None and separates(molecule, stated[0], window)):
        return True
    return ranking_confirms(molecule, window)


def _have_same_parts(order: Ints, other: Ints, window: range) -> bool:
    """Tell whether two orders put the same orbitals before, in and after the window."""
    parts = np.digitize(np.argsort([order, other]), [window.start, window.stop])
    return bool((parts[0] == parts[1]).all())


def _ranked(molecule: Molecule, levels: Floats, filled: Floats) -> Ints:
    levels = levels.round(9)
    if not molecule.restricted:
        return np.asarray(np.lexsort((levels, -filled)))
    return np.array([np.lexsort((levels.sum(axis=0), -filled.sum(axis=0), -own)) for own in filled])


def _filled(molecule: Molecule, order: Ints) -> list[list[int]]:
    return [row[:count].tolist() for row, count in zip(order, molecule.electrons, strict=True)]


def _is_as_low(molecule: Molecule, order: Ints, other: Ints) -> bool:
    """Whether the determinant of the first orbitals in one order is not far above the other's."""
    own, lowest = (molecule.with_occupation(*_filled(molecule, each)) for each in (order, other))
    return reference_energy(own) < reference_energy(lowest) + _LOW * molecule.energy_unit


def _is_in_pieces(irreps: Ints) -> bool:
    """Whether each irrep has one."""
    return bool(np.count_nonzero(np.diff(irreps)) < len({*irreps}))


def _stated_levels(molecule: Molecule, same_irrep: NDArray[np.bool_]) -> Floats | None:
    """The source's orbital energies, if they rise within each irrep as the given order does."""
    if molecule.orbital_energies is None or not molecule.restricted:
        return None
    levels = molecule.orbital_energies / molecule.energy_unit
    falls = np.triu(same_irrep) & (levels[:, None] > levels + UNCONVERGED)
    return None if falls.any() or not np.ptp(levels) else np.array([levels, levels])


def _mixing(fock: Numbers, filled: Floats, is_restricted: bool) -> float:
    """The largest element off the diagonal that Hartree-Fock would have made zero.

    For ROHF, programs diagonalise either spin's matrix or their mean, within each shell.
    """
    fock = fock * (1 - np.eye(filled.shape[1]))
    if not is_restricted:
        return float(abs(fock).max())
    mean, (full, empty) = fock.mean(axis=0), (filled.sum(axis=0) == count for count in (2, 0))
    within = (
        min(abs(each[np.ix_(shell, shell)]).max(initial=0) for each in (*fock, mean))
        for shell in (full, empty)
    )
    return float(max(*within, abs(mean[np.ix_(full, empty)]).max(initial=0)))


def _coupled(molecule: Molecule, spin: int = 0) -> NDArray[np.bool_]:
    """Whether one-electron integrals join two orbitals, directly or through others."""
    return _reachable(abs(molecule.one_body[spin]) > LARGEST_ROUNDING * molecule.energy_unit)


def _is_aufbau(molecule: Molecule, filled: Floats) -> bool:
    """Whether each spin's filled orbitals lie below its empty ones, in their own field."""
    levels = np.einsum("spp->sp", fock_operators(molecule, filled)).real
    highest = np.where(filled, levels, -np.inf).max(axis=1)
    return bool((highest < np.where(filled, np.inf, levels).min(axis=1)).all())


def _is_sorted(same_irrep: NDArray[np.bool_], filled: Floats) -> bool:
    """Tell whether sorting by irrep can have given this order, in all or in each shell.

    The shells are the empty and the doubly filled orbitals, since the others are always active. A
    writer's group may be a subgroup, whose irreps each join several of the integrals'. So the sign
    of a sort is any set of irreps that always comes before the rest. A few orbitals can have such
    an order by chance, but nothing tells their file from that of sorted ones.
    """
    fillings, precedes = filled.sum(axis=0), np.triu(np.ones_like(same_irrep), 1)
    same_shell = (fillings[:, None] == fillings) & (fillings != 1)
    for before in precedes, precedes & same_shell:
        leads_back = _reachable(before | same_irrep).T
        if (before & ~leads_back).any():
            return True
    return False


def _reachable(steps: NDArray[np.bool_]) -> NDArray[np.bool_]:
    """Return at [p, q] whether any number of the `steps` lead from p to q."""
    return np.asarray(np.linalg.matrix_power(steps | np.eye(len(steps), dtype=bool), len(steps)))
