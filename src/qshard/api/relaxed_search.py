"""CASSCF: sets up a search whose orbitals relax."""

import math
from collections.abc import Sequence
from typing import NamedTuple

from qshard.api.relaxation import first_orbitals, penalty_on_lz_needed, with_lasting_irreps
from qshard.api.wanted import Question
from qshard.chemistry import Molecule
from qshard.chemistry.axial import wanted_momentum
from qshard.chemistry.states.momenta import first_intruder
from qshard.chemistry.surroundings import AllOrbitals, FixedOrbitalsError
from qshard.errors import InputError
from qshard.model.numbers import number_array
from qshard.model.problem import Problem


class RelaxingStart(NamedTuple):
    """The question in the orbitals from which a search sets out, and its notes on their choice."""

    question: Question
    orbitals: AllOrbitals
    notes: dict[str, str]


def checked_weights(weights: Sequence[float] | None, states: int | None) -> tuple[float, ...]:
    """Scale the states' weights so that they add up to 1. Without any, the result is empty."""
    if weights is None:
        return ()
    given = number_array(weights, "the weights")
    is_list = given.ndim == 1 and given.dtype.kind == "f"
    if not (is_list and given.min(initial=0) >= 0 and 0 < given.sum() < math.inf):
        raise InputError("--weights needs a number for each state: none below 0, and not all 0")
    if states not in (None, len(given)):
        raise InputError(f"--weights has {len(given)} numbers, and --states is {states}")
    return tuple((given / math.fsum(given)).tolist())


def relaxing_start(
    question: Question | None, earlier: Problem | None, weights: tuple[float, ...] = ()
) -> RelaxingStart:
    """Choose the first orbitals as `solve` does, and refuse a system whose orbitals are fixed."""
    if question is None:
        raise FixedOrbitalsError("an operator has none. Give a molecule or an FCIDUMP")
    question, found, notes = first_orbitals(question, earlier, weights)
    molecule = question.system
    assert isinstance(molecule, Molecule)
    has_momentum = earlier is None and wanted_momentum(molecule) is not None
    if has_momentum and first_intruder(molecule, question.states, by_guesses=True) is not None:
        raise penalty_on_lz_needed()
    molecule, found = with_lasting_irreps(molecule, molecule, found, earlier)
    return RelaxingStart(question._replace(system=molecule), found, notes)
