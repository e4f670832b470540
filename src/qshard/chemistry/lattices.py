"""Hubbard and Heisenberg models on chains, on rectangular grids, and on any list of bonds."""

import math
from collections.abc import Iterable

import numpy as np
from msgspec import Struct, structs

from qshard.arrays import Numbers
from qshard.chemistry.bonds import (
    Bond,
    BondsLike,
    BondStrengths,
    finite_coupling,
    grid_bonds,
    listed_bonds,
    neel_order,
)
from qshard.chemistry.fci import lowest_eigenvalue, strings_of, usual_unit
from qshard.chemistry.molecule import MAX_ORBITALS, Molecule, check_size, electron_counts
from qshard.errors import InputError
from qshard.model.numbers import real_number, whole_number
from qshard.model.pauli import PauliSum

_MOST_EXACT_STATES = 3_000_000


class SpinLattice(Struct, frozen=True):
    """The XXZ model j Σ (SxSx + SySy + delta SzSz) over `bonds`, for spins of one half.

    Site k is qubit k, which is 1 where the spin is down. `down` of the spins are.
    """

    qubits: int
    bonds: tuple[Bond, ...]
    j: float
    delta: float
    down: int
    j_by_bond: tuple[float, ...] = ()
    """Each bond's coupling, in place of `j`. Empty for a grid with only nearest neighbours."""

    @property
    def couplings(self) -> BondStrengths:
        """The coupling of each bond."""
        return dict(zip(self.bonds, self.j_by_bond or [self.j] * len(self.bonds), strict=True))

    @property
    def hamiltonian(self) -> PauliSum:
        """Three terms for each bond."""
        weights = {"X": 1.0, "Y": 1.0, "Z": self.delta}
        return PauliSum.from_terms(
            (j * weight / 4, f"{axis}{p} {axis}{q}")
            for (p, q), j in self.couplings.items()
            for axis, weight in weights.items()
        )

    @property
    def state_count(self) -> int:
        """Of basis states with this number of spins down."""
        return math.comb(self.qubits, self.down)

    @property
    def neel_sites(self) -> list[int]:
        """The spins that are down in the reference. On a plain grid, every second one is."""
        if self.j_by_bond:
            return neel_order(self.qubits, self.couplings, self.down)[: self.down]
        return sorted(_alternating(self.qubits)[: self.down])

    @property
    def reference_energy(self) -> float:
        """Of the Néel state."""
        down = set(self.neel_sites)
        return math.fsum(
            j * self.delta * (0.25 if (p in down) == (q in down) else -0.25)
            for (p, q), j in self.couplings.items()
        )

    def require_within_limit(self) -> None:
        """Raise `InputError` if there are too many states for an exact energy."""
        if self.state_count > _MOST_EXACT_STATES:
            raise InputError(
                f"the exact energy needs {self.state_count:,} states, and the limit is "
                f"{_MOST_EXACT_STATES:,}"
            )

    def exact_energy(self) -> float:
        """The lowest with this number of spins down, by Davidson's method."""
        self.require_within_limit()
        states = strings_of(self.qubits, self.down)
        strongest = max(map(abs, self.couplings.values()), default=0.0)
        unit = usual_unit(strongest * max(1, abs(self.delta)), strongest)
        diagonal, swaps = np.zeros(len(states)), []
        for (p, q), coupling in self.couplings.items():
            j, differ = coupling / unit, (states >> p ^ states >> q) & 1
            diagonal += j * self.delta * (0.25 - differ / 2)
            sources = np.flatnonzero(differ).astype(np.int32)
            targets = np.searchsorted(states, states[sources] ^ (1 << p | 1 << q))
            swaps.append((j, sources, targets.astype(np.int32)))

        def apply(vector: Numbers) -> Numbers:
            image: Numbers = diagonal * vector
            for j, sources, targets in swaps:
                image[sources] += j / 2 * vector[targets]
            return image

        return unit * lowest_eigenvalue(apply, diagonal)


def hubbard(
    shape: int | Iterable[int] | None = None,
    u: float = 4.0,
    t: float = 1.0,
    electrons: tuple[int, int] | None = None,
    periodic: bool = False,
    *,
    t2: float = 0.0,
    bonds: BondsLike | None = None,
) -> Molecule:
    """Build the Hubbard model, as a `Molecule` with an orbital for each site.

    It is -t Σ (p†q + q†p) over bonds and spins, + u Σ n_up n_down over sites.

    `shape` is a chain's length or a grid's sides, and `t2` is t', the hopping between their second
    neighbours. `bonds` gives any other graph, as rows (p, q) or (p, q, strength), where a strength
    multiplies `t`. `electrons` (up, down) default to half filling.
    """
    first, second = finite_coupling(t, "t"), finite_coupling(t2, "t2")
    count, hopping = _couplings(shape, periodic, bonds, first, second)
    if count > MAX_ORBITALS:
        raise InputError(f"a Hubbard lattice has at most {MAX_ORBITALS} sites, not {count}")
    electrons = electron_counts(((count + 1) // 2, count // 2) if electrons is None else electrons)
    check_size(count, electrons)
    one, two = np.zeros((count,) * 2), np.zeros((count,) * 4)
    for (p, q), amplitude in hopping.items():
        one[p, q] = one[q, p] = -amplitude
    np.einsum("pppp->p", two)[:] = real_number(u, "u")
    molecule = structs.replace(Molecule.from_integrals(0.0, one, two, electrons), on_sites=True)
    neel = _alternating(count)
    if second or bonds is not None:
        exchange = {bond: amplitude * amplitude for bond, amplitude in hopping.items()}
        neel = neel_order(count, exchange, (count + electrons[0] - electrons[1] + 1) // 2)
    return molecule.with_reference(neel[: electrons[0]], neel[::-1][: electrons[1]])


def heisenberg(
    shape: int | Iterable[int] | None = None,
    j: float = 1.0,
    delta: float = 1.0,
    down: int | None = None,
    periodic: bool = False,
    *,
    j2: float = 0.0,
    bonds: BondsLike | None = None,
) -> SpinLattice:
    """Build the Heisenberg (XXZ) model, as a `SpinLattice` with a qubit for each site.

    It is j Σ (SxSx + SySy + delta SzSz) over bonds.

    `shape` is a chain's length or a grid's sides, and `j2` couples their second neighbours.
    `bonds` gives any other graph, as rows (p, q) or (p, q, strength), where a strength multiplies
    `j`. By default half of the spins are `down`.
    """
    first, second = finite_coupling(j, "j"), finite_coupling(j2, "j2")
    count, couplings = _couplings(shape, periodic, bonds, first, second)
    down = count // 2 if down is None else whole_number(down, "the number of spins down")
    if not 0 <= down <= count:
        raise InputError(f"{down} spins down do not fit {count} sites")
    by_bond = tuple(couplings.values()) if second or bonds is not None else ()
    anisotropy = finite_coupling(delta, "delta")
    return SpinLattice(count, tuple(couplings), first, anisotropy, down, by_bond)


def _couplings(
    shape: int | Iterable[int] | None,
    periodic: bool,
    bonds: BondsLike | None,
    first: float,
    second: float,
) -> tuple[int, BondStrengths]:
    """Return the number of sites and each bond's coupling, from those of the neighbours."""
    if bonds is not None:
        if periodic or second:
            raise InputError("periodic edges and second neighbours are a grid's; list their bonds")
        count, strengths = listed_bonds(bonds, shape)
        return count, {bond: first * strength for bond, strength in strengths.items()}
    if shape is None:
        raise InputError("a lattice needs a shape, such as 8 or (4, 2), or a list of bonds")
    count, neighbours, second_neighbours = grid_bonds(shape, periodic)
    couplings = dict.fromkeys(neighbours, first)
    if second:
        couplings |= dict.fromkeys(second_neighbours, second)
    return count, couplings


def _alternating(count: int) -> list[int]:
    """List a grid's two sublattices, one after the other."""
    return [*range(0, count, 2), *range(1, count, 2)]
