"""Lets the same command go on where another processor's Hartree-Fock has ended otherwise.

A run notes what was asked of its geometry. If that is asked again, the integrals are computed in
the run's own orbitals, so that no two solutions need to be matched. See journal/stored-orbitals.md.
"""

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from qshard.api.orbitals import ALL_ORBITALS, noted_orbitals, orbitals_of
from qshard.chemistry import Molecule, jordan_wigner
from qshard.chemistry.given_orbitals import in_given_orbitals
from qshard.chemistry.molecule import Occupation
from qshard.chemistry.point_groups import PointGroup
from qshard.model.problem import Problem

_KEY = "geometry_request"
_LOOSE = 1e-4
"""What two loosely converged fields may differ by, in their coefficients."""
_HELD = 1e-10
"""What the changes to the terms of a molecule that a caller holds may add up to."""


class _Answered(Struct, frozen=True):
    """A request, and all but the orbitals of what Hartree-Fock's solution has made of it."""

    request: str
    group: str | None
    irreps: tuple[int, ...]
    linear: tuple[str, tuple[int, ...]] | None
    irrep: int | None
    occupied: Occupation | None
    mean_field_filling: Occupation | None


def with_request(problem: Problem, system: object) -> Problem:
    """Note what was asked of a molecule's geometry, if it has one."""
    if not (isinstance(system, Molecule) and system.request):
        return problem
    group, linear = system.point_group, system.point_group and system.point_group.linear
    answered = _Answered(
        system.request.text,
        group.name if group else None,
        group.orbitals if group else (),
        (linear.name, linear.orbitals) if linear else None,
        system.target.irrep,
        system.occupied,
        system.mean_field_filling,
    )
    return replace(problem, notes={**problem.notes, _KEY: msgspec.json.encode(answered).decode()})


def in_stored_orbitals(molecule: Molecule, stored: Problem) -> Molecule | None:
    """Compute a geometry's integrals in a run's orbitals, if that run began with this request.

    A caller that holds the molecule may combine its integrals with the run's results, so those
    must stay as they are. A run without the note must have nearly the molecule's orbitals.
    """
    own, wanted = molecule.orbital_basis, orbitals_of(stored)
    assert molecule.request and own and wanted
    if _KEY in stored.notes:
        noted = msgspec.json.decode(stored.notes[_KEY], type=_Answered)
        if noted.request != molecule.request.text:
            return None
        linear = noted.linear and PointGroup(*noted.linear)
        labelled = replace(
            molecule,
            point_group=PointGroup(noted.group, noted.irreps, linear) if noted.group else None,
            target=replace(molecule.target, irrep=noted.irrep),
            occupied=noted.occupied,
            mean_field_filling=noted.mean_field_filling,
            averaging=None,
        )
    elif abs(own.mo_coeff - wanted.mo_coeff).max() < _LOOSE:
        labelled = molecule
    else:
        return None
    every = noted_orbitals(stored, ALL_ORBITALS) if stored.relaxation else None
    irreps = stored.relaxation.irreps if stored.relaxation else ()
    found = in_given_orbitals(labelled, wanted, every, irreps)
    if molecule.is_unseen:
        return found
    change = jordan_wigner(found, "blocked") - jordan_wigner(molecule, "blocked")
    return found if abs(change.coefficients).sum() + abs(change.constant) <= _HELD else None
