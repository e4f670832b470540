"""Judges what was measured on trained states against the question that was asked."""

import math
from collections.abc import Iterator, Sequence

from qshard.api.analysis import Analysis
from qshard.api.wanted import Question
from qshard.chemistry import Molecule, SpinOrder
from qshard.chemistry.axial import BrokenAxisError, axial_momentum, momentum_meter
from qshard.chemistry.molecule import Occupation
from qshard.chemistry.states.evidence import (
    TOLERATED_CONTAMINATION,
    doubts_of_one,
    doubts_of_several,
)
from qshard.chemistry.states.momenta import first_intruder
from qshard.model.pauli import PauliSum

_MOST_OTHER_MOMENTA = 0.125
"""Their weight in a Delta state. So much of Delta in a Sigma state gives an Lz^2 of 0.5."""


def momentum_operators(question: Question, spin_order: SpinOrder) -> list[PauliSum]:
    """List the observables with which a state's analysis must end, to be judged here.

    They are Lz^2, and for Delta and above its penalty, since 0 and 16 can average to 4.
    """
    molecule = question.system
    if not (isinstance(molecule, Molecule) and (meter := momentum_meter(molecule))):
        return []
    if meter.axial.wanted < 2 or not axial_momentum(molecule):
        return [meter.operator(spin_order)]
    return [meter.axial.penalty(molecule.orbitals, spin_order), meter.operator(spin_order)]


def doubts(
    question: Question,
    states: Sequence[Analysis],
    exact: Sequence[float] | None,
    tolerance: float,
    occupied: Occupation | None,
    ccsd_t: float | None = None,
) -> Iterator[str]:
    """Yield the reasons why these may not be the wanted states, within `tolerance`.

    Without their `exact` energies, they are judged by `ccsd_t` and by a selected CI. That needs the
    determinant which their circuit has `occupied` at first.
    """
    system, is_one = question.system, len(states) == 1
    if any(state.sector and state.sector.has_left for state in states):
        yield f"{'it' if is_one else 'a state'} has other numbers of electrons"
    energies = [state.energy or 0.0 for state in states]
    if exact is None and occupied is None:
        if ccsd_t is None:
            yield "there is no energy to compare it with"
        elif energies[0] - ccsd_t > tolerance:
            yield f"its energy is {_gap(question, energies[0] - ccsd_t)} the estimate of CCSD(T)"
    for number, (energy, true) in enumerate(zip(energies, exact or (), strict=False)):
        if abs(energy - true) > tolerance:
            subject = "its energy" if is_one else f"state {number}"
            yield f"{subject} is {_gap(question, energy - true)} the exact one"
    yield from _momentum_doubts(question, states)
    if exact is None and occupied and isinstance(system, Molecule):
        variances = [state.variance for state in states]
        if is_one:
            yield from doubts_of_one(system, occupied, energies[0], variances[0], tolerance, ccsd_t)
        else:
            yield from doubts_of_several(system, energies, variances, tolerance)
    yield from spin_doubts(question, states)


def spin_excess(question: Question, state: Analysis) -> float | None:
    """Return how far a state's S^2 is from the wanted one, or from the nearest if any will do."""
    if not (sector := state.sector) or sector.spin_squared is None:
        return None
    spin = abs(sector.electrons[0] - sector.electrons[1]) / 2
    if isinstance(question.system, Molecule) and question.system.target.multiplicity:
        return sector.spin_squared - spin * (spin + 1)
    spin += round(math.sqrt(sector.spin_squared + 0.25) - 0.5 - spin)
    return abs(sector.spin_squared - spin * (spin + 1))


def spin_doubts(question: Question, states: Sequence[Analysis]) -> Iterator[str]:
    """Yield a doubt for each state that lacks the total spin, if one is asked for."""
    system = question.system
    if not (isinstance(system, Molecule) and (multiplicity := system.target.multiplicity)):
        return
    pure, to_next_spin = (multiplicity**2 - 1) / 4, multiplicity + 1 if len(states) == 1 else 2
    for number, excess in enumerate(spin_excess(question, state) for state in states):
        if excess and excess > TOLERATED_CONTAMINATION * to_next_spin:
            yield (
                f"S^2{f' of state {number}' * (len(states) > 1)} is {pure + excess:.4g}, not "
                f"{pure:g}, so a part has another spin; a larger --spin-penalty holds it, and "
                "--multiplicity chooses a higher one"
            )


def require_momenta(question: Question, states: Sequence[Analysis], is_held: bool) -> None:
    """Refuse states that took another Lz because it lies lower, with no penalty to hold theirs."""
    molecule, doubt = question.system, next(_momentum_doubts(question, states), None)
    if is_held or not (doubt and isinstance(molecule, Molecule)):
        return
    if first_intruder(molecule, len(states)) is not None:
        raise BrokenAxisError(
            f"training has led to a lower state of another angular momentum: {doubt}. Only a "
            "penalty on Lz could hold it, which needs cylindrical orbitals that are not optimised. "
            "Name the irrep in D2h or C2v, for the lowest state of that"
        )


def _momentum_doubts(question: Question, states: Sequence[Analysis]) -> Iterator[str]:
    molecule = question.system
    if not (isinstance(molecule, Molecule) and (meter := momentum_meter(molecule))):
        return
    has_penalty = meter.axial.wanted > 1 and axial_momentum(molecule)
    for number, state in enumerate(states):
        which, squared = f" of state {number}" * (len(states) > 1), state.observables[-1]
        if not meter.is_wanted(squared):
            yield f"Lz^2{which} is {squared:z.2f}, not {meter.axial.wanted**2}"
        elif has_penalty and state.observables[-2] > _MOST_OTHER_MOMENTA:
            yield f"a part{which} has another angular momentum"


def _gap(question: Question, error: float) -> str:
    in_hartree = isinstance(question.system, Molecule) and not question.system.on_sites
    size = f"{1000 * abs(error):.3g} mHa" if in_hartree else f"{abs(error):.3g}"
    return f"{size} {'above' if error > 0 else 'below'}"
