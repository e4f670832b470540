"""Finds what a state's qubits stand for, and passes it on to the states that are made from it."""

from msgspec.structs import replace

from qshard.api.notes import ChemistryNotes
from qshard.api.run_states import StateSource
from qshard.api.sameness import molecular_hamiltonian
from qshard.api.spin_order import evidence_of, order_of_state
from qshard.chemistry.spin_terms import are_spinor_terms, order_of_molecular_terms
from qshard.errors import InputError
from qshard.model.meaning import Meaning, OrbitalKind
from qshard.model.problem import Problem
from qshard.model.spin_order import SpinOrder


def meaning_of(problem: Problem) -> Meaning:
    """Return what a problem's circuit carries, with any gaps filled from its notes.

    Notes that have only a spin order add nothing, since that may be a guess.
    """
    own, notes = problem.circuit.meaning, ChemistryNotes.of(problem)
    if notes.spin_sites:
        return Meaning("spins")
    if not notes.electrons:
        return replace(own, sites=own.sites or _sites_of_terms(problem))
    found = replace(own, kind="electrons", spin_order=notes.spin_order, evidence=None)
    found = replace(found, sites=own.sites or notes.orbitals)
    is_settled = own.are_orbitals_stated or own.orbitals in ("separate", "spinors")
    if is_settled or not (notes.spinors or notes.restricted):
        return found if is_settled else replace(found, orbitals=own.orbitals and "shared")
    kind: OrbitalKind = "spinors" if notes.spinors else "restricted"
    return replace(found, orbitals=kind, are_orbitals_stated=True)


def _sites_of_terms(problem: Problem) -> int:
    """Count the orbitals of a Hamiltonian on all qubits, or of a molecule's terms on fewer."""
    operator, qubits = molecular_hamiltonian(problem), problem.circuit.qubits
    if not operator or operator.qubits % 2:
        return 0
    is_whole = operator.qubits == qubits or order_of_molecular_terms(operator, qubits) == "blocked"
    return operator.qubits // 2 if is_whole else 0


def sites_of(problem: Problem) -> int:
    """Count the orbitals that a state has if it is one of electrons."""
    return meaning_of(problem).sites or problem.circuit.qubits // 2


def orbitals_kind(
    problem: Problem, order: SpinOrder, restricted: bool | None = None
) -> OrbitalKind:
    """Tell whether both spins have the same orbitals. The user may state that as `restricted`."""
    meaning = meaning_of(problem)
    if restricted not in (None, False, True):
        raise InputError(f"restricted is True, False or None, not {restricted!r:.60}")
    if meaning.orbitals == "spinors" and meaning.are_orbitals_stated:
        if restricted:
            raise InputError("this Hamiltonian mixes the spins, so its spinors are not restricted")
        return "spinors"
    if restricted is not None:
        return "restricted" if restricted else "separate"
    return meaning.orbitals or _kind_of_terms(problem, order)


def _kind_of_terms(problem: Problem, order: SpinOrder) -> OrbitalKind:
    """Judge by the Hamiltonian, in which a field may still act differently on the two spins."""
    is_doubted = not ChemistryNotes.of(problem).restricted
    if not (operator := molecular_hamiltonian(problem)):
        return "shared" if is_doubted else "restricted"
    from qshard.compiler.repulsion import is_spin_free, is_unrestricted_molecule  # They need Numba.

    sites = sites_of(problem)
    if is_doubted:
        return "shared" if is_spin_free(operator, sites, order) else "separate"
    if are_spinor_terms(operator, sites):
        return "spinors"
    return "separate" if is_unrestricted_molecule(operator, sites, order) else "restricted"


def whole_meaning(source: StateSource) -> Meaning:
    """Add to a state's meaning all that only its own terms and gates show."""
    problem = source.problem
    meaning, order = meaning_of(problem), order_of_state(problem)
    if meaning.kind == "spins":
        return meaning
    meaning = replace(meaning, spin_order=order, evidence=None if order else evidence_of(source))
    if meaning.orbitals or problem.circuit.qubits < 2 * max(sites_of(problem), 1):
        return meaning
    shown = order or (meaning.evidence and meaning.evidence.interaction)
    kind = _kind_of_terms(problem, shown or "interleaved")
    is_default = kind == "restricted" and not (shown and molecular_hamiltonian(problem))
    return meaning if is_default else replace(meaning, orbitals=kind)


def with_meaning_of(problem: Problem, start: StateSource | None) -> Problem:
    """Give the problem of a new run all that is known of its start, and fill only the gaps."""
    if start is None:
        return problem
    own, found = problem.circuit.meaning, whole_meaning(start)
    if found.kind == "spins":
        return replace(problem, circuit=problem.circuit.with_meaning(found))
    if own.spin_order:
        kind = found.kind or own.kind
        found = replace(found, kind=kind, spin_order=own.spin_order, evidence=None)
    if not found.orbitals:
        found = replace(found, orbitals=own.orbitals, are_orbitals_stated=own.are_orbitals_stated)
    found = replace(found, sites=max(found.sites, own.sites))
    return replace(problem, circuit=problem.circuit.with_meaning(found))
