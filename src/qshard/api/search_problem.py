"""Turns a molecule, lattice or operator into the problem of finding its lowest eigenstates."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from qshard.api.inputs import load_operator, load_problem
from qshard.api.notes import ChemistryNotes
from qshard.api.orbitals import with_orbitals
from qshard.api.relaxation import with_relaxation
from qshard.api.wanted import Question, resolve
from qshard.chemistry import Molecule, SpinLattice, SpinOrder, qubit_map, reference_occupation
from qshard.chemistry.axial import axial_momentum
from qshard.chemistry.molecule import Occupation, check_size
from qshard.chemistry.operators import (
    spin_averaged,
    spin_of_sites,
    spin_squared_operator,
    state_penalty,
)
from qshard.chemistry.selected_ci import Couplings
from qshard.chemistry.states.guesses import MOST_SYMMETRIES, Guess, joint_energies, lowest_guesses
from qshard.chemistry.states.rivals import clearing_shifts
from qshard.chemistry.surroundings import AllOrbitals
from qshard.chemistry.symmetry import symmetry_labels, target_labels
from qshard.compiler.search_space import (
    Span,
    leaving_weight,
    require_conserved,
    space_holding,
    vector_count,
    within_counts,
)
from qshard.errors import InputError
from qshard.model.circuit import Circuit
from qshard.model.meaning import Meaning
from qshard.model.pauli import PauliSum
from qshard.model.problem import Problem
from qshard.model.search import EigenSearch, KnownState, basis_state_circuit
from qshard.numerics.gf2 import Basis, null_space
from qshard.state.layout import mask_of
from qshard.state.sector import Storage

System = Molecule | SpinLattice | PauliSum

_TOLERANCES = 1e-10, 1e-6
"""Residuals: for the energy, and for the state that Lanczos's method makes afterwards."""
_REBUILT = 100
"""The ratio of those two, if orbitals relax for that state."""
_ACCURACY = 5e-9
_LEAST_UNIT = 1e-5
"""Of the largest term. With a smaller one, the preconditioner would mostly magnify rounding."""
_LEAST_COUPLING = 1e-6
"""Of the largest term. The gaps that a weaker one opens in second order are lost in rounding."""
_FIRST_PENALTY = 0.15
"""In hartree. It puts most states of other spins above the wanted ones, and more slows a search."""
NEGLIGIBLE_SHARE = 0.1
"""Of the tolerance. Terms that weigh less together may lead out of a search's span."""


class Wanted(NamedTuple):
    """The choices of a search. None leaves one to qshard."""

    states: int = 1
    spin_order: SpinOrder = "interleaved"
    electrons: tuple[int, int] | None = None
    storage: Storage = "auto"
    vectors: int | None = None
    """2 is Lanczos's method, in the least memory. A molecule does not get it while four vectors
    fit, since it applies H two to three times as often. Ask for it when memory is shared with
    other programs (journal/exact-methods.md)."""
    tolerance: float | None = None
    memory_bytes: Callable[[], float] = lambda: math.inf
    """Gives the size of all machines together, whatever is free at the moment."""
    orbitals: AllOrbitals | None = None
    """Those among which a molecule's active orbitals relax, if they do."""
    weights: tuple[float, ...] = ()
    """Of each state in the energy that they lower."""
    is_order_stated: bool = False


def search_problem(
    asked: Question | System, wanted: Wanted, warm: Circuit | None = None
) -> Problem:
    """Describe the search for a system's lowest states, which may start from a circuit's state."""
    if isinstance(asked, Molecule):
        asked = resolve(asked, wanted.states, is_search=True)
    system, order = asked.system if isinstance(asked, Question) else asked, wanted.spin_order
    hamiltonian = load_operator(system, order)
    if isinstance(system, Molecule):
        span, search = _of_molecule(system, hamiltonian, wanted, warm is not None)
    elif isinstance(system, SpinLattice):
        span = within_counts(system.qubits, mask_of(system.neel_sites), [(1 << system.qubits) - 1])
        spin = spin_of_sites(system.qubits) if system.delta == 1 else None
        search = replace(_plain_search(hamiltonian, span, wanted), spin_squared=spin)
    else:
        span = _span_of_operator(hamiltonian, wanted, warm.qubits if warm else 1)
        search = _plain_search(hamiltonian, span, wanted)
    if wanted.states > span.size:
        raise InputError(
            f"there {'is only 1 state' if span.size == 1 else f'are only {span.size} states'}"
        )
    if wanted.tolerance:
        search = replace(search, tolerances=(wanted.tolerance, wanted.tolerance))
    if warm and warm.qubits != span.qubits:
        raise InputError(f"the warm start has {warm.qubits} qubits, and this problem {span.qubits}")
    stand_in = basis_state_circuit(span.qubits, span.reference)
    problem = load_problem(stand_in, system, order, checks="none")
    is_stated = isinstance(system, PauliSum) and wanted.is_order_stated
    meaning = Meaning(
        "electrons" if is_stated else None, order if is_stated or order == "blocked" else None
    )
    problem = replace(problem, circuit=(warm or problem.circuit).with_meaning(meaning))
    if wanted.orbitals:
        assert isinstance(system, Molecule)
        problem = with_relaxation(problem, system, wanted.orbitals)
    space = space_holding(problem, span, wanted.storage)
    vectors = vector_count(space, span.qubits, search, wanted.vectors, wanted.memory_bytes)
    space = replace(space, vectors=vectors)
    problem = replace(problem, space=space, search=replace(search, is_warm=warm is not None))
    if wanted.electrons:
        notes = ChemistryNotes(span.qubits // 2, wanted.electrons, order, restricted=False)
        return replace(problem, notes=notes.stored())
    if isinstance(system, PauliSum) and order == "blocked":
        return replace(problem, notes=ChemistryNotes(spin_order=order).stored())
    return with_orbitals(problem, system.orbital_basis if isinstance(system, Molecule) else None)


def require_whole_search(run: str, stored: Problem, question: Question) -> None:
    """Refuse a search that an earlier release began from other states than the wanted ones."""
    assert stored.search and stored.hamiltonian
    if not (stored.search.known and isinstance(question.system, Molecule)):
        return
    matrix, order = Couplings(stored.hamiltonian).matrix, ChemistryNotes.of(stored).spin_order
    known = [x.amplitudes @ matrix(x.states).real @ x.amplitudes for x in stored.search.known]
    change = stored.hamiltonian - load_operator(question.system, order)
    limit = _ACCURACY * stored.search.unit + abs(change.constant) + abs(change.coefficients).sum()
    bounds = joint_energies(question.system, len(known))
    if any(energy > bound + limit for energy, bound in zip(known, bounds, strict=False)):
        raise InputError(
            f"an earlier release began the run {run} in too few symmetries, so it cannot find "
            "the lowest states. Choose another --run"
        )


def _plain_search(hamiltonian: PauliSum, span: Span, wanted: Wanted) -> EigenSearch:
    """Describe a search from random starts, in the unit of the largest coupling."""
    sizes, is_diagonal = np.abs(hamiltonian.coefficients), hamiltonian.x == 0
    unit = 4 * float(sizes[~is_diagonal].max(initial=0.0) or sizes.max(initial=0.0)) or 1.0
    terms = (part[is_diagonal] for part in (hamiltonian.x, hamiltonian.z, hamiltonian.coefficients))
    size = float(sizes.max(initial=0.0))
    resolved = unit if unit > _LEAST_COUPLING * size else 4 * size
    least, most = (tolerance * min(resolved, 1.0) for tolerance in _TOLERANCES)
    return EigenSearch(
        count=wanted.states,
        conserved=span.conserved,
        tolerances=(least, most),
        unit=max(unit, _LEAST_UNIT * size),
        diagonal=PauliSum(hamiltonian.constant, *terms),
    )


def _span_of_operator(operator: PauliSum, wanted: Wanted, fewest_qubits: int) -> Span:
    qubits = max(operator.qubits, fewest_qubits)
    if wanted.electrons is None:
        return within_counts(qubits, 0, [])
    check_size(orbitals := (qubits + 1) // 2, wanted.electrons)
    up, down = (tuple(range(count)) for count in wanted.electrons)
    span = _span_of_spins(orbitals, (up, down), wanted.spin_order)
    require_conserved(operator, span)
    return span


def _span_of_spins(orbitals: int, occupied: Occupation, order: SpinOrder) -> Span:
    spins = qubit_map(orbitals, order).tolist()
    filled = (qubits[k] for qubits, own in zip(spins, occupied, strict=True) for k in own)
    return within_counts(2 * orbitals, mask_of(filled), [*map(mask_of, spins)])


def _of_molecule(
    molecule: Molecule, hamiltonian: PauliSum, wanted: Wanted, is_warm: bool
) -> tuple[Span, EigenSearch]:
    order, target = wanted.spin_order, molecule.target
    occupied, group = reference_occupation(molecule), molecule.point_group
    if group and target.irrep is not None and group.irrep_of(*occupied) != target.irrep % 10:
        occupied = reference_occupation(replace(molecule, occupied=None))
    span = _span_of_spins(molecule.orbitals, occupied, order)
    if molecule.spinors:
        span = within_counts(span.qubits, span.reference, [sum(span.conserved)])
        return span, _plain_search(hamiltonian, span, wanted)
    search = _plain_search(hamiltonian, span, wanted)
    axial = None if wanted.orbitals else axial_momentum(molecule)
    if not molecule.on_sites:
        least, most = (molecule.energy_unit * tolerance for tolerance in _TOLERANCES)
        search = replace(search, unit=molecule.energy_scale, tolerances=(least, most))
    if wanted.orbitals:
        least = search.tolerances[0]
        search = replace(search, weights=wanted.weights, tolerances=(least, _REBUILT * least))
    if molecule.restricted:
        search = replace(search, spin_squared=spin_squared_operator(molecule.orbitals, order))
    if target.multiplicity:
        search = replace(search, diagonal=spin_averaged(search.diagonal, molecule.orbitals, order))
    if target.multiplicity or axial:
        penalty = state_penalty(molecule, axial, order)
        search = replace(search, penalty=penalty, penalty_weight=search.unit / 2)
    allowed = span
    for labels, _ in (conditions := target_labels(molecule)):
        allowed = _keeping(allowed, labels.tolist(), order)
    if molecule.on_sites or molecule.is_complex:
        return allowed, search
    labels = symmetry_labels(molecule)
    symmetry = _keeping(allowed, labels.tolist(), order)
    joining = leaving_weight(hamiltonian, symmetry) - leaving_weight(hamiltonian, allowed)
    if joining > NEGLIGIBLE_SHARE * min(search.tolerances[0], wanted.tolerance or math.inf):
        symmetry, labels = allowed, conditions[-1][0] if conditions else 0 * labels
    guesses = lowest_guesses(molecule, wanted.states, order, labels)
    if len(guesses) < wanted.states:
        return allowed, search
    span, search = _with_guesses(hamiltonian, symmetry, allowed, search, guesses)
    if wanted.orbitals:  # In other orbitals, states of any symmetry may be the lowest.
        span, search = span._replace(flips=allowed.flips), replace(search, known=())
    if is_warm and search.penalty_weight:  # It must not slide to a lower state of another kind.
        shifts = clearing_shifts(molecule, guesses, wanted.states)
        search = replace(search, penalty_weight=max(search.penalty_weight, *shifts))
    return span, search


def _keeping(span: Span, labels: list[int], order: SpinOrder) -> Span:
    """Narrow a span to its reference's symmetry. The labels have all spins up first."""
    qubits = qubit_map(span.qubits // 2, order).ravel().tolist()
    parities = [
        mask_of(qubit for qubit, label in zip(qubits, labels, strict=True) if label >> bit & 1)
        for bit in range(max(labels).bit_length())
    ]
    return span._replace(flips=tuple(null_space(span.flips, parities)))


def _with_guesses(
    hamiltonian: PauliSum, symmetry: Span, allowed: Span, search: EigenSearch, guesses: list[Guess]
) -> tuple[Span, EigenSearch]:
    """Start from the guesses if they are exact, and span only their symmetries.

    Other guesses can lack a state altogether, and only bound the energies from above. A state's
    mean of the diagonal exceeds its energy by at most the weight of the Hamiltonian's other terms.
    """
    lowest = sorted(guesses, key=lambda guess: guess.energy)[: search.count]
    reference, ceiling = int(lowest[0].states[0]), lowest[-1].energy
    has_each_symmetry = 2 ** (len(allowed.flips) - len(symmetry.flips)) <= MOST_SYMMETRIES
    is_known, flips = has_each_symmetry and not any(guess.doubt for guess in guesses), allowed.flips
    if is_known:
        within = Basis([*symmetry.flips, *(int(guess.states[0]) ^ reference for guess in lowest)])
        flips = tuple(within.vectors)
    penalty_weight = _FIRST_PENALTY * search.unit + ceiling - lowest[0].energy
    search = replace(
        search,
        level=ceiling + math.fsum(abs((hamiltonian - search.diagonal).coefficients)),
        known=tuple(KnownState(*guess[:2]) for guess in lowest if is_known),
        penalty_weight=search.penalty_weight and penalty_weight,
    )
    return symmetry._replace(reference=reference, flips=flips), search
