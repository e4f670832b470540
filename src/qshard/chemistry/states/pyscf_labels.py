"""The irreps of a PySCF object's orbitals, and the state that the object stands for."""

import math
from typing import Any

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Numbers
from qshard.chemistry.hartree_fock import has_unadapted_orbitals
from qshard.chemistry.molecule import Molecule, log
from qshard.chemistry.point_groups import PointGroup, Target
from qshard.chemistry.symmetry import asymmetry, with_point_group
from qshard.errors import InputError

_FEWEST_QUBITS_TO_MATTER = 20
_LARGEST_ASYMMETRY = 1e-3
"""Of an integral. A solvent's grid, or a rounded geometry, breaks the symmetry by less."""


def labelled(pyscf: Any, molecule: Molecule, mean_field: Any, active: Numbers) -> Molecule:
    """Label the molecule's orbitals by their irreps.

    As in PySCF, the reference fixes the state's symmetry only if the molecule has `symmetry`.
    `active` is [spin, basis function, orbital].
    """
    system, plain = mean_field.mol, replace(molecule, target=Target())
    if hasattr(system, "lattice_vectors"):
        return plain
    if not system.symmetry:
        _suggest_symmetry(pyscf, molecule, system, active)
        return plain
    if len(active) > 1 or np.iscomplexobj(active):
        return molecule
    group, bases = system.groupname, system.symm_orb
    try:
        irreps = pyscf.symm.label_orb_symm(system, system.irrep_id, bases, active[0])
    except ValueError:  # They are not adapted to the symmetry, as localized orbitals are not.
        return plain
    molecule = replace(molecule, target=replace(molecule.target, in_point_group=True))
    return with_point_group(molecule, PointGroup.of(group, irreps))


def nearest_irreps(pyscf: Any, system: Any, orbitals: Numbers) -> PointGroup:
    """Label each orbital with the irrep of the `Mole`'s group that has its largest part."""
    bases = system.irrep_id, system.symm_orb
    irreps = pyscf.symm.label_orb_symm(system, *bases, orbitals, check=False)
    return PointGroup.of(system.groupname, irreps)


def _suggest_symmetry(pyscf: Any, molecule: Molecule, system: Any, active: Numbers) -> None:
    """The orbitals are the user's, so they stay as they are."""
    is_plain = system.natm and system.nao == active.shape[1] and not np.iscomplexobj(active)
    matters = is_plain and molecule.qubits >= _FEWEST_QUBITS_TO_MATTER
    if matters and has_unadapted_orbitals(pyscf, system, active[0]):
        log.info(
            "These orbitals mix irreps of the geometry's point group. Those of a Mole with "
            "symmetry=True would give a shorter circuit, and need up to 8 times less memory."
        )


def electrons_of(solver: Any, nelec: Any) -> tuple[int, int]:
    """A solver's `spin` overrides the numbers that it is given."""
    total, spin = int(np.sum(nelec)), getattr(solver, "spin", None)
    given = nelec[0] - nelec[1] if np.ndim(nelec) else total % 2
    excess = int(given if spin is None else spin)
    if (total + excess) % 2:
        raise InputError(f"{total} electrons cannot have the solver's spin={excess}")
    return (total + excess) // 2, (total - excess) // 2


def with_target_of_cas(molecule: Molecule, cas: Any) -> Molecule:
    """Take the wanted state from the solver's `wfnsym` and spin.

    As in PySCF, the former needs `orbsym`.
    """
    solver, irrep = cas.fcisolver, None
    wfnsym, orbsym = getattr(solver, "wfnsym", None), getattr(solver, "orbsym", None)
    if wfnsym is not None and (cas.mol.symmetry or orbsym is not None):
        group = molecule.point_group or point_group_of(molecule, cas.mol, cas, orbsym, wfnsym)
        molecule, irrep = replace(molecule, point_group=group), irrep_of_wfnsym(group, wfnsym)
    return molecule.with_target(fixed_multiplicity(solver, molecule), irrep)


def has_chosen_wfnsym(cas: Any) -> bool:
    """Whether the user has set `wfnsym`.

    If none was set, PySCF's `kernel` puts the number of its mean field's irrep there.
    """
    wfnsym, field = cas.fcisolver.wfnsym, cas._scf
    is_unused = getattr(cas.fcisolver, "orbsym", None) is None  # `kernel` sets that too.
    if isinstance(wfnsym, str) or is_unused or not hasattr(field, "get_wfnsym"):
        return True
    return bool(wfnsym != field.get_wfnsym())


def point_group_of(
    molecule: Molecule, system: Any, cas: Any, orbsym: Any, wfnsym: Any
) -> PointGroup:
    """PySCF sets `orbsym` once, so it is stale if orbitals changed places since, as in a scan."""
    choices = [] if orbsym is None else [orbsym]
    if cas and hasattr(cas.mo_coeff, "orbsym"):
        choices.append(cas.mo_coeff.orbsym[cas.ncore : cas.ncore + cas.ncas])
    if system is not None and system.symmetry:
        name = system.groupname
    elif isinstance(wfnsym, str) or max(wfnsym or 0, *orbsym, 0) >= 10:
        raise InputError(f"the symmetry {wfnsym!r} needs a point group; set the solver's mol")
    else:
        name = "D2h"  # Its numbers include those of the other groups.
    limit = _LARGEST_ASYMMETRY * molecule.energy_unit
    for irreps in choices:
        group = PointGroup.of(name, irreps)
        if len(irreps) == molecule.orbitals and asymmetry(molecule, group) < limit:
            return group
    raise InputError("the solver's orbsym does not fit these orbitals; set it and wfnsym to None")


def irrep_of_wfnsym(group: PointGroup, wfnsym: int | str) -> int:
    is_exact = isinstance(wfnsym, str) or group.is_linear
    return group.irrep_number(wfnsym if is_exact else int(wfnsym) % 10)


def fixed_multiplicity(solver: Any, molecule: Molecule) -> int | None:
    """`fix_spin_` leaves `ss_value` on the solver, which is None for the lowest spin.

    Its shift only holds that spin, so any positive one means the same, and 0 holds none.
    The solvers of `direct_spin0` are for singlets, and those over spin couplings have `smult`.
    """
    if (shift := getattr(solver, "ss_penalty", None)) is not None and not shift >= 0:
        raise InputError(f"fix_spin_ needs a positive shift, not {shift}")
    if not hasattr(solver, "ss_value") or shift == 0:
        is_singlet = any("spin0" in each.__module__ for each in type(solver).__mro__)
        return 1 if is_singlet else getattr(solver, "smult", None)
    least = abs(molecule.electrons[0] - molecule.electrons[1]) + 1
    if (wanted := solver.ss_value) is None:
        return least
    multiplicity = round(math.sqrt(max(4 * wanted + 1, 0)))
    if abs(multiplicity**2 - 4 * wanted - 1) > 0.1 or multiplicity < least:
        raise InputError(
            f"no state of {molecule.electrons[0]}+{molecule.electrons[1]} electrons has the spin "
            f"ss={wanted}; ss is S(S + 1), and S is at least |Sz|"
        )
    return multiplicity
