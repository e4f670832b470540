"""Refuses an active space that takes an arbitrary part of a mean field's degenerate shell."""

from typing import Any

import numpy as np

from qshard.arrays import Floats
from qshard.chemistry.active_space import OrbitalChoice, OrbitalList, chosen_numbers, selected_space
from qshard.chemistry.degenerate_shells import (
    DEGENERATE,
    ActiveTerms,
    arbitrary_cut,
    cut_shells,
    depends_on_mixing,
    is_degenerate,
    whole_size,
)
from qshard.chemistry.pyscf_copies import private_copy
from qshard.chemistry.pyscf_integrals import active_terms
from qshard.chemistry.rounded_symmetry import unsplit_levels

_SPLIT_BY_ROUNDING = 2e-3
"""Hartree. Positions with three decimals split a shell by up to this."""
_SAME_MOMENT, _SAME_ORBITAL = 5e-3, 1e-6


def check_whole_shells(pyscf: Any, field: Any, selection: OrbitalChoice, is_own: bool) -> None:
    """Refuse a cut that matters, unless the caller has listed or sorted orbitals that it brought.

    AVAS takes shells whole.
    """
    is_open = isinstance(selection, tuple) or (is_own and isinstance(selection, OrbitalList))
    if not is_open or np.shape(field.mo_energy) != np.shape(field.mo_occ):
        return
    core, active, occupied = chosen_numbers(field, selection)
    levels, fillings = np.atleast_2d(field.mo_energy, field.mo_occ)
    width = _SPLIT_BY_ROUNDING if _has_rounded_symmetry(pyscf, field.mol) else DEGENERATE
    orbitals = np.reshape(field.mo_coeff, (len(levels), -1, levels.shape[1]))
    is_molecular = orbitals.shape[1] == field.mol.nao and not hasattr(field.mol, "lattice_vectors")
    unsplit = unsplit_levels(field.mol, levels, fillings, orbitals) if is_molecular else levels
    cut = [
        shell._replace(splitting=float(np.ptp(levels[shell.spin, shell.orbitals])))
        for shell in cut_shells(unsplit, fillings, active, width)
    ]
    if cut and not is_own:
        fock = orbitals.conj().mT @ np.asarray(private_copy(field).get_fock()) @ orbitals
        cut = [shell for shell in cut if is_degenerate(fock[shell.spin], shell)]

    def terms_of(turn: Floats) -> ActiveTerms:
        if np.allclose(orbitals[0], orbitals[-1], rtol=0, atol=_SAME_ORBITAL):
            turn = turn[:1]  # Spins that share their orbitals share the choice.
        mixed = field.copy().set(mo_coeff=(orbitals @ turn).reshape(np.shape(field.mo_coeff)))
        return active_terms(pyscf, field, selected_space(mixed, selection))

    if cut and depends_on_mixing(cut, (len(levels), levels.shape[1]), terms_of):
        whole = whole_size(cut, core, active, sum(map(len, occupied)))
        raise arbitrary_cut(cut, active, is_own, whole if isinstance(selection, tuple) else None)


def _has_rounded_symmetry(pyscf: Any, system: Any) -> bool:
    """Tell whether the nuclei are nearly a symmetric top, though PySCF finds no axis for that."""
    if system.natm < 3:
        return False
    charges, places = system.atom_charges(), system.atom_coords()
    places = places - charges @ places / charges.sum()
    moments = np.linalg.eigvalsh((charges * places.T) @ places)
    is_top = (np.diff(moments) < _SAME_MOMENT * moments[1:]).any()
    return bool(is_top) and system.topgroup in pyscf.symm.param.POINTGROUP
