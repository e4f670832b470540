"""Reads which state is wanted from the attributes that PySCF and its users set on a solver."""

import inspect
from typing import Any

import numpy as np
from msgspec.structs import replace
from pyscf import mcscf

from qshard.chemistry import Molecule
from qshard.chemistry.point_groups import PointGroup, Target
from qshard.chemistry.states.pyscf_labels import fixed_multiplicity, irrep_of_wfnsym
from qshard.errors import InputError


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
        return replace(molecule, target=Target(multiplicity))
    if len(solver.orbsym) != molecule.orbitals:
        raise InputError(f"orbsym has {len(solver.orbsym)} irreps for {molecule.orbitals} orbitals")
    group = PointGroup.of(_group_name(solver), solver.orbsym)
    if solver.wfnsym is not None:
        irrep: int | None = irrep_of_wfnsym(group, solver.wfnsym)
    elif earlier and earlier.point_group == group:
        irrep = earlier.target.irrep
    else:
        group, irrep = group.abelian, group.irrep_of(*map(range, molecule.electrons))
    return replace(molecule, point_group=group, target=Target(multiplicity, irrep))


def _group_name(solver: Any) -> str:
    """A CAS object tells a solver that it did not make its orbitals' irreps, but not their group.

    So that is read from the CAS object that is calling.
    """
    molecule, frame = solver.mol, inspect.currentframe()
    while frame:
        caller, frame = frame.f_locals.get("self"), frame.f_back
        if isinstance(caller, mcscf.casci.CASBase):
            molecule = caller.mol
            break
    if molecule is not None and molecule.symmetry:
        return str(molecule.groupname)
    if isinstance(solver.wfnsym, str) or max(solver.wfnsym or 0, *solver.orbsym) >= 10:
        raise InputError(
            f"the symmetry {solver.wfnsym!r} needs a point group; set the solver's mol"
        )
    return "D2h"  # Its numbers include those of the other groups.
