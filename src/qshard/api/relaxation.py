"""Sets a problem up so that its orbitals relax, and refuses those that cannot."""

import json
from functools import cache

import numpy as np
from msgspec.structs import replace

from qshard.api.connection import log
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import (
    ALL_ORBITALS,
    ORBITAL_ORDER,
    ORBITAL_OVERLAP,
    ORBITAL_SADDLE,
    OWN_TERMS,
    noted_orbitals,
    with_orbitals,
)
from qshard.api.sameness import in_orbitals_of
from qshard.api.targets import Aim
from qshard.api.wanted import Question
from qshard.arrays import Floats
from qshard.chemistry import Molecule, SpinLattice
from qshard.chemistry.active_irreps import stable_order
from qshard.chemistry.active_space import surroundings_in
from qshard.chemistry.axial import wanted_momentum
from qshard.chemistry.natural_irreps import Rearrangement, Relaxer
from qshard.chemistry.relaxing import in_order, kept_irreps, mixes_irreps, require_own_integrals
from qshard.chemistry.states.momenta import first_intruder
from qshard.chemistry.surroundings import AllOrbitals, FixedOrbitalsError
from qshard.errors import InputError, RefusedError
from qshard.model.circuit import Circuit
from qshard.model.problem import Problem
from qshard.model.relaxation import OrbitalPairs, OrbitalSpace, PackedIntegrals, Relaxation
from qshard.units import counted, size

MOST_INTEGRAL_BYTES = 200 << 20
"""They travel in one frame, with the rest of the problem and its plan."""
RELAXING_TOLERANCES = 1e-4, 1e-7
"""Of the gradient and the energy, near those of PySCF. Rotations among the active orbitals nearly
repeat a circuit's singles, so the last microhartrees lie in a long, flat valley."""
_LAST_GAIN = 1e-4
_NOT_ORTHOGONAL, _OTHER_OVERLAP = 1e-8, 1e-4


def all_orbitals_of(system: Molecule | SpinLattice) -> AllOrbitals:
    """Find the orbitals into which a molecule's active ones can relax."""
    if isinstance(system, SpinLattice) or system.on_sites:
        raise FixedOrbitalsError("a lattice has sites. Leave out --optimize-orbitals")
    if not (system.restricted and system.real_orbitals):
        raise FixedOrbitalsError("they must be real, and the same for both spins, as ROHF's are")
    surroundings = system.surroundings or surroundings_in(system, [], [*range(system.orbitals)])
    if surroundings is None:
        raise FixedOrbitalsError(
            "the molecule is periodic, or was pickled and has lost its other orbitals"
        )
    found = surroundings.find()
    _require_room(found.irreps)
    return found._replace(pair_integrals=cache(found.pair_integrals))


def first_orbitals(
    question: Question, earlier: Problem | None, weights: tuple[float, ...] | None = None
) -> tuple[Question, AllOrbitals, dict[str, str]]:
    """Ask in the orbitals from which a run relaxes. Return those too, and a note of the choice.

    The states' `weights` are None where they can only be equal, and empty for the source's own.
    """
    molecule, found = question.system, all_orbitals_of(question.system)
    if found.weights and weights is None:
        raise FixedOrbitalsError(
            "solve gives all states the same weight, and the CAS object does not. Make its "
            "weights equal, or use exact, or FciSolver in PySCF's CASSCF"
        )
    if found.weights and not weights and len(found.weights) != question.states:
        raise InputError(
            f"the CAS object has weights for {len(found.weights)} states, and not for "
            f"{question.states}. Give as many --states, or other --weights"
        )
    shares = weights or found.weights or (1 / question.states,) * question.states
    assert isinstance(molecule, Molecule)
    group, target, given = molecule.point_group, molecule.target, [*range(len(found.irreps))]
    has_labels = any(found.irreps) or bool(group and any(group.orbitals))
    stored = earlier and json.loads(earlier.notes.get(ORBITAL_ORDER, str(given)))
    is_chosen = has_labels or target.irrep is not None
    if molecule.is_from_geometry and any(found.irreps):  # Then qshard has chosen the labels.
        is_chosen = bool(earlier and not stored)
    if target.keeps_reference or is_chosen or _has_orbitals_of(earlier, found):
        return question, found, {ORBITAL_ORDER: "null"}
    if earlier and stored:
        order, rotation, is_saddle = _stored_choice(earlier, stored, found, molecule.orbitals)
    else:
        order, rotation, is_saddle = stable_order(molecule, found, shares, _relaxer)
    saddle = {ORBITAL_SADDLE: "true"} if is_saddle and target.irrep is None else {}
    if given == sorted(order) and (order != given or rotation is not None):
        moved, reordered = in_order(molecule, found, order, rotation)
        if wanted_momentum(moved) is None or first_intruder(moved, question.states) is None:
            notes = {ORBITAL_ORDER: json.dumps(order), **saddle}
            if places := [k for k in given if order[k] != k]:
                log.info(
                    "Orbitals %s change places, since symmetry would hold them at a saddle.", places
                )
            if rotation is not None:
                log.info("The run sets out from natural orbitals, which lead to a lower minimum.")
                notes[ORBITAL_OVERLAP] = f"{_overlap(rotation, found.core, molecule.orbitals):.8f}"
            return question._replace(system=in_orbitals_of(earlier, moved)), reordered, notes
    return question, found, {ORBITAL_ORDER: json.dumps(None if has_labels else given), **saddle}


def _stored_choice(
    earlier: Problem, order: list[int], found: AllOrbitals, active: int
) -> Rearrangement:
    """Find how a run's first orbitals follow from these, whose signs may differ from its source's.

    Those of another molecule or active space are not turned, so that the run is refused.
    """
    own = ORBITAL_OVERLAP in earlier.notes and noted_orbitals(earlier, ALL_ORBITALS)
    if not (own and own.active.shape == found.basis.active.shape):
        return Rearrangement(order)
    rotation = np.linalg.lstsq(found.basis.active, own.active[:, np.argsort(order)])[0]
    change = _overlap(rotation, found.core, active) - float(earlier.notes[ORBITAL_OVERLAP])
    is_rotation = abs(rotation.T @ rotation - np.eye(len(order))).max() < _NOT_ORTHOGONAL
    return Rearrangement(order, rotation if is_rotation and abs(change) < _OTHER_OVERLAP else None)


def _overlap(rotation: Floats, core: int, active: int) -> float:
    return float(np.square(rotation[core : core + active, core : core + active]).sum())


def _relaxer(found: AllOrbitals, active: int) -> Relaxer:
    """Let this process relax the orbitals as a run's ranks would."""
    from qshard.kernels.team import Team
    from qshard.orbitals.derivatives import Densities
    from qshard.orbitals.newton import relaxed
    from qshard.orbitals.transformation import Transformation

    space = Relaxation(found.irreps, found.core, active, "blocked", 0.0)
    source = Transformation(_packed(found, found.irreps), space, Team(1))

    def relax(rotation: Floats, one: Floats, two: Floats) -> tuple[Floats, float]:
        at, _, gain = relaxed(source, source.at(rotation), Densities(one, two), _LAST_GAIN)
        return at.rotation, gain

    return relax


def _packed(found: AllOrbitals, irreps: tuple[int, ...]) -> PackedIntegrals:
    one_body = np.where(np.equal.outer(irreps, irreps), found.one_body + found.one_body.T, 0) / 2
    return PackedIntegrals(irreps, found.constant, one_body, found.packed(irreps))


def _has_orbitals_of(earlier: Problem | None, found: AllOrbitals) -> bool:
    """Tell whether these are the very orbitals that a run began with, and so in their order."""
    own = earlier and earlier.relaxation and noted_orbitals(earlier, ALL_ORBITALS)
    return bool(own and np.array_equal(own.mo_coeff, found.basis.mo_coeff))


def with_common_symmetry(
    question: Question, aim: Aim, found: AllOrbitals, earlier: Problem | None
) -> tuple[Aim, AllOrbitals]:
    """Settle the irreps that the orbitals keep, and let the circuit keep no others.

    The active integrals may have more, which would not last. An `earlier` run has settled them.
    Nor would a penalty on Lz last, so it is left out unless the states need it.
    """
    molecule, asked = aim.system, question.system
    assert isinstance(molecule, Molecule) and isinstance(asked, Molecule)
    may_drop = earlier is None and aim.penalties.lz
    if may_drop and first_intruder(asked, question.states, by_guesses=True) is None:
        aim = aim._replace(penalties=replace(aim.penalties, lz=0.0))
    molecule, found = with_lasting_irreps(molecule, asked, found, earlier)
    return aim._replace(system=molecule), found


def with_lasting_irreps(
    molecule: Molecule, asked: Molecule, found: AllOrbitals, earlier: Problem | None
) -> tuple[Molecule, AllOrbitals]:
    """Label all orbitals, and the molecule's active ones, with the irreps that they will keep."""
    if earlier is None:
        found = found._replace(irreps=kept_irreps(found, molecule.energy_unit))
    elif (stored := earlier.relaxation) and len(stored.irreps) == len(found.irreps):
        if asked.point_group and any(found.irreps) and not any(stored.irreps):
            _require_no_group(asked, found, earlier.circuit, stored)
        found = found._replace(irreps=stored.irreps)
    if molecule.target.irrep is None or any(found.irreps):
        active = found.irreps[found.core :][: molecule.orbitals]
        molecule = replace(molecule, relaxing_irreps=active)
    return molecule, found


def penalty_on_lz_needed() -> FixedOrbitalsError:
    """Word the refusal of a state above others of its Abelian irrep."""
    return FixedOrbitalsError(
        "this state needs a penalty on Lz, which would change with them. Name its irrep "
        "in D2h or C2v, for the lowest state of that"
    )


def with_relaxation(
    problem: Problem, molecule: Molecule | SpinLattice, found: AllOrbitals
) -> Problem:
    """Add the integrals over all orbitals to the molecule's problem."""
    assert isinstance(molecule, Molecule)
    notes = ChemistryNotes.of(problem)
    if notes.penalties.lz:
        raise penalty_on_lz_needed()
    require_own_integrals(molecule, found)
    irreps, active = found.irreps, found.irreps[found.core :][: molecule.orbitals]
    if molecule.target.irrep is None and mixes_irreps(problem.circuit, active, notes.spin_order):
        irreps = (0,) * len(irreps)  # Symmetric orbitals would not be stationary for such a state.
    _require_room(irreps)
    integrals, orbitals = _packed(found, irreps), counted(len(irreps), "orbital")
    log.info("%s relax, whose integrals take %s.", orbitals, size(integrals.two_body.nbytes))
    penalty = float(notes.penalties.spin_squared)
    space = OrbitalSpace(
        Relaxation(irreps, found.core, molecule.orbitals, notes.spin_order, penalty),
        notes.penalties.operator(molecule, notes.spin_order),
        integrals,
    )
    if found.has_own_terms:
        problem = replace(problem, notes={**problem.notes, OWN_TERMS: "true"})
    return replace(with_orbitals(problem, found.basis, ALL_ORBITALS), orbital_space=space)


def _require_no_group(
    asked: Molecule, found: AllOrbitals, circuit: Circuit, stored: Relaxation
) -> None:
    """Refuse a run that relaxes without a point group, if a new run would keep one."""
    irreps = kept_irreps(found, asked.energy_unit) * (asked.orbitals == stored.active)
    active = irreps[found.core :][: stored.active]
    if any(irreps) and not mixes_irreps(circuit, active, stored.spin_order):
        raise InputError(
            "the run's orbitals relax without a point group, unlike this molecule's. Go on with "
            "qshard resume, or choose another --run"
        )


def _require_room(irreps: tuple[int, ...]) -> None:
    if (needed := 8 * OrbitalPairs(irreps).integral_count) > MOST_INTEGRAL_BYTES:
        raise RefusedError(
            f"refused: to optimise {len(irreps)} orbitals of {counted(len({*irreps}), 'irrep')}, "
            f"the run would store {size(needed)} of integrals, and the limit is "
            f"{size(MOST_INTEGRAL_BYTES)}. Use a smaller basis, or a geometry with more symmetry"
        )
