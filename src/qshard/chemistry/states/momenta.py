"""Tells whether a linear molecule's target needs something to hold its angular momentum."""

from qshard.chemistry.axial import (
    axial_momentum,
    momentum_meter,
    wanted_momentum,
    with_any_momentum,
    with_exact_axis,
)
from qshard.chemistry.axis_rotation import quarter_turned
from qshard.chemistry.molecule import LARGEST_ROUNDING, Molecule
from qshard.chemistry.orbital_basis import OrbitalBasis
from qshard.chemistry.point_groups import momentum_of
from qshard.chemistry.states.guesses import lowest_guesses
from qshard.chemistry.states.survey import lowest_levels, momentum_squared, with_multiplicity
from qshard.chemistry.symmetry import symmetry_labels
from qshard.errors import InputError
from qshard.units import CHEMICAL_ACCURACY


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


def count_with_intruders(molecule: Molecule, count: int) -> int:
    """Estimate how many of the Abelian irrep's lowest states hold `count` of the right Lz."""
    own = [k for k, is_wanted in enumerate(momenta_by_energy(molecule, 2 * count)) if is_wanted]
    return max([count - 1, *own[:count]]) + 1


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


def needs_averaged_orbitals(molecule: Molecule) -> bool:
    """Tell whether Hartree-Fock's orbitals fail a linear molecule's lowest wanted state."""
    (alpha, beta), momentum = molecule.electrons, wanted_momentum(molecule)
    molecule = with_exact_axis(with_multiplicity(molecule, abs(alpha - beta) + 1))
    if momentum is None or axial_momentum(molecule):
        return False
    return momentum > 1 or first_intruder(molecule, 1) is not None


def has_skipped_states(molecule: Molecule, count: int, ceiling: float, has_labels: bool) -> bool:
    """Tell whether a run that expects this mean energy has passed over states of the target.

    Releases up to 0.4.0 did so where Lz joins symmetries that H keeps apart. And unless the run
    `has_labels` stored, an FCIDUMP's irrep may since have got more states by another ORBSYM.
    """
    if wanted_momentum(molecule) is None:
        group, irrep = molecule.point_group, molecule.target.irrep
        if has_labels or irrep is None or not (group and group.name.startswith("ORBSYM")):
            return False
    elif (symmetry_labels(molecule) == symmetry_labels(with_any_momentum(molecule))).all():
        return False
    if count == 1:  # No less than a new run could expect.
        expected = max(level.space.roots[0].energy for level in lowest_levels(molecule))
    else:
        expected = sum(x.energy for x in lowest_guesses(molecule, count, "blocked")[:count]) / count
    return ceiling - expected > CHEMICAL_ACCURACY * molecule.energy_unit


def require_same_component(system: object, stored: OrbitalBasis | None) -> None:
    """Refuse a run whose orbitals are a quarter turn from those of the wanted Pi state."""
    if not (isinstance(system, Molecule) and system.point_group and system.point_group.linear):
        return
    basis = system.orbital_basis
    if not (system.target.irrep and basis and stored) or basis.active.shape != stored.active.shape:
        return

    def is_stored(other: OrbitalBasis) -> bool:
        return bool(abs(abs(other.active) - abs(stored.active)).max() < LARGEST_ROUNDING)

    if (
        momentum_of(system.target.irrep) % 2
        and not is_stored(basis)
        and is_stored(quarter_turned(basis))
    ):
        raise InputError(
            "the run holds the other component of this state, which earlier releases gave for "
            "both names. Choose another --run"
        )
