"""Chooses one of the surveyed levels, and the determinant from which a circuit sets out for it."""

import numpy as np

from qshard.chemistry.ansatz.builder import Ansatz
from qshard.chemistry.molecule import Molecule, SpinOrder
from qshard.chemistry.states.start import START_WEIGHT, leading_ansatz
from qshard.chemistry.states.survey import Level, settled
from qshard.chemistry.symmetry import determinant_of, symmetry_labels
from qshard.model.symmetry import label_of

_LEAST_WEIGHT = 0.02
_PARTNERS = 2e-4
"""Selected CIs of two components of one degenerate state agree to this, in hartree."""


def start_for(
    level: Level, system: Molecule, grows: bool, spin_order: SpinOrder
) -> tuple[Molecule, Ansatz | None]:
    """Return the molecule with a reference for this level, and any first gates of ADAPT-VQE."""
    molecule, start = level.molecule, None
    weight, largest = _weight(level, level, system), float(abs(level.amplitudes).max() ** 2)
    if (
        system.occupied
        and weight is not None
        and (system.target.keeps_reference or weight > largest / 10)
    ):
        molecule = molecule.with_occupation(*system.occupied)
    if grows and _is_ambiguous(level, molecule):
        molecule, start = leading_ansatz(level, spin_order, START_WEIGHT)
    return molecule, start


def likeliest(levels: list[Level], molecule: Molecule) -> Level:
    """Choose the level to train for: the lowest, or in a tie one with the reference's symmetry."""

    def own_among(levels: list[Level]) -> Level:
        return next((x for x in levels if _weight(x, x, molecule) is not None), levels[0])

    own = own_among(levels)
    if all(each.space is own.space for each in levels):
        return own
    is_beaten = levels[0].estimate < own.estimate - _PARTNERS * own.space.unit
    if exact := settled(levels, may_wait=is_beaten):
        return own_among([each for each in levels if each.space in exact])
    return levels[0] if is_beaten else own


def _weight(level: Level, state: Level, molecule: Molecule) -> float | None:
    """Of the molecule's reference in a `state`. None if it has not the level's symmetry."""
    if molecule.occupied is None:
        return None
    reference = determinant_of(molecule.occupied, molecule.orbitals)
    determinants = level.space.determinants
    if label_of(determinants[:1] ^ reference, symmetry_labels(level.space.molecule))[0]:
        return None
    return float(np.sum(abs(state.amplitudes[determinants == reference]) ** 2))


def _is_ambiguous(level: Level, molecule: Molecule) -> bool:
    """Whether the reference has much of another low state, or other spins, or little of this."""
    assert molecule.occupied
    alpha, beta = map(set, molecule.occupied)
    others = (Level(level.space, root) for root in level.space.roots if root is not level.root)
    rival = max((_weight(level, each, molecule) or 0.0 for each in others), default=0.0)
    is_mixed = molecule.restricted and not (alpha <= beta or beta <= alpha)
    return is_mixed or (_weight(level, level, molecule) or 0.0) < max(2 * rival, _LEAST_WEIGHT)
