"""Decides whether a stored run answers a new question, and whether two runs share their orbitals.

A run is reused only if all that can be read from it holds for the given problem too.
"""

import base64
import math
import os
import shlex
from collections.abc import Iterable
from typing import TypeVar, cast

import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from qshard import codec
from qshard.api.connection import log
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import ALL_ORBITALS, OWN_TERMS, noted_orbitals, orbitals_of, with_orbitals
from qshard.api.stored_orbitals import in_stored_orbitals
from qshard.arrays import Numbers
from qshard.chemistry import Molecule, OrbitalBasis, qubit_map
from qshard.chemistry.equivalent_orbitals import in_equivalent_orbitals
from qshard.chemistry.hamiltonian_parts import (
    bare_hamiltonian,
    mean_field_of,
    repulsion_of,
    suit_one_basis,
)
from qshard.chemistry.molecule import LARGEST_ROUNDING
from qshard.chemistry.surroundings import AllOrbitals
from qshard.errors import InputError
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.starts import without_starts
from qshard.numerics.gf2 import Basis
from qshard.optimizers.scale import tolerance_scale
from qshard.paths import FilePath

_ACCURACY = 1e-10
"""What the differences between two operators' terms may add up to."""
_OTHER_MACHINE = 1e-7
"""Hartree-Fock's orbitals, and each term in them, differ by less between two machines."""
_DROPPED = 1e-8
"""Bounds the one-electron integrals that are dropped as a point group's noise."""
_SAME_PLACE = 1e-12
_SECTOR = "orbitals", "electrons", "spin_order", "restricted", "spinors", "spin_sites", "on_sites"
_MARKS = "orbital_marks"
_System = TypeVar("_System")


class _Marks(Struct, frozen=True, eq=False):
    """What tells a state's orbitals from others, besides their coefficients."""

    checksum: int | None = field(name="checksum")
    """Of optimised ones."""
    hamiltonian: PauliSum | None = field(name="hamiltonian")
    """The molecule's. A note leaves out one that is its problem's own."""


def in_orbitals_of(stored: Problem | None, system: _System) -> _System:
    """Take a molecule to a stored run's orbitals, if only chance tells those from its own."""
    if not (stored and isinstance(system, Molecule)):
        return system
    found = in_equivalent_orbitals(system, wanted := orbitals_of(stored))
    if system.request and (own := found.orbital_basis) and wanted and wanted.mole:
        is_alike = (own.ncore, own.mo_coeff.shape) == (wanted.ncore, wanted.mo_coeff.shape)
        is_alike = is_alike and _has_same_atoms(own, wanted)
        if is_alike and not _is_close(own.mo_coeff, wanted.mo_coeff, _OTHER_MACHINE):
            found = in_stored_orbitals(system, stored) or found
    return cast(_System, found)


def is_unseen(system: object) -> bool:
    """Tell whether qshard has made a molecule's integrals for itself, from a geometry."""
    return isinstance(system, Molecule) and system.is_unseen


def require_same(
    run: FilePath, stored: Problem, given: Problem, others: Iterable[str], may_round: bool
) -> None:
    """Refuse a run that differs from the given problem, or in the `others` that a command names.

    It `may_round` its integrals otherwise only if no caller holds them, as `is_unseen` tells.
    """
    quoted = shlex.quote(os.fspath(run))
    anew = "choose another --run"
    anew += "" if stored.search else f", which can start from this one with --warm-start {quoted}"
    names = [*dict.fromkeys([*differences(stored, given), *others])]
    rounding = []
    if not names and stored.hamiltonian and given.hamiltonian:
        bound = _sizes(stored.hamiltonian - given.hamiltonian).sum()
        if bound > _ACCURACY * tolerance_scale(given.hamiltonian):
            rounding = [f"orbitals that were rounded otherwise, by up to {bound:.1e} in energy"]
    if names := names if may_round else names + rounding:
        raise InputError(
            f"the run {run} was started with {' and '.join(names)}. Go on with it as it is "
            f"(qshard resume {quoted}), or {anew}"
        )
    for name in rounding:
        log.warning("warning: the run goes on with this molecule's stored integrals, in %s.", name)


def differences(stored: Problem, given: Problem) -> list[str]:
    """Name what keeps a stored problem's results from answering the given one."""
    if names := system_differences(stored, given):
        return names
    before, now = map(ChemistryNotes.of, (stored, given))
    own = without_starts(stored.circuit, stored.starts).parameters
    is_built = not (stored.search or stored.adaptation)
    alike = {
        "other penalties": before.penalties == now.penalties,
        "other determinants": _has_same_start(stored, given),
        "another start": stored.origin == given.origin,
        "another circuit": not is_built or own == given.circuit.parameters,
        "another filling, spin or symmetry": _seeks_same_states(stored, given),
    }
    return [name for name, is_alike in alike.items() if not is_alike]


def system_differences(stored: Problem, given: Problem) -> list[str]:
    """Compare only the systems: their qubits, electrons, Hamiltonians and places in space."""
    before, now = map(ChemistryNotes.of, (stored, given))
    one, other = map(orbitals_of, (stored, given))
    if not _has_same_hamiltonian(stored, given):
        return ["another molecule or another Hamiltonian"]
    if stored.circuit.qubits != given.circuit.qubits:
        return ["another number of sites or qubits"]
    if any(getattr(before, name) != getattr(now, name) for name in _SECTOR):
        return ["another filling, spin or symmetry"]
    if one and other and not _has_same_atoms(one, other):
        return ["other positions of the atoms, or another basis"]
    if one and other and not _lies_alike(stored, given):
        return ["another molecule, field or active space, which is a mirror image of this one"]
    return []


def relaxation_differences(stored: Problem, found: AllOrbitals | None) -> list[str]:
    """Compare the spaces in which orbitals relax. The orbitals' signs and order may differ.

    What the given orbitals' own labels forbid is left out, as a new run would do.
    """
    integrals = stored.orbital_space.integrals if stored.orbital_space else None
    if not (integrals and found):
        return ["--optimize-orbitals"] * bool(integrals) + ["no --optimize-orbitals"] * bool(found)
    own = noted_orbitals(stored, ALL_ORBITALS)
    if not _has_same_atoms(own, found.basis):
        return ["other positions of the atoms, or another basis"]
    is_alike = own.active.shape == found.basis.active.shape
    is_alike &= OWN_TERMS in stored.notes or not found.has_hidden_terms
    if is_alike:
        turn = np.linalg.lstsq(own.active, found.basis.active)[0]
        is_forbidden = np.not_equal.outer(found.irreps, found.irreps) & any(integrals.irreps)
        kept = np.where(is_forbidden & (abs(found.one_body) <= LARGEST_ROUNDING), 0, found.one_body)
        is_alike = _is_close(turn @ kept @ turn.T, integrals.one_body, _DROPPED)
    if is_alike and not own.mole:  # Nothing else tells what the repulsion is.
        is_alike = _is_close(found.packed(integrals.irreps), integrals.two_body, _ACCURACY)
    return [] if is_alike else ["another field, or other orbitals outside the active space"]


def same_orbitals(bra: Problem, ket: Problem) -> bool:
    """Tell whether two results' qubits stand for the same orbitals, or nothing says otherwise."""
    left, right = map(_marks_of, (bra, ket))
    if not ((first := left.hamiltonian) and (second := right.hamiltonian)):
        return True
    if left.checksum != right.checksum:
        return False
    one, other = map(orbitals_of, (bra, ket))
    if one and other:
        is_alike = one.ncore == other.ncore and _has_same_atoms(one, other)
        return is_alike and _is_close(one.mo_coeff, other.mo_coeff, _OTHER_MACHINE)
    notes = [ChemistryNotes.of(problem) for problem in (bra, ket)]
    if not all(each.electrons and not each.on_sites for each in notes):
        return True
    return suit_one_basis(first, second, max(bra.circuit.qubits, ket.circuit.qubits))


def inheriting_orbitals(problem: Problem, start: Problem) -> Problem:
    """Give a problem that acts on the state of `start` what that knows of its qubits."""
    known, notes = ChemistryNotes.of(start), ChemistryNotes.of(problem)
    if not (known.electrons or known.spin_sites):
        return problem
    if not (notes.electrons or notes.spin_sites):
        notes = replace(notes, **{name: getattr(known, name) for name in _SECTOR})
    marks = _marks_of(start)
    if codec.encode(marks.hamiltonian) == codec.encode(hamiltonian_of(problem)):
        marks = replace(marks, hamiltonian=None)
    added = notes.stored() | {_MARKS: base64.b64encode(codec.encode(marks)).decode()}
    return with_orbitals(replace(problem, notes=problem.notes | added), orbitals_of(start))


def suits_state(problem: Problem, state: Problem) -> bool:
    """Tell whether a problem's Hamiltonian may be in a state's orbitals.

    Optimised ones are known by a checksum, which no operator has, so its repulsion must show them.
    """
    marks, given = _marks_of(state), molecular_hamiltonian(problem)
    if marks.checksum is None or not (marks.hamiltonian and given):
        return same_orbitals(state, problem)
    is_field = not len(repulsion_of(given).x)
    return is_field or suit_one_basis(marks.hamiltonian, given, state.circuit.qubits)


def molecular_hamiltonian(problem: Problem) -> PauliSum | None:
    """Return the Hamiltonian that shows a problem's orbitals, which may be that of its start."""
    return _marks_of(problem).hamiltonian


def _marks_of(problem: Problem) -> _Marks:
    """A Hamiltonian without terms says nothing of orbitals."""
    own = hamiltonian_of(problem)
    marks = _Marks(problem.orbitals.checksum if problem.orbitals else None, None)
    if _MARKS in problem.notes:
        marks = codec.decode(base64.b64decode(problem.notes[_MARKS]), _Marks)
    return replace(marks, hamiltonian=marks.hamiltonian or (own if own and len(own.x) else None))


def hamiltonian_of(problem: Problem) -> PauliSum | None:
    """Return the problem's Hamiltonian without its penalties. An empty one stands in for none."""
    found = _stored_hamiltonian(problem)
    return found if found and (found.constant or len(found.x)) else None


def _stored_hamiltonian(problem: Problem) -> PauliSum | None:
    return problem.hamiltonian and ChemistryNotes.of(problem).without_penalties(problem.hamiltonian)


def _has_same_hamiltonian(stored: Problem, given: Problem) -> bool:
    """Allow no difference, but for the small one that one molecule's rounded orbitals explain."""
    first, second = map(_stored_hamiltonian, (stored, given))
    if not (first and second):
        return False
    change, scale = first - second, tolerance_scale(second)
    if _sizes(change).sum() <= _ACCURACY * scale:
        return True
    one, other = map(orbitals_of, (stored, given))
    if not (one and other and _has_same_atoms(one, other)):
        return False
    is_alike = one.mo_coeff.shape == other.mo_coeff.shape
    moved = float(abs(one.mo_coeff - other.mo_coeff).max()) if is_alike else 0.0
    if not moved or _sizes(change).max() >= _OTHER_MACHINE * scale:
        return False
    before, now = map(_added_terms, (stored, given))
    if not (before and now):  # As for spinors and cells. Only the sizes can be compared.
        return bool(_sizes(change).max() <= min(100 * moved, _OTHER_MACHINE / 100) * scale)
    rest, present = before - now, {*zip(change.x.tolist(), change.z.tolist(), strict=True)}
    terms = zip(rest.x.tolist(), rest.z.tolist(), rest.coefficients.tolist(), strict=True)
    unexplained = abs(rest.constant) + math.fsum(abs(c) for x, z, c in terms if (x, z) in present)
    scale += math.fsum(_sizes(now)) / 5  # Large added terms, as of X2C, are rounded too.
    return unexplained <= _ACCURACY * scale + math.fsum(_sizes(change)) / 100


def _lies_alike(stored: Problem, given: Problem) -> bool:
    """Tell whether equal terms also mean the same in space, which a mirror image's do not.

    Over the basis functions the orbitals' signs cancel. Without a field, degenerate orbitals may
    also be turned among the active ones, as Hartree-Fock does by chance.
    """
    one, other = map(orbitals_of, (stored, given))
    assert one and other
    if (one.ncore, one.mo_coeff.shape) != (other.ncore, other.mo_coeff.shape):
        return False
    if _is_close(one.mo_coeff, other.mo_coeff, _OTHER_MACHINE):
        return True
    first, second = (_over_basis(each, hamiltonian_of(each)) for each in (stored, given))
    limit = _DROPPED * max(1.0, float(abs(one.active).max()) ** 2)
    if _is_close(first, second, limit):
        return True
    outside = other.active - one.active @ np.linalg.pinv(one.active) @ other.active
    if (np.linalg.norm(outside, axis=-2) > np.linalg.norm(other.active, axis=-2) / 4).any():
        return False
    before, now = map(_added_terms, (stored, given))
    if not (before and now and one.dipole and other.dipole):
        return False
    centres = (each.dipole.integrals.trace(0, -2, -1) for each in (one, other) if each.dipole)
    return (
        _is_close(_over_basis(stored, before), _over_basis(given, now), limit)
        and _is_close(next(centres), next(centres), 10 * _OTHER_MACHINE)
        and _is_close(one.dipole.constant, other.dipole.constant, 10 * _OTHER_MACHINE)
    )


def _over_basis(problem: Problem, operator: PauliSum | None) -> Numbers:
    """Take an operator's one-electron part from the problem's orbitals to their basis functions."""
    basis, notes = orbitals_of(problem), ChemistryNotes.of(problem)
    assert basis and operator
    qubits = qubit_map(notes.orbitals, notes.spin_order)
    qubits = qubits.T.reshape(1, -1) if notes.spinors else qubits
    matrix = mean_field_of(operator, qubits.size)[qubits[:, :, None], qubits[:, None, :]]
    return np.asarray(basis.active @ matrix @ basis.active.conj().mT)


def _added_terms(problem: Problem) -> PauliSum | None:
    """Find what the Hamiltonian has beyond its bare molecule's, if that can be computed."""
    basis, notes, whole = orbitals_of(problem), ChemistryNotes.of(problem), hamiltonian_of(problem)
    bare = bare_hamiltonian(basis, notes.spin_order) if basis and not notes.spinors else None
    return whole - bare if whole and bare else None


def _has_same_atoms(one: OrbitalBasis, other: OrbitalBasis) -> bool:
    """Compare the nuclei and basis functions. What only one run has stored is no difference."""
    if not (one.mole and other.mole):
        return True
    names = (one.mole.keys() & other.mole.keys()) - {"atom", "charge", "spin"}
    (symbols, places), (others, there) = (
        zip(*mole["atom"], strict=True) for mole in (one.mole, other.mole)
    )
    return (
        all(codec.encode(one.mole[name]) == codec.encode(other.mole[name]) for name in names)
        and symbols == others
        and _is_close(np.array(places), np.array(there), _SAME_PLACE)
    )


def _has_same_start(stored: Problem, given: Problem) -> bool:
    """Allow determinants to be rounded otherwise only on a machine that rounds the integrals so."""
    before, now = (ChemistryNotes.of(each).determinants for each in (stored, given))
    if not (before and now):
        return now is None
    is_here = codec.encode(stored.hamiltonian) == codec.encode(given.hamiltonian)
    return before.distance(now) <= (_ACCURACY if is_here else _OTHER_MACHINE)


def _seeks_same_states(stored: Problem, given: Problem) -> bool:
    """Compare two searches' penalties and spaces. Known states may have narrowed a space."""
    if not (stored.search and stored.space and given.search and given.space):
        return not (stored.search or given.search)
    before, now = stored.search, given.search
    if before.conserved != now.conserved:
        return False
    nothing = PauliSum.from_terms([])
    if _sizes((before.penalty or nothing) - (now.penalty or nothing)).max() > LARGEST_ROUNDING:
        return False
    flips = *stored.space.flips, *given.space.flips, stored.space.reference ^ given.space.reference
    spaces = (stored.space, before), (given.space, now)
    return all(len(Basis(flips)) == len(Basis(x.flips)) for x, search in spaces if not search.known)


def _sizes(operator: PauliSum) -> Numbers:
    return np.append(np.abs(operator.coefficients), abs(operator.constant))


def _is_close(one: Numbers, other: Numbers, tolerance: float) -> bool:
    return one.shape == other.shape and bool(abs(one - other).max(initial=0) <= tolerance)
