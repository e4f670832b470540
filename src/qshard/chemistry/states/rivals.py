"""Surveys a target beside the states that it leaves out, and says if one of those lies lower."""

import numpy as np
from msgspec.structs import replace

from qshard.chemistry.axial import axial_momentum, momentum_meter, with_any_momentum
from qshard.chemistry.molecule import Molecule, log
from qshard.chemistry.point_groups import Target
from qshard.chemistry.states.guesses import Guess, lowest_guesses
from qshard.chemistry.states.start import CLEARANCE
from qshard.chemistry.states.survey import (
    Level,
    lowest_levels,
    momentum_squared,
    occupation_of,
    state_name,
)
from qshard.chemistry.symmetry import is_of_target, reference_irrep, symmetry_labels
from qshard.model.symmetry import label_of

_NOTICEABLE = 1e-5


def levels_and_rivals(wanted: Molecule, is_spin_chosen: bool) -> tuple[list[Level], list[Level]]:
    """Return the levels that may be the target's lowest, and those that may be lowest of all."""
    lowest = lowest_levels(replace(wanted, target=Target()))
    levels = [each for each in lowest if _is_target(each, wanted)] or lowest_levels(wanted)
    if others := [each for each in lowest if not _is_target(each, wanted)]:
        _report_lower(others[0], levels[0], wanted, is_spin_chosen)
    return levels, lowest


def has_higher_spin(other: Level, level: Level) -> bool:
    """Tell whether `other` has a higher spin than the level, and the same spatial symmetry."""
    count, labels = level.molecule.orbitals, symmetry_labels(level.space.molecule)
    both = other.space.determinants[:1] ^ level.space.determinants[:1]
    is_higher = other.molecule.electrons != level.molecule.electrons
    return is_higher and not label_of(both ^ both >> count, labels[:count])[0]


def full_name(molecule: Molecule) -> str:
    """Name the target, with the reference's irrep if it has none of its own."""
    group, target = molecule.point_group, molecule.target
    if group and target.irrep is None and not group.is_linear and any(group.orbitals):
        molecule = replace(molecule, target=replace(target, irrep=reference_irrep(molecule)))
    return state_name(molecule)


def _is_target(level: Level, wanted: Molecule) -> bool:
    """Of a level that was found with any spin and symmetry, and so with any angular momentum."""
    return (
        level.space.molecule.electrons == wanted.electrons
        and bool(is_of_target(wanted, level.space.determinants[:1])[0])
        and axial_momentum(wanted) is None
    )


def _report_lower(lowest: Level, level: Level, wanted: Molecule, is_spin_chosen: bool) -> None:
    """It is a warning unless the user has chosen what tells the two states apart."""
    if lowest.most > level.least - _NOTICEABLE * level.space.unit:
        return
    other, options = lowest.molecule, []
    if other.electrons != wanted.electrons:
        options.append(f"--multiplicity {other.target.multiplicity}")
    is_chosen = bool(options and is_spin_chosen)
    if not (options and has_higher_spin(lowest, level)):
        is_chosen |= wanted.target.irrep is not None
        if (group := other.point_group) and not group.is_linear:
            options.append(f"--irrep {group.irrep_name(reference_irrep(other))}")
    name = full_name(other) + " of another symmetry" * (not options)
    advice = f"; {' '.join(options)} chooses it" * bool(options)
    gap = 1000 * (level.estimate - lowest.estimate)
    message = f"{name} lies about {gap:.3g} mHa below the {full_name(level.molecule)}{advice}."
    if is_chosen:
        log.info("A %s", message)
    else:
        log.warning("warning: a %s", message)


def clearing_shifts(molecule: Molecule, guesses: list[Guess], count: int) -> tuple[float, float]:
    """Find how far other spins, and other momenta, must rise to clear the highest wanted state."""
    unit, target, (fewer, more) = molecule.energy_scale, molecule.target, sorted(molecule.electrons)
    abelian = replace(with_any_momentum(molecule), occupied=None)
    irrep = abelian.target.irrep

    def shift(rivals: list[Guess]) -> float:
        lowest = min((rival.estimate for rival in rivals), default=np.inf)
        return unit * round(max((guesses[count - 1].estimate - lowest) / unit + CLEARANCE, 0.0), 3)

    spin = momentum = 0.0
    if target.multiplicity and fewer > 0 and more < molecule.orbitals:
        higher = replace(abelian, electrons=(more + 1, fewer - 1), target=Target(irrep=irrep))
        spin = shift(lowest_guesses(higher, 1, "blocked"))
    if axial_momentum(molecule) and (meter := momentum_meter(molecule)):
        alike = replace(abelian, target=Target(target.multiplicity, irrep))
        found = lowest_guesses(alike, count, "blocked")
        momentum = shift([x for x in found if not meter.is_wanted(momentum_squared(meter, *x[:2]))])
    return spin, momentum


def lowest_estimates(molecule: Molecule, count: int) -> list[tuple[int, float]]:
    """Estimate the irrep and the energy of each of the target's `count` lowest states."""
    if count == 1 or molecule.is_complex:
        level = lowest_levels(molecule)[0]
        return [(reference_irrep(level.molecule), level.estimate)]
    group, guesses = molecule.point_group, lowest_guesses(molecule, count, "blocked")[:count]
    assert group
    filled = (occupation_of(int(guess.states[0]), molecule.orbitals) for guess in guesses)
    return [(group.irrep_of(*x), guess.estimate) for x, guess in zip(filled, guesses, strict=True)]
