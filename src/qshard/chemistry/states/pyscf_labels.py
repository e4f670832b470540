"""The irreps of a PySCF object's orbitals, and the state that the object stands for."""

import math
from typing import Any

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Numbers
from qshard.chemistry.hartree_fock import has_unadapted_orbitals
from qshard.chemistry.molecule import Molecule, log
from qshard.chemistry.point_groups import PointGroup, Target
from qshard.chemistry.symmetry import with_point_group
from qshard.errors import InputError

_FEWEST_QUBITS_TO_MATTER = 20


def labelled(pyscf: Any, molecule: Molecule, mean_field: Any, active: Numbers) -> Molecule:
    """As in PySCF, the reference fixes the state's symmetry only if the molecule has `symmetry`.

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
    return with_point_group(molecule, PointGroup.of(group, irreps))


def _suggest_symmetry(pyscf: Any, molecule: Molecule, system: Any, active: Numbers) -> None:
    """The orbitals are the user's, so they stay as they are."""
    is_plain = system.natm and system.nao == active.shape[1] and not np.iscomplexobj(active)
    matters = is_plain and molecule.qubits >= _FEWEST_QUBITS_TO_MATTER
    if matters and has_unadapted_orbitals(pyscf, system, active[0]):
        log.info(
            "These orbitals mix irreps of the geometry's point group. Those of a Mole with "
            "symmetry=True would give a shorter circuit, and need up to 8 times less memory."
        )


def with_target_of_cas(molecule: Molecule, cas: Any) -> Molecule:
    """That of its solver's `wfnsym` and `fix_spin_`."""
    irrep = getattr(cas.fcisolver, "wfnsym", None) if molecule.point_group else None
    if molecule.point_group and irrep is not None:
        irrep = irrep_of_wfnsym(molecule.point_group, irrep)
    return molecule.with_target(fixed_multiplicity(cas.fcisolver, molecule), irrep)


def irrep_of_wfnsym(group: PointGroup, wfnsym: int | str) -> int:
    is_exact = isinstance(wfnsym, str) or group.is_linear
    return group.irrep_number(wfnsym if is_exact else int(wfnsym) % 10)


def fixed_multiplicity(solver: Any, molecule: Molecule) -> int | None:
    """`fix_spin_` leaves `ss_value` on the solver, which is None for the lowest spin."""
    if not hasattr(solver, "ss_value"):
        return None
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
