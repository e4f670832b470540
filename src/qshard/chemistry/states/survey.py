"""Which spin and symmetry the wanted state has, from a small selected CI in each.

The energy of a determinant does not tell: in C2 the lowest one belongs to an excited triplet.
"""

import math
from collections.abc import Iterator
from contextlib import suppress
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from qshard.arrays import Ints, Numbers
from qshard.chemistry.axial import MomentumMeter, axial_momentum
from qshard.chemistry.blas import one_blas_thread
from qshard.chemistry.fci import determinant_count, is_cheap, strings_of, target_energy
from qshard.chemistry.mapping import jordan_wigner
from qshard.chemistry.molecule import Molecule, Occupation
from qshard.chemistry.occupation import reference_occupation
from qshard.chemistry.operators import state_penalty
from qshard.chemistry.point_groups import Target, high_spin_electrons, multiplet_name
from qshard.chemistry.selected_ci import Couplings, Root, SelectedCi, determinant_energies
from qshard.chemistry.state_counts import target_state_count
from qshard.chemistry.symmetry import determinant_of, is_of_target, symmetry_labels
from qshard.errors import InputError
from qshard.model.symmetry import label_of
from qshard.units import counted, several_of

_Ci = TypeVar("_Ci", bound=SelectedCi)

SIZES = 64, 256, 1024
"""Determinants in each round. Only those symmetries go on that may still have the lowest state."""
FULL_CI_DETERMINANTS = 100_000
DEGENERATE = 1e-6
_NEAR, _FAR = 0.03, 0.2
"""Margins in hartree: for a selected CI to grow, and for one to be started."""
_MOST_STRINGS = 256
_USUAL_SYMMETRIES, _MOST_SYMMETRIES = 32, 256
"""Distant fragments have more than the usual number. Those get a CI only if they may be lowest."""


class Level(NamedTuple):
    """An approximation of one low state."""

    space: SelectedCi
    root: Root
    margin: float = 0.0
    """How much lower a state may lie that the selected CI has missed."""

    @property
    def molecule(self) -> Molecule:
        """With Sz = S, the largest determinant as its reference, and this state as its target."""
        molecule = self.space.molecule
        largest = self.space.determinants[abs(self.amplitudes).round(7).argmax()]
        return molecule.with_occupation(*occupation_of(int(largest), molecule.orbitals))

    @property
    def amplitudes(self) -> Numbers:
        return self.root.amplitudes

    @property
    def estimate(self) -> float:
        return self.root.energy + self.root.correction

    @property
    def least(self) -> float:
        """The state is taken to lie above this."""
        return self.estimate - max(-self.root.correction, self.space.last_change) - self.margin

    @property
    def most(self) -> float:
        """It lies below this."""
        return self.root.energy


def momentum_squared(meter: MomentumMeter, determinants: Ints, amplitudes: Numbers) -> float:
    """Measure Lz^2 in a sum of determinants."""
    matrix = Couplings(meter.operator("blocked")).matrix(determinants)
    return float(np.vdot(amplitudes, matrix @ amplitudes).real)


def lowest_levels(molecule: Molecule) -> list[Level]:
    """Those that may be the molecule's target, by their estimated energies.

    They have the target's multiplicity, or else any that the molecule's Sz allows.
    """
    if levels := _contenders(_levels(_surveyed(molecule)[0])):
        return levels
    require_states(with_multiplicity(molecule, molecule.target.multiplicity), 1)
    raise InputError(
        f"no start was found for the {state_name(molecule)}; give its determinant with --occupied"
    )


def require_states(molecule: Molecule, count: int) -> None:
    """Refuse a target that has fewer states than this. Its spin must be |Sz|."""
    if not (found := target_state_count(molecule)):
        raise InputError(f"the active space has no {state_name(molecule)}")
    if found < count:
        raise InputError(
            f"{several_of(state_name(molecule), count)} are asked for, but the active space has "
            f"only {counted(found, 'state')} of that kind. Ask for fewer, or enlarge it"
        )


def own_and_rival(molecule: Molecule, occupied: Occupation) -> tuple[Level | None, float]:
    """Find the first level with this determinant's symmetry, and how low any other may lie.

    Both are of the molecule's target. The estimate of each rival is lowered by its second-order
    part, and by half of the correlation energy in its symmetry. What was solved exactly counts as
    it is.
    """
    (spaces, floor), own = _surveyed(molecule), None
    reference = determinant_of(occupied, molecule.orbitals)
    for space in spaces:
        if not (levels := _levels([space])):
            continue
        labels = symmetry_labels(space.molecule)
        is_own = space.molecule.electrons == tuple(map(len, occupied)) and not any(
            label_of(space.determinants[:1] ^ reference, labels)
        )
        own = levels[0] if is_own else own
        margin = 0.0 if space.is_exact else _correlation(levels[0]) / 2
        floor = min([floor, *(level.least - margin for level in levels[is_own:])])
    return own, floor


def _surveyed(molecule: Molecule) -> tuple[list[SelectedCi], float]:
    """The selected CIs, and how low a state may lie in a symmetry that got none."""
    unit = molecule.energy_scale
    with one_blas_thread():
        hamiltonian = Couplings(jordan_wigner(molecule, "blocked"))
        spaces, best, correlation, left_out = list[SelectedCi](), math.inf, 0.0, math.inf
        for each in _multiplicities(molecule):
            own = spaces_of(with_multiplicity(molecule, each), hamiltonian, SelectedCi)
            for count, space in enumerate(own):
                height = (space.lowest_determinant - 2 * correlation - best) / unit
                is_usual = count < _USUAL_SYMMETRIES
                if not is_usual and (
                    height * unit > -DEGENERATE * space.unit or count == _MOST_SYMMETRIES
                ):
                    left_out = min(left_out, space.lowest_determinant)
                    break
                if space.is_within(SIZES[-1]):
                    space.grow(SIZES[-1])
                elif height < _FAR:
                    space.grow(SIZES[0])
                else:
                    left_out = min(left_out, space.lowest_determinant)
                spaces.append(space)
                for level in _levels([space])[:1]:
                    best, correlation = min(best, level.most), max(correlation, _correlation(level))
        for size in SIZES[1:]:
            best = min((level.most for level in _levels(spaces)), default=math.inf)
            for space in spaces:
                least = (each.least - _correlation(each) / 2 for each in _levels([space]))
                if space.roots and min(least, default=-math.inf) < best + _NEAR * unit:
                    space.grow(size)
    return spaces, left_out - 2 * correlation


def settled(levels: list[Level], may_wait: bool = False) -> dict[SelectedCi, float] | None:
    """Those of the levels' spaces that hold the lowest state, by full CI, and its energy in each.

    None if that would take more than seconds, or more than minutes if the caller `may_wait`.
    """
    largest = max((level.space.molecule for level in levels), key=determinant_count)
    if determinant_count(largest) > FULL_CI_DETERMINANTS and not (may_wait and is_cheap(largest)):
        return None
    exact = {
        space: space.roots[0].energy if space.is_exact else target_energy(level.molecule)
        for space, level in {level.space: level for level in levels}.items()
    }
    highest = min(exact.values()) + DEGENERATE * largest.energy_unit
    return {space: each for space, each in exact.items() if each <= highest}


def state_name(molecule: Molecule) -> str:
    """Such as "triplet of symmetry B1", for its target."""
    group, target = molecule.point_group, molecule.target
    name = multiplet_name(target.multiplicity) if target.multiplicity else "state"
    if group and target.irrep is not None:
        return f"{name} of symmetry {group.irrep_name(target.irrep)}"
    return name


def occupation_of(determinant: int, orbitals: int) -> Occupation:
    alpha, beta = (
        tuple(k for k in range(orbitals) if determinant >> (first + k) & 1)
        for first in (0, orbitals)
    )
    return alpha, beta


def _levels(spaces: list[SelectedCi]) -> list[Level]:
    """Degenerate ones keep their order, so that rounding does not choose between them."""
    levels = [Level(space, root) for space in spaces for root in space.roots if root.is_wanted]
    lowest = min((level.estimate for level in levels), default=0.0)
    return sorted(
        levels, key=lambda level: (level.estimate - lowest) // (DEGENERATE * level.space.unit)
    )


def _contenders(levels: list[Level]) -> list[Level]:
    """A few determinants describe a high spin better than a low one, so those get a margin."""
    if not levels:
        return []
    best, spin = min(level.most for level in levels), _unpaired(levels[0])
    for place, level in enumerate(levels):
        if _unpaired(level) < spin and not level.space.is_exact:
            levels[place], spin = level._replace(margin=_correlation(level) / 2), _unpaired(level)
    return [level for level in levels if level.least <= best + DEGENERATE * level.space.unit]


def _unpaired(level: Level) -> int:
    return abs(level.space.molecule.electrons[0] - level.space.molecule.electrons[1])


def _correlation(level: Level) -> float:
    """Where it is large, a few determinants may miss a lower state altogether."""
    return max(level.space.lowest_determinant - level.estimate, 0.0)


def _multiplicities(molecule: Molecule) -> list[int | None]:
    if molecule.target.multiplicity or not molecule.restricted:
        return [molecule.target.multiplicity]
    total, (alpha, beta) = sum(molecule.electrons), molecule.electrons
    return [*range(abs(alpha - beta) + 1, min(total, molecule.qubits - total) + 2, 2)]


def with_multiplicity(molecule: Molecule, multiplicity: int | None) -> Molecule:
    """Return the molecule with this spin as its target, and the electrons that have Sz = S."""
    molecule = replace(molecule, target=replace(molecule.target, multiplicity=multiplicity))
    alpha, beta = molecule.electrons
    if multiplicity in (None, abs(alpha - beta) + 1):
        return molecule
    electrons = high_spin_electrons(alpha + beta, molecule.orbitals, multiplicity)
    target = replace(molecule.target, keeps_reference=False)
    return replace(molecule, electrons=electrons, occupied=None, target=target)


def spaces_of(
    molecule: Molecule, hamiltonian: Couplings, kind: type[_Ci], labels: Ints | None = None
) -> Iterator[_Ci]:
    """Yield a CI for each symmetry that the target allows, by their lowest determinants."""
    determinants, is_whole = _low_determinants(molecule)
    determinants = determinants[is_of_target(molecule, determinants)]
    if not (is_whole or len(determinants)):
        with suppress(InputError):  # No determinant has that irrep.
            own = determinant_of(reference_occupation(molecule), molecule.orbitals)
            determinants = np.array([own])
    energies = determinant_energies(molecule, determinants) / molecule.energy_unit
    determinants = determinants[np.argsort(energies.round(7), kind="stable")]
    labels = symmetry_labels(molecule) if labels is None else labels
    found = label_of(determinants, labels)
    penalty = state_penalty(molecule, axial_momentum(molecule), "blocked")
    operators = hamiltonian, Couplings(penalty)
    for first in np.sort(np.unique(found, return_index=True)[1]):
        yield kind(molecule, operators, labels, determinants[found == found[first]], is_whole)


def _low_determinants(molecule: Molecule) -> tuple[Ints, bool]:
    """Each low alpha string with each low beta string, and whether those are all."""
    count = molecule.orbitals
    sizes = [math.comb(count, electrons) for electrons in molecule.electrons]
    if is_whole := math.prod(sizes) <= _MOST_STRINGS**2:
        alpha, beta = (strings_of(count, each).astype(np.int64) for each in molecule.electrons)
        return np.ravel(alpha[:, None] | beta << count), is_whole
    lowest = reference_occupation(replace(molecule, target=Target()))
    up, down = (sum(1 << k for k in filled) for filled in lowest)
    alpha = _low_strings(molecule, up, 0, down << count)
    return np.ravel(alpha[:, None] | _low_strings(molecule, down, count, up)), is_whole


def _low_strings(molecule: Molecule, start: int, offset: int, other_spin: int) -> Ints:
    """A beam search by moves of one electron."""
    strings = np.array([start << offset])
    bits = 1 << (offset + np.arange(molecule.orbitals))
    for _ in range(4):
        strings = np.unique(strings[:, None, None] ^ bits[:, None] ^ bits)
        strings = strings[np.bitwise_count(strings) == start.bit_count()]
        energies = determinant_energies(molecule, strings | other_spin) / molecule.energy_unit
        strings = strings[np.argsort(energies.round(7), kind="stable")[:_MOST_STRINGS]]
    return strings
