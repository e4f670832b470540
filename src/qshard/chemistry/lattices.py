"""Hubbard and Heisenberg models on chains and on rectangular grids of any dimension."""

import math
from collections.abc import Iterable
from itertools import combinations

import numpy as np
from msgspec import Struct, structs

from qshard.arrays import Numbers
from qshard.chemistry.fci import lowest_eigenvalue, strings_of, usual_unit
from qshard.chemistry.molecule import Molecule, check_size, electron_counts
from qshard.errors import InputError
from qshard.model.numbers import real_number, whole_number
from qshard.model.pauli import MAX_QUBITS, PauliSum

Bond = tuple[int, int]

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

    @property
    def hamiltonian(self) -> PauliSum:
        """Three terms for each bond."""
        weights = {"X": self.j / 4, "Y": self.j / 4, "Z": self.j * self.delta / 4}
        return PauliSum.from_terms(
            (weight, f"{axis}{p} {axis}{q}")
            for p, q in self.bonds
            for axis, weight in weights.items()
        )

    @property
    def state_count(self) -> int:
        """Of basis states with this number of spins down."""
        return math.comb(self.qubits, self.down)

    @property
    def neel_sites(self) -> list[int]:
        """The spins that are down in the reference: every second one, as far as they go."""
        return sorted([*range(0, self.qubits, 2), *range(1, self.qubits, 2)][: self.down])

    @property
    def reference_energy(self) -> float:
        """Of the Néel state."""
        down = set(self.neel_sites)
        alike = sum((p in down) == (q in down) for p, q in self.bonds)
        return self.j * self.delta * (2 * alike - len(self.bonds)) / 4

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
        unit = usual_unit(abs(self.j) * max(1, abs(self.delta)), abs(self.j))
        j, diagonal, swaps = self.j / unit, np.zeros(len(states)), []
        for p, q in self.bonds:
            differ = (states >> p ^ states >> q) & 1
            diagonal += j * self.delta * (0.25 - differ / 2)
            sources = np.flatnonzero(differ).astype(np.int32)
            targets = np.searchsorted(states, states[sources] ^ (1 << p | 1 << q))
            swaps.append((sources, targets.astype(np.int32)))

        def apply(vector: Numbers) -> Numbers:
            image: Numbers = diagonal * vector
            for sources, targets in swaps:
                image[sources] += j / 2 * vector[targets]
            return image

        return unit * lowest_eigenvalue(apply, diagonal)


def hubbard(
    shape: int | Iterable[int],
    u: float = 4.0,
    t: float = 1.0,
    electrons: tuple[int, int] | None = None,
    periodic: bool = False,
) -> Molecule:
    """The Hubbard model, as a `Molecule`.

    -t Σ (p†q + q†p) over bonds and spins, + u Σ n_up n_down, with a site for each orbital.

    `shape` is a chain's length or a grid's sides. `electrons` (up, down) default to half filling.
    """
    count, bonds = grid_bonds(shape, periodic)
    electrons = electron_counts(((count + 1) // 2, count // 2) if electrons is None else electrons)
    check_size(count, electrons)
    one, two = np.zeros((count,) * 2), np.zeros((count,) * 4)
    for p, q in bonds:
        one[p, q] = one[q, p] = -real_number(t, "t")
    np.einsum("pppp->p", two)[:] = real_number(u, "u")
    molecule = structs.replace(Molecule.from_integrals(0.0, one, two, electrons), on_sites=True)
    neel = [*range(0, count, 2), *range(1, count, 2)]
    return molecule.with_reference(neel[: electrons[0]], neel[::-1][: electrons[1]])


def heisenberg(
    shape: int | Iterable[int],
    j: float = 1.0,
    delta: float = 1.0,
    down: int | None = None,
    periodic: bool = False,
) -> SpinLattice:
    """The Heisenberg (XXZ) model, as a `SpinLattice`.

    j Σ (SxSx + SySy + delta SzSz) over bonds, with one qubit for each site.

    `shape` is a chain's length or a grid's sides. By default half of the spins are `down`.
    """
    count, bonds = grid_bonds(shape, periodic)
    down = count // 2 if down is None else whole_number(down, "the number of spins down")
    if not 0 <= down <= count:
        raise InputError(f"{down} spins down do not fit {count} sites")
    return SpinLattice(count, bonds, real_number(j, "j"), real_number(delta, "delta"), down)


def grid_bonds(shape: int | Iterable[int], periodic: bool) -> tuple[int, tuple[Bond, ...]]:
    """The number of sites, and each pair of neighbours once, even on a periodic side of two.

    Sites are numbered back and forth along the first side, so k and k + 1 are always neighbours.
    """
    sides = [whole_number(n, "a side") for n in (shape if isinstance(shape, Iterable) else [shape])]
    if min(sides, default=0) < 1 or not 2 <= math.prod(sides) <= MAX_QUBITS:
        raise InputError(f"a lattice has 2 to {MAX_QUBITS} sites, and {sides} is no such shape")
    sites: list[tuple[int, ...]] = [()]
    for side in sides:
        sites = [(*site, k) for k in range(side) for site in sites[:: -1 if k % 2 else 1]]

    def are_neighbours(p: int, q: int) -> bool:
        steps = [
            (abs(a - b), n) for a, b, n in zip(sites[p], sites[q], sides, strict=True) if a != b
        ]
        return len(steps) == 1 and (
            steps[0][0] == 1 or (periodic and steps[0][0] == steps[0][1] - 1)
        )

    return len(sites), tuple(b for b in combinations(range(len(sites)), 2) if are_neighbours(*b))


def is_lattice(text: str) -> bool:
    return text.lower().split()[:1] in (["hubbard"], ["heisenberg"])


def parse_lattice(text: str) -> Molecule | SpinLattice:
    """From text such as "hubbard 3x2 u=4 electrons=3,2" or "heisenberg 12 delta=0.5 periodic"."""
    model, *words = text.lower().split()
    keys = ("u", "t", "electrons") if model == "hubbard" else ("j", "delta", "down")
    try:
        shape, *settings = (word for word in words if word != "periodic")
        sides, options = [*map(int, shape.split("x"))], dict(each.split("=") for each in settings)
        numbers = {key: float(options.pop(key)) for key in keys[:2] if key in options}
        counts = [*map(int, options.pop(keys[2]).split(","))] if keys[2] in options else []
        is_repeated = len({each.split("=")[0] for each in settings}) < len(settings)
        if options or is_repeated or len(counts) not in (0, 2 if model == "hubbard" else 1):
            raise ValueError
    except ValueError:
        raise InputError(
            f"{text[:80]!r} is no lattice. Write it like 'hubbard 3x2 u=4 t=1 electrons=3,3 "
            "periodic' or 'heisenberg 12 j=1 delta=1 down=6'; only the size is needed"
        ) from None
    periodic = "periodic" in words
    if model == "hubbard":
        electrons = (counts[0], counts[1]) if counts else None
        return hubbard(sides, electrons=electrons, periodic=periodic, **numbers)
    return heisenberg(sides, down=counts[0] if counts else None, periodic=periodic, **numbers)
