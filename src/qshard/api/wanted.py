"""Resolves which states are asked for. Every command asks here, and so refuses the same targets."""

from typing import NamedTuple

from msgspec.structs import replace

from qshard.chemistry import Molecule, SpinLattice
from qshard.chemistry.axial import (
    BrokenAxisError,
    MomentumMeter,
    axial_momentum,
    broken_axis,
    momentum_meter,
    wanted_momentum,
    with_exact_axis,
)
from qshard.chemistry.constant_isym import require_one_reading
from qshard.chemistry.states.momenta import first_intruder
from qshard.chemistry.states.rivals import levels_and_rivals, lowest_estimates
from qshard.chemistry.states.survey import require_states, with_multiplicity
from qshard.errors import InputError


class Question(NamedTuple):
    """Asks for so many of a system's lowest `states`.

    A molecule's electrons, point group and target say all else: a multiplicity or any, an irrep or
    any, and with a linear molecule's irrep its Lz.
    """

    system: Molecule | SpinLattice
    states: int = 1
    is_spin_chosen: bool = False
    """Whether the user gave the multiplicity, so that a lower state of another is no surprise."""

    @property
    def surveyed_molecule(self) -> Molecule | None:
        """The system, if its spins and symmetries are searched one by one."""
        system = self.system
        if isinstance(system, SpinLattice) or system.spinors:
            return None
        return system if system.target.multiplicity or not system.on_sites else None

    @property
    def unheld_momentum(self) -> MomentumMeter | None:
        """What measures Lz, if that is asked for but a search could not hold it."""
        system = self.system
        if isinstance(system, SpinLattice) or axial_momentum(with_exact_axis(system)):
            return None
        return momentum_meter(with_exact_axis(system))

    def require_enough(self, found: list[int]) -> None:
        """Refuse a search of whose states only these have the right Lz, if they are too few."""
        if len(found) < self.states:
            raise _other_momentum(len(found))

    def report_lower_state(self) -> None:
        """Say if a state that is not asked for lies below those that are."""
        if molecule := self.surveyed_molecule:
            levels_and_rivals(molecule, self.is_spin_chosen)


def resolve(
    system: Molecule | SpinLattice,
    count: int = 1,
    *,
    any_spin: bool = False,
    is_search: bool = False,
    has_run: bool = False,
) -> Question:
    """Fill in the defaults of a system's target, and refuse one that is unclear or has no answer.

    The spin is by default the least that Sz allows, but any on a lattice or with `any_spin`.
    `is_search` asks for eigenstates, which a penalty on Lz must not move. If it `has_run`
    already, that run has settled what PySCF's `ISYM=1` means.
    """
    if isinstance(system, SpinLattice):
        return Question(system, count)
    molecule = system if count == 1 else replace(system, roots=1)
    if molecule.unmet_wish:
        raise InputError(molecule.unmet_wish)
    if molecule.spinors:
        return Question(molecule, count)
    (alpha, beta), chosen = molecule.electrons, molecule.target.multiplicity
    has_spin = molecule.restricted and not (molecule.on_sites or any_spin)
    molecule = with_multiplicity(molecule, chosen or (abs(alpha - beta) + 1 if has_spin else None))
    molecule = with_exact_axis(molecule) if is_search else molecule
    if wanted_momentum(molecule) is not None:
        molecule = _with_momentum_held(molecule, count, is_search)
    require_states(molecule, count)
    group = molecule.point_group
    if molecule.target.ignores_isym and group and any(group.orbitals) and not has_run:
        require_one_reading(
            molecule,
            lowest_estimates(molecule, count),
            lambda x: [e for _, e in lowest_estimates(x, count)],
        )
    return Question(molecule, count, bool(chosen))


def _with_momentum_held(molecule: Molecule, count: int, is_search: bool) -> Molecule:
    """Make sure that a penalty can hold Lz, or that no state of another is among the lowest."""
    strict, is_delta = with_exact_axis(molecule), (wanted_momentum(molecule) or 0) > 1
    if is_delta and not (molecule.orbital_basis or axial_momentum(molecule)):
        raise broken_axis(molecule)  # Labels alone would take halves of two pairs for one pair.
    if axial_momentum(strict) or (intruder := first_intruder(strict, count, is_search)) is None:
        return strict
    if averaged := molecule.averaging and molecule.averaging.of(molecule):
        molecule = averaged
        intruder = None if axial_momentum(molecule) else first_intruder(molecule, count, is_search)
    if intruder is None or axial_momentum(molecule):
        return molecule
    raise _other_momentum(intruder) if intruder else broken_axis(molecule)


def _other_momentum(state: int) -> BrokenAxisError:
    """Word the refusal of a state that has the wanted irrep only in the Abelian subgroup."""
    return BrokenAxisError(
        f"the active orbitals are not cylindrical, so state {state} would have another angular "
        "momentum than the irrep's. Ask for fewer --states, give the irrep together with the "
        "geometry, or leave out --irrep for the states of all symmetries"
    )
