"""PySCF writes ISYM=1 for every state, so such an FCIDUMP can have two readings."""

from collections.abc import Callable, Sequence

from qshard.chemistry.molecule import Molecule
from qshard.errors import InputError

_SAME_ENERGY = 1e-7


def require_one_reading(
    molecule: Molecule,
    lowest: Sequence[tuple[int, float]],
    lowest_energies: Callable[[Molecule], Sequence[float]],
) -> None:
    """Refuse the file if obeying its ISYM gives other energies than passing over it.

    `lowest` has the irrep and energy of each wanted state, among all symmetries. `lowest_energies`
    computes as many for a target. It gives fewer, or raises `InputError`, if that lacks them.
    """
    group, others = molecule.point_group, [k for k, (irrep, _) in enumerate(lowest) if irrep]
    if not (molecule.target.ignores_isym and group and others):
        return
    try:
        symmetric = lowest_energies(molecule.with_target(irrep=group.irrep_name(0)))
    except InputError:
        return
    excess = sum(symmetric) - sum(energy for _, energy in lowest)
    if len(symmetric) < len(lowest) or excess <= _SAME_ENERGY * molecule.energy_unit:
        return
    if len(lowest) > 1:
        raise InputError(
            f"the file has ISYM=1, which PySCF writes for every state, and its state {others[0]} "
            f"has another symmetry. Give --irrep {group.irrep_name(0)} for the totally symmetric "
            "states (irrep=), or remove ISYM from the header for those of any symmetry"
        )
    raise InputError(
        "the file has ISYM=1, which PySCF writes for every state, and its lowest state has "
        f"another symmetry. Give --irrep {group.irrep_name(lowest[0][0])} for that state, or "
        f"--irrep {group.irrep_name(0)} for the totally symmetric one (irrep=)"
    )
