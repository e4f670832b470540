"""PySCF writes ISYM=1 for every state, so such an FCIDUMP can have two readings."""

from collections.abc import Callable

from qshard.chemistry.molecule import Molecule
from qshard.errors import InputError

_SAME_ENERGY = 1e-7


def require_one_reading(
    molecule: Molecule, irrep: int, energy: float, lowest_energy: Callable[[Molecule], float]
) -> None:
    """Refuse the file if obeying its ISYM gives another energy than passing over it.

    `irrep` and `energy` are those of the lowest state of any symmetry. `lowest_energy` computes
    that of a target, and raises `InputError` if there is no such state.
    """
    group = molecule.point_group
    if not (molecule.target.ignores_isym and group and irrep):
        return
    try:
        symmetric = lowest_energy(molecule.with_target(irrep=group.irrep_name(0)))
    except InputError:
        return
    if symmetric > energy + _SAME_ENERGY * molecule.energy_unit:
        raise InputError(
            "the file has ISYM=1, which PySCF writes for every state, and its lowest state has "
            f"another symmetry. Give --irrep {group.irrep_name(irrep)} for that state, or --irrep "
            f"{group.irrep_name(0)} for the totally symmetric one (irrep=)"
        )
