"""Tells whether an active space takes an arbitrary part of a degenerate shell.

An eigensolver may return any mixtures of a shell's orbitals. That is harmless if each choice is
another's image, as for one pi pair of a linear molecule. See journal/cut-shells.md.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np

from qshard.arrays import Floats, Ints
from qshard.chemistry.active_space import ActiveSpace, OrbitalChoice, OrbitalList, selected_space
from qshard.chemistry.molecule import log
from qshard.chemistry.pyscf_integrals import active_terms
from qshard.errors import InputError

_DEGENERATE, _SPLIT_BY_ROUNDING = 1e-4, 2e-3
"""Hartree. Positions with three decimals split a shell by up to the second."""
_SAME_MOMENT = 5e-3
_SAME_INTEGRAL = 1e-6


def check_whole_shells(pyscf: Any, field: Any, selection: OrbitalChoice, is_own: bool) -> None:
    """Refuse a cut that matters, if the orbitals are qshard's `own`. A caller's get a warning.

    Those are part of the input, and so have one right energy. AVAS takes shells whole.
    """
    if not isinstance(selection, tuple | OrbitalList) or field.mo_energy is None:
        return
    space, shells = selected_space(field, selection), [*_shells(pyscf, field)]
    cut = [(spin, shell) for spin, shell in shells if _is_cut(field, space, spin, shell)]
    if not cut or not _depends_on_mixing(pyscf, field, space, selection, cut):
        return
    names = " and of ".join(dict.fromkeys(",".join(map(str, shell)) for _, shell in cut))
    cause = f"the active space takes only some of the degenerate orbitals {names}"
    if not is_own:
        log.warning("warning: %s, so its energies hold only for this mean field's.", cause)
        return
    raise InputError(
        f"{cause} (counted from 0), so its energy would depend on how the molecule lies in space. "
        f"Take all of a shell or none{_whole_size(field, selection, cut)}. Or choose the orbitals "
        "in a PySCF mean field, and give that"
    )


def _shells(pyscf: Any, field: Any) -> Iterator[tuple[int, Ints]]:
    """Yield each spin's sets of orbitals that have one energy and filling."""
    width = _SPLIT_BY_ROUNDING if _has_rounded_symmetry(pyscf, field.mol) else _DEGENERATE
    levels, fillings = np.atleast_2d(field.mo_energy, field.mo_occ)
    if levels.shape != fillings.shape:
        return
    for spin, (energies, filling) in enumerate(zip(levels, fillings, strict=True)):
        order = np.lexsort((energies, filling))
        is_apart = (abs(np.diff(energies[order])) > width) | (np.diff(filling[order]) != 0)
        yield from ((spin, np.sort(x)) for x in np.split(order, np.flatnonzero(is_apart) + 1))


def _has_rounded_symmetry(pyscf: Any, system: Any) -> bool:
    """Tell whether the nuclei are nearly a symmetric top, though PySCF finds no axis for that."""
    if system.natm < 3:
        return False
    charges, places = system.atom_charges(), system.atom_coords()
    places = places - charges @ places / charges.sum()
    moments = np.linalg.eigvalsh((charges * places.T) @ places)
    is_top = (np.diff(moments) < _SAME_MOMENT * moments[1:]).any()
    return bool(is_top) and system.topgroup in pyscf.symm.param.POINTGROUP


def _is_cut(field: Any, space: ActiveSpace, spin: int, shell: Ints) -> bool:
    orbitals = np.reshape(field.mo_coeff, (len(space.active), space.active.shape[1], -1))[spin]
    overlaps = space.active[spin].conj().T @ field.get_ovlp() @ orbitals[:, shell]
    return 0 < round(float(np.sum(abs(overlaps) ** 2))) < len(shell)


def _depends_on_mixing(
    pyscf: Any,
    field: Any,
    space: ActiveSpace,
    selection: OrbitalChoice,
    cut: list[tuple[int, Ints]],
) -> bool:
    """Mix the cut shells at random, and compare what no turn within the active space changes."""
    orbitals, random = np.array(field.mo_coeff), np.random.default_rng(0)
    by_spin, levels = orbitals.reshape(-1, *orbitals.shape[-2:]), np.atleast_2d(field.mo_energy)
    for spin, shell in cut:
        turn = np.linalg.qr(random.normal(size=(len(shell),) * 2))[0]
        by_spin[spin][:, shell] = by_spin[spin][:, shell] @ turn
    mixed = selected_space(field.copy().set(mo_coeff=orbitals), selection)
    change = _invariants(pyscf, field, mixed) - _invariants(pyscf, field, space)
    splitting = max(np.ptp(levels[spin, shell]) for spin, shell in cut)
    return bool(abs(change).max() > _SAME_INTEGRAL + 10 * min(splitting, _SAME_INTEGRAL))


def _invariants(pyscf: Any, field: Any, space: ActiveSpace) -> Floats:
    constant, one_body, two_body = active_terms(pyscf, field, space)
    by_pairs = two_body.reshape(len(two_body), one_body[0].size, -1)
    spectra = np.linalg.eigvalsh(one_body), np.linalg.svdvals(by_pairs)
    return np.concatenate([constant, *spectra], None)


def _whole_size(field: Any, selection: OrbitalChoice, cut: list[tuple[int, Ints]]) -> str:
    """Name the least size that has the cut shells whole."""
    if not isinstance(selection, tuple):
        return ""
    electrons, orbitals = selection
    first = (round(np.sum(field.mo_occ)) - electrons) // 2
    ends = np.concatenate([[first, first + orbitals - 1], *(shell for _, shell in cut)])
    return f", as --active-space {electrons + 2 * (first - ends.min())},{np.ptp(ends) + 1} does"
