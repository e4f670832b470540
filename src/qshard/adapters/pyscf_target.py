"""Reads which state is wanted from a solver's attributes, and the keywords of a call."""

import inspect
from typing import Any, NamedTuple, Self

import numpy as np
from msgspec.structs import replace
from pyscf import fci, mcscf

from qshard.chemistry import Molecule, determinant_count
from qshard.chemistry.axial import axial_momentum, wanted_momentum
from qshard.chemistry.molecule import LARGEST_ROUNDING
from qshard.chemistry.point_groups import Target
from qshard.chemistry.pyscf_orbitals import orbital_basis
from qshard.chemistry.states.pyscf_labels import (
    fixed_multiplicity,
    irrep_of_wfnsym,
    point_group_of,
)
from qshard.errors import InputError

_TUNING = {
    *("tol", "tol_residual", "lindep", "max_cycle", "max_space", "max_memory", "level_shift"),
    *("davidson_only", "pspace_size", "link_index", "follow_state", "lessio", "verbose", "envs"),
    *("dot", "callback", "fill_heff", "conv_tol", "conv_tol_residual", "threads"),
}
"""Keywords that steer PySCF's eigensolver, and not what it solves for."""


class Wishes(NamedTuple):
    """As in PySCF, a keyword that is not None overrides the solver's attribute."""

    nroots: int
    orbsym: Any
    wfnsym: Any

    @classmethod
    def of(cls, solver: Any, keywords: dict[str, Any]) -> Self:
        given = {name: value for name, value in keywords.items() if value is not None}
        if unknown := sorted(given.keys() - {*cls._fields, *_TUNING}):
            raise InputError(f"qshard's solver does not know the keyword {unknown[0]!r}")
        return cls(*(given.get(name, getattr(solver, name)) for name in cls._fields))


def memory_limit(keywords: dict[str, Any], solver_has_own: bool) -> float | None:
    """Return the `max_memory` of a call in MB, or None if the solver's attribute holds.

    A CAS object passes a limit at every call, so one that was set on the solver goes before that.
    """
    if solver_has_own and _calling_cas():
        return None
    return keywords.get("max_memory")


def with_target_of(solver: Any, wishes: Wishes, molecule: Molecule, start: object) -> Molecule:
    """If no irrep is given, it is that of `start`: an earlier molecule, or a CI matrix."""
    least = abs(molecule.electrons[0] - molecule.electrons[1]) + 1
    multiplicity = fixed_multiplicity(solver, molecule) or (least if solver.spin_penalty else None)
    _, orbsym, wfnsym = wishes
    if orbsym is None or not len(orbsym):
        if wfnsym is not None:
            raise InputError(f"wfnsym={wfnsym!r} needs a molecule with symmetry=True, or orbsym")
        return replace(molecule, target=Target(multiplicity))
    cas = _calling_cas()
    group = point_group_of(molecule, cas.mol if cas else solver.mol, cas, orbsym, wfnsym)
    if wfnsym is not None:
        irrep: int | None = irrep_of_wfnsym(group, wfnsym)
    elif isinstance(start, Molecule) and start.point_group == group:
        irrep = start.target.irrep
    elif isinstance(start, np.ndarray) and start.size == determinant_count(molecule):
        group, shape = group.abelian, (molecule.orbitals, molecule.electrons)
        irrep = int(fci.addons.guess_wfnsym(start, *shape, np.array(group.orbitals)))
    else:
        group, irrep = group.abelian, group.irrep_of(*map(range, molecule.electrons))
    molecule = replace(molecule, point_group=group, target=Target(multiplicity, irrep))
    is_uneven = wanted_momentum(molecule) is not None and not axial_momentum(molecule)
    return _with_orbitals_of(cas, molecule) if cas and is_uneven else molecule


def _with_orbitals_of(cas: Any, molecule: Molecule) -> Molecule:
    """Add the orbitals, which tell what Lz is, unless CASSCF has moved on from its own."""
    if not np.allclose(cas.get_h1eff(cas.mo_coeff)[0], molecule.one_body[0], 0, LARGEST_ROUNDING):
        return molecule
    core, active, _ = np.split(np.array(cas.mo_coeff)[None], [cas.ncore, cas.ncore + cas.ncas], -1)
    return replace(molecule, orbital_basis=orbital_basis(cas._scf, core, active))


def _calling_cas() -> Any:
    """It gives a solver of another library the irreps' numbers, but not the group they are of."""
    frame = inspect.currentframe()
    while frame and not isinstance(frame.f_locals.get("self"), mcscf.casci.CASBase):
        frame = frame.f_back
    return frame and frame.f_locals["self"]
