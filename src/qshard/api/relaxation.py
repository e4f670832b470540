"""Sets a problem up so that its orbitals relax, and refuses those that cannot."""

import numpy as np
from msgspec.structs import replace

from qshard.api.connection import log
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import ALL_ORBITALS, OWN_TERMS, with_orbitals
from qshard.api.targets import Aim
from qshard.api.wanted import Question
from qshard.arrays import Floats
from qshard.chemistry import Molecule, SpinLattice, SpinOrder, qubit_map
from qshard.chemistry.active_space import surroundings_in
from qshard.chemistry.molecule import LARGEST_ROUNDING, SYMMETRY_TOLERANCE
from qshard.chemistry.states.momenta import first_intruder
from qshard.chemistry.surroundings import AllOrbitals, FixedOrbitalsError
from qshard.chemistry.symmetry import irreps_in
from qshard.errors import InputError, RefusedError
from qshard.model.adaptation import EXCITATIONS
from qshard.model.circuit import Circuit
from qshard.model.problem import Problem
from qshard.model.relaxation import OrbitalPairs, OrbitalSpace, PackedIntegrals, Relaxation
from qshard.units import counted, size

MOST_INTEGRAL_BYTES = 200 << 20
"""They travel in one frame, with the rest of the problem and its plan."""
RELAXING_TOLERANCES = 1e-4, 1e-7
"""Of the gradient and the energy, near those of PySCF. Rotations among the active orbitals nearly
repeat a circuit's singles, so the last microhartrees lie in a long, flat valley."""
_INTEGRAL_NOISE = 1e-7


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
    return found


def with_common_symmetry(
    question: Question, aim: Aim, found: AllOrbitals, earlier: Problem | None
) -> tuple[Aim, AllOrbitals]:
    """Settle the irreps that the orbitals keep, and let the circuit keep no others.

    The active integrals may have more, which would not last. An `earlier` run has settled them.
    Nor would a penalty on Lz last, so it is left out unless the states need it.
    """
    molecule, asked = aim.system, question.system
    assert isinstance(molecule, Molecule) and isinstance(asked, Molecule)
    if earlier is None:
        by_pairs = found.pair_integrals()
        irreps = _kept_irreps(found, by_pairs, molecule.energy_unit)
        found = found._replace(irreps=irreps, pair_integrals=lambda: by_pairs)
        if aim.penalties.lz and first_intruder(asked, question.states, by_guesses=True) is None:
            aim = aim._replace(penalties=replace(aim.penalties, lz=0.0))
    elif (space := earlier.orbital_space) and len(space.relaxation.irreps) == len(found.irreps):
        found = found._replace(irreps=_irreps_of_run(question, found, earlier))
    if molecule.target.irrep is None or any(found.irreps):
        active = found.irreps[found.core :][: molecule.orbitals]
        aim = aim._replace(system=replace(molecule, relaxing_irreps=active))
    return aim, found


def with_relaxation(
    problem: Problem, molecule: Molecule | SpinLattice, found: AllOrbitals
) -> Problem:
    """Add the integrals over all orbitals to the molecule's problem."""
    assert isinstance(molecule, Molecule)
    notes = ChemistryNotes.of(problem)
    if notes.penalties.lz:
        raise FixedOrbitalsError(
            "this state needs a penalty on Lz, which would change with them. Name its irrep "
            "in D2h or C2v, for the lowest state of that"
        )
    by_pairs, numbers = found.pair_integrals(), OrbitalPairs((0,) * len(found.irreps)).numbers
    occupied = numbers[: found.core + molecule.orbitals, : found.core + molecule.orbitals]
    _require_own_integrals(molecule, found, by_pairs[occupied[..., None, None], occupied])
    irreps, active = found.irreps, found.irreps[found.core :][: molecule.orbitals]
    if molecule.target.irrep is None and _mixes_irreps(problem.circuit, active, notes.spin_order):
        irreps = (0,) * len(irreps)  # Symmetric orbitals would not be stationary for such a state.
    _require_room(irreps)
    two_body = OrbitalPairs(irreps).packed(lambda p, q: by_pairs[np.ix_(*[numbers[p, q]] * 2)])
    one_body = np.where(np.equal.outer(irreps, irreps), found.one_body + found.one_body.T, 0) / 2
    log.info(
        "%s relax, whose integrals take %s.", counted(len(irreps), "orbital"), size(two_body.nbytes)
    )
    penalty = float(notes.penalties.spin_squared)
    space = OrbitalSpace(
        Relaxation(irreps, found.core, molecule.orbitals, notes.spin_order, penalty),
        notes.penalties.operator(molecule, notes.spin_order),
        PackedIntegrals(irreps, found.constant, one_body, two_body),
    )
    if found.has_own_terms:
        problem = replace(problem, notes={**problem.notes, OWN_TERMS: "true"})
    return replace(with_orbitals(problem, found.basis, ALL_ORBITALS), orbital_space=space)


def _irreps_of_run(question: Question, found: AllOrbitals, earlier: Problem) -> tuple[int, ...]:
    """Find those that a run's circuit was built for, and refuse it if a new run's would differ."""
    asked, stored = question.system, earlier.relaxation
    assert isinstance(asked, Molecule) and stored
    irreps, differs = stored.irreps, False
    if (
        not any(irreps)
        and asked.point_group
        and any(found.irreps)
        and asked.orbitals == stored.active
    ):
        irreps = _kept_irreps(found, found.pair_integrals(), asked.energy_unit)
        active = irreps[found.core :][: stored.active]
        differs = any(irreps) and not _mixes_irreps(earlier.circuit, active, stored.spin_order)
    if differs:
        raise InputError(
            "the run's orbitals relax without a point "
            "group, unlike this molecule's. Go on with qshard resume, or choose another --run"
        )
    return irreps


def _require_room(irreps: tuple[int, ...]) -> None:
    if (needed := 8 * OrbitalPairs(irreps).integral_count) > MOST_INTEGRAL_BYTES:
        raise RefusedError(
            f"refused: to optimise {len(irreps)} orbitals of {counted(len({*irreps}), 'irrep')}, "
            f"the run would store {size(needed)} of integrals, and the limit is "
            f"{size(MOST_INTEGRAL_BYTES)}. Use a smaller basis, or a geometry with more symmetry"
        )


def _mixes_irreps(circuit: Circuit, irreps: tuple[int, ...], order: SpinOrder) -> bool:
    labels = np.zeros(circuit.qubits, np.int64)
    labels[qubit_map(len(irreps), order)] = irreps
    moves = (gate.qubits for gate in circuit.gates if gate.name in (*EXCITATIONS, "givens"))
    return any(np.bitwise_xor.reduce(labels[list(qubits)]) for qubits in moves)


def _kept_irreps(found: AllOrbitals, by_pairs: Floats, unit: float) -> tuple[int, ...]:
    """Drop the point group if the integrals break it by more than a rounded geometry does.

    Orbitals without labels get those that their integrals show.
    """
    if not any(found.irreps):
        return irreps_in(found.one_body, by_pairs, SYMMETRY_TOLERANCE * unit)
    labels = np.bitwise_xor.outer(found.irreps, found.irreps)
    of_pairs = labels[np.tril_indices(len(labels))]
    rows = (row[of_pairs != label] for label, row in zip(of_pairs, by_pairs, strict=True))
    largest = max(float(np.abs(forbidden).max(initial=0)) for forbidden in rows)
    largest = max(largest, np.abs(found.one_body[labels != 0]).max(initial=0))
    if largest > LARGEST_ROUNDING * unit:
        log.warning(
            "warning: integrals of up to %.1e break the point group, so the orbitals may too.",
            largest,
        )
        return (0,) * len(labels)
    if largest > SYMMETRY_TOLERANCE * unit:
        log.info("Integrals of up to %.1e are left out, as the point group forbids them.", largest)
    return found.irreps


def _require_own_integrals(molecule: Molecule, found: AllOrbitals, two: Floats) -> None:
    """Refuse a molecule whose integrals do not follow from those over all its orbitals."""
    core, active = slice(found.core), slice(found.core, None)
    one = found.one_body[: len(two), : len(two)]
    fock = one + 2 * two[core, core].trace() - two[core, :, core].trace(0, 0, 2)
    differences = (
        found.constant + (one + fock)[core, core].trace() - molecule.constant,
        fock[active, active] - molecule.one_body[0],
        two[active, active, active, active] - molecule.two_body[0],
    )
    if not (largest := np.abs(np.concatenate(differences, None)).max()) < _INTEGRAL_NOISE:
        raise FixedOrbitalsError(
            f"the molecule's integrals differ by {largest:.1e} from those of its source. It has a "
            "term outside get_hcore, energy_nuc and the repulsion, or one of them has changed"
        )
