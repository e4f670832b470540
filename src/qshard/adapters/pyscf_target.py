"""Reads which state is wanted from the attributes that PySCF and its users set on a solver."""

import inspect
from typing import Any

import numpy as np
from msgspec.structs import replace
from pyscf import mcscf

from qshard.chemistry import Molecule
from qshard.chemistry.point_groups import PointGroup, Target
from qshard.chemistry.states.pyscf_labels import fixed_multiplicity, irrep_of_wfnsym
from qshard.chemistry.symmetry import asymmetry
from qshard.errors import InputError

_LARGEST_ASYMMETRY = 1e-3
"""Of an integral. A solvent's grid, or a rounded geometry, breaks the symmetry by less."""


def electrons_of(solver: Any, nelec: Any) -> tuple[int, int]:
    total = int(np.sum(nelec))
    given = nelec[0] - nelec[1] if np.ndim(nelec) else total % 2
    excess = int(given if solver.spin is None else solver.spin)
    return (total + excess) // 2, (total - excess) // 2


def with_target_of(solver: Any, molecule: Molecule, earlier: Molecule | None) -> Molecule:
    """Like PySCF's symmetric solver, it keeps an `earlier` state's irrep if none is given."""
    least = abs(molecule.electrons[0] - molecule.electrons[1]) + 1
    multiplicity = fixed_multiplicity(solver, molecule) or (least if solver.spin_penalty else None)
    if solver.orbsym is None or not len(solver.orbsym):
        if solver.wfnsym is not None:
            raise InputError(f"wfnsym={solver.wfnsym!r} needs a molecule with symmetry=True")
        return replace(molecule, target=Target(multiplicity))
    group = _point_group(solver, molecule)
    if solver.wfnsym is not None:
        irrep: int | None = irrep_of_wfnsym(group, solver.wfnsym)
    elif earlier and earlier.point_group == group:
        irrep = earlier.target.irrep
    else:
        group, irrep = group.abelian, group.irrep_of(*map(range, molecule.electrons))
    return replace(molecule, point_group=group, target=Target(multiplicity, irrep))


def _point_group(solver: Any, molecule: Molecule) -> PointGroup:
    """PySCF sets `orbsym` once, so it is stale if orbitals changed places since, as in a scan."""
    cas = _calling_cas()
    system, choices = cas.mol if cas else solver.mol, [solver.orbsym]
    if cas and hasattr(cas.mo_coeff, "orbsym"):
        choices.append(cas.mo_coeff.orbsym[cas.ncore : cas.ncore + cas.ncas])
    if system is not None and system.symmetry:
        name = system.groupname
    elif isinstance(solver.wfnsym, str) or max(solver.wfnsym or 0, *solver.orbsym) >= 10:
        raise InputError(
            f"the symmetry {solver.wfnsym!r} needs a point group; set the solver's mol"
        )
    else:
        name = "D2h"  # Its numbers include those of the other groups.
    for irreps in choices:
        group = PointGroup.of(name, irreps)
        if len(irreps) == molecule.orbitals and asymmetry(molecule, group) < _LARGEST_ASYMMETRY:
            return group
    raise InputError("the solver's orbsym does not fit these orbitals; set it and wfnsym to None")


def _calling_cas() -> Any:
    """It gives a solver of another library the irreps' numbers, but not the group they are of."""
    frame = inspect.currentframe()
    while frame and not isinstance(frame.f_locals.get("self"), mcscf.casci.CASBase):
        frame = frame.f_back
    return frame and frame.f_locals["self"]
