"""Tells whether a linear molecule's target needs something to hold its angular momentum."""

from qshard.chemistry.axial import momentum_meter, with_any_momentum
from qshard.chemistry.molecule import Molecule
from qshard.chemistry.states.guesses import lowest_guesses
from qshard.chemistry.states.survey import lowest_levels, momentum_squared


def momenta_by_energy(molecule: Molecule, count: int) -> list[bool]:
    """Estimate which of the Abelian irrep's lowest states, `count` or more, have the right Lz."""
    meter, wider = momentum_meter(molecule), with_any_momentum(molecule)
    assert meter
    if molecule.is_complex:
        space = lowest_levels(wider)[0].space
        states = [(space.determinants, root.amplitudes) for root in space.roots if root.is_wanted]
    else:
        states = [guess[:2] for guess in lowest_guesses(wider, count, "blocked")]
    return [meter.is_wanted(momentum_squared(meter, *state)) for state in states]


def first_intruder(molecule: Molecule, count: int, by_guesses: bool = False) -> int | None:
    """Find the first of the Abelian irrep's `count` lowest states that has another Lz.

    One state is judged by the survey, from which its training starts. Several states and searches
    start from guesses, which may mix a degenerate level otherwise.
    """
    meter, level = momentum_meter(molecule), lowest_levels(with_any_momentum(molecule))[0]
    assert meter
    if not meter.is_wanted(momentum_squared(meter, level.space.determinants, level.amplitudes)):
        return 0
    wanted = momenta_by_energy(molecule, count)[:count] if by_guesses or count > 1 else []
    return wanted.index(False) if False in wanted else None
